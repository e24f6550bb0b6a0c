"""The digest of each variable's value, which is kept for as long as the variable has that object.

So a large table costs time once, and a list to which a checkpoint's function appends does not differ just
because earlier calls were skipped.
"""

import sys
import time
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from types import FunctionType
from typing import Any, NamedTuple

from tenure._decorator import RemoteFunction
from tenure._inspection.modules import ABSENT
from tenure._resume.digests import Digest, Digester, Handle, Marked
from tenure._values.watch import Watch

_WATCH_S = 5.0

Marker = Callable[[Sequence[Handle | str]], Marked]


class Reading(NamedTuple):
    digest: Digest
    definitions: list[Any]
    generators: list[Any]
    marked: Marked | None
    contents: int
    """Differs once the value has been changed in place, if only by having other handles."""


class Readings:
    """The latest reading of each variable, by its dotted name."""

    def __init__(self, root: str, mark: Marker, reads_generators: bool = False) -> None:
        self._root, self._mark, self._reads_generators = root, mark, reads_generators
        self._latest: dict[str, tuple[object, Reading]] = {}
        """Each with its value, or a weak reference to that if it can have one."""
        self._changed = set[str]()
        self._watches: dict[str, tuple[Watch, float]] = {}
        """Each with the time of its last use."""

    def of(self, name: str, value: object, is_compared: bool = True) -> Reading:
        if (known := self._latest.get(name)) is not None and _referent(known[0]) is value:
            return known[1]
        self._changed.discard(name)
        self._watches.pop(name, None)
        digester = Digester(self._root, self._reads_generators)
        digest = digester.digest(value)
        mark = self._mark(digester.handles) if digester.handles and is_compared else None
        reading = Reading(
            digest, digester.definitions, digester.generators, mark, _contents(digest, digester)
        )
        if type(value) not in (FunctionType, RemoteFunction):  # Their readings would keep them alive.
            self._latest[name] = _Weak(value) if type(value).__weakrefoffset__ else value, reading
        return reading

    def has_changed_in_place(self, name: str, value: object) -> bool:
        """Since it was read. A watch saves reading it again."""
        if name not in self._changed and name in self._latest:
            if (watch := self._watches.get(name, (None,))[0]) is None or watch.has_changed():
                (watch := Watch()).begin(value)
                digester = Digester(self._root, self._reads_generators)
                if _contents(digester.digest(value), digester) != self.of(name, value).contents:
                    self._changed.add(name)
            self._watches[name] = watch, time.monotonic()
        return name in self._changed

    def forget(self, prefixes: tuple[str, ...]) -> None:
        self._latest = {name: it for name, it in self._latest.items() if not name.startswith(prefixes)}

    def drop_unused(self) -> None:
        """A value that the program has dropped may have handles, whose results must be freed."""
        self._watches = {
            name: it for name, it in self._watches.items() if time.monotonic() < it[1] + _WATCH_S
        }
        holders = Counter(id(it[0]) for it in self._latest.values())
        for name, it in list(self._latest.items()):
            if _referent(it[0]) is ABSENT or (
                type(it[0]) is not _Weak and sys.getrefcount(it[0]) <= holders[id(it[0])] + 1
            ):
                del self._latest[name]


def _contents(digest: Digest, digester: Digester) -> int:
    return hash((digest.value, *digester.handles))


class _Weak(weakref.ref[Any]):
    """Unlike `weakref.ref` itself, it is never a variable's own value."""


def _referent(kept: object) -> object:
    if type(kept) is not _Weak:
        return kept
    return ABSENT if (value := kept()) is None else value
