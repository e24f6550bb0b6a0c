"""A submitted script runs in a copy of its folder. That copy lacks some data, and only one machine has it.

**A listing raises if it would have found a file that the submission has left out.**
**A task on another machine fails if it leaves a file that was meant for that folder**, since the script would
not see it, and nothing would save it.
"""

import contextlib
import functools
import os
import sys
import time
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, NamedTuple

from tenure._code import folders, left_out, questions
from tenure._code.unsent import callers, places
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Client, add_audit_hook

_WRITTEN_PATHS = {"open": 0, "os.link": 1, "os.mkdir": 0, "os.rename": 1, "sqlite3.connect": 0}
"""For each audit event, the position of that argument."""
_FOLDER_DESCRIPTORS = {"os.link": 3, "os.mkdir": 2, "os.rename": 3}
_COARSE_CLOCK = 5
"""`CLOCK_REALTIME_COARSE`, by which the kernel dates files."""
_distant_launch: str | None = None
"""The launch's folder, if this is a worker whose machine lacks it."""


class Written(NamedTuple):
    drivers_path: str
    made_at: float | None = None
    """For a folder, when the task asked for it. Native code writes its files with no audit event."""


written: dict[str, Written] = {}
"""By their paths here, until `check_written` takes them."""


def watch_script() -> None:
    """Does nothing unless this process belongs to a submitted script."""
    if left_out.launch_folder() is not None:
        add_audit_hook(list(callers.LISTINGS), functools.partial(_check_listing, left_out.matching))


def watch_worker(driver: Client, launch_folder: str, identity: str | None) -> None:
    global _distant_launch

    @functools.lru_cache(maxsize=4096)
    def find(folder: str, pattern: str) -> list[str]:
        is_inside = places.is_within(folder, launch_folder)
        return (is_inside and questions.ask(driver, "left_out", folder, pattern)) or []

    add_audit_hook(list(callers.LISTINGS), functools.partial(_check_listing, find))
    if not folders.is_same(launch_folder, identity):
        _distant_launch = launch_folder
        add_audit_hook(list(_WRITTEN_PATHS), _on_write)


def _check_listing(find: Callable[[str, str], list[str]], event: str, args: tuple[Any, ...]) -> None:
    if not callers.is_called_by_the_job(callers.past_wrappers(sys._getframe().f_back)):
        return
    folder, pattern = (
        (places.text_of(args[0]), "**") if event == "os.walk" else callers.pattern_of(event, args)
    )
    if folder is None:
        return
    with contextlib.suppress(OSError):  # The current directory has been removed.
        for name in find(places.drivers_folder(folder, pattern) or os.path.abspath(folder), pattern):
            if not os.path.lexists(path := os.path.normpath(os.path.join(folder, name))):
                raise UnsentDataError(
                    f"This job lists {os.path.join(folder, pattern)}, and would miss {path}, which `tenure "
                    "submit` has left out. It copies only the script's folder, without the data that git "
                    "ignores. Keep data on a shared file system and use its absolute path, or put it in that "
                    "folder and out of .gitignore. If it is an old output, remove it before you submit."
                )


def _on_write(event: str, args: tuple[Any, ...]) -> None:
    if event == "open" and (args[1] is None or not args[2] & os.O_ACCMODE):
        return  # The path of `os.open` may be relative to a descriptor.
    if event in _FOLDER_DESCRIPTORS and args[_FOLDER_DESCRIPTORS[event]] != -1:
        return
    if (path := places.text_of(args[_WRITTEN_PATHS[event]])) and not _is_a_log(sys._getframe().f_back):
        note_write(path, is_folder=event == "os.mkdir")


def _is_a_log(frame: FrameType | None) -> bool:
    """A log is each machine's own."""
    return frame is not None and str(frame.f_globals.get("__name__")).partition(".")[0] == "logging"


def note_write(path: str, *, is_folder: bool = False) -> None:
    """It does not raise, since the task may remove the file again."""
    if _distant_launch is None:
        return
    with contextlib.suppress(OSError):  # The current directory has been removed.
        drivers = here = os.path.abspath(path)
        if not os.path.isabs(path) and places.start and places.is_within(os.getcwd(), places.start[0]):
            if places.start[0] == "/" and os.getcwd() != "/":
                return  # The task has moved to a folder of its own choice.
            drivers = places.moved(here, *places.start)
        if places.is_within(drivers, _distant_launch) and places.is_data(drivers, _distant_launch):
            written[here] = Written(drivers, time.clock_gettime(_COARSE_CLOCK) if is_folder else None)


def check_written() -> None:
    """Raises if the task has left a file of which the driver has no equal."""
    assert places.driver is not None
    noted = {path: note for path in list(written) if (note := written.pop(path, None))}
    parents = {os.path.dirname(it) for it, note in noted.items() if note.made_at is None}
    for path, note in noted.items():
        is_watched_folder = note.made_at is not None and path in parents
        for file in () if is_watched_folder else _files_at(path, note.made_at):
            drivers = places.moved(file, path, note.drivers_path)
            if questions.ask(places.driver, "content", drivers) != questions.content_of(file):
                raise UnsentDataError(
                    f"This task has written {file} on {os.uname().nodename}, where the script cannot see it, "
                    "and where it would be lost. A submitted script runs in a copy of its folder, which only "
                    "its own machine has. Give the task an absolute path on a shared file system, or return "
                    "the data. For a scratch file, use tempfile or a hidden folder such as .cache."
                )


def _files_at(path: str, since: float | None) -> Iterator[str]:
    """The file itself, or those in the folder that have been written since then."""
    if os.path.isfile(path):
        yield path
    for parent, _, names in os.walk(path):
        for file in (os.path.join(parent, it) for it in names):
            with contextlib.suppress(OSError):
                if places.is_data(file, path) and os.path.getmtime(file) >= (since or 0):
                    yield file
