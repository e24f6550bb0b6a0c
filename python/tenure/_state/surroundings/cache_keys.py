"""What the key of a cache's entry says about that entry."""

import dataclasses
import enum
import functools
import inspect
from typing import Any

from tenure._inspection import reach


def is_whole(key: Any) -> bool:
    """Whether a key that equals this one is as good as this one. An `__eq__` of the job's may omit a part."""
    parts = _compared_parts(key)
    return parts is not None and all(map(is_whole, parts))


def _compared_parts(key: Any) -> list[object] | None:
    """`None` if it has a part that its equality may ignore. A library's class is trusted."""
    if (kind := type(key)) is tuple or kind in reach.ATOMS:
        return [*key] if kind is tuple else []
    home = next(it for it in kind.__mro__ if "__eq__" in vars(it))
    if home is object or isinstance(key, enum.Enum | type):
        return []
    parts = [*key] if home is tuple or home is frozenset else []
    if not reach.is_jobs(kind):
        return parts
    fields = list[str]()
    if dataclasses.is_dataclass(home) and _is_generated(vars(home)["__eq__"]):
        fields = [it.name for it in dataclasses.fields(home) if it.compare]
    elif reach.is_jobs(home):
        return None
    elif home.__module__ != "builtins":
        return parts or [repr(key)]  # Its library's `__eq__` reads its attributes, as pydantic's does.
    elif not parts and home is not tuple:
        parts = [home(key) if home is not str else str.__str__(key)]
    members = (it for cls in kind.__mro__ for it in vars(cls).items())
    others = {
        *getattr(key, "__dict__", ()),
        *(name for name, it in members if inspect.ismemberdescriptor(it)),
    }
    others -= {*fields, *(vars(home) if home.__module__ == "builtins" else ())}
    if any(not isinstance(getattr(kind, it, None), functools.cached_property) for it in others):
        return None
    return [*parts, *(getattr(key, it) for it in fields)]


def _is_generated(method: Any) -> bool:
    return bool(getattr(method, "__code__", None)) and method.__code__.co_filename.startswith("<string>")
