"""Hears from inotify what happens to the files in some folders. By default, that is their changes."""

import contextlib
import os
import struct
import threading

from tenure._native import Signs

IN_OPEN = 0x20
_IN_MODIFY = 0x2
_IN_MOVED_CREATE_DELETE = 0x3C0
_IN_Q_OVERFLOW = 0x4000
_EVENT = struct.Struct("iI4xI")
"""Its watch, its kind, and the length of the name that follows."""


class Watcher:
    """It hears nothing where the kernel refuses inotify, or of a write on another machine."""

    def __init__(self) -> None:
        self._folders: dict[int, set[str]] = {}
        self._process, self._lock = os.getpid(), threading.RLock()
        self._descriptor, self._read_count = -1, 0
        self.has_lost_events = False
        with contextlib.suppress(ImportError, AttributeError, OSError):
            import ctypes

            self._libc = ctypes.CDLL(None)
            self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

    def stop(self) -> None:
        if os.getpid() == self._process:
            with self._lock:
                descriptor, self._descriptor = self._descriptor, -1
                if descriptor >= 0:
                    os.close(descriptor)

    def add(self, folder: str, kinds: int = _IN_MODIFY | _IN_MOVED_CREATE_DELETE) -> bool:
        """False if the kernel refuses."""
        with self._lock:
            if self._descriptor < 0:
                return False
            watch: int = self._libc.inotify_add_watch(self._descriptor, os.fsencode(folder), kinds)
            self._folders.setdefault(watch, set()).add(folder)
            return watch >= 0

    def note_signs(self, signs: Signs) -> None:
        """While those hold, there has been no event."""
        signs.add_variables(vars(self), "_read_count")
        if self._descriptor >= 0:
            signs.add_descriptor(self._descriptor)

    def events(self) -> set[tuple[str, bool]]:
        """Since it was last asked: each path, and whether its name has come or gone."""
        found: set[tuple[str, bool]] = set()
        if os.getpid() != self._process:  # A forked child would take its parent's events.
            return found
        with self._lock:
            try:
                while self._descriptor >= 0 and (events := os.read(self._descriptor, 4096)):
                    at, self._read_count = 0, self._read_count + 1
                    while at < len(events):
                        watch, kind, length = _EVENT.unpack_from(events, at)
                        at += _EVENT.size + length
                        name = os.fsdecode(events[at - length : at].rstrip(b"\0"))
                        self.has_lost_events |= bool(kind & _IN_Q_OVERFLOW)
                        for folder in self._folders.get(watch, ()) if name else ():
                            found.add((os.path.join(folder, name), kind != _IN_MODIFY))
            except OSError:  # There are no more.
                pass
        return found
