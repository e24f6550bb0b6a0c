"""A first-in, first-out queue that drivers, tasks and actors can share.

Its items are an actor's state. They go with that actor, and calls then raise `ActorDiedError`.

**An item leaves only once its reader has it.** The actor keeps what it has handed out until the reader
confirms that, and puts it back in front if the reader's wait has failed or been interrupted instead.
"""

import asyncio
import contextlib
import os
import pickle
import queue
import time
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Generic, TypeVar

from tenure._actors import kill
from tenure._api import passing_errors, results
from tenure._decorator import remote
from tenure._inspection import reach
from tenure._native import ObjectRef, unpickle
from tenure._script_globals import arguments
from tenure._values import private_memory
from tenure.exceptions import ActorDiedError, ActorUnavailableError, StateError, TenureError

T = TypeVar("T")

_OFFER_LASTS_S = 1
"""If the reader that was told of an item has not come for it by then, another is told."""
_READ_AGAIN_S = 0.1
_MOST_REFUSALS = 3
"""An item whose loading raises `StateError` is kept for so many readers, since a fresh worker may load it."""


class Empty(queue.Empty):
    """Too few items came in time."""


class Full(queue.Full):
    """No room came in time."""


class Queue(Generic[T]):
    """It may be passed to other calls. A `maxsize` of 0 is no limit."""

    def __init__(self, maxsize: int = 0, actor_options: Mapping[str, Any] | None = None) -> None:
        # Readers that wait must not take every place, or no writer could reach them.
        options = {"max_concurrency": 1_000_000, **(actor_options or {})}
        self.maxsize = maxsize
        self.actor: Any = remote(_Items).options(**options).remote(maxsize)

    def __len__(self) -> int:
        return int(_answer(self.actor.size.remote()))

    size = qsize = __len__

    def empty(self) -> bool:
        return len(self) == 0

    def full(self) -> bool:
        return 0 < self.maxsize <= len(self)

    def put(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        with self._call(self.actor.add, [_packed(item)], _patience(block, timeout)) as (call, _):
            was_added = _answer(call)
        _check_added(was_added)

    async def put_async(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        with self._call(self.actor.add, [_packed(item)], _patience(block, timeout)) as (call, _):
            was_added = await _answer_async(call)
        _check_added(was_added)

    def put_nowait(self, item: T) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[T]) -> None:
        """Adds all of them or none."""
        with self._call(self.actor.add, [*map(_packed, items)], 0) as (call, _):
            was_added = _answer(call)
        _check_added(was_added)

    def get(self, block: bool = True, timeout: float | None = None) -> T:
        for patience in _times_left(_patience(block, timeout)):
            with self._call(self.actor.take, 1, patience) as (call, ticket):
                if items := self._open(_answer(call), ticket):
                    break
        return items[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> T:
        for patience in _times_left(_patience(block, timeout)):
            with self._call(self.actor.take, 1, patience) as (call, ticket):
                if items := self._open(await _answer_async(call), ticket):
                    break
        return items[0]

    def get_nowait(self) -> T:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[T]:
        """Takes that many or none."""
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, and is {num_items}.")
        with self._call(self.actor.take, num_items, 0) as (call, ticket):
            return self._open(_answer(call), ticket)

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the actor. Without `force`, this process's earlier calls first have that long to reach it."""
        if not force:
            results.wait([self.actor.size.remote()], timeout=grace_period_s)
        kill(self.actor)

    @contextlib.contextmanager
    def _call(
        self, method: Any, argument: object, patience: float | None
    ) -> Iterator[tuple[ObjectRef[Any], bytes]]:
        """If the block fails or is interrupted, the call stops waiting, and gives back what it has taken."""
        ticket = os.urandom(16)
        call = method.remote(argument, patience, ticket)
        try:
            yield call, ticket
        except (Empty, ActorDiedError, GeneratorExit):
            raise
        except BaseException:
            self._tell(self.actor.withdraw.options(max_task_retries=-1), ticket)
            raise

    def _open(self, answer: list[Any] | None, ticket: bytes) -> list[T]:
        """An item that cannot be loaded leaves with its error, and the others of its batch stay."""
        if answer is None:
            raise Empty
        items = list[T]()
        try:
            for item in answer:
                items.append(item.open() if type(item) is _Packed else item)
        except Exception as error:
            if len(items) < len(answer) and not passing_errors.is_the_readers(error):
                self._tell(self.actor.reject, ticket, len(items), isinstance(error, StateError))
            raise
        if items:
            self._tell(self.actor.confirm, ticket)
        return items

    @staticmethod
    def _tell(method: Any, *args: object) -> None:
        with contextlib.suppress(TenureError):  # The session may have ended.
            method.remote(*args)


class _Packed:
    """An item's pickle. The actor does not load it, so the item's code meets only its reader's variables."""

    refusal_count = 0

    def __init__(self, data: Any, buffers: list[Any], handles: list[ObjectRef[Any]]) -> None:
        self._data, self._buffers, self._handles = data, buffers, handles

    def __reduce__(self) -> tuple[Any, ...]:
        return _Packed, (self._data, [*map(pickle.PickleBuffer, self._buffers)], self._handles)

    def open(self) -> Any:
        if self._buffers and not self._data.endswith(private_memory.MARK):
            with contextlib.suppress(BufferError, TypeError, ValueError):  # It refuses read-only memory.
                return unpickle(
                    self._data, [memoryview(it).toreadonly() for it in self._buffers], self._handles
                )
        return unpickle(self._data, [*map(bytearray, self._buffers)], self._handles)


def _answer(call: ObjectRef[T]) -> T:
    """A pending call is read until it ends. The caller has no handle to it, and would make it again."""
    while True:
        with _unless_pending():
            return results.get(call)
        time.sleep(_READ_AGAIN_S)


async def _answer_async(call: ObjectRef[T]) -> T:
    while True:
        with _unless_pending():
            return await call
        await asyncio.sleep(_READ_AGAIN_S)


@contextlib.contextmanager
def _unless_pending() -> Iterator[None]:
    try:
        yield
    except ActorUnavailableError as error:
        if not passing_errors.is_provisional(error):
            raise


def _packed(item: object) -> object:
    return item if type(item) in reach.ATOMS else _Packed(*arguments.dump(item))


def _patience(block: bool, timeout: float | None) -> float | None:
    if timeout is not None and timeout < 0:
        raise ValueError(f"timeout must not be negative, and is {timeout}.")
    return (None if timeout is None else float(timeout)) if block else 0


def _times_left(patience: float | None) -> Iterator[float | None]:
    began = time.monotonic()
    while True:
        yield None if patience is None else max(0, began + patience - time.monotonic())


def _check_added(was_added: bool) -> None:
    if not was_added:
        raise Full


_Waiting = OrderedDict[bytes, tuple[asyncio.Future[bool], list[Any]]]
"""Oldest first, the calls that wait, by ticket. Each has what wakes it, and the items that it brings."""


class _Items:
    """The actor. Items travel in lists, so one that is a handle stays a handle."""

    def __init__(self, maxsize: int) -> None:
        self._maxsize, self._items = maxsize, deque[Any]()
        self._readers, self._writers = _Waiting(), _Waiting()
        self._handed_out: dict[bytes, list[Any]] = {}
        """By ticket, the items that their readers have yet to confirm."""
        self._offers = deque[asyncio.TimerHandle]()
        """One for each reader that has been told of an item, and has yet to come for it."""

    async def size(self) -> int:
        return len(self._items)

    async def add(self, items: list[Any], patience: float | None, ticket: bytes) -> bool:
        if not self._has_room_for(items):
            return await _wait(self._writers, ticket, items, patience)
        self._items += items
        self._wake()
        return True

    async def take(self, count: int, patience: float | None, ticket: bytes) -> list[Any] | None:
        """A call that has waited takes nothing, since its reader may have died. The reader asks again."""
        if ticket in self._handed_out:  # It is being tried again.
            return self._handed_out[ticket]
        if len(self._items) < count:
            is_woken = await _wait(self._readers, ticket, [], patience)
            return [] if is_woken or (patience and len(self._items) >= count) else None
        if items := [self._items.popleft() for _ in range(count)]:
            self._handed_out[ticket] = items
        for _ in range(min(count, len(self._offers))):
            self._offers.popleft().cancel()
        self._wake()
        return items

    async def confirm(self, ticket: bytes) -> None:
        self._handed_out.pop(ticket, None)

    async def reject(self, ticket: bytes, index: int, is_refusal: bool) -> None:
        """That item could not be loaded. `withdraw` follows for the others."""
        item = self._handed_out[ticket][index]
        item.refusal_count += 1
        if not is_refusal or item.refusal_count >= _MOST_REFUSALS:
            del self._handed_out[ticket][index]

    async def withdraw(self, ticket: bytes) -> None:
        for waiting in self._readers, self._writers:
            if ticket in waiting:
                _end_wait(waiting.pop(ticket)[0], False)
        self._items.extendleft(reversed(self._handed_out.pop(ticket, [])))
        self._wake()

    def _has_room_for(self, items: list[Any]) -> bool:
        return not 0 < self._maxsize < len(self._items) + len(items)

    def _wake(self) -> None:
        """One writer for each free place, and one reader for each item that nobody has been told of."""
        while self._writers and self._has_room_for(next(iter(self._writers.values()))[1]):
            woken, items = self._writers.popitem(last=False)[1]
            self._items += items if _end_wait(woken, True) else []
        while self._readers and len(self._items) > len(self._offers):
            if _end_wait(self._readers.popitem(last=False)[1][0], True):
                self._offers.append(asyncio.get_running_loop().call_later(_OFFER_LASTS_S, self._end_offer))

    def _end_offer(self) -> None:
        self._offers.popleft().cancel()
        self._wake()


async def _wait(waiting: _Waiting, ticket: bytes, items: list[Any], patience: float | None) -> bool:
    """Whether the call was woken in time, and not withdrawn."""
    if patience == 0:
        return False
    woken: asyncio.Future[bool] = (loop := asyncio.get_running_loop()).create_future()
    waiting[ticket] = woken, items
    timer = None if patience is None else loop.call_later(patience, _end_wait, woken, False)
    try:
        return await woken
    finally:
        waiting.pop(ticket, None)
        if timer is not None:
            timer.cancel()


def _end_wait(woken: asyncio.Future[bool], outcome: bool) -> bool:
    """Returns false if the wait had ended already."""
    if is_waiting := not woken.done():
        woken.set_result(outcome)
    return is_waiting
