"""A worker replaces a few built-in functions, such as `os.stat`, which raise no audit event."""

import functools
from collections.abc import Callable


class StandIn:
    """Like a built-in function, it never becomes a method. Digests count it as the function that it wraps."""

    __wrapped__: Callable[..., object]

    def __init__(self, function: Callable[..., object], module: str) -> None:
        functools.update_wrapper(self, function)  # type: ignore[arg-type]  # Each subclass is callable.
        self.__name__, self.__module__ = function.__name__, module

    def __reduce__(self) -> str:
        return self.__name__
