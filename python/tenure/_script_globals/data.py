"""The objects inside a value, as far as built-in containers and the job's own classes show them."""

import collections
import enum
import gc
import types
from collections.abc import Iterable
from itertools import compress, filterfalse
from typing import Any

from tenure._script_globals import namespaces
from tenure._values import classes

_ATOMS = frozenset({type(None), bool, bytes, complex, float, int, str})
_CONTAINERS = dict, frozenset, list, set, tuple, collections.deque, types.SimpleNamespace


def objects_in(values: Iterable[object]) -> dict[int, Any]:
    """By `id`, without numbers, strings and code. It may run at each call, so it goes by whole levels."""
    found: dict[int, Any] = {}
    level = list(values)
    while not _ATOMS.issuperset(map(type, level)):
        samples = dict(zip(map(type, level), level, strict=True))
        kinds = {kind for kind, it in samples.items() if kind not in _ATOMS and not namespaces.is_code(it)}
        level = list(compress(level, map(kinds.__contains__, map(type, level))))
        by_id = dict(zip(map(id, level), level, strict=True))
        level = list(map(by_id.get, filterfalse(found.__contains__, by_id)))
        found.update(by_id)
        opened = set(filter(_is_open, kinds))
        level = gc.get_referents(*compress(level, map(opened.__contains__, map(type, level))))
    return found


def with_identity(objects: dict[int, Any]) -> dict[int, Any]:
    """Leaves out those that an equal copy could stand in for, such as dates and tuples."""
    kinds = {it for it in set(map(type, objects.values())) if it.__hash__ in (None, vars(object)["__hash__"])}
    return {key: it for key, it in objects.items() if type(it) in kinds and type(it).__module__ != "logging"}


def is_of_the_job(kind: type) -> bool:
    return kind.__module__ == "__main__" or classes.is_of_the_job(str(kind.__module__))


def _is_open(kind: type) -> bool:
    return not issubclass(kind, enum.Enum) and (issubclass(kind, _CONTAINERS) or is_of_the_job(kind))
