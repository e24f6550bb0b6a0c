"""Saves the files that a script writes in its folder, or just above it. A link is never followed.

While the script runs, a file's size and times say whether to save it. Once it has ended, the contents do,
since a write through a mapping may change neither.
"""

import contextlib
import ctypes
import os
import stat
import weakref
from pathlib import Path
from typing import NamedTuple

from tenure._code.parcels import with_folders
from tenure._native import checksum, file_checksum
from tenure._storage import Storage

_MFD_CLOEXEC = 1


class _Stamp(NamedTuple):
    size: int
    inode: int
    modified_ns: int
    changed_ns: int


class WrittenFiles:
    def __init__(self, top: Path, folder: Path, storage: Storage) -> None:
        self._held = os.open(top.parent, os.O_PATH)  # So no later folder can have its inode.
        weakref.finalize(self, os.close, self._held)
        self._top, self.folder, self.storage = top, folder, storage
        self._as_sent = self._stamps()
        self.saved: dict[str, _Stamp | None] = {}
        """`None` stands for contents that are outdated, though the stamp is not."""
        self._checksums = {it: file_checksum(str(folder / it)) for it in self._as_sent}
        self._final: dict[str, _Stamp] | None = None

    def is_in_place(self) -> bool:
        """False once the node or a cleaner has removed the folder, even if the script has made it again."""
        with contextlib.suppress(OSError):
            return os.path.samestat(os.fstat(self._held), self._top.parent.stat())
        return False

    def settle(self) -> None:
        """The script has ended. What it has left is listed once, so a file that goes later is a failure."""
        for name in self._checksums.keys() & (stamps := self._stamps()).keys():
            seems_unchanged = stamps[name] in (self._as_sent.get(name), self.saved.get(name))
            if seems_unchanged and file_checksum(str(self.folder / name)) != self._checksums[name]:
                self._as_sent.pop(name, None)
                if name in self.saved:
                    self.saved[name] = None
        self._final = self.names()

    def names(self) -> dict[str, _Stamp]:
        if self._final is not None:
            return self._final
        return {name: stamp for name, stamp in self._stamps().items() if stamp != self._as_sent.get(name)}

    def save(self, limit_bytes: float) -> dict[str, Exception]:
        """Saves as many as fit the limit, smallest first, and drops the deleted. Returns the failures."""
        written, failures = self.names(), {}
        gone = {it: set(with_folders(it)) for it in self.saved.keys() - written.keys()}
        for name, stamp in sorted(written.items(), key=lambda it: it[1].size):
            if (limit_bytes := limit_bytes - stamp.size) >= 0 and stamp != self.saved.get(name):
                try:
                    self._clear_the_way(name, gone)
                    with open(os.open(self.folder / name, os.O_RDONLY | os.O_NOFOLLOW), "rb") as file:
                        if self._final is None:
                            self._save_early(name, file.read(stamp.size))
                        else:
                            self.storage.upload(_stored(name), file)
                    self.saved[name] = stamp
                except Exception as error:
                    failures[name] = error
        for name in gone if self.is_in_place() else ():
            self.drop(name)
        return failures

    def _save_early(self, name: str, data: bytes) -> None:
        """From a copy, so that the checksum is that of what was stored."""
        self._checksums[name] = None  # An upload that raises may still have been made.
        # A Python that was built against an old C library, as conda's is, has no `os.memfd_create`.
        with open(ctypes.CDLL(None).memfd_create(b"written-file", _MFD_CLOEXEC), "w+b") as copy:
            copy.write(data)
            copy.seek(0)
            self.storage.upload(_stored(name), copy)
        self._checksums[name] = checksum(data)

    def _clear_the_way(self, name: str, gone: dict[str, set[str]]) -> None:
        """A file may have taken the place of a folder that was saved earlier, or a folder that of a file."""
        above = set(with_folders(name))
        for old in [old for old, paths in gone.items() if name in paths or old in above]:
            self.storage.remove(_stored(min(old, name, key=len)))
            del self.saved[old], gone[old]

    def drop(self, name: str) -> None:
        """Removes what was saved of a file while the script ran."""
        if name in self.saved:
            del self.saved[name]
            with contextlib.suppress(OSError):
                self.storage.remove(_stored(name))

    def _stamps(self) -> dict[str, _Stamp]:
        found = {}
        for parent, _, names in os.walk(self._top):
            for path in (Path(parent, it) for it in names if os.path.basename(parent) != "__pycache__"):
                with contextlib.suppress(OSError):
                    if stat.S_ISREG((status := path.lstat()).st_mode):
                        stamp = _Stamp(status.st_size, status.st_ino, status.st_mtime_ns, status.st_ctime_ns)
                        found[os.path.relpath(path, self.folder)] = stamp
        return found


def _stored(name: str) -> str:
    return "/".join("_parent" if it == ".." else it for it in name.split("/"))
