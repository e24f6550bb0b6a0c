"""Judges the files that a task has read where Python raises no audit event, as in native code or a command.

The kernel says which files were opened in the folders that may have other data than the driver's: an old
checkout, and a package whose data the driver has changed. A path in a command or an argument counts as read.
"""

import contextlib
import os
import resource
from collections.abc import Callable, Iterator

from tenure._code import outputs, pins
from tenure._code.opens import Opens
from tenure._code.unsent import places
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Signs

opened_by_python: set[str] = set()
"""The base names of the files that the audit hook has judged in the running task."""
stamps: dict[str, object] = {}
"""The files there that the running task has named or read, each with its stamp at that time."""

_opens = Opens()
_opened: set[str] = set()
"""What the kernel has reported in the running task."""
_opened_by_others: set[str] = set()
"""These count only if the task has had a subprocess."""
_faults = 0
"""`_faults_of_children` as the running task began, or less."""
_wrongly_read: dict[int, tuple[object, str]] = {}
"""By `id`, the functions that have read an old file, which they may have kept."""


def watch_checkouts() -> None:
    for folder in _folders_of_checkouts():
        _opens.add(folder)


def watch_changed_data() -> None:
    for drivers in (it for it in pins.known().changed_data if it[-1] != "/"):
        for copy, location in places.copies.items():
            if places.is_within(drivers, location):
                _opens.add(places.moved(os.path.dirname(drivers), os.path.dirname(location), copy))


def _folders_of_checkouts() -> Iterator[str]:
    found = list(dict.fromkeys(places.checkouts))
    for folder in found:
        yield folder
        with contextlib.suppress(OSError), os.scandir(folder) as entries:
            inner = (it.path for it in entries if it.is_dir(follow_symlinks=False))
            found += (it for it in inner if it not in places.checkouts and places.is_data(it, folder))


def take_events() -> None:
    for path, is_written, is_by_another in _opens.take():
        (_opened_by_others if is_by_another else _opened).add(path)
        if is_written and not is_by_another and places.driver is not None:
            outputs.report(places.driver, path)


def note_named(words: list[str]) -> None:
    paths = (os.path.normpath(it) for it in words if it.startswith("/"))
    stamps.update(
        (it, outputs.stamp_of(it)) for it in paths if it.startswith((*places.checkouts, *places.copies))
    )


def is_watching(signs: Signs) -> bool:
    """The answer stands while the signs hold."""
    signs.add_length(_opens.folders, len(_opens.folders))
    return bool(places.checkouts or _opens.folders)


def begin_task() -> None:
    global _faults
    if places.checkouts or _opens.folders:
        take_events()
        _faults = _faults_of_children()
        for table in (stamps, opened_by_python, _opened, _opened_by_others):
            table.clear()


def checked(function: Callable[..., object], check: Callable[[str], None]) -> Callable[..., object]:
    """`check` raises if a task may not read that path."""
    if not places.checkouts and not (places.others and pins.known().changed_data):
        return function

    def call(*args: object, **kwargs: object) -> object:
        given = (*args, *kwargs.values())
        note_named([str(it) for it in given if type(it) is str or type(it).__name__ == "PosixPath"])
        watch_changed_data()
        try:
            result = function(*args, **kwargs)
        finally:
            for path, stamp in stamps.copy().items():
                if places.driver is not None and outputs.stamp_of(path) != stamp and os.path.isfile(path):
                    outputs.report(places.driver, path)
        check_reads(function, check)
        return result

    return call


def _faults_of_children() -> int:
    """It grows with each subprocess that has ended."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


def _has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def check_reads(function: object, check: Callable[[str], None]) -> None:
    if _opens.failure is not None:
        raise UnsentDataError(
            f"{os.uname().nodename} may have other files than the driver in {_opens.failure.filename}, and "
            f"cannot watch whether this task reads them: {_opens.failure.strerror}. Remove that node's old "
            "checkout, or raise its limits in /proc/sys/fs/inotify."
        )
    for path in list(stamps):
        check(path)
    take_events()
    if _opened_by_others and (_faults_of_children() != _faults or _has_children()):
        _opened.update(_opened_by_others)
    paths = [it for it in _opened if os.path.basename(it) not in opened_by_python]
    for path in (*_wrongly_read.get(id(function), (None,))[1:], *sorted(paths)):
        try:
            check(path)
        except UnsentDataError:
            _wrongly_read[id(function)] = function, path
            raise
