"""The chunks of a `multiprocessing` pool: how they are packed, and how a worker runs them.

As in the standard pool, a chunk's calls are pickled together, and an error ends the chunk.
"""

import functools
import pickle
from collections.abc import Callable, Sequence
from multiprocessing.pool import MaybeEncodingError  # type: ignore[attr-defined]
from typing import Any, NamedTuple

from tenure._api import futures
from tenure._connectors import pool_worker
from tenure._connectors.executor import Executor
from tenure._connectors.lost_calls import CallFuture
from tenure._connectors.pool import Call, Calls
from tenure._native import pickle_built_in
from tenure.exceptions import TenureError

Function = Callable[..., object]


class Packed(NamedTuple):
    """A copy of a chunk, which nothing that the program changes later can reach."""

    call: Call
    length: int
    items: bytes | None = None
    """The pickle of its items, if the call has only the function."""


class Chunk(CallFuture[list[Any]]):
    """To the executor it is both a packed call and its future. It may take several tasks, one by one."""

    def __init__(self, executor: Executor, packed: Packed, name: str, site: int) -> None:
        super().__init__()
        futures.interruptible(self)
        self._executor, self._packed, self._label = executor, packed, (name, site)
        self._values: list[Any] = []
        self.workers = packed.call.workers

    def enqueue(self) -> None:
        self._executor._enqueue(self._entry())

    def submit(self, *args: Any, **options: Any) -> Any:
        return self._packed.call.submit(*args, len(self._values), self._packed.items, **options)

    def set_result(self, result: list[Any]) -> None:
        self._values += result
        if len(self._values) < self._packed.length:
            self._executor._queued.appendleft(self._entry())
        else:
            super().set_result(self._values)

    def _entry(self) -> Any:
        return self, self, *self._label


def pack(executor: Executor, function: Function, calls: Calls, is_next: bool) -> Packed | Exception:
    """With the state that the caller has now. `is_next` says that no other chunk waits in front of it."""
    try:
        executor._check_session()
        call = executor._pack(functools.partial(_run, calls), function)
        executor._hold(call) if is_next else call.hold(is_next=False)
    except Exception as error:
        return error
    return Packed(call, len(calls))


class Stream:
    """One function for chunks of items that come later. Each call has the state that the caller has now."""

    def __init__(self, executor: Executor, function: Function, *, may_wait_for_objects: bool) -> None:
        self._executor, self._function, self._earlier = executor, function, None
        self._first: Call | Exception
        try:
            executor._check_session()
            self._first = executor._pack(functools.partial(_run_on_pickled, function), function)
            self._first.hold(is_next=True)
            self._earlier = executor._pool.keep_variables(self._first) if may_wait_for_objects else None
        except Exception as error:
            self._first = error

    def pack(self, items: Sequence[Any], is_next: bool) -> Packed | Exception:
        """Other values than built-in ones may share objects with the function, so they go in one pickle."""
        if isinstance(first := self._first, Exception):
            return first
        if (pickled := pickle_built_in(list(items))) is not None:
            return Packed(first, len(items), pickled)
        try:
            self._executor._check_session()
            unpacked = functools.partial(_run, [(self._function, (it,), {}) for it in items])
            call = self._executor._pool.pack_like(first, unpacked, self._earlier)
            self._executor._hold(call) if is_next else call.hold(is_next=False)
        except Exception as error:
            return error
        return Packed(call, len(items))


def spread(function: Function, args: Any) -> object:
    return function(*args)


def _run_on_pickled(function: Function, start: int, items: bytes) -> object:
    return _run([(function, (it,), {}) for it in pickle.loads(items)], start, None)


def _run(calls: Sequence[tuple[Function, Any, Any]], start: int, _: None) -> object:
    """The values of the calls from `start` on. It has fewer if the later ones need another task."""
    returned: list[object] = []

    def call(function: Function, args: Any, kwargs: Any) -> object:
        returned.clear()
        returned.append(function(*args, **kwargs))
        return returned[0]

    try:
        return pool_worker.sendable(
            pool_worker.call_each([functools.partial(call, *it) for it in calls[start:]])
        )
    except Exception as error:
        if returned and not isinstance(error, TenureError):
            raise MaybeEncodingError(error, returned[0]) from error
        raise
    finally:
        returned.clear()
