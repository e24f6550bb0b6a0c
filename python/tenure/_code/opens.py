"""Which files this process has opened or written in some folders, even in native code.

The kernel's fanotify tells any user that since Linux 5.13. It does not say which other process opened a file,
so a subprocess's are left out. Where the kernel refuses, as in most containers, nothing is reported.
"""

import contextlib
import os
import struct
from collections.abc import Iterable, Iterator

_FAN_CLOEXEC_NONBLOCK, _FAN_REPORT_DFID_NAME = 0x3, 0xC00
_FAN_MARK_ADD, _FAN_MODIFY, _FAN_OPEN, _FAN_EVENT_ON_CHILD = 0x1, 0x2, 0x20, 0x8000000
_AT_FDCWD, _AT_SYMLINK_FOLLOW = -100, 0x400
_EVENT = struct.Struct("I4xQ4xi")
"""Its length, its kinds, and the process."""
_HANDLE_OFFSET = _EVENT.size + 12
_HANDLE = struct.Struct("I4x")
"""The length of the bytes that follow."""
_LONGEST_HANDLE_BYTES = 128


class Opens:
    def __init__(self, folders: Iterable[str]) -> None:
        self._folders: dict[bytes, str] = {}
        """By their handles."""
        self._descriptor = -1
        with contextlib.suppress(ImportError, AttributeError):
            self._watch(folders)

    def _watch(self, folders: Iterable[str]) -> None:
        import ctypes

        libc, mask = ctypes.CDLL(None), ctypes.c_uint64(_FAN_MODIFY | _FAN_OPEN | _FAN_EVENT_ON_CHILD)
        self._descriptor = libc.fanotify_init(_FAN_CLOEXEC_NONBLOCK | _FAN_REPORT_DFID_NAME, os.O_RDONLY)
        for folder in folders if self._descriptor >= 0 else ():
            path, mount = os.fsencode(folder), ctypes.byref(ctypes.c_int())
            size = _HANDLE.size + _LONGEST_HANDLE_BYTES
            handle = ctypes.create_string_buffer(_HANDLE.pack(_LONGEST_HANDLE_BYTES), size)
            if libc.name_to_handle_at(_AT_FDCWD, path, handle, mount, _AT_SYMLINK_FOLLOW) == 0:
                libc.fanotify_mark(self._descriptor, _FAN_MARK_ADD, mask, _AT_FDCWD, path)
                self._folders[_split(handle.raw)[0]] = folder

    def take(self) -> set[tuple[str, bool]]:
        """Those since the last call, each with whether it was written."""
        found: set[tuple[str, bool]] = set()
        with contextlib.suppress(OSError):  # There are no more events.
            while self._folders and (events := os.read(self._descriptor, 1 << 16)):
                found.update(self._own_in(events))
        return found

    def _own_in(self, events: bytes) -> Iterator[tuple[str, bool]]:
        at = 0
        while at < len(events):
            length, kinds, process = _EVENT.unpack_from(events, at)
            if process == os.getpid() and length > _HANDLE_OFFSET:
                handle, name = _split(events[at + _HANDLE_OFFSET : at + length])
                if handle in self._folders:
                    path = os.path.join(self._folders[handle], os.fsdecode(name.partition(b"\0")[0]))
                    yield path, bool(kinds & _FAN_MODIFY)
            at += length


def _split(data: bytes) -> tuple[bytes, bytes]:
    """A `struct file_handle`, and what follows it."""
    end = _HANDLE.size + _HANDLE.unpack_from(data)[0]
    return data[:end], data[end:]
