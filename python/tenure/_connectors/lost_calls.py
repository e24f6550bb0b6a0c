"""What the program's exit does about calls that could not be finished: it says so, and fails.

A call counts if the program had ended before it, it neither returned nor raised an exception of its own, and
no thread, callback or exit handler has read its future.
"""

import sys
from concurrent.futures import Future
from typing import Any, TypeVar

from tenure._native import fail_at_exit

T = TypeVar("T")

has_begun = False
_lost: list[tuple["CallFuture[Any]", BaseException]] = []


class CallFuture(Future[T]):
    is_read = False

    def result(self, timeout: float | None = None) -> T:
        try:
            value = super().result(timeout)
            if self._exception is not None:  # `Future` takes an exception that is false for no exception.
                raise self._exception
            return value
        finally:
            self.is_read = self.done()
            del self  # The error's traceback would keep it in a cycle.

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        self.is_read = True
        return error


def note_lost(future: CallFuture[Any], reason: BaseException) -> None:
    if has_begun:
        _lost.append((future, reason))


def report() -> None:
    if unread := {future: reason for future, reason in _lost if not future.is_read}:
        fail_at_exit()
        text = f"{len(unread)} of an Executor's calls had not finished when the program exited"
        print(f"tenure: error: {text}: {next(iter(unread.values()))!r}", file=sys.stderr)


def forget() -> None:
    global has_begun
    has_begun = False
    _lost.clear()
