"""Instances of the job's own subclasses of a library's class, and frames that have been given attributes.

A library's reducer knows nothing of the subclass. It may leave out its attributes, or give its contents to a
constructor or an `append` that converts them a second time. So the copy is first made as pickle would make
it, and **is then given the original's contents and attributes, or the load raises `StateError`.** If one of
the job's classes says how it is pickled, it gets what it has chosen.
"""

import contextlib
import dataclasses
import enum
import functools
import gc
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from types import MemberDescriptorType
from typing import Any, NamedTuple

from tenure import _native
from tenure._inspection import declarations, digests, modules
from tenure._inspection.digests.libraries import edit_columns, edited_columns
from tenure._inspection.reach import PICKLING_METHODS, is_jobs, module_name_of, package_of
from tenure._interpreter.reducers import REGISTERED
from tenure._values.builtin_values import VIEWS
from tenure.exceptions import StateError

_FILLERS: dict[type, tuple[str, ...]] = {
    dict: ("__setitem__", "items"),
    list: ("__iter__", "append", "extend"),
    set: ("__init__", "__iter__"),
    deque: ("__init__", "__iter__", "append", "extend"),
    **dict.fromkeys((Counter, OrderedDict, defaultdict), ("__init__", "__setitem__", "items")),
}
"""For each kind of container, the methods of a subclass that its pickle would call."""
_VALUES = bytes, complex, float, frozenset, int, str, tuple
_MIXINS = {"abc", "collections.abc", "numbers", "typing"}
_FACTORY = vars(defaultdict)["default_factory"]
"""A subclass may hide it behind an attribute of that name."""
_OF_DATACLASSES = vars(dataclasses)["_dataclass_getstate"], vars(dataclasses)["_dataclass_setstate"]


class _Attributes(NamedTuple):
    sent: dict[str, object]
    digests: dict[str, int]
    """Of those that cannot be pickled, such as a lock. The constructor must make equal ones."""


def base_of(kind: type) -> Any:
    """The library's class that pickles its instances. `None` if there is none, or if the job has chosen."""
    if kind in REGISTERED or issubclass(kind, enum.Enum) or _has_chosen(kind):
        return None
    if not is_jobs(kind):
        return kind if _is_frame(kind) else None
    libraries = [it for it in kind.__mro__[:-1] if not is_jobs(it) and module_name_of(it) not in _MIXINS]
    pickling = (it for it in libraries if it in _FILLERS or not PICKLING_METHODS.isdisjoint(vars(it)))
    base = next(pickling, None)
    return None if base in (*_FILLERS, *_VALUES) and base is not libraries[0] else base


def _has_chosen(kind: type) -> bool:
    written = (vars(it) for it in kind.__mro__ if is_jobs(it) and "_fields" not in vars(it))
    methods = (it[name] for it in written for name in it.keys() & {*PICKLING_METHODS, "__getinitargs__"})
    return any(it not in _OF_DATACLASSES for it in methods)


def _is_frame(base: type) -> bool:
    return base.__name__ in ("DataFrame", "NDFrame", "Series") and package_of(base) == "pandas"


def is_known(base: type) -> bool:
    """Whether its reducer merely overlooks attributes. Another library's may make them in its own way."""
    return package_of(base) in sys.stdlib_module_names or base.__module__ == "numpy" or _is_frame(base)


# Sending


def reduce(obj: Any, base: Any, can_travel: Callable[[object], bool]) -> Any:
    """`None` if pickle's way is exact. That is faster, and nests twice as deep."""
    kind = type(obj)
    if base in _FILLERS:
        return _reduce_container(obj, base, can_travel)
    if base in _VALUES:
        if is_plain_value(kind, base):
            return None
        return _make_value, (kind, base, _arguments_of(obj, base)), object.__getstate__(obj)
    if isinstance(reduced := obj.__reduce_ex__(5), str):
        return reduced
    make, arguments, state = reduced[0], reduced[1], reduced[2] if len(reduced) > 2 else None
    if any(it is not None for it in reduced[3:]) or not any(it is kind for it in (make, *arguments)):
        return reduced  # It may be found by its name, as a logger is.
    if make is kind and package_of(base) in sys.stdlib_module_names:
        make, arguments = _make_value, (kind, base, arguments)
    lost, columns = _lost_by(obj, base, state), edited_columns(obj) if _is_frame(base) else {}
    if columns:
        return (
            make,
            arguments,
            ((state, _sorted_out(kind, lost, can_travel)), columns),
            None,
            None,
            _set_frame,
        )
    if not lost:
        return make, arguments, state
    return make, arguments, (state, _sorted_out(kind, lost, can_travel)), None, None, _set_state


def is_plain_value(kind: type, base: type) -> bool:
    """Whether it is like a named tuple, which `pickle` makes exactly."""
    return base in _VALUES and not _overrides(
        kind, ("__new__", "__init__") if base is frozenset else ("__new__",)
    )


def _reduce_container(obj: Any, base: Any, can_travel: Callable[[object], bool]) -> Any:
    kind = type(obj)
    is_own_dict = bool(kind.__dictoffset__) and vars(obj) is obj  # As after `self.__dict__ = self`.
    attributes = _slots_of(obj) if is_own_dict else attributes_of(obj)
    is_lossy = is_own_dict or (attributes and base in (Counter, defaultdict))
    if not is_lossy and not _overrides(kind, _FILLERS[base]):
        return None
    items = list(base.__iter__(obj))
    if issubclass(base, dict):
        items = [(key, dict.__getitem__(obj, key)) for key in items]
    setting = _FACTORY.__get__(obj) if base is defaultdict else obj.maxlen if base is deque else None
    sent = _Attributes(attributes, {}) if base in (dict, list) else _sorted_out(kind, attributes, can_travel)
    state = base, setting, items, _items_to_add(obj, base, items), sent, is_own_dict
    return _make_container, (kind, base), state, None, None, _fill


def _overrides(kind: type, names: tuple[str, ...]) -> bool:
    bases = (it for it in kind.__mro__ if not vars(it).keys().isdisjoint(names))
    return any(is_jobs(it) and "_fields" not in vars(it) for it in bases)


def _items_to_add(obj: Any, base: type, items: list[Any]) -> list[Any] | None:
    """Those that must go through the class's own `append` or `__setitem__`, as in a pickle.

    An item that pickles itself may count on that for a link to its container. And a dict may file its items
    under other keys than it shows, such as their `id`.
    """
    if not _overrides(type(obj), ("__setitem__",) if issubclass(base, dict) else ("append",)):
        return None
    if issubclass(base, dict) and _overrides(type(obj), ("items",)):
        shown, stored = list(obj.items()), {id(key) for key, _ in items}
        if any(id(key) not in stored for key, _ in shown):
            return shown
    kinds = set(map(type, dict.values(obj) if issubclass(base, dict) else items))
    return items if any(map(_has_chosen, kinds)) else None


def _arguments_of(value: Any, base: Any) -> Any:
    if base is frozenset:
        return (frozenset(frozenset.__iter__(value)),)
    return base.__getnewargs__(value) if base in _VALUES else value.__reduce_ex__(5)[1]


def attributes_of(obj: object) -> dict[str, Any]:
    """With the slots of the job's classes."""
    own = object.__getattribute__(obj, "__dict__") if type(obj).__dictoffset__ else {}
    return {**own, **_slots_of(obj)}


def _slots_of(obj: object) -> dict[str, object]:
    found: dict[str, object] = {}
    for cls in (it for it in type(obj).__mro__ if "__slots__" in vars(it) and is_jobs(it)):
        for name, slot in vars(cls).items():
            with contextlib.suppress(AttributeError):  # It has no value.
                found |= {name: slot.__get__(obj)} if type(slot) is MemberDescriptorType else {}
    return found


def _lost_by(obj: Any, base: type, state: Any) -> dict[str, object]:
    """The attributes that the state lacks, apart from caches and the library's own."""
    kind, attributes = type(obj), attributes_of(obj)
    parts = [state, *(state.values() if type(state) is dict else state if type(state) is tuple else ())]
    names = attributes.keys() - {name for it in parts if type(it) is dict for name in it}
    if _is_frame(base):
        names -= {"_attrs", "_name", *obj._internal_names_set, *obj._accessors, "plot"}
    elif issubclass(kind, getattr(sys.modules.get("numpy"), "memmap", ())):
        return {}
    elif not is_known(base):
        names = {it for it in names if it[:1] != "_"}
    members = ((name, vars(it).get(name)) for it in kind.__mro__ for name in names)
    names -= {name for name, it in members if type(it) is functools.cached_property}
    return {name: it for name, it in attributes.items() if name in names}


def _sorted_out(
    kind: type, attributes: dict[str, object], can_travel: Callable[[object], bool]
) -> _Attributes:
    wanted = {name: it for name, it in attributes.items() if not declarations.is_local(_name_of(kind, name))}
    sent = {name: it for name, it in wanted.items() if can_travel(it)}
    return _Attributes(sent, {name: _digest_of(it) for name, it in wanted.items() if name not in sent})


def _digest_of(value: object) -> int:
    return digests.digest_of(value, digests.Scope(modules.is_job, names_the_script=True)).digest


def _name_of(kind: type, attribute: str) -> str:
    return f"{kind.__module__}.{kind.__qualname__}.{attribute}"


# Loading


def _make_value(kind: Any, base: Any, arguments: tuple[Any, ...]) -> Any:
    """The class's own constructor comes first, since it may keep one instance of each value."""
    with contextlib.suppress(Exception):
        own = arguments[0] if base is tuple and hasattr(kind, "_fields") else arguments
        made = kind.__new__(kind, *own) if base in _VALUES else kind(*own)
        if type(made) is kind and _are_same(_arguments_of(made, base), arguments):
            return made
    made = base.__new__(kind, *arguments)
    if base.__init__ is not object.__init__:
        base.__init__(made, *arguments)
    return made


def _are_same(one: Any, other: Any) -> bool:
    if type(one) is tuple is type(other):
        return len(one) == len(other) and all(map(_are_same, one, other))
    is_plain = type(one) is type(other) and type(one) in _VALUES
    return one is other or (is_plain and (repr(one) == repr(other) if type(one) is float else one == other))


def _make_container(kind: Any, base: Any) -> Any:
    """The constructor may make what cannot be sent. If it needs arguments, the copy does without it."""
    with contextlib.suppress(Exception):
        return kind.__new__(kind) if base in (dict, list) else kind()
    return base.__new__(kind)


def _fill(obj: Any, state: tuple[Any, Any, list[Any], list[Any] | None, _Attributes, bool]) -> None:
    base, setting, items, to_add, attributes, is_own_dict = state
    if base is defaultdict:
        _FACTORY.__set__(obj, setting)
    elif base is deque:
        deque.__init__(obj, (), setting)
    if is_own_dict:
        object.__setattr__(obj, "__dict__", obj)
    _store(obj, base, items)
    if to_add is not None:
        before = _digest_or_none(to_add)
        failure = _add_as_pickle_does(obj, base, to_add)
        # Under their own keys the entries are right, unless those keys are addresses.
        if failure and (to_add is items or any(type(key) is int for key, _ in items)):
            raise _cannot_add(type(obj), f"that raises {failure}")
        if failure or to_add is items:
            _store(obj, base, items)
        if _digest_or_none(to_add) != before:
            raise _cannot_add(type(obj), "that changes them")
    _restore(obj, attributes)


def _store(obj: Any, base: Any, items: list[Any]) -> None:
    base.clear(obj)
    if issubclass(base, dict):
        for key, value in items:
            base.__setitem__(obj, key, value)
    else:
        (set.update if base is set else base.extend)(obj, items)


def _add_as_pickle_does(obj: Any, base: Any, items: list[Any]) -> str | None:
    """Returns what the class's method has raised. It may need attributes, which come later."""
    base.clear(obj)
    try:
        for item in items:
            obj.__setitem__(*item) if issubclass(base, dict) else obj.append(item)
    except Exception as error:
        return repr(error)
    return None


def _digest_or_none(value: object) -> int | None:
    """Of what a pickle would have. There is none while the classes in it are still being loaded."""
    with contextlib.suppress(Exception):
        return _native.digest(value)
    return None


def _cannot_add(kind: type, why: str) -> StateError:
    return StateError._about(
        f"A copy of a {kind.__qualname__} must add its items by its own method, as in any pickle, and {why}. "
        "Give the class a __reduce__.",
        f"{kind.__module__}.{kind.__qualname__}",
    )


def _set_state(obj: Any, whole: tuple[Any, _Attributes]) -> None:
    set_state(obj, whole[0])
    _restore(obj, whole[1])


def _set_frame(frame: Any, whole: tuple[Any, dict[object, Any]]) -> None:
    _set_state(frame, whole[0])
    edit_columns(frame, whole[1])


def set_state(obj: Any, state: Any) -> None:
    """As pickle does."""
    if state is not None and hasattr(type(obj), "__setstate__"):
        obj.__setstate__(state)
    else:
        for part in state if type(state) is tuple else [state]:
            set_attributes(obj, part or {})


def set_attributes(obj: object, attributes: dict[str, object]) -> None:
    with_slots = [vars(it) for it in type(obj).__mro__ if "__slots__" in vars(it)]
    for name, value in attributes.items():
        if any(type(it.get(name)) is MemberDescriptorType for it in with_slots):
            object.__setattr__(obj, name, value)
        else:
            object.__getattribute__(obj, "__dict__")[sys.intern(name)] = value


def _restore(obj: Any, attributes: _Attributes) -> None:
    made = attributes_of(obj)
    kept = {name for name in made.keys() & attributes.sent if _stays(made[name], attributes.sent[name], obj)}
    set_attributes(obj, {name: it for name, it in attributes.sent.items() if name not in kept})
    for name, digest in attributes.digests.items():
        if name not in made or _digest_of(made[name]) != digest:
            dotted = _name_of(type(obj), name)
            raise StateError._about(
                f"A copy lacks {dotted}, which cannot be pickled. Make that where it is used. If a copy can "
                f'do without it, add tenure.local("{dotted}").',
                dotted,
            )


def _stays(made: object, sent: object, owner: object) -> bool:
    """What the constructor has made stays where a copy could not take its place.

    That is so for a module's sentinel, a view of the owner, and an equal part that a library has linked up.
    """
    if type(made) is not type(sent):
        return False
    if type(made) is object or (type(made) in VIEWS and gc.get_referents(made)[0] is owner):
        return True
    is_librarys = not is_known(base_of(type(owner)) or object)
    return is_librarys and (digest := _digest_or_none(made)) is not None and digest == _digest_or_none(sent)
