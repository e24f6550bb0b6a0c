"""Says how to send instances of a class that `pickle` cannot send."""

from collections.abc import Callable
from typing import Any, TypeVar

from tenure._interpreter.reducers import SERIALIZERS
from tenure._state import serializers

T = TypeVar("T")


def register_serializer(
    cls: type[T], *, serializer: Callable[[T], Any], deserializer: Callable[[Any], T]
) -> None:
    """Sends each instance of exactly this class as `serializer(it)`, which `deserializer` turns back.

    It holds in this process and in every task that it submits from now on, for results too.
    """
    _check_class(cls)
    for name, function in ("serializer", serializer), ("deserializer", deserializer):
        if not callable(function):
            raise TypeError(f"{name} must be a function, not {function!r}.")
    serializers.change(cls, serializers.Serializer(serializer, deserializer))


def deregister_serializer(cls: type) -> None:
    """Undoes `register_serializer`. Values that have been sent already stay readable."""
    _check_class(cls)
    if cls in SERIALIZERS:
        serializers.change(cls, None)


def _check_class(cls: object) -> None:
    if not isinstance(cls, type):
        raise TypeError(f"A serializer is for a class, not for {cls!r}.")
    if cls.__module__ == "builtins":
        raise TypeError(f"The built-in class {cls.__name__} cannot have a serializer. Use a subclass.")
