"""The chunks of a `multiprocessing` pool: how they are packed, and how a worker runs them.

As in the standard pool, a chunk's calls are pickled together, and an error ends the chunk.
"""

import collections
import functools
import pickle
from collections.abc import Callable, Sequence
from multiprocessing.pool import MaybeEncodingError  # type: ignore[attr-defined]
from typing import Any, NamedTuple

from tenure._api import futures
from tenure._batches.parts import Failure
from tenure._connectors import executor_map, pool_worker
from tenure._connectors.executor import Executor
from tenure._connectors.lost_calls import CallFuture
from tenure._connectors.pool import Call, Calls, as_raised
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

    def __init__(
        self, executor: Executor, function: Function, *, are_plain: bool, later_items: object
    ) -> None:
        """`are_plain` says that the items are numbers, text, or private arrays of those.

        `later_items` is the iterable if it may yield objects after the caller has gone on, or else `None`.
        """
        self._executor, self._function, self._earlier = executor, function, None
        self._dump: Callable[[Any], bytes | None] = pickle.dumps if are_plain else pickle_built_in
        self._first: Call | Exception
        try:
            executor._check_session()
            self._first = executor._pack(functools.partial(_run_on_pickled, function), function)
            self._first.hold(is_next=True)
            if later_items is not None:
                self._earlier = executor._pool.keep_variables(self._first, later_items)
        except Exception as error:
            self._first = error

    def pack(self, items: Sequence[Any], is_next: bool) -> Packed | Exception:
        """Other values than built-in ones may share objects with the function, so they go in one pickle."""
        if isinstance(first := self._first, Exception):
            return first
        if (pickled := self._dump(list(items))) is not None:
            return Packed(first, len(items), pickled)
        try:
            self._executor._check_session()
            unpacked = functools.partial(_run, [(self._function, (it,), {}) for it in items])
            call = self._executor._pool.pack_like(first, unpacked, self._earlier)
            self._executor._hold(call) if is_next else call.hold(is_next=False)
        except Exception as error:
            return error
        return Packed(call, len(items))


class Singles(executor_map.Map):
    """The chunks of a `map` that have one call each. Quick ones share a task, as those of an executor do."""

    def __init__(
        self, executor: Executor, function: Function, settle: Callable[[int, list[Any] | BaseException], None]
    ) -> None:
        """`settle` is given the index of each chunk, and its values or its error."""
        super().__init__(executor, function, 1)
        self._function, self._settle = functools.partial(_call_and_detach, function), settle
        self._blocks = collections.deque[tuple[Call | Exception, range]]()

    def feed(self) -> None:
        """Until now the calls that `submit` has packed have waited for the pool's earlier jobs."""
        while self._blocks:
            block, span = self._blocks.popleft()
            try:
                if isinstance(block, Exception):
                    raise block
                self.executor._enqueue(self.entry(block, span.start, span))
            except Exception as error:
                self._fail(span, error)

    def entry(self, block: Call, first: int, span: range) -> Any:
        entry = super().entry(block, first, span)
        self._futures.pop(span.start).add_done_callback(self._on_done)
        return entry

    def _enqueue(self, block: Call | Exception, length: int) -> None:
        if isinstance(block, Call):
            is_next = not self._blocks and not self.executor._has_work()
            block.hold(is_next)
        self._blocks.append((block, range(self._length, self._length + length)))
        self._length += length

    def _on_done(self, calls: Any) -> None:
        if calls.cancelled():
            return
        if (error := calls.exception()) is not None:
            return self._fail(calls.span, error)
        for index, value in zip(calls.span, calls.result(), strict=False):
            self._settle(index, as_raised(value.error()) if type(value) is Failure else [value])

    def _fail(self, span: range, error: BaseException) -> None:
        for index in span:
            self._settle(index, error)


def _call_and_detach(function: Function, *args: object) -> object:
    value = function(*args)
    try:
        return pool_worker.detached(value)
    except TenureError:
        raise
    except Exception as error:
        raise MaybeEncodingError(error, value) from error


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
