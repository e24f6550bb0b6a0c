"""What each name's tasks have left outside their results. Workers report it before those results are ready.

A relaunch does not run a saved task. So **a saved value stands only while its tasks' files are still there**,
whoever has removed or replaced them, and only if those tasks have left no work in the launch that died: in an
actor, in a child that had yet to finish, or in a worker that has not done its exit work.

A file that several names have written is as the last of those left it, and that one may have been lost before
it could report. Such a file counts as lost only if it is missing, lacks what was appended, or has been
rewritten by this launch before its first name came up. But if the script or a plain task has read it, the
name that had then written it last must find it as it left it.

The same goes for an input that the script or a plain task has written. **A value does not stand if this
launch has given other contents to a file that its own launch wrote and its tasks read.**
"""

import collections
import contextlib
import functools
import os
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tenure._api import runs
from tenure._code import folders
from tenure._code.file_states import APPENDED, CONTAINER, READ, UPDATED, WRITTEN, FileState, state_of
from tenure._native import Client, file_checksum
from tenure._resume import effects
from tenure._resume.digests import with_root, without_root
from tenure._resume.index import Files, Found, Index, add_outputs
from tenure._resume.values import Folder

_OF_THE_CALL, _READ_PREFIX, _NEEDED_PREFIX = "\0call", "read ", "the script has read "
_UNSAVED_WORK = {
    runs.ACTOR: "its tasks have looked up an actor, whose state is not saved",
    runs.CHILD: "one of its tasks has returned while a child of that task was unfinished",
}
_EXIT_WORK_S = 5.0
"""For so long after this launch's start, the workers of the last one may still be running their handlers."""


class Outputs:
    def __init__(self, client: Client, index: Index, folder: Folder, began: float) -> None:
        """`began` is the start of this launch, in seconds since 1970."""
        self._client, self._index, self._root, self._began = client, index, folder.root, began
        self._folder = folder
        self._names: list[tuple[str, ...]] = [()]
        """By the number that tasks carry, a name with those that it is nested in."""
        self._lock = threading.RLock()
        self._new: dict[str, Files] = {}
        self.writers = set[str]()
        """The names that have written something in this launch, other than by appending to a file."""
        self._written: Files = {}
        """The files that this launch's tasks have written."""
        self._last_writers: dict[str, tuple[str, ...]] = {}
        """By file, the names that have last written it, unless the script has read it since."""
        self._shared: dict[str, bool] = {}
        """Whether each is kept. That is decided once, since this launch's tasks go on to write it."""
        self._databases_seen = set[str]()

    @contextlib.contextmanager
    def working_for(self, name: str) -> Iterator[None]:
        with self._lock:
            outer = self._client.work_for(len(self._names))
            self._names.append((*self._names[outer], name))
        try:
            yield
        finally:
            self._client.work_for(outer)

    def note(self, number: int, files: list[tuple[str, str | None, Any]], others: list[str]) -> runs.Answer:
        """A file that the driver cannot see is some node's own, and is not expected to last.

        The answer has a time, and a task need not report that it has read an older file.
        """
        seen: Files = {it: None for it in others if it != runs.ELSEWHERE}
        effects.report_native_reads()
        for path, folder, stored in files:
            if (state := stored and FileState.from_json(stored)) is None or folders.is_same(
                os.path.dirname(path), folder
            ):
                key = without_root(path, self._root)
                if state is None or state.kind != READ:
                    self._written[key] = seen[key] = state
                    self._note_writer(key, state, self._names[number])
                elif not number:
                    self._note_read(path)
                elif key not in self._written and self._is_new(path):
                    # `reruns` answers for the files that names have written.
                    seen[_READ_PREFIX + key] = _with_checksum(path, state)
        with self._lock:
            if {runs.ACTOR, runs.ELSEWHERE} & {*others} or any(
                state is None or state[0] not in (APPENDED, READ) for *_, state in files
            ):
                self.writers.update(self._names[number])
            add_outputs(self._new, dict.fromkeys(self._names[number] if seen else (), seen))
        return self._first_write_s, self._folder.address, _receipts_of(self._folder.path)

    @functools.cached_property
    def _first_write_s(self) -> float:
        """The start of this launch, or the time of the oldest file that a name's tasks have written."""
        states = (it for files in list(self._index.outputs.values()) for it in files.values())
        times = (it.modified_ns / 1e9 - 1 for it in states if it and it.kind in (WRITTEN, UPDATED))
        return min([self._began, *times])

    def note_places(self, name: str, paths: set[str]) -> None:
        """The name's function has only written files, made these folders, and removed these paths."""
        kept = (it for it in paths if os.path.isdir(it) or not os.path.lexists(it))
        with self._lock:
            self._new[name + _OF_THE_CALL] = {
                without_root(it, self._root): state_of(it, CONTAINER) for it in kept
            }

    def has_places_of(self, saved: Found) -> bool:
        """Whether `note_places` was called for that value, and those paths are still as they were then."""
        places = self._index.outputs.get((saved.stamp.launch, saved.entry.name + _OF_THE_CALL))
        return places is not None and all(
            os.path.lexists(with_root(key, self._root)) == bool(it) for key, it in places.items()
        )

    def take_new(self) -> dict[str, Files]:
        effects.report_native_reads()
        with self._lock:
            new, self._new = self._new, {}
        return new

    def loss_for(self, saved: list[Found]) -> str | None:
        """Why these values of one name cannot be used."""
        name = name_of(saved)
        for launch, key, state in self._records_of(saved):
            if key in _UNSAVED_WORK:
                return _UNSAVED_WORK[key]
            if key.startswith(runs.EXIT_WORK) and not self._has_receipt(launch, key):
                return "the worker of one of its tasks was lost before it had run the job's exit handlers"
            if state is not None and state.kind != READ:
                path, is_needed = (
                    with_root(key, self._root),
                    name in self._records.get(_NEEDED_PREFIX + key, ()),
                )
                if not (state.is_kept_at(path) if is_needed else self._is_kept(key, state)):
                    return f"its tasks have written {path}, which has changed or gone"
                self._note_writer(key, state, (name,))
        return None

    def has_read_any(self, saved: list[Found]) -> bool:
        return any(key.startswith(_READ_PREFIX) for _, key, _ in self._records_of(saved))

    def rewritten_input_of(self, saved: list[Found]) -> str | None:
        for _, key, then in self._records_of(saved):
            if then is not None and then.kind == READ:
                path = with_root(key := key.removeprefix(_READ_PREFIX), self._root)
                now = state_of(path, READ) if self._is_new(path) else None
                if now is not None and not (then.parts and _with_checksum(path, now).parts == then.parts):
                    return key
        return None

    def _records_of(self, saved: list[Found]) -> Iterator[tuple[str, str, FileState | None]]:
        for launch in {it.stamp.launch for it in saved}:
            for key, state in self._index.outputs.get((launch, name_of(saved)), {}).items():
                yield launch, key, state

    def _note_writer(self, key: str, state: FileState | None, names: tuple[str, ...]) -> None:
        if state is not None and state.kind in (WRITTEN, UPDATED):
            self._last_writers[key] = names
            effects.watch_reads(self._note_read)

    def _note_read(self, path: str) -> None:
        with contextlib.suppress(OSError, ValueError):  # It may be no path, or lead nowhere.
            if names := self._last_writers.pop(key := without_root(os.path.realpath(path), self._root), ()):
                with self._lock:
                    add_outputs(self._new, {it: {_NEEDED_PREFIX + key: None} for it in names})

    def rewritten_by(self, name: str) -> str | None:
        """A file that its tasks wrote in an earlier launch, and may now have given other contents."""
        for launch in self._index.segments:
            for key, then in self._index.outputs.get((launch, name), {}).items():
                if then and (now := self._written.get(key)) and now.may_replace(then):
                    return key
        return None

    def _is_new(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            return os.path.getctime(path) >= self._began
        return False

    def _has_receipt(self, launch: str, key: str) -> bool:
        path, present = (
            f"{_receipts_of(launch)}/{key.removeprefix(runs.EXIT_WORK)}",
            self._index.present_files,
        )
        while path not in present and time.time() < self._began + _EXIT_WORK_S:
            try:
                self._folder.open().read(path)
                present.add(path)
            except OSError:
                time.sleep(0.1)
        return path in present

    def _is_kept(self, key: str, state: FileState) -> bool:
        if key not in self._shared:
            path, records = with_root(key, self._root), [*self._records[key].values()]
            if state.kind == CONTAINER and key not in self._written and self._is_emptied(path):
                self._shared[key] = False
                return False
            if all(it == state for _, it in records):
                return state.is_kept_at(path)
            self._shared[key] = self._is_shared_kept(key, path, records)
        return self._shared[key]

    def _is_emptied(self, path: str) -> bool:
        """Whether this launch has left a database with no rows. Running its tasks again then doubles none."""
        if path in self._databases_seen or not os.path.isfile(path):
            return False
        self._databases_seen.add(path)
        return os.path.getmtime(path) >= self._began and _has_no_rows(path)

    def _is_shared_kept(self, key: str, path: str, records: list[tuple[bool, FileState | None]]) -> bool:
        if (True, None) in records and not os.path.lexists(path):
            return True  # A saved task has consumed it.
        states = [it for is_saved, it in records if it is not None and is_saved] or [
            it for _, it in records if it is not None
        ]
        if all(it.kind in (APPENDED, CONTAINER) for it in states):
            last = max(states, key=lambda it: it.size)
            return last.is_untouched_at(path) or all(it.is_kept_at(path) for it in states)
        with contextlib.suppress(OSError):
            return os.path.getmtime(path) < self._began or key in self._written
        return False

    @functools.cached_property
    def _records(self) -> dict[str, dict[str, tuple[bool, FileState | None]]]:
        """By file, how each name has last left it, and whether that name's value is saved."""
        latest = collections.defaultdict[str, dict[str, tuple[bool, FileState | None]]](dict)
        for (launch, name), files in self._index.outputs.items():
            is_saved = any(it.stamp.launch == launch for it in self._index.latest(name))
            for key, state in () if name.endswith(_OF_THE_CALL) else files.items():
                latest[key][name] = is_saved, state
        return latest


def name_of(saved: list[Found]) -> str:
    """That of the checkpoint, also for the other results that its function keeps."""
    return saved[0].entry.name.rpartition("\0")[0] or saved[0].entry.name


def _receipts_of(launch: str) -> str:
    """They are empty files among the values, and so are deleted with those."""
    return f"{launch}/values"


def _has_no_rows(path: str) -> bool:
    import sqlite3

    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(
            sqlite3.connect(f"{Path(path).as_uri()}?mode=ro", uri=True, timeout=1)
        ) as database,
    ):
        tables = database.execute("select name from sqlite_master where type = 'table'").fetchall()
        names = (it.replace('"', '""') for (it,) in tables if not it.startswith("sqlite_"))
        return not any(database.execute(f'select 1 from "{it}" limit 1').fetchone() for it in names)
    return False


def _with_checksum(path: str, state: FileState) -> FileState:
    found = _checksum_of(path, state.size, state.modified_ns)
    return state._replace(parts=[(0, state.size, found)] if found else [])


@functools.lru_cache(maxsize=4096)
def _checksum_of(path: str, size: int, modified_ns: int) -> str:
    """It is empty if the file no longer has that size and time, or if closing it would end a lock."""
    with contextlib.suppress(OSError):
        if re.search(rf"POSIX .* {os.getpid()} \w+:\w+:{os.stat(path).st_ino} ", _locks()):
            return ""
        found, status = file_checksum(path), os.stat(path)
        return found if found and (status.st_size, status.st_mtime_ns) == (size, modified_ns) else ""
    return ""


def _locks() -> str:
    with contextlib.suppress(OSError), open("/proc/locks") as table:
        return table.read()
    return ""
