"""Package data that the script's own Python code has changed since the package was sent.

**A call carries the data as it was when the call was made**, so later calls see a change, and earlier recipes
do not. Each version has workers of its own, since a worker may have cached what it has read. Such a worker
has a private copy of the package. While it repeats an import, that is as the driver's own import found it.

Code never changes, and nor does a file that only another process or native code has written: `reloads` warns.
"""

import contextlib
import fcntl
import functools
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tenure._code import local, outputs, parcels, writes
from tenure._code.parcels import Archive, Revision
from tenure._code.unpacked import Revised
from tenure._native import checksum, file_checksum

_OF_FOLDERS = ("os.mkdir", "os.rmdir")
_NOT_DATA = (*local.CODE_SUFFIXES, ".pyc")


class Version(NamedTuple):
    earlier_imports: tuple[str, ...]
    """The modules that the driver imported before it."""
    revisions: dict[str, Revision]
    """By the digest of the parcel that each one changes."""


class History(NamedTuple):
    key: str
    versions: tuple[Version, ...]
    """The last is for tasks. The others are for imports."""


current: History | None = None
"""What this process's calls carry."""


# The driver's side


class _Package:
    def __init__(self, parts: dict[str, list[str]], archive: Archive) -> None:
        self.parts, self.sent, self.digest = parts, set(archive.names), archive.parcel.digest
        self.code = [path for path in archive.sources.values() if path.endswith(local.CODE_SUFFIXES)]
        self.folders = {os.path.realpath(it): part for part, paths in parts.items() for it in paths}
        self.linked = {
            os.path.realpath(it): name for name, it in archive.sources.items() if os.path.islink(it)
        }
        self.touched: set[str] = set()
        """The names of what the script has changed. A folder's covers all in it, unless it has a slash."""
        self.revision: Revision | None = None
        self.is_mentioned = False
        self._stamps: dict[str, object] = dict.fromkeys(parcels.folders_among(archive.sources))
        self._state: object = ({}, [], set())

    def name_of(self, path: str) -> str | None:
        inside = (part + path[len(it) :] for it, part in self.folders.items() if path.startswith(f"{it}/"))
        return next(inside, self.linked.get(path))

    def _is_touched(self, name: str) -> bool:
        is_within = not self.touched.isdisjoint(parcels.with_folders(name))
        return (is_within or name in self.touched) and not name.endswith(_NOT_DATA)

    def _list(self) -> tuple[dict[str, str], set[str]]:
        """Its files as they are now, and the names of those that git ignores."""
        files: dict[str, str] = {}
        ignored: set[str] = set()
        for part, paths in self.parts.items():
            files |= local.files_of(part, paths)
            ignored |= local.withheld_from(part, paths)
        return files, ignored

    def unsent_entry(self) -> str | None:
        """A data file that has been added or removed, and of which tasks know nothing."""
        if (stamps := {it: outputs.stamp_of(it) for it in self._stamps}) == self._stamps:
            return None
        self._stamps, (files, ignored) = stamps, self._list()
        added = (it for it in files if self.sent.isdisjoint(parcels.with_folders(it)))
        removed = self.sent - ignored - {it for name in files for it in parcels.with_folders(name)}
        names = (it for it in (*added, *removed) if not it.endswith((*_NOT_DATA, "/")))
        return next((it for it in names if not self._is_touched(it)), None)

    def revise(self, limit_bytes: int) -> dict[str, str]:
        """Returns the checksums of the files that it has packed, by their paths."""
        files, ignored = self._list()
        emptied = {f"{os.path.dirname(it.rstrip('/'))}/" for it in self.touched}
        changed = {name: it for name, it in files.items() if self._is_touched(name) or name in emptied}
        removed = sorted(filter(self._is_touched, self.sent - files.keys() - ignored))
        withheld = set(filter(self._is_touched, ignored - self.sent))
        while parcels.exceeds(changed, limit_bytes):  # A task that reads it gets an error.
            withheld.add(largest := max(changed, key=lambda it: os.path.getsize(changed[it])))
            del changed[largest]
        checksums = {it: file_checksum(it) or "" for it in changed.values() if not it.endswith("/")}
        stamps = {it: (content, os.stat(it).st_mtime_ns) for it, content in checksums.items()}
        if (state := (stamps, removed, withheld)) != self._state:
            self.revision, self._state = Revision(Archive.of_files(changed, withheld).data, removed), state
        return checksums


class Revisions:
    def __init__(self, limit_bytes: int, note_sent: Callable[[dict[str, str]], None]) -> None:
        self._limit_bytes, self._note_sent = limit_bytes, note_sent
        self._packages: list[_Package] = []
        self._lock, self._process = threading.RLock(), os.getpid()
        self._pending: dict[str, tuple[_Package, str]] = {}
        """By their real paths, the files that have been changed since the last version, with their names."""
        self._is_looked_at = True
        """Whether a call has followed the last of them, and so has sent it or has warned of it."""
        self._open: dict[str, int] = {}
        """Those of them that were still being written, with their descriptors."""
        self._imported: dict[str, object] = {}
        """The record of each module as the first of them was changed."""
        self._filled: list[tuple[Any, int]] = []
        """The caches that had entries then, each with how often it had been cleared."""
        self._versions: list[tuple[dict[str, object], dict[str, Revision]]] = []

    def watch(self, parts: dict[str, list[str]], archive: Archive) -> None:
        global _watching
        if any(os.path.isdir(it) for paths in parts.values() for it in paths):
            self._packages.append(_Package(parts, archive))
            _watching = self
            _watch_writes()

    def stop(self) -> None:
        global _watching, current
        if _watching is self:
            _watching = current = None

    def before_change(self, path: str, event: str) -> None:
        if os.getpid() != self._process or path.endswith(_NOT_DATA) or "/__pycache__" in path:
            return
        for package in self._packages:
            if (name := package.name_of(path)) is None:
                continue
            is_of_a_folder = event in _OF_FOLDERS or (event not in writes.OF_ENTRIES and os.path.isdir(path))
            with self._lock:
                if self._pending and self._imported != _imports():  # Those imports have seen what is pending.
                    self.update()
                if self._pending.keys() <= self._open.keys():
                    self._imported, self._filled = _imports(), _filled_caches()
                self._pending[path] = package, name + "/" * is_of_a_folder
                self._open.pop(path, None)
                self._is_looked_at = False

    def has_news(self) -> bool:
        """Every submission asks."""
        return not self._is_looked_at or self._can_send()

    def _can_send(self) -> bool:
        if not self._pending or self._is_cached():
            return False
        return any(_path_of(self._open.get(path, -1)) != path for path in self._pending.copy())

    def _is_cached(self) -> bool:
        """A cache may have what the old file gave. A worker fills its own, so it needs the old file too."""
        from tenure import _caches  # That module needs this one.

        return any(_caches.times_cleared(it) == count for it, count in self._filled)

    def update(self) -> None:
        global current
        with self._lock:
            if self._can_send():
                with contextlib.suppress(
                    OSError, ValueError
                ):  # A file is being changed. The next call tries again.
                    self._add_version()
            if not self._versions:
                return
            now = _imports()  # A module that has been reloaded has read its data again.
            versions = tuple(
                Version(
                    tuple(sorted(name for name, it in imported.items() if now.get(name) is it)), revisions
                )
                for imported, revisions in self._versions
            )
            if current is None or current.versions != versions:
                current = History(checksum(repr([_summary(it) for it in versions]).encode()), versions)

    def warnings(self) -> Iterator[str]:
        self._is_looked_at = True
        for package in self._packages:
            with contextlib.suppress(OSError):  # Its folder has gone.
                if not package.is_mentioned and (name := package.unsent_entry()) is not None:
                    package.is_mentioned = True
                    yield (
                        f"A package has changed since it was sent, and tasks do not know that {name} has "
                        "been added or removed. Call tenure.shutdown() and tenure.init() to send it again."
                    )

    def _add_version(self) -> None:
        self._open = {path: it for path, it in _being_written().items() if path in self._pending}
        if any(self._pending[path][1] in self._pending[path][0].touched for path in self._open):
            return  # Half of it would be packed with the rest.
        done = {path: it for path, it in self._pending.items() if path not in self._open}
        for package, name in done.values():
            package.touched.add(name)
        for package in {package for package, _ in done.values()}:
            if all(
                map(os.path.exists, package.code)
            ):  # Or the checkout has been removed, which a job outlasts.
                self._note_sent(package.revise(self._limit_bytes))
        revisions = {it.digest: it.revision for it in self._packages if it.revision is not None}
        if revisions != (self._versions[-1][1] if self._versions else {}):
            is_unseen = bool(self._versions) and self._versions[-1][0] == self._imported
            self._versions[len(self._versions) - is_unseen :] = [(self._imported, revisions)]
        for path in done:
            del self._pending[path]


_watching: Revisions | None = None


@functools.cache
def _watch_writes() -> None:
    writes.watch_all(lambda path, event: _watching.before_change(path, event) if _watching else None)


def _summary(version: Version) -> object:
    return version.earlier_imports, [
        (key, checksum(it.archive), it.removed) for key, it in version.revisions.items()
    ]


def _imports() -> dict[str, object]:
    from tenure import _modules  # That module needs this one.

    return dict(_modules.records)


def _filled_caches() -> list[tuple[Any, int]]:
    from tenure import _caches  # That module needs this one.

    return [(it, _caches.times_cleared(it)) for it in _caches.filled()]


def _path_of(descriptor: int) -> str | None:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/self/fd/{descriptor}")
    return None


def _being_written() -> dict[str, int]:
    found = {}
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It has been closed.
            if fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                found[_path_of(number) or ""] = number
    return found


# The worker's side

on_entering: list[Callable[[], None]] = []
copies: dict[str, Revised] = {}
"""By the digests of their parcels."""
_shown: list[dict[str, Revision]] = []
"""The revisions for tasks, and then those for each import that is under way."""


def enter(history: History) -> None:
    """It comes first in a function's pickle. A worker serves one version, so only its first task has work."""
    global current
    if current is None:
        current = history
        _shown.append(history.versions[-1].revisions)
        for action in on_entering:
            action()


def has_changed(digest: str) -> bool:
    return bool(_shown) and digest in _shown[0]


def show() -> None:
    for digest, copy in copies.items():
        copy.show(_shown[-1].get(digest))


@contextlib.contextmanager
def as_imported(module: str) -> Iterator[None]:
    if current is None or not _shown:
        yield
        return
    seen = [it.revisions for it in current.versions if module not in it.earlier_imports]
    _shown.append(revisions := seen[-1] if seen else {})
    try:
        show()
        yield
    finally:
        del _shown[max(at for at, it in enumerate(_shown) if it is revisions)]
        show()
