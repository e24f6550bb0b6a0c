"""What the running call has done so far: which caches it has looked in, and whether it has had an effect.

**A call that has had an effect is never repeated because of a refusal or a stale cache.** An effect is a
child task, a call to an actor, a new process, a message on a socket, or a write to a file other than a log or
a temporary file that the task removes. What imports, builders and initializers write is none, since every
worker repeats those. A call is a task, or one item of a batch. Where the record is in doubt, it has too much,
which can only lead to an error.
"""

import contextlib
import fcntl
import functools
import io
import os
import socket
import sys
import threading
from collections.abc import Callable
from typing import Any

from tenure._code import commands, writes
from tenure._interpreter import import_hooks
from tenure._native import NativeFiles, Signs, Worker, add_audit_hook, open_files
from tenure._values import classes

_Stamp = tuple[int, int, int]
"""A file's inode, size and time of modification."""

_EFFECT = object()
_SENDS = "socket.connect", "socket.sendto", "socket.sendmsg", "http.client.send", "smtplib.send"
_NEW_PROCESSES = *commands.EVENTS, "os.fork", "os.forkpty", "os.posix_spawn"
_MOST_STOPS = 4
"""A task's clean-up may have an effect too. But a loop that catches everything must get through."""

_of_call = set[object]()
_task_with_effect: int | None = None
_loading_task: int | None = None
"""These two are lineages, since a task on the fast path takes no step that could clear a flag."""
_stops_left = 0
_scratch: dict[str, int] = {}
"""The temporary files and folders that have not been removed, each with the task that has made it."""
_stamps = set[_Stamp]()
"""Of the files that were open for writing as the task began. They may be older, or lack some."""
_may_have_files = True

has_threads: Callable[[], bool] = bool
"""Whether the running task has started a thread, or a call in a pool, that has not finished."""


def begin_loading() -> None:
    """Until `start`, the task only checks, loads and builds. A fresh worker may repeat all of that."""
    global _loading_task
    _loading_task = None if classes.running is None else classes.running.lineage


def start() -> None:
    global _loading_task, _stamps, _may_have_files
    if _may_have_files:  # To list them is slow, and most jobs keep none open.
        _add_hooks()
        NativeFiles.watch_effects()
        _stamps = _written_files()
        _may_have_files = bool(_stamps)
    _loading_task = None
    NativeFiles.begin_task()


def _started_task() -> int | None:
    task = classes.running
    return task.lineage if task is not None and task.has_started and task.lineage != _loading_task else None


def begin_item() -> None:
    _of_call.clear()
    NativeFiles.begin_item()


def begin_when_checked(signs: Signs) -> None:
    """For calls between which only these signs are checked. The record is cleared only if they all hold."""
    _call_last(signs, _of_call.clear)  # These two are `begin_item`, without a frame of Python's.
    _call_last(signs, NativeFiles.begin_item)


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
    global _stops_left
    if not _stops_left and not _has_lasting_effect(in_any_item=True):
        _stops_left = _MOST_STOPS


def end_refusal() -> None:
    global _stops_left
    _stops_left = 0


def stop_if_refused() -> None:
    """Interrupts a refused task, which an `except Exception` does not catch.

    It does nothing beside the task's other threads: one could wait for ever for the one that was stopped, or
    have its effect after the task was handed back. Such a task goes on, and raises at its end.
    """
    global _stops_left
    is_due = _stops_left and _started_task() is not None
    if is_due and threading.current_thread() is threading.main_thread() and not has_threads():
        _stops_left -= 1
        raise KeyboardInterrupt("This worker has refused the task, and another is to run it.")


def note_effect() -> None:
    """Call it before the effect. It raises if that must not happen."""
    global _task_with_effect, _stops_left
    if (task := _started_task()) is not None:
        stop_if_refused()
        _of_call.add(_EFFECT)
        _task_with_effect, _stops_left = task, 0


def note_effect_of_task(*_: object) -> None:
    """As `note_effect`, unless an import or a log is the cause."""
    _note_unless_called_from()


def _note_unless_called_from(*packages: str) -> None:
    is_noted = _EFFECT in _of_call and _task_with_effect == _started_task()
    if not is_noted and writes.is_the_tasks_doing(*packages):
        note_effect()


def watch_effects() -> None:
    """Has `start` list the open files again, since a cache or a per-worker object may have gained one."""
    global _may_have_files
    _may_have_files = True


@functools.cache
def _add_hooks() -> None:
    writes.watch_all(_note_write)
    add_audit_hook([*_NEW_PROCESSES, *_SENDS], note_effect_of_task)
    add_audit_hook(["tempfile.mkstemp", "tempfile.mkdtemp"], _note_scratch)
    _watch_sends(socket.socket, "send", "sendall", "sendfile")
    import_hooks.after_import("ssl", lambda: _watch_sends(sys.modules["ssl"].SSLSocket, "send", "write"))


def _watch_sends(kind: type[socket.socket], *methods: str) -> None:
    """These raise no audit event. A pair with no names only joins two threads, as in an event loop."""

    def watched(send: Callable[..., object]) -> Callable[..., object]:
        @functools.wraps(send)
        def note_and_send(self: socket.socket, /, *args: Any, **kwargs: Any) -> object:
            if not _is_of_a_pair(self):
                note_effect_of_task()
            return send(self, *args, **kwargs)

        return note_and_send

    for name in methods:
        setattr(kind, name, watched(getattr(kind, name)))


def _is_of_a_pair(end: socket.socket) -> bool:
    try:
        return not end.getsockname() and not end.getpeername()
    except OSError:  # The send is about to fail too.
        return True


def _note_scratch(_: str, args: tuple[Any, ...]) -> None:
    path = os.path.realpath(os.fsdecode(args[0]))
    if (task := _started_task()) is not None and not _is_scratch(path) and writes.is_the_tasks_doing():
        for old in [it for it, maker in _scratch.copy().items() if maker != task]:
            _scratch.pop(old, None)
        _scratch[path] = task


def _is_scratch(path: str) -> bool:
    task = _started_task()
    while path and task is not None and _scratch.get(path) != task:
        path = path.rpartition("/")[0]
    return bool(path) and task is not None


def _note_write(path: str, event: str) -> None:
    if _scratch and _is_scratch(path):
        if event in ("os.remove", "os.rmdir"):
            _scratch.pop(path, None)
        return
    is_idle = event == "os.mkdir" and os.path.isdir(path)
    if not is_idle and "/__pycache__/" not in path and not _is_a_device(path):
        _note_unless_called_from("tempfile.")  # It tries out folders, and makes files with no name.


def _is_a_device(path: str) -> bool:
    return path.startswith("/dev/") and not path.startswith("/dev/shm/")


def has_had_effect(*, in_any_item: bool) -> bool:
    return _started_task() in _scratch.copy().values() or _has_lasting_effect(in_any_item=in_any_item)


def _has_lasting_effect(*, in_any_item: bool) -> bool:
    """It leaves out the task's temporary files, which the task may yet remove."""
    if (task := _started_task()) is None:
        return False
    is_noted = _task_with_effect == task if in_any_item else _EFFECT in _of_call
    if is_noted or NativeFiles.has_had_effect(in_any_item):
        return True
    for file in Worker.objects_of({*map(id, (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom))}):
        with contextlib.suppress(OSError, RuntimeError, ValueError):  # It is closed, or in use.
            file.flush() if file.seekable() else None
    return not {inode for inode, *_ in _written_files() - _stamps} <= _log_files()


def _written_files() -> set[_Stamp]:
    """Apart from the worker's own output, the store, and files that are temporary or have no name."""
    files = open_files()
    found, of_output = set(), {it[1] for it in files if it[0] in (1, 2)}
    for descriptor, inode, size, modified_ns in files:
        with contextlib.suppress(OSError):  # It has been closed.
            if inode not in of_output and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
                path = os.readlink(f"/proc/self/fd/{descriptor}")
                is_private = path.endswith((" (deleted)", "/tenure.spill")) or _is_scratch(path)
                if not is_private and not _is_a_device(path):
                    found.add((inode, size, modified_ns))
    return found


def _log_files() -> set[int]:
    found = set()
    for handler in [*getattr(sys.modules.get("logging"), "_handlerList", ())]:
        with contextlib.suppress(AttributeError, OSError, ValueError):  # It has no open file.
            found.add(os.fstat(handler().stream.fileno()).st_ino)
    return found
