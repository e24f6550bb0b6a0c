"""Finds the data that the driver has changed in its packages since they were sent.

Nodes keep the first version, which a rebuild needs. So each later call lists what has changed, and `unsent`
fails a task that reads any of it. The driver also warns.
"""

import contextlib
import os
import time
from collections.abc import Iterator

from tenure._code import local, outputs, parcels, rewrites
from tenure._code.parcels import Archive
from tenure._native import Signs, file_checksum

RESTART = "Call tenure.shutdown() and tenure.init() to run the new one."
_NOT_DATA = (*local.CODE_SUFFIXES, ".pyc", "/")
# After a look at the data files, the next waits this many times as long as that one took.
_REST_FACTOR = 20


class _Listing:
    """The names of a package's files, as it was sent."""

    def __init__(self, parts: dict[str, list[str]], archive: Archive) -> None:
        self._parts, self._sent = parts, set(archive.names)
        self.folders = {it for it in parcels.folders_among(archive.sources) if self._has(it)}
        self._stamps: dict[str, object] = dict.fromkeys(self.folders)

    def _has(self, folder: str) -> bool:
        return any(f"{folder}/".startswith(f"{it}/") for places in self._parts.values() for it in places)

    def difference(self) -> str | None:
        """A data file that has been added or removed. It looks only if a folder has changed."""
        if (stamps := {it: outputs.stamp_of(it) for it in self._stamps}) == self._stamps:
            return None
        self._stamps, parts = stamps, self._parts.items()
        files = [it for part in parts for it in local.files_of(*part)]
        ignored = {it for part in parts for it in local.withheld_from(*part)}
        added = (it for it in files if self._sent.isdisjoint(parcels.with_folders(it)))
        removed = self._sent - ignored - {it for name in files for it in parcels.with_folders(name)}
        return next((it for it in (*added, *removed) if not it.endswith(_NOT_DATA)), None)


class PackageData:
    def __init__(self) -> None:
        self.changed: set[str] = set()
        """The driver's paths. One that ends with a slash is a folder that may have gained or lost a name."""
        self._files: dict[str, tuple[str, str, object]] = {}
        """Each with its module, its checksum, and its status when it was last found as it was sent."""
        self._targets: dict[str, str] = {}
        """The files that are links, by their real paths."""
        self._folders_and_links: set[str] = set()
        self._listings: list[_Listing] = []
        """Of the packages whose lists of files have not been mentioned."""
        self._due = 0.0
        self._watcher: rewrites.Watcher | None = None
        self._must_poll = False
        """Whether the kernel has refused a watch or dropped events. Every call then looks at the files."""

    def stop(self) -> None:
        if self._watcher is not None:
            self._watcher.stop()

    def watch(self, module: str, parts: dict[str, list[str]], archive: Archive) -> None:
        if not any(os.path.isdir(it) for places in parts.values() for it in places):
            return
        self._listings.append(listing := _Listing(parts, archive))
        for name, path in archive.sources.items():
            if not path.endswith(_NOT_DATA):
                self._files[path] = module, archive.checksums[name], None
                if (real := os.path.realpath(path)) != path:
                    self._targets[real] = path
        self._watcher = self._watcher or rewrites.Watcher()
        for folder in {*listing.folders, *map(os.path.dirname, self._targets)}:
            self._must_poll |= not self._watcher.add(folder)
        for folder in listing.folders:
            with contextlib.suppress(OSError), os.scandir(folder) as entries:
                self._folders_and_links.update(it.path for it in entries if it.is_symlink() or it.is_dir())

    def is_any_written(self) -> bool:
        """Every submission asks. If so, the next `warnings` brings `changed` up to date."""
        count = len(self.changed)
        events = self._watcher.events() if self._watcher else ()
        self._must_poll |= self._watcher is not None and self._watcher.has_lost_events
        if self._must_poll and self._files:
            self._due = -1.0
        for path, is_renamed in events:
            path = self._targets.get(path, path)
            if path in self._files:
                self._files[path], self._due = (*self._files[path][:2], None), -1.0
            if is_renamed and not path.endswith((*_NOT_DATA, "__pycache__")):
                self.changed.add(os.path.dirname(path) + "/")
                self.changed.update({path} & self._folders_and_links)
        return self._due < 0 or len(self.changed) != count

    def note_signs(self, signs: Signs) -> None:
        for watcher in filter(None, signs.add_variables(vars(self), "_watcher")):
            watcher.note_signs(signs)
        if self._due < 0 or (self._must_poll and self._files):
            signs.spend()

    def warnings(self) -> Iterator[str]:
        self.is_any_written()
        yield from self._compare_listings()
        if (start := time.monotonic()) >= self._due:
            yield from self._compare_files()
            self._due = start + _REST_FACTOR * (time.monotonic() - start)

    def _compare_listings(self) -> Iterator[str]:
        for listing in self._listings.copy():
            name = None
            with contextlib.suppress(OSError):  # Its folder has gone.
                name = listing.difference()
            if name is not None:
                self._listings.remove(listing)
                self.changed.update(f"{it}/" for it in listing.folders)
                yield (
                    f"A package has changed since it was sent: {name} has been added or removed. A task that "
                    f"looks for it fails, unless its node shares that folder. {RESTART}"
                )

    def _compare_files(self) -> Iterator[str]:
        mentioned = set()
        for path, (module, checksum, status) in list(self._files.items()):
            if (now := _status(path)) == status and now is not None:
                continue
            self._files[path] = module, checksum, now
            if file_checksum(path) == checksum:
                continue
            del self._files[path]  # A file that keeps changing must not slow every call.
            self.changed.add(path)
            if now is not None and module not in mentioned:
                mentioned.add(module)
                yield (
                    f"{path} has changed since it was sent with the module {module}. A task that reads it "
                    f"fails, unless its node shares that folder. {RESTART}"
                )


def _status(path: str) -> object:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_ctime_ns
    return None
