"""Tells one function from another, even under a decorator or a `partial` that both have."""

import gc
import zlib
from types import BuiltinFunctionType, CellType, FunctionType
from typing import Any

from tenure._inspection import reach

_CONTAINERS = CellType, dict, list, tuple
_MOST_PARTS = 64
"""A longer container is data."""


def key_of(function: object) -> int:
    """It is the same in every process, and whatever data the function has."""
    if type(function) is FunctionType and not function.__closure__:
        return _number_of(function)
    numbers, seen = set[int](), {id(function)}
    pending: list[Any] = [function]
    for it in pending:
        if callable(it):
            numbers.add(_number_of(it))
        for part in _parts_of(it):
            if id(part) not in seen and (callable(part) or issubclass(type(part), _CONTAINERS)):
                seen.add(id(part))
                pending.append(part)
    return sum(numbers)


def _number_of(function: Any) -> int:
    if type(function) is FunctionType:
        name = f"{function.__module__} {function.__code__.co_qualname} {function.__code__.co_firstlineno}"
    else:
        named = function if issubclass(type(function), type | BuiltinFunctionType) else type(function)
        name = named.__qualname__
    return zlib.crc32(name.encode(errors="replace"))


def _parts_of(obj: Any) -> list[object]:
    if type(obj) is FunctionType:
        return list(obj.__closure__ or ())
    is_long = type(obj) in (dict, list, tuple) and len(obj) > _MOST_PARTS
    return (
        [] if is_long or issubclass(type(obj), type) or reach.is_remote(type(obj)) else gc.get_referents(obj)
    )
