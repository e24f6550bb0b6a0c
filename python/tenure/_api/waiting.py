"""Futures that tell a worker's node when its task is waiting for them.

A task lends out its CPU and resources only while it waits. Having a future is not waiting, so each way to
wait for one is reported. Only a callback gives no such sign, since its caller may sleep on anything. So a
task counts as waiting for as long as a future with a callback is unfinished.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, TypeVar

from tenure._native import Client

T = TypeVar("T")


@contextlib.contextmanager
def blocked(client: Client, is_ready: Callable[[], bool]) -> Iterator[None]:
    request = None if is_ready() else client.block()
    try:
        yield
    finally:
        client.unblock(request, is_ready())


class TaskFuture(Future[T]):
    def __init__(self, client: Client) -> None:
        super().__init__()
        self._client = client
        self._waiters = _Waiters(client)

    def result(self, timeout: float | None = None) -> T:
        try:
            with blocked(self._client, super().done):
                return super().result(timeout)
        finally:
            del self  # A traceback would tie the error to the future that holds it.

    def exception(self, timeout: float | None = None) -> BaseException | None:
        with blocked(self._client, super().done):
            return super().exception(timeout)

    def done(self) -> bool:
        """Asking is a poll."""
        with blocked(self._client, super().done):
            return super().done()

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        if super().done():
            return super().add_done_callback(fn)
        client, request = self._client, self._client.block()

        # As two callbacks, the second could be called here while the first still waited in another thread.
        def unblock_and_call(done: Future[T]) -> None:
            try:
                client.unblock(request, not done.cancelled())
            finally:
                fn(done)

        return super().add_done_callback(unblock_and_call)


class _Waiters(list[Any]):
    """`concurrent.futures.wait` and `as_completed` put a waiter here, and then sleep on its event."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def append(self, waiter: Any) -> None:
        if not isinstance(waiter.event, _Event):
            waiter.event = _Event(self._client)
        super().append(waiter)


class _Event(threading.Event):
    def __init__(self, client: Client) -> None:
        super().__init__()
        self._client = client

    def wait(self, timeout: float | None = None) -> bool:
        with blocked(self._client, self.is_set):
            return super().wait(timeout)
