"""Hears from the kernel of writes to package data that has been sent, so that the next call can warn."""

import contextlib
import os
import struct
import threading

_IN_MODIFY_MOVED_TO_CREATE = 0x182
_EVENT = struct.Struct("i8xI")
"""Its watch, and the length of the name that follows."""


class Watcher:
    """It hears nothing where the kernel refuses inotify, or of a write on another machine."""

    def __init__(self) -> None:
        self.paths: set[str] = set()
        """Those that are still of interest."""
        self._by_event: dict[tuple[int, bytes], str] = {}
        self._process, self._lock = os.getpid(), threading.RLock()
        self._descriptor = -1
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

    def add(self, path: str) -> None:
        with self._lock:
            for it in {path, os.path.realpath(path)} if self._descriptor >= 0 else ():
                folder, name = os.path.split(os.fsencode(it))
                watch = self._libc.inotify_add_watch(self._descriptor, folder, _IN_MODIFY_MOVED_TO_CREATE)
                self._by_event[watch, name] = path
                self.paths.add(path)

    def written(self) -> set[str]:
        """Since it was last asked."""
        found: set[str] = set()
        if os.getpid() != self._process:  # A forked child would take its parent's events.
            return found
        with self._lock:
            try:
                while self._descriptor >= 0 and (events := os.read(self._descriptor, 4096)):
                    at = 0
                    while at < len(events):
                        watch, length = _EVENT.unpack_from(events, at)
                        at += _EVENT.size + length
                        path = self._by_event.get((watch, events[at - length : at].rstrip(b"\0")), "")
                        if path in self.paths:
                            found.add(path)
            except OSError:  # There are no more.
                pass
        return found
