"""Saves the files that a script writes in its folder, or just above it. A link is never followed."""

import contextlib
import os
import stat
from pathlib import Path
from typing import NamedTuple

from tenure._code.parcels import with_folders
from tenure._storage import Storage


class _Stamp(NamedTuple):
    size: int
    inode: int
    modified_ns: int
    changed_ns: int


class WrittenFiles:
    def __init__(self, top: Path, folder: Path, storage: Storage) -> None:
        self._top, self.folder, self.storage = top, folder, storage
        self._as_sent = self._stamps()
        self.saved: dict[str, _Stamp] = {}

    def names(self) -> dict[str, _Stamp]:
        return {name: stamp for name, stamp in self._stamps().items() if stamp != self._as_sent.get(name)}

    def save(self, limit_bytes: float) -> dict[str, Exception]:
        """Saves as many as fit the limit, smallest first. Returns those that have failed."""
        written, failures = self.names(), {}
        gone = {it: set(with_folders(it)) for it in self.saved.keys() - written.keys()}
        for name, stamp in sorted(written.items(), key=lambda it: it[1].size):
            if (limit_bytes := limit_bytes - stamp.size) >= 0 and stamp != self.saved.get(name):
                try:
                    self._clear_the_way(name, gone)
                    with open(os.open(self.folder / name, os.O_RDONLY | os.O_NOFOLLOW), "rb") as file:
                        self.storage.upload(_stored(name), file)
                    self.saved[name] = stamp
                except Exception as error:
                    failures[name] = error
        return failures

    def _clear_the_way(self, name: str, gone: dict[str, set[str]]) -> None:
        """A file may have taken the place of a folder that was saved earlier, or a folder that of a file."""
        above = set(with_folders(name))
        for old in [old for old, paths in gone.items() if name in paths or old in above]:
            self.storage.remove(_stored(min(old, name, key=len)))
            del self.saved[old], gone[old]

    def drop(self, name: str) -> None:
        """Removes what was saved of a file while the script ran."""
        if self.saved.pop(name, None):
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
