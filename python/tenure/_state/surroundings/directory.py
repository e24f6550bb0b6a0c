"""The current directory. A worker follows its caller to another if its machine has that one."""

import contextlib
import functools
import os
import sys
from typing import Any

from tenure import _native
from tenure._code import folders, unsent
from tenure._inspection import declarations, refusal
from tenure._state.surroundings.variables import importing_module, stack

Place = folders.Current | str | None
"""`None` is where each process began the job, and a string is a path within the job's working directory."""

_start: folders.Current | None = None
_working_dir: str | None = None
_is_worker = False
_followed: tuple[Place, str | None] | None = None
"""The caller's place, and the path at which that has left this worker."""
_is_at_the_callers = True
_last_move_was_absolute = False
is_moved = False
"""Whether an earlier task has left this worker elsewhere. One that has threads outlives that task."""
_left: list[str | None] = []
"""Where this worker was before the running task's own code first moved it."""
has_task_moved = functools.partial(bool, _left)
"""It is native, since a batch asks after each item."""


def note_start_of_driver(working_dir: str | None) -> None:
    global _start, _working_dir
    _start, _working_dir = folders.current(), working_dir


def note_start_of_worker(drivers: folders.Current | None, has_working_dir: bool) -> None:
    global _start, _working_dir, _is_worker, _is_at_the_callers
    _start, _working_dir, _is_worker = folders.current(), os.getcwd() if has_working_dir else None, True
    _is_at_the_callers = drivers is not None and folders.is_same(".", drivers[2])
    _native.add_audit_hook(["os.chdir"], _note_move)


def path() -> str | None:
    try:
        return os.getcwd()
    except OSError:
        return None


def state() -> object:
    """A program may rename a directory that it has left, and make another at that path."""
    here = path()
    return here if _start is None or here == _start[0] else (here, folders.identity("."))


def note_signs(signs: _native.Signs) -> None:
    signs.add_variables(globals(), "_start")
    if type(now := state()) is tuple:
        signs.add_call(now, state)
    else:
        signs.add_directory()


def read() -> Place:
    if _followed is not None and path() in (_followed[1], None):
        return _followed[0]
    return folders.current()


def portable(place: Place, *, to_a_pool: bool) -> Place:
    """As another process of the job can find it. With a `working_dir`, a driver's tasks stay in that."""
    if place is None or isinstance(place, str):
        return place
    if (_start is not None and place[0] == _start[0]) or (_working_dir and not _is_worker and not to_a_pool):
        return None
    if _working_dir is not None:
        relative = os.path.relpath(place[0], os.path.realpath(_working_dir))
        if relative.partition(os.sep)[0] != os.pardir:
            return relative
    return place


# The worker's side


def _go_to(place: Place) -> None:
    """Raises `OSError` if this machine lacks it."""
    if place is None:
        if _start is not None:
            with contextlib.suppress(OSError):  # It has been removed.
                folders.return_to(_start)
    elif isinstance(place, str):
        folders.enter_copy(_working_dir or "", place)
    else:
        folders.enter(place)
        if not os.path.isdir(place[0]) or not os.path.samefile(".", place[0]):
            raise FileNotFoundError(
                f"The program has moved to {place[0]}, and {os.uname().nodename} does not have that "
                "directory, so its calls would read other files there. Put it on a shared file system or "
                "inside runtime_env['working_dir'], or move back before you use the pool."
            )


def follow(place: Place, *, is_needed: bool) -> None:
    """If this machine lacks it and it is not needed, tasks go on until they use a relative path."""
    global _followed, _is_at_the_callers
    if _followed is None and place is None and (_start is None or path() == _start[0]):
        return
    if _followed is not None and _followed == (place, path()):
        return
    try:
        _go_to(place)
        if place is not None:
            _is_at_the_callers = True
            unsent.watch_directory()
    except OSError:
        if is_needed:
            raise
        _is_at_the_callers = False
        unsent.leave_behind(place if isinstance(place, str) else str(place and place[0]))
    _followed = place, path()


def is_current(place: Place) -> bool:
    return place == portable(read(), to_a_pool=True)


def visit(place: Place) -> None:
    """For an import, which reads no relative path as a rule. So it is no error if this machine lacks it."""
    is_here = place is None or isinstance(place, str) or folders.is_same(place[0], place[2])
    with contextlib.suppress(OSError):
        _go_to(place if is_here else None)


def keeps_move(module: str, callers: Place) -> bool:
    """The caller is still where this module's import took it, and the worker's import has just moved too."""
    global _followed
    if is_current(callers):
        return False
    if not _is_at_the_callers:
        # A folder that the import has chosen for itself stands for the one that this node lacks.
        if not _last_move_was_absolute:
            return False
    elif f"{module}.__import__" not in declarations.in_force.local:
        refusal.refuse(
            f"The caller has imported {module}, and a worker that imports it again moves to another "
            f"directory, {path()}. Move in a function, and not at import. If each process is meant to have "
            f'its own, add tenure.local("{module}.__import__").',
            [module],
        )
    _followed = _followed[0] if _followed else None, path()
    return True


def _note_move(event: str, args: tuple[Any, ...]) -> None:
    global _last_move_was_absolute
    _last_move_was_absolute = not isinstance(args[0], int) and os.path.isabs(args[0])
    is_the_runtimes = str(sys._getframe(1).f_globals.get("__name__")).startswith("tenure.")
    if not _left and not is_the_runtimes and importing_module(stack()) is None:
        _left.append(path())


def begin_task() -> None:
    """The program may have removed the directory, and made another at the same path."""
    if _followed is not None and path() is None:
        follow(_followed[0], is_needed=False)


def end_task() -> None:
    """A worker that a task has moved takes no more. Going back would undo a set-up that runs only once."""
    global is_moved
    if _left and _left.pop() != path():
        is_moved = True
        _native.note_disrupted_task()


def note_signs_of_task(signs: _native.Signs) -> None:
    """While those hold, `begin_task` and `end_task` have nothing to do, and the worker has not been moved."""
    followed, has_moved = signs.add_variables(globals(), "_followed", "is_moved")
    signs.add_length(_left, 0)
    if followed is not None:
        signs.add_directory()
    if has_moved or path() is None:
        signs.spend()
