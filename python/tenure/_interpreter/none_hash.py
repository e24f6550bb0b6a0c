"""Gives `None` the hash that it has from Python 3.12 on.

Before that its hash is its address, which differs from node to node. So does the order of any set that has
`None` in it or in its tuples, and a task that walks one could not be rebuilt.
"""

import functools
import gc
from collections import OrderedDict
from types import CodeType
from typing import Any

from tenure import _native

_UNLISTED = {CodeType, dict, frozenset, tuple}

_NESTING = 3
"""A frozenset caches its hash, so each round of refilling repairs one more level of them."""


def fix() -> None:
    """To be called early, while the process has few objects and one thread."""
    if hash(None) == _native.NONE_HASH:
        return
    tables = [each for each in _hash_tables() if not set(map(type, each)) <= {str, int}]
    # Read beforehand, since an OrderedDict looks up its keys in order to list them.
    contents = [list(each.items() if isinstance(each, dict) else each) for each in tables]
    if _native.fix_hash_of_none():
        for _ in range(_NESTING):
            for table, items in zip(tables, contents, strict=True):
                _refill(table, items)


def _hash_tables() -> list[Any]:
    objects = _all_objects()
    # An `lru_cache` keeps each key's hash beside its dict. Left as it is, it only misses.
    cache_type = type(functools.cache(abs))
    private = set(map(id, gc.get_referents(*(each for each in objects if type(each) is cache_type))))
    kinds = dict, set, frozenset
    return [each for each in objects if issubclass(type(each), kinds) and id(each) not in private]


def _all_objects() -> list[Any]:
    """The collector lists neither code nor containers of plain values, hence the search."""
    found = gc.get_objects()
    objects = dict(zip(map(id, found), found, strict=True))
    while found:
        parts = gc.get_referents(*found) + [each.co_consts for each in found if type(each) is CodeType]
        new = {id(each): each for each in parts if type(each) in _UNLISTED and id(each) not in objects}
        objects |= new
        found = list(new.values())
    return list(objects.values())


def _refill(table: Any, items: list[Any]) -> None:
    if isinstance(table, dict):
        kind: Any = OrderedDict if isinstance(table, OrderedDict) else dict
        kind.clear(table)
        for key, value in items:
            kind.__setitem__(table, key, value)
    else:
        _native.refill_set(table, items)
