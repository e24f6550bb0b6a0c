"""What the script's variables were at a `put`. Two puts with no change in between share a version."""

import copyreg
import gc
import itertools
from types import FunctionType
from typing import Any

from tenure._interpreter import expiry
from tenure._native import ObjectRef
from tenure._values.watch import Watch

_FIRST_ENTRIES = 100
_DATA = object()
"""Stands for a class's attribute that has a version of its own."""


class Version(Watch):
    """Of a global or a class's attribute. With no `key`, of a class's methods and list of attributes."""

    def __init__(self, namespace: dict[str, Any], key: str, cls: type | None) -> None:
        super().__init__(follows_code=False)
        self.namespace, self.key, self.cls = namespace, key, cls
        value = namespace.get(key)
        self.is_for_handles = value is None or (type(value) is dict and not value) or has_handles(value)
        """Whether the code that reads it may expect handles in it."""
        self.is_rebound = False
        """Whether its first change was an assignment, which left the old object as it was."""
        self._id: int | None = id(value)
        self._members: dict[str, object] = {}
        if cls is not None and not key:
            copyreg._slotnames(cls)  # type: ignore[attr-defined]  # The first pickle would add this attribute.
            self._members = {
                name: _DATA if _is_data(name, it) else it for name, it in namespace.copy().items()
            }
            length = len(namespace)
            self.add_probe(lambda: len(namespace) != length)
            self.add_variables(namespace, (name for name, it in self._members.items() if it is not _DATA))
            self._found.clear()
            return
        self.add_variables(namespace, [key])
        if type(value) is FunctionType:
            self.add_shallow(value)  # What its defaults contain is part of its copy.
        self.begin()
        expiry.expire_soon(self)

    def name_of(self, key: str) -> str:
        return f"__main__.{key}" if self.cls is None else f"__main__.{self.cls.__qualname__}.{key}"

    def changed_keys(self) -> set[str]:
        if not self.is_past():
            return set()
        if self.key:
            return {self.key}
        now, then = self.namespace.copy(), self._members
        return {
            it
            for it in now.keys() | then.keys()
            if then.get(it) is not _DATA and now.get(it, _DATA) is not then.get(it, _DATA)
        }

    def is_past(self) -> bool:
        if self._id is not None and self.has_changed():
            self.spend()
        return self._id is None

    def spend(self) -> None:
        if self._id is not None:  # The watch still has the old object, so no other has its `id`.
            self.is_rebound, self._id = id(self.namespace.get(self.key)) != self._id, None
        super().spend()


_latest: dict[tuple[int, str], Version] = {}


def of_a_global(namespace: dict[str, Any], key: str) -> Version:
    return _current(namespace, key, None)


def of_a_class(cls: type) -> list[Version]:
    """None if an attribute has handles, which a version would keep after the script has dropped the class."""
    [namespace] = gc.get_referents(vars(cls))
    data = [name for name, it in namespace.copy().items() if _is_data(name, it)]
    if any(has_handles(namespace.get(it)) for it in data):
        return []
    return [_current(namespace, key, cls) for key in ("", *data)]


def _is_data(name: str, member: object) -> bool:
    return name[:2] != "__" and name != "_abc_impl" and not hasattr(type(member), "__get__")


def _current(namespace: dict[str, Any], key: str, cls: type | None) -> Version:
    if (version := _latest.get((id(namespace), key))) is None or version.is_past():
        version = _latest[id(namespace), key] = Version(namespace, key, cls)
    return version


def has_handles(value: Any) -> bool:
    parts = value.values() if type(value) is dict else value if type(value) in (list, tuple) else [value]
    return ObjectRef in map(type, itertools.islice(parts, _FIRST_ENTRIES))
