"""The parts of a module's variable, and which of them other variables have too."""

import abc
import contextlib
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

from tenure import _classes, _globals, _modules
from tenure._reach import Variable, has_identity
from tenure._watch import slots_of

_DEEPEST = 3
_MOST_ENTRIES = 1000
_MOST_PARTS = 10_000

Place = tuple[Any, ...]
"""A variable, its name, and the keys that lead to a part of it."""


class Link(NamedTuple):
    """After `BOOK = {"rows": LOG}`, what a task adds to one must be in the other."""

    place: Place
    variable: Variable


def parts_of(variable: Variable) -> Iterator[tuple[Place, Any]]:
    """The nearest come first. A class counts as a part of its attribute."""
    waiting, room = deque[tuple[Place, Any]]([((variable, variable.path[-1]), variable.read())]), _MOST_PARTS
    if len(variable.path) > 1:
        yield (variable, ""), variable.holder()
    while waiting:
        yield (part := waiting.popleft())
        if room > 0 and len(part[0]) - 2 < _DEEPEST:
            room -= len(entries := _entries_of(part[1]))
            waiting += (((*part[0], key), it) for key, it in entries)


def _entries_of(value: Any) -> list[tuple[Any, object]]:
    if issubclass(type(value), dict):
        return list(dict.items(value)) if dict.__len__(value) <= _MOST_ENTRIES else []
    if type(value) in (list, tuple):
        return list(enumerate(value)) if len(value) <= _MOST_ENTRIES else []
    module = str(type(value).__module__)
    if module not in ("argparse", "types") and not _classes.is_of_the_job(module):
        return []
    slots = [(name, getattr(value, name)) for name in slots_of(value)]
    with contextlib.suppress(AttributeError):
        return [*slots, *object.__getattribute__(value, "__dict__").items()]
    return slots


def links_from(sent: Iterable[Variable], variables: Collection[Variable]) -> list[Link]:
    """To those of `variables` that are collections."""
    homes = {id(it.read()): it for it in variables if issubclass(type(it.read()), dict | list | set | deque)}
    parts = (part for it in sent for part in parts_of(it)) if homes else ()
    return [
        Link(place, homes[id(it)])
        for place, it in parts
        if id(it) in homes and place[2:] and all(type(key) in (str, int) for key in place[2:])
    ]


def note_shared(module: str) -> None:
    """Its import has ended. Contents alone do not show that one of two places is later given a copy."""
    places: dict[int, list[tuple[_modules.Path, tuple[Any, ...]]]] = {}
    variables = (it for it in _modules.variables_of(module) if _may_be_shared(it[1]))
    waiting, room = deque[tuple[Any, ...]]((path, (), it) for path, it in variables), _MOST_PARTS
    while waiting:
        path, keys, value = waiting.popleft()
        if type(value) is not tuple:
            places.setdefault(id(value), []).append((path, keys))
        if room > 0 and len(keys) < _DEEPEST and len(places.get(id(value), ())) < 2:
            room -= len(entries := _entries_of(value))
            parts = (
                it for it in entries if (type(it[0]) is str or type(it[0]) is int) and _may_be_shared(it[1])
            )
            waiting += ((path, (*keys, key), it) for key, it in parts)
    shared = {key for key, it in places.items() if len(it) > 1}
    for used in (_modules.records[it] for it in _modules.uses_of(module) if it != module):
        for path, mark in (it for it in (used.marks or {}).items() if it[1].id in places):
            used.shared.setdefault(path, {}).setdefault((), mark.id)
            shared.add(mark.id)
    record = _modules.records[module]
    record.shared = {}
    for key in shared:
        for path, keys in places[key]:
            record.shared.setdefault(path, {})[keys] = key


def _may_be_shared(value: object) -> bool:
    """Or has parts that may be. Looking at an object with another metaclass might run the user's code."""
    if type(type(value)) is not type and type(type(value)) is not abc.ABCMeta:
        return False
    return type(value) is tuple or (has_identity(value) and not _globals.is_code(value))


def is_parted(variable: Variable) -> bool:
    """Whether it, or a part of it, was also another's and has been replaced."""
    record = _modules.records.get(variable.module)
    for keys, known in (record.shared.get(variable.path, {}) if record else {}).copy().items():
        with contextlib.suppress(LookupError, TypeError):  # Its contents show that.
            part = variable.read()
            for key in keys:
                part = part[key] if type(part) in (dict, list, tuple) else dict(_entries_of(part))[key]
            if id(part) != known:
                return True
    return False


def restore(link: Link) -> None:
    """The worker has changed its own collection in place, and the other variable has arrived with a copy."""
    with contextlib.suppress(Exception):  # One of them was left to the worker, or the holder is a tuple.
        holder, own = link.place[0].read(), link.variable.read()
        for key in link.place[2:-1]:
            holder = dict(_entries_of(holder))[key]
        copy = dict(_entries_of(holder))[key := link.place[-1]]
        if copy is own or not _globals.are_equal(copy, own):
            return
        if isinstance(holder, dict):
            dict.__setitem__(holder, key, own)
        elif type(holder) is list:
            holder[key] = own
        else:
            object.__setattr__(holder, key, own)
