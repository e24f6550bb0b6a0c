"""The values that were computed again, and that the script may since have read.

Such a value may be the path of a file, or the name of a table, which its call has written again. A name
that is given that text then has equal inputs and another source. Nothing shows where the script has passed
the text, so every saved name that comes up after the read is computed again. The same goes for a mere number
whose call can reach a path, since a later function may have that path too. Any other call that is made again
affects the later names with which it shares one of `channels`.
"""

import functools
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from types import CodeType
from typing import NamedTuple

from tenure._batches import completing
from tenure._interpreter.bytecode import names_in
from tenure._native import ObjectRef
from tenure._resume import channels, paths
from tenure._resume.digests import Digest, Handle
from tenure._resume.handles import NAMES_A_FILE
from tenure._resume.index import Found, Index, Stamp
from tenure._resume.inputs import Reach
from tenure._resume.loader import Loader

_THE_SCRIPT = "the script"
"""A channel that every call has."""
_TICK_S = 0.02
"""The clock that stamps files lags by less."""


class _Rerun(NamedTuple):
    name: str
    stamp: Stamp
    """That of its earlier result."""
    by: str | None
    """The launch that made the call again. This one is `None`."""


class Reads:
    def __init__(self, index: Index, loader: Loader) -> None:
        self._index, self._loader = index, loader
        self._count = self._awaited = 0
        """How many names have come up, and how many of the first ones the script may have waited for."""
        self._numbers: dict[bytes | str, int] = {}
        """By handle, and by name."""
        self._unread = deque[tuple[int, _Rerun, set[str], Callable[[], bool]]]()
        """Each with its number, its channels, and whether its value may name something."""
        self._earliest: dict[tuple[str | None, str], _Rerun] = {}
        """Of those that may have been read, by launch and channel."""
        self._rewritten: dict[str, tuple[str, set[CodeType]]] = {}
        """By its real path, each file that an unsaved name's call has written, with the name and its code."""
        self._last_name_at = time.time()
        self._lock = threading.RLock()

    def note_name(self, name: str, result: Handle, reach: Reach, is_called: bool, sets_aside: bool) -> None:
        if not self._index.entries and not self._index.unsaved:
            return
        saved = self._index.entries.get(name, [])
        with self._lock:
            self._numbers[name] = self._count = self._count + 1
            # An inner name may stem from the tasks of the call around it, whose name comes up later.
            if isinstance(result, ObjectRef) and completing.on_map.get() is None:
                self._numbers[result.binary()] = self._count
            for found in saved:
                if (by := self._index.replaced_by.get((name, found.entry.generation))) or sets_aside:
                    may_name = functools.partial(self._may_name_something, found, self._has_a_path(reach))
                    self._note_rerun(_Rerun(name, found.stamp, by), reach, may_name)
                elif is_called and found.entry.items is None and channels.may_write(reach):
                    self._note_rerun(_Rerun(name, found.stamp, None), reach, bool)
            for unsaved, stamp in self._index.unsaved.get(name, ()):
                by = None if is_called else saved[-1].stamp.launch
                if Digest.from_json(unsaved.outcome) == NAMES_A_FILE:
                    self._note_rerun(_Rerun(name, stamp, by), reach, lambda: True)
                elif channels.may_write(reach):
                    self._note_rerun(_Rerun(name, stamp, by), reach, bool)
            if is_called and not saved and reach.variables.in_the_driver and channels.may_write(reach):
                self._note_written_files(name, reach)
            self._last_name_at = time.time()

    def _note_written_files(self, name: str, reach: Reach) -> None:
        """An earlier launch may have made this call too, and died before its result was ready."""
        for it in filter(os.path.isfile, channels.paths_of(reach)):
            if paths.was_written_since(self._last_name_at - _TICK_S, it):
                self._rewritten[os.path.realpath(it)] = name, _code_of(reach)

    def _writer_of_a_file(self, reach: Reach) -> str | None:
        """A call with the writer's own code does not count, since all of those may write one log."""
        for it in filter(os.path.isfile, channels.paths_of(reach) if self._rewritten else ()):
            name, code = self._rewritten.get(os.path.realpath(it), (None, set()))
            if name is not None and code.isdisjoint(_code_of(reach)):
                return name
        return None

    def _note_rerun(self, rerun: _Rerun, reach: Reach, may_name_something: Callable[[], bool]) -> None:
        self._unread.append((self._count, rerun, channels.of(reach), may_name_something))
        self._note_read(rerun, channels.of_the_driver(reach))

    def note_wait(self, handles: object) -> None:
        """A checkpoint can stem only from those before it. Any other result may stem from all."""
        if self._awaited < (count := self._count):
            each = handles if isinstance(handles, list | tuple) else [handles]
            numbers = (
                self._numbers.get(it.binary(), count) if type(it) is ObjectRef else count for it in each
            )
            with self._lock:
                self._awaited = max([self._awaited, *numbers])

    def may_have_read(self, name: str) -> bool:
        """One that has not come up may be inside a call that is running, or that was skipped."""
        return self._numbers.get(name, 1) <= self._awaited

    def source_of(self, stamp: Stamp, reach: Reach) -> str | None:
        """One whose old value may have gone into a value that was saved there."""
        with self._lock:
            while self._unread and self._unread[0][0] <= self._awaited:
                _, rerun, ways, may_name_something = self._unread.popleft()
                known = self._earliest.get((rerun.by, _THE_SCRIPT))
                is_named = (known is None or rerun.stamp < known.stamp) and may_name_something()
                self._note_read(rerun, [_THE_SCRIPT] if is_named else ways)
        for (by, channel), rerun in self._earliest.copy().items():
            if rerun.stamp <= stamp and (by is None or stamp.is_before(by)) and self._has(reach, channel):
                return rerun.name
        return self._writer_of_a_file(reach)

    def _note_read(self, rerun: _Rerun, ways: Iterable[str]) -> None:
        for it in ways:
            if rerun.stamp <= self._earliest.get((rerun.by, it), rerun).stamp:
                self._earliest[rerun.by, it] = rerun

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


def _code_of(reach: Reach) -> set[CodeType]:
    return {it.__code__ for it in reach.variables.in_the_driver}
