"""The values that were computed again, and that the script may since have read.

Such a value may be the path of a file, or the name of a table, which its call has written again. A name
that is given that text then has equal inputs and another source. Nothing shows where the script has passed
the text, so every saved name that comes up after the read is computed again.
"""

import threading
from collections import deque

from tenure._resume.digests import Digest
from tenure._resume.handles import NAMES_A_FILE
from tenure._resume.index import Found, Index, Stamp
from tenure._resume.loader import Loader


class Reads:
    def __init__(self, index: Index, loader: Loader) -> None:
        self._index, self._loader = index, loader
        self._named = deque[tuple[int, str | None, Found]]()
        """Each replaced value, after the count of waits when its name came up and the launch that did so."""
        self._waits, self._lock = 0, threading.Lock()
        self._earliest: dict[str | None, Found] = {}
        """Of those that may have been read, by the launch that replaced them. This one is `None`."""
        self._unsaved: tuple[int, str, Stamp] | None = None
        """The first that every launch computes again, and that names a file."""

    def note_call(self, name: str, sets_aside: bool) -> None:
        for it, stamp in self._index.unsaved.get(name, ()):
            if self._unsaved is None and Digest.from_json(it.outcome) == NAMES_A_FILE:
                self._unsaved = self._waits, name, stamp
        self.note_name(name, sets_aside)

    def note_name(self, name: str, sets_aside: bool) -> None:
        for found in self._index.entries.get(name, ()):
            by = self._index.replaced_by.get((name, found.entry.generation))
            if by or sets_aside:
                self._named.append((self._waits, by, found))

    def note_wait(self) -> None:
        """Any wait counts, since its result may stem from the value."""
        self._waits += 1

    def source_of(self, stamp: Stamp) -> str | None:
        """One whose old value may have gone into a value that was saved there."""
        if self._unsaved and self._unsaved[0] < self._waits and self._unsaved[2] <= stamp:
            return self._unsaved[1]
        with self._lock:
            while self._named and self._named[0][0] < self._waits:
                _, by, found = self._named.popleft()
                known = self._earliest.get(by)
                if (known is None or found.stamp < known.stamp) and self._may_name_something(found):
                    self._earliest[by] = found
        for by, found in self._earliest.copy().items():
            if found.stamp <= stamp and (by is None or stamp.is_before(by)):
                return found.entry.name
        return None

    def _may_name_something(self, found: Found) -> bool:
        """Numbers cannot. Only paths count if the value may have been replaced with no change of input."""
        if found.stamp.is_format_1 or (found.entry.name, found.entry.generation) in self._index.damaged_names:
            return self._loader.has_paths(found)
        return not self._loader.has_only_numbers(found)
