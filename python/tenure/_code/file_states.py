"""How a task has left a file. A saved run stores this, so it is part of that format."""

import contextlib
import os
import stat
from typing import NamedTuple

from tenure._native import checksum

WRITTEN, APPENDED = "written", "appended"
UPDATED, CONTAINER = "updated", "container"
"""These two are never opened, since closing a file ends its process's locks on it.

The first was opened for an update, or written by native code or a command. The second is a folder or an
SQLite database, in which anybody may go on working.
"""

READ = "read"
"""The task has only read it. The driver puts in the checksum of the whole file."""

_END_BYTES = 1 << 16


class FileState(NamedTuple):
    kind: str
    size: int
    modified_ns: int
    end: str
    """The checksum of its last 64 KiB, if it has been read."""

    def may_replace(self, earlier: "FileState") -> bool:
        """Whether the file may have lost what it had then."""
        is_same = self.kind == WRITTEN and self.size == earlier.size <= _END_BYTES and self.end == earlier.end
        return self.kind in (WRITTEN, UPDATED) and not is_same

    def is_kept_at(self, path: str) -> bool:
        """Whether the file is still there. It may have grown."""
        with contextlib.suppress(OSError):
            if (status := os.stat(path)).st_size < self.size:
                return False
            is_open_ended = self.kind == CONTAINER or (self.kind == APPENDED and not self.size)
            if is_open_ended or (status.st_size, status.st_mtime_ns) == self[1:3]:
                return True
            # An equal end does not show that a large file which was written anew is the same.
            may_be_kept = self.size <= _END_BYTES or status.st_size > self.size
            return bool(self.end) and may_be_kept and _end_of(path, self.size) == self.end
        return False


def state_of(path: str, kind: str) -> FileState | None:
    """`None` if it has gone, or is a device."""
    with contextlib.suppress(OSError):
        if stat.S_ISDIR((status := os.stat(path)).st_mode):
            return FileState(CONTAINER, 0, 0, "")
        if stat.S_ISREG(status.st_mode):
            is_read = kind in (WRITTEN, APPENDED) and os.access(path, os.R_OK)
            return FileState(
                kind, status.st_size, status.st_mtime_ns, _end_of(path, status.st_size * is_read)
            )
    return None


def _end_of(path: str, size: int) -> str:
    if not size:
        return ""
    with open(path, "rb", 0) as file:
        return checksum(os.pread(file.fileno(), min(size, _END_BYTES), max(size - _END_BYTES, 0)))[:16]
