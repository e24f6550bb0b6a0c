"""Keeps an attempt that is behind a cut from emptying a file which another attempt of its task has finished.

An audit hook makes it wait for a lease first (`runner/lease_waits.rs` in the core). Nobody can see what a
subprocess will open, so starting one waits too. Native code raises no audit event, and is not held up.
"""

import os
import stat
from collections.abc import Callable
from typing import Any

from tenure._native import add_audit_hook

_STARTS = ("os.fork", "os.posix_spawn", "os.system", "subprocess.Popen")


def install(await_lease: Callable[[], None]) -> None:
    def on_audit_event(event: str, args: tuple[Any, ...]) -> None:
        if event in _STARTS or _destroys_data(event, args):
            await_lease()

    add_audit_hook([*_STARTS, "open", "os.remove", "os.truncate"], on_audit_event)


def _destroys_data(event: str, args: tuple[Any, ...]) -> bool:
    if event == "open" and (isinstance(args[0], int) or not args[2] & os.O_TRUNC):
        return False
    try:
        file = os.stat(args[0], dir_fd=args[1] if event == "os.remove" and args[1] >= 0 else None)
    except (OSError, TypeError, ValueError, OverflowError):
        return False
    return stat.S_ISREG(file.st_mode) and file.st_size > 0
