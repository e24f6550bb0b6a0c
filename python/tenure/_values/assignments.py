"""Globals that report the assignments to some of their names.

Python writes a global straight into its dict, whatever the dict's class. So the entry holds a box that
nothing else refers to. An assignment frees that box, and a weak reference's callback then runs at once.
"""

import functools
import inspect
import weakref
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any

from tenure._inspection.modules import ABSENT
from tenure._interpreter.bytecode import names_in, with_inner


class _Box:
    def __init__(self, cell: list[object]) -> None:
        self.cell = cell


@functools.lru_cache(maxsize=4096)
def reads_entries_directly(code: CodeType) -> bool:
    """`eval`, `exec` and the body of a class would find a box in place of its value."""
    has_a_class = any(not it.co_flags & inspect.CO_OPTIMIZED for it in with_inner(code))
    return has_a_class or not names_in(code).isdisjoint({"eval", "exec"})


class Reporting(dict[str, Any]):
    """While any name is watched, a subclass's `__getitem__` must read through `get`."""

    def __init__(self, values: dict[str, Any]) -> None:
        super().__init__(values)
        self.watched: dict[str, tuple[weakref.ref[_Box], list[object]]] = {}

    def watch(self, name: str, report: Callable[[str, object], None]) -> None:
        """The next assignment is taken back, and `report` is given the name and the new value."""

        def on_assignment(_: object) -> None:
            new = dict.get(self, name, ABSENT)
            self[name] = self.watched.pop(name)[1].pop()
            report(name, new)

        self.unwatch(name)
        box = _Box([self.get(name)])
        self.watched[name], self[name] = (weakref.ref(box, on_assignment), box.cell), box

    def unwatch(self, name: str) -> None:
        if self.watched.pop(name, None) and name in self:
            self[name] = self.get(name)

    def set(self, name: str, value: object) -> None:
        """It is not reported."""
        if value is ABSENT:
            self.unwatch(name)
            self.pop(name, None)
        elif type(box := super().get(name)) is _Box:
            box.cell[0] = value
        else:
            self[name] = value

    def get(self, name: str, default: Any = None, /) -> Any:
        value = super().get(name, default)
        return value.cell[0] if type(value) is _Box else value

    def __iter__(self) -> Iterator[str]:
        """Unless this is overridden, `dict(...)`, `**` and `update` copy the boxes."""
        return super().__iter__()

    def items(self) -> Any:
        return self.copy().items()

    def values(self) -> Any:
        return self.copy().values()

    def copy(self) -> dict[str, Any]:
        return {name: self.get(name) for name in list(self)}

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.copy().items())
