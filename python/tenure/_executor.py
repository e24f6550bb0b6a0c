"""`tenure.Executor`: the cluster behind the interface of `concurrent.futures`.

A call waits here, where it can still be cancelled, until fewer than `max_workers` are running.
"""

import atexit
import concurrent.futures
import functools
import itertools
import logging
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from concurrent.futures.process import BrokenProcessPool
from typing import Any, ParamSpec, TypeVar, Unpack
from weakref import WeakSet

from tenure import _pool, _session, _task_errors
from tenure._cluster import cluster_resources
from tenure._native import ObjectRef
from tenure._options import TaskOptions
from tenure._remote import remote
from tenure._writable import Deferred, Writable

P = ParamSpec("P")
T = TypeVar("T")


class _ExitError(Exception):
    """Carries the code of a call's `SystemExit`."""


class Executor(concurrent.futures.Executor):
    """Runs calls as tasks. As in a process pool, arguments and results are private, writable copies.

    Args:
        max_workers: How many calls may be in the cluster at once. The default is twice its CPUs now.
        initializer: Is called with `initargs` in each worker, before this executor's first call there.
        mp_context: Is ignored. Nodes start the workers.
        options: Those of `tenure.remote`, for every call.
    """

    def __init__(
        self,
        max_workers: int | None = None,
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[Any] = (),
        *,
        mp_context: object = None,
        **options: Unpack[TaskOptions],
    ) -> None:
        if max_workers is not None and max_workers <= 0:
            raise ValueError("max_workers must be greater than 0")
        # Each result is read once, so there is no second reader to disagree with.
        # Code that was written for the standard library does not expect to run twice when nothing has failed.
        self._task = remote(backup=False)(_run).options(**options).options(verify=False)
        self._name = options.get("name")
        self._client = _session.client()
        self._max_workers = max_workers or 2 * int(
            max(cluster_resources().get("CPU", 0), os.cpu_count() or 1)
        )
        self._pool = _pool.Pool(initializer, initargs)
        self._changed = threading.Condition()
        self._queued: deque[tuple[Future[Any], functools.partial[Any]]] = deque()
        self._running: dict[Future[Any], ObjectRef[Any] | None] = {}
        self._is_shut_down = False
        self._broken: str | None = None
        _executors.add(self)

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        with self._changed:
            if self._broken is not None:
                raise BrokenProcessPool(self._broken)
            if self._is_shut_down:
                raise RuntimeError("cannot schedule new futures after shutdown")
            self._queued.append((future, functools.partial(fn, *args, **kwargs)))
        self._start_queued()
        return future

    def map(
        self, fn: Callable[..., T], *iterables: Iterable[Any], chunksize: int = 1, **options: Any
    ) -> Iterator[T]:
        """Each task makes `chunksize` of the calls."""
        if chunksize < 1:
            raise ValueError("chunksize must be >= 1.")
        if chunksize == 1:
            return super().map(fn, *iterables, **options)
        calls = zip(*iterables, strict=False)
        chunks = iter(lambda: list(itertools.islice(calls, chunksize)), [])
        return itertools.chain.from_iterable(super().map(functools.partial(_chunk, fn), chunks, **options))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """The session goes on. `tenure.shutdown()` ends that."""
        with self._changed:
            self._is_shut_down = True
            unwanted = [future for future, _ in self._queued] if cancel_futures else []
        for future in unwanted:
            future.cancel()
        if wait and self._client.is_open:
            with self._changed:
                self._changed.wait_for(lambda: not self._queued and not self._running)

    def _start_queued(self) -> None:
        while True:
            with self._changed:
                if not self._queued or len(self._running) >= self._max_workers:
                    self._changed.notify_all()
                    return
                future, call = self._queued.popleft()
                if not future.set_running_or_notify_cancel():
                    continue
                self._running[future] = None
            try:
                self._start(future, call)
            except BaseException as error:
                self._settle(future, error)
                if not isinstance(error, Exception):
                    raise

    def _start(self, future: Future[Any], call: functools.partial[Any]) -> None:
        if self._broken is not None or not self._client.is_open:
            raise BrokenProcessPool(self._broken or "The session that this executor belongs to has ended.")
        name = self._name or getattr(call.func, "__name__", type(call.func).__name__)
        handle = self._running[future] = self._task.options(name=name).remote(
            self._pool.initializer, self._pack(call)
        )
        handle.future().add_done_callback(functools.partial(self._on_done, future))

    def _pack(self, call: Callable[[], object]) -> Deferred:
        return self._pool.pack(call)

    def _on_done(self, future: Future[Any], outcome: Future[Any]) -> None:
        error = outcome.exception()
        if isinstance(error, _pool.InitializerError):
            logging.getLogger("concurrent.futures").critical("Exception in initializer: %s", error)
            self._broken = f"An initializer failed, so this executor cannot be used. {error}"
            error = BrokenProcessPool(self._broken)
        elif isinstance(error, _ExitError):
            error = SystemExit(*error.args)
        elif error is not None:
            error = _task_errors.as_raised(error)
        self._settle(future, error, outcome.result() if error is None else None)
        self._start_queued()

    def _settle(self, future: Future[Any], error: BaseException | None, value: object = None) -> None:
        if error is None:
            future.set_result(value)
        else:
            future.set_exception(error)
        with self._changed:
            del self._running[future]


_executors: WeakSet[Executor] = WeakSet()


def _run(initializer: _pool.PackedInitializer | None, load: Callable[[], Callable[[], object]]) -> Writable:
    with _pool.calling(initializer):
        try:
            return _pool.pack_result(load()())
        except SystemExit as request:  # It would end the worker, and the call would be tried again.
            raise _ExitError(request.code) from request


def _chunk(function: Callable[..., T], calls: list[tuple[Any, ...]]) -> list[T]:
    return [function(*args) for args in calls]


@atexit.register
def _finish_calls() -> None:
    """It runs before the session's own handler, which was registered earlier."""
    for executor in list(_executors):
        executor.shutdown()
