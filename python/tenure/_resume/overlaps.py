"""Finds the other threads that may have changed a variable during a checkpoint's call.

What they did would be taken for the call's doing, and a launch that skips the call would have it twice.
"""

import contextlib
import gc
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from types import FrameType, FunctionType, ModuleType
from typing import Any

from tenure._inspection import modules
from tenure._inspection.reach import package_of
from tenure._resume.digests import is_own, is_own_function
from tenure._resume.inputs import Reach
from tenure._resume.uses import Use, uses_in

AtWork = dict[int, list[FrameType] | None]
"""Each thread's frames in the job's code. One that has ended has none, and may have run anything."""

_MOST_OBJECTS = 2000
"""A thread that has more is taken to have any."""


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


def at_work_since(before: Mapping[int, FrameType]) -> AtWork:
    """Those that were or are in the job's code, unless they have spent the time in one call of a library."""
    now, found = other_threads(), AtWork()
    for ident, top in (*before.items(), *now.items()):
        if before.get(ident) is not now.get(ident) or _is_the_jobs(top):
            frames = (it for it, _ in traceback.walk_stack(top))
            found[ident] = [*(found.get(ident) or ()), *filter(_is_the_jobs, frames)]
    return found | dict.fromkeys(before.keys() - now.keys())


def able_to_change(threads: AtWork, variables: list[str], reach: Reach) -> set[int]:
    if not (threads and variables):
        return set()
    readings, tallies = reach.readings, reach.variables.tallies
    added_to = [tallies[it].read() for it in variables if it in tallies]
    objects = {id(it) for it in added_to if type(it) in (list, set)}
    objects.update(*(readings[it].mutable_objects() for it in variables if it in readings))
    words = {it.rpartition(".")[2] for it in variables}
    return {ident for ident, it in threads.items() if it is None or _may_reach(it, words, objects)}


def _is_the_jobs(frame: FrameType) -> bool:
    return is_own(frame.f_globals.get("__name__"))


def _may_reach(frames: list[FrameType], words: set[str], objects: set[int]) -> bool:
    """Whether their code can come to assign one of those names, or to have one of those objects."""
    codes = [(it.f_code, it.f_globals) for it in frames]
    values = [value for it in frames if it.f_locals is not it.f_globals for value in [*it.f_locals.values()]]
    seen: dict[int, object] = {}
    while codes or values:
        if codes:
            code, namespace = codes.pop()
            if words.intersection((uses := uses_in(code)).assigned) or any(map(is_own, uses.imported)):
                return True
            values += (namespace.get(it) for it in uses.read_globals if uses.of.get(it) is not Use.LOOK_UP)
        elif id(value := values.pop()) not in seen:
            seen[id(value)] = value
            if id(value) in objects or len(seen) > _MOST_OBJECTS or _may_bring_anything(value):
                return True
            if type(value) is FunctionType and is_own_function(value):
                codes.append((value.__code__, value.__globals__))
            values += _parts_of(value)
    return False


def _may_bring_anything(value: object) -> bool:
    if issubclass(type(value), ModuleType):
        return is_own(modules.namespace_of(value).get("__name__"))
    return package_of(type(value)) in ("queue", "_queue")


def _parts_of(value: Any) -> list[object]:
    if (kind := type(value)) is FunctionType:
        return [value.__closure__, value.__defaults__, value.__kwdefaults__]
    is_a_librarys_class = issubclass(kind, type) and not is_own(getattr(value, "__module__", None))
    if is_a_librarys_class or issubclass(kind, ModuleType) or package_of(kind) == "logging":
        return []
    return gc.get_referents(value)
