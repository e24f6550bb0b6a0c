"""Compares one container or instance with the parts that `Parts` remembers, and puts those back.

Nothing here runs a method of the job's classes, other than a key's `__hash__` and `__eq__`.
Whether it has succeeded is for the ledger to check.
"""

import collections
import contextlib
import gc
import itertools
import operator
from collections.abc import Container, Iterator
from types import CellType
from typing import Any, NamedTuple

from tenure._inspection.digests.contents import ATOMS
from tenure._inspection.digests.layouts import Layout
from tenure._inspection.modules import ABSENT

Entry = tuple[object, object, object]
"""A key, an attribute's name or `None`, with the old value and the new one."""


def is_same(one: object, other: object) -> bool:
    """Equal numbers and strings count as one object. The text of a float tells 0.0 from -0.0."""
    if one is other or type(one) is not type(other) or id(type(one)) not in ATOMS:
        return one is other
    return repr(one) == repr(other) if type(one) in (float, complex) else one == other


class Former(NamedTuple):
    """An object as it was."""

    holder: Any
    length: int
    parts: list[Any]
    """In the collector's order, after a dict's keys and values."""
    layout: Layout
    kept: Container[object] = ()
    """If the holder is a dict of attributes, the names of those that are each process's own."""

    def entries(self) -> Iterator[Entry]:
        """Those that differ now."""
        for name, slot, old in self._slots():
            if not is_same(old, new := _read_slot(slot, self.holder)):
                yield name, old, new
        kind = type(self.holder)
        if issubclass(kind, dict):
            yield from (
                it for it in self._entries_of_dict() if not (type(it[0]) is str and it[0] in self.kept)
            )
        elif issubclass(kind, set):
            old_items, new_items = ({id(it): it for it in each} for each in (self._items(), self._present()))
            yield from ((None, old_items[it], ABSENT) for it in old_items.keys() - new_items.keys())
            yield from ((None, ABSENT, new_items[it]) for it in new_items.keys() - old_items.keys())
        else:
            yield from ((None, old, new) for _, old, new in _differing(self._items(), self._present()))

    def restore(self) -> None:
        holder = self.holder
        for _, slot, old in self._slots():
            slot.__set__(holder, old)
        if issubclass(kind := type(holder), dict):
            self._restore_dict()
        elif issubclass(kind, list):
            list.__setitem__(holder, slice(None), self._items())
        elif issubclass(kind, set):
            self._restore_set()
        elif kind is collections.deque:
            holder.clear()
            holder.extend(self._items())
        elif kind is CellType and self.parts:
            holder.cell_contents = self.parts[0]

    def _slots(self) -> list[tuple[str, Any, object]]:
        """The collector skips a slot that has no value, and then nothing says whose the others are."""
        slots = self.layout.slots
        values = self.parts[2 * self.length if issubclass(type(self.holder), dict) else 0 :][: len(slots)]
        if not slots or len(values) < len(slots) or any(it is type(self.holder) for it in values):
            return []
        named = zip(slots, values, strict=True)
        return [(name, slot, it) for (name, slot), it in named if name not in self.layout.skipped]

    def _items(self) -> list[Any]:
        """Those of a list, a set, a deque or a cell."""
        if issubclass(kind := type(self.holder), list | set):
            items = self.parts[len(self.parts) - self.length :]
            return items[::-1] if issubclass(kind, list) else items
        if kind is collections.deque:  # From Python 3.12, the collector is first shown its class.
            return self.parts[len(gc.get_referents(kind())) :]
        return self.parts if kind is CellType else []

    def _present(self) -> list[Any]:
        if type(self.holder) is CellType:
            return gc.get_referents(self.holder)
        bases: tuple[Any, ...] = list, set, collections.deque
        return next(([*it.__iter__(self.holder)] for it in bases if issubclass(type(self.holder), it)), [])

    def _table(self) -> tuple[list[Any], list[Any]]:
        return self.parts[: 2 * self.length : 2], self.parts[1 : 2 * self.length : 2]

    def _has_only_grown(self, keys: list[Any]) -> bool:
        """Whether the dict still begins with its old keys, so that a large one need not be taken apart."""
        return dict.__len__(self.holder) >= len(keys) and all(map(operator.is_, keys, dict.keys(self.holder)))

    def _entries_of_dict(self) -> Iterator[Entry]:
        (keys, values), now = self._table(), dict.copy(self.holder) if type(self.holder) is dict else None
        new_keys, new_values = ([*it(self.holder if now is None else now)] for it in (dict.keys, dict.values))
        if self._has_only_grown(keys):
            yield from ((new_keys[at], old, new) for at, old, new in _differing(values, new_values))
            return
        old_entries = {id(key): (key, it) for key, it in zip(keys, values, strict=True)}
        for key, new in zip(new_keys, new_values, strict=True):
            if not is_same(old := old_entries.pop(id(key), (key, ABSENT))[1], new):
                yield key, old, new
        yield from ((key, old, ABSENT) for key, old in old_entries.values())

    def _restore_dict(self) -> None:
        holder, (keys, values) = self.holder, self._table()
        base: Any = collections.OrderedDict if issubclass(type(holder), collections.OrderedDict) else dict
        if self._has_only_grown(keys) and not self.kept and base is dict:
            for _ in range(dict.__len__(holder) - len(keys)):
                dict.popitem(holder)
            for at in _positions_that_differ(values, [*dict.values(holder)]):
                dict.__setitem__(holder, keys[at], values[at])
            return
        kept = {key: it for key, it in dict.items(holder) if type(key) is str and key in self.kept}
        old = [
            it for it in zip(keys, values, strict=True) if type(it[0]) is not str or it[0] not in self.kept
        ]
        base.clear(holder)
        for key, value in (*old, *kept.items()):
            base.__setitem__(holder, key, value)

    def _restore_set(self) -> None:
        """A sum over a set depends on its order, which only its history decides. So it tries two."""
        holder, items = self.holder, self._items()
        set.difference_update(holder, set.difference(holder, items))
        set.update(holder, items)
        if not self.is_in_order():
            set.clear(holder)
            set.update(holder, items)

    def is_in_order(self) -> bool:
        """A digest does not show a set's order."""
        return not issubclass(type(self.holder), set) or all(map(is_same, self._items(), self._present()))


def _read_slot(slot: Any, holder: object) -> object:
    with contextlib.suppress(AttributeError):
        return slot.__get__(holder)
    return ABSENT


def _positions_that_differ(old: list[Any], new: list[Any]) -> list[int]:
    return [*itertools.compress(itertools.count(), map(operator.is_not, old, new))]


def _differing(old: list[Any], new: list[Any]) -> Iterator[tuple[int, object, object]]:
    yield from (
        (at, old[at], new[at]) for at in _positions_that_differ(old, new) if not is_same(old[at], new[at])
    )
    yield from ((at, ABSENT, new[at]) for at in range(len(old), len(new)))
    yield from ((at, old[at], ABSENT) for at in range(len(new), len(old)))
