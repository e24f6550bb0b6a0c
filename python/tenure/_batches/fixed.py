"""Tells, after each item, whether it has changed the arguments that a part's items share.

A `Watch` decides. It takes too long over arrays and data frames, so those are first shown to be untouched in
quicker ways. A reducer may leave out what an item has changed, so the watch is also given every object that
the collector sees. Whatever it cannot read counts as changed.
"""

import operator
import sys
import weakref
from collections.abc import Callable
from typing import Any

from tenure._inspection import reach
from tenure._inspection.digests import footprints
from tenure._native import Parts
from tenure._values import private_memory
from tenure._values.watch import Watch

_layout_of = operator.attrgetter("shape", "strides", "dtype")
_CONTAINERS = dict, frozenset, list, set, slice, tuple


class FixedArguments:
    def __init__(self, values: list[object]) -> None:
        objects, pandas = _all_objects_in(values), sys.modules.get("pandas")
        frames = [it for it in objects if type(it) in (pandas.DataFrame, pandas.Series)] if pandas else []
        self._views = [*filter(private_memory.is_view_of_the_store, objects)]
        self._layouts = [*map(_layout_of, self._views)]
        self._frames, self._are_frames_untouched = frames, _look_at(frames)
        self._of_bulk, self._of_rest = Watch(), Watch()
        self._of_bulk.begin(*self._views, *frames)
        self._of_rest.begin(*objects, apart_from=[*self._views, *frames])
        is_open = _AllButBulk()
        for it in objects:
            if is_open[type(it)] and type(it) not in _CONTAINERS:
                self._of_rest.add_attributes(it)

    def have_changed(self) -> bool:
        if self._frames and not self._are_frames_untouched():
            if self._of_bulk.has_changed():
                return True
            if self._are_frames_untouched is not bool:  # They have only filled a cache.
                self._are_frames_untouched = _look_at(self._frames)
        return self._of_rest.has_changed() or self._layouts != [*map(_layout_of, self._views)]

    def were_written_unseen(self) -> bool:
        """Only native code that ignores their flag can write to read-only arrays, so this is asked once."""
        return not self.have_changed() and self._of_bulk.has_changed()


class _AllButBulk(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        """The reducers of arrays, frames and random generators show all their state."""
        return self.setdefault(kind, not footprints.may_have_one(kind) and super().__missing__(kind))


def _all_objects_in(values: list[object]) -> list[Any]:
    found, array = reach.Objects(), getattr(sys.modules.get("numpy"), "ndarray", ())
    while new := {
        k: it for k, it in reach.objects_in(values, found, _AllButBulk()).items() if k not in found
    }:
        found |= new
        bulk = [it for it in new.values() if issubclass(type(it), array) or _is_of_pandas(type(it))]
        arrays = (it for it in reach.objects_in(bulk, (), _PartsOfFrames()).values() if isinstance(it, array))
        values = [cell for it in arrays if it.dtype.kind == "O" for cell in it.flat]
        values += (part for it in reach.functions_among(new) for part in reach.parts_of_function(it))
    return [*found.values()]


def _is_of_pandas(kind: type) -> bool:
    return kind not in _CONTAINERS and reach.package_of(kind) == "pandas"


class _PartsOfFrames(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        # The others list a column's readers, or are an index's hash table. No pickle has them.
        is_data = _is_of_pandas(kind) and not kind.__name__.endswith(("ValuesRefs", "Engine"))
        return is_data or kind in _CONTAINERS


def _look_at(frames: list[Any]) -> Callable[[], bool]:
    """Returns what tells whether they still have the same parts. It is `bool` if that would prove nothing."""
    objects = reach.objects_in(frames, is_open=_PartsOfFrames()).values()
    arrays = [it for it in objects if type(it) is sys.modules["numpy"].ndarray]
    writable = [it for it in arrays if not private_memory.is_view_of_the_store(it)]
    copies = [it.copy() for it in writable]  # These keep the cells of an array of objects at their addresses.
    cells = (cell for it in copies if it.dtype.hasobject for cell in it.flat)
    if not all(map(_hides_nothing, set(map(type, objects)))) or not all(
        map(reach.is_constant, set(map(type, cells)))
    ):
        return bool

    def read(data: list[Any]) -> object:
        return [*map(_layout_of, arrays)], [it.tobytes() for it in data]

    parts, before = Parts((copies, *(it for it in objects if _PartsOfFrames()[type(it)]))), read(copies)
    return lambda: not parts.have_changed() and read(writable) == before


def _hides_nothing(kind: type) -> bool:
    numpy = sys.modules["numpy"]
    if kind in (*_CONTAINERS, numpy.ndarray, weakref.ref) or issubclass(kind, numpy.dtype):
        return True
    return reach.is_constant(kind) or reach.is_code(kind) or reach.package_of(kind) in ("pandas", "pyarrow")
