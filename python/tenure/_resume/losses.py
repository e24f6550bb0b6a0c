"""What a standard pickle loses of a value, though it loads as an equal one. Such a value is not saved."""

import os
import sys
from collections.abc import Callable, Collection, Iterator
from types import FunctionType
from typing import Any

from tenure._inspection import reach
from tenure._interpreter.bytecode import globals_changed_by

_SETS = b"\x8f\x94", b"\x91\x94"
"""A pickle that has a set or a frozen set has one of these."""


def of(data: bytes, objects: Callable[[], list[Any]], classes: Collection[type]) -> str | None:
    """`objects` gives all that the pickle has, and `classes` are the script's among them."""
    if any(it in data for it in _SETS) and any(map(_is_reordered, objects())):
        return "it has a set that would be loaded in another order. Return a sorted list"
    if changed := dict(_changed_globals(classes)):
        held = set(map(id, objects()))
        for name, value in changed.items():
            if not held.isdisjoint(reach.mutable_among(reach.objects_in([value]))):
                return f"it would be loaded with a copy of {name}, which its methods change"
    return None


def _is_reordered(value: Any) -> bool:
    """No program can rely on the order of one whose hashes differ between processes."""
    if type(value) is not set and type(value) is not frozenset:
        return False
    return all(map(_has_a_fixed_hash, members := list(value))) and list(type(value)(members)) != members


def _has_a_fixed_hash(member: Any) -> bool:
    if (kind := type(member)) is tuple:
        return all(map(_has_a_fixed_hash, member))
    if kind is str or kind is bytes:
        return not sys.flags.hash_randomization or os.environ.get("PYTHONHASHSEED", "").isdecimal()
    return kind is int or kind is float


def _changed_globals(classes: Collection[type]) -> Iterator[tuple[str, object]]:
    members = (it for cls in classes for base in cls.__mro__ for it in vars(base).values())
    for method in members:
        if type(method) is FunctionType and method.__module__ == "__main__" and method.__name__ != "__init__":
            yield from (
                (it, method.__globals__.get(it)) for it in sorted(globals_changed_by(method.__code__))
            )
