"""What the pickles of one call, or of one `put`, have written.

**The checks of a call read this, and search no argument.** A search would miss what a reducer adds.
"""

from collections.abc import Callable, Iterable
from contextvars import ContextVar
from types import FunctionType
from typing import Any, TypeVar

from tenure._script_globals.anchors import Globals

T = TypeVar("T")


class Manifest:
    __slots__ = "brought", "definitions", "handles"

    def __init__(self, brought: Globals | None) -> None:
        self.brought = brought
        """What the call's function has, on which its arguments may rely. A `put` has no function."""
        self.handles: list[int] = []
        """Their hashes."""
        self.definitions: dict[int, Any] = {}
        """By `id`, the functions that are pickled by value, and all the classes."""

    def note(self, definition: type | FunctionType) -> None:
        """It is called before the definition's parts are pickled."""
        self.definitions[id(definition)] = definition

    def filled_by(self, function: Callable[..., T], *args: object) -> T:
        token = current.set(self)
        try:
            return function(*args)
        finally:
            current.reset(token)


current = ContextVar[Manifest | None]("manifest", default=None)

on_escape: list[Callable[[Iterable[int]], None]] = []


def note_escape(handles: Iterable[int]) -> None:
    """They have been pickled for no task, as for an actor or by their names. Any task may come by them."""
    for listener in on_escape:
        listener(handles)
