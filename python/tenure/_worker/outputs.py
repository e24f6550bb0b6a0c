"""Tells the driver what a checkpoint's task has left outside its result, before that result counts.

A relaunch does not run a saved task, so it must know which files to look at. See `_resume/outputs.py`.
Logs, hidden folders, and what an import or tenure itself writes are left out.
"""

import contextlib
import functools
import os
import stat
import sys
import time
import traceback
from collections.abc import Iterator
from typing import Any

from tenure._api import runs
from tenure._code import cache, commands, folders, local, questions, writes
from tenure._code.file_states import APPENDED, CONTAINER, READ, UPDATED, WRITTEN, FileState, state_of
from tenure._native import Client, NativeFiles, add_audit_hook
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
_launch_began = 0.0
"""The driver says when, in its first answer. A file that is older is not the run's own work."""
_effects: set[str] = set()
_databases: set[str] = set()
"""Those that any task has opened, since a connection may outlast its task."""
_receipt: tuple[str, str] | None = None
"""The run's address, and the path there that tells a later launch that this worker's exit work was done."""


def begin(number: int) -> None:
    global checkpoint, _began, _connections
    _watch()
    NativeFiles.note_writes(bool(number))
    NativeFiles.note_reads(bool(number))
    checkpoint, _began, _connections = number, time.time() - _TICK_S, NativeFiles.count_connections()
    for table in _written, _old_sizes, _touched, _removed, _read, _effects:
        table.clear()


def report(client: Client, has_exit_work: bool) -> None:
    global _launch_began, _receipt
    if client.has_unfinished_children():
        _effects.add(runs.CHILD)
    if has_exit_work:
        _effects.add(runs.EXIT_WORK + client.worker_id)
    _touched.update(NativeFiles.note_writes(True))
    _read.update(NativeFiles.note_reads(True))
    if NativeFiles.count_connections() != _connections:
        _effects.add(runs.ELSEWHERE)
    if not (_written or _touched or _removed or _read or _effects):
        return
    kinds = {it: READ for it in _newer_files(_read, _launch_began) if it not in _databases}
    kinds |= {it: CONTAINER if it in _databases else UPDATED for it in _newer_files(_touched, _began)}
    kinds |= _written
    states: dict[str, FileState | None] = dict.fromkeys(filter(_is_an_output, _removed.copy()))
    for path in filter(_is_an_output, kinds):
        if state := state_of(path, kinds[path], _old_sizes.get(path, 0)):
            states[path] = state
    files = [(path, folders.identity(os.path.dirname(path)), it) for path, it in states.items()]
    for at in range(0, len(files) or bool(_effects), _FILES_PER_QUESTION):
        some = files[at : at + _FILES_PER_QUESTION]
        if answer := questions.ask(client, "outputs", checkpoint, some, sorted(_effects)):
            _launch_began, address, folder = answer
            _receipt = (address, f"{folder}/{client.worker_id}") if has_exit_work else _receipt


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
    add_audit_hook(["sqlite3.connect"], _note_database)
    add_audit_hook(["open"], _note_reading)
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
    if checkpoint and isinstance(args[0], str | bytes | os.PathLike) and not args[2] & os.O_ACCMODE:
        _read.add(os.fsdecode(args[0]))


def _note_database(_event: str, args: tuple[Any, ...]) -> None:
    with contextlib.suppress(OSError, TypeError, ValueError):  # The call itself will say what is wrong.
        _databases.add(path := os.path.realpath(os.fsdecode(args[0]).removeprefix("file:").partition("?")[0]))
        _touched.add(path)


def _is_the_tasks_doing() -> bool:
    modules = (str(it.f_globals.get("__name__")) for it, _ in traceback.walk_stack(sys._getframe()))
    is_anothers = any(f"{it}.".startswith(("logging.", "tenure._storage.")) for it in modules)
    return not is_anothers and not threads.is_importing(sys._getframe())


def _is_an_output(path: str) -> bool:
    is_anothers = path.startswith(("/dev/", "/proc/", "/sys/", *cache.roots())) or path.endswith(_OF_SQLITE)
    own_part = path.rpartition(_OF_SUBMITTED_SCRIPTS)[2]
    return not is_anothers and local.is_local(path) and not any(it in own_part for it in _NO_OUTPUTS)
