"""Ends a worker as the standard library ends a process, after its threads, finalizers and executors."""

import inspect
import sys
import threading
from collections.abc import Callable
from typing import Any

from tenure._api import session

_JOIN_POLL_S = 0.1
_PROCESS_POOLS = (
    "concurrent.futures.process",
    "joblib.externals.loky.process_executor",
    "loky.process_executor",
)
_EXECUTORS = ("concurrent.futures.thread", *_PROCESS_POOLS)


def has_threads_or_finalizers() -> bool:
    """Whether `finish` will have threads to wait for or finalizers to run."""
    has_finalizers = getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", None)
    return bool(has_finalizers) or has_threads()


def has_threads() -> bool:
    """Whether this process has any that its exit waits for."""
    return any(not it.daemon for it in threading.enumerate() if it is not threading.main_thread())


def tell_threads() -> None:
    """Lets those end that wait for the main thread to end, or for a hook of `threading`."""
    internals, main = vars(threading), vars(threading.main_thread())
    if main.get("_tstate_lock"):
        main["_tstate_lock"].release()
        internals["_main_thread"]._stop()
    elif handle := main.get("_handle") or main.get("_os_thread_handle"):
        handle._set_done()
    hooks = internals["_threading_atexits"]
    for stop in [it for it in reversed(hooks) if not _closes_executors(it)]:
        hooks.remove(stop)
        stop()


def finish_threads() -> None:
    """As `threading._shutdown`, but executors are closed last, since the other threads may still use them."""
    tell_threads()
    internals = vars(threading)
    hooks = internals["_threading_atexits"]
    _join_threads(but=_is_an_executors)
    internals["_SHUTTING_DOWN"] = True
    for close in reversed(hooks):
        close()
    _join_threads(but=lambda _: False)


def _join_threads(but: Callable[[threading.Thread], bool]) -> None:
    while left := [it for it in threading.enumerate() if it.is_alive() and not it.daemon and not but(it)]:
        left[0].join(_JOIN_POLL_S)  # An executor lists its thread only after it has started it.


def _closes_executors(hook: Any) -> bool:
    """Python 3.13 wraps each hook in a closure, and the earlier ones in a `partial`."""
    function = getattr(hook, "func", None) or inspect.getclosurevars(hook).nonlocals.get("func")
    return getattr(function, "__module__", None) in ("tenure._connectors.executor", *_EXECUTORS)


def _is_an_executors(thread: threading.Thread) -> bool:
    modules = map(sys.modules.get, _EXECUTORS)
    lists = (getattr(it, name, ()) for it in modules for name in ("_threads_queues", "_threads_wakeups"))
    return thread.name.startswith("tenure-") or any(thread in it for it in lists)


def close_process_pools() -> None:
    for module in filter(None, map(sys.modules.get, _PROCESS_POOLS)):
        getattr(module, "_python_exit", int)()


def finish() -> None:
    """Ends a worker as a process pool's ends, after its finalizers, threads and executors."""
    if (util := sys.modules.get("multiprocessing.util")) is not None:
        close_process_pools()  # The idle processes of one that a call has left open would be waited for next.
        util._exit_function()
    threading._shutdown()  # type: ignore[attr-defined]
    session.finish_executors()
