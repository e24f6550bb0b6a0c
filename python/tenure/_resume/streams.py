"""Finds what a checkpoint's function has written through objects that were open before its call.

Such a write raises no audit event. **Printing and logging are no change only if they go to a log**, which is
the console or a file that is open for appending. A later launch starts any other destination empty.
"""

import contextlib
import fcntl
import io
import logging
import os
import stat
import sys
import threading
from collections import deque
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure._inspection.reach import module_name_of, parts_of
from tenure._native import NativeFiles, checksum

_DEEPEST = 3
"""A CSV writer or an archive has its file within so many references."""
_MOST_ITEMS = 16
"""A longer list is data, and would be slow to search at each call."""

_filtering = threading.Lock()


class _Position(NamedTuple):
    offset: int
    size: int = 0
    modified_ns: int = 0


class Streams:
    """The files, buffers and SQLite connections that some objects lead to."""

    def __init__(self, watches_logs: bool = True) -> None:
        self._watches_logs = watches_logs
        self.has_unchecked_writes = False
        """Whether one that is no log, and has no file to compare, has been written."""
        self._watched: dict[int, tuple[Any, str | None, _Position | None]] = {}
        """By `id`, each with its position, and with its path unless it has none or is a log."""

    def watch(self, resource: object, depth: int = _DEEPEST) -> None:
        if isinstance(resource, io.IOBase) or module_name_of(type(resource)) == "sqlite3":
            is_a_log = _is_a_log(resource)
            if (self._watches_logs or not is_a_log) and (position := _position_of(resource)) is not None:
                self._watched[id(resource)] = resource, None if is_a_log else _path_of(resource), position
        elif depth and _may_hold_streams(resource):
            for part in parts_of(resource):
                self.watch(part, depth - 1)

    def take_writes(self, contents: dict[str, str]) -> bool:
        """Whether any was written or closed since this was last asked. It adds the checksums, by path."""
        has_any = False
        for key, (stream, path, then) in self._watched.items():
            if (now := _position_of(stream)) != then:
                has_any, self._watched[key] = True, (stream, path, now)
                self.has_unchecked_writes |= not path and not _is_a_log(stream)
                if path and then:
                    with contextlib.suppress(OSError):  # It has been removed, or never had a name.
                        contents[path] = _checksum_of_new_part(path, then.size)
        return has_any


class Output:
    """What one call prints or logs to a report or to memory, unless a native library has connected meanwhile.

    That library may have written to a database, which must not be repeated for the sake of a log.
    """

    def __init__(self) -> None:
        self.has_any = False

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        streams, handlers = Streams(watches_logs=False), [it for it in _handlers() if not _writes_a_log(it)]
        for stream, original in (sys.stdout, sys.__stdout__), (sys.stderr, sys.__stderr__):
            if stream is not original:
                streams.watch(stream)
        connections = NativeFiles.count_connections(on_this_thread=True)
        _filter(handlers, self._note_record, is_wanted=True)
        try:
            yield
        finally:
            _filter(handlers, self._note_record, is_wanted=False)
            self.has_any |= streams.take_writes({})
            self.has_any &= NativeFiles.count_connections(on_this_thread=True) == connections

    def _note_record(self, _: logging.LogRecord) -> bool:
        self.has_any = True
        return True


def _filter(handlers: list[logging.Handler], function: Any, is_wanted: bool) -> None:
    """Each gets a new list. Another thread may be going through the old one, and would skip a filter."""
    with _filtering:
        for handler in handlers:
            handler.filters = [it for it in handler.filters if it != function] + [function] * is_wanted


def _may_hold_streams(value: Any) -> bool:
    if type(value) in (list, tuple, set, deque):
        return len(value) <= _MOST_ITEMS
    return not issubclass(type(value), type | ModuleType | FunctionType)


def _is_a_log(stream: Any) -> bool:
    try:
        descriptor = stream.fileno()
        is_a_file = descriptor > 2 and stat.S_ISREG(os.fstat(descriptor).st_mode)
        return not is_a_file or bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND)
    except (AttributeError, OSError, TypeError, ValueError):
        return False


def _handlers() -> list[logging.Handler]:
    references = getattr(logging, "_handlerList", []).copy()
    return [handler for it in references if (handler := it()) is not None]


def _writes_a_log(handler: logging.Handler) -> bool:
    if isinstance(handler, logging.FileHandler):
        return "a" in handler.mode
    if isinstance(handler, logging.StreamHandler):
        return handler.stream is sys.__stderr__ or _is_a_log(handler.stream)
    return isinstance(handler, logging.NullHandler)


def _position_of(stream: Any) -> _Position | None:
    """`None` if it is closed or only read, or is the console, a pipe or a socket."""
    with contextlib.suppress(Exception):  # Each library has its own error for a closed stream.
        if not isinstance(stream, io.IOBase):
            return _Position(stream.total_changes)
        if not stream.writable():
            return None
        try:
            status = os.fstat(descriptor := stream.fileno())
        except io.UnsupportedOperation:
            return _Position(stream.tell())
        if stat.S_ISREG(status.st_mode) and descriptor > 2:
            stream.flush()
            status = os.fstat(descriptor)
            return _Position(os.lseek(descriptor, 0, os.SEEK_CUR), status.st_size, status.st_mtime_ns)
    return None


def _checksum_of_new_part(path: str, old_size: int) -> str:
    """That of the whole file, unless it has grown."""
    with open(path, "rb") as file:
        file.seek(old_size if os.path.getsize(path) > old_size else 0)
        return checksum(file.read())


def _path_of(stream: Any) -> str | None:
    with contextlib.suppress(AttributeError, OSError):
        return os.readlink(f"/proc/self/fd/{stream.fileno()}")
    return None
