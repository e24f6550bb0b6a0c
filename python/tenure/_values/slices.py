"""Arrays that share memory. Their copies share it too, or a write to one would be lost."""

import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from tenure._inspection import digests, reach
from tenure._inspection.digests.libraries import Memory, are_columns_views
from tenure._inspection.mapped_files import bounds_of
from tenure._values import pickling
from tenure._values.pickling import MakePickler, Pickled, ValuePickler
from tenure._values.stand_ins import Loads

_WRITEABLE = 0x400
"""To read that flag by its name warns, for a view from `broadcast_arrays`."""
_FEW = 32
"""Among more views of one array, only neighbours are compared."""
_SPARE_BYTES, _SPARE_FACTOR = 1 << 20, 8
"""The memory that a result's views may bring: so much, and so many times their own."""

Dump = Callable[[object, MakePickler], Pickled]
Slices = dict[int, tuple[Any, ...]]
"""By a view's `id`, what makes it again over a copy of the memory."""


def dump(
    value: object,
    make: MakePickler,
    dump_with: Dump,
    separate: Callable[[], object] | None = None,
    *,
    is_result: bool = False,
) -> Pickled:
    """A value with such arrays is pickled again, and arrives in writable memory.

    `separate` is for a pool, and is called before that, since the calls in one value must share none.
    A pool's pickle also has the function's globals, of which its arguments are copies.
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
            arrays[:] = {id(it): it for it in arrays}.values()
            if separate is None:
                may_freeze = is_result and reach.objects_in(variables).keys().isdisjoint(map(id, arrays))
                views |= among([value, *variables], arrays, may_freeze=may_freeze)
            else:
                views |= among([value], arrays, is_apart=True) | among(variables, arrays, enters_frames=True)
        if views and separate is not None:
            separate()
        return dump_with(value, make_with_views) if views else pickled
    finally:  # A pickler may be in a cycle, which must not keep them alive.
        for each in arrays, variables, views:
            each.clear()


def dump_each(values: Sequence[object], make: MakePickler) -> Iterator[Pickled]:
    """As `dump` for each, but with one pickler for those that have no such arrays."""
    arrays = list[Any]()

    def make_noting(*args: Any, **kwargs: Any) -> ValuePickler:
        (pickler := make(*args, **kwargs)).arrays = arrays
        return pickler

    for value, pickled in zip(values, pickling.dump_each(values, make_noting), strict=True):
        may_share = len(arrays) > 1 and _have_one_owner(arrays)
        arrays.clear()
        yield dump(value, make, pickling.dump_value) if may_share else pickled


def among(
    values: Iterable[object],
    arrays: list[Any],
    *,
    is_apart: bool = False,
    may_freeze: bool = False,
    enters_frames: bool = False,
) -> Slices:
    """`arrays` are all that the pickle has. Those inside a frame are its own, so only `values` count.

    With `is_apart`, none becomes a view of an array that only the rest of the pickle has, such as a global.
    With `may_freeze`, views that would bring far more memory than they have become read-only copies.
    With `enters_frames`, a frame's arrays count too, if this version of pandas writes to them in place.
    """
    if not _have_one_owner(arrays):
        return {}
    objects = reach.with_closures(reach.objects_in(values, (), _WithWrappers()).values())
    if enters_frames and are_columns_views():
        objects |= {id(it): it for each in [*objects.values()] for it in _arrays_of_frame(each)}
    arrays = [it for it in arrays if not is_apart or id(it) in objects]
    return _of(objects.values(), arrays, _overlap, may_freeze) if arrays else {}


def _arrays_of_frame(value: Any) -> list[Any]:
    pandas = sys.modules["pandas"]
    blocks = value._mgr.blocks if issubclass(type(value), (pandas.DataFrame, pandas.Series)) else ()
    return [getattr(it.values, "_ndarray", it.values) for it in blocks]


class _WithWrappers(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        """The runtime puts arguments into records of its own."""
        return self.setdefault(kind, issubclass(kind, list | tuple | Loads) or super().__missing__(kind))


def in_a_sent_value(value: object, arrays: list[Any]) -> Slices:
    """Its copy must have the same digest, which shows even the views that do not overlap."""
    if not _have_one_owner(arrays):
        return {}
    return _of(digests.mutable_objects_in(value), arrays, lambda views: len(views) > 1)


def _have_one_owner(arrays: list[Any]) -> bool:
    arrays = [part for it in arrays for part in _parts_of(it)]
    owners = Counter(id(_owner_of(it)) for it in arrays)
    return any(it.base is not None and owners[id(_owner_of(it))] > 1 for it in arrays)


def _is_masked(array: object) -> bool:
    return type(array) is getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)


def _parts_of(array: Any) -> list[Any]:
    """A masked array gives new views of its cells and of its mask, if it has one."""
    if not _is_masked(array):
        return [array]
    return [it.view() for it in (array.data, array._mask) if type(it) is sys.modules["numpy"].ndarray]


def _masked(fill_value: object, is_hard: bool, *parts: Any) -> Any:
    return sys.modules["numpy"].ma.MaskedArray(*parts, fill_value=fill_value, hard_mask=is_hard, shrink=False)


def _of(
    objects: Iterable[Any],
    arrays: list[Any],
    must_share: Callable[[list[Any]], bool],
    may_freeze: bool = False,
) -> Slices:
    parts = {id(it): _parts_of(it) for it in arrays}
    plain = {id(it) for it in arrays if not _is_masked(it)}
    found = [it for it in objects if id(it) in parts]
    groups = defaultdict[int, list[Any]](list)
    for view in filter(_is_plain, (part for it in found for part in parts[id(it)])):
        groups[id(_owner_of(view))].append(view)
    slices: Slices = {}
    for key, views in groups.items():
        if key not in plain and not must_share(views):
            continue
        if key in plain:
            slices |= _over(_owner_of(views[0]), views)
        else:
            span = _span_of(views)
            joined = _over_a_block(views, span.nbytes // 2) or _over(span, views)
            is_frozen = may_freeze and plain.issuperset(map(id, views)) and _is_mostly_gaps(joined, views)
            slices |= {id(it): _frozen(it) for it in views} if is_frozen else joined
        if _are_in_own_cells(views):
            memory = slices[id(views[0])][1][2]
            slices[id(memory)] = _reduce_before_cells(memory)
    for it in filter(_is_masked, found):
        if type(it.data) is sys.modules["numpy"].ndarray and any(
            id(part) in slices for part in parts[id(it)]
        ):
            slices[id(it)] = _masked, (it._fill_value, it.hardmask, *parts[id(it)])
    return slices


def _is_mostly_gaps(joined: Slices, views: list[Any]) -> bool:
    """A row and a column share one cell, and only their whole matrix has both."""
    _, (_, dtype, memory, *_), *_ = joined[id(views[0])]
    return not dtype.hasobject and memory.nbytes > _SPARE_BYTES + _SPARE_FACTOR * sum(
        it.nbytes for it in views
    )


def _frozen(view: Any) -> tuple[Any, ...]:
    (copy := view.copy()).flags.writeable = False
    return _reduce(copy, copy, 0, copy.strides)


def _are_in_own_cells(views: list[Any]) -> bool:
    """Such a view could be loaded before its array has any memory."""
    if not views[0].dtype.hasobject:
        return False
    cells = _cells_under(views[0]).ravel("K").tolist()
    return not reach.mentioned_by(*cells, *set(map(type, cells))).keys().isdisjoint(map(id, views))


def _reduce_before_cells(array: Any) -> tuple[Any, ...]:
    """The array gets its memory first, and its cells only once they are loaded. NumPy's own pickle waits."""
    order = "C" if array.flags.c_contiguous else "F"
    arguments = array.shape, array.dtype, None, 0, None, order
    return type(array), arguments, array.copy(order), None, None, sys.modules["numpy"].copyto


def _owner_of(array: Any) -> Any:
    return array if array.base is None else Memory(array).owner


def _cells_under(view: Any) -> Any:
    return sys.modules["numpy"].asarray(_owner_of(view))


def _over(memory: Any, views: list[Any]) -> Slices:
    return {id(it): _reduce(it, memory, it.ctypes.data - memory.ctypes.data, it.strides) for it in views}


def _reduce(view: Any, memory: Any, offset: int, strides: Iterable[int]) -> tuple[Any, ...]:
    reduced = type(view), (view.shape, view.dtype, memory, int(offset), tuple(map(int, strides)))
    return reduced if view.flags.num & _WRITEABLE else (*reduced, False, None, None, type(view).setflags)


def _over_a_block(views: list[Any], most_bytes: int) -> Slices | None:
    """Over a copy of the rows and columns that they have. The span of a column is its whole matrix."""
    numpy, base = sys.modules["numpy"], _cells_under(views[0])
    if len(places := [it for view in views if (it := _place_of(view)) is not None]) < len(views):
        return None
    low, high = numpy.min([it.low for it in places], axis=0), numpy.max([it.high for it in places], axis=0)
    if (block := base[tuple(map(slice, low, high + 1))]).nbytes > most_bytes:
        return None
    strides = (block := block.copy()).strides
    pairs = zip(views, places, strict=True)
    return {
        id(view): _reduce(view, block, (it.first - low) @ strides, it.steps @ strides) for view, it in pairs
    }


class _Place(NamedTuple):
    """Where a view is, in the indices of its array."""

    first: Any
    steps: Any
    """A row for each of the view's axes."""
    low: Any
    high: Any


def _place_of(view: Any) -> _Place | None:
    """`None` unless each of its axes runs along one of the array's."""
    numpy, base = sys.modules["numpy"], _owner_of(view)
    cell, rest = divmod(view.ctypes.data - base.ctypes.data, base.itemsize)
    if rest or view.dtype != base.dtype or base.ndim < 2:
        return None
    first = numpy.array(numpy.unravel_index(cell, base.shape, order="C" if base.flags.c_contiguous else "F"))
    steps = numpy.zeros((view.ndim, base.ndim), int)
    for row, stride in zip(steps, view.strides, strict=True):
        if not (
            axes := [
                (it, at) for at, it in enumerate(base.strides) if base.shape[at] > 1 and stride % it == 0
            ]
        ):
            return None
        row[max(axes)[1]] = stride // max(axes)[0]
    moves = steps * (numpy.array(view.shape, int)[:, None] - 1)
    low, high = first + moves.clip(max=0).sum(axis=0), first + moves.clip(min=0).sum(axis=0)
    return _Place(first, steps, low, high) if (low >= 0).all() and (high < base.shape).all() else None


def _is_plain(view: Any) -> bool:
    owner = _owner_of(view)
    are_cells = all(it.dtype.kind in "biufcmMSUV" and not it.dtype.hasobject for it in (view, owner))
    are_cells = are_cells or view.dtype.kind == owner.dtype.kind == "O"
    is_view = owner is not view and (type(owner) is type(view) or _is_masked(owner))
    return bool(is_view and are_cells and view.nbytes and owner.flags.forc and owner.flags.writeable)


def _overlap(views: list[Any]) -> bool:
    ordered = sorted(views, key=bounds_of)
    pairs = itertools.combinations(ordered, 2) if len(views) <= _FEW else itertools.pairwise(ordered)
    return any(itertools.starmap(sys.modules["numpy"].shares_memory, pairs))


def _span_of(views: list[Any]) -> Any:
    """The bytes of their array from the first that one of them has to the last."""
    starts, ends = zip(*map(bounds_of, views), strict=True)
    whole = _cells_under(views[0]).ravel("K")
    whole = whole if whole.dtype.hasobject else whole.view("u1")
    start, end = ((it - whole.ctypes.data) // whole.itemsize for it in (min(starts), max(ends)))
    return whole[start:end]
