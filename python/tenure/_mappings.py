"""Dicts of the job's own classes that have a `__setitem__`.

Pickle would store each entry through that method, so one that converts values would convert them twice.
"""

import copyreg
from collections import OrderedDict, defaultdict
from types import FunctionType
from typing import Any

from tenure import _classes

_BASES = dict, OrderedDict, defaultdict, object
_MIXINS = {"abc", "collections.abc", "typing"}
_PICKLING = {"__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"}


def is_converting(kind: type) -> bool:
    """Not if it says how to pickle it, since it may then count on that method."""
    if not issubclass(kind, dict) or type(kind.__setitem__) is not FunctionType:
        return False
    own = [it for it in kind.__mro__ if it not in _BASES and it.__module__ not in _MIXINS]
    is_jobs = all(it.__module__ == "__main__" or _classes.is_of_the_job(str(it.__module__)) for it in own)
    return (
        is_jobs and all(_PICKLING.isdisjoint(vars(it)) for it in own) and kind not in copyreg.dispatch_table
    )


def reduce(mapping: Any) -> Any:
    make, arguments, state, *_ = mapping.__reduce_ex__(5)
    base = _base_of(mapping)
    entries = {key: dict.__getitem__(mapping, key) for key in base.__iter__(mapping)}
    return make, arguments, (state, entries, _links_to(mapping, entries)), None, None, set_state


def _links_to(mapping: object, entries: dict[object, object]) -> list[tuple[object, str]]:
    """A value that pickles itself may drop its link to the dict, and count on `__setitem__` to restore it."""
    kinds = {it for it in set(map(type, entries.values())) if it.__dictoffset__ and _pickles_itself(it)}
    values = (it for it in entries.values() if type(it) in kinds) if kinds else ()
    return [(value, name) for value in values for name, it in vars(value).items() if it is mapping]


def _pickles_itself(kind: type) -> bool:
    return any(type(getattr(kind, it, None)) is FunctionType for it in _PICKLING) and not issubclass(
        kind, type
    )


def set_state(mapping: Any, whole: tuple[Any, dict[object, object], list[tuple[object, str]]]) -> None:
    state, entries, links = whole
    for value, name in links:
        vars(value)[name] = mapping
    attributes, slots = state if type(state) is tuple else (state, {})
    base = _base_of(mapping)
    base.clear(mapping)  # Its `__init__` may have run.
    for key, value in entries.items():
        base.__setitem__(mapping, key, value)
    if attributes is mapping:  # As after `self.__dict__ = self`.
        object.__setattr__(mapping, "__dict__", mapping)
    elif attributes:
        vars(mapping).update(attributes)
    for name, value in slots.items():
        object.__setattr__(mapping, name, value)


def _base_of(mapping: object) -> Any:
    return OrderedDict if isinstance(mapping, OrderedDict) else dict
