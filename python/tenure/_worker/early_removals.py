"""An exit handler that runs before its job's end may not remove what the rest of the job may need.

Such a removal is skipped with a warning, and the handler goes on, since it may have rows still to save.
"""

import contextlib
import os
import sys
import threading
from collections.abc import Callable, Iterator

from tenure._code import writes
from tenure._worker import threads


class _TooEarly(BaseException):
    """Prevents a removal. It ends the handler unless `_skipping` catches it."""


class _Repeated(_TooEarly):
    """The handler may be in a loop that lasts until the file has gone."""


class _Guard:
    def __init__(self) -> None:
        self.thread: int | None = threading.get_ident()
        self.made: set[str] = set()
        self.kept: set[str] = set()

    def before_change(self, path: str, event: str) -> None:
        if threading.get_ident() != self.thread or threads.is_importing(sys._getframe()):
            return
        if not os.path.lexists(path):
            self.made.add(path)
        elif event in ("os.remove", "os.rmdir") and not self._has_made(path):
            refusal = _Repeated if path in self.kept else _TooEarly
            self.kept.add(path)
            raise refusal
        elif path in self.kept and not os.path.isdir(path):  # It was removed to make room for a new file.
            self.kept.remove(path)
            self.made.add(path)
            os.remove(path)

    def _has_made(self, path: str) -> bool:
        return path in self.made or (path != (folder := os.path.dirname(path)) and self._has_made(folder))


def _skipping(remove: Callable[..., None]) -> Callable[..., None]:
    def remove_or_skip(path: object, *, dir_fd: int | None = None) -> None:
        try:
            remove(path, dir_fd=dir_fd)
        except _TooEarly as refusal:
            if isinstance(refusal, _Repeated) and dir_fd is None:  # `rmtree` passes one, and tries only once.
                raise

    return remove_or_skip


@contextlib.contextmanager
def preventing(handler: str) -> Iterator[None]:
    writes.watch_all((guard := _Guard()).before_change)
    originals = {it: getattr(os, it) for it in ("remove", "unlink", "rmdir")}
    vars(os).update({name: _skipping(it) for name, it in originals.items()})
    outcome = "It went on without that."
    try:
        yield
    except _TooEarly:
        outcome = "It was stopped there, and anything that it had still to save is lost."
    finally:
        guard.thread = None
        vars(os).update(originals)
        if guard.kept:
            others = f" and {len(guard.kept) - 1} more" if len(guard.kept) > 1 else ""
            print(
                f"tenure: warning: a worker is ending before its job, so the exit handler {handler} may not "
                f"remove {min(guard.kept)}{others}. {outcome} Save in the task, and remove in the driver.",
                file=sys.stderr,
            )
