"""Finds the other threads that may have changed a variable during a checkpoint's call.

What they did would be taken for the call's doing, and a launch that skips the call would have it twice.
"""

import contextlib
import gc
import inspect
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from types import BuiltinFunctionType, FrameType, ModuleType

from tenure._inspection import reach
from tenure._resume.digests import is_own
from tenure._resume.uses import Use, uses_in


class Overlaps:
    def __init__(self) -> None:
        self._blocks: dict[object, set[int]] = {}
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def noting(self) -> Iterator[set[int]]:
        """The set gains the threads that are in such a block during this one."""
        key, threads = object(), {own := threading.get_ident()}
        with self._lock:
            for others in self._blocks.values():
                others.add(own)
                threads |= others
            self._blocks[key] = threads
        try:
            yield threads
        finally:
            with self._lock:
                del self._blocks[key]


def other_threads() -> dict[int, FrameType]:
    """The innermost frame of each, apart from tenure's own."""
    others = {it.ident for it in threading.enumerate() if not it.name.startswith("tenure-")}
    if not (others := others - {threading.get_ident()}):
        return {}
    with contextlib.ExitStack() as stack:
        if gc.isenabled():  # A collection within `_current_frames` can deadlock Python 3.11.
            stack.callback(gc.enable)
            gc.disable()
        return {ident: it for ident, it in sys._current_frames().items() if ident in others}


def at_work_since(before: Mapping[int, FrameType]) -> set[int]:
    """Those that were or are in the job's code, unless they have spent the time in one call of a library."""
    now = other_threads()
    ended = before.keys() - now.keys()  # One of these may have run anything, as a timer does.
    return ended | {
        ident
        for ident, top in (*before.items(), *now.items())
        if (before.get(ident) is not now.get(ident) or _is_the_jobs(top))
        and any(_is_the_jobs(it) and not _only_reports(it) for it, _ in traceback.walk_stack(top))
    }


def _is_the_jobs(frame: FrameType) -> bool:
    return is_own(frame.f_globals.get("__name__"))


def _only_reports(frame: FrameType) -> bool:
    """Whether it has no way to change the job's variables, as a loop that prints the progress has none."""
    code, uses = frame.f_code, uses_in(frame.f_code)
    is_given_any = any(inspect.getargs(code)) or code.co_freevars or code.co_cellvars
    return not (is_given_any or any(map(is_own, uses.imported))) and all(
        use is Use.LOOK_UP or (use is Use.READ and _is_inert(frame.f_globals.get(name)))
        for name, use in uses.of.items()
    )


def _is_inert(value: object) -> bool:
    owner = value.__self__ if type(value) is BuiltinFunctionType else value
    if type(owner) is ModuleType:
        return not is_own(owner.__name__)
    is_basic = any(type(owner) is it for it in (type(None), bool, float, int, str, threading.Event))
    return is_basic or reach.package_of(type(owner)) in ("logging", "pathlib")
