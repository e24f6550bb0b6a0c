"""What the script's variables were when a driver pickled code that mentions them.

Two pickles with no change in between share a version.
"""

import contextlib
import copyreg
import enum
import functools
import gc
import itertools
import weakref
from collections.abc import Iterable
from types import FunctionType
from typing import Any

from tenure._inspection import reach
from tenure._interpreter import expiry
from tenure._native import ObjectRef, Signs
from tenure._script_globals import shared_parts
from tenure._script_globals.variables import Variable, digest_of, name_of
from tenure._values import classes
from tenure._values.checksums import checksum_of
from tenure._values.watch import Watch

_FIRST_ENTRIES = 100
_DATA = object()
"""Stands for a class's attribute that has a version of its own."""
INSIDE = "__dict__"
"""The key for what a class's methods, and an enum's members, keep inside themselves."""


class Version(Watch):
    """Of a global or a class's attribute. With no `key`, of a class's methods and list of attributes."""

    def __init__(self, namespace: dict[str, Any], key: str, cls: type | None) -> None:
        super().__init__(follows_code=True)
        self.namespace, self.key, self.cls = namespace, key, cls
        self.subject: object = id(namespace), key
        """The same for all the versions of one variable."""
        self.began = classes.now()
        """A value that was pickled before this time has an earlier version."""
        self._constant = [it for it in [namespace.get(key)] if key in namespace and type(it) in reach.ATOMS]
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
        if cls is not None and key == INSIDE:
            self._found += _insides_of(cls)
        else:
            self.add_variables(namespace, [key])
        self.begin()
        expiry.expire_soon(self)

    def _add_function(self, function: FunctionType) -> None:
        """Its globals have versions of their own."""
        self.add_shallow(function)
        self._found += reach.parts_of_function(function)

    def _add_class(self, cls: type) -> None:
        """So has a class."""

    @property
    def variable(self) -> Variable:
        return self.key if self.cls is None else self.cls

    def name_of(self, key: str) -> str:
        owner = "__main__" if self.cls is None else name_of(self.cls)
        return owner if key == INSIDE else f"{owner}.{key}"

    @functools.cached_property
    def parts(self) -> frozenset[int]:
        """The `id`s of a global's objects. Ask only while this version is current."""
        return frozenset(shared_parts.objects_of([self.namespace.get(self.key)]))

    def is_set_back(self) -> bool:
        """Whether it was a number or a string, and is the same again."""
        return bool(self.key) and any(
            digest_of(it) == digest_of(self.namespace.get(self.key)) for it in self._constant
        )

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
        if not self._is_spent and self.has_changed():
            self.spend()
        return self._is_spent


class _Unwatched(Version):
    """Of a whole class that a watch must not keep alive, since a function has made it or it has handles."""

    def __init__(self, cls: type) -> None:
        Watch.__init__(self)
        self._cls, self.key, self._at_the_put = weakref.ref(cls), "", _checksums_of(cls)
        self.subject, self.began = weakref.ref(cls), classes.now()

    @property
    def cls(self) -> type:  # type: ignore[override]
        return self._cls() or object

    @property
    def namespace(self) -> dict[str, Any]:  # type: ignore[override]
        return dict(vars(self.cls))

    def changed_keys(self) -> set[str]:
        if (cls := self._cls()) is None:
            return set()
        return {name for name, _ in _checksums_of(cls).items() ^ self._at_the_put.items()}

    def is_past(self) -> bool:
        return self._cls() is None or bool(self.changed_keys())

    def note_signs(self, signs: Signs) -> None:
        signs.add_call(False, self.is_past)


def _checksums_of(cls: type) -> dict[str, int]:
    members = {name: it for name, it in vars(cls).copy().items() if name[:2] != "__" or callable(it)}
    found = {name: id(it) for name, it in members.items()}
    data = {name: members.get(name) for name in _data_in(cls)}
    insides = [reach.kept_by(it) if type(it) is FunctionType else it for it in _insides_of(cls)]
    for name, value in (data | {INSIDE: insides}).items():
        with contextlib.suppress(Exception):  # Then it differs from what it was at the `put`.
            found[name] = checksum_of(value)
    return found


def _insides_of(cls: type) -> list[Any]:
    methods = [it for it in vars(cls).copy().values() if hasattr(type(it), "__get__")]
    if not issubclass(cls, enum.Enum):
        return methods
    return [*(it for it in methods if type(it) is not enum.property), *map(vars, cls.__members__.values())]


_latest: dict[tuple[int, str], Version] = {}
_unwatched = weakref.WeakKeyDictionary[type, _Unwatched]()
_of_classes = weakref.WeakKeyDictionary[type, list[weakref.ref[Version]]]()
_earliest: dict[object, Version] = {}


def of(variables: Iterable[Variable], namespace: dict[str, Any]) -> list[Version]:
    """The current ones. A class has several."""
    found: list[Version] = []
    for variable in variables:
        if isinstance(variable, str):
            if variable[:2] != "__":
                found.append(of_a_global(namespace, variable))
        else:
            found += _current_of_a_class(variable)
    for version in found:
        _earliest.setdefault(version.subject, version)
    return found


def earliest() -> frozenset[Version]:
    """Of every variable that any stored code may mention."""
    for subject in [it for it in _earliest.copy() if isinstance(it, weakref.ref) and it() is None]:
        _earliest.pop(subject, None)
    return frozenset(_earliest.copy().values())


def count() -> int:
    return len(_earliest)


def note_signs_of_count(signs: Signs) -> None:
    signs.add_length(_earliest, count())


def _current_of_a_class(cls: type) -> list[Version]:
    known = [it for reference in _of_classes.get(cls, ()) if (it := reference()) and not it.is_past()]
    if not known or len(known) < len(_of_classes[cls]):
        known = _of_a_class(cls)
        _of_classes[cls] = list(map(weakref.ref, known))
    return known


def of_a_global(namespace: dict[str, Any], key: str) -> Version:
    return _current(namespace, key, None)


def _of_a_class(cls: type) -> list[Version]:
    [namespace], data = gc.get_referents(vars(cls)), _data_in(cls)
    if "<" not in cls.__qualname__ and not any(_has_handles(namespace.get(it)) for it in data):
        return [_current(namespace, key, cls) for key in ("", INSIDE, *data)]
    if (version := _unwatched.get(cls)) is None or version.changed_keys():
        version = _unwatched[cls] = _Unwatched(cls)
    return [version]


def _data_in(cls: type) -> list[str]:
    names = [name for name, it in vars(cls).copy().items() if _is_data(name, it)]
    if issubclass(cls, enum.Enum):
        return [it for it in names if it not in cls.__members__ and not it[0] == it[-1] == "_"]
    return names


def _is_data(name: str, member: object) -> bool:
    return name[:2] != "__" and name != "_abc_impl" and not hasattr(type(member), "__get__")


def _current(namespace: dict[str, Any], key: str, cls: type | None) -> Version:
    if (version := _latest.get((id(namespace), key))) is None or version.is_past():
        version = _latest[id(namespace), key] = Version(namespace, key, cls)
    return version


def _has_handles(value: Any) -> bool:
    parts = value.values() if type(value) is dict else value if type(value) in (list, tuple) else [value]
    return ObjectRef in map(type, itertools.islice(parts, _FIRST_ENTRIES))
