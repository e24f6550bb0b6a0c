"""Which task each thread works for, and the work that finished tasks have left to threads."""

import functools
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from concurrent.futures.thread import _WorkItem
from types import FrameType
from typing import Any

from tenure._connectors import worker_exit
from tenure._native import Worker
from tenure._state import turns

_POLL_S = 0.02
_IDLE_PATIENCE_S = 10
_PATIENCE_S = 60
_BUSY_CPU_S = 0.5
"""A process that uses less CPU than this in `_IDLE_PATIENCE_S` is only polling."""


class _Call:
    """A call in a thread pool, with the callbacks that the pool's thread runs after it."""

    is_finished = False


class _InPool(threading.local):
    call: _Call | None = None


_Work = threading.Thread | _Call

_in_pool = _InPool()
_starting: set[threading.Thread] = set()
_of_running_task: set[_Work] = set()
left: set[_Work] = set()
"""The threads that a script's exit would wait for, and the calls in thread pools."""


def trace_descent(on_none_left: Callable[[], None]) -> None:
    """A new thread, or a call in a thread pool, works for the same task as the thread that it comes from."""
    start = threading.Thread.start
    submit: Callable[..., Future[Any]] = ThreadPoolExecutor.submit
    run_item: Callable[..., None] = _WorkItem.run

    def forget(work: _Work) -> None:
        if isinstance(work, _Call):
            work.is_finished = True
        _of_running_task.discard(work)
        if work in left:
            left.discard(work)
            if not left:
                on_none_left()

    @functools.wraps(start)
    def start_for_this_task(thread: threading.Thread) -> None:
        turn, run = Worker.turn_of_thread(), thread.run

        def run_for_this_task() -> None:
            vars(thread).pop("run", None)  # It refers to the thread, which would then be in a cycle.
            Worker.set_turn_of_thread(turn)
            try:
                run()
            finally:
                forget(thread)

        vars(thread)["run"] = run_for_this_task
        _starting.add(thread)
        try:
            if not thread.daemon:
                _note(thread)
            turns.note_new_thread(thread)
            start(thread)
        finally:
            _starting.discard(thread)

    @functools.wraps(submit)
    def submit_for_this_task(pool: ThreadPoolExecutor, function: Any, /, *args: Any, **kwargs: Any) -> Any:
        if type(pool).__name__ == "InterpreterPoolExecutor":  # It pickles its calls.
            return submit(pool, function, *args, **kwargs)
        _note(call := _Call())
        try:
            future = submit(pool, _call_for, call, Worker.turn_of_thread(), function, args, kwargs)
        except BaseException:
            forget(call)
            raise
        # A call that is cancelled, or whose pool is broken, is done without having run.
        future.add_done_callback(lambda _: None if _in_pool.call is call else forget(call))
        return future

    @functools.wraps(run_item)
    def run_with_callbacks(*args: Any) -> None:
        try:
            run_item(*args)
        finally:
            del args  # An error's traceback refers to this frame, and its future would then be in a cycle.
            call, _in_pool.call = _in_pool.call, None
            if call is not None:
                forget(call)

    _WorkItem.run = run_with_callbacks  # type: ignore[method-assign,assignment]
    threading.Thread.start = start_for_this_task  # type: ignore[method-assign,assignment]
    ThreadPoolExecutor.submit = submit_for_this_task  # type: ignore[method-assign,assignment]


def _call_for(call: _Call, turn: int | None, function: Any, args: Any, kwargs: Any) -> Any:
    _in_pool.call = call
    Worker.set_turn_of_thread(turn)
    return function(*args, **kwargs)


def _note(work: _Work) -> None:
    parent = _in_pool.call or threading.current_thread()
    if parent in left:
        left.add(work)
    elif not is_importing(sys._getframe()):
        _of_running_task.add(work)
        if parent in left:  # Its task has ended meanwhile.
            left.add(work)


def note_end_of_task() -> None:
    if _of_running_task or left:
        while noted := _of_running_task.copy():  # Other threads may be adding to it.
            left.update(noted)
            _of_running_task.difference_update(noted)
        _forget_finished()


def _forget_finished() -> None:
    left.difference_update([it for it in left.copy() if not _is_unfinished(it)])


def _is_unfinished(work: _Work) -> bool:
    if isinstance(work, _Call):
        return not work.is_finished
    return (work in _starting or work.is_alive()) and not worker_exit._is_an_executors(work)


def await_left() -> None:
    """They may be endless, so it gives up once the process has done nothing for a while."""
    began = active = time.monotonic()
    cpu_s, written = time.process_time(), _bytes_written() if left else b""
    while left:
        if time.process_time() - cpu_s >= _BUSY_CPU_S or _bytes_written() != written:
            active, cpu_s, written = time.monotonic(), time.process_time(), _bytes_written()
        if time.monotonic() >= min(began + _PATIENCE_S, active + _IDLE_PATIENCE_S):
            names = ", ".join(sorted({getattr(it, "name", "a thread pool") for it in left.copy()}))
            message = (
                f"tenure: warning: a worker is ending while threads of finished tasks still run ({names}). "
            )
            print(message + "Join them in their tasks, or make them daemons.", file=sys.stderr)
            return
        time.sleep(_POLL_S)
        _forget_finished()


def _bytes_written() -> bytes:
    try:
        with open("/proc/self/io", "rb") as counts:
            return next(it for it in counts if it.startswith(b"wchar"))
    except OSError:
        return b""


def is_importing(frame: FrameType | None) -> bool:
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        frame = frame.f_back
    return frame is not None
