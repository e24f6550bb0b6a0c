"""An exit handler that runs before its job's end may not remove what the rest of the job may need.

Such a removal is skipped with a warning, and the handler goes on, since it may have rows still to save.
"""

import contextlib
import functools
import os
import posix
import sys
import threading
from collections import Counter
from collections.abc import Iterator

from tenure._code import writes
from tenure._native import Worker
from tenure._worker import threads

_MOST_REMOVALS = 100
"""A handler that removes one path more often than this is in a loop that lasts until it has gone."""


class _Skip(BaseException):
    """The call does nothing, and seems to have succeeded."""


class _Stop(BaseException):
    """Ends the handler."""


class _Guard:
    def __init__(self) -> None:
        self.thread: int | None = threading.get_ident()
        self.made: set[str] = set()
        self.kept: Counter[str] = Counter()

    def before_change(self, path: str, event: str) -> None:
        if threading.get_ident() != self.thread or threads.is_importing(sys._getframe()):
            return
        if not os.path.lexists(path):
            self.made.add(path)
        elif event in ("os.remove", "os.rmdir") and not self._has_made(path):
            self.kept[path] += 1
            raise _Stop if self.kept[path] > _MOST_REMOVALS else _Skip
        elif path in self.kept and not os.path.isdir(path):  # It was removed to make room for a new file.
            del self.kept[path]
            self.made.add(path)
            os.remove(path)
        elif path in self.kept and event == "os.mkdir":
            raise _Skip

    def _has_made(self, path: str) -> bool:
        return path in self.made or (path != (folder := os.path.dirname(path)) and self._has_made(folder))


@functools.cache
def _allow_skips() -> None:
    for name in ("remove", "unlink", "rmdir", "mkdir"):
        Worker.make_skippable(posix, name, _Skip)


@contextlib.contextmanager
def preventing(handler: str) -> Iterator[None]:
    writes.watch_all((guard := _Guard()).before_change)
    _allow_skips()
    outcome = "It went on without that."
    try:
        yield
    except (_Skip, _Stop):
        outcome = "It was stopped there, and anything that it had still to save is lost."
    finally:
        guard.thread = None
        if guard.kept:
            others = f" and {len(guard.kept) - 1} more" if len(guard.kept) > 1 else ""
            print(
                f"tenure: warning: a worker is ending before its job, so the exit handler {handler} may not "
                f"remove {min(guard.kept)}{others}. {outcome} Save in the task, and remove in the driver.",
                file=sys.stderr,
            )
