"""Dask's own operations that count on running once, in the caller's memory. Each is made safe, or refused.

Any task may run twice: after its node has died or fallen silent, or to rebuild its result. Dask's other
writers give each task a whole file or a region of its own, which a second run only writes again.
"""

import contextlib
import functools
import os
import random
import sys
from collections.abc import Iterator
from types import FunctionType, MethodType
from typing import Any

from dask._task_spec import DataNode, GraphNode, Task
from dask.utils import SerializableLock

from tenure._code import folders
from tenure._connectors import dask_targets

_LOCKED_WRITERS = {"load_store_chunk", "_pd_to_hdf"}
"""The tasks of `dask.array.store` and of `to_hdf`."""
_MOST_WRAPPERS = 8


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


def _folder_written_by(part: Any) -> str | None:
    """As the task will name it. A relative one may lead to another folder there than here."""
    if (name := type(part).__name__) == "OpenFile" and "r" not in part.mode:
        return _folder_of(part.path) if _is_on_disk(getattr(part, "fs", None)) else None
    if name == "ToParquetFunctionWrapper":
        return str(part.path) if _is_on_disk(part.fs) else None
    if not isinstance(part, Task):
        return None
    is_npy = part.func is getattr(sys.modules.get("numpy"), "save", None)
    if not is_npy and _name_in_dask(part.func) not in ("_pd_to_hdf", "apply"):
        return None
    arguments = _arguments_of(part)
    arguments += [it for each in arguments if isinstance(each, Task) for it in _arguments_of(each)]
    paths = (it for it in arguments if isinstance(it, str))
    if is_npy or part.func.__name__ == "_pd_to_hdf":
        return next(map(_folder_of, paths), None)
    is_orc = arguments and type(arguments[0]) is MethodType and arguments[0].__name__ == "write_partition"
    return next(paths, None) if is_orc and any(map(_is_on_disk, arguments)) else None


def _folder_of(path: str) -> str:
    return os.path.dirname(path) or os.curdir


def _is_on_disk(target: Any) -> bool:
    """For the file system that a task writes to. It raises if that lies in each process's own memory.

    fsspec and Arrow each have a `LocalFileSystem`, and others wrap one as their `fs`.
    """
    names: list[str] = []
    while type(target).__name__.endswith(("FileSystem", "FSWrapper")) and len(names) < _MOST_WRAPPERS:
        names.append(type(target).__name__)
        target = getattr(target, "__dict__", {}).get("fs")
    if "MemoryFileSystem" in names:
        raise ValueError(dask_targets.IN_MEMORY)
    return names in (["LocalFileSystem"], ["ArrowFSWrapper", "LocalFileSystem"])


class Reducer:
    """Is shown the parts of one node as that is pickled."""

    seed: bytes | None = None
    """For a node that draws a sample, which a rebuild must draw again. Dask has no way to seed it."""

    def __init__(self) -> None:
        self.folders: dict[str, str | None] = {}
        """Those that the node writes to, each with the identity that it has for the caller."""

    def __call__(self, part: object) -> Any:
        if (folder := _folder_written_by(part)) is not None and os.path.isdir(folder):
            self.folders[folder] = folders.identity(folder)
        _refuse_locked_writes(part)
        if _name_in_dask(part) is not None and part.__module__ == "dask.bag.random":
            self.seed = os.urandom(16)
        if _name_in_dask(part) == "load_store_chunk":
            return getattr, (dask_targets, "store_chunk")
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
