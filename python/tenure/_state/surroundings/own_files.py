"""Tells whether a fill has used a file that its own task had written.

Such an entry must not last. The next task may write other data under the same name, as it does if a count
that the worker has undone is part of that name.
"""

import contextlib
import functools
import os
from collections.abc import Iterable
from typing import Any

from tenure._code import writes
from tenure._native import add_audit_hook, real_path
from tenure._values import classes

_LONGEST_PATH = 1024

_lineage: int | None = None
_written: dict[str, int] = {}
"""The files that the task with that lineage has written, numbered in the order of its first writes."""
_read: list[int] = []
"""The numbers of those that it has opened since."""

Mark = tuple[int, int]
"""The lengths of those two as a fill began."""


@functools.cache
def watch() -> None:
    writes.watch_all(_note_write)
    add_audit_hook(["open"], _note_open)


def mark() -> Mark | None:
    """`None` if the running task has written no file."""
    return (len(_written), len(_read)) if _written and _is_of_this_task() else None


def has_used_any(since: Mark, arguments: Iterable[object]) -> bool:
    """An argument that names one counts too, since native code may have opened it."""
    named = (_written.get(_real_path(it)) for it in arguments)
    return any(it is not None and it < since[0] for it in (*_read[since[1] :], *named))


def _is_of_this_task() -> bool:
    return classes.running is not None and classes.running.lineage == _lineage


def _note_write(path: str, event: str) -> None:
    global _lineage
    task = classes.running
    if task is None or task.is_serving or "/__pycache__/" in path or path.startswith("/dev/"):
        return
    if task.lineage != _lineage:
        _lineage = task.lineage
        _written.clear()
        _read.clear()
    if event in ("open", "update", "os.rename"):
        _written.setdefault(path, len(_written))


def _note_open(event: str, args: tuple[Any, ...]) -> None:
    is_reading = _written and args[2] & os.O_ACCMODE != os.O_WRONLY and _is_of_this_task()
    if is_reading and (number := _written.get(_real_path(args[0]))) is not None:
        _read.append(number)


def _real_path(value: object) -> str:
    """Empty for what names no file."""
    if isinstance(value, str | bytes | os.PathLike):
        with contextlib.suppress(OSError, TypeError, ValueError):
            return (len(path := os.fsdecode(value)) < _LONGEST_PATH and real_path(path)) or ""
    return ""
