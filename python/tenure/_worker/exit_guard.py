"""Keeps a worker's exit handlers and finalizers from destroying files that are not this worker's to destroy.

**The driver runs its own copy of what a repeated import has registered.** So a worker's copy may create files
and append to them. It may empty or replace only those that it or its import has made, and may run no command.
**A worker that ends before its job may remove nothing**, since the job may need finished tasks' files.

A removal that is not allowed is skipped, because the handler may have rows still to save. Any other harm
stops the handler, and is reported to the driver.
"""

import contextlib
import functools
import os
import posix
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from tenure._code import commands, writes
from tenure._interpreter import import_hooks
from tenure._native import NativeFiles, Worker, add_audit_hook
from tenure._state.surroundings import file_guard
from tenure._state.surroundings.file_guard import Repeat
from tenure.exceptions import StateError

_MOST_REMOVALS = 100
"""A handler that removes one path more often than this is in a loop that lasts until it has gone."""


class _Skip(BaseException):
    """The call does nothing, and seems to have succeeded."""


class _Guard(threading.local):
    def __init__(self) -> None:
        self.report: Callable[[BaseException], None] | None = None
        """It is set while this thread is guarded."""
        self.is_early = False
        self.repeat: Repeat | None = None
        self.made: set[str] = set()
        self.kept: Counter[str] = Counter()


_guard = _Guard()

written_anew: set[str] = set()
"""The new files of handlers that the driver runs too. Its copies must not replace them."""
written_natively: set[str] = set()
"""The notes that this module has taken from `NativeFiles`."""


@contextlib.contextmanager
def guarding(
    repeat: Repeat | None, is_early: bool, report: Callable[[BaseException], None]
) -> Iterator[None]:
    """`repeat` is the import or set-up whose handler runs, if any."""
    if repeat is None and not is_early:
        yield
        return
    _watch()
    outer = _guard.repeat, _guard.is_early, _guard.report
    _guard.repeat, _guard.is_early, _guard.report = repeat, is_early, report
    try:
        with _guarding_native_code(repeat) if repeat else contextlib.nullcontext():
            yield
    finally:
        _guard.repeat, _guard.is_early, _guard.report = outer


@contextlib.contextmanager
def _guarding_native_code(repeat: Repeat) -> Iterator[None]:
    """The guard of imports sees native code and databases."""
    written_natively.update(NativeFiles.note_writes(True))
    try:
        with file_guard.guarding(repeat.module, None, at_exit=_refuse):
            yield
    finally:
        written_natively.update(paths := NativeFiles.note_writes(True))
        written_anew.update(filter(file_guard.may_be_data, paths))


def take_kept() -> list[str]:
    """The paths whose removal has been skipped since the last call."""
    kept, _guard.kept = _guard.kept, Counter()
    return sorted(kept)


@functools.cache
def _watch() -> None:
    writes.watch_all(_check_change, tells_appends=True)
    add_audit_hook(commands.EVENTS, _check_command)
    for name in ("remove", "unlink", "rmdir", "mkdir"):
        Worker.make_skippable(posix, name, _Skip)


def _is_guarded() -> bool:
    return _guard.report is not None and not import_hooks.is_importing(sys._getframe())


def _check_change(path: str, event: str) -> None:
    if not _is_guarded() or not file_guard.may_be_data(path):
        return
    if not os.path.lexists(path):
        _guard.made.add(path)
        if _guard.repeat is not None and event in ("open", "os.rename"):
            written_anew.add(path)
    if _is_among(path, _guard.made):
        return
    is_the_drivers = _guard.repeat is not None and not _is_among(path, _guard.repeat.made)
    if event in ("os.remove", "os.rmdir"):
        if is_the_drivers or _guard.is_early:
            _guard.kept[path] += 1
            if _guard.kept[path] > _MOST_REMOVALS:
                _refuse(f"remove {path}")
            raise _Skip
    elif path in _guard.kept and os.path.isdir(path):
        if event == "os.mkdir":
            raise _Skip
    elif is_the_drivers:
        is_emptied = event in ("open", "os.truncate") and os.path.isfile(path)
        if is_emptied or event == "os.rename" or path in _guard.kept:
            _refuse(f"empty, move or replace {path}")
    elif path in _guard.kept:  # It was removed to make room for a new file.
        del _guard.kept[path]
        _guard.made.add(path)
        os.remove(path)


def _is_among(path: str, places: set[str]) -> bool:
    return path in places or (path != (folder := os.path.dirname(path)) and _is_among(folder, places))


def _check_command(event: str, args: tuple[Any, ...]) -> None:
    if _guard.repeat is not None and _is_guarded():
        _refuse(f"run the command {commands.text_of(event, args)!r}, which might destroy files")


def _refuse(harm: str) -> NoReturn:
    """It counts even if the handler catches the error."""
    if _guard.repeat is None:
        text = (
            f"A worker is ending before its job, so its exit handler may not {harm}. Do that in the driver."
        )
    else:
        text = (
            f"An exit handler or finalizer of {_guard.repeat.module} runs in each process, and a worker's "
            f"would {harm}. Do that in the script, or let each process append or use a file of its own. "
            f'If it is meant to happen in each process, add tenure.local("{_guard.repeat.declaration}").'
        )
    if _guard.report is not None:
        _guard.report(StateError(text))
    raise StateError(text)
