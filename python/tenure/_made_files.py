"""The files that one of the driver's imports has made, as it left them.

What has been put in one since is not the import's, so a worker that repeats the import must not lose it.
Native code cannot be kept from emptying the file. The worker then puts that back, and fails the import.
"""

import contextlib
import io
import os
import posix
import stat
import zlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tenure._code import folders

_END_BYTES = 64 << 10
_LARGEST_COPY_BYTES = 64 << 20


class Made(NamedTuple):
    path: str
    folder: str | None
    """Its `folders.identity`."""
    size: int
    checksum: int
    """Of both its ends."""
    is_native: bool
    """Python did not open it for writing."""

    def added_bytes(self) -> int | None:
        """`None` unless this machine has that very file, and it still begins as the import left it."""
        with contextlib.suppress(OSError):
            if os.path.isfile(self.path) and (added := os.path.getsize(self.path) - self.size) >= 0:
                is_shared = folders.is_same(os.path.dirname(self.path), self.folder)
                return added if is_shared and _checksum(self.path, self.size) == self.checksum else None
        return None


def among(paths: Iterable[str], since: float, opened_by_python: set[str]) -> Iterator[Made]:
    for path in paths:
        with contextlib.suppress(OSError, ValueError):
            if stat.S_ISREG((status := os.stat(path)).st_mode) and status.st_mtime >= since:
                real, size = os.path.realpath(path), status.st_size
                if not real.startswith(("/proc/", "/sys/")) and "/__pycache__/" not in real:
                    folder = folders.identity(os.path.dirname(real))
                    yield Made(real, folder, size, _checksum(real, size), real not in opened_by_python)


@contextlib.contextmanager
def keeping(module: str, files: Iterable[Made]) -> Iterator[None]:
    """Around a worker's import. It fails even so, since another process may have used the file meanwhile."""
    saved = {}
    for it in files:
        with contextlib.suppress(OSError):
            size, has_grown = os.path.getsize(it.path), bool(it.added_bytes())
            saved[it] = size, has_grown, _read(it.path, size) if size <= _LARGEST_COPY_BYTES else None
    try:
        yield
    finally:
        emptied = []
        for it, (size, has_grown, content) in saved.items():
            is_shorter = os.path.isfile(it.path) and os.path.getsize(it.path) < size
            if is_shorter if has_grown else it.added_bytes() == 0:
                emptied.append(it.path)
                if content is not None:
                    with open(posix.open(it.path, os.O_WRONLY | os.O_TRUNC), "wb") as file:
                        file.write(content)
        if emptied:
            raise ImportError(
                f"As a worker imported {module} again, native code or a subprocess emptied {emptied[0]}. "
                "What the job had put there may be lost. Write the file in a function, and not at import."
            )


def _checksum(path: str, size: int) -> int:
    count = min(size, _END_BYTES)
    with io.FileIO(path) as file:
        return zlib.crc32(os.pread(file.fileno(), count, 0) + os.pread(file.fileno(), count, size - count))


def _read(path: str, size: int) -> bytes:
    with io.BufferedReader(io.FileIO(path)) as file:
        return file.read(size)
