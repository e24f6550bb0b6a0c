"""The values that were computed again, and that the script may since have read.

Such a value may be the path of a file, or the name of a table, which its call has written again. A name
that is given that text then has equal inputs and another source. Nothing shows where the script has passed
the text, so every saved name that comes up after the read is computed again. The same goes for a mere number
whose call can reach a path, since a later function may have that path too.
"""

import os
import threading
from collections import deque

from tenure._interpreter.bytecode import names_in, strings_in
from tenure._resume import paths
from tenure._resume.digests import Digest
from tenure._resume.handles import NAMES_A_FILE
from tenure._resume.index import Found, Index, Stamp
from tenure._resume.inputs import Reach
from tenure._resume.loader import Loader


class Reads:
    def __init__(self, index: Index, loader: Loader) -> None:
        self._index, self._loader = index, loader
        self._named = deque[tuple[int, str | None, Found, bool]]()
        """The waits so far, the launch that replaced it, the value, and whether its call has a path."""
        self._waits, self._lock = 0, threading.Lock()
        self._earliest: dict[str | None, Found] = {}
        """Of those that may have been read, by the launch that replaced them. This one is `None`."""
        self._unsaved: tuple[int, str, Stamp] | None = None
        """The first that every launch computes again, and that names a file."""

    def note_call(self, name: str, reach: Reach, sets_aside: bool) -> None:
        for it, stamp in self._index.unsaved.get(name, ()):
            if self._unsaved is None and Digest.from_json(it.outcome) == NAMES_A_FILE:
                self._unsaved = self._waits, name, stamp
        self.note_name(name, reach, sets_aside)

    def note_name(self, name: str, reach: Reach, sets_aside: bool) -> None:
        if not sets_aside and name not in self._index.generations:
            return
        has_a_path = self._has_a_path(reach)
        for found in self._index.entries.get(name, ()):
            by = self._index.replaced_by.get((name, found.entry.generation))
            if by or sets_aside:
                self._named.append((self._waits, by, found, has_a_path))

    def note_wait(self) -> None:
        """Any wait counts, since its result may stem from the value."""
        self._waits += 1

    def source_of(self, stamp: Stamp) -> str | None:
        """One whose old value may have gone into a value that was saved there."""
        if self._unsaved and self._unsaved[0] < self._waits and self._unsaved[2] <= stamp:
            return self._unsaved[1]
        with self._lock:
            while self._named and self._named[0][0] < self._waits:
                _, by, found, has_a_path = self._named.popleft()
                known = self._earliest.get(by)
                if (known is None or found.stamp < known.stamp) and self._may_name_something(
                    found, has_a_path
                ):
                    self._earliest[by] = found
        for by, found in self._earliest.copy().items():
            if found.stamp <= stamp and (by is None or stamp.is_before(by)):
                return found.entry.name
        return None

    def _may_name_something(self, found: Found, has_a_path: bool) -> bool:
        """Less counts if the value may have been replaced with no change of input."""
        if (found.entry.name, found.entry.generation) in self._index.damaged_names:
            return found.entry.may_have_text
        if found.stamp.is_format_1:
            return has_a_path or self._loader.has_paths(found)
        return has_a_path or not self._loader.has_only_numbers(found)

    def _has_a_path(self, reach: Reach) -> bool:
        codes = [it.__code__ for it in reach.functions]
        texts = [it for code in codes for it in strings_in(code)]
        texts += [os.environ[it] for it in set(os.environ).intersection(texts)]
        sources = (it for names in reach.sources for name in names for it in self._index.latest(name))
        return bool(
            reach.inputs.pending  # A handle may have one.
            or any(names_in(it) & {"open", "Path"} for it in codes)
            or any(it.entry.has_paths for it in sources)
            or paths.among([texts, *(it.value for it in reach.readings.values())])
        )
