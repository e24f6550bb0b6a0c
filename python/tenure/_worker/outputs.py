"""Tells the driver what a checkpoint's task has left outside its result, before that result counts.

A relaunch does not run a saved task, so it must know which files to look at. See `_resume/outputs.py`.
Logs, hidden folders, and what an import or tenure itself writes are left out.

A *plain* task or an actor's call, which is for no checkpoint, reports only what it reads. That counts as the
script's reading. It also counts for the worker's later checkpoints, which may get the contents from a cache.
"""

import contextlib
import functools
import math
import os
import stat
import sys
import time
import traceback
from collections.abc import Iterator, Mapping
from typing import Any

from tenure._api import runs
from tenure._code import cache, commands, folders, local, questions, writes
from tenure._code.file_states import APPENDED, CONTAINER, READ, UPDATED, WRITTEN, FileState, state_of
from tenure._native import Client, NativeFiles, Signs, add_audit_hook
from tenure._worker import threads

_FILES_PER_QUESTION = 100
_TICK_S = 0.02
"""The clock that stamps files lags by less."""
_KINDS = {"open": WRITTEN, "os.rename": WRITTEN, "os.truncate": WRITTEN, "append": APPENDED}
_NO_OUTPUTS = "/.", "/__pycache__/"
_OF_SUBMITTED_SCRIPTS = "/tenure.scripts/"
"""A node may keep that folder in a hidden one, which does not make what is written there a cache."""
_OF_SQLITE = "-journal", "-shm", "-wal"

checkpoint = 0
"""The driver's number for the one that the running task is for, or 0."""
_began, _connections = 0.0, 0
_written: dict[str, str] = {}
"""The kind of each file."""
_old_sizes: dict[str, int] = {}
"""Those of the files to which the task appends, as it first opened them."""
_touched: set[str] = set()
"""Those that have been written only if their times say so."""
_removed: set[str] = set()
"""Those that were there before the task."""
_read: set[str] = set()
_run_began = 0.0
"""The driver says when, in its first answer. A file that is older is not the run's own work."""
_is_watching_reads = False
_plain_reads: dict[str, FileState] = {}
"""The files that plain tasks have read and reported, as they then were."""
_may_be_cached: list[tuple[float, set[str]]] = [(math.inf, set())]
"""Those files, by the earliest checkpoint for which they have been reported. The numbers rise."""
_effects: set[str] = set()
_databases: set[str] = set()
"""Those that any task has opened, since a connection may outlast its task."""
_receipt: tuple[str, str] | None = None
"""The run's address, and the path there that tells a later launch that this worker's exit work was done."""


def watch_reads() -> None:
    global _is_watching_reads
    if not _is_watching_reads:
        _is_watching_reads = True
        add_audit_hook(["open"], _note_reading)
        add_audit_hook(["sqlite3.connect"], _note_database)
        NativeFiles.note_reads(True)


def note_signs(signs: Signs) -> None:
    """While those hold, there is nothing to report."""
    if any(signs.add_variables(globals(), "checkpoint")):
        signs.spend()
    if _is_watching_reads:
        signs.add_length(_read, 0)
        signs.add_call(False, NativeFiles.has_reads)


def begin(number: int) -> None:
    global checkpoint, _began, _connections
    _watch()
    NativeFiles.note_writes(bool(number))
    NativeFiles.note_reads(_is_watching_reads)
    checkpoint, _began, _connections = number, time.time() - _TICK_S, NativeFiles.count_connections()
    for table in _written, _old_sizes, _touched, _removed, _read, _effects:
        table.clear()


def report_plain_reads(client: Client) -> None:
    if not _is_watching_reads:
        return
    _read.difference_update(paths := _read.copy())  # An actor's other threads may be adding to it.
    paths.update(NativeFiles.note_reads(True))
    states = {it: state_of(it, READ) for it in _newer_files(paths, _run_began) if it not in _databases}
    if new := {path: it for path, it in states.items() if it and _plain_reads.get(path) != it}:
        _send(client, new, [])
        _plain_reads.update(new)
        _may_be_cached[-1][1].update(new)


def _take_cached() -> set[str]:
    """What plain tasks have read, unless this checkpoint or an earlier one has reported it.

    Once an input differs, a relaunch computes all later names again. So a file that has changed since, as
    a feed does, is left out: a cache of it is stale in an unbroken run too.
    """
    paths = set[str]()
    while _may_be_cached and _may_be_cached[-1][0] > checkpoint:
        paths |= _may_be_cached.pop()[1]
    _may_be_cached.extend([(checkpoint, paths)] * bool(paths) + [(math.inf, set())])
    return {it for it in paths if _plain_reads[it].is_untouched_at(it)}


def report(client: Client, has_exit_work: bool) -> None:
    global _receipt
    if client.has_unfinished_children():
        _effects.add(runs.CHILD)
    if has_exit_work:
        _effects.add(runs.EXIT_WORK + client.worker_id)
    _touched.update(NativeFiles.note_writes(True))
    _read.update(NativeFiles.note_reads(True), _take_cached())
    if NativeFiles.count_connections() != _connections:
        _effects.add(runs.ELSEWHERE)
    if not (_written or _touched or _removed or _read or _effects):
        return
    kinds = {it: READ for it in _newer_files(_read, _run_began) if it not in _databases}
    kinds |= {it: CONTAINER if it in _databases else UPDATED for it in _newer_files(_touched, _began)}
    kinds |= _written
    states: dict[str, FileState | None] = dict.fromkeys(filter(_is_an_output, _removed.copy()))
    for path in filter(_is_an_output, kinds):
        if state := state_of(path, kinds[path], _old_sizes.get(path, 0)):
            states[path] = state
    if (answer := _send(client, states, sorted(_effects))) and has_exit_work:
        _receipt = answer[1], f"{answer[2]}/{client.worker_id}"


def _send(client: Client, states: Mapping[str, FileState | None], effects: list[str]) -> runs.Answer | None:
    global _run_began
    files = [(path, folders.identity(os.path.dirname(path)), it) for path, it in states.items()]
    answer = None
    for at in range(0, len(files) or bool(effects), _FILES_PER_QUESTION):
        some = files[at : at + _FILES_PER_QUESTION]
        answer = questions.ask(client, "outputs", checkpoint, some, effects) or answer
    _run_began = answer[0] if answer else _run_began
    return answer


def write_receipt() -> None:
    """The worker's exit work is done. It tells the storage, since the driver may have died."""
    if _receipt is not None:
        # Whatever the storage's client raises, the worker's names are only computed again.
        with contextlib.suppress(Exception):
            from tenure._storage import open_address

            if (storage := open_address(_receipt[0])).names(_receipt[1].partition("/")[0]):
                storage.write(_receipt[1], b"")


def _newer_files(paths: set[str], since: float) -> Iterator[str]:
    for path in paths.copy():
        with contextlib.suppress(OSError, ValueError):  # It has gone, or was no path.
            if not path.endswith((".py", ".so")) and _is_an_output(os.path.abspath(path)):
                status = os.stat(path)
                if stat.S_ISREG(status.st_mode) and status.st_ctime >= since:
                    yield os.path.realpath(path)


@functools.cache
def _watch() -> None:
    writes.watch_all(_note_change, tells_appends=True)
    add_audit_hook([*commands.EVENTS, "socket.connect", "socket.sendto", "http.client.send"], _note_event)
    runs.note_effect = _effects.add


def _note_change(path: str, event: str) -> None:
    if not checkpoint or not _is_the_tasks_doing():
        return
    is_new_here = path not in _written and path not in _touched
    if event in ("os.remove", "os.rename") and is_new_here and os.path.isfile(path):
        _removed.add(path)
    if event in _KINDS and _written.get(path) != WRITTEN:
        _written[path] = _KINDS[event]
        if event == "append" and path not in _old_sizes:
            _old_sizes[path] = before.size if (before := state_of(path, UPDATED)) else 0
    elif event == "update":
        _touched.add(path)


def _note_event(event: str, args: tuple[Any, ...]) -> None:
    """A command may read or write the files that it names."""
    if checkpoint and _is_the_tasks_doing():
        _effects.add(runs.ELSEWHERE)
        for word in commands.words_of(event, args) if event in commands.EVENTS else ():
            with contextlib.suppress(OSError, ValueError):
                _touched.add(path := os.path.realpath(word))
                _read.add(path)


def _note_reading(_event: str, args: tuple[Any, ...]) -> None:
    """The plain tasks that save values must not wait for the driver."""
    is_read = isinstance(args[0], str | bytes | os.PathLike) and not args[2] & os.O_ACCMODE
    if is_read and (checkpoint or not _is_called_from("tenure._storage.")):
        _read.add(os.fsdecode(args[0]))


def _note_database(_event: str, args: tuple[Any, ...]) -> None:
    with contextlib.suppress(OSError, TypeError, ValueError):  # The call itself will say what is wrong.
        _databases.add(path := os.path.realpath(os.fsdecode(args[0]).removeprefix("file:").partition("?")[0]))
        _touched.add(path)


def _is_the_tasks_doing() -> bool:
    return not _is_called_from("logging.", "tenure._storage.") and not threads.is_importing(sys._getframe())


def _is_called_from(*packages: str) -> bool:
    frames = traceback.walk_stack(sys._getframe())
    return any(f"{it.f_globals.get('__name__')}.".startswith(packages) for it, _ in frames)


def _is_an_output(path: str) -> bool:
    is_anothers = path.startswith(("/dev/", "/proc/", "/sys/", *cache.roots())) or path.endswith(_OF_SQLITE)
    own_part = path.rpartition(_OF_SUBMITTED_SCRIPTS)[2]
    return not is_anothers and local.is_local(path) and not any(it in own_part for it in _NO_OUTPUTS)
