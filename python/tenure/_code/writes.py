"""Sees which files this process changes, by an audit hook. So a task's own writes are not taken for damage.

Python raises its audit events before the system call, so a file is released before anybody sees it change.
Native code and subprocesses raise none. Their writes count as damage: see `write_activity` for the blame.
"""

import contextlib
import os
import resource
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any

from tenure._interpreter import import_hooks
from tenure._native import add_audit_hook, real_path

# For each event, the positions among its arguments of each path that it changes, and of that path's `dir_fd`.
_CHANGED_PATHS: dict[str, list[tuple[int, int | None]]] = {
    "open": [(0, None)],
    "os.chmod": [(0, 2)],
    "os.chown": [(0, 3)],
    "os.link": [(0, 2), (1, 3)],
    "os.mkdir": [(0, 2)],
    "os.remove": [(0, 1)],
    "os.rename": [(0, 2), (1, 3)],
    "os.rmdir": [(0, 1)],
    "os.symlink": [(1, 2)],
    "os.truncate": [(0, None)],
    "os.utime": [(0, 3)],
}
_OF_THE_LINK_ITSELF = ("os.remove", "os.rename", "os.symlink")
_WRITING_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_TRUNC


def watch(folder: str, before_change: Callable[[str, bool], None]) -> None:
    """Calls `before_change` with a relative path whenever Python code is about to change it in the folder.

    The second argument says whether it is being moved, which for a folder changes all that is inside.
    """
    prefix = os.path.join(os.path.realpath(folder), "")

    def on_change(path: str, event: str) -> None:
        if path.startswith(prefix) and event != "os.mkdir":
            before_change(path.removeprefix(prefix), event == "os.rename")

    watch_all(on_change)


def watch_all(before_change: Callable[[str, str], None], *, tells_appends: bool = False) -> None:
    """Calls `before_change` with a real path and the audit event, wherever that path is.

    The event is "update" for an `open` that may be only to read, as with "r+". With `tells_appends`, it is
    "append" or "update" for any `open` that keeps what the file has, even if there is none: another process
    may make it.
    """

    not_updating = os.O_TRUNC if tells_appends else os.O_TRUNC | os.O_APPEND | os.O_EXCL

    def on_audit_event(event: str, args: tuple[Any, ...]) -> None:
        for path, dir_fd in _CHANGED_PATHS[event] if event != "open" or args[2] & _WRITING_FLAGS else ():
            if real := _real_path(args[path], None if dir_fd is None else args[dir_fd], event):
                is_update = event == "open" and not args[2] & not_updating
                if is_update and (tells_appends or os.path.exists(real)):
                    before_change(real, "append" if args[2] & os.O_APPEND else "update")
                else:
                    before_change(real, event)

    add_audit_hook(list(_CHANGED_PATHS), on_audit_event)


def _real_path(path: Any, dir_fd: int | None, event: str) -> str:
    """Empty for a descriptor, whose file was released when it was opened, and for what is no valid path."""
    with contextlib.suppress(OSError, TypeError, ValueError):
        base = "" if dir_fd is None or dir_fd < 0 else f"/proc/self/fd/{dir_fd}"
        folder, name = os.path.split(whole := os.path.join(base, os.fsdecode(path)))
        if event in _OF_THE_LINK_ITSELF and os.path.islink(whole):
            return os.path.join(os.path.realpath(folder), name)
        return real_path(whole) or os.path.realpath(whole)
    return ""


def is_the_tasks_doing(*other_packages: str) -> bool:
    return not is_called_from(
        "logging.", "tenure._storage.", *other_packages
    ) and not import_hooks.is_importing(sys._getframe())


def is_called_from(*packages: str) -> bool:
    frames = traceback.walk_stack(sys._getframe())
    return any(f"{it.f_globals.get('__name__')}.".startswith(packages) for it, _ in frames)


def io_count(whose: str, counter: bytes) -> int:
    """One of the kernel's counts for "self" or "thread-self". If it cannot be read, it always grows."""
    with contextlib.suppress(OSError), open(f"/proc/{whose}/io", "rb", 0) as counters:
        return next(
            int(line.split()[1]) for line in counters.read(4096).splitlines() if line.startswith(counter)
        )
    return time.monotonic_ns()


def write_activity() -> object:
    """A value that stays equal for as long as this process writes to no file and runs no subprocess."""
    return io_count("self", b"syscw"), resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
