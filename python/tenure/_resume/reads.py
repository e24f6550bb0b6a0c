"""The values that were computed again, and that the script may since have read.

Such a value may be the path of a file, or the name of a table, which its call has written again. A name
that is given that text then has equal inputs and another source. Nothing shows where the script has passed
the text, so every saved name that comes up after the read is computed again. The same goes for a mere number
whose call can reach a path, since a later function may have that path too. Any other call that is made again
affects the later names with which it shares one of `channels`.
"""

import threading
from collections import deque
from collections.abc import Iterable

from tenure._batches import completing
from tenure._interpreter.bytecode import names_in
from tenure._native import ObjectRef
from tenure._resume import channels
from tenure._resume.digests import Digest, Handle
from tenure._resume.handles import NAMES_A_FILE
from tenure._resume.index import Found, Index, Stamp
from tenure._resume.inputs import Reach
from tenure._resume.loader import Loader

_THE_SCRIPT = "the script"
"""A channel that every call has."""


class Reads:
    def __init__(self, index: Index, loader: Loader) -> None:
        self._index, self._loader = index, loader
        self._count = self._awaited = 0
        """How many names have come up, and how many of the first ones the script may have waited for."""
        self._numbers: dict[bytes, int] = {}
        self._named = deque[tuple[int, str | None, Found, bool | None, set[str]]]()
        """A number, the launch that replaced the value, that value, whether it has a path, and channels."""
        self._lock = threading.RLock()
        self._earliest: dict[tuple[str | None, str], Found] = {}
        """Of those that may have been read, by the launch that replaced them and by channel.

        This launch is `None`.
        """
        self._unsaved: tuple[int, str, Stamp] | None = None
        """The first that every launch computes again, and that names a file."""

    def note_call(self, name: str, result: Handle, reach: Reach, sets_aside: bool) -> None:
        for it, stamp in self._index.unsaved.get(name, ()):
            if self._unsaved is None and Digest.from_json(it.outcome) == NAMES_A_FILE:
                self._unsaved = self._count + 1, name, stamp
        self.note_name(name, result, reach, sets_aside)

    def note_name(self, name: str, result: Handle, reach: Reach, sets_aside: bool) -> None:
        if not self._index.entries:
            return
        with self._lock:
            self._count += 1
            # An inner name may stem from the tasks of the call around it, whose name comes up later.
            if isinstance(result, ObjectRef) and completing.on_map.get() is None:
                self._numbers[result.binary()] = self._count
            if not sets_aside and name not in self._index.generations:
                return
            for found in self._index.entries.get(name, ()):
                by = self._index.replaced_by.get((name, found.entry.generation))
                if by or sets_aside:
                    self._named.append((self._count, by, found, self._has_a_path(reach), channels.of(reach)))
                    self._note_read(by, found, channels.of_the_driver(reach))

    def note_repeat(self, found: Found, reach: Reach) -> None:
        """The saved value of the latest name stands, but its call has been made again."""
        if channels.may_write(reach):
            with self._lock:
                self._named.append((self._count, None, found, None, channels.of(reach)))
                self._note_read(None, found, channels.of_the_driver(reach))

    def note_wait(self, handles: object) -> None:
        """A checkpoint can stem only from those before it. Any other result may stem from all."""
        if self._awaited < (count := self._count) and (self._named or self._unsaved):
            each = handles if isinstance(handles, list | tuple) else [handles]
            numbers = (
                self._numbers.get(it.binary(), count) if type(it) is ObjectRef else count for it in each
            )
            with self._lock:
                self._awaited = max([self._awaited, *numbers])

    def source_of(self, stamp: Stamp, reach: Reach) -> str | None:
        """One whose old value may have gone into a value that was saved there."""
        if self._unsaved and self._unsaved[0] <= self._awaited and self._unsaved[2] <= stamp:
            return self._unsaved[1]
        with self._lock:
            while self._named and self._named[0][0] <= self._awaited:
                _, by, found, has_a_path, ways = self._named.popleft()
                self._note_read(by, found, ways)
                if has_a_path is None:  # The script has the value that it had before.
                    continue
                known = self._earliest.get((by, _THE_SCRIPT))
                if (known is None or found.stamp < known.stamp) and self._may_name_something(
                    found, has_a_path
                ):
                    self._note_read(by, found, [_THE_SCRIPT])
        for (by, channel), found in self._earliest.copy().items():
            if found.stamp <= stamp and (by is None or stamp.is_before(by)) and self._has(reach, channel):
                return found.entry.name
        return None

    def _note_read(self, by: str | None, found: Found, ways: Iterable[str]) -> None:
        for it in ways:
            if found.stamp <= self._earliest.get((by, it), found).stamp:
                self._earliest[by, it] = found

    def _has(self, reach: Reach, channel: str) -> bool:
        return (
            channel == _THE_SCRIPT
            or channel in channels.of(reach)
            or (channel == channels.FILES and self._has_a_path(reach))
        )

    def _may_name_something(self, found: Found, has_a_path: bool) -> bool:
        """Less counts if the value may have been replaced with no change of input."""
        if (found.entry.name, found.entry.generation) in self._index.damaged_names:
            return found.entry.may_have_text
        if found.stamp.is_format_1:
            return has_a_path or self._loader.has_paths(found)
        return has_a_path or not self._loader.has_only_numbers(found)

    def _has_a_path(self, reach: Reach) -> bool:
        sources = (it for names in reach.sources for name in names for it in self._index.latest(name))
        return bool(
            reach.inputs.pending  # A handle may have one.
            or any(names_in(it.__code__) & {"open", "Path"} for it in reach.functions)
            or any(it.entry.has_paths for it in sources)
            or channels.paths_of(reach)
        )
