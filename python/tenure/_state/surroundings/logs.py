"""Undoes what a task's own code does to loggers: their handlers, filters, levels and other attributes.

A change stays if something that lasts may say that it has been made, since no later task would make it again.
That is so for one that is made by a library, an import, a cache's function, or behind a `local` flag.
"""

import contextlib
import functools
import logging
import os
import sys
import traceback
from collections.abc import Callable, Iterable
from inspect import CO_OPTIMIZED
from types import CodeType, FrameType
from typing import Any, NamedTuple

from tenure._inspection import modules
from tenure._inspection.memo_shapes import shapes_in
from tenure._inspection.modules import ABSENT
from tenure._interpreter import data_flow

_SETTINGS = "disabled", "filters", "handlers", "level", "propagate"


class Change(NamedTuple):
    logger: logging.Logger
    attribute: str
    old: object
    new: object
    is_item: bool
    """If so, the attribute is a list that has gained `new` or lost `old`."""
    callers: list[CodeType]


changes: list[Change] = []


@functools.cache
def watch(lasting_names: Callable[[], Iterable[str] | None]) -> None:
    """`lasting_names` returns those of the variables that last, or `None` if every change is to stay."""

    def note(logger: logging.Logger, attribute: str, old: object, new: object, is_item: bool) -> None:
        if old is not new and (callers := _job_callers(sys._getframe(2))):
            lasting = lasting_names()
            if lasting is not None and not _may_be_skipped_later(callers, {*lasting}):
                changes.append(Change(logger, attribute, old, new, is_item, [it.f_code for it in callers]))

    def set_attribute(logger: logging.Logger, name: str, value: object) -> None:
        old = vars(logger).get(name, ABSENT)
        object.__setattr__(logger, name, value)
        if (name in _SETTINGS and old is not ABSENT) or _is_of_the_job(sys._getframe(1)):
            note(logger, name, old, value, False)

    def noting_items(method: Any, attribute: str) -> Any:
        @functools.wraps(method)
        def change(logger: logging.Logger, *args: object, **kwargs: object) -> None:
            before = [*getattr(logger, attribute)]
            method(logger, *args, **kwargs)
            after = getattr(logger, attribute)
            for old in (it for it in before if it not in after):
                note(logger, attribute, old, ABSENT, True)
            for new in (it for it in after if it not in before):
                note(logger, attribute, ABSENT, new, True)

        return change

    type.__setattr__(logging.Logger, "__setattr__", set_attribute)
    for name in "addFilter", "removeFilter", "addHandler", "removeHandler":
        attribute = "filters" if name.endswith("Filter") else "handlers"
        setattr(logging.Logger, name, noting_items(getattr(logging.Logger, name), attribute))


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _is_of_the_job(frame: FrameType) -> bool:
    is_the_workers = frame.f_globals.get("__package__") == "tenure._worker"
    return (_module_of(frame) == "__main__" and not is_the_workers) or modules.is_job(_module_of(frame))


def _job_callers(top: FrameType) -> list[FrameType]:
    """The job's code on the stack. It is empty if a library has made the change."""
    frames = [it for it, _ in traceback.walk_stack(top) if _module_of(it).partition(".")[0] != "logging"]
    of_the_job = [it for it in frames if _is_of_the_job(it)]
    return of_the_job if of_the_job[:1] == frames[:1] else []


def _may_be_skipped_later(frames: list[FrameType], lasting: set[str]) -> bool:
    """The innermost frame comes first. A test of what lasts matters only if a branch may skip the change."""
    has_branch = False
    for frame in frames:
        has_branch = has_branch or data_flow.may_skip(frame.f_code, frame.f_lasti)
        if may_run_once(frame.f_code, lasting, has_branch):
            return True
    return False


def may_run_once(code: CodeType, lasting: set[str], has_branch: bool = True) -> bool:
    if not code.co_flags & CO_OPTIMIZED or code.co_name in lasting:
        return True
    return has_branch and (bool(shapes_in(code)) or not lasting.isdisjoint(data_flow.words_tested_by(code)))


def keep_those_made_in(name: str) -> None:
    """The cache of this dotted name has got an entry."""
    changes[:] = [it for it in changes if name.rpartition(".")[2] not in (at.co_name for at in it.callers)]


def undo() -> bool:
    """Returns false if the next task must have another process, since it would empty this one's file."""
    removed = list[Any]()
    while changes:
        logger, attribute, old, new, is_item, _ = changes.pop()
        if is_item:
            items = [it for it in getattr(logger, attribute) if it is not new]
            removed += [new] if len(items) < len(getattr(logger, attribute)) else []
            getattr(logger, attribute)[:] = items if old is ABSENT or old in items else [*items, old]
        elif old is ABSENT:
            vars(logger).pop(attribute, None)
        else:
            vars(logger)[attribute] = old
    logging.disable(logging.root.manager.disable)  # This empties each logger's cache of its level.
    for handler in (it for it in removed if isinstance(it, logging.Handler)):
        with contextlib.suppress(OSError, ValueError):  # Its stream has been closed.
            handler.flush()
    return not any(is_begun_by_this_process(getattr(it, "stream", None)) for it in removed)


def is_begun_by_this_process(file: object) -> bool:
    """Whether its name has this process's id, and opening it again would empty it."""
    return str(getattr(file, "mode", "")).startswith("w") and str(os.getpid()) in str(
        getattr(file, "name", "")
    )
