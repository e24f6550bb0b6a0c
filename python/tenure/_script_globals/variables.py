"""The names and the digests of the script's variables."""

import dis
import functools
import itertools
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tenure import _native
from tenure._inspection import declarations, digests, reach
from tenure._inspection.modules import ABSENT

Variable = str | type
"""A global, or a class with all its attributes."""

CONSTRUCTORS = frozenset({"__init__", "__init_subclass__", "__new__", "__post_init__"})
"""These have run already for the objects in a value, so a variable that only they use cannot mislead it."""

_METHOD_WRAPPERS = classmethod, functools.cached_property, functools.partialmethod, property, staticmethod


def name_of(variable: Variable) -> str:
    """As errors and declarations have it."""
    return f"__main__.{variable}" if isinstance(variable, str) else _name_of_class(variable)


def _name_of_class(cls: type) -> str:
    return f"{cls.__module__}.{cls.__qualname__.replace('.<locals>', '')}"


def is_exempt(name: str) -> bool:
    """Whether each process may have its own value, so that no two are compared."""
    return declarations.is_local(name) or name in declarations.in_force.constant


def digest_of(value: Any) -> object:
    """Equal for two copies of a value in one process. A function's globals are variables of their own."""
    if (kind := type(value)) in reach.ATOMS:
        return kind, repr(value) if kind in (complex, float) else value
    if value is ABSENT or issubclass(kind, type | ModuleType):
        return id(value)
    if kind is FunctionType:
        kept = (
            reach.kept_by(value)
            if value.__closure__ or value.__defaults__ or value.__kwdefaults__ or vars(value)
            else ()
        )
        return value.__code__, *map(_digest_of_kept, kept)
    if kind is reach.Cached:
        return kind, digest_of(value.__wrapped__)
    if issubclass(kind, _METHOD_WRAPPERS):
        return kind.__name__, *map(digest_of, reach.functions_among(reach.objects_in([value])))
    return _digest_of_data(value)


def _digest_of_kept(value: Any) -> object:
    """A function may keep itself."""
    return (
        _digest_of_data(value)
        if reach.is_code(type(value)) and not isinstance(value, type)
        else digest_of(value)
    )


def _digest_of_data(value: Any) -> object:
    if (data := _native.pickle_built_in(value)) is not None:
        return _native.digest_pickle(data, []) or _native.digest(value)
    scope = declarations.scope(declarations.in_force, ())._replace(names_the_script=True)
    found = digests.digest_of(value, scope)
    # That digest has only the names of the script's functions, which the caller may have defined again.
    code = frozenset(it.__code__ for it in reach.functions_among(reach.with_closures([value])))
    return found.digest, code, found.unreadable and _digest_of_pickle(value)


def _digest_of_pickle(value: object) -> int | None:
    """`None` for a value that has no pickle, and so differs from every copy that was ever sent."""
    try:
        return _native.digest(value)
    except Exception:
        return None


def digests_of_attributes(cls: type, attributes: Mapping[str, Any]) -> dict[str, object]:
    """Python and its libraries keep their own notes under names with underscores at both ends.

    A special method counts only by its code. A dataclass has many, whose closures are slow to read.
    """
    prefix, members = f"{name_of(cls)}.", vars(cls).get("_member_map_", {})
    return {
        name: value.__code__ if name[-1] == "_" == name[0] else digest_of(value)
        for name, value in attributes.items()
        if (name[0] != "_" or _is_compared(name, value))
        and name not in members
        and not is_exempt(prefix + name)
    }


def _is_compared(name: str, value: object) -> bool:
    if name[-1] != "_":
        return name != "_abc_impl"
    return type(value) is FunctionType and name[:2] == "__" and not name.startswith("__annotate")


def assigned_by_constructors(attributes: Mapping[str, Any]) -> set[str]:
    """The attributes that a class's constructors assign on anything but the instance, such as a count."""
    functions = (getattr(it, "__func__", it) for name, it in attributes.items() if name in CONSTRUCTORS)
    return set[str]().union(*(_assigned_apart(it.__code__) for it in functions if type(it) is FunctionType))


@functools.lru_cache(maxsize=1024)
def _assigned_apart(code: CodeType) -> Iterable[str]:
    steps = itertools.pairwise(dis.get_instructions(code))
    # Python 3.13 may load two variables in one step.
    return {
        it.argval for of, it in steps if it.opname == "STORE_ATTR" and of.argrepr.split()[-1:] != ["self"]
    }
