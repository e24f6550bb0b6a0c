"""Keys that are loaded before their class can hash them.

A script's class gets its `__hash__` before its other attributes are loaded (`classes`). That hash may still
fail: it may need a method that is yet to come, or the key may be in a circle of objects and have no
attributes yet. Such a key is hashed by its identity, and is filed again once the class is whole.
"""

import contextlib
import gc
from collections import OrderedDict
from collections.abc import Iterator
from types import FunctionType, MethodType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

_WITHOUT_ATTRIBUTES = {"__class__", "__name__", "__qualname__", "hash", "id", "type"}


def reads_attributes(method: FunctionType) -> bool:
    return not _WITHOUT_ATTRIBUTES.issuperset(method.__code__.co_names)


class EarlyHash:
    """Stands in for a class's `__hash__` until the class is whole."""

    def __init__(self, real: FunctionType) -> None:
        self._real = real
        self._reads_attributes = reads_attributes(real)
        self._misfiled: dict[int, object] = {}

    def __get__(self, key: object, cls: type | None = None) -> object:
        return self if key is None else MethodType(self, key)

    def __call__(self, key: object) -> int:
        if not (self._reads_attributes and _is_unfilled(key)):
            with contextlib.suppress(Exception):
                type(key).__eq__(key, key)  # Two keys with the same hash would need it.
                return int(self._real(key))
        self._misfiled[id(key)] = key
        return id(key)

    def file_again(self, attributes: dict[str, object]) -> None:
        """The class has been given these, and its real `__hash__` among them."""
        if not self._misfiled:
            return
        for table in list(_tables_in([attributes, *self._misfiled.values()])):
            base: Any = next(it for it in (OrderedDict, dict, set, frozenset) if issubclass(type(table), it))
            keys = list((dict if base is OrderedDict else base).__iter__(table))  # Its own would hash them.
            if not any(id(it) in self._misfiled or _is_lost(it, table, base) for it in keys):
                continue
            if base is frozenset:
                raise TypeError("a frozenset has keys whose class leads to it, so define that in a module")
            values = {id(key): it for key, it in dict.items(table)} if base is not set else {}
            base.clear(table)
            for key in keys:
                set.add(table, key) if base is set else base.__setitem__(table, key, values[id(key)])


def _is_unfilled(key: object) -> bool:
    """Its hash would read the class's defaults, and all such keys would be taken for one."""
    if type(key).__new__ is not object.__new__ or any(vars(it).get("__slots__") for it in type(key).__mro__):
        return False
    return getattr(key, "__dict__", None) == {}


def _is_lost(key: object, table: object, base: Any) -> bool:
    """Such as a tuple that has a misfiled key in it."""
    with contextlib.suppress(Exception):  # Its own class is still being loaded.
        return not base.__contains__(table, key)
    return False


def _tables_in(waiting: list[Any]) -> Iterator[Any]:
    seen: dict[int, object] = {}
    while waiting:
        if id(value := waiting.pop()) in seen or issubclass(kind := type(value), ModuleType):
            continue
        seen[id(value)] = value
        if issubclass(kind, dict | set | frozenset):
            yield value
        if kind is FunctionType:
            if cloudpickle._should_pickle_by_reference(value):  # It leads to much of the process.
                continue
            waiting += map(value.__globals__.get, cloudpickle._extract_code_globals(value.__code__))
            waiting += value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
        elif not issubclass(kind, type) or value.__module__ == "__main__":
            waiting += gc.get_referents(value)
