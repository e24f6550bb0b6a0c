"""What the running call has done so far: which caches it has looked in, and whether it has had an effect.

**A call that has had an effect is never repeated because of a refusal or a stale cache.** An effect is a
child task, a call to an actor, a command, a message on a socket, or a write to a file other than a log. What
imports, builders and initializers write is none, since every worker repeats those. A call is a task, or one
item of a batch. Where the record is in doubt, it has too much, which can only lead to an error.
"""

import contextlib
import fcntl
import functools
import io
import os
import sys
from collections.abc import Callable

from tenure._code import commands, writes
from tenure._inspection import refusal
from tenure._native import NativeFiles, Signs, Worker, add_audit_hook, open_files
from tenure._values import classes

_Stamp = tuple[int, int, int]
"""A file's inode, size and time of modification."""

_EFFECT = object()
_SENDS = "socket.connect", "socket.sendto", "socket.sendmsg", "http.client.send", "smtplib.send"

_of_call = set[object]()
_task_with_effect: int | None = None
_loading_task: int | None = None
"""These two are lineages, since a task on the fast path takes no step that could clear a flag."""
_must_stop = False
_native_count = 0
_stamps = set[_Stamp]()
"""Of the files that were open for writing as the task began. They may be older, or lack some."""
_may_have_files = True


def begin_loading() -> None:
    """Until `start`, the task only checks, loads and builds. A fresh worker may repeat all of that."""
    global _loading_task
    _loading_task = None if classes.running is None else classes.running.lineage


def start() -> None:
    global _loading_task, _native_count, _stamps, _may_have_files
    if _may_have_files:  # To list them is slow, and most jobs keep none open.
        _add_hooks()
        _stamps = _written_files()
        _may_have_files = bool(_stamps)
    _loading_task, _native_count = None, NativeFiles.count_effects()


def _started_task() -> int | None:
    task = classes.running
    return task.lineage if task is not None and task.has_started and task.lineage != _loading_task else None


begin_item = _of_call.clear


def begin_when_checked(signs: Signs) -> None:
    """For calls between which only these signs are checked. The record is cleared only if they all hold."""
    _call_last(signs, _of_call.clear)


def note_look_ups(inputs: Signs, cache: object) -> None:
    """For this look-up, and for each later one at which the signs hold."""
    _of_call.add(cache)
    _call_last(inputs, functools.partial(_of_call.add, cache))


def _call_last(signs: Signs, function: Callable[[], None]) -> None:
    (last := Signs()).add_call(None, function)
    signs.include(last)


def caches_looked_in() -> set[object]:
    return _of_call - {_EFFECT}


def stop_before_effects() -> None:
    """The task has been refused where nothing can be raised. Only without an effect can it be run again."""
    global _must_stop
    _must_stop = _must_stop or not has_had_effect(in_any_item=True)


def end_refusal() -> None:
    global _must_stop
    _must_stop = False


def note_effect() -> None:
    """Call it before the effect. It raises if that must not happen."""
    global _task_with_effect
    if (task := _started_task()) is not None:
        if _must_stop:
            refusal.raise_if_refused()
        _of_call.add(_EFFECT)
        _task_with_effect = task


def watch_effects() -> None:
    """Has `start` list the open files again, since a cache or a per-worker object may have gained one."""
    global _may_have_files
    _may_have_files = True


@functools.cache
def _add_hooks() -> None:
    def note(*_: object) -> None:
        is_noted = _EFFECT in _of_call and _task_with_effect == _started_task()
        if not is_noted and writes.is_the_tasks_doing():
            note_effect()

    def note_write(path: str, event: str) -> None:
        is_idle = event == "os.mkdir" and os.path.isdir(path)
        if not is_idle and "/__pycache__/" not in path and not path.startswith("/dev/"):
            note()

    writes.watch_all(note_write)
    add_audit_hook([*commands.EVENTS, *_SENDS], note)


def has_had_effect(*, in_any_item: bool) -> bool:
    if (task := _started_task()) is None:
        return False
    is_noted = _task_with_effect == task if in_any_item else _EFFECT in _of_call
    if is_noted or NativeFiles.count_effects() != _native_count:
        return True
    for file in Worker.objects_of({*map(id, (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom))}):
        with contextlib.suppress(OSError, RuntimeError, ValueError):  # It is closed, or in use.
            file.flush() if file.seekable() else None
    return not {inode for inode, *_ in _written_files() - _stamps} <= _log_files()


def _written_files() -> set[_Stamp]:
    """Apart from the worker's own output and the store."""
    files = open_files()
    found, of_output = set(), {it[1] for it in files if it[0] in (1, 2)}
    for descriptor, inode, size, modified_ns in files:
        with contextlib.suppress(OSError):  # It has been closed.
            if inode not in of_output and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
                path = os.readlink(f"/proc/self/fd/{descriptor}").removesuffix(" (deleted)")
                if not path.startswith(("/memfd:", "/dev/")) and not path.endswith("/tenure.spill"):
                    found.add((inode, size, modified_ns))
    return found


def _log_files() -> set[int]:
    found = set()
    for handler in [*getattr(sys.modules.get("logging"), "_handlerList", ())]:
        with contextlib.suppress(AttributeError, OSError, ValueError):  # It has no open file.
            found.add(os.fstat(handler().stream.fileno()).st_ino)
    return found
