"""Whether what a saved name's tasks have left is still there. `outputs` has recorded it.

**A name is computed again only on evidence of a loss**, since that repeats whatever its tasks have appended.

A file that has only grown, or a folder that has gone while none of the name's files has, is a mere suspicion.
**A suspicion does not count against a name that has appended or inserted**, whose rows would surely double.

A file that several names have written is as the last of those left it, and that one may have been lost before
it could report. Such a file counts as lost only if it is missing, lacks what was appended, or has been
rewritten by this launch before its first name came up. But if the script or a plain task has read it, the
name that had then written it last must find it as it left it.

**The loss of a shared file is stored before any task makes that file again.** Afterwards nothing else would
show that the names which have yet to be computed have no part in it.
"""

import collections
import contextlib
import functools
import json
import os
import time
from collections.abc import Iterable, Iterator, Mapping

from tenure._api import runs
from tenure._code import table_rows, writes
from tenure._code.file_states import A_FOLDER, APPENDED, CONTAINER, READ, WRITTEN, FileState
from tenure._resume.digests import with_root, without_root
from tenure._resume.index import Files, Found, Index, Segment, number_of
from tenure._resume.lease import LeaseKeeper
from tenure._resume.values import Folder
from tenure.exceptions import ResumeError

OF_THE_CALL, NEEDED, FOLLOWS = "\0call", "the script has read ", "follows "
CONTINUES = "continues "
"""Before the folder of a launch from which a name has loaded some values, and then run its other tasks."""
_LOST = "\0lost"
_UNSAVED_WORK = {
    runs.ACTOR: "its tasks have looked up an actor, whose state is not saved",
    runs.CHILD: "one of its tasks has returned while a child of that task was unfinished",
}
_EXIT_WORK_S = 5.0
"""For so long after this launch's start, the workers of the last one may still be running their handlers."""
_FIRST_WITH_HELD_FILES = 6
"""Before this version, a file that a worker kept open went on growing with no record of that."""

_Records = dict[str, tuple[bool, FileState | None]]
"""By name, whether its value is saved, and how it has last left a file."""
_Verdicts = dict[str, bool]
"""Whether each shared file is kept."""


class Losses:
    def __init__(
        self,
        index: Index,
        folder: Folder,
        began: float,
        lease: LeaseKeeper,
        written: Files,
        written_by: Mapping[str, Files],
    ) -> None:
        """The last two gain the files that this launch's tasks write, in all and by name."""
        self._index, self._folder, self._root, self._began = index, folder, folder.root, began
        self._lease, self._written, self._written_by = lease, written, written_by
        self._lost_in: dict[str, int] = {}
        """By file, the last launch that found it lost. What earlier launches wrote there does not count."""
        for (launch, name), files in index.outputs.items():
            self._lost_in |= dict.fromkeys(files if name == _LOST else (), number_of(launch))
        self._shared: _Verdicts = {}
        """Each is decided once, since this launch's tasks go on to write the file."""
        self._shared_ahead: _Verdicts = {}
        """The same for names that have yet to come up."""
        self._replaced = set[str]()
        """The shared files that this launch is known to have started afresh."""
        self._standing: dict[str, bool] = {}
        self._consumed = collections.defaultdict[str, set[str]](set)
        """By name, the files that have been excused because its tasks removed them."""
        self._tables_seen: dict[str, float] = {}
        self._row_bounds: dict[str, list[int]] = {}
        self._adders: dict[tuple[str, str], bool] = {}
        self._handlers_files: dict[tuple[str, str], str | None] = {}

    def look_before_any_task(self) -> None:
        """Once this launch's tasks write a shared file, nothing shows what the script had done to it."""
        filled = {
            key
            for key, records in self._records.items()
            if len(records) > 1 and any(it and it.kind != WRITTEN for _, it in records.values())
        }
        self._replaced.update(it for it in filled if self._is_rewritten(it))

        def note_change(path: str, event: str) -> None:
            if event in ("open", "os.rename") and (key := without_root(path, root)) in filled:
                replaced.add(key)

        root, replaced = self._root, self._replaced  # The hook outlasts the launch.
        if filled:
            writes.watch_all(note_change, tells_appends=True)
        for key in self._tables:
            self._check_tables(key, is_quiet=True)

    def note_replaced(self, key: str) -> None:
        """A task has written the file from its start."""
        self._replaced.add(key)

    def of(self, saved: list[Found], is_a_second_look: bool = False) -> str | None:
        """Why these values of one name cannot be used."""
        name = name_of(saved)
        for launch, key, state in records_of(self._index, saved):
            if removers := self._removers_of(key, state, name):
                if not all(map(self._stands, removers)):
                    self._store([key])
                    return self._changed(key)
                for it in removers:
                    self._consumed[it].add(key)
            elif is_a_second_look and state and state.kind != APPENDED and self._is_shared(key):
                if not os.path.exists(with_root(key, self._root)):
                    return self._changed(key)
            elif loss := self._loss(saved, launch, key, state, {} if is_a_second_look else self._shared):
                return loss
        return None

    def refuse_if_it_has_consumed_files(self, name: str) -> None:
        """Its tasks are about to run again, and would miss the files of names that have been skipped."""
        if keys := self._consumed.pop(name, None):
            self._store(keys)
            raise ResumeError(
                f"{name!r} must be computed again, but its tasks have removed "
                f"{with_root(min(keys), self._root)}, and this launch has skipped the name that wrote it. "
                "Launch again, which computes both."
            )

    def is_new(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            return os.path.getctime(path) >= self._began
        return False

    def _is_rewritten(self, key: str) -> bool:
        """A copy of a template may have an old time. A change of mode leaves that of the last write."""
        with contextlib.suppress(OSError):
            status = os.stat(with_root(key, self._root))
            last_ns = max((it.modified_ns for _, it in self._records[key].values() if it), default=0)
            return status.st_ctime >= self._began and not last_ns <= status.st_mtime_ns < self._began * 1e9
        return False

    def _has_added(self, launch: str, name: str) -> bool:
        if (launch, name) not in self._adders:
            states = self._index.outputs[launch, name].values()
            self._adders[launch, name] = any(it and it.kind == APPENDED for it in states)
        return self._adders[launch, name]

    def _changed(self, key: str) -> str:
        return f"its tasks have written {with_root(key, self._root)}, which has changed or gone"

    def _loss(
        self, saved: list[Found], launch: str, key: str, state: FileState | None, shared: _Verdicts
    ) -> str | None:
        if key in _UNSAVED_WORK:
            return _UNSAVED_WORK[key]
        if key.startswith(runs.EXIT_WORK):
            return self._loss_of_exit_work(launch, key.removeprefix(runs.EXIT_WORK))
        if key.startswith((runs.LINK, runs.FOLDER)):
            return self._other_way(key)
        if state is None or state.kind == READ or key.startswith(runs.ROWS):
            return None
        if key.startswith(FOLLOWS):
            return self._rewritten_source(launch, key, state)
        path, name = with_root(key, self._root), name_of(saved)
        is_old, has_added = saved[0].stamp.version < _FIRST_WITH_HELD_FILES, self._has_added(launch, name)
        may_grow = is_old or has_added or state.kind != WRITTEN
        if has_added and not is_old and state == A_FOLDER:  # Older versions do not list a folder's files.
            return None
        if self._is_lost_since(launch, key):
            return self._changed(key)
        if state.kind == CONTAINER and os.path.isfile(path) and self._has_lost_rows(name, launch, key):
            return f"its tasks have written rows to {path}, which have gone"
        if name in self._records.get(NEEDED + key, ()) or not self._is_shared(key):
            return None if state.is_kept_at(path, may_grow) else self._changed(key)
        if key not in shared:
            shared[key] = self._is_shared_kept(key, path)
            self._store([key] if not shared[key] and shared is self._shared else [])
        return None if shared[key] else self._changed(key)

    def _is_shared(self, key: str) -> bool:
        return key in self._shared_keys

    @functools.cached_property
    def _shared_keys(self) -> set[str]:
        """An outer name has the same record as the name inside it."""
        firsts = {key: next(iter(records.values()))[1] for key, records in self._records.items()}
        return {
            key for key, first in firsts.items() if any(it != first for _, it in self._records[key].values())
        }

    def _is_shared_kept(self, key: str, path: str) -> bool:
        records = self._records[key].values()
        states = [it for is_saved, it in records if it and is_saved] or [it for _, it in records if it]
        if all(it.kind in (APPENDED, CONTAINER) for it in states):
            last = max(states, key=lambda it: it.size)
            return last.is_untouched_at(path) or all(it.is_kept_at(path) for it in states)
        if key in self._replaced and any(it.kind != WRITTEN for it in states):
            return False
        return os.path.exists(path) and (key in self._written or not self._is_rewritten(key))

    def _is_lost_since(self, launch: str, key: str) -> bool:
        return self._lost_in.get(key, 0) > number_of(launch)

    def _store(self, keys: Iterable[str]) -> None:
        if new := [it for it in keys if self._lost_in.get(it) != self._folder.launch]:
            self._lost_in |= dict.fromkeys(new, self._folder.launch)
            self._lease.append(Segment(outputs={_LOST: dict.fromkeys(new)}))
            self._lease.wait_until_written()

    def _removers_of(self, key: str, state: FileState | None, writer: str) -> list[str]:
        """The saved names whose tasks have removed a file that is still missing."""
        if state is None or key not in self._removers or writer in self._records.get(NEEDED + key, ()):
            return []
        return [] if os.path.lexists(with_root(key, self._root)) else self._removers[key]

    @functools.cached_property
    def _removers(self) -> dict[str, list[str]]:
        found = collections.defaultdict[str, list[str]](list)
        for key, records in self._records.items():
            for name in (name for name, it in records.items() if it == (True, None)):
                found[key].append(name)
        return dict(found)

    def _stands(self, first: str) -> bool:
        """Whether a name that has yet to come up has lost nothing. Its files may have been removed too."""
        needed_by: dict[str, str | None] = {first: None}
        waiting = [first]
        while waiting:
            if self._standing.get(name := waiting.pop()):
                continue
            is_lost = name in self._standing or not (saved := self._index.intact(name))
            for launch, key, state in () if is_lost else records_of(self._index, saved):
                if removers := self._removers_of(key, state, name):
                    waiting += (new := [it for it in removers if it not in needed_by])
                    needed_by |= dict.fromkeys(new, name)
                elif self._loss(saved, launch, key, state, self._shared_ahead):
                    is_lost = True
            fallen = name if is_lost else None
            while fallen is not None:
                self._standing[fallen], fallen = False, needed_by[fallen]
            if is_lost:
                return False
        self._standing |= dict.fromkeys(needed_by, True)
        return True

    def _other_way(self, key: str) -> str | None:
        """A link that somebody else has changed counts as an input from outside, which is not compared."""
        if key.startswith(runs.FOLDER):
            then = with_root(key.removeprefix(runs.FOLDER), self._root)
            return None if then == current_folder() else f"its tasks have used paths relative to {then}"
        link, _, then = with_root(key.removeprefix(runs.LINK), self._root).partition("\2")
        with contextlib.suppress(OSError):
            if os.lstat(link).st_ctime >= self._began and os.path.realpath(link) != then:
                return f"its tasks have followed the link {link}, which now leads elsewhere"
        return None

    def _rewritten_source(self, launch: str, key: str, then: FileState) -> str | None:
        key, _, writer = key.removeprefix(FOLLOWS).partition("\2")
        later = (it for it in self._index.segments if number_of(it) > number_of(launch))
        records = [
            *(self._index.outputs.get((it, writer), {}) for it in later),
            self._written_by.get(writer, {}),
        ]
        states = [state for it in records if (state := it.get(key))]
        if states and states[-1].may_replace(then):
            return f"its tasks have read {with_root(key, self._root)}, which {writer!r} has written again"
        return None

    def _loss_of_exit_work(self, launch: str, worker: str) -> str | None:
        if (launch, worker) not in self._handlers_files:
            self._handlers_files[launch, worker] = self._check_receipt(f"{receipts_of(launch)}/{worker}")
        return self._handlers_files[launch, worker]

    def _check_receipt(self, place: str) -> str | None:
        while True:
            try:
                root, files = json.loads(bytes(self._folder.open().read(place)) or b'["", []]')
                break
            except (OSError, ValueError):
                if time.time() >= self._began + _EXIT_WORK_S:
                    return "the worker of one of its tasks was lost before it had run the job's exit handlers"
                time.sleep(0.1)
        for theirs, stored in files:
            path, state = with_root(without_root(theirs, root), self._root), FileState.from_json(stored)
            # Another process of that launch may have replaced it, with its own copy of the handler.
            may_be_replaced = state.kind == WRITTEN and os.path.exists(path) and not self.is_new(path)
            if not (may_be_replaced or state.is_kept_at(path)):
                return f"its worker's exit handlers have written {path}, which has changed or gone"
        return None

    def _has_lost_rows(self, name: str, launch: str, key: str) -> bool:
        """A name with no record of a table may have updated any, or added rows with lower ids."""
        self._check_tables(key, is_quiet=False)
        tables = self._tables.get(key, {}).values()
        lost = {it for it in tables if self._is_lost_since(launch, it)}
        own = {it for it in tables if it in self._index.outputs[launch, name]}
        if own & lost and own - lost:
            raise self._partial_loss(min(own & lost))
        return self._is_lost_since(launch, key) or (bool(lost) and own <= lost)

    def _check_tables(self, key: str, is_quiet: bool) -> None:
        """It looks only at what this launch has changed, since a script may move its rows on as it ends.

        A partial loss is believed only while it `is_quiet`: a running task may be replacing its own rows.
        """
        changed = table_rows.changed_s(path := with_root(key, self._root))
        if key in self._written or changed < self._began or self._tables_seen.get(key) == changed:
            return
        self._tables_seen[key] = changed
        if (now := table_rows.last_rows(path)) is None:
            return
        self._store([key] if not any(now.values()) else [])
        for table, rows_key in self._tables.get(key, {}).items():
            if rows_key not in self._row_bounds:
                self._row_bounds[rows_key] = self._rows_before_first_and_last_name(rows_key)
            gone = [now.get(table, 0) <= it for it in self._row_bounds[rows_key]]
            if any(gone) and table_rows.are_renumbered(path, table, self._marks_of(rows_key)):
                continue
            if gone and all(gone):
                self._store([rows_key])
            elif any(gone) and is_quiet:
                raise self._partial_loss(rows_key)

    def _rows_before_first_and_last_name(self, rows_key: str) -> list[int]:
        """It leaves out the names whose rows a later name may have deleted."""
        reports = [(is_saved, it) for is_saved, it in self._records.get(rows_key, {}).values() if it]
        shrunk = [it.modified_ns for _, it in reports if any(last < before for before, last, _ in it.parts)]
        last_shrunk_ns = max(shrunk, default=0)
        rows = [min(it.parts)[0] for is_saved, it in reports if is_saved and it.modified_ns > last_shrunk_ns]
        return [min(rows), max(rows)] if rows else []

    def _marks_of(self, rows_key: str) -> set[str]:
        """Those of the last row that each saved task has added."""
        saved = (it for is_saved, it in self._records[rows_key].values() if it and is_saved)
        return {mark for it in saved for _, _, mark in it.parts}

    def _partial_loss(self, rows_key: str) -> ResumeError:
        path, _, table = with_root(rows_key.removeprefix(runs.ROWS), self._root).partition("\2")
        return ResumeError(
            f"The table {table} of {path} has lost rows of saved tasks, and other rows of those tasks are "
            "still in that database. To run them again would double those. Delete all of the run's rows, so "
            'that its names are computed again, or pass resume_despite=["files"] to init().'
        )

    @functools.cached_property
    def _tables(self) -> dict[str, dict[str, str]]:
        """By database and table, the key of the rows that tasks have added."""
        found = collections.defaultdict[str, dict[str, str]](dict)
        for key in {it for files in self._index.outputs.values() for it in files if it.startswith(runs.ROWS)}:
            database, _, table = key.removeprefix(runs.ROWS).partition("\2")
            found[database][table] = key
        return dict(found)

    @functools.cached_property
    def _records(self) -> dict[str, _Records]:
        """By file. It leaves out what was written before an earlier launch found that file lost."""
        latest = collections.defaultdict[str, _Records](dict)
        for (launch, name), files in self._index.outputs.items():
            is_saved = any(it.stamp.launch == launch for it in self._index.latest(name))
            for key, state in () if name.endswith((OF_THE_CALL, _LOST)) else files.items():
                if not self._is_lost_since(launch, key):
                    latest[key][name] = is_saved, state
        return dict(latest)


def current_folder() -> str:
    with contextlib.suppress(OSError):
        return os.getcwd()
    return ""


def records_of(index: Index, saved: list[Found]) -> Iterator[tuple[str, str, FileState | None]]:
    """A later launch may have loaded these values, and gone on with their name. Its writes then come last."""
    name = name_of(saved)
    for launch in {it.stamp.launch for it in saved}:
        sequels = [it for it in index.segments if CONTINUES + launch in index.outputs.get((it, name), ())]
        for key, state in index.outputs.get((launch, name), {}).items():
            last = launch
            for it in sequels:
                if key in (files := index.outputs[it, name]) and _gives_way(key, state, files[key]):
                    last, state = it, files[key]
            yield last, key, state


def _gives_way(key: str, earlier: FileState | None, later: FileState | None) -> bool:
    """Only if nothing is left of the earlier bytes. Each launch's reads and rows are judged apart."""
    if earlier is None or earlier.kind in (READ, CONTAINER) or key.startswith(FOLLOWS):
        return False
    return later is None or later.kind == WRITTEN


def name_of(saved: list[Found]) -> str:
    """That of the checkpoint, also for the other results that its function keeps."""
    return saved[0].entry.name.rpartition("\0")[0] or saved[0].entry.name


def receipts_of(launch: str) -> str:
    """They are among the values, and so are deleted with those."""
    return f"{launch}/values"
