"""Brings back to a worker which files its Python processes have changed, as those of a pool may.

A forked one inherits its audit hooks, and one that `multiprocessing` or joblib spawns adds them as it starts.
Each appends its notes to one file in memory.
"""

import contextlib
import fcntl
import json
import os
import sys
import tempfile
from collections.abc import Callable
from typing import Any

from tenure._interpreter import import_hooks
from tenure._worker import open_files

is_a_child = False
_descriptor, _inode = -1, 0


def watch(add_hooks: Callable[[], None]) -> None:
    """`add_hooks` is pickled, for a spawned process to call."""

    def pass_on() -> None:
        """Each new process copies this configuration, and a spawned one is sent its pickle."""
        sys.modules["multiprocessing"].current_process()._config["tenure"] = _Link(add_hooks)

    os.register_at_fork(before=_open, after_in_child=_after_fork_in_child)
    import_hooks.after_import("multiprocessing", pass_on)


class _Link:
    def __init__(self, add_hooks: Callable[[], None]) -> None:
        self._add_hooks = add_hooks

    def __reduce__(self) -> tuple[Any, ...]:
        _open()
        return _join, (f"/proc/{os.getpid()}/fd/{_descriptor}", _inode, self._add_hooks)


def _join(path: str, inode: int, add_hooks: Callable[[], None]) -> _Link:
    """It runs in a spawned process."""
    global is_a_child, _descriptor, _inode
    with contextlib.suppress(OSError):  # Its parent has ended.
        if _descriptor < 0 and os.stat(path).st_ino == inode:
            is_a_child, _descriptor, _inode = True, os.open(path, os.O_WRONLY | os.O_APPEND), inode
            add_hooks()
    return _Link(add_hooks)


def _open() -> None:
    global _descriptor, _inode
    if not _is_open() and not is_a_child:
        with contextlib.suppress(OSError):
            with tempfile.TemporaryFile(dir="/dev/shm") as file:
                _descriptor = os.dup(file.fileno())
            _inode = os.fstat(_descriptor).st_ino
            fcntl.fcntl(_descriptor, fcntl.F_SETFL, os.O_APPEND)
            open_files.ignore(_descriptor)


def _after_fork_in_child() -> None:
    global is_a_child
    is_a_child = True


def _is_open() -> bool:
    """A process may have closed all its descriptors, and given this number to another file."""
    with contextlib.suppress(OSError):
        return _descriptor >= 0 and os.fstat(_descriptor).st_ino == _inode
    return False


def send(*note: object) -> None:
    if _is_open():
        with contextlib.suppress(OSError):
            os.write(_descriptor, json.dumps(note).encode() + b"\n")


def take() -> list[Any]:
    if not _is_open() or not (size := os.fstat(_descriptor).st_size):
        return []
    lines = os.pread(_descriptor, size, 0).split(b"\n")[:-1]
    os.ftruncate(_descriptor, 0)
    return list(map(json.loads, lines))
