"""Keeps an attempt that is behind a cut from spoiling a file that another attempt of its task has finished.

An audit hook makes it wait for a lease first (`runner/lease_waits.rs` in the core). Nobody can see what a
subprocess will open, so starting one waits too. Native code raises no audit event, and is not held up.
"""

import os
import stat
from collections.abc import Callable
from typing import Any

from tenure._api.drafts import is_draft
from tenure._native import Worker, add_audit_hook

_STARTS = ("os.fork", "os.posix_spawn", "os.system", "subprocess.Popen")


def install(await_lease: Callable[[], None]) -> None:
    begun = _BegunFiles()

    def on_audit_event(event: str, args: tuple[Any, ...]) -> None:
        is_reopened = event == "open" and begun.note_open(args[0], args[2])
        if event in _STARTS or ((is_reopened or _destroys_data(event, args)) and not is_draft(args[0])):
            await_lease()

    add_audit_hook([*_STARTS, "open", "os.remove", "os.truncate"], on_audit_event)


class _BegunFiles:
    """The files that the running task has begun afresh. Another attempt will have written them whole.

    A file that a task only ever appends to, such as a log, is not among them.
    """

    def __init__(self) -> None:
        self._turn = 0
        self._paths: set[str | bytes] = set()

    def note_open(self, path: Any, flags: int) -> bool:
        """Returns whether the task is about to go on with one of them."""
        if not flags & (os.O_WRONLY | os.O_RDWR) or not isinstance(path, str | bytes | os.PathLike):
            return False
        if (turn := Worker.turn_of_thread()) is None or turn < self._turn:
            return False
        if turn > self._turn:
            self._turn, self._paths = turn, set()
        if flags & os.O_TRUNC:
            self._paths.add(os.fspath(path))
            return False
        return os.fspath(path) in self._paths


def _destroys_data(event: str, args: tuple[Any, ...]) -> bool:
    if event == "open" and (isinstance(args[0], int) or not args[2] & os.O_TRUNC):
        return False
    try:
        file = os.stat(args[0], dir_fd=args[1] if event == "os.remove" and args[1] >= 0 else None)
    except (OSError, TypeError, ValueError, OverflowError):
        return False
    return stat.S_ISREG(file.st_mode) and file.st_size > 0
