"""Empties the caches that have handles, once no call is using them.

A call refreshes such a cache, but the next call may never come. A cache is never the only holder of what the
program can reach, and the next call fills it again, so emptying one is always safe.
"""

import contextlib
import os
import threading
import weakref
from typing import Protocol

_PERIOD_S = 5


class Cache(Protocol):
    def expire(self) -> bool:
        """Another thread calls this once a period, for as long as it returns `True`."""


_caches: dict[int, "weakref.ref[Cache]"] = {}
_lock = threading.RLock()
_timer: threading.Timer | None = None


def expire_soon(cache: Cache) -> None:
    global _timer
    with _lock:
        _caches[id(cache)] = weakref.ref(cache)
        if _timer is None or not _timer.is_alive():
            _timer = threading.Timer(_PERIOD_S, _expire_all)
            _timer.name, _timer.daemon = "tenure-watch", True
            with contextlib.suppress(RuntimeError):  # There is no thread to be had.
                _timer.start()


def _expire_all() -> None:
    global _caches, _timer
    with _lock:
        due, _caches, _timer = _caches, {}, None
    for reference in due.values():
        if (cache := reference()) is not None and cache.expire():
            expire_soon(cache)


def _after_fork_in_child() -> None:
    global _lock
    _lock = threading.RLock()  # Whichever thread held it did not come along.


os.register_at_fork(after_in_child=_after_fork_in_child)
