"""Each file of a package that git ignores is a link on a node, which nobody can read."""

import contextlib
import errno
import fcntl
import functools
import os
import posix
import stat
import sys
import time
from types import FrameType
from typing import Any, cast

from tenure._code import questions
from tenure._code.unsent import callers, places
from tenure._native import NativeFiles, take_no_more_tasks

_UNREADABLE = ("/sys/bus/clocksource/uevent", "/proc/self/clear_refs", "/proc/self/mem")
PLACEHOLDER = next(filter(os.path.exists, _UNREADABLE), _UNREADABLE[-1])
"""What a placeholder links to: a regular file that not even root can read or map. Writing data fails too.

The first is the best, since it cannot even be opened for reading, and its size is not 0.
"""
_LOCK_WAIT_S = 5
names: set[str] = set()
"""The base names of placeholders."""
replaced: set[str] = set()
"""The real paths of those that an earlier worker's task has written. They may lack what the driver's have."""
_PARTIAL = stat.S_ISVTX
"""This bit of its mode marks a file that tasks have only appended to, and that lacks the driver's rows."""


def is_placeholder(path: Any) -> bool:
    with contextlib.suppress(OSError):
        return os.fsdecode(os.readlink(path)) in _UNREADABLE
    return False


class Entries:
    def __init__(self, real: Any) -> None:
        self._real, self.close = real, real.close

    def __iter__(self) -> "Entries":
        return self

    __enter__ = __iter__

    def __exit__(self, *error: object) -> None:
        self.close()

    def __next__(self) -> object:
        entry = next(self._real)
        return _Entry(entry) if os.fsdecode(entry.name) in names and is_placeholder(entry.path) else entry


class _Entry:
    """That of a placeholder."""

    __class__ = os.DirEntry  # type: ignore[assignment]  # For `isinstance`.

    def __init__(self, real: Any) -> None:
        self._real = real

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_real"), name)

    def __fspath__(self) -> Any:
        return self._real.path

    def stat(self, *, follow_symlinks: bool = True) -> Any:
        status = status_for_the_job(self._real.path, sys._getframe().f_back)
        return status or self._real.stat(follow_symlinks=follow_symlinks)


def status_for_the_job(file: object, frame: FrameType | None) -> os.stat_result | None:
    """A placeholder has the size of the driver's file. It is no link, or `resolve` would follow it."""
    if not (path := places.text_of(file)) or os.path.basename(path) not in names or not is_placeholder(path):
        return None
    function, frame = callers.past_helpers(frame)
    if frame is not None and str(frame.f_globals.get("__name__")).startswith("tenure."):
        return None
    fields, others = cast(Any, os.stat(PLACEHOLDER).__reduce__()[1])
    if (
        function in ("getsize", "lstat", "stat")
        and (size := _drivers_size(os.path.abspath(path))) is not None
    ):
        fields = (*fields[: stat.ST_SIZE], size, *fields[stat.ST_SIZE + 1 :])
    return cast(os.stat_result, cast(Any, os.stat_result)(fields, others))


@functools.cache
def _drivers_size(path: str) -> Any:
    for copy, location in places.copies.items():
        if places.driver is not None and places.is_within(path, copy):
            return questions.ask(places.driver, "size", places.moved(path, copy, os.path.dirname(location)))
    return None


def located(path: str) -> str:
    """`realpath` would follow a placeholder, and raise if another thread replaced that meanwhile."""
    folder, name = os.path.split(path)
    return os.path.join(os.path.realpath(folder), name)


def check_opening(path: str, flags: int) -> None:
    """A task may write such a file anew, or add to it, as with a log. That needs none of the driver's."""
    if os.path.basename(path) not in names:
        if path.endswith("/clear_refs") and flags & os.O_ACCMODE == os.O_RDONLY:  # As after `resolve()`.
            raise OSError(errno.ENXIO, "A file that was not sent links here", path)
    elif is_placeholder(path) or _is_partial(path) or (replaced and located(path) in replaced):
        if not flags & os.O_TRUNC and not (flags & os.O_APPEND and flags & os.O_ACCMODE == os.O_WRONLY):
            if _is_partial(path) and _drivers_size(os.path.abspath(path)) == 0:
                return
            raise OSError(errno.ENXIO, "The file was not sent", os.path.abspath(path))
        _replace_with_empty_file(path)
        if flags & os.O_TRUNC:
            replaced.discard(located(path))
            os.chmod(path, 0o644)


def check_command(words: list[str]) -> None:
    """It would see the placeholder's size, and a shell may hide that a read has failed."""
    for path in (it for it in words if os.path.basename(it) in names and is_placeholder(it)):
        raise OSError(errno.ENXIO, "The file was not sent", os.path.abspath(path))


def check_native_code() -> None:
    """Raises if a library has asked the kernel about a placeholder. The first call starts the watch."""
    if measured := NativeFiles.measured_links_to(PLACEHOLDER):
        take_no_more_tasks()  # The library may have kept the answer.
        raise places.UnsentDataError(
            f"Native code has asked for the size or the kind of {measured[0]}, which was not sent, as "
            "happens to a file that git ignores. Stop ignoring it, or move it out of the package."
        )


def _is_partial(path: str) -> bool:
    with contextlib.suppress(OSError):
        return stat.S_ISREG(mode := posix.lstat(path).st_mode) and bool(mode & _PARTIAL)
    return False


def _replace_with_empty_file(path: str) -> None:
    """Under a lock, or a second writer would replace what the first has written."""
    folder = os.open(os.path.dirname(path) or ".", os.O_DIRECTORY)
    try:
        with contextlib.suppress(OSError):  # Some network file systems cannot lock a folder.
            _lock(folder)
        if is_placeholder(path):
            empty = f"{path}.{os.urandom(8).hex()}"
            os.close(os.open(empty, os.O_CREAT | os.O_WRONLY, 0o644 | _PARTIAL))
            os.replace(empty, path)
    finally:
        with contextlib.suppress(OSError):  # A child that was forked meanwhile would keep the lock.
            fcntl.flock(folder, fcntl.LOCK_UN)
        os.close(folder)


def _lock(folder: int) -> None:
    """It gives up, since the task's own code may hold that lock."""
    deadline = time.monotonic() + _LOCK_WAIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.001)
