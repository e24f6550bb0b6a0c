"""Dicts of the job's own classes that have a `__setitem__`, or attributes.

Pickle would store each entry through that method, so one that converts values would convert them twice. And
it would make two tables of a dict that is its own `__dict__`.
"""

import contextlib
import copyreg
import weakref
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterator
from types import FunctionType, MemberDescriptorType
from typing import Any

from tenure._values import classes

_BASES = dict, OrderedDict, defaultdict, object
_MIXINS = {"abc", "collections.abc", "typing"}
_PICKLING = {"__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"}
_FACTORY = vars(defaultdict)["default_factory"]
"""A subclass may hide it behind an attribute of that name."""

Items = list[tuple[object, object]]
Links = list[tuple[object, str, str]]
"""An item, its attribute, and the name in `weakref` of what makes the link, if that is weak."""


def is_converting(kind: type) -> bool:
    """Not if it says how to pickle it, since it may then count on that method."""
    if not issubclass(kind, dict) or not (type(kind.__setitem__) is FunctionType or kind.__dictoffset__):
        return False
    own = [it for it in kind.__mro__ if it not in _BASES and it.__module__ not in _MIXINS]
    is_jobs = bool(own) and all(
        it.__module__ == "__main__" or classes.is_of_the_job(str(it.__module__)) for it in own
    )
    return (
        is_jobs and all(_PICKLING.isdisjoint(vars(it)) for it in own) and kind not in copyreg.dispatch_table
    )


def reduce(mapping: Any, can_travel: Callable[[object], bool]) -> Any:
    if _suits_pickle(mapping):
        return NotImplemented  # Pickle's own way is faster, and nests twice as deep.
    make, arguments, state, _, items = mapping.__reduce_ex__(5)
    base = _base_of(mapping)
    entries = {key: dict.__getitem__(mapping, key) for key in base.__iter__(mapping)}
    is_whole = True
    if isinstance(mapping, defaultdict):
        # Its pickle has no attributes, and runs `__init__`. What that makes anew, such as a lock, may stay.
        parts = _attributes_and_slots(object.__getstate__(mapping))
        state = tuple(
            part if part is mapping else {name: it for name, it in part.items() if can_travel(it)}
            for part in parts
        )
        is_whole = list(map(len, state)) == list(map(len, parts))
        state[1][_FACTORY.__name__] = _FACTORY.__get__(mapping)
    if make is type(mapping) and is_whole:
        make, arguments = _make, (make, *arguments)
    whole = state, entries, links_to(mapping, entries.values()), _items_unlike(entries, list(items))
    return make, arguments, whole, None, None, set_state


def _suits_pickle(mapping: Any) -> bool:
    kind = type(mapping)
    if type(kind.__setitem__) is FunctionType or vars(mapping) is mapping:
        return False
    if isinstance(mapping, defaultdict) and object.__getstate__(mapping):
        return True  # Its constructor makes them anew, and a copy of one, such as a sentinel, may not do.
    return not (isinstance(mapping, OrderedDict | defaultdict) and type(kind.__init__) is FunctionType)


def _make(kind: Any, *arguments: object) -> Any:
    """The class may need other arguments than its base's. All that it made of those follows."""
    with contextlib.suppress(Exception):
        return kind(*arguments)
    return dict.__new__(kind)


def _items_unlike(entries: dict[object, object], items: Items) -> Items | None:
    """Its class may file its items under other keys, such as their `id`, which only `__setitem__` can make.

    Under their own keys the entries are right, and may have more than the items show.
    """
    stored = set(map(id, entries))
    return None if all(id(key) in stored for key, _ in items) else items


def _attributes_and_slots(state: Any) -> tuple[Any, Any]:
    attributes, slots = state if type(state) is tuple else (state, {})
    return {} if attributes is None else attributes, slots


def links_to(owner: object, items: Collection[object]) -> Links:
    """An item that pickles itself may drop its link, and count on `__setitem__` or `append` to restore it."""
    if not (kinds := set(filter(_pickles_itself, set(map(type, items))))):
        return []
    ways = {id(it): "proxy" if type(it) in weakref.ProxyTypes else "ref" for it in weakref.getweakrefs(owner)}
    ways[id(owner)] = ""
    return [
        (item, name, ways[id(it)])
        for item in items
        if type(item) in kinds
        for name, it in _all_attributes(item)
        if id(it) in ways
    ]


def _all_attributes(item: object) -> Iterator[tuple[str, object]]:
    yield from vars(item).items() if type(item).__dictoffset__ else ()
    for name in copyreg._slotnames(type(item)):  # type: ignore[attr-defined]
        with contextlib.suppress(AttributeError):
            yield name, object.__getattribute__(item, name)


def restore_links(owner: object, links: Links) -> None:
    for item, name, way in links:
        link = getattr(weakref, way)(owner) if way else owner
        if type(getattr(type(item), name, None)) is MemberDescriptorType:
            object.__setattr__(item, name, link)
        else:
            vars(item)[name] = link


def _pickles_itself(kind: type) -> bool:
    return any(type(getattr(kind, it, None)) is FunctionType for it in _PICKLING) and not issubclass(
        kind, type
    )


def set_state(mapping: Any, whole: tuple[Any, dict[object, object], Links, Any]) -> None:
    state, entries, links, items = whole
    restore_links(mapping, links)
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
    if isinstance(mapping, defaultdict):
        _FACTORY.__set__(mapping, slots.pop(_FACTORY.__name__))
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
