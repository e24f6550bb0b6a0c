"""The script's slices of a module's arrays. A worker takes the same slices of its own arrays."""

import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from tenure._inspection.digests.libraries import Memory
from tenure._inspection.mapped_files import bounds_of
from tenure._native import checksum


class View(NamedTuple):
    shape: tuple[int, ...]
    dtype: Any
    offset: int
    """From the start of the memory that the array lies in."""
    strides: tuple[int, ...]
    is_writable: bool
    layout: object
    """Of the array in that memory. Arrays with equal digests may be laid out differently."""
    contents: str | None
    """A checksum, if the view has bytes that are not the array's, and so have not been compared."""


def among(objects: list[Any], arrays_over: Callable[[Any], list[Any]]) -> dict[int, tuple[Any, list[Any]]]:
    """By its `id`, each array of a module that some of the objects overlap, with those."""
    found: dict[int, tuple[Any, list[Any]]] = {}
    numpy: Any = sys.modules.get("numpy")
    kind = getattr(numpy, "ndarray", None)
    for view in (it for it in objects if type(it) is kind):
        for array in arrays_over(view):
            if numpy.may_share_memory(view, array):
                found.setdefault(id(array), (array, []))[1].append(view)
    return found


def describe(view: Any, array: Any) -> View:
    (start, end), (first, last) = bounds_of(view), bounds_of(array)
    is_inside = array.flags.forc and first <= start and end <= last
    offset = view.ctypes.data - Memory(array).owner.ctypes.data
    contents = None if is_inside or view.dtype.hasobject else checksum(view.tobytes())
    return View(
        view.shape, view.dtype, offset, view.strides, view.flags.writeable, _layout_of(array), contents
    )


def make(view: View, array: Any) -> Any:
    """`None` if this process's array does not have such a slice."""
    numpy = sys.modules["numpy"]
    if not isinstance(array, numpy.ndarray) or _layout_of(array) != view.layout:
        return None
    made = numpy.ndarray(view.shape, view.dtype, Memory(array).owner, view.offset, view.strides)
    made.flags.writeable &= view.is_writable
    return made if view.contents is None or view.contents == checksum(made.tobytes()) else None


def _layout_of(array: Any) -> object:
    owner = Memory(array).owner
    return owner.nbytes, array.ctypes.data - owner.ctypes.data, array.shape, array.strides
