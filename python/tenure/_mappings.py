"""Dicts of the job's own classes that have a `__setitem__`, or attributes.

Pickle would store each entry through that method, so one that converts values would convert them twice. And
it would make two tables of a dict that is its own `__dict__`.
"""

import copyreg
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from types import FunctionType
from typing import Any

from tenure import _classes

_BASES = dict, OrderedDict, defaultdict, object
_MIXINS = {"abc", "collections.abc", "typing"}
_PICKLING = {"__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"}

Items = list[tuple[object, object]]


def is_converting(kind: type) -> bool:
    """Not if it says how to pickle it, since it may then count on that method."""
    if not issubclass(kind, dict) or not (type(kind.__setitem__) is FunctionType or kind.__dictoffset__):
        return False
    own = [it for it in kind.__mro__ if it not in _BASES and it.__module__ not in _MIXINS]
    is_jobs = bool(own) and all(
        it.__module__ == "__main__" or _classes.is_of_the_job(str(it.__module__)) for it in own
    )
    return (
        is_jobs and all(_PICKLING.isdisjoint(vars(it)) for it in own) and kind not in copyreg.dispatch_table
    )


def reduce(mapping: Any, can_travel: Callable[[object], bool]) -> Any:
    if type(type(mapping).__setitem__) is not FunctionType and vars(mapping) is not mapping:
        return NotImplemented  # Pickle's own way is faster, and nests twice as deep.
    make, arguments, state, _, items = mapping.__reduce_ex__(5)
    base = _base_of(mapping)
    entries = {key: dict.__getitem__(mapping, key) for key in base.__iter__(mapping)}
    if isinstance(mapping, defaultdict):
        # Its pickle has no attributes, and runs `__init__`. What that makes anew, such as a lock, may stay.
        parts = _attributes_and_slots(object.__getstate__(mapping))
        state = tuple(
            part if part is mapping else {name: it for name, it in part.items() if can_travel(it)}
            for part in parts
        )
    whole = state, entries, _links_to(mapping, entries), _items_unlike(entries, list(items))
    return make, arguments, whole, None, None, set_state


def _items_unlike(entries: dict[object, object], items: Items) -> Items | None:
    """Its class may file its items under other keys, such as their `id`, which only `__setitem__` can make.

    Under their own keys the entries are right, and may have more than the items show.
    """
    stored = set(map(id, entries))
    return None if all(id(key) in stored for key, _ in items) else items


def _attributes_and_slots(state: Any) -> tuple[Any, Any]:
    attributes, slots = state if type(state) is tuple else (state, {})
    return {} if attributes is None else attributes, slots


def _links_to(mapping: object, entries: dict[object, object]) -> list[tuple[object, str]]:
    """A value that pickles itself may drop its link to the dict, and count on `__setitem__` to restore it."""
    kinds = {it for it in set(map(type, entries.values())) if it.__dictoffset__ and _pickles_itself(it)}
    values = (it for it in entries.values() if type(it) in kinds) if kinds else ()
    return [(value, name) for value in values for name, it in vars(value).items() if it is mapping]


def _pickles_itself(kind: type) -> bool:
    return any(type(getattr(kind, it, None)) is FunctionType for it in _PICKLING) and not issubclass(
        kind, type
    )


def set_state(mapping: Any, whole: tuple[Any, dict[object, object], list[tuple[object, str]], Any]) -> None:
    state, entries, links, items = whole
    for value, name in links:
        vars(value)[name] = mapping
    attributes, slots = _attributes_and_slots(state)
    base = _base_of(mapping)
    base.clear(mapping)  # Its `__init__` may have run.
    if items is None or not _store_as_pickle_does(mapping, items):
        base.clear(mapping)
        for key, value in entries.items():
            base.__setitem__(mapping, key, value)
    if attributes is mapping:  # As after `self.__dict__ = self`.
        object.__setattr__(mapping, "__dict__", mapping)
    elif attributes:
        vars(mapping).update(attributes)
    for name, value in slots.items():
        object.__setattr__(mapping, name, value)


def _store_as_pickle_does(mapping: Any, items: Items) -> bool:
    """False if its `__setitem__` needs its attributes, which come later."""
    try:
        for key, value in items:
            mapping[key] = value
    except AttributeError:
        return False
    return True


def _base_of(mapping: object) -> Any:
    return OrderedDict if isinstance(mapping, OrderedDict) else dict
