"""What the running call has done so far: which caches it has looked in, and whether it has had an effect.

**A call that has had an effect is never repeated because of a stale cache.** An effect is a call to an actor,
a command, a message on a socket, or a write to a file other than a log. A call is a task, or
one item of a batch. Where the record is in doubt, it has too much, which can only lead to an error.
"""

import contextlib
import fcntl
import functools
import io
import os
import sys
from collections.abc import Callable

from tenure._code import commands, writes
from tenure._native import NativeFiles, Signs, Worker, add_audit_hook, open_files

_Stamp = tuple[int, int, int]
"""A file's inode, size and time of modification."""

_EFFECT, _ACTOR = object(), object()
_SENDS = "socket.connect", "socket.sendto", "socket.sendmsg", "http.client.send", "smtplib.send"

_of_call = set[object]()
_of_task = set[object]()
_connection_count = 0
_stamps = set[_Stamp]()
"""Of the files that were open for writing as the task began. They may be older, or lack some."""
_may_have_files = True


def begin_task() -> None:
    global _connection_count, _stamps, _may_have_files
    if _may_have_files:  # To list them is slow, and most jobs keep none open.
        _stamps = _written_files()
        _may_have_files = bool(_stamps)
    _connection_count = NativeFiles.count_connections()
    _of_task.clear()
    _of_call.clear()


begin_item = _of_call.clear


def begin_when_checked(signs: Signs, *, is_task: bool) -> None:
    """For calls between which only these signs are checked. The record is cleared only if they all hold."""
    for record in (_of_call, _of_task) if is_task else (_of_call,):
        _call_last(signs, record.clear)


def note_look_ups(inputs: Signs, cache: object) -> None:
    """For this look-up, and for each later one at which the signs hold."""
    _of_call.add(cache)
    _call_last(inputs, functools.partial(_of_call.add, cache))


def _call_last(signs: Signs, function: Callable[[], None]) -> None:
    (last := Signs()).add_call(None, function)
    signs.include(last)


def caches_looked_in() -> set[object]:
    return _of_call - {_EFFECT}


def note_call_to_an_actor() -> None:
    _note_effect()
    _of_task.add(_ACTOR)


def has_called_an_actor() -> bool:
    """Such a task is not repeated for any refusal, since it may have taken an item from a queue, say."""
    return _ACTOR in _of_task


def _note_effect(*_: object) -> None:
    _of_call.add(_EFFECT)
    _of_task.add(_EFFECT)


def watch_effects() -> None:
    """No call can find an earlier one's entry until a cache has been filled, so this can wait until then."""
    global _may_have_files
    _may_have_files = True
    _add_hooks()


@functools.cache
def _add_hooks() -> None:
    def note_write(path: str, _: str) -> None:
        if "/__pycache__/" not in path and not path.startswith("/dev/"):
            _note_effect()

    writes.watch_all(note_write)
    add_audit_hook([*commands.EVENTS, *_SENDS], _note_effect)


def has_had_effect(*, in_any_item: bool) -> bool:
    if (
        _EFFECT in (_of_task if in_any_item else _of_call)
        or NativeFiles.count_connections() != _connection_count
    ):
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
