"""Brings back to a worker which files its forked processes have changed, as those of a pool may.

They inherit its audit hooks. Each appends its notes to one file in memory.
"""

import contextlib
import fcntl
import json
import os
import tempfile
from typing import Any

from tenure._worker import open_files

is_a_child = False
_descriptor, _inode = -1, 0


def watch() -> None:
    os.register_at_fork(before=_before_fork, after_in_child=_after_fork_in_child)


def _before_fork() -> None:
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
