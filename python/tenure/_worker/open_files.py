"""Empties the buffers of the files that tasks leave open, such as a module's log.

A script's exit would do that. But a worker is usually killed, and a finished task does not run again.
So they are flushed before each outcome is sent. An archive is left alone. Closing it would write
over what a retry or the driver has written since.
"""

import contextlib
import fcntl
import io
import logging
import os
import stat
import sys
import threading
import weakref
from collections.abc import Iterator
from typing import Any

from tenure._native import Worker, add_audit_hook, take_no_more_tasks
from tenure._state.surroundings import file_guard

_PLAIN = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)

_ARCHIVES = {
    ("tarfile", "TarFile"): "fileobj",
    ("zipfile", "ZipFile"): "fp",
    ("gzip", "GzipFile"): "fileobj",
    ("bz2", "BZ2File"): "_fp",
    ("lzma", "LZMAFile"): "_fp",
    ("compression.zstd", "ZstdFile"): "_fp",
}
"""For each class, the attribute that has the file which it writes to."""

_has_opened = False
_known: set[tuple[int, int]] = set()
"""The descriptors that were open for writing at the last look, each with its inode."""

_to_flush: list[weakref.ref[Any]] = []
_archives: list[weakref.ref[Any]] = []
_failing: weakref.WeakSet[Any] = weakref.WeakSet()

_flushing = threading.RLock()
"""A text file's bytes can change their order if two threads flush it while a third writes."""


def watch() -> None:
    _known.update(_written_descriptors())
    add_audit_hook(["open"], _note_opening)
    file_guard.after_import = _discard_buffers


def flush() -> None:
    """Raises what a write has, as on a full disk."""
    with _flushing:
        _flush_all()


def _flush_all() -> None:
    if (handlers := sys.modules.get("logging.handlers")) is not None:
        for handler in _alive(vars(logging)["_handlerList"]):
            # One that is not flushed as it closes is meant to drop its records, unless an error follows.
            if type(handler) is getattr(handlers, "MemoryHandler", None) and handler.flushOnClose:
                handler.flush()
    if _has_opened:
        _find_files()
    for file in _alive(_to_flush) if _to_flush else ():
        try:
            file.flush()
            _failing.discard(file)
        except ValueError:  # It has been closed.
            pass
        except OSError:
            if _is_new_failure(file):
                take_no_more_tasks()  # A later task could not be told whether its own bytes were lost.
                raise


def _discard_buffers(reopened: dict[str, set[int]]) -> None:
    """The caller's own import has appended these bytes already, as it would a table's header."""
    of_import = {it for path, older in reopened.items() for it in file_guard.descriptors_of(path) - older}
    with _flushing:
        _find_files()
        for file in _alive(_to_flush):
            with contextlib.suppress(OSError, ValueError):
                if file.fileno() in of_import and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_APPEND:
                    _flush_to_nowhere(file)


def _flush_to_nowhere(file: Any) -> None:
    """It leaves the descriptor alone, since closing any copy of that would end the process's locks."""
    raw = getattr(file, "buffer", file).raw
    raw.write = len
    try:
        file.flush()
    finally:
        del raw.write


def _is_new_failure(file: Any) -> bool:
    """The bytes stay in the buffer, so each later flush fails too. `logging` reports its own failures."""
    is_new = file not in _failing
    _failing.update([file, getattr(file, "buffer", file)])
    handlers = _alive(vars(logging)["_handlerList"])
    return is_new and not any(getattr(it, "stream", None) is file for it in handlers)


def _note_opening(_event: str, args: tuple[Any, ...]) -> None:
    global _has_opened
    if args[2] & os.O_ACCMODE:
        _has_opened = True


def _alive(references: list[weakref.ref[Any]]) -> list[Any]:
    return [it for it in (reference() for reference in references[:]) if it is not None]


def _written_descriptors() -> Iterator[tuple[int, int]]:
    with contextlib.suppress(OSError):  # A task may have left no descriptor to list them with.
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError):
                status = os.fstat(descriptor)
                if stat.S_ISREG(status.st_mode) and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
                    yield descriptor, status.st_ino


def _find_files() -> None:
    """Python keeps no list of its files. The search for them is slow, so it waits until one is left open."""
    global _has_opened, _known
    _has_opened = False
    before, _known = _known, set(_written_descriptors())
    inner = {getattr(sys.modules.get(module), name, None): it for (module, name), it in _ARCHIVES.items()}
    inner = {kind: it for kind, it in inner.items() if isinstance(kind, type)}
    inner |= {io.TextIOWrapper: "buffer", io.BufferedWriter: "raw", io.BufferedRandom: "raw"}
    # A file that has been closed and opened again may have its old descriptor.
    if _known <= before and all(_layers(it(), inner) for it in (*_to_flush, *_archives)):
        return
    kinds: list[Any] = [*inner]
    for kind in kinds:
        kinds.extend(type.__subclasses__(kind))
    wanted = set(map(id, kinds))
    stacks = [_layers(it, inner) for it in Worker.objects_of(wanted)]
    stacks = sorted(filter(None, stacks), key=len, reverse=True)
    archived = {id(it[-1]) for it in stacks if not all(isinstance(layer, _PLAIN) for layer in it[:-1])}
    _to_flush[:] = [weakref.ref(it[0]) for it in stacks if id(it[-1]) not in archived]
    _archives[:] = [weakref.ref(it[0]) for it in stacks if id(it[-1]) in archived]


def _layers(file: Any, inner: dict[Any, str]) -> list[Any]:
    """The file and all that it writes through. It is empty unless that ends in an open file on a disk."""
    layers = [file]
    with contextlib.suppress(AttributeError, ValueError, StopIteration):
        while not isinstance(file, io.FileIO):
            layers.append(file := getattr(file, next(inner[it] for it in type(file).__mro__ if it in inner)))
        if any(descriptor == file.fileno() for descriptor, _ in _known):
            return layers
    return []
