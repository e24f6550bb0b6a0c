"""Checks, in a worker, that what a task of Dask's writes will reach the caller."""

import contextlib
import functools
import io
import os
import sys
import tempfile
from collections.abc import Callable
from numbers import Number
from typing import Any

from tenure._batches.copies import Copier
from tenure._code import cache, folders, questions, writes
from tenure._code.unsent import places
from tenure._inspection import reach
from tenure._native import NativeFiles
from tenure._values import derived
from tenure._values.checksums import checksum_of
from tenure._values.shared_memory import writes_to_shared_memory

IN_MEMORY = (
    "This graph writes to memory://, which each process has for itself, so the caller would never see that. "
    "Write to a shared folder or a bucket, or `persist()` and write with scheduler='threads'."
)

_written: list[set[str]] = []
"""For each running `store_chunk`, the paths that this process has changed meanwhile."""


def check_shared(folder: str, callers_identity: str | None) -> None:
    """Dask makes a missing folder, so the files would silently land on this node's own disk."""
    _check_real_path(os.path.realpath(folder), callers_identity)


@functools.cache
def _check_real_path(folder: str, callers_identity: str | None) -> None:
    if folder.startswith(tuple(os.path.join(os.path.realpath(it), "") for it in cache.roots())):
        raise FileNotFoundError(
            f"This graph writes to {folder}, which is in a node's own copy of the job's files, so the caller "
            "would never see that. Give it the absolute path of a shared folder."
        )
    if not folders.is_same(folder, callers_identity) and not _shows_files_to_the_driver(folder):
        raise FileNotFoundError(
            f"This graph writes to {folder}, and {os.uname().nodename} does not share it with the caller. "
            "Write to a shared file system or a bucket, or `persist()` and write with scheduler='threads'."
        )


def _shows_files_to_the_driver(folder: str) -> bool:
    """Only some shared file systems give a folder one identity on all machines."""
    with contextlib.suppress(OSError), tempfile.NamedTemporaryFile(prefix=".tenure-", dir=folder) as file:
        return places.driver is not None and bool(questions.ask(places.driver, "has_data", file.name))
    return False


def store_chunk(x: Any, out: Any, index: Any, region: Any, *rest: Any, **options: Any) -> Any:
    """A write that goes into this task's copy of the target would be lost with that copy."""
    from dask.array.core import load_store_chunk

    def read(target: object) -> object:
        """With no chunk to write, Dask's function only reads."""
        return load_store_chunk(None, target, index, region, None, True, True)

    _watch_writes()
    before, cells, fresh = _private_contents(out), _cells_of(out), _as_it_is(out)
    in_memory = _files_in_memory()
    _written.append(paths := set[str]())
    NativeFiles.note_writes(True)
    try:
        stored = load_store_chunk(x, out, index, region, *rest, **options)
    finally:
        paths.update(it for it in NativeFiles.note_writes(False) if not it.startswith(("/proc/", "/sys/")))
        _written[:] = [it for it in _written if it is not paths]
    if _files_in_memory() != in_memory:
        raise ValueError(IN_MEMORY)
    files = [it for it in paths.copy() if os.path.isfile(it) and "/__pycache__/" not in it]
    if before is not None and _private_contents(out) not in (before, None):
        is_kept = bool(files) and cells is not None and _cells_of(out) == cells
        with contextlib.suppress(Exception):  # A target need not be readable.
            is_kept = checksum_of(read(fresh())) == checksum_of(read(out))
        if not is_kept:
            raise ValueError(
                "This graph stores into an array in memory, of which each task has only a copy. "
                "Assign the result of `compute` to it instead. If the target writes to a file, and only "
                "counts in memory, keep each count in an attribute of its own."
            )
    for folder in set(map(os.path.dirname, files)):
        check_shared(folder, None)
    return stored


def _files_in_memory() -> dict[str, object]:
    """Those under memory://. Each equals only itself."""
    kind = getattr(sys.modules.get("fsspec.implementations.memory"), "MemoryFileSystem", None)
    return dict(getattr(kind, "store", {}))


@functools.cache
def _watch_writes() -> None:
    def note(path: str, _event: str) -> None:
        for paths in _written:
            paths.add(path)

    writes.watch_all(note)


def _as_it_is(target: object) -> Callable[[], object]:
    """Returns what makes a copy of it, which has a later write only if that has left the process."""
    with contextlib.suppress(Exception):
        return functools.partial((copier := Copier()).load, copier.dump(target))
    return object


def _cells_of(target: object) -> list[int] | None:
    """Checksums of its parts that could hold a chunk's cells. The names and places of chunks are no cells."""
    objects = reach.with_closures([target]).values()
    attributes = {id(vars(it)) for it in objects if type(it).__dictoffset__}

    def has_cells(part: Any) -> bool:
        if hasattr(type(part), "__array__") or isinstance(part, io.IOBase):
            return True
        if not hasattr(type(part), "__len__") or id(part) in attributes:
            return False
        if not isinstance(part, dict | list | set | tuple):
            return not type(part).__dictoffset__
        return any(
            isinstance(it, Number | bytes) for it in (part.values() if isinstance(part, dict) else part)
        )

    with contextlib.suppress(Exception):
        return sorted(map(checksum_of, filter(has_cells, objects)))
    return None


def _private_contents(target: object) -> int | None:
    """A checksum, or `None` if it has opened a file or the like, and so cannot be pickled."""
    import numpy

    arrays = [it for it in reach.objects_in([target]).values() if isinstance(it, numpy.ndarray)]
    with contextlib.suppress(Exception):
        return None if any(map(writes_to_shared_memory, arrays)) else checksum_of(_stores_of(target))
    return None


def _stores_of(target: object) -> object:
    """A counter, a name or a path is no place for an array's cells."""
    kind = type(target)
    if not kind.__dictoffset__ or not all(map(reach.is_jobs, kind.__mro__[:-1])):
        return target
    return {
        name: it
        for name, it in derived.attributes_of(target).items()
        if type(it) is bytes or not reach.is_constant(type(it))
    }
