"""The iterables that are given to `map`, and how each is cut into the arguments of parts."""

import bisect
import functools
import itertools
import pickle
import sys
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

from tenure._api import session
from tenure._batches import copies
from tenure._batches.batch import Batch
from tenure._batches.loading import load_items
from tenure._batches.plan import Source
from tenure._functions import loaded
from tenure._interpreter import expiry
from tenure._native import ObjectRef, checksum, unpickle
from tenure._script_globals import arguments
from tenure._values import builtin_values, pickling, private_memory
from tenure._values.stand_ins import Loads
from tenure.exceptions import StateError

T = TypeVar("T")
Column = Batch[Any] | Sequence[Any]

_LATEST_CALLS = 4

_MOST_SNAPSHOT_BYTES = 256 << 20
"""Each snapshot has its own copy of what the items share. Past this, only their checksums are kept."""

_CONTAINERS = {bytes, deque, dict, frozenset, list, set, str, tuple, *builtin_values.VIEWS}
"""Iterating over one of these runs none of the program's code."""

_INLINE_BYTES = 256
"""A piece that is no larger costs less among a task's arguments than as a result of its own."""


def read(iterables: Sequence[Iterable[Any]], snapshots: "Snapshots") -> tuple[list[Column], int]:
    """Also returns the length, which is that of the shortest, as for the built-in `map`."""
    if not iterables:
        raise TypeError("map() needs at least one iterable. Give the fixed arguments by keyword.")
    if ObjectRef in map(type, iterables):
        raise TypeError("map() takes iterables by position. Give a handle that all items share by keyword.")
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    sliceable = Batch, range, array
    # The `len` of any other, such as a table, need not be its number of items.
    columns: list[Any] = list(iterables)
    length = min((len(it) for it in columns if type(it) in (*sliceable, *_CONTAINERS)), default=None)
    for at, column in enumerate(columns):
        if is_array_of_objects(column):  # It may have whatever a list may.
            columns[at] = list(column[:length])
    others = [at for at, it in enumerate(iterables) if type(it) not in sliceable]
    if all(type(iterables[at]) in _CONTAINERS for at in others):
        for at in others:
            columns[at] = list(itertools.islice(iterables[at], length))
    elif len(others) == 1:
        columns[others[0]] = list(itertools.islice(snapshots.taking(others[0], iterables[others[0]]), length))
    else:  # Some may be endless, so they are read in step.
        in_step = zip(*(snapshots.taking(at, iterables[at]) for at in others), strict=False)
        rows = list(itertools.islice(in_step, length))
        for position, at in enumerate(others):
            columns[at] = [row[position] for row in rows]
    return columns, min(map(len, columns))


def is_array_of_objects(column: Any) -> bool:
    return type(column) is getattr(sys.modules.get("numpy"), "ndarray", None) and column.dtype.hasobject


class Snapshots:
    """The mutable items as they were yielded, since an iterator may go on to change them."""

    def __init__(self) -> None:
        self._copier, self._size = copies.Copier(), 0
        self._taken: list[tuple[int, int, str, pickling.Pickled | None]] = []

    def taking(self, column: int, items: Iterable[Any]) -> Iterator[Any]:
        may_change = copies.sharing().may_change
        for index, item in enumerate(items):
            if may_change(item):
                pickled = _pickled_with(self._copier.dump, item, range(index, index + 1))
                self._size += len(pickled[0])
                kept = pickled if self._size <= _MOST_SNAPSHOT_BYTES else None
                self._taken.append((column, index, _fingerprint(pickled), kept))
            yield item

    def restored(self, table: list[Column]) -> list[Column]:
        """An item that is unchanged stays itself, so what it shares with others is still stored once."""
        columns: list[Any] = table.copy()
        for at, index, fingerprint, pickled in self._taken:
            if index >= len(table[at]) or _fingerprint(self._copier.dump(table[at][index])) == fingerprint:
                continue
            if pickled is None:
                raise StateError(
                    f"An iterator that was given to map() changed item {index} after yielding it, and its "
                    f"items are too large to keep as they were ({self._size:,} bytes). Yield a copy."
                )
            if columns[at] is table[at]:
                columns[at] = columns[at].copy()
            columns[at][index] = self._copier.load(pickled)
        self._taken.clear()
        return columns


def _fingerprint(pickled: pickling.Pickled) -> str:
    data, buffers, handles = pickled
    return " ".join([*map(checksum, (data, *map(bytes, buffers))), *(it.binary().hex() for it in handles)])


def _pickled_with(dump: Callable[[Any], T], items: object, span: range) -> T:
    try:
        return dump(items)
    except (TypeError, AttributeError, ValueError) as error:
        error.add_note(f"It was raised while items {span.start} to {span[-1]} were pickled for map().")
        raise


def needed_cuts(column: Column) -> Iterable[int]:
    """Where a part must begin, for the sake of this column.

    A handle is an input of the part's task, which fails if the handle has. So only neighbours that have the
    same handle share a part.
    """
    if isinstance(column, Batch):
        return column._starts
    if type(column) is not list or ObjectRef not in map(type, column):
        return ()
    handles = [it if type(it) is ObjectRef else None for it in column]
    return [at for at in range(1, len(handles)) if handles[at] != handles[at - 1]]


class _Stored:
    def __init__(self, handle: ObjectRef[Any]) -> None:
        self.handle = handle


class _Latest:
    """Keeps the driver's latest items stored for a few seconds, since a loop may drop each batch at once."""

    def __init__(self) -> None:
        self._stored: deque[object] = deque(maxlen=_LATEST_CALLS)
        self._is_in_use = False

    def keep(self, stored: object) -> None:
        self._stored.append(stored)
        self._is_in_use = True
        expiry.expire_soon(self)

    def expire(self) -> bool:
        was_in_use, self._is_in_use = self._is_in_use, False
        if not was_in_use:
            self._stored.clear()
        return was_in_use


_stored = weakref.WeakValueDictionary[object, _Stored]()
"""By content. A book that is mapped in a hundred scenarios is stored once."""

_latest = _Latest()


class Packer:
    """Copies the items of one call of `map`."""

    def __init__(self) -> None:
        self.stored: list[object] = []
        """While these live, other calls use the same stored values for equal items."""
        self._with_handles: list[object] = []
        """The same for values with handles inside. A batch does not keep these, or it would hold those."""
        self.inputs: set[object] = set()
        """The items that are handles, and the `id` of each batch."""
        self.definitions: dict[int, object] = {}
        """The script's classes that it has met, by `id`."""

    def arguments(self, table: list[Column], spans: list[range]) -> list[list[tuple[Source, object]]]:
        """For each part, one for each column. For a batch it has a function that gives the part."""
        return [[self.argument(column, span) for column in table] for span in spans]

    def argument(self, column: Column, span: range) -> tuple[Source, object]:
        if isinstance(column, Batch):
            self.inputs.add(id(column))
            part = bisect.bisect_right(column._starts, span.start) - 1
            return span.start - column._starts[part], functools.partial(column._part, part)
        items = column[span.start : span.stop]
        if type(items) is range:
            return "items", items
        if type(items[0]) is ObjectRef:
            self.inputs.add(items[0])
            return "one value", items[0]
        if type(items) is not list:  # The pickle of a strided slice has a layout that depends on its length.
            items = sys.modules["numpy"].ascontiguousarray(items)
        pickled, is_plain = _pickled_with(self._pickle, items, span)
        data, buffers, handles = pickled
        # Arrays are left to the runtime, so that they arrive as views of the store. So is the loading of
        # functions and classes, which must come before the task starts.
        views = [*map(pickle.PickleBuffer, buffers)]
        copy: Any = Loads(load_items if len(span) > 1 else unpickle, data, views, handles)
        if buffers and (type(items) is not list or len(span) == 1 or data.endswith(private_memory.MARK)):
            copy = items
        elif is_plain and not buffers:
            copy = data
        is_small = copy is data and len(data) <= _INLINE_BYTES
        return "pickled items" if copy is data else "items", copy if is_small else self._put(copy, pickled)

    def store(self, value: object) -> ObjectRef[Any]:
        return self._put(value, self._pickle(value)[0])

    def _pickle(self, value: object) -> tuple[pickling.Pickled, bool]:
        """Also says whether it has neither handles nor any of the script's code."""
        met: list[object] = []
        pickled = arguments.dump(value, undated=met)
        self.definitions.update((id(it), it) for it in met if isinstance(it, type))
        return pickled, not met and not pickled[2]

    def _put(self, value: object, pickled: pickling.Pickled) -> ObjectRef[Any]:
        client = session.client()
        key = client.session_key, _fingerprint(pickled)
        stored = _stored.get(key) or _stored.setdefault(key, _Stored(client.put(value)))
        kept = self._with_handles if pickled[2] else self.stored
        if not kept and not loaded.is_worker:
            _latest.keep(kept)
        kept.append(stored)
        return stored.handle
