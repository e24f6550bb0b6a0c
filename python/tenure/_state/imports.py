"""The hook on imports. A caller notes their order, and a worker repeats and proves them in that order."""

import sys
import threading
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple, TypeVar

from tenure._code.unsent import libraries
from tenure._inspection import drivers_changes, drivers_uses, history, modules, refusal
from tenure._inspection.modules import Place
from tenure._native import NativeFiles
from tenure._state import surroundings, turns
from tenure._state.proof import worker
from tenure._state.surroundings import library_values

_F = TypeVar("_F", bound=Callable[..., Any])

_bootstrap: Any = sys.modules["_frozen_importlib"]
_find_and_load, _load_unlocked, _exec = _bootstrap._find_and_load, _bootstrap._load_unlocked, _bootstrap._exec
_module_from_spec = _bootstrap.module_from_spec


class _Thread(threading.local):
    def __init__(self) -> None:
        self.is_repeating = False
        self.times: list[int] = []
        """Those of the repeated imports that are running, the innermost last."""


_thread = _Thread()


def watch() -> None:
    surroundings.watch()
    drivers_uses.watch()
    _bootstrap._find_and_load, _bootstrap._load_unlocked, _bootstrap._exec = _find, _load, _reload
    _bootstrap.module_from_spec = _create
    history.note_unseen(modules.job_modules())
    drivers_changes.watch()


class _Earlier(NamedTuple):
    """A module's own functions still see the last values. The comparison shows if that matters."""

    turn: turns.Turn
    time: int

    def read(self, place: Place) -> tuple[object, ...]:
        return worker.receiver.read_at(place, self.time)

    def write(self, place: Place, value: object) -> bool:
        if place[1] == "__class__":
            self.turn.guard(value)
        return worker.receiver.write_at(place, self.time, value)


def _begin(turn: turns.Turn) -> None:
    assert worker.snapshot is not None
    # This comes first, so that an actor's thread either waits or is counted.
    turn.holds_calls = bool(worker.snapshot.values or library_values.wanted())
    others = turns.other_threads()
    if not worker.has_started_a_task:  # Only imports and set-ups have started threads, as in the caller.
        tops = sys._current_frames()
        others = {it for it in others if it in tops and turns.runs_job_code(tops[it])}
    turn.is_alone = not others and (turn.holds_calls or threading.active_count() == 1)
    turn.is_quiet = turn.is_alone or (turn.holds_calls and turns.are_idle_in_pools(others))
    turn.holds_calls = turn.is_quiet


def _gets_more(name: str) -> bool:
    """Whether a module has values that travel, or plugins."""
    snapshot = worker.snapshot
    assert snapshot is not None
    return any(it[0] == name for it in snapshot.values) or not snapshot.plugins.isdisjoint(
        snapshot.needs(name)
    )


def _as_part_of_importlib(function: _F) -> _F:
    """Python leaves the frames of this file out of tracebacks, and out of a warning's `stacklevel`."""
    function.__code__ = function.__code__.replace(co_filename=_load_unlocked.__code__.co_filename)
    return function


@_as_part_of_importlib
def _find(name: str, import_: object) -> Any:
    """It comes before the module's lock is taken, so other modules can be imported first."""
    if _thread.is_repeating or not (worker.is_due(name) or modules.is_held(sys.modules.get(name))):
        if not drivers_changes.packages:
            return _find_and_load(name, import_)
        with drivers_changes.importing(name):
            return _find_and_load(name, import_)
    with turns.taking(name) as turn:
        if turn is not None:
            _begin(turn)
        _thread.is_repeating = True
        try:
            with surroundings.importing_together(), worker:
                try:
                    worker.import_all(worker.before(name))
                    module = _find_and_load(name, import_)
                finally:
                    if turn is not None and worker.receiver.will_withhold():
                        turn.holds_calls = True
        finally:
            _thread.is_repeating = False
        worker.end_import()
    return module


@_as_part_of_importlib
def _create(spec: ModuleSpec) -> Any:
    module = _module_from_spec(spec)
    if (turn := turns.own()) is not None and not turn.is_alone and worker.is_due(spec.name):
        turn.is_incomplete = turn.is_incomplete or _gets_more(spec.name)
        turn.hold(module)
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
    was_repeated, outer = history.set_repeated(history.is_repeated() or time is not None), history.earlier()
    if time is not None and (turn := turns.own()) is not None and not turn.is_alone:
        history.set_earlier(_Earlier(turn, time))
    package, _, attribute = name.rpartition(".")
    try:
        with surroundings.importing(spec, is_job, time):
            module = _load_unlocked(spec)
            # From here on other threads skip its lock, and Python binds it only once this has returned.
            if package in sys.modules:
                try:  # noqa: SIM105 (a call of `suppress` would let them in)
                    setattr(sys.modules[package], attribute, module)
                except AttributeError:
                    pass  # Python warns of it.
    except Exception:
        if time is not None and (unknown := worker.receiver.unknown_at(time)):
            refusal.note_import_without(name, unknown)
        raise
    finally:
        history.set_repeated(was_repeated)
        history.set_earlier(outer)
        modules.note_import(name)
        if time is not None:
            _thread.times.pop()
    if isinstance(spec.loader, ExtensionFileLoader):
        NativeFiles.note_new_library()
    libraries.note_import(name)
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
