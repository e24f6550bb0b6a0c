"""What a standard pickle loses of a value, though it loads as an equal one. Such a value is not saved."""

from collections.abc import Callable, Collection, Iterator
from types import FunctionType
from typing import Any

from tenure._inspection import reach
from tenure._interpreter.bytecode import globals_changed_by
from tenure._resume import set_orders

ORDER = "it has a set that would be loaded in another order. Return a sorted list"


def of(data: bytes, objects: Callable[[], list[Any]], classes: Collection[type]) -> str | None:
    """`objects` gives all that the pickle has, and `classes` are the script's among them."""
    if set_orders.may_be_in(data) and any(map(set_orders.is_reordered_by_pickle, objects())):
        return ORDER
    if changed := dict(_changed_globals(classes)):
        held = set(map(id, objects()))
        for name, value in changed.items():
            if not held.isdisjoint(reach.mutable_among(reach.objects_in([value]))):
                return f"it would be loaded with a copy of {name}, which its methods change"
    return None


def _changed_globals(classes: Collection[type]) -> Iterator[tuple[str, object]]:
    members = (it for cls in classes for base in cls.__mro__ for it in vars(base).values())
    for method in members:
        if type(method) is FunctionType and method.__module__ == "__main__" and method.__name__ != "__init__":
            yield from (
                (it, method.__globals__.get(it)) for it in sorted(globals_changed_by(method.__code__))
            )
