"""The files that a caller's import has written in native code or in a command.

No hook can stop a worker's import from emptying those, so the worker refuses the import beforehand. The
kernel counts what a thread writes to a disk, but does not say where. So the caller also looks at the files
that are left open, and at those that its command line, a command or the module's strings name. A known file
may be written again while nobody has changed it, and an unknown one never.
"""

import contextlib
import fcntl
import functools
import os
import re
import resource
import stat
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import PosixPath
from typing import Any, NamedTuple

from tenure._code import commands, folders, local, sender, writes
from tenure._inspection import modules
from tenure._native import add_audit_hook, open_files

_MOST_ARGUMENTS = 200
_LONGEST_PATH = 1024
_WAKE_BYTES = 8
"""A call such as `put` writes this much to an eventfd, to wake the driver's node."""
_OF_FILES = re.compile(r"(creat|(f|fre|p)?open|remove|rename|syscall|system|f?truncate|unlink)(at)?(2|64)?$")
"""The C library's functions that can destroy a file. No guard sees a call of one through `ctypes`."""

_Stamp = tuple[int, int, int] | None


class Written(NamedTuple):
    path: str | None
    """`None` if only the kernel's count shows that there is such a file."""
    folder: str | None = None
    """Its `folders.identity`."""
    stamp: _Stamp = None
    """As the import left it, or `None` if the import has kept it open."""

    def harm(self) -> str | None:
        """What a repeat of the import would do. Writing a file again loses nothing if it is unchanged."""
        if self.path is None:
            return "write a file in native code, as the caller's import did"
        is_shared = folders.is_same(os.path.dirname(self.path), self.folder)
        if is_shared and _stamp_of(self.path) not in (self.stamp, None):
            return f"write {self.path} in native code or a command, although that has changed since"
        return None


class Unguarded(NamedTuple):
    """What an import has done that no guard in a worker could stop."""

    files: tuple[Written, ...] = ()
    has_reached_out: bool = False
    """Whether it has run a command, used `ctypes` on files or connected to a server."""


class _Meter:
    """Runs while a module's own code does, and not during the imports that it makes."""

    def __init__(self) -> None:
        self._counts, self._open = _counts(), _open_files()
        self.is_explained = False
        """Whether Python has changed a file meanwhile."""

    def shows_a_native_write(self) -> bool:
        blocks, size, calls = (now - then for now, then in zip(_counts(), self._counts, strict=True))
        has_only_woken = sender.current is not None and size == _WAKE_BYTES * calls
        has_written = blocks > 0 and size > 0 and not has_only_woken
        return has_written and not self.is_explained and self._open <= _open_files()


def _counts() -> tuple[int, int, int]:
    """Blocks alone may be a file's metadata, and bytes alone may go to a pipe."""
    size, calls = (writes.io_count("thread-self", it) for it in (b"wchar", b"syscw"))
    return resource.getrusage(resource.RUSAGE_THREAD).ru_oublock, size, calls


class Observer:
    """Surrounds the caller's import of one of the job's modules."""

    def __init__(self, name: str) -> None:
        _watch()
        words = (it for word in getattr(sys, "argv", [])[1:][:_MOST_ARGUMENTS] for it in str(word).split("="))
        self.name, self.named, self.literals = name, _stamps_of(words), list[str]()
        self.of_python = set[str]()
        self.meter: _Meter | None = None
        self.has_reached_out = self._has_written = False
        self._began_ns, self._descriptors = time.time_ns(), _descriptors()

    def pause(self) -> None:
        self._has_written |= self.meter is not None and self.meter.shows_a_native_write()
        self.meter = None

    def finish(self) -> Unguarded:
        stamps = {path: new for path, old in self.named.items() if _is_rewritten(old, new := _stamp_of(path))}
        for path, stamp in _stamps_of(self._strings()).items():
            if path not in self.named and _is_newer(stamp, self._began_ns):
                stamps[path] = stamp
        opened = [it for _, it in _descriptors() - self._descriptors]
        stamps |= dict.fromkeys(filter(os.path.isfile, opened))
        paths = stamps.keys() - self.of_python
        files = [Written(it, folders.identity(os.path.dirname(it)), stamps[it]) for it in paths]
        return Unguarded(tuple(files or [Written(None)] * self._has_written), self.has_reached_out)

    def _strings(self) -> list[str]:
        """Those of the module and of the job's modules that it has. Each folder is joined to each literal."""
        values = [*modules.namespace_of(sys.modules.get(self.name)).copy().values()]
        own = _paths_among(values)
        namespaces = (
            it for it in map(modules.namespace_of, values) if modules.is_job(it.get("__name__", ""))
        )
        others = _paths_among(it for each in namespaces for it in each.copy().values())
        joined = [f"{it}/{name}" for it in filter(os.path.isdir, own + others) for name in self.literals]
        # Another module's file that has data may be a feed, which some other program writes all the time.
        return own + joined[:_MOST_ARGUMENTS] + [it for it in others if (_stamp_of(it) or (0, 1))[1] == 0]


class _Observed(threading.local):
    def __init__(self) -> None:
        self.imports: list[Observer] = []


_thread = _Observed()


@contextlib.contextmanager
def observing(name: str, found: dict[str, Unguarded]) -> Iterator[None]:
    _thread.imports.append(observer := Observer(name))
    try:
        yield
    finally:
        _thread.imports.pop().pause()
    if any(unguarded := observer.finish()):
        found[name] = unguarded


def pause_for_import(stack: contextlib.ExitStack) -> None:
    """An installed package may keep a cache up to date, and each of the job's modules has its own meter."""
    if _thread.imports and (outer := _thread.imports[-1]).meter is not None:
        outer.pause()
        stack.callback(lambda: setattr(outer, "meter", _Meter()))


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
    """Those that write a file from its start."""
    found = set()
    for number, *_ in open_files():
        with contextlib.suppress(OSError):  # It has been closed.
            if fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY:
                found.add((number, os.readlink(f"/proc/self/fd/{number}")))
    return found


def _open_files() -> set[_Stamp]:
    """A write to one of these, such as a log or a redirected output, explains the kernel's count."""
    return {it[1:] for it in open_files()}


@functools.cache
def _watch() -> None:
    def note(event: str, args: tuple[Any, ...]) -> None:
        if event == "sqlite3.connect":  # `databases` guards those.
            path = os.fsdecode(args[0]).removeprefix("file:").partition("?")[0]
            return note_change(os.path.realpath(path), event) if _thread.imports else None
        for each in _thread.imports:
            each.has_reached_out |= each.meter is not None
            if event in commands.EVENTS:
                each.named = _stamps_of(commands.words_of(event, args)) | each.named
        return None

    def note_start(event: str, args: tuple[Any, ...]) -> None:
        code = args[0]
        if not _thread.imports or getattr(code, "co_name", "") != "<module>":
            return
        if code.co_filename.startswith("/") and local.is_local(code.co_filename):
            observer = _thread.imports[-1]
            observer.named = _stamps_of(_paths_among(code.co_consts)) | observer.named
            observer.literals += (it for it in code.co_consts if type(it) is str and len(it) < _LONGEST_PATH)
            observer.meter = observer.meter or _Meter()

    def note_change(path: str, event: str) -> None:
        for each in _thread.imports:
            each.of_python.add(path)
            if each.meter is not None:
                each.meter.is_explained |= event in ("open", "update", "sqlite3.connect")

    add_audit_hook([*commands.EVENTS, "socket.connect", "sqlite3.connect"], note)
    add_audit_hook(
        ["ctypes.dlsym"], lambda event, args: note(event, args) if _OF_FILES.match(str(args[1])) else None
    )
    add_audit_hook(["exec"], note_start)
    writes.watch_all(note_change)
