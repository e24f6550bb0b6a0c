"""The objects that a saved value shares with the script's globals, as after `self.market = MARKET`.

A task that changes such a global also changes the value, and a loaded copy would miss that. So **the pickle
has the way to each such part, and the loaded value gets the global's own** if that equals the saved one.
"""

import collections
import pickle
from collections.abc import Collection, Iterator
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._inspection.modules import ABSENT

Path = tuple[tuple[str, Any], ...]
"""Each step is an `item` with its key, or an `attribute` with its name. The first names the global."""


class Finder:
    """It searches each global once, for all the values of a file."""

    def __init__(self) -> None:
        self._parts: dict[int, tuple[object, reach.Objects]] = {}

    def paths(self, objects: Collection[object], classes: Collection[type]) -> dict[int, Path]:
        """By `id`, for each of these objects that is a mutable part of a global which the classes mention."""
        found, held = dict[int, Path](), set(map(id, objects))
        for name, value in globals_of(classes).items():
            if id(value) not in self._parts:
                self._parts[id(value)] = value, reach.mutable_among(reach.objects_in([value]))
            if shared := held & self._parts[id(value)][1].keys():
                found = _paths_to(shared, name, value) | found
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


def follow(path: Path, classes: Collection[type]) -> object:
    """`ABSENT` if it leads nowhere."""
    part: Any = globals_of(classes)
    for step in path:
        part = next((it for each, it in _steps_from(part, step) if each == step), ABSENT)
    return part


def _paths_to(wanted: set[int], name: str, value: object) -> dict[int, Path]:
    """Only the outermost need one, since they bring the rest."""
    found, seen = dict[int, Path](), {id(value)}
    pending = collections.deque[tuple[Path, object]]([((("item", name),), value)])
    while pending:
        path, part = pending.popleft()
        if id(part) in wanted:
            found[id(part)] = path
        for step, inner in _steps_from(part, None):
            if type(inner) not in reach.ATOMS and id(inner) not in seen:
                seen.add(id(inner))
                pending.append(((*path, step), inner))
    inside = reach.objects_in(it for it in reach.objects_in([value]).values() if id(it) in found)
    if not wanted <= inside.keys():
        raise pickle.PicklingError(f"it would be loaded with a copy of a part of {name}")
    return found


def _steps_from(part: Any, only: tuple[str, Any] | None) -> Iterator[tuple[tuple[str, Any], object]]:
    """With `only`, it may leave out the other steps."""
    if isinstance(part, dict):
        keys = part.keys() & {only[1]} if only else (it for it in list(part) if type(it) in reach.ATOMS)
        yield from ((("item", it), dict.get(part, it)) for it in keys)
    elif type(part) in (list, tuple):
        yield from ((("item", at), it) for at, it in enumerate(part))
    if not reach.is_code(type(part)) and type(attributes := getattr(part, "__dict__", None)) is dict:
        yield from ((("attribute", name), it) for name, it in list(attributes.items()))
