"""An argument that is also a key of a table of the script or of a module.

An object that equals only itself arrives as a copy, which the task would not find in that table.
"""

import functools
import itertools
import weakref
from collections.abc import Iterable, Mapping
from typing import Any, NoReturn

from tenure._native import ObjectRef
from tenure._state import caller, declarations
from tenure._values.reach import is_jobs, objects_in
from tenure.exceptions import StateError

_TABLES: tuple[Any, ...] = dict, frozenset, set
_HOOKS = "__eq__", "__hash__", "__new__", "__reduce__", "__reduce_ex__"

_in_puts: dict[int, tuple[weakref.ref[object], set[int]]] = {}
"""By `id`, the objects in `put` values that equal only themselves, each with the hashes of those handles."""


def is_found_only_by_identity(kind: type) -> bool:
    """A class with one of the hooks may make its copies equal, or one object."""
    return is_jobs(kind) and not any(name in vars(it) for it in kind.__mro__[:-1] for name in _HOOKS)


def among(variables: Mapping[str, object]) -> dict[int, str]:
    """By `id`, the keys that equal only themselves, each with the global that has the table."""
    found: dict[int, str] = {}
    for name, value in variables.items():
        tables = [it for it in objects_in([value]).values() if issubclass(type(it), _TABLES)]
        each = (base.__iter__(it) for it in tables for base in _TABLES if issubclass(type(it), base))
        members = list(itertools.chain.from_iterable(each))
        kinds = set(filter(is_found_only_by_identity, set(map(type, members))))
        found |= {id(it): name for it in members if type(it) in kinds}
    return found


def check(of_the_script: Mapping[int, str], arguments: Iterable[object]) -> None:
    objects = objects_in(arguments)
    if _in_puts and (handles := {hash(it) for it in objects.values() if type(it) is ObjectRef}):
        for key in (_in_puts.keys() & of_the_script.keys()) | (_in_puts.keys() & caller.reader.keys.keys()):
            if not handles.isdisjoint(_in_puts[key][1]):
                objects[key] = _in_puts[key][0]()
    for key in filter(of_the_script.__contains__, objects):
        if not declarations.is_local(name := f"__main__.{of_the_script[key]}"):
            _refuse(objects[key], name)
    for key in objects.keys() & caller.reader.keys.keys():
        if is_found_only_by_identity(type(it := objects[key])) and (
            found := caller.variable_with_key(it, objects)
        ):
            _refuse(it, found)


def note_put(handle: ObjectRef[Any], value: object, kinds: set[type]) -> None:
    """A value that has its own table with such a key is taken to look it up there."""
    found = {key: it for key, it in objects_in([value]).items() if type(it) in kinds}
    for key in found.keys() - among({"": value}).keys():
        if type(found[key]).__weakrefoffset__:
            if key not in _in_puts:
                _in_puts[key] = weakref.ref(found[key], functools.partial(_in_puts.pop, key)), set()
            _in_puts[key][1].add(hash(handle))


def _refuse(key: object, name: str) -> NoReturn:
    raise StateError._about(
        f"This call's arguments have a {type(key).__name__} that is a key in {name}, and equals only itself. "
        "A task gets a copy of it, and would not find that there. Give the class an __eq__ and a __hash__, "
        f'or make the table an argument instead. If no task looks it up, add tenure.local("{name}").',
        name,
    )
