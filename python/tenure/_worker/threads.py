"""Which task each thread works for, and the work that finished tasks have left to threads."""

import contextlib
import functools
import queue
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from concurrent.futures.thread import _WorkItem
from types import FrameType
from typing import Any

from tenure._connectors import worker_exit
from tenure._native import Exiting, Worker
from tenure._state import turns
from tenure._worker.handler_state import is_installed

_POLL_S = 0.02
_IDLE_PATIENCE_S = 10
_DAEMON_PATIENCE_S = 5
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
            if type(thread).__module__ == "multiprocessing.dummy":
                _trace_descent_in_thread_pools()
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


@functools.cache
def _trace_descent_in_thread_pools() -> None:
    """For those of `multiprocessing`, which a worker does not import unless its tasks do."""
    from multiprocessing.pool import ThreadPool

    def for_this_task(submit: Callable[..., object]) -> Callable[..., object]:
        @functools.wraps(submit)
        def submit_for_this_task(pool: ThreadPool, /, func: Any, *args: Any, **kwargs: Any) -> object:
            turn = Worker.turn_of_thread()
            return submit(pool, lambda *it, **named: _call_for(None, turn, func, it, named), *args, **kwargs)

        return submit_for_this_task

    for name in ("apply_async", "_map_async", "imap", "imap_unordered"):
        setattr(ThreadPool, name, for_this_task(getattr(ThreadPool, name)))


def _call_for(call: _Call | None, turn: int | None, function: Any, args: Any, kwargs: Any) -> Any:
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


def await_daemons() -> None:
    """The worker is ending before its job, and in one process these would have until the job's end.

    One may be an endless heartbeat, so its writes earn it no more time. Only a queue that shrinks does.
    """
    if not _daemons_at_work():
        return
    queues = Worker.objects_of({*map(id, [queue.SimpleQueue, queue.Queue, *queue.Queue.__subclasses__()])})
    began = advanced = time.monotonic()
    backlog = _backlog(queues)
    while (daemons := _daemons_at_work()) and not Exiting.must_wind_up():
        if (waiting := _backlog(queues)) < backlog:
            advanced, backlog = time.monotonic(), waiting
        if time.monotonic() >= min(began + _PATIENCE_S, advanced + _DAEMON_PATIENCE_S):
            names = ", ".join(sorted(it.name for it in daemons))
            print(
                f"tenure: warning: a worker is ending before its job, with its daemon threads ({names}). "
                "If one must finish, do not make it a daemon.",
                file=sys.stderr,
            )
            break
        time.sleep(_POLL_S)
    note_end_of_task()  # For what they have started.


def _backlog(queues: list[Any]) -> int:
    count = 0
    for each in queues:
        with contextlib.suppress(Exception):  # It is still being made.
            count += each.qsize()
    return count


def _daemons_at_work() -> list[threading.Thread]:
    return [it for it in threading.enumerate() if it.daemon and _is_at_work(it)]


def _is_at_work(daemon: threading.Thread) -> bool:
    """Whether it is in the job's code, and not waiting for more work. A library's may poll for ever."""
    if (top := sys._current_frames().get(daemon.ident or 0)) is None:
        return False
    if top.f_code is threading.Condition.wait.__code__:
        names = top.f_locals
        if names["timeout"] is None and names.get("waiter") in names["self"]._waiters:
            return False
    return not all(is_installed(it.f_code.co_filename) for it, _ in traceback.walk_stack(top))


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
            print(
                f"tenure: warning: a worker is ending while threads of finished tasks still run ({names}). "
                "Join them in their tasks, or make them daemons.",
                file=sys.stderr,
            )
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
