"""Handles as futures. However many there are, one thread resolves them, and it ends with the last."""

import contextlib
import logging
import threading
from collections.abc import Generator
from concurrent.futures import Future, InvalidStateError
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from tenure import _session
from tenure._native import Client, ObjectRef

T = TypeVar("T")


class _Resolver:
    def __init__(self, client: Client) -> None:
        self.client = client
        self._lock = threading.Lock()
        self._is_running = False
        self._pending: dict[int, tuple[ObjectRef[Any], Future[Any]]] = {}

    def watch(self, ref: ObjectRef[T]) -> Future[T]:
        future: Future[T] = Future()
        with self._lock:
            request = self.client.watch(ref)
            if not self._is_running:
                threading.Thread(target=self._run, name="tenure-futures", daemon=True).start()
                self._is_running = True
            self._pending[request] = ref, future
        # A cancelled future must stop holding its handle.
        future.add_done_callback(lambda done: self.client.expire(request) if done.cancelled() else None)
        return future

    def _run(self) -> None:
        while True:
            try:
                self._resolve_next()
            except BaseException:  # A future lets `SystemExit` out of its callbacks, and others still wait.
                logging.getLogger("concurrent.futures").exception("exception calling a future's callback")
            with self._lock:  # Only now, since a future's callback may well have made another.
                if not self._pending:
                    self._is_running = False
                    return

    def _resolve_next(self) -> None:
        request = self.client.next_watched()
        with self._lock:
            if request is None:  # The session is over, and `collect` will say so to each.
                request = next(iter(self._pending))
            ref, future = self._pending.pop(request)
        with contextlib.suppress(InvalidStateError):
            try:
                values = self.client.collect(request, ref)
            except BaseException as error:
                # The traceback would tie the error to this frame's handle.
                future.set_exception(error.with_traceback(None))
            else:
                if values:
                    future.set_result(values[0])
                else:
                    self._keep_waiting(request, ref, future)

    def _keep_waiting(self, request: int, ref: ObjectRef[T], future: Future[T]) -> None:
        with self._lock:
            self._pending[request] = ref, future
        if future.cancelled():  # Its `expire` may have come between the two reads.
            self.client.expire(request)


# Only its thread keeps a resolver alive, so that none keeps an ended session's store mapped.
_resolvers: WeakValueDictionary[int, _Resolver] = WeakValueDictionary()
_lock = threading.Lock()


def future(ref: ObjectRef[T]) -> Future[T]:
    ref._check_usable()
    client = _session.client()
    with _lock:
        resolver = _resolvers.setdefault(id(client), _Resolver(client))
    return resolver.watch(ref)


def awaited(ref: ObjectRef[T]) -> Generator[Any, None, T]:
    return _outcome(future(ref))


def _outcome(value: Future[T]) -> Generator[Any, None, T]:
    import asyncio  # It is slow to import, and whoever awaits has done so.

    # What this returns is not to be trusted: Python 3.11 takes a task's `StopIteration` for a value.
    yield from asyncio.wrap_future(value)
    return value.result()
