"""Under `tenure adopt`, tells which names the driver's code has used before one of its calls.

No digest shows whether the driver has changed an object that cannot be read, such as a connection. If none of
the code that it has run mentions that object, it has not.
"""

import atexit
import sys
import threading
import traceback
from inspect import CO_OPTIMIZED
from types import CodeType, FrameType

from tenure._inspection import history, modules, sightings
from tenure._interpreter import bytecode, data_flow

ANY = "*"
"""It stands for every name."""

_seen = set[CodeType]()
_pending = list[tuple[sightings.Kind, str, frozenset[str]]]()
"""The names that code has mentioned since the last call, each with the module whose import ran that code.

A name is "overwritten" if a function changes it with no test of it, so that is no fill on first use.
"""


def watch() -> None:
    """It is called as tenure is imported. A worker calls `stop`."""
    if sightings.folder is None:
        return
    if modules.job_modules() and has_script_acted():
        _pending.append(("used", "", frozenset([ANY])))
    for frame in _running_frames():
        _note_call(frame)
    sys.settrace(_note_call)
    threading.settrace(_note_call)
    atexit.register(stop)  # Python would go on calling the hook while it takes this module apart.


def has_script_acted() -> bool:
    """Whether the job's code on the stack has called anything, or has assigned to a part of an object."""
    frames = _running_frames()
    done = (step for it in frames for step in bytecode.steps_of(it.f_code) if step.offset < it.f_lasti)
    return any(it.action in ("call", "store attribute", "store item") for it in done)


def _running_frames() -> list[FrameType]:
    return [it for it, _ in traceback.walk_stack(sys._getframe()) if _is_of_the_job(it)]


def stop() -> None:
    if sys.gettrace() is _note_call:
        sys.settrace(None)
        threading.settrace(None)
        _pending.clear()


def _is_of_the_job(frame: FrameType) -> bool:
    return (name := str(frame.f_globals.get("__name__"))) == "__main__" or modules.is_job(name)


def _note_call(frame: FrameType, *_: object) -> None:
    if (code := frame.f_code) not in _seen:
        is_importing = getattr(spec := frame.f_globals.get("__spec__"), "_initializing", False)
        _seen.update([] if is_importing else [code])
        if _is_of_the_job(frame):
            is_a_function = code.co_flags & CO_OPTIMIZED
            words = data_flow.words_in(code) if is_a_function else bytecode.names_read_at_top_level(code)
            importer = spec.name if spec and is_importing else ""
            _pending.append(("used", importer, words))
            if is_a_function and "setdefault" not in code.co_names:
                codes = (it.f_code for it, _ in traceback.walk_stack(frame) if _is_of_the_job(it))
                tested = (data_flow.words_tested_by(it) for it in codes if it.co_flags & CO_OPTIMIZED)
                _pending.append(
                    ("overwritten", importer, data_flow.words_written_by(code).difference(*tested))
                )
            history.version += 1  # The next call then takes a snapshot, and so calls `report`.


def report() -> None:
    """The driver is making a call."""
    while _pending:
        kind, importer, words = _pending.pop()
        sightings.record(
            kind, importer, " ".join(sorted(it for it in words if it.isidentifier() or it == ANY))
        )
