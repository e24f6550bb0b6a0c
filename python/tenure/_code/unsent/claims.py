"""The paths that a machine's workers are writing from Python, so that no task is blamed for another's files.

A claim is a shared lock on one byte of the root folder, which all of them have, at a hash of the path. So it
ends with its process, and leaves nothing on the disk. If it cannot be made, other tasks may see the file.
"""

import contextlib
import fcntl
import os
import struct

from tenure._native import checksum

_MOST_CLAIMS = 1000
"""The kernel looks through all the locks of a file for each new one."""
_FLOCK = struct.Struct("hhqqi4x")


class Claims:
    def __init__(self) -> None:
        self._folder, self._paths = -1, set[str]()

    def add(self, path: str) -> None:
        if path not in self._paths and len(self._paths) < _MOST_CLAIMS:
            self._paths.add(path)
            self._lock(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, path)

    def clear(self) -> None:
        if self._paths:
            self._paths.clear()
            self._lock(fcntl.F_OFD_SETLK, fcntl.F_UNLCK, None)

    def is_anothers(self, path: str) -> bool:
        """Whether any other `Claims` has it, in this process or in another."""
        return self._lock(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, path) != fcntl.F_UNLCK

    def _lock(self, command: int, kind: int, path: str | None) -> int:
        """No path means all of them. Returns the kind of lock that the kernel answers with."""
        span = (0, 0) if path is None else (int(checksum(os.fsencode(path))[:14], 16), 1)
        with contextlib.suppress(OSError):
            if self._folder < 0:
                self._folder = os.open("/", os.O_RDONLY)
            answer = fcntl.fcntl(self._folder, command, _FLOCK.pack(kind, os.SEEK_SET, *span, 0))
            return int(_FLOCK.unpack(answer)[0])
        return fcntl.F_UNLCK
