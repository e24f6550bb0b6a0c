"""Gives a worker's own object the contents of a sent one, so that whatever else refers to it follows."""

import collections
import copy
import sys
from types import SimpleNamespace
from typing import Any

from tenure._state import history, references
from tenure._state.modules import Place

_TABLES = (dict, set, collections.OrderedDict, collections.defaultdict, collections.Counter)


class _Plain:
    """Its instances have the size of one that has nothing but a `__dict__`."""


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


def _is_container(kind: type) -> bool:
    return kind in (*_TABLES, list, bytearray, collections.deque) or _has_only_attributes(kind)


def _is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def _has_only_attributes(kind: type) -> bool:
    """Whether all the state of its instances is in their `__dict__`."""
    plain = kind.__basicsize__ == _Plain.__basicsize__ and not kind.__itemsize__ and kind.__dictoffset__
    has_slots = any(vars(it).get("__slots__") for it in kind.__mro__)
    return kind is SimpleNamespace or (bool(plain) and not has_slots)


def shallow_copy(value: Any) -> object:
    return SimpleNamespace(**vars(value)) if _has_only_attributes(type(value)) else copy.copy(value)


def fill(own: Any, new: Any) -> None:
    if _is_array(own):
        own[...] = new
    elif type(own) in (list, bytearray):
        own[:] = new
    elif type(own) is collections.deque:
        own.clear()
        own.extend(new)
    else:
        target, source = (own, new) if type(own) in _TABLES else (vars(own), vars(new))
        target.clear()
        target.update(source)
        if type(own) is collections.defaultdict:
            own.default_factory = new.default_factory
