"""Arrays that share memory. Their copies share it too, or a write to one would be lost."""

import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from tenure._inspection import digests
from tenure._inspection.mapped_files import bounds_of
from tenure._inspection.reach import objects_in
from tenure._values.pickling import MakePickler, Pickled, ValuePickler

_FEW = 32
"""Among more views of one array, only neighbours are compared."""

Dump = Callable[[object, MakePickler], Pickled]
Slices = dict[int, tuple[Any, ...]]
"""By a view's `id`, what makes it again over a copy of the memory."""


def dump(value: object, make: MakePickler, dump_with: Dump, *, only_of_variables: bool = False) -> Pickled:
    """A value with such arrays is pickled again, and arrives in writable memory.

    `only_of_variables` is for the arguments of several calls, which must not see each other's writes.
    """
    arrays, variables, views = list[Any](), list[object](), Slices()

    def make_with_views(*args: Any, **kwargs: Any) -> ValuePickler:
        pickler = make(*args, **kwargs)
        pickler.arrays, pickler.variables = arrays, variables
        pickler.slices, pickler.wants_private_memory = views, bool(views)
        return pickler

    try:
        pickled = dump_with(value, make_with_views)
        if len(arrays) > 1:
            roots = variables if only_of_variables else [value, *variables]
            views |= among(roots, [*{id(it): it for it in arrays}.values()])
        return dump_with(value, make_with_views) if views else pickled
    finally:  # A pickler may be in a cycle, which must not keep them alive.
        for each in arrays, variables, views:
            each.clear()


def among(values: Iterable[object], arrays: list[Any]) -> Slices:
    """`arrays` are all that the pickle has. Those inside a frame are its own, so only `values` count."""
    return _of(objects_in(values).values(), arrays, _overlap) if _have_one_owner(arrays) else {}


def in_a_sent_value(value: object, arrays: list[Any]) -> Slices:
    """Its copy must have the same digest, which shows even the views that do not overlap."""
    if not _have_one_owner(arrays):
        return {}
    return _of(digests.mutable_objects_in(value), arrays, lambda views: len(views) > 1)


def _have_one_owner(arrays: list[Any]) -> bool:
    owners = Counter(id(it if it.base is None else it.base) for it in arrays)
    return any(owners[id(it.base)] > 1 for it in arrays)


def _of(objects: Iterable[Any], arrays: list[Any], must_share: Callable[[list[Any]], bool]) -> Slices:
    array, pickled = type(arrays[0]), set(map(id, arrays))
    groups = defaultdict[int, list[Any]](list)
    for it in objects:
        if type(it) is array is type(it.base) and id(it) in pickled and _is_plain(it):
            groups[id(it.base)].append(it)
    slices: Slices = {}
    for key, views in groups.items():
        if key in pickled or must_share(views):
            memory = views[0].base if key in pickled else _span_of(views)
            for it in views:
                offset = it.ctypes.data - memory.ctypes.data
                slices[id(it)] = array, (it.shape, it.dtype, memory, offset, it.strides)
    return slices


def _is_plain(view: Any) -> bool:
    are_numbers = all(it.flags.writeable and it.dtype.kind in "biufc" for it in (view, view.base))
    return bool(are_numbers and view.size and view.base.flags.forc)


def _overlap(views: list[Any]) -> bool:
    ordered = sorted(views, key=bounds_of)
    pairs = itertools.combinations(ordered, 2) if len(views) <= _FEW else itertools.pairwise(ordered)
    return any(itertools.starmap(sys.modules["numpy"].shares_memory, pairs))


def _span_of(views: list[Any]) -> Any:
    """The bytes of their array from the first that one of them has to the last."""
    starts, ends = zip(*map(bounds_of, views), strict=True)
    whole = views[0].base.ravel("K").view("u1")
    return whole[min(starts) - whole.ctypes.data : max(ends) - whole.ctypes.data]
