"""The table of reducers, which is cloudpickle's without those that would turn a value into another.

It names what it takes from cloudpickle, so that a newer version cannot add one unseen.
"""

import abc
import ast
import copyreg
import dataclasses
import gc
import io
import itertools
import logging
import sys
import types
import typing
import weakref
from collections import ChainMap, OrderedDict
from collections.abc import Callable
from typing import Any

import cloudpickle

from tenure._interpreter.reducers import SERIALIZERS

_PARTS_OF_CODE = {
    logging.Logger,  # It goes by its name. `pickle` refuses one that `getLogger` has not made.
    *(classmethod, staticmethod, property, typing.TypeVar, vars(dataclasses)["_FIELD_BASE"]),
    *(types.CellType, types.CodeType, types.GetSetDescriptorType, types.MethodType, types.ModuleType),
    *(vars(abc)[f"abstract{kind}"] for kind in ("classmethod", "staticmethod", "property")),
}
VIEWS = {
    type(getattr(kind(), name)()) for kind in (dict, OrderedDict) for name in ("keys", "values", "items")
}


def _reduce_text_file(file: object) -> Any:
    """The reader has standard streams of its own. A copy of any other file would not be that file."""
    for name in ("stdout", "stderr"):
        if file is getattr(sys, name):
            return getattr, (sys, name)
    raise TypeError(f"cannot pickle an open file: {file!r}. Pass its path or its contents")


def reduce_view(view: object, can_travel: Callable[[object], bool]) -> Any:
    """`None` if the rest of its dict cannot be sent."""
    if not can_travel(mapping := gc.get_referents(view)[0]):
        return None
    kind, name = type(view).__name__.split("_")
    return getattr(dict if kind == "dict" else OrderedDict, name), (mapping,)


def _reduce_proxy(proxy: object) -> Any:
    """The mapping behind it may have defaults, or keys that ignore case. Nothing else gives access to it."""
    return _proxy_of, tuple(gc.get_referents(proxy))


def _proxy_of(mapping: Any) -> object:
    return types.MappingProxyType(mapping)


def _reduce_count(counter: object) -> Any:
    """Python 3.14 no longer pickles one, and only its text shows how far it has come."""
    try:
        return itertools.count, ast.literal_eval(f"({repr(counter).removeprefix('count(')[:-1]},)")
    except ValueError:
        raise TypeError(f"cannot pickle itertools.{counter!r}") from None


def _reduce_weak_set(members: weakref.WeakSet[object]) -> Any:
    return _weak_set_of, (list(members),)


def _weak_set_of(members: list[object]) -> object:
    """The copy holds the members that it came with, since what held them may have stayed with the sender."""
    copy = weakref.WeakSet(members)
    vars(copy)["_arrived_with"] = members
    return copy


_REDUCERS: dict[Any, Any] = {
    **{kind: it for kind, it in cloudpickle.Pickler.dispatch_table.items() if kind in _PARTS_OF_CODE | VIEWS},
    io.TextIOWrapper: _reduce_text_file,
    types.MappingProxyType: _reduce_proxy,
    weakref.WeakSet: _reduce_weak_set,
}
if sys.version_info >= (3, 14):
    _REDUCERS[itertools.count] = _reduce_count

DISPATCH_TABLE: ChainMap[Any, Any] = ChainMap(SERIALIZERS, _REDUCERS, copyreg.dispatch_table)
