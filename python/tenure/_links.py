"""Keeps a module's variable one object with the places in other variables that hold it, in a pool's worker.

Each changed variable is pickled on its own, so `BOOK["curve"]` would be a copy of `CURVE`. And a closure or a
`partial` would keep the object that the worker's import made, though the variable gets the caller's.
"""

import abc
import contextlib
import functools
import gc
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Container, Iterator
from enum import Enum
from types import CellType, FunctionType, MethodType, SimpleNamespace
from typing import Any, NamedTuple

from tenure import _globals, _modules, _reach
from tenure._modules import Variable

_MOST_PARTS = 10_000
"""How many objects of one variable are looked at."""
_ATOMS = {bool, bytes, float, int, str, type(None)}
_DICTS = dict, OrderedDict, defaultdict
_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    FunctionType: ("__defaults__", "__kwdefaults__", "__closure__"),
    CellType: ("cell_contents",),
    MethodType: ("__self__",),
    classmethod: ("__func__",),
    staticmethod: ("__func__",),
    functools.partial: ("func", "args", "keywords"),
}

Route = tuple[str | int, ...]


class Link(NamedTuple):
    """In the caller, the routes from one variable lead to the value of another."""

    variable: Variable
    routes: list[Route]
    target: Variable
    is_sent: bool
    """Whether the first was sent. Then it has a copy, which gives way only to an equal object."""

    def make(self) -> None:
        equal = None  # Thousands of trades may have one copy of a curve.
        for route in self.routes:
            with contextlib.suppress(Exception):  # The worker's import has made something else there.
                own, target = _follow(self.variable, route), _follow(self.target, ())
                if own is not target and type(own) is type(target):
                    if self.is_sent and own is not equal and not _globals.are_equal(own, target):
                        return
                    equal = own
                    self._set({route: target})

    def save(self) -> Callable[[], None]:
        parts = {}
        for route in self.routes:
            with contextlib.suppress(Exception):
                parts[route] = _follow(self.variable, route)
        return functools.partial(self._set, parts)

    def _set(self, parts: dict[Route, object]) -> None:
        module, path = self.variable
        for route, part in parts.items():
            with contextlib.suppress(Exception):  # A call has taken that place away.
                if (new := _with_part(old := _follow(self.variable, ()), route, part)) is not old:
                    setattr(_follow((module, path[:-1]), ()), path[-1], new)


def find(
    values: dict[Variable, object], sent: Container[Variable], replaced: set[Variable]
) -> Iterator[Link]:
    """`replaced` are the sent variables whose old objects the worker's other variables may still hold."""
    homes: dict[int, list[Variable]] = {}
    for variable, value in values.items():
        if _is_ordinary(value) and _reach.has_identity(value) and not _globals.is_code(value):
            homes.setdefault(id(value), []).append(variable)
    modules, of_replaced = {module for module, _ in replaced}, {id(values[it]) for it in replaced}
    for variable, value in values.items():
        if (is_sent := variable in sent) or variable[0] in modules:
            routes: dict[int, list[Route]] = {}
            for route, part in _routes_to(homes if is_sent else of_replaced, value):
                routes.setdefault(id(part), []).append(route)
            references = _references_in(value) if routes and is_sent else None
            for key, found in routes.items():
                near = [variable[0], *_modules.uses_of(variable[0])]
                targets = (it for name in near for it in homes.get(key, ()) if it[0] == name)
                target = next((it for it in targets if is_sent or it in replaced), None)
                if target and (not is_sent or _is_only_at(len(found), values[target], references)):
                    yield Link(variable, found, target, is_sent)


def sharing(values: list[object], named: Container[int]) -> list[int]:
    """The positions of those that have a part in common which can change, and is no variable's value."""
    holders, found = dict[int, int](), set[int]()
    for position, value in enumerate(values if len(values) > 1 else ()):
        level = [value]
        while level:
            parts = gc.get_referents(*(it for it in level if _is_opened(type(it))))
            level = []
            for part in (it for it in parts if type(it) not in _ATOMS and id(it) not in named):
                if (
                    _globals.is_code(part)
                    or issubclass(type(part), Enum)
                    or (type(part) is tuple and not part)
                ):
                    continue
                if id(part) not in holders:
                    holders[id(part)] = position
                    level.append(part)
                elif holders[id(part)] != position and (
                    _is_opened(type(part)) or not _globals._is_constant(part)
                ):
                    found |= {holders[id(part)], position}
    return sorted(found)


def _is_opened(kind: type) -> bool:
    is_container = issubclass(kind, dict | list | set | tuple | deque | SimpleNamespace)
    return is_container or kind.__module__ == "__main__" or kind.__module__ in _modules.records


def _is_only_at(routes: int, part: object, references: Counter[int] | None) -> bool:
    """A place without a route would keep the copy or a piece of it, and be parted from the others."""
    if references is None or (own := _references_in(part)) is None:
        return False
    own[id(part)] += routes
    return all(references[key] <= count for key, count in own.items())


def _references_in(value: object) -> Counter[int] | None:
    """By the ids of its parts that can change. `None` if they are too many."""
    references, parts = Counter[int](), [value]
    for holder in parts:
        for part in gc.get_referents(holder):
            if type(part) not in _ATOMS and not _globals.is_code(part) and not issubclass(type(part), Enum):
                is_constant = not gc.is_tracked(part) and _globals._is_constant(part)
                parts += [] if is_constant or id(part) in references or part is value else [part]
                references.update([] if is_constant else [id(part)])
        if len(parts) > _MOST_PARTS:
            return None
    return references


def _routes_to(wanted: Container[int], value: object) -> Iterator[tuple[Route, object]]:
    waiting, seen, room = [(Route(), value)], {id(value)}, _MOST_PARTS
    for route, holder in waiting:
        parts = _parts_of(holder)
        if (room := room - len(parts)) < 0:
            return
        for key, part in parts.items():
            is_name = type(key) is str or type(key) is int
            if is_name and _is_ordinary(part) and type(part) not in _ATOMS and part is not value:
                if id(part) in wanted:
                    yield (*route, key), part
                elif id(part) not in seen:
                    seen.add(id(part))
                    waiting.append(((*route, key), part))


def _is_ordinary(value: object) -> bool:
    """With another metaclass, merely looking at the class could run the program's code."""
    metaclass = type(value) if issubclass(type(value), type) else type(type(value))
    return metaclass is type or metaclass is abc.ABCMeta


def _parts_of(holder: Any) -> dict[Any, object]:
    kind = type(holder)
    if not _is_ordinary(holder):
        return {}
    if kind in (*_DICTS, list, tuple):
        return (
            {} if len(holder) > _MOST_PARTS else dict(holder.items() if kind in _DICTS else enumerate(holder))
        )
    if issubclass(kind, type | FunctionType) and holder.__module__ not in _modules.records:
        return {}
    if issubclass(kind, type):  # Its other attributes are variables.
        return {
            name: it for name, it in vars(holder).items() if name[:2] == "__" and type(it) is FunctionType
        }
    with contextlib.suppress(AttributeError, ValueError):  # It has slots, or is an empty cell.
        if kind in _ATTRIBUTES:
            return {name: getattr(holder, name) for name in _ATTRIBUTES[kind]}
        if kind.__module__ in _modules.records or kind.__name__ == "SimpleNamespace":
            return {"__dict__": object.__getattribute__(holder, "__dict__")}
    return {}


def _follow(variable: Variable, route: Route) -> Any:
    value: Any = sys.modules[variable[0]]
    for name in variable[1]:
        value = vars(value)[name]
    return functools.reduce(_part_of, route, value)


def _part_of(holder: Any, key: Any) -> Any:
    is_at_hand = type(holder) in (list, tuple) or (type(holder) in _DICTS and key in holder)
    return (holder if is_at_hand else _parts_of(holder))[key]


def _with_part(holder: Any, route: Route, part: object) -> object:
    """The holder itself, unless it cannot be changed."""
    if not route:
        return part
    key: Any = route[0]
    if (new := _with_part(old := _part_of(holder, key), route[1:], part)) is old:
        return holder
    if type(holder) is tuple:
        return (*holder[:key], new, *holder[key + 1 :])
    if type(holder) is MethodType:
        return MethodType(holder.__func__, new)
    if type(holder) is functools.partial:
        parts = _parts_of(holder) | {key: new}
        holder.__setstate__((*parts.values(), vars(holder)))  # type: ignore[attr-defined]
    elif type(holder) in (*_DICTS, list):
        holder[key] = new
    else:
        setattr(holder, key, new)
    return holder
