"""The objects that a saved value shares with the job's variables, as after `self.market = MARKET`.

A task that changes such a variable also changes the value, and a loaded copy would miss that. So **the pickle
has the way to each such part, and the loaded value gets the variable's own** if that equals the saved one.
"""

import contextlib
import pickle
from collections.abc import Collection
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._inspection.modules import ABSENT
from tenure._script_globals import scripts, shared_parts
from tenure._values import references

Way = tuple[str, str, shared_parts.Path]
"""A module, one of its variables, and the path from there."""

_SCRIPT = "__main__"


class Finder:
    """It searches each global once, for all the values of a file."""

    def __init__(self) -> None:
        self._parts: dict[int, tuple[object, set[int], shared_parts.Paths]] = {}

    def ways(self, objects: Collection[object], classes: Collection[type]) -> dict[int, Way]:
        """By `id`, for each of these objects that is a mutable part or a view of a variable."""
        copied, held = scripts.current.copied_parts if scripts.current else {}, {id(it): it for it in objects}
        found = {key: (*copied[key][1], copied[key][2]) for key in copied.keys() & held.keys()}
        for name, value in globals_of(classes).items():
            if id(value) not in self._parts:
                mutable = set(reach.mutable_among(reach.objects_in([value])))
                self._parts[id(value)] = value, mutable, shared_parts.Paths(value)
            _, mutable, paths = self._parts[id(value)]
            shared = mutable & held.keys() | {
                id(it) for it in shared_parts.arrays_among(held) if paths.overlapping(it)
            }
            own = {key: (_SCRIPT, name, path) for key in shared if (path := paths.to(held[key])) is not None}
            if shared - own.keys() - reach.objects_in(held[it] for it in own).keys():
                raise pickle.PicklingError(f"it would be loaded with a copy of a part of {name}")
            found = own | found
        return found


def globals_of(classes: Collection[type]) -> dict[str, object]:
    """The script's data that their methods mention, themselves or through its other functions and classes."""
    found, seen, pending = dict[str, object](), set[int](), list[Any](classes)
    for it in pending:
        if id(it) in seen or getattr(it, "__module__", None) != "__main__":
            continue
        seen.add(id(it))
        if type(it) is FunctionType:
            for name in sorted(cloudpickle._extract_code_globals(it.__code__).keys() & it.__globals__.keys()):
                if isinstance(value := it.__globals__[name], type | FunctionType):
                    pending.append(value)
                elif not reach.is_code(type(value)):
                    found[name] = value
        elif isinstance(it, type):
            pending += (*it.__bases__, *reach.functions_among(reach.objects_in(vars(it).values())))
    return found


def follow(way: Way, classes: Collection[type]) -> object:
    """`ABSENT` if it leads nowhere."""
    module, name, path = way
    with contextlib.suppress(AttributeError, KeyError):
        root = globals_of(classes)[name] if module == _SCRIPT else references.value_at(module, name)
        return shared_parts.follow(root, path)
    return ABSENT


def follow_as_before_version_5(path: shared_parts.Path, classes: Collection[type]) -> object:
    """Its first step names a global of the script, and a list's items count like a dict's."""
    part: object = globals_of(classes)
    for kind, key in path:
        is_a_position = kind == "item" and type(part) in (list, tuple) and type(key) is int
        part = shared_parts.follow(part, (("item at" if is_a_position else kind, key),))
    return part
