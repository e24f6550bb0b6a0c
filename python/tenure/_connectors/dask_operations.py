"""Dask's own operations that count on running once, in the caller's memory. Each is made safe, or refused.

Any task may run twice: after its node has died or fallen silent, or to rebuild its result. Dask's other
writers give each task a whole file or a region of its own, which a second run only writes again.
"""

import contextlib
import functools
import os
import random
import sys
import tempfile
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from dask._task_spec import DataNode, GraphNode, Task
from dask.utils import SerializableLock

from tenure._code import folders, questions
from tenure._code.unsent import places
from tenure._inspection import reach
from tenure._values import derived
from tenure._values.checksums import checksum_of
from tenure._values.shared_memory import writes_to_shared_memory

_LOCKED_WRITERS = {"load_store_chunk", "_pd_to_hdf"}
"""The tasks of `dask.array.store` and of `to_hdf`."""


def refuse_appends(part: object) -> None:
    """Call it for every node before any is submitted, since a writer's first task empties the file."""
    if type(part) is dict:  # The tasks that were fused into one.
        for task in part.values():
            if isinstance(task, Task):
                refuse_appends(task)
    elif isinstance(part, Task):
        arguments = _arguments_of(part)
        if (remedy := _remedy_if_appending(part.func, arguments)) is not None:
            raise ValueError(
                "This graph's tasks append to their target. On a cluster a task may run twice, and its rows "
                f"would then be there twice. {remedy}, or `persist()` and write with scheduler='threads'."
            )
        for argument in arguments:
            refuse_appends(argument)


def _remedy_if_appending(function: object, arguments: list[Any]) -> str | None:
    names = {_name_in_dask(it) for it in (function, *arguments)}  # Dask may call it through a helper.
    if "_write_csv" in names and any("a" in it.mode for it in arguments if type(it).__name__ == "OpenFile"):
        return "Write one new file for each partition"
    if "_to_sql_chunk" in names:
        return "Write files"
    if _name_in_dask(function) == "_pd_to_hdf":
        options = arguments[-1]({}) if isinstance(arguments[-1], GraphNode) else arguments[-1]
        return "Write one new file for each partition" if options["append"] else None
    return None


def _name_in_dask(value: object) -> str | None:
    is_dasks = type(value) is FunctionType and str(value.__module__).startswith("dask.")
    return value.__name__ if is_dasks else None  # type: ignore[attr-defined]


def _arguments_of(task: Task) -> list[Any]:
    return [it.value if isinstance(it, DataNode) else it for it in (*task.args, *task.kwargs.values())]


def let_bags_group_by_keys() -> None:
    """Dask's shuffle through the disk takes a key in place of a function. Its shuffle with tasks does not."""
    try:
        from dask.bag import core
    except ImportError:  # Then the program has no bags.
        return
    shuffle = core.groupby_tasks

    @functools.wraps(shuffle)
    def groupby_tasks(bag: object, grouper: Any, *args: Any, **options: Any) -> Any:
        function = grouper if callable(grouper) else sys.modules["toolz.itertoolz"].getter(grouper)
        return shuffle(bag, function, *args, **options)

    core.groupby_tasks = groupby_tasks


@functools.cache
def check_shared(folder: str, callers_identity: str | None) -> None:
    """Dask makes a missing folder, so the files would silently land on this node's own disk."""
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


def _folder_written_by(part: Any) -> str | None:
    name = type(part).__name__
    if (
        name not in ("OpenFile", "ToParquetFunctionWrapper")
        or type(getattr(part, "fs", None)).__name__ != "LocalFileSystem"
    ):
        return None
    if name == "OpenFile":
        return None if "r" in part.mode else str(os.path.dirname(part.path))
    return str(part.path)


class Reducer:
    """Is shown the parts of one node as that is pickled."""

    seed: bytes | None = None
    """For a node that draws a sample, which a rebuild must draw again. Dask has no way to seed it."""

    def __init__(self) -> None:
        self.folders: dict[str, str | None] = {}
        """Those of the caller's that the node writes to, each with its identity."""

    def __call__(self, part: object) -> Any:
        if (folder := _folder_written_by(part)) is not None and os.path.isdir(folder):
            self.folders[folder] = folders.identity(folder)
        _refuse_locked_writes(part)
        if _name_in_dask(part) is not None and part.__module__ == "dask.bag.random":
            self.seed = os.urandom(16)
        if _name_in_dask(part) == "load_store_chunk":
            return getattr, (sys.modules[__name__], "_store_chunk")
        if (numpy := sys.modules.get("numpy")) is not None and part is numpy.empty_like:
            return getattr, (sys.modules[__name__], "_empty_like")
        return None


@contextlib.contextmanager
def seeded(seed: bytes | None) -> Iterator[None]:
    if seed is None:
        yield
        return
    state = random.getstate()
    random.seed(seed)
    try:
        yield
    finally:
        random.setstate(state)


def _empty_like(*args: Any, **kwargs: Any) -> Any:
    """What happened to be in memory would differ in a rebuild."""
    import numpy

    array = numpy.empty_like(*args, **kwargs)
    return array if array.dtype.hasobject else numpy.zeros_like(array)


def _store_chunk(
    x: Any, out: Any, index: Any, region: Any, lock: Any, return_stored: bool, *rest: Any, **options: Any
) -> Any:
    """A write that changes this task's copy of the target would be lost with that copy."""
    from dask.array.core import load_store_chunk

    before = _private_contents(out)
    stored = load_store_chunk(x, out, index, region, lock, return_stored, *rest, **options)
    if before is not None and _private_contents(out) not in (before, None):
        raise ValueError(
            "This graph stores into an array in memory, of which each task has only a copy. "
            "Assign the result of `compute` to it instead."
        )
    return stored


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


def _refuse_locked_writes(part: object) -> None:
    """Dask gives a scheduler that it does not know a lock that holds only within one process."""
    if not isinstance(part, Task) or getattr(part.func, "__name__", None) not in _LOCKED_WRITERS:
        return
    if any(isinstance(it, SerializableLock) for it in _arguments_of(part)):
        raise ValueError(
            "This graph writes under a lock that holds only within one process, so on a cluster its "
            "writes could overwrite each other. If no two chunks share a block of the target, pass "
            "lock=False. Otherwise pass a lock that holds between machines, or use another scheduler."
        )
