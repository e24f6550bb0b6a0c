"""Data files of packages that have changed in the driver since they were sent. Nodes keep the first version.

Each call carries those that had changed when it was made, and fails if it reads one. So an earlier call, and
its rebuild, go on as before. So does the import of a module that the driver had imported before the change.
"""

import contextlib
import os
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tenure._code import local, unsent
from tenure._code.parcels import Archive
from tenure._native import checksum, file_checksum


class Change(NamedTuple):
    imported_before: tuple[str, ...]
    reloaded_since: tuple[str, ...] = ()


Files = dict[str, Change]
"""By their names in the parcels. It is never changed in place."""

_IN_MODIFY_CLOSE_MOVE_CREATE_DELETE, _IN_ISDIR = 0xFCA, 0x40000000
_EVENT = struct.Struct("4xI4xI")
"""Its mask, and the length of the name that follows."""
# The kernel does not report every change, as on a network file system. So all files are also looked at
# regularly. The next look waits this many times as long as the last one took.
_REST_FACTOR = 100

watcher: "Watcher | None" = None
"""Only a driver that has sent data has one."""
of_the_task: Files = {}
refusals: list[str] = []
"""Those of the running task, which may have caught the error."""
_is_hooked = False


def current() -> Files:
    """For a call that is made now."""
    return of_the_task if (it := watcher) is None else it.look()


def group(files: Files) -> int:
    """After a reload, a call must avoid the workers that have imported the module already."""
    reloaded = sorted((name, it.reloaded_since) for name, it in files.items() if it.reloaded_since)
    return int(checksum(repr(reloaded).encode())[:16], 16) if reloaded else 0


# The driver's side


class _Sent(NamedTuple):
    path: str
    checksum: str
    size_bytes: int | None


class Watcher:
    def __init__(self) -> None:
        self._sent: dict[str, _Sent] = {}
        self._statuses: dict[str, object] = {}
        self._base_names: dict[bytes, list[str]] = {}
        self._folders: set[bytes] = set()
        self._files: Files = {}
        self._unmentioned: list[str] = []
        self._due, self._process, self._lock = 0.0, os.getpid(), threading.RLock()
        self._descriptor = -1
        with contextlib.suppress(ImportError, AttributeError):
            import ctypes

            self._libc = ctypes.CDLL(None)
            self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

    def stop(self) -> None:
        with self._lock if os.getpid() == self._process else contextlib.nullcontext():
            descriptor, self._descriptor = self._descriptor, -1
            if descriptor >= 0:
                os.close(descriptor)

    def add(self, archive: Archive) -> None:
        with self._lock:
            for name, path in data_of(archive):
                status = _status(path)
                self._sent[name] = _Sent(path, archive.checksums[name], status and status[0])
                for it in map(os.fsencode, {path, os.path.realpath(path)}):
                    self._base_names.setdefault(os.path.basename(it), []).append(name)
                    self._folders.add(os.path.dirname(it))
            self._due = 0.0

    def note_import(self, module: str, is_reload: bool) -> None:
        """Looks now, to know which imports came before a change."""
        if self.look() and is_reload and os.getpid() == self._process:
            with self._lock:
                self._files = self._files | {
                    name: Change(tuple(it for it in before if it != module), (*since, module))
                    for name, (before, since) in self._files.items()
                    if module in before
                }

    def look(self) -> Files:
        """Every call asks, so it takes one system call unless something has happened."""
        if os.getpid() == self._process:  # A forked child would take its parent's events.
            with self._lock:
                if self._descriptor >= 0:
                    self._read_events()
                if (start := time.monotonic()) >= self._due:
                    for folder in self._folders if self._descriptor >= 0 else ():  # One may be new.
                        self._libc.inotify_add_watch(
                            self._descriptor, folder, _IN_MODIFY_CLOSE_MOVE_CREATE_DELETE
                        )
                    for name, sent in list(self._sent.items()):
                        if self._statuses.get(name, ()) != _status(sent.path):
                            self._compare(name)
                    self._due = start + min(_REST_FACTOR * (time.monotonic() - start), 1.0)
        return self._files

    def _read_events(self) -> None:
        names: set[str] = set()
        try:
            while events := os.read(self._descriptor, 4096):
                at = 0
                while at < len(events):
                    mask, length = _EVENT.unpack_from(events, at)
                    at += _EVENT.size + length
                    names.update(self._base_names.get(events[at - length : at].rstrip(b"\0"), ()))
                    if mask & _IN_ISDIR or not length:  # A folder has changed, or events were lost.
                        self._due = 0.0
        except OSError:  # There are no more.
            pass
        for name in names:
            self._compare(name)

    def _compare(self, name: str) -> None:
        path, sent, size_bytes = self._sent[name]
        status = _status(path)
        if status is not None and status[0] == size_bytes and file_checksum(path) == sent:
            if name in self._files:
                self._files = {other: it for other, it in self._files.items() if other != name}
        elif name not in self._files:
            self._files = self._files | {name: Change(_local_modules())}
            self._unmentioned += [name] if status is not None else []
        self._statuses[name] = status

    def to_mention(self) -> dict[str, str]:
        """For each package, the path of a file that has newly changed."""
        files, names, self._unmentioned = self.look(), self._unmentioned, []
        return {name.partition("/")[0]: self._sent[name].path for name in names if name in files}


def data_of(archive: Archive) -> Iterator[tuple[str, str]]:
    return (it for it in archive.sources.items() if not it[1].endswith((*local.CODE_SUFFIXES, "/")))


def _local_modules() -> tuple[str, ...]:
    records = sys.modules["tenure._modules"].records  # That module needs this package.
    return tuple(sorted(it for it in records.copy() if it in sys.modules))


def _status(path: str) -> tuple[int, int, int] | None:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return status.st_size, status.st_ino, status.st_ctime_ns
    return None


# The worker's side


def expect(files: Files) -> None:
    global of_the_task, _is_hooked
    of_the_task = files
    if files and not _is_hooked:
        _is_hooked = True
        sys.addaudithook(_on_audit_event)


def run_with(files: Files, action: Callable[[], object]) -> None:
    before = of_the_task
    expect(files)
    try:
        action()
    finally:
        expect(before)


def _on_audit_event(event: str, args: tuple[Any, ...]) -> None:
    if event not in ("open", "sqlite3.connect") or not of_the_task:
        return
    if event == "open" and (args[2] & os.O_ACCMODE == os.O_WRONLY or args[2] & os.O_TRUNC):
        return
    if not isinstance(args[0], str | bytes | os.PathLike):
        return
    path = os.fsdecode(args[0])
    if event != "open" and path.startswith("file:"):
        path = path.removeprefix("file:").partition("?")[0]
    root = os.path.join(os.path.realpath(os.environ["TENURE_CODE_FOLDER"]), "")
    try:
        path = os.path.realpath(path)
    except (OSError, ValueError):
        return
    name = path.removeprefix(root).partition("/files/")[2] if path.startswith(root) else ""
    change = of_the_task.get(name)
    if change is not None and unsent.importing_module(sys._getframe()) not in change.imported_before:
        refusals.append(
            f"This task reads {name}, which has changed in the driver since it was sent with the module "
            f"{name.partition('/')[0]}. Nodes have only its first version. Give its content to the task, or "
            "call tenure.shutdown() and tenure.init()."
        )
        raise unsent.UnsentDataError(refusals[-1])
