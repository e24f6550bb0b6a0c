"""The script's variables that the code in a `put` value mentions, such as a rate that a method reads.

The value has them as they were at the `put`. A function that is given its handle is pickled as if it
mentioned them too. So they are watched, and the task has them as they are at the call (`_arguments`).
"""

import contextvars
import sys
from collections.abc import Callable, Iterable
from typing import Any

from tenure import _classes, _globals
from tenure._native import ObjectRef

Names = frozenset[tuple[str, bool]]
"""Each with whether its value was a handle."""

by_handle: dict[int, Names] = {}
"""By the handle's hash, so that the value can be freed."""

_shared: dict[Names, Names] = {}
_mentioned = contextvars.ContextVar[set[tuple[str, bool]] | None]("mentioned", default=None)


def put(store: Callable[[Any], ObjectRef[Any]], value: object) -> ObjectRef[Any]:
    found: set[tuple[str, bool]] = set()
    token = _mentioned.set(found)
    try:
        handle = store(value)
    finally:
        _mentioned.reset(token)
    if found and _classes.running is None:
        by_handle[hash(handle)] = _shared.setdefault(names := frozenset(found), names)
    return handle


def note(values: _globals.Namespace) -> None:
    """One of the script's functions is being pickled with these globals."""
    if (found := _mentioned.get()) is not None:
        found.update((name, type(it) is ObjectRef) for name, it in values.items() if not _globals.is_code(it))


def among(values: Iterable[object]) -> Names:
    return Names().union(*(by_handle.get(hash(it), ()) for it in values if type(it) is ObjectRef))


def function_that_mentions(names: Names) -> object:
    """After `MARKET = put(MARKET)`, the methods still want the value."""
    script = vars(sys.modules["__main__"])
    wanted = {name for name, was_handle in names if was_handle or type(script.get(name)) is not ObjectRef}
    return eval(f"lambda: [{', '.join(sorted(filter(str.isidentifier, wanted)))}]", script)
