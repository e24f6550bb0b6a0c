"""The hook on imports. A caller notes their order, and a worker repeats and proves them in that order."""

import sys
import threading
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from types import ModuleType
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
        self.is_repeating = False
        self.times: list[int] = []
        """Those of the repeated imports that are running, the innermost last."""


_thread = _Thread()


def watch() -> None:
    surroundings.watch()
    _bootstrap._find_and_load, _bootstrap._load_unlocked, _bootstrap._exec = _find, _load, _reload
    history.note_unseen(modules.job_modules())


def _as_part_of_importlib(function: _F) -> _F:
    """Python leaves the frames of this file out of tracebacks, and out of a warning's `stacklevel`."""
    function.__code__ = function.__code__.replace(co_filename=_load_unlocked.__code__.co_filename)
    return function


@_as_part_of_importlib
def _find(name: str, import_: object) -> Any:
    """It comes before the module's lock is taken, so other modules can be imported first."""
    if _thread.is_repeating or not worker.is_due(name):
        return _find_and_load(name, import_)
    _thread.is_repeating = True
    try:
        with surroundings.importing_together(), worker:
            worker.import_all(worker.before(name))
            module = _find_and_load(name, import_)
    finally:
        _thread.is_repeating = False
    worker.end_import()
    return module


@_as_part_of_importlib
def _load(spec: ModuleSpec) -> Any:
    name, is_job = spec.name, modules.is_job_spec(spec)
    time = None if worker.snapshot is None else worker.snapshot.facts.began.get(name)
    if is_job:
        history.note_start(name)
    if time is not None:
        worker.receiver.show(time)
        _thread.times.append(time)
    was_repeated = history.set_repeated(history.is_repeated() or time is not None)
    try:
        with surroundings.importing(spec, is_job):
            module = _load_unlocked(spec)
    except Exception:
        if time is not None and (unknown := worker.receiver.unknown_at(time)):
            refusal.note_import_without(name, unknown)
        raise
    finally:
        history.set_repeated(was_repeated)
        modules.note_import(name)
        if time is not None:
            _thread.times.pop()
    if isinstance(spec.loader, ExtensionFileLoader):
        NativeFiles.note_new_library()
    if modules.is_job(name):
        history.note_end(name)
    if time is not None and _thread.times:
        worker.receiver.show(_thread.times[-1])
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
