"""What a call carries of its caller's modules: their digests, the set-ups, and the values that travel."""

import dataclasses
import functools
import pickle
import weakref
import zlib
from typing import Any, NamedTuple

from tenure._inspection import digests
from tenure._inspection.declarations import Declared
from tenure._native import ObjectRef, checksum
from tenure._state import baselines
from tenure._state.copies import Copy
from tenure._state.memo_calls import Filled
from tenure._state.sent import Values
from tenure._state.set_ups import SetUp


class Facts(NamedTuple):
    """The part that has no handles, and so is pickled once however many functions carry it."""

    began: dict[str, int]
    """For each of the job's modules, the time at which the caller's import of it began."""
    digests: dict[str, digests.ModuleDigest]
    """In the order in which the imports ended."""
    declared: Declared
    roots: frozenset[str]
    clearings: Any
    memos: Filled = Filled()


@dataclasses.dataclass(frozen=True)
class Snapshot:
    facts: Facts
    values: Values
    set_ups: tuple[SetUp, ...]
    later_globals: dict[str, Copy | None]
    """See `set_ups.LaterGlobals`."""
    group: int
    """Calls share workers only if this is equal. It covers what a worker cannot take back."""

    @functools.cached_property
    def handles(self) -> list[ObjectRef[Any]]:
        tables = self.values, *(it.values for it in self.set_ups)
        copies = [it.copy for table in tables for versions in table.values() for it in versions]
        copies += *(it.call for it in self.set_ups), *self.later_globals.values()
        return [handle for it in copies if it is not None for handle in it.handles]

    @functools.cached_property
    def plugins(self) -> set[str]:
        """The modules that another needs, although its own import ended without them."""
        ended = {name: index for index, name in enumerate(self.facts.digests)}
        pairs = ((name, it) for name, each in self.facts.digests.items() for it in each.needs & ended.keys())
        return {
            it
            for name, it in pairs
            if ended[it] > ended[name] and self.facts.began[it] > self.facts.began[name]
        }

    @functools.cached_property
    def _packed(self) -> bytes:
        parts = self.facts._replace(digests={}), baselines.shorten(self.facts.digests)
        return zlib.compress(pickle.dumps(parts, protocol=5), 1)

    def __reduce__(self) -> tuple[Any, ...]:
        return _load, (self._packed, self.values, self.set_ups, self.later_globals, self.group)

    def needs(self, *names: str) -> list[str]:
        """The modules that must be imported with these, themselves included, in the caller's order."""
        began, found, pending = self.facts.began, set[str](), list(names)
        while pending:
            if (each := pending.pop()) in began and each not in found:
                found.add(each)
                pending += [each.rpartition(".")[0], *self.facts.digests[each].needs]
        return sorted(found, key=began.__getitem__)


EMPTY = Snapshot(Facts({}, {}, Declared(), frozenset(), {}), {}, (), {}, 0)

_loaded: "weakref.WeakValueDictionary[tuple[str, int], Snapshot]" = weakref.WeakValueDictionary()


def _load(
    packed: bytes,
    values: Values,
    set_ups: tuple[SetUp, ...],
    later_globals: dict[str, Copy | None],
    group: int,
) -> Snapshot:
    """Functions that were sent with one snapshot share it, so a worker has nothing to do between them."""
    key = checksum(packed), group
    if (snapshot := _loaded.get(key)) is None:
        facts, difference = pickle.loads(zlib.decompress(packed))
        facts = facts._replace(digests=baselines.restore(difference))
        snapshot = _loaded[key] = Snapshot(facts, values, set_ups, later_globals, group)
    return snapshot
