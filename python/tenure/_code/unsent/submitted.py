"""A submitted script runs in a copy of its folder. That copy lacks some data, and only one machine has it.

**A listing raises if it would have found a file that the submission has left out.**
**A task on another machine fails if it leaves a file that was meant for that folder**, since the script would
not see it, and nothing would save it.
"""

import contextlib
import functools
import math
import os
import sys
import time
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, NamedTuple

from tenure._code import folders, left_out, questions
from tenure._code.unsent import callers, places
from tenure._code.unsent.claims import Claims
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Client, add_audit_hook

_WRITTEN_PATHS = {"open": 0, "os.link": 1, "os.mkdir": 0, "os.rename": 1, "sqlite3.connect": 0}
"""For each audit event, the position of that argument."""
_FOLDER_DESCRIPTORS = {"os.link": 3, "os.mkdir": 2, "os.rename": 3}
_COARSE_CLOCK = 5
"""`CLOCK_REALTIME_COARSE`, by which the kernel dates files."""
_NEVER = math.inf
"""The date of a folder that a task has only named. None of the other files in it are that task's."""
_distant_launch: str | None = None
"""The launch's folder, if this is a worker whose machine lacks it."""
_has_asked_for_directory = False
"""Until the job's code has, no absolute path in this process is taken to start from the node's folder."""
_scripts_folders: set[str] = set()
"""The folders directly in the node's that the job has made or entered as if they were in the script's."""
_chosen_folders: set[str] = set()
"""Those that it has entered by an absolute path of its own."""
_of_task, _logs = Claims(), Claims()


class Written(NamedTuple):
    drivers_path: str
    made_at: float | None = None
    """For a folder, when the task asked for it. Native code writes its files with no audit event."""
    is_by_descriptor: bool = False
    """It was opened by `os.open`, as a lock is, which is no sign that Python writes the files beside it."""


written: dict[str, Written] = {}
"""By their paths here, until `check_written` takes them."""


def watch_script() -> None:
    """Does nothing unless this process belongs to a submitted script."""
    if left_out.launch_folder() is not None:
        add_audit_hook(list(callers.LISTINGS), functools.partial(_check_listing, left_out.matching))
        add_audit_hook(["os.remove", "shutil.rmtree"], _on_removal)


def watch_worker(driver: Client, launch_folder: str, identity: str | None) -> bool:
    """Returns whether this machine lacks the launch's folder."""
    global _distant_launch

    @functools.lru_cache(maxsize=4096)
    def find(folder: str, pattern: str) -> list[str]:
        is_inside = places.is_within(folder, launch_folder)
        return (is_inside and questions.ask(driver, "left_out", folder, pattern)) or []

    add_audit_hook(list(callers.LISTINGS), functools.partial(_check_listing, find))
    if not folders.is_same(launch_folder, identity):
        _distant_launch = launch_folder
        add_audit_hook(list(_WRITTEN_PATHS), _on_write)
        add_audit_hook(["os.chdir"], _on_move)
    return _distant_launch is not None


def begin_task() -> None:
    written.clear()
    _of_task.clear()


def note_asking_for_directory() -> None:
    global _has_asked_for_directory
    _has_asked_for_directory = True


def _on_removal(event: str, args: tuple[Any, ...]) -> None:
    if args[1] in (None, -1) and (path := places.text_of(args[0])):
        with contextlib.suppress(OSError):  # The current directory has been removed.
            left_out.forget(os.path.abspath(path), is_folder=event == "shutil.rmtree")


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
    if event == "open" and not args[2] & (os.O_ACCMODE | os.O_CREAT):
        return
    if event in _FOLDER_DESCRIPTORS and args[_FOLDER_DESCRIPTORS[event]] != -1:
        return
    if not (path := places.text_of(args[_WRITTEN_PATHS[event]])):
        return
    if _is_a_log(sys._getframe().f_back):
        with contextlib.suppress(OSError):
            _logs.add(os.path.abspath(path))
    else:
        note_write(path, event=event, is_by_descriptor=event == "open" and args[1] is None)


def _on_move(event: str, args: tuple[Any, ...]) -> None:
    with contextlib.suppress(OSError):
        if (path := places.text_of(args[0])) and (top := _top_of(os.path.abspath(path))):
            if not os.path.isabs(path):
                if _starts_from_the_nodes_folder(path, is_folder=True):
                    _scripts_folders.add(top)
            elif not _has_asked_for_directory:  # Or the job may have resolved a relative path.
                _chosen_folders.add(top)


def _nodes_folder() -> str | None:
    return places.start and places.start[0]


def _top_of(path: str) -> str | None:
    """The entry of the node's folder that is this absolute path, or that has it."""
    if (folder := _nodes_folder()) is None or path == folder or not places.is_within(path, folder):
        return None
    return os.path.join(folder, path.removeprefix(folder).lstrip("/").partition("/")[0])


def _starts_from_the_nodes_folder(path: str, *, is_folder: bool) -> bool:
    """Then it was meant for the script's. But a folder that the node has already may well be a shared one."""
    if not os.path.isabs(path):
        if (top := _top_of(current := os.getcwd())) is None:
            return current == _nodes_folder()
        return top in _scripts_folders or not (top in _chosen_folders or _nodes_folder() == "/")
    if not _has_asked_for_directory:
        return False
    top = _top_of(path := os.path.normpath(path))
    return top in _scripts_folders or (top == path and not (is_folder and os.path.exists(path)))


def _is_a_log(frame: FrameType | None) -> bool:
    """A log is each machine's own."""
    return frame is not None and str(frame.f_globals.get("__name__")).partition(".")[0] == "logging"


def note_write(path: str, *, event: str = "", is_by_descriptor: bool = False) -> None:
    """It does not raise, since the task may remove the file again."""
    is_folder = event == "os.mkdir"
    if _distant_launch is None:
        return
    with contextlib.suppress(OSError):  # The current directory has been removed.
        drivers = here = os.path.abspath(path)
        if parent := written.get(os.path.dirname(here)):
            _of_task.add(here)
        if places.start and _starts_from_the_nodes_folder(path, is_folder=is_folder):
            drivers = here if places.is_within(here, _distant_launch) else places.moved(here, *places.start)
        elif parent and is_by_descriptor:  # `tempfile` names a folder, and then a file by its absolute path.
            drivers = os.path.join(parent.drivers_path, os.path.basename(here))
        if places.is_within(drivers, _distant_launch) and places.is_data(drivers, _distant_launch):
            if event == "open" and os.path.isdir(here):
                written.setdefault(here, Written(drivers, _NEVER))
                return
            made_at = time.clock_gettime(_COARSE_CLOCK) if is_folder else None
            written[here] = Written(drivers, made_at, is_by_descriptor)
            if is_folder and (top := _top_of(here)):
                _scripts_folders.add(top)


def check_written() -> None:
    """Raises if the task has left a file of which the driver has no equal."""
    assert places.driver is not None
    noted = {path: note for path in list(written) if (note := written.pop(path, None))}
    _of_task.clear()
    parents = {
        os.path.dirname(it) for it, note in noted.items() if not (note.made_at or note.is_by_descriptor)
    }
    for path, note in noted.items():
        is_watched_folder = note.made_at == _NEVER or (note.made_at is not None and path in parents)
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
    """The file itself, or those in the folder that have been written since then, and are nobody else's."""
    if os.path.isfile(path):
        yield path
    for parent, inner, names in os.walk(path):
        inner[:] = [it for it in inner if not _of_task.is_anothers(os.path.join(parent, it))]
        for file in (os.path.join(parent, it) for it in names):
            with contextlib.suppress(OSError):
                is_new = places.is_data(file, path) and os.path.getmtime(file) >= (since or 0)
                if is_new and not _of_task.is_anothers(file):
                    yield file
