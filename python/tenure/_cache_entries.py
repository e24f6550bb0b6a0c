"""The entries of a function under `functools.lru_cache`, which has no public way to read or to set them."""

import functools
import gc
from types import FunctionType
from typing import Any

from tenure._wrappers import Cached

Entry = tuple[tuple[Any, ...], dict[str, Any], object]
"""The arguments, the keywords and the result."""

_KEYWORDS_MARK = next(it for it in gc.get_referents(functools.cache(abs)) if type(it) is object)


def are_known(obj: Any) -> bool:
    return type(obj) is Cached and type(vars(obj).get("__wrapped__")) is FunctionType


def of(cached: Any) -> list[Entry]:
    """The least recently used come first."""
    referents, parameters = gc.get_referents(cached), cached.cache_parameters()
    table = [it for it in referents if type(it) is dict and it is not vars(cached)][-1]
    pairs = list(table.items())
    if (
        parameters["maxsize"] is not None
    ):  # The table has only links. The collector lists each key's result next.
        keys, rest = set(map(id, table)), iter(referents)
        pairs = [(it, next(rest)) for it in rest if id(it) in keys]
    return [(*_call_of(key, parameters["typed"]), result) for key, result in pairs]


def fill(cached: Any, entries: list[Entry]) -> None:
    """Makes each call again, while the function's code is one that returns the known result."""
    function, results = cached.__wrapped__, [result for *_, result in reversed(entries)]
    code, stand_in = function.__code__, (lambda *_, **__: "results".pop()).__code__  # type: ignore[attr-defined]
    constants = tuple(results if it == "results" else it for it in stand_in.co_consts)
    Cached.cache_clear(cached)
    function.__code__ = stand_in.replace(co_consts=constants, co_freevars=code.co_freevars)
    try:
        for args, keywords, _ in entries:
            cached(*args, **keywords)
    finally:
        function.__code__ = code
    if results:
        raise TypeError(f"two keys in the cache of {function.__qualname__} have become equal")


def _call_of(key: Any, is_typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key has the arguments, a mark, the keywords with their values, and then each value's type."""
    if type(key) is not tuple:
        return (key,), {}
    count = next((at for at, it in enumerate(key) if it is _KEYWORDS_MARK), None)
    if count is None:
        return key[: len(key) // 2 if is_typed else None], {}
    rest = key[count + 1 :]
    rest = rest[: (len(rest) - count) // 3 * 2] if is_typed else rest
    return key[:count], dict(zip(rest[::2], rest[1::2], strict=True))
