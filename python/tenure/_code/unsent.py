"""Data files that the driver has, and did not send. A task must not take them for files that do not exist.

One inside a package has a placeholder. For those elsewhere, an audit hook asks the driver whenever the job's
own code lists a folder that stands for one of the driver's, and raises if the driver would find more.
"""

import contextlib
import errno
import fcntl
import json
import os
import sys
import time
from collections.abc import Iterable, Iterator
from itertools import islice
from types import FrameType
from typing import Any

from tenure._code import folders, local
from tenure._native import Client

PLACEHOLDER = "/proc/self/clear_refs" if os.path.exists("/proc/self/clear_refs") else "/proc/self/mem"
"""What a placeholder links to: a regular file that not even root can read or map. Writing data fails too."""

LISTING_PREFIX = "listing/"

_LISTINGS = {"glob.glob/2", "os.listdir", "os.scandir", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}
_LISTERS = ("genericpath", "glob", "os", "pathlib")
"""The modules that list folders for their callers."""
_MOST_NAMES = 1000
_LOCK_WAIT_S = 5

_client: Client | None = None
_current: tuple[str, str] | None = None
"""The folder in which this worker started and the driver's, unless they are one."""
_others: list[str] = []
"""The driver's folders of code that this machine does not have."""
_modules: dict[str, str] = {}
"""The driver's location of a module, by the folder that has this worker's copy."""
_withheld: set[str] = set()
"""The base names of placeholders."""
_is_hooked = False


class UnsentDataError(RuntimeError):
    """It is no `OSError`, since `glob` and `os.walk` ignore those."""


def watch(client: Client, current: folders.Current | None, paths: list[tuple[str, str | None]]) -> None:
    """Takes the driver's directory, unless a copy of it was sent, and its import paths."""
    global _client, _current
    _client = client
    if current is not None and not folders.is_same(".", current[2]):
        with contextlib.suppress(OSError):
            _current = os.getcwd(), current[0]
        _others.append(current[0])
    _others.extend(path for path, it in paths if os.path.isabs(path) and it and not folders.is_same(path, it))
    if _others:
        _hook()


def note_module(folder: str, location: str) -> None:
    _modules[folder] = location
    _hook()


def is_placeholder(path: Any) -> bool:
    with contextlib.suppress(OSError):
        return os.fsdecode(os.readlink(path)) == PLACEHOLDER
    return False


def refuse_to_open(names: Iterable[str]) -> None:
    """Some readers would trust a placeholder's size, which is 0, and never try to read."""
    _withheld.update(map(os.path.basename, names))
    if _withheld:
        _hook()


def _hook() -> None:
    global _is_hooked
    if not _is_hooked:
        _is_hooked = True
        sys.addaudithook(_on_audit_event)


def _on_audit_event(event: str, args: tuple[Any, ...]) -> None:
    if event == "open":
        if _withheld and (path := _text(args[0])) and os.path.basename(path) in _withheld:
            _check_opening(path, args[2])
        elif _withheld and path and path.endswith("/clear_refs") and args[2] & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.ENXIO, "A file that was not sent links here", path)  # As after `resolve()`.
    elif event in _LISTINGS and _is_called_by_the_job(sys._getframe().f_back):
        _check_listing(*_pattern_of(event, args))


def _text(path: object) -> str | None:
    return os.fsdecode(path) if isinstance(path, str | bytes | os.PathLike) else None


def _check_opening(path: str, flags: int) -> None:
    """A task may write such a file anew, or add to it, as with a log. That needs none of the driver's."""
    if not is_placeholder(path):
        return
    if flags & os.O_TRUNC or (flags & os.O_APPEND and flags & os.O_ACCMODE == os.O_WRONLY):
        return _replace_with_empty_file(path)
    raise OSError(errno.ENXIO, "The file was not sent", os.path.abspath(path))


def _replace_with_empty_file(path: str) -> None:
    """Under a lock, or a second writer would replace what the first has written."""
    folder = os.open(os.path.dirname(path) or ".", os.O_DIRECTORY)
    try:
        with contextlib.suppress(OSError):  # Some network file systems cannot lock a folder.
            _lock(folder)
        if is_placeholder(path):
            os.close(os.open(empty := f"{path}.{os.urandom(8).hex()}", os.O_CREAT | os.O_WRONLY, 0o644))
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


def _is_called_by_the_job(frame: FrameType | None) -> bool:
    """Libraries look through `sys.path`, and a pattern's search lists more than what matches it."""
    if frame is not None and _is_lister(frame):
        if frame.f_code.co_name not in ("glob", "iglob", "iterdir", "rglob", "walk"):
            return False
        while frame is not None and _is_lister(frame):
            frame = frame.f_back
    if frame is None:
        return False
    name, file = str(frame.f_globals.get("__name__")), frame.f_code.co_filename
    return name == "__main__" or (not name.startswith("tenure") and file[:1] != "<" and local.is_local(file))


def _is_lister(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _LISTERS


def _pattern_of(event: str, args: tuple[Any, ...]) -> tuple[str | None, str]:
    """A folder, and a pattern within it."""
    if event == "glob.glob/2":
        pattern = os.fsdecode(args[0]) if args[1] else os.fsdecode(args[0]).replace("**", "*")
        parts = pattern.split("/")
        first = next((index for index, it in enumerate(parts) if set(it) & set("*?[")), len(parts) - 1)
        folder = os.path.join(_text(args[2]) or ".", "".join(f"{it}/" for it in parts[:first]))
        return None if args[3] is not None else folder, "/".join(parts[first:])
    if event.startswith("pathlib"):
        return _text(args[0]), f"**/{args[1]}" if event.endswith("rglob") else str(args[1])
    return "." if args[0] is None else _text(args[0]), "*"


def _check_listing(folder: str | None, pattern: str) -> None:
    if folder is None or _client is None or not _client.is_open:
        return
    if (drivers := _drivers_folder(folder, pattern)) is None:
        return
    for name in json.loads(_client.want(LISTING_PREFIX + json.dumps([drivers, pattern]))):
        if not os.path.lexists(os.path.join(folder, name)):
            raise UnsentDataError(
                f"This task lists {os.path.join(folder, pattern)}, where the driver would find "
                f"{os.path.join(drivers, name)}. That was not sent to {os.uname().nodename}, since only "
                "files inside a package travel with it. Send it with runtime_env['working_dir'], keep it on "
                "a shared file system, or give its content to the task."
            )


def _drivers_folder(folder: str, pattern: str) -> str | None:
    try:
        path, current = os.path.abspath(folder), os.getcwd()
    except OSError:
        return None
    for copy, location in _modules.items():
        if _is_within(path, os.path.dirname(copy)):
            inside = os.path.join(
                copy, os.path.basename(location)
            )  # A package is as it was when it was sent.
            is_sent = _is_within(os.path.join(path, pattern), inside)
            return None if is_sent else _moved(path, copy, os.path.dirname(location))
    if _current is not None and not os.path.isabs(folder) and current == _current[0]:
        return os.path.normpath(os.path.join(_current[1], folder))
    if _current is not None and path == _current[0]:
        return _current[1]
    if os.path.exists(path):  # An absolute path means this machine's folder, if it has one.
        return None
    if any(_is_within(path, each) for each in _others):
        return path
    return _moved(path, *_current) if _current is not None and _is_within(path, _current[0]) else None


def _is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(os.path.join(folder, ""))


def _moved(path: str, old: str, new: str) -> str:
    return os.path.normpath(os.path.join(new, os.path.relpath(path, old)))


def answer(key: str) -> bytes:
    """The driver's side: the first of the data files and folders that match."""
    with contextlib.suppress(Exception):
        return json.dumps(
            list(islice(_data_in(*json.loads(key.removeprefix(LISTING_PREFIX))), _MOST_NAMES))
        ).encode()
    return b"[]"


def _data_in(folder: str, pattern: str) -> Iterator[str]:
    import glob

    for name in glob.iglob(pattern, root_dir=folder, recursive=True):
        if "__pycache__" not in name and (pattern.endswith(".py") or not name.endswith(local.CODE_SUFFIXES)):
            yield name
