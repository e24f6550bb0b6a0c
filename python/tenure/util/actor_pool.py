"""`ActorPool`, which shares calls among a fixed set of actors."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

from tenure._api.results import get, wait
from tenure._native import ObjectRef

V = TypeVar("V")

Submit = Callable[[Any, V], ObjectRef[Any]]
"""Given an actor and a value, it makes one call and returns the handle."""


class ActorPool:
    """Each actor has one call at a time, and gets its next when that call's result is taken."""

    def __init__(self, actors: Iterable[Any]) -> None:
        self._idle = list(actors)
        self._waiting = deque[tuple[Submit[Any], object]]()
        self._running: dict[ObjectRef[Any], Any] = {}
        """The actor of each call, in the order of submission."""

    def map(self, fn: Submit[V], values: Iterable[V]) -> Iterator[Any]:
        """Yields the results in the order of the values. Those of earlier submissions are dropped."""
        return self._map(fn, values, self.get_next)

    def map_unordered(self, fn: Submit[V], values: Iterable[V]) -> Iterator[Any]:
        """Like `map`, but yields each result as it becomes ready."""
        return self._map(fn, values, self.get_next_unordered)

    def submit(self, fn: Submit[V], value: V) -> None:
        self._waiting.append((fn, value))
        self._dispatch()

    def has_next(self) -> bool:
        return bool(self._running or self._waiting)

    def get_next(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """The result of the oldest submission. With `ignore_if_timedout`, one that is late is given up.

        Raises:
            StopIteration: Nothing has been submitted.
            TimeoutError: It was not ready in time.
        """
        return self._take(self._calls()[:1], timeout, ignore_if_timedout)

    def get_next_unordered(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """Like `get_next`, for whichever result is ready first."""
        return self._take(self._calls(), timeout, ignore_if_timedout)

    def has_free(self) -> bool:
        return bool(self._idle) and not self._waiting

    def pop_idle(self) -> Any:
        """Takes an idle actor out of the pool. It returns `None` if there is none."""
        return self._idle.pop() if self.has_free() else None

    def push(self, actor: Any) -> None:
        if actor in self._idle or actor in self._running.values():
            raise ValueError(f"{actor!r} is in this pool already.")
        self._idle.append(actor)
        self._dispatch()

    def _map(self, fn: Submit[V], values: Iterable[V], take: Callable[[], Any]) -> Iterator[Any]:
        while self.has_next():
            self._release(wait(self._calls(), fetch_local=False)[0][0])
        for value in values:
            self.submit(fn, value)
        return (take() for _ in iter(self.has_next, False))

    def _calls(self) -> list[ObjectRef[Any]]:
        self._dispatch()
        if not self._running:
            raise (
                ValueError("This pool has no actors.") if self._waiting else StopIteration("No call is left.")
            )
        return list(self._running)

    def _take(self, calls: list[ObjectRef[Any]], timeout: float | None, gives_up: bool) -> Any:
        ready, late = wait(calls, timeout=timeout)
        if ready or gives_up:
            self._release((ready or late)[0])
        if not ready:
            raise TimeoutError(f"No result was ready within {timeout} s.")
        return get(ready[0])

    def _release(self, call: ObjectRef[Any]) -> None:
        self._idle.append(self._running.pop(call))
        self._dispatch()

    def _dispatch(self) -> None:
        while self._idle and self._waiting:
            fn, value = self._waiting.popleft()
            call = fn(self._idle[-1], value)
            self._running[call] = self._idle.pop()
