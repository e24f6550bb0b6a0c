"""Tells which errors of a read say nothing about its value, so that a later read may succeed."""

import traceback
from types import FrameType

from tenure.exceptions import ActorUnavailableError, ObjectStoreFullError, OwnerLostError, TaskError


def may_pass(error: BaseException) -> bool:
    return is_provisional(error) or is_the_readers(error)


def is_provisional(error: BaseException) -> bool:
    if isinstance(error, TaskError):
        return False
    if isinstance(error, ActorUnavailableError):
        return "still pending" in str(error)
    return isinstance(error, OwnerLostError) and "the read may be repeated" in str(error)


def is_the_readers(error: BaseException) -> bool:
    """Whether the reader has been interrupted, or lacks room."""
    if isinstance(error, TaskError):
        return False
    if isinstance(error, ObjectStoreFullError):
        return "could not be stored on node" not in str(error)  # That is how its task has ended.
    frames = (it for it, _ in traceback.walk_tb(error.__traceback__))
    return isinstance(error, MemoryError) or not isinstance(error, Exception) or any(map(_is_handler, frames))


def _is_handler(frame: FrameType) -> bool:
    """A signal's handler is given the frame that it has interrupted, which is also its caller."""
    values = [*frame.f_locals.values()] if frame.f_code.co_name != "<module>" else []
    values += [it[-1] for it in values if type(it) is tuple and it]
    return frame.f_back is not None and any(it is frame.f_back for it in values)
