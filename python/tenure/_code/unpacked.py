"""A parcel's files on a node's disk, where a cleaner, a task or a bad disk may change them at any time.

**Each worker verifies every file before it uses the folder**, and puts back those that are wrong. The
manifest is on the disk too, and is verified against the checksum that the driver gave.
"""

import contextlib
import errno
import json
import os
import re
import threading
from collections.abc import Callable

from tenure._code import cache, local, parcels
from tenure._code.cache import Slot
from tenure._code.parcels import Manifest, Parcel
from tenure._code.unsent.placeholders import PLACEHOLDER
from tenure._native import Client, checksum, file_checksum

_LIBRARY = re.compile(r"\.so(\.\d+)*$")


class Unpacked:
    """A copy for one job, since its tasks may add files, which must last and which other jobs must not see.

    Jobs with the same parcel share its archive, so the node fetches it once.
    """

    def __init__(self, parcel: Parcel, client: Client, slot: Slot) -> None:
        self._parcel = parcel
        self._client = client
        self.slot = slot
        self._shared: Slot | None = None
        """That of the archive. A slot holds a descriptor for good, so it is made once."""
        self.folder = os.path.join(self.slot.path, "files")
        self._verified: dict[str, tuple[int, int, int]] = {}
        """The inode, size and change time that each file had when its content was last found right."""
        self.changed: set[str] = set()
        """The files that have not been right at all times since the caller last cleared this."""
        self.manifest = self._read_manifest() or self._fill()
        self.folders = {""}
        self._by_base_name: dict[str, list[str]] = {}
        for name in self.manifest:
            self._by_base_name.setdefault(os.path.basename(name), []).append(name)
            while (name := os.path.dirname(name)) not in self.folders:
                self.folders.add(name)
        self.unrunnable = self._find_unrunnable()
        """The programs and libraries, if this node has no place where they could run."""
        self.repair()
        self.changed.clear()

    def is_unchanged(self, base_names: set[str], has_stayed_in_memory: Callable[[str], bool]) -> bool:
        """Whether the files with these names, in whichever folder, have been right all along."""
        for name in (it for base_name in base_names for it in self._by_base_name.get(base_name, ())):
            is_right = self._is_right(name)
            is_read_anew = is_right and self._is_data(name) and not has_stayed_in_memory(self._path(name))
            if is_read_anew and file_checksum(self._path(name)) != self.manifest[name][0]:
                del self._verified[name]  # A bad disk changes no status.
                is_right = self._is_released(name)
            self.changed.update([] if is_right else [name])
        return not self.changed

    def repair(self) -> None:
        """Puts back what is wrong. It reads only the files whose status has changed."""
        self.slot.keep_in_place()
        if not self._damaged() and os.path.isdir(self._path("")):
            return
        with self.slot.filling():
            os.makedirs(self._path(""), exist_ok=True)
            if damaged := self._damaged():  # Another worker may have repaired them meanwhile.
                self._unpack(self._archive(), damaged)
        if damaged := self._damaged():
            raise OSError(f"{self.folder}/{min(damaged)} is wrong again as soon as it has been repaired.")

    def read(self, name: str) -> bytes:
        """A file's content, verified now. This finds damage that changed no status."""
        for _ in range(2):
            if checksum(content := self.slot.read(f"files/{name}")) == self.manifest[name][0]:
                return content
            self._verified.pop(name, None)
            self.repair()
        raise OSError(f"{self.folder}/{name} is wrong again as soon as it has been repaired.")

    def _is_data(self, name: str) -> bool:
        """Whether it is a plain file that must be as it was sent, and that `read` does not cover."""
        return name in self._verified and not name.endswith((".py", ".pyc")) and not self._is_released(name)

    def _is_released(self, name: str) -> bool:
        return False

    def _path(self, name: str) -> str:
        return f"{self.slot.by_descriptor}/files/{name}"

    def _find_unrunnable(self) -> set[str]:
        """Under `noexec` no program runs, and no library loads. Raises if another root may do."""
        if not cache.forbids_execution(self.slot.by_descriptor):
            return set()
        names = {
            name
            for name, (_, is_executable) in self.manifest.items()
            if _LIBRARY.search(name) or (is_executable and not name.endswith("/"))
        }
        if names and not cache.is_best_for_execution(self.slot.root):
            raise PermissionError(errno.EACCES, f"{self.slot.root} is mounted with noexec", min(names))
        return names

    def _archive(self) -> bytes:
        name = f"{self._parcel.digest}_archive"
        shared = self._shared = self._shared or Slot(self.slot.root, name, self._parcel.unpacked_bytes)
        with shared.filling():
            if parcels.digest_of(archive := shared.read("archive")) != self._parcel.digest:
                shared.write("archive", archive := self._parcel.fetch(self._client))
        return archive

    def _read_manifest(self) -> Manifest | None:
        data = self.slot.read("manifest")
        return json.loads(data) if checksum(data) == self._parcel.manifest_checksum else None

    def _fill(self) -> Manifest:
        with self.slot.filling():
            if (manifest := self._read_manifest()) is not None:
                return manifest
            self.slot.make_room()
            self.manifest, _ = parcels.describe(archive := self._archive())
            self._unpack(archive, self._damaged())
            self.slot.write("manifest", parcels.encode(self.manifest))
            return self.manifest

    def _unpack(self, archive: bytes, names: set[str]) -> None:
        times = parcels.times_in(archive)
        for name, content, is_executable in parcels.members(archive, names):
            if name.endswith("/"):
                os.makedirs(self._path(name), exist_ok=True)
                continue
            if os.path.isdir(self._path(name)):
                cache.remove(self._path(name))
            if content is None:
                self._make_link(name, PLACEHOLDER)
            else:
                self.slot.write(f"files/{name}", content, 0o755 if is_executable else 0o644, times.get(name))
        for name in names:
            if (target := self._target_of(name)) is not None:
                if not os.path.islink(self._path(name)):
                    cache.remove(self._path(name))
                self._make_link(name, target)
        for name in times.keys() - self.manifest.keys():  # These are folders.
            with contextlib.suppress(FileNotFoundError):  # A task has removed it.
                cache.set_time(self._path(name), times[name])

    def _target_of(self, name: str) -> str | None:
        entry = self.manifest[name][0]
        return entry.removeprefix(parcels.LINK) if entry.startswith(parcels.LINK) else None

    def _make_link(self, name: str, target: str) -> None:
        """In one step, or another worker would take the gap for damage."""
        os.makedirs(os.path.dirname(path := self._path(name)), exist_ok=True)
        os.symlink(target, link := f"{self.slot.by_descriptor}/link-{os.urandom(8).hex()}")
        os.replace(link, path)

    def _damaged(self) -> set[str]:
        damaged = {name for name in self.manifest if not self._is_right(name)}
        self.changed |= damaged
        return damaged

    def _is_right(self, name: str) -> bool:
        try:
            if (target := self._target_of(name)) is not None:
                return os.readlink(self._path(name)) == target
            status = os.stat(path := self._path(name))
        except OSError:
            return False
        if name.endswith("/"):
            return True
        if self.manifest[name][0] == parcels.WITHHELD:
            return os.path.isfile(path)  # A task may have written one of its own, which is an addition.
        stamp = status.st_ino, status.st_size, status.st_ctime_ns
        if (before := self._verified.get(name)) == stamp:
            return True
        if before is not None:  # Even if it is right now, since another worker may have repaired it.
            self.changed.add(name)
        if (file_checksum(path), bool(status.st_mode & 0o100)) != tuple(self.manifest[name]):
            return False
        self._verified[name] = stamp
        return True


class WorkingDir(Unpacked):
    """A copy whose files the job's tasks may also change.

    A file that a task changes is first *released*: a marker in the slot tells all the job's workers here that
    it is no longer to be verified.
    """

    def __init__(self, parcel: Parcel, client: Client, slot: Slot) -> None:
        self._seen_released: set[str] = set()
        self._unpacking_threads: set[int] = set()
        super().__init__(parcel, client, slot)

    def release(self, path: str, is_moved: bool) -> None:
        """A task is about to change this file or folder. Raises `PermissionError` if that is code."""
        if threading.get_ident() in self._unpacking_threads:
            return
        names = [name for name in (path, f"{path}/") if name in self.manifest]
        if is_moved and path in self.folders:
            names = [name for name in self.manifest if name.startswith(f"{path}/")]
        for name in names:
            if name.endswith(local.CODE_SUFFIXES):
                why = (
                    "A job's code cannot change. If tasks write it, leave it out with runtime_env['excludes']"
                )
                raise PermissionError(errno.EACCES, why, name)
        if not all(map(self._is_right, names)):  # Or the task would build on the damage.
            self.repair()
        for name in names:
            if not self._is_released(name):
                self.slot.write(self._marker(name), b"")

    def read(self, name: str) -> bytes:
        if not self._is_released(name):
            return super().read(name)
        with open(self._path(name), "rb") as file:
            return file.read()

    def _marker(self, name: str) -> str:
        return f"released/{checksum(os.fsencode(name))}"

    def _is_released(self, name: str) -> bool:
        return os.path.exists(os.path.join(self.slot.by_descriptor, self._marker(name)))

    def _is_right(self, name: str) -> bool:
        if name in self._seen_released and self._is_released(name):
            return True
        had_changed = name in self.changed
        is_right = super()._is_right(name)
        # The marker is written before the change, so it must be looked for after it.
        if (is_right and name not in self.changed) or not self._is_released(name):
            return is_right
        self._seen_released.add(name)
        if not had_changed:
            self.changed.discard(name)
        return True

    def _unpack(self, archive: bytes, names: set[str]) -> None:
        self._unpacking_threads.add(thread := threading.get_ident())
        try:
            super()._unpack(archive, names)
        finally:
            self._unpacking_threads.discard(thread)
