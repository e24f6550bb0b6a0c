"""Which files have been opened or written in some folders, even in native code.

The kernel's fanotify tells any user that since Linux 5.13. It does not say which other process opened a file,
so any may be a subprocess. Where the kernel refuses, as in most containers, inotify takes its place. That
reports every process's opens, so it may cause a needless error.
"""

import contextlib
import errno
import functools
import os
import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

from tenure._code import rewrites

_FAN_CLOEXEC_NONBLOCK, _FAN_REPORT_DFID_NAME = 0x3, 0xC00
_FAN_MARK_ADD, _FAN_MODIFY, _FAN_OPEN, _FAN_EVENT_ON_CHILD = 0x1, 0x2, 0x20, 0x8000000
_AT_FDCWD, _AT_SYMLINK_FOLLOW = -100, 0x400
_EVENT = struct.Struct("I4xQ4xi")
"""Its length, its kinds, and the process."""
_HANDLE_OFFSET = _EVENT.size + 12
_HANDLE = struct.Struct("I4x")
"""The length of the bytes that follow."""
_LONGEST_HANDLE_BYTES = 128


class Opened(NamedTuple):
    path: str
    is_written: bool = False
    is_by_another: bool = False
    """Whether it is known that another process did it."""


class Opens:
    def __init__(self) -> None:
        self.folders: set[str] = set()
        self.failure: OSError | None = None
        """For a folder that cannot be watched."""
        self._folders: dict[bytes, str] = {}
        """Those that fanotify watches, by their handles."""
        self._others: rewrites.Watcher | None = None

    @functools.cached_property
    def _fanotify(self) -> tuple[Any, int]:
        import ctypes

        libc = ctypes.CDLL(None)
        return libc, libc.fanotify_init(_FAN_CLOEXEC_NONBLOCK | _FAN_REPORT_DFID_NAME, os.O_RDONLY)

    def add(self, folder: str) -> None:
        if folder in self.folders or not os.access(folder, os.R_OK):
            return
        self.folders.add(folder)
        with contextlib.suppress(ImportError, AttributeError):
            if self._mark(folder):
                return
        self._others = self._others or rewrites.Watcher()
        if not self._others.add(folder, rewrites.IN_OPEN) and os.path.isdir(folder):
            self.failure = OSError(errno.ENOSPC, "the kernel refuses both fanotify and inotify", folder)

    def _mark(self, folder: str) -> bool:
        import ctypes

        (libc, descriptor), path, mount = self._fanotify, os.fsencode(folder), ctypes.byref(ctypes.c_int())
        size = _HANDLE.size + _LONGEST_HANDLE_BYTES
        handle = ctypes.create_string_buffer(_HANDLE.pack(_LONGEST_HANDLE_BYTES), size)
        mask = ctypes.c_uint64(_FAN_MODIFY | _FAN_OPEN | _FAN_EVENT_ON_CHILD)
        if libc.name_to_handle_at(_AT_FDCWD, path, handle, mount, _AT_SYMLINK_FOLLOW) != 0:
            return False
        if libc.fanotify_mark(descriptor, _FAN_MARK_ADD, mask, _AT_FDCWD, path) != 0:
            return False
        self._folders[_split(handle.raw)[0]] = folder
        return True

    def take(self) -> set[Opened]:
        """Those since the last call."""
        found = {Opened(path) for path, _ in self._others.events()} if self._others else set()
        with contextlib.suppress(OSError):  # There are no more events.
            while self._folders and (events := os.read(self._fanotify[1], 1 << 16)):
                found.update(self._found_in(events))
        return found

    def _found_in(self, events: bytes) -> Iterator[Opened]:
        at = 0
        while at < len(events):
            length, kinds, process = _EVENT.unpack_from(events, at)
            if length > _HANDLE_OFFSET:
                handle, name = _split(events[at + _HANDLE_OFFSET : at + length])
                if handle in self._folders:
                    path = os.path.join(self._folders[handle], os.fsdecode(name.partition(b"\0")[0]))
                    yield Opened(path, bool(kinds & _FAN_MODIFY), is_by_another=process != os.getpid())
            at += length


def _split(data: bytes) -> tuple[bytes, bytes]:
    """A `struct file_handle`, and what follows it."""
    end = _HANDLE.size + _HANDLE.unpack_from(data)[0]
    return data[:end], data[end:]
