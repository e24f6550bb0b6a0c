"""Objects of the job's that are hashed by their attributes, and may be in a circle through sets or keys.

Pickle puts such an object into a set before it has given it any attribute. Here it is made with those that
its hash needs, and gets the rest as usual.
"""

import contextlib
import copyreg
import enum
import sys
import weakref
from collections import Counter, OrderedDict, defaultdict
from types import FunctionType, MemberDescriptorType
from typing import Any

from tenure._values import classes

_ATOMS = {bool, bytes, complex, float, int, str, type(None)}
_TABLES = {Counter, OrderedDict, defaultdict, dict, frozenset, set}
_OF_CONSTANTS = {"datetime", "decimal", "fractions", "numpy", "pathlib", "uuid"}
_OWN_WAYS = {
    "__del__",
    "__getattribute__",
    "__getnewargs__",
    "__getnewargs_ex__",
    "__new__",
    "__reduce__",
    "__reduce_ex__",
}
_DEEPEST = 8

_kinds = weakref.WeakKeyDictionary[type, bool]()
_hashed = weakref.WeakKeyDictionary[type, set[str]]()


def is_key(kind: type) -> bool:
    is_mock = kind.__module__ == "unittest.mock"  # Asking for its `__hash__` would make another, without end.
    return not is_mock and type(kind.__hash__) is FunctionType and _is_plain(kind)


def _is_plain(kind: type) -> bool:
    """Whether it is the job's own class, and leaves its pickling to Python."""
    if (is_plain := _kinds.get(kind)) is None:
        bases = [it for it in kind.__mro__[:-1] if it.__module__ not in ("abc", "typing")]
        is_jobs = all(
            it.__module__ == "__main__" or classes.is_of_the_job(str(it.__module__)) for it in bases
        )
        is_plain = _kinds[kind] = (
            bool(bases) and is_jobs and all(_OWN_WAYS.isdisjoint(vars(it)) for it in bases)
        )
    return is_plain and kind not in copyreg.dispatch_table


def reduce(key: object) -> Any:
    """As usual if it shows no sign of a circle, or if its hash needs more than can come first."""
    attributes = _attributes_of(key)
    if not any(map(_leads_to_keys, attributes.values())):
        return NotImplemented
    hashed = _names_hashed_by(type(key))
    first = {
        name: it for name, it in attributes.items() if _is_constant(it) or (name in hashed and _ends(it))
    }
    state: Any = key.__getstate__()
    if type(key).__getstate__ is not object.__getstate__:  # What it leaves out or replaces must stay behind.
        kept = dict(enumerate(state)) if type(state) is list else state if type(state) is dict else {}
        ids = set(map(id, kept.values()))
        first = {name: it for name, it in first.items() if id(it) in ids}
    with contextlib.suppress(Exception):  # Of a copy, since a hash may be cached in an attribute.
        if state and hash(make(type(key), first)) == hash(make(type(key), attributes)):
            return make, (type(key), first), state, None, None, set_state
    return copyreg.__newobj__, (type(key),), state  # type: ignore[attr-defined]


def _attributes_of(value: object) -> dict[str, object]:
    return _merged(object.__getstate__(value))


def _merged(state: Any) -> dict[str, object]:
    """Slots come apart from the rest."""
    return (state[0] or {}) | state[1] if type(state) is tuple else state or {}


def _is_constant(value: Any, depth: int = 0) -> bool:
    kind = type(value)
    if kind in _ATOMS or issubclass(kind, enum.Enum):
        return True
    if issubclass(kind, tuple):
        return depth < _DEEPEST and all(_is_constant(it, depth + 1) for it in tuple.__iter__(value))
    if is_key(kind):
        return _ATOMS.issuperset(map(type, _attributes_of(value).values()))
    is_hashed_by_value = kind.__hash__ not in (None, vars(object)["__hash__"])
    return is_hashed_by_value and str(kind.__module__).partition(".")[0] in _OF_CONSTANTS


def _leads_to_keys(value: Any) -> bool:
    """It looks no further than an owner's tables, since many objects may share a large value."""
    if type(value) in _ATOMS:
        return False
    return any(map(_has_keys, _attributes_of(value).values() if _is_plain(type(value)) else [value]))


def _has_keys(table: Any) -> bool:
    """Whether its first key is hashed by its attributes, and has some that may lead back."""
    first = next(iter(table), None) if type(table) in _TABLES else None
    return is_key(type(first)) and not _is_constant(first)


def _ends(value: Any, depth: int = 0) -> bool:
    """Whether it can be made without what it leads back to, as an owner that is part of the hash can."""
    if _is_constant(value):
        return True
    if type(value) in (dict, frozenset, list, set):
        return all(map(_is_constant, value.items() if type(value) is dict else value))
    if depth == _DEEPEST or not _is_plain(type(value)):
        return False
    hashed = _names_hashed_by(type(value)) if is_key(type(value)) else ()
    return all(_ends(it, depth + 1) for name, it in _attributes_of(value).items() if name in hashed)


def _names_hashed_by(kind: type) -> set[str]:
    if (names := _hashed.get(kind)) is None:
        body = {name: it for base in reversed(kind.__mro__) for name, it in vars(base).items()}
        methods = (getattr(it, "fget", it) for it in classes._with_helpers(["__hash__"], body).values())
        names = _hashed[kind] = {
            name for it in methods if type(it) is FunctionType for name in it.__code__.co_names
        }
    return names


def make(kind: type, attributes: dict[str, object]) -> object:
    key: object = object.__new__(kind)
    _set_attributes(key, attributes)
    return key


def set_state(key: Any, state: Any) -> None:
    if hasattr(type(key), "__setstate__"):
        _set_attributes(key, {})
        key.__setstate__(state)
    else:
        _set_attributes(key, _merged(state))


def _set_attributes(key: object, attributes: dict[str, object]) -> None:
    own = object.__getattribute__(key, "__dict__") if type(key).__dictoffset__ else {}
    with_slots = [it for it in type(key).__mro__ if "__slots__" in vars(it)]
    own.clear()  # They are to keep their order.
    for name, value in attributes.items():
        if any(type(vars(it).get(name)) is MemberDescriptorType for it in with_slots):
            object.__setattr__(key, name, value)
        else:
            own[sys.intern(name)] = value
