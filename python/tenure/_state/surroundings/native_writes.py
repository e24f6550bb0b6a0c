"""The files that a caller's import has written in native code or in a command.

No hook can stop a worker's import from emptying those, so the worker refuses the import beforehand. The
caller looks only at the files that are left open, and at those that are named by its command line, by a
command, or by the module's own strings.
"""

import contextlib
import fcntl
import functools
import os
import stat
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import PosixPath
from typing import Any, NamedTuple

from tenure._code import commands, folders, local, writes
from tenure._native import add_audit_hook
from tenure._state import modules

_MOST_ARGUMENTS = 200
_LONGEST_PATH = 1024

_Stamp = tuple[int, int, int] | None


class Written(NamedTuple):
    path: str
    folder: str | None
    """Its `folders.identity`."""
    stamp: _Stamp
    """As the import left it, or `None` if the import has kept it open."""

    def is_at_risk(self) -> bool:
        """Writing it again loses nothing if nobody has changed it since."""
        is_shared = folders.is_same(os.path.dirname(self.path), self.folder)
        return is_shared and _stamp_of(self.path) not in (self.stamp, None)


class _Observed(threading.local):
    def __init__(self) -> None:
        self.imports: list[tuple[dict[str, _Stamp], set[str]]] = []
        """For each that is under way, the named files as they were, and those that Python has changed."""


_thread = _Observed()


@contextlib.contextmanager
def observing(name: str, is_job: bool) -> Iterator[list[Written]]:
    """The list is filled as the import ends. Installed packages are not guarded, so theirs stays empty."""
    if not is_job:
        yield []
        return
    _watch()
    words = (it for word in getattr(sys, "argv", [])[1:][:_MOST_ARGUMENTS] for it in str(word).split("="))
    before, of_python, found = _stamps_of(words), set[str](), list[Written]()
    descriptors, began_ns = _descriptors(), time.time_ns()
    _thread.imports.append((before, of_python))
    try:
        yield found
    finally:
        _thread.imports.pop()
    stamps = {path: new for path, old in before.items() if _is_rewritten(old, new := _stamp_of(path))}
    named = _stamps_of(_paths_among(modules.namespace_of(sys.modules.get(name)).copy().values()))
    stamps |= {path: it for path, it in named.items() if path not in before and _is_newer(it, began_ns)}
    stamps |= dict.fromkeys(filter(None, map(_emptied_file, _descriptors() - descriptors)))
    for path in stamps.keys() - of_python:
        found.append(Written(path, folders.identity(os.path.dirname(path)), stamps[path]))


def _paths_among(values: Iterable[object]) -> list[str]:
    texts = (str(it) for it in values if type(it) is str or type(it) is PosixPath)
    paths = [it for it in texts if len(it) < _LONGEST_PATH and ("/" in it or "." in it) and "\n" not in it]
    return paths[:_MOST_ARGUMENTS]


def _is_newer(stamp: _Stamp, began_ns: int) -> bool:
    """A file from the future has the time of another machine's clock, which shows nothing."""
    return stamp is not None and began_ns < stamp[2] <= time.time_ns()


def _is_rewritten(old: _Stamp, new: _Stamp) -> bool:
    """One that has only grown may be a log, and another program's."""
    has_grown = old is not None and new is not None and old[0] == new[0] and 0 < old[1] < new[1]
    return new is not None and new != old and not has_grown


def _stamps_of(words: Iterable[str]) -> dict[str, _Stamp]:
    found = {}
    for word in words:
        with contextlib.suppress(OSError, ValueError):
            path = os.path.realpath(os.path.expanduser(word))
            found[path] = _stamp_of(path)
    return found


def _stamp_of(path: str) -> _Stamp:
    with contextlib.suppress(OSError, ValueError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return status.st_ino, status.st_size, status.st_mtime_ns
    return None


def _descriptors() -> set[tuple[int, str]]:
    found = set()
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):  # It has been closed.
            if fcntl.fcntl(int(number), fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY:
                found.add((int(number), os.readlink(f"/proc/self/fd/{number}")))
    return found


def _emptied_file(descriptor: tuple[int, str]) -> str | None:
    return descriptor[1] if os.path.isfile(descriptor[1]) else None


@functools.cache
def _watch() -> None:
    def note(event: str, args: tuple[Any, ...]) -> None:
        for before, of_python in _thread.imports:
            if event == "sqlite3.connect":  # `databases` guards those.
                of_python.add(os.path.realpath(os.fsdecode(args[0]).removeprefix("file:").partition("?")[0]))
            else:
                before.update(_stamps_of(commands.words_of(event, args)) | before)

    def note_literals(event: str, args: tuple[Any, ...]) -> None:
        code = args[0]
        if not _thread.imports or getattr(code, "co_name", "") != "<module>":
            return
        if code.co_filename.startswith("/") and local.is_local(code.co_filename):
            before = _thread.imports[-1][0]
            before.update(_stamps_of(_paths_among(code.co_consts)) | before)

    def note_change(path: str, event: str) -> None:
        for _, of_python in _thread.imports:
            of_python.add(path)

    add_audit_hook([*commands.EVENTS, "sqlite3.connect"], note)
    add_audit_hook(["exec"], note_literals)
    writes.watch_all(note_change)
