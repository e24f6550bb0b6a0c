"""The digest of each variable's value, which is kept for as long as the variable has that object.

So a large table costs time once, and a list to which a checkpoint's function appends does not differ just
because earlier calls were skipped.
"""

import sys
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from types import FunctionType
from typing import Any, NamedTuple

from tenure._decorator import RemoteFunction
from tenure._inspection.modules import ABSENT
from tenure._resume.digests import Digest, Digester, Handle, Marked

Marker = Callable[[Sequence[Handle | str]], Marked]


class Reading(NamedTuple):
    digest: Digest
    definitions: list[Any]
    generators: list[Any]
    marked: Marked | None


class Readings:
    """The latest reading of each variable, by its dotted name."""

    def __init__(self, root: str, mark: Marker, reads_generators: bool = False) -> None:
        self._root, self._mark, self._reads_generators = root, mark, reads_generators
        self._latest: dict[str, tuple[object, Reading]] = {}
        """Each with its value, or a weak reference to that if it can have one."""

    def of(self, name: str, value: object, is_compared: bool = True) -> Reading:
        if (known := self._latest.get(name)) is not None and _referent(known[0]) is value:
            return known[1]
        digester = Digester(self._root, self._reads_generators)
        digest = digester.digest(value)
        mark = self._mark(digester.handles) if digester.handles and is_compared else None
        reading = Reading(digest, digester.definitions, digester.generators, mark)
        if type(value) not in (FunctionType, RemoteFunction):  # Their readings would keep them alive.
            self._latest[name] = _Weak(value) if type(value).__weakrefoffset__ else value, reading
        return reading

    def forget(self, prefixes: tuple[str, ...]) -> None:
        self._latest = {name: it for name, it in self._latest.items() if not name.startswith(prefixes)}

    def drop_unused(self) -> None:
        """A value that the program has dropped may have handles, whose results must be freed."""
        holders = Counter(id(it[0]) for it in self._latest.values())
        for name, it in list(self._latest.items()):
            if _referent(it[0]) is ABSENT or (
                type(it[0]) is not _Weak and sys.getrefcount(it[0]) <= holders[id(it[0])] + 1
            ):
                del self._latest[name]


class _Weak(weakref.ref[Any]):
    """Unlike `weakref.ref` itself, it is never a variable's own value."""


def _referent(kept: object) -> object:
    if type(kept) is not _Weak:
        return kept
    return ABSENT if (value := kept()) is None else value
