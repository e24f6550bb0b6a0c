"""Tells, after each item, whether it has changed the arguments that a part's items share.

A `Watch` decides. It takes too long over arrays and data frames, so those are first shown to be untouched in
quicker ways.
"""

import operator
import sys
import weakref
from collections.abc import Callable
from typing import Any

from tenure._inspection import reach
from tenure._native import Parts
from tenure._values import private_memory
from tenure._values.watch import Watch

_layout_of = operator.attrgetter("shape", "strides", "dtype")
_CONTAINERS = dict, frozenset, list, set, slice, tuple


class FixedArguments:
    def __init__(self, values: list[object]) -> None:
        found = reach.with_closures(values)
        closures = map(reach.parts_of_function, reach.functions_among(found))
        objects, pandas = found.values(), sys.modules.get("pandas")
        frames = [it for it in objects if type(it) in (pandas.DataFrame, pandas.Series)] if pandas else []
        self._views = [*filter(private_memory.is_view_of_the_store, objects)]
        self._layouts = [*map(_layout_of, self._views)]
        self._frames, self._are_frames_untouched = frames, _look_at(frames)
        self._of_bulk, self._of_rest = Watch(), Watch()
        self._of_bulk.begin(*self._views, *frames)
        self._of_rest.begin(*values, *closures, apart_from=[*self._views, *frames])

    def have_changed(self) -> bool:
        if self._frames and not self._are_frames_untouched():
            if self._of_bulk.has_surely_changed():
                return True
            if self._are_frames_untouched is not bool:  # They have only filled a cache.
                self._are_frames_untouched = _look_at(self._frames)
        return self._of_rest.has_surely_changed() or self._layouts != [*map(_layout_of, self._views)]

    def were_written_unseen(self) -> bool:
        """Only native code that ignores their flag can write to read-only arrays, so this is asked once."""
        return not self.have_changed() and self._of_bulk.has_surely_changed()


class _PartsOfFrames(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        # The others list a column's readers, or are an index's hash table. No pickle has them.
        is_data = reach.package_of(kind) == "pandas" and not kind.__name__.endswith(("ValuesRefs", "Engine"))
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
