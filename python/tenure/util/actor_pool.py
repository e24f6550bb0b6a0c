"""`ActorPool`, which shares calls among a fixed set of actors."""

import itertools
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, TypeVar

from tenure._actors.handles import ActorHandle
from tenure._api.results import get, wait
from tenure._native import ObjectRef
from tenure.exceptions import ActorDiedError, TaskError

V = TypeVar("V")

Submit = Callable[[Any, V], ObjectRef[Any] | list[ObjectRef[Any]]]
"""Given an actor and a value, it makes one call and returns its handle or handles."""


@dataclass(eq=False)
class _Batch:
    """The calls of one `map`, or those submitted outside any, whose results have yet to be taken."""

    unstarted: int = 0
    started: dict[ObjectRef[Any], Any] = field(default_factory=dict)
    """The handle or handles of each call, by the first of them, in the order of submission."""
    errors: deque[Exception] = field(default_factory=deque)
    """Of the calls that could not be made. Another batch's thread may have tried to make them."""
    is_dropped: bool = False

    def __len__(self) -> int:
        return self.unstarted + len(self.started) + len(self.errors)

    def drop(self, dropped: "deque[_Batch]") -> None:
        self.is_dropped = True
        dropped.append(self)

    def raise_if_failed(self) -> None:
        if self.errors:
            raise self.errors.popleft()


class ActorPool:
    """Each actor has one call at a time, and gets its next when that call's result is taken.

    An actor that has died for good leaves the pool.
    Threads may share a pool. Each `map` gets its own results, and those that its thread submits meanwhile.
    """

    def __init__(self, actors: Iterable[Any]) -> None:
        self._idle = list(actors)
        self._waiting = deque[tuple[_Batch, Submit[Any], object]]()
        self._running: dict[ObjectRef[Any], Any] = {}
        """The actor of each call."""
        self._submitted = _Batch()
        self._submitters: set[int] = set()
        """The threads that have added to that batch since it was empty."""
        self._maps: dict[int, _Batch] = {}
        """The latest `map` of each thread, until that has been read to its end."""
        self._dropped = deque[_Batch]()
        """Those of the maps whose iterators have been dropped."""
        self._lock = threading.RLock()

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_lock": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _lock=threading.RLock())

    def map(self, fn: Submit[V], values: Iterable[V]) -> Iterator[Any]:
        """Yields the results in the order of the values. This thread's earlier submissions are dropped."""
        return self._map(fn, values, is_ordered=True)

    def map_unordered(self, fn: Submit[V], values: Iterable[V]) -> Iterator[Any]:
        """Like `map`, but yields each result as it becomes ready."""
        return self._map(fn, values, is_ordered=False)

    def submit(self, fn: Submit[V], value: V) -> None:
        with self._lock:
            batch = self._maps.get(threading.get_native_id())
            if batch is None or (batch.is_dropped and not batch):
                batch = self._submitted
                self._submitters = {threading.get_native_id(), *(self._submitters if batch else ())}
            self._add(batch, fn, value)

    def has_next(self) -> bool:
        with self._lock:
            return bool(self._current())

    def get_next(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """The result of the oldest submission. With `ignore_if_timedout`, one that is late is given up.

        Raises:
            StopIteration: Nothing has been submitted.
            TimeoutError: It was not ready in time.
        """
        return self._take(self._current(), True, timeout, ignore_if_timedout)

    def get_next_unordered(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """Like `get_next`, for whichever result is ready first."""
        return self._take(self._current(), False, timeout, ignore_if_timedout)

    def has_free(self) -> bool:
        return bool(self._idle) and not self._waiting

    def pop_idle(self) -> Any:
        """Takes an idle actor out of the pool. It returns `None` if there is none."""
        with self._lock:
            return self._idle.pop() if self.has_free() else None

    def push(self, actor: Any) -> None:
        with self._lock:
            if actor in self._idle or actor in self._running.values():
                raise ValueError(f"{actor!r} is in this pool already.")
            self._idle.append(actor)
            self._dispatch()

    def _current(self) -> _Batch:
        return self._maps.get(threading.get_native_id()) or self._submitted

    def _map(self, fn: Submit[V], values: Iterable[V], is_ordered: bool) -> Iterator[Any]:
        thread = threading.get_native_id()
        while self._submitted and self._submitters == {thread}:
            self._drop_next(self._submitted)
        with self._lock:
            dropped = [self._dropped.popleft() for _ in range(len(self._dropped))]
        for earlier in dropped:
            while earlier:
                self._drop_next(earlier)
        self._maps[thread] = batch = _Batch()
        for value in values:
            with self._lock:
                self._add(batch, fn, value)

        def has_next() -> bool:
            with self._lock:
                if not batch and self._maps.get(thread) is batch:
                    del self._maps[thread]
                return bool(batch)

        results = (self._take(batch, is_ordered, None, False) for _ in iter(has_next, False))
        weakref.finalize(results, batch.drop, self._dropped)
        return results

    def _add(self, batch: _Batch, fn: Submit[V], value: V) -> None:
        batch.unstarted += 1
        self._waiting.append((batch, fn, value))
        self._dispatch()
        batch.raise_if_failed()

    def _take(self, batch: _Batch, is_ordered: bool, timeout: float | None, gives_up: bool) -> Any:
        """The actor gets its next call only once this result has shown that it is alive."""
        call, handles = self._remove_next(batch, is_ordered, timeout, gives_up)
        has_died = False
        try:
            return get(handles)
        except ActorDiedError as error:
            has_died = _is_death_of(self._running.get(call), error)
            raise
        finally:
            with self._lock:
                self._release(call, has_died)

    def _drop_next(self, batch: _Batch) -> None:
        call, _ = self._remove_next(batch, False, None, False)
        with self._lock:
            self._release(call)

    def _remove_next(self, batch: _Batch, is_ordered: bool, timeout: float | None, gives_up: bool) -> Any:
        """Returns a call that has ended, whose actor the caller must release, and its handles.

        Meanwhile it frees the actors that have finished other batches' calls, if this one needs them.
        """
        deadline = None if timeout is None else time.monotonic() + timeout
        while True:
            with self._lock:
                batch.raise_if_failed()
                own = list(itertools.islice(batch.started, 1 if is_ordered else None))
                others = [it for it in self._running if it not in batch.started] if batch.unstarted else []
                if not batch:
                    raise StopIteration("No call is left.")
                if not own and not others:
                    raise ValueError("This pool has no actors.")
            left = None if deadline is None else max(0, deadline - time.monotonic())
            ready, _ = wait(own + others, timeout=left)
            with self._lock:
                for call in ready or (own[:1] if gives_up else ()):
                    if call in own and (handles := batch.started.pop(call, None)) is not None and ready:
                        return call, handles
                    self._release(call)
            if not ready:
                raise TimeoutError(f"No result was ready within {timeout} s.")

    def _release(self, call: ObjectRef[Any], has_died: bool = False) -> None:
        """The last actor stays even if it is dead, so that the calls that are left fail with its error."""
        if call in self._running:
            actor = self._running.pop(call)
            if not has_died or not (self._idle or self._running):
                self._idle.append(actor)
            self._dispatch()

    def _dispatch(self) -> None:
        while self._idle and self._waiting:
            batch, fn, value = self._waiting.popleft()
            batch.unstarted -= 1
            try:
                handles = fn(self._idle[-1], value)
                call = handles[0] if isinstance(handles, list) else handles
                batch.started[call] = handles
            except Exception as error:
                batch.errors.append(error)
            else:
                self._running[call] = self._idle.pop()


def _is_death_of(actor: object, error: ActorDiedError) -> bool:
    """A call also fails with another actor's death, if an argument has that or the method passes it on."""
    if isinstance(error, TaskError) or not isinstance(actor, ActorHandle):
        return False
    return f"({actor._tenure_life.hex()})" in str(error).partition("\n")[0]
