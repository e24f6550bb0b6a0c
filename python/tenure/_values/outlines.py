"""Pickles arguments and results, with native code for as much of a value as it can take (`value/outline.rs`).

That is built-in data, and the instances that Python would pickle by its default rules. Anything else is a
*leaf*, which the Python pickler writes first. That changes the order of loading, so an instance whose loading
runs any of its class's code is a leaf too.
"""

import collections
import copyreg
import dataclasses
import datetime
import decimal
import functools
import pickle
from types import MemberDescriptorType, MethodDescriptorType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._native import is_smaller_than, outline_of, pickle_built_in
from tenure._values import packed_classes, pickling
from tenure._values.pickling import MakePickler, Pickled, ValuePickler

_FEWEST_OBJECTS = 32
"""A smaller value with leaves is quicker to pickle in one pass."""

_HOOKS = reach.PICKLING_METHODS | {"__class__", "__getattr__", "__getattribute__", "__iter__", "__new__"}
_OF_NAMED_TUPLES = vars(collections.namedtuple("Row", ()))["__getnewargs__"].__code__
_OF_DATACLASSES = vars(dataclasses)["_dataclass_getstate"]
_PLAIN_HOOKS = _OF_NAMED_TUPLES, _OF_DATACLASSES.__code__, vars(dataclasses)["_dataclass_setstate"].__code__
_WITH_NATIVE_REDUCERS = datetime.date, datetime.datetime, datetime.time, datetime.timedelta, decimal.Decimal

_Layout = tuple[str, tuple[str, ...]]
"""How `pickle` would write an instance, as `value/outline.rs` names that, and its slots."""
_LEAF: _Layout = "leaf", ()


def dump_built_in(value: object) -> Pickled | None:
    """`None` unless it has only built-in scalars, tuples, lists and dicts."""
    if (data := pickle_built_in(value)) is None:
        return None
    pickling.note_value()
    return data, [], []


def dump(value: object, make: MakePickler) -> Pickled:
    """The pickler must choose how to treat an instance by its class alone."""
    return dump_built_in(value) or _dump_quickly(value, make) or pickling.dump_value(value, make)


def _dump_quickly(value: object, make: MakePickler) -> Pickled | None:
    """`None` if that would part an object from itself."""
    writing = pickling.Writing(make)
    pickler, layouts = writing.pickler, functools.partial(_layout_of, writing.pickler, {})
    pickler.packs = {}
    outline = None if is_smaller_than(value, _FEWEST_OBJECTS) else outline_of(value, layouts, None)
    if outline is not None and outline.count < _FEWEST_OBJECTS:
        outline = None
    handles = pickling.dump(pickler, value if outline is None else outline.leaves)
    memo, packed = pickler.memo.copy() if outline or pickler.packs else {}, set[int]()
    for cls, pack in pickler.packs.items():
        keys = pack.objects.keys()
        if not keys.isdisjoint(memo.keys()) or keys & packed or (outline and outline.has_any(list(keys))):
            packed_classes.unpackable.add(cls)
            return _dump_quickly(value, make)
        packed |= keys
    if outline is None:
        return writing.finish(writing.file.getvalue(), handles)
    start = writing.file.getvalue().removesuffix(pickle.STOP) + pickle.POP
    data = outline.after(start, memo) if _are_only_code(outline.leaves, pickler.packs) else None
    # Only now do reference counts show which objects the leaves' reducers have taken.
    if data is None and (outline := outline_of(value, layouts, memo)) is not None:
        data = outline.after(start, memo)
    return None if data is None else writing.finish(data, handles)


def _are_only_code(leaves: list[Any], packs: dict[type, packed_classes.Pack]) -> bool:
    others = (it for pack in packs.values() for it in pack.others)
    bases = (it for cls in packs for it in cls.__bases__)
    return all(
        isinstance(it, type) and (it in packs or cloudpickle._should_pickle_by_reference(it))
        for it in (*leaves, *others, *bases)
    )


def _layout_of(pickler: ValuePickler, known: dict[type, _Layout], instance: object) -> _Layout:
    if (kind := type(instance)) not in known:
        known[kind] = _usual_layout_of(instance) if pickler.is_usual(kind) else _LEAF
    return known[kind]


def _usual_layout_of(instance: Any) -> _Layout:
    if (kind := type(instance)) in _WITH_NATIVE_REDUCERS:
        return ("reduced", ()) if type(kind.__reduce__) is MethodDescriptorType else _LEAF
    if not _has_no_hooks(kind):
        return _LEAF
    try:
        instance.__reduce_ex__(5)
    except TypeError:  # It has native parts.
        return _LEAF
    name, slots = "slots", tuple(copyreg._slotnames(kind))  # type: ignore[attr-defined]
    if kind.__getstate__ is _OF_DATACLASSES:
        name, slots = "fields", tuple(it.name for it in dataclasses.fields(kind))
    if any(type(getattr(kind, it, None)) is not MemberDescriptorType for it in slots):
        return _LEAF
    if issubclass(kind, tuple):  # Any other tuple's items are one argument of its `__new__`.
        is_named = any(map(_is_a_named_tuple, kind.__mro__))
        return ("named tuple", slots) if is_named and not kind.__dictoffset__ else _LEAF
    if slots or name == "fields":
        has_setter = name == "slots" and any("__setattr__" in vars(it) for it in kind.__mro__[:-1])
        return _LEAF if kind.__dictoffset__ or has_setter else (name, slots)
    has_own_dict = any(type(vars(it).get("__dict__")) is property for it in kind.__mro__)
    return ("dict", ()) if kind.__dictoffset__ and not has_own_dict else _LEAF


def _is_a_named_tuple(cls: type) -> bool:
    """Whether `namedtuple` has made this very class."""
    return getattr(vars(cls).get("__getnewargs__"), "__code__", None) is _OF_NAMED_TUPLES


def _has_no_hooks(kind: type) -> bool:
    for cls in (it for it in kind.__mro__[:-1] if it is not tuple):
        if not cls.__flags__ & vars(copyreg)["_HEAPTYPE"]:
            return False
        for name in _HOOKS.intersection(vars(cls)):
            is_plain = getattr(vars(cls)[name], "__code__", None) in _PLAIN_HOOKS
            if not is_plain and not (name == "__new__" and _is_a_named_tuple(cls)):
                return False
    return kind is not object
