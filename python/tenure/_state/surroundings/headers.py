"""Writes the headers that the caller's imports have buffered, before a task can append a row.

A worker drops its own copy of such a header, so the caller's is the only one.
"""

import contextlib
import fcntl
import functools
import io
import os
import stat
import sys
from collections.abc import Iterator

from tenure._native import Worker

_seen: set[tuple[int, int]] = set()


@functools.lru_cache(maxsize=1)
def flush(_version_of_imports: int) -> None:
    """Python keeps no list of its files, and the search is slow. So it is made once for each empty log."""
    new = set(_empty_logs()) - _seen
    if not new:
        return
    _seen.update(new)
    kinds = {io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, *io.TextIOWrapper.__subclasses__()}
    compressed = getattr(sys.modules.get("gzip"), "GzipFile", None)
    by_descriptor: dict[int, list[io.IOBase]] = {descriptor: [] for descriptor, _ in new}
    for file in Worker.objects_of(set(map(id, [*kinds, compressed]))):
        with contextlib.suppress(OSError, ValueError, AttributeError, KeyError):
            by_descriptor[file.fileno()].append(file)
    for layers in by_descriptor.values():
        # A task's whole stream must not follow the first bytes of the caller's.
        for file in () if any(type(it) is compressed for it in layers) else layers:
            with contextlib.suppress(OSError, ValueError):  # The program's own flush will raise it.
                file.flush()


def _empty_logs() -> Iterator[tuple[int, int]]:
    with contextlib.suppress(OSError):
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {1, 2}:
            with contextlib.suppress(OSError):
                status = os.fstat(descriptor)
                is_empty = stat.S_ISREG(status.st_mode) and not status.st_size
                if is_empty and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND:
                    yield descriptor, status.st_ino
