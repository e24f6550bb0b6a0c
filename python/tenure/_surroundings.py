"""The directory, environment variables and command line that a new process would inherit from this one.

A job's workers start from their node's variables, and with the directory and command line that the driver
had at `init`. A pool's workers also get what the program has changed since, as those of a process pool do.
A task's worker follows its caller to another directory if its machine has that.
"""

import contextlib
import os
import sys
import time
import traceback
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tenure import _native
from tenure._code import folders, unsent


class _Start(NamedTuple):
    """This process, when it joined its job."""

    variables: dict[str, str]
    set_earlier: set[str]
    """The variables that the program had set or deleted by then."""
    folder: folders.Current | None
    working_dir: str | None
    arguments: list[str]


_start = _Start({}, set(), None, None, [])
_is_worker = False
_AT_START = ""
"""Stands for the folder in which each process started."""


def note_start_of_driver(working_dir: str | None, env_vars: Iterable[str]) -> None:
    global _start
    set_earlier = _differences(_inherited_variables()) - set(env_vars)
    _start = _Start(dict(os.environ), set_earlier, folders.current(), working_dir, sys.argv[1:])


def note_start_of_worker(has_working_dir: bool) -> None:
    global _start, _is_worker
    _is_worker = True
    working_dir = os.getcwd() if has_working_dir else None
    _start = _Start(dict(os.environ), set(), folders.current(), working_dir, sys.argv[1:])


def _inherited_variables() -> dict[str, str]:
    with contextlib.suppress(OSError), open("/proc/self/environ", "rb") as file:
        entries = [os.fsdecode(entry).partition("=") for entry in file.read().split(b"\0")]
        # Setting the process's title overwrites them. This machine's own variables must not pass for new.
        if inherited := {name: value for name, equals, value in reversed(entries) if equals}:
            return inherited
    return dict(os.environ)


def _differences(variables: dict[str, str]) -> set[str]:
    return {name for name, _ in variables.items() ^ dict(os.environ).items()}


class Changes(NamedTuple):
    variables: tuple[tuple[str, str | None], ...] = ()
    """`None` deletes one."""
    folder: folders.Current | str | None = None
    """A string is a path within the job's working directory."""
    command_line: tuple[str, ...] = ()
    """`sys.argv`, if its arguments have changed."""

    @classmethod
    def of_this_process(cls) -> "Changes":
        names = sorted(_start.set_earlier | _differences(_start.variables))
        variables = ((name, os.environ.get(name)) for name in names if not name.startswith("TENURE_"))
        command_line = tuple(map(str, sys.argv)) if sys.argv[1:] != _start.arguments else ()
        return cls(tuple(variables), _new_folder(), command_line)

    def apply(self) -> None:
        """In a new worker."""
        if self.folder == _AT_START:
            with contextlib.suppress(OSError):  # It has been removed.
                if _start.folder is not None:
                    folders.return_to(_start.folder)
        elif isinstance(self.folder, str) and _is_worker and _start.working_dir is not None:
            folders.enter_copy(_start.working_dir, self.folder)
        elif isinstance(self.folder, str):
            os.chdir(os.path.join(_start.working_dir or "", self.folder))
        elif self.folder is not None:
            _enter(self.folder)
        for name, value in self.variables:
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        time.tzset()
        sys.argv[:] = self.command_line or sys.argv


def _new_folder() -> folders.Current | str | None:
    return None if folders.current() == _start.folder else this_folder()


def this_folder() -> folders.Current | str | None:
    return as_found_elsewhere(folders.current())


def as_found_elsewhere(folder: folders.Current | None) -> folders.Current | str | None:
    """As another process of the job can find it."""
    working_dir = _start.working_dir
    if folder is not None and working_dir is not None:
        path = os.path.relpath(folder[0], os.path.realpath(working_dir))
        if path.partition(os.sep)[0] != os.pardir:
            return path
    return folder


def _enter(folder: folders.Current) -> None:
    folders.enter(folder)
    if not os.path.isdir(folder[0]) or not os.path.samefile(".", folder[0]):
        raise FileNotFoundError(
            f"The program has moved to {folder[0]}, and {os.uname().nodename} does not have that directory, "
            "so its calls would read other files there. Put it on a shared file system or inside "
            "runtime_env['working_dir'], or move back before you use the pool."
        )


# A task's directory


class Move(NamedTuple):
    """Where a caller has gone since it joined its job."""

    folder: folders.Current | str
    """A string is a path within the job's working directory."""


_followed: tuple[Move, str | None] | None = None
"""With the path at which that has left this worker."""


def current_path() -> str | None:
    try:
        return os.getcwd()
    except OSError:
        return None


def current_place() -> object:
    """A program may rename a directory that it has left, and make another at that path."""
    path = current_path()
    return path if _start.folder is None or path == _start.folder[0] else (path, folders.identity("."))


def move() -> Move | None:
    """A driver's does not count with a `working_dir`, since that is the tasks' directory."""
    if not _is_worker and _start.working_dir is not None:
        return None
    if _followed is not None and current_path() in (_followed[1], None):
        return _followed[0]
    has_moved = _start.folder is not None and current_path() != _start.folder[0]
    return Move(folder) if has_moved and (folder := this_folder()) else None


def unless_at_start(folder: folders.Current | str | None) -> folders.Current | str:
    return _AT_START if folder is None or folder == as_found_elsewhere(_start.folder) else folder


def is_for_an_import(folder: folders.Current | str) -> bool:
    """In a worker that could not follow, an import's own move must last, so it is given no folder in vain."""
    if _followed is None or _start.folder is None or _followed[1] != _start.folder[0]:
        return True
    return bool(folder) if isinstance(folder, str) else folders.is_same(folder[0], folder[2])


def follow(moved: Move) -> None:
    """If this machine lacks it, tasks go on until they read a file that the driver has there."""
    global _followed
    try:
        Changes(folder=moved.folder).apply()
    except OSError:
        Changes(folder=_AT_START).apply()
        if not isinstance(moved.folder, str):
            unsent.note_move(moved.folder[0])
    _followed = moved, current_path()


@contextlib.contextmanager
def visiting(folder: folders.Current | str | None) -> Iterator[None]:
    """It stays where it is if this machine lacks that folder."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            stack.callback(os.close, here := os.open(".", os.O_PATH))
            stack.callback(os.fchdir, here)
            if folder is not None and is_here(folder):
                Changes(folder=folder).apply()
        yield


def is_here(folder: folders.Current | str) -> bool:
    return isinstance(folder, str) or folders.is_same(folder[0], folder[2])


_left: list[str | None] = []
"""Where this worker was before the running task's own code first moved it."""


def watch_moves() -> None:
    def on_move(*_: object) -> None:
        callers = [
            str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe(1))
        ]
        if callers[0].startswith("tenure.") or any(it.endswith("importlib._bootstrap") for it in callers):
            _left.clear()  # Any other worker would go there too.
        elif not _left:
            _left.append(current_path())

    _native.add_audit_hook(["os.chdir"], on_move)


def end_task() -> None:
    """A worker that a task has moved takes no more. Going back would undo a set-up that runs only once."""
    if _left and _left.pop() != current_path():
        _native.note_disrupted_task()


def begin_task() -> None:
    """The program may have removed the directory, and made another at the same path."""
    if _followed is not None and current_path() is None:
        with contextlib.suppress(OSError):
            follow(_followed[0])
