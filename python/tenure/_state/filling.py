"""Gives a worker's own object the contents of a sent one, so that whatever else refers to it follows."""

import collections
import contextlib
import sys
from types import SimpleNamespace
from typing import Any, NamedTuple

from tenure._inspection import history, modules
from tenure._inspection.digests.layouts import Layout, layout_of
from tenure._inspection.digests.scope import Exemptions, Scope, namespace_of
from tenure._inspection.modules import Place
from tenure._values import references

_MAPPINGS = (dict, collections.OrderedDict, collections.defaultdict)
_SEQUENCES = (list, bytearray, collections.deque)
_BASES = (*_MAPPINGS, *_SEQUENCES, set, object, SimpleNamespace)


class Contents(NamedTuple):
    """A shallow copy of all that an object has."""

    items: Any
    attributes: dict[str, object]
    slots: dict[Any, object]
    """By their descriptors. One that is not set is left out."""


def can_fill(own: Any, new: Any) -> bool:
    """Whether `own` can take the contents of `new`."""
    kind = type(own)
    if kind is not type(new) or own is new or references.is_definition(own):
        return False
    if _is_array(own):
        return bool(own.flags.writeable and own.shape == new.shape and own.dtype == new.dtype)
    return _is_container(kind)


def own_place(place: Place, value: object) -> dict[int, Place | None]:
    """For `copies.dump`. A part that refers back to a filled value must get the worker's, not the copy."""
    is_filled = history.is_as_imported(place, value) and _is_container(type(value))
    return {id(value): place if is_filled and not references.is_definition(value) else None}


def _layout(kind: type) -> Layout:
    return layout_of(kind, Scope(modules.is_job), Exemptions({}, frozenset()))


def _is_container(kind: type) -> bool:
    """Whether all the state of its instances is in their items, attributes and slots."""
    layout = _layout(kind)
    return kind is not object and layout.native_base in _BASES and not layout.is_immutable


def _is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def _slots(kind: type) -> list[Any]:
    factory = [vars(collections.defaultdict)["default_factory"]] * issubclass(kind, collections.defaultdict)
    return [*(it for _, it in _layout(kind).slots), *factory]


def shallow_copy(value: Any) -> Contents:
    """It runs none of the methods of a subclass, and nor does `fill`."""
    if _is_array(value):
        return Contents(value.copy(), {}, {})
    base: Any = _layout(type(value)).native_base
    read = base.items if base in _MAPPINGS else getattr(base, "__iter__", lambda _: ())
    slots = {}
    for slot in _slots(type(value)):
        with contextlib.suppress(AttributeError):
            slots[slot] = slot.__get__(value)
    return Contents(list(read(value)), dict(namespace_of(value)), slots)


def fill(own: Any, new: object) -> None:
    if _is_array(own):
        own[...] = new.items if isinstance(new, Contents) else new
        return
    contents = new if isinstance(new, Contents) else shallow_copy(new)
    base: Any = _layout(type(own)).native_base
    if base not in (object, SimpleNamespace):
        base.clear(own)
    if base in _MAPPINGS:
        for key, value in contents.items:
            base.__setitem__(own, key, value)
    elif contents.items:
        (base.update if base is set else base.extend)(own, contents.items)
    if type(attributes := namespace_of(own)) is dict:
        attributes.clear()
        attributes.update(contents.attributes)
    for slot in _slots(type(own)):
        with contextlib.suppress(AttributeError):  # It was not set either.
            slot.__set__(own, contents.slots[slot]) if slot in contents.slots else slot.__delete__(own)
