"""The hook on imports. A caller notes their order, and a worker repeats and proves them in that order."""

import sys
import threading
import traceback
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from types import FrameType, ModuleType
from typing import Any, TypeVar

from tenure._inspection import history, modules, refusal
from tenure._native import NativeFiles
from tenure._state import surroundings
from tenure._state.proof import worker

_F = TypeVar("_F", bound=Callable[..., Any])

_bootstrap: Any = sys.modules["_frozen_importlib"]
_find_and_load, _load_unlocked, _exec = _bootstrap._find_and_load, _bootstrap._load_unlocked, _bootstrap._exec


class _Thread(threading.local):
    def __init__(self) -> None:
        self.wanted: str | None = None
        """The module that the program has asked for, while its import is being repeated."""
        self.times: list[int] = []
        """Those of the repeated imports that are running, the innermost last."""


_thread = _Thread()


def watch() -> None:
    surroundings.watch()
    _bootstrap._find_and_load, _bootstrap._load_unlocked, _bootstrap._exec = _find, _load, _reload
    history.note_unseen(modules.job_modules())


def _show(time: int) -> None:
    """Variables are not set back while another thread could see that.

    The import then sees their last values. If that changes its outcome, the comparison refuses the task.
    """
    others = (top for ident, top in sys._current_frames().items() if ident != threading.get_ident())
    worker.receiver.show(history.LAST + 1 if any(map(_runs_job_code, others)) else time)


def _runs_job_code(top: FrameType) -> bool:
    """Not if the thread is waiting, with no time limit, for another thread or for an import."""
    home = top.f_globals.get("__name__")
    if home == "threading" and top.f_locals.get("timeout", 0) in (None, -1):
        return False
    if top.f_globals is vars(_bootstrap) and top.f_code.co_name == "acquire":
        return False
    homes = {
        str(it.f_globals.get("__name__"))
        for it, _ in traceback.walk_stack(top)
        if it.f_code.co_name != "<module>"
    }
    return any(it == "__main__" or modules.is_job(it) for it in homes)


def _as_part_of_importlib(function: _F) -> _F:
    """Python leaves the frames of this file out of tracebacks, and out of a warning's `stacklevel`."""
    function.__code__ = function.__code__.replace(co_filename=_load_unlocked.__code__.co_filename)
    return function


@_as_part_of_importlib
def _find(name: str, import_: object) -> Any:
    """It comes before the module's lock is taken, so other modules can be imported first."""
    if _thread.wanted is not None or not worker.is_due(name):
        return _find_and_load(name, import_)
    _thread.wanted = name
    try:
        with surroundings.importing_together(), worker:
            worker.import_all(worker.before(name))
            module = _find_and_load(name, import_)
    finally:
        _thread.wanted = None
    worker.end_import()
    return module


@_as_part_of_importlib
def _load(spec: ModuleSpec) -> Any:
    name, is_job = spec.name, modules.is_job_spec(spec)
    time = None if worker.snapshot is None else worker.snapshot.facts.began.get(name)
    if is_job:
        history.note_start(name)
    if time is not None:
        _show(time)
        _thread.times.append(time)
    is_shared = is_job and time is not None and name == _thread.wanted and threading.active_count() > 1
    was_repeated = history.set_repeated(history.is_repeated() or time is not None)
    try:
        with surroundings.importing(spec, is_job):
            module = _load_unlocked(spec)
            if is_shared:  # Other threads go on waiting for the module's lock.
                vars(spec)["_initializing"] = True
    except Exception:
        if time is not None and (unknown := worker.receiver.unknown_at(time)):
            refusal.note_import_without(name, unknown)
        raise
    finally:
        history.set_repeated(was_repeated)
        modules.note_import(name)
        if time is not None:
            _thread.times.pop()
    if is_shared:
        try:
            worker.receiver.show_in(name)
        finally:
            vars(spec)["_initializing"] = False
    if isinstance(spec.loader, ExtensionFileLoader):
        NativeFiles.note_new_library()
    if modules.is_job(name):
        history.note_end(name)
    if time is not None and _thread.times:
        _show(_thread.times[-1])
    return module


@_as_part_of_importlib
def _reload(spec: ModuleSpec, module: ModuleType) -> Any:
    try:
        with surroundings.importing(spec, modules.is_job_spec(spec), is_reload=True):
            reloaded = _exec(spec, module)
    finally:
        modules.note_import(spec.name)
    if modules.is_job(spec.name):
        history.note_end(spec.name)
    return reloaded
