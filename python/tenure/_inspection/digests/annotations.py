"""The annotations of a class or a function. A validator may take a limit or a choice of values from them."""

import types
import typing
from collections.abc import Callable
from typing import Any

from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._interpreter import lazy_annotations


def of(definition: Any, hold: Callable[[object], None]) -> tuple[object, ...]:
    """Each name with its annotation. Reading a function's for the first time changes that function."""
    if type(definition) is types.FunctionType:
        is_lazy, home = (
            getattr(definition, "__annotate__", None),
            (definition.__module__, definition.__qualname__),
        )
        hints = None if is_lazy else definition.__annotations__
    elif issubclass(type(definition), type):
        own, home = namespace_of(definition), (module_of(definition), peek(definition, "__qualname__"))
        is_lazy = own.get("__annotate_func__")
        hints = None if is_lazy else own.get("__annotations__", own.get("__annotations_cache__"))
    else:
        return ()
    # Any other lazy ones follow from their module's code and variables, which are compared.
    if is_lazy and (type(is_lazy) is not types.FunctionType or home[0] == "__main__" or "<" in home[1]):
        hints = lazy_annotations.of(definition)
    if type(hints) is not dict:
        return ()
    hold(hints)
    return tuple([(name, _canonical(it)) for name, it in hints.copy().items()]) if hints else ()


def _canonical(hint: Any) -> object:
    """`typing` caches by equality, so the order within a union depends on what the process has imported."""
    if (kind := type(hint)) is list:
        return tuple(map(_canonical, hint))
    if module_of(kind) not in ("collections.abc", "types", "typing") or not (
        origin := typing.get_origin(hint)
    ):
        return hint
    arguments = typing.get_args(hint)
    if origin is typing.Literal or origin is typing.Union or origin is types.UnionType:
        return origin is typing.Literal, *map(_canonical, sorted(arguments, key=_order_of))
    return origin, *map(_canonical, arguments)


def _order_of(hint: Any) -> tuple[str, list[Any]]:
    if id(type(hint)) in map(id, (bytes, int, str)):
        return repr(hint), []
    if issubclass(type(hint), type):
        return f"{module_of(hint)}.{peek(hint, '__qualname__')}", []
    if (origin := typing.get_origin(hint)) is not None:
        return _order_of(origin)[0], sorted(map(_order_of, typing.get_args(hint)))
    is_of_typing = module_of(type(hint)) in ("annotationlib", "typing")
    return repr(hint) if is_of_typing else str(namespace_of(hint).get("_name_", hint is True)), []
