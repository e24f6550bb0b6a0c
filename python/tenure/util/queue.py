"""A first-in, first-out queue that drivers, tasks and actors can share.

Its items are an actor's state. They go with that actor, and calls then raise `ActorDiedError`.
"""

import asyncio
import contextlib
import os
import pickle
import queue
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Generic, TypeVar

from tenure._actors import kill
from tenure._api import results
from tenure._decorator import remote
from tenure._inspection import reach
from tenure._native import ObjectRef, unpickle
from tenure._script_globals import arguments
from tenure._values import private_memory
from tenure.exceptions import ActorDiedError, ActorUnavailableError, TenureError

T = TypeVar("T")

_OFFER_LASTS_S = 1
"""If the reader that was told of an item has not come for it by then, another is told."""
_READ_AGAIN_S = 0.1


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
        with self._call(self.actor.add, [_packed(item)], _patience(block, timeout)) as call:
            _check_added(_answer(call))

    async def put_async(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        with self._call(self.actor.add, [_packed(item)], _patience(block, timeout)) as call:
            _check_added(await _answer_async(call))

    def put_nowait(self, item: T) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[T]) -> None:
        """Adds all of them or none."""
        with self._call(self.actor.add, [*map(_packed, items)], 0) as call:
            _check_added(_answer(call))

    def get(self, block: bool = True, timeout: float | None = None) -> T:
        for patience in _times_left(_patience(block, timeout)):
            with self._call(self.actor.take, 1, patience) as call:
                if items := self._taken(_answer(call)):
                    break
        return items[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> T:
        for patience in _times_left(_patience(block, timeout)):
            with self._call(self.actor.take, 1, patience) as call:
                if items := self._taken(await _answer_async(call)):
                    break
        return items[0]

    def get_nowait(self) -> T:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[T]:
        """Takes that many or none."""
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, and is {num_items}.")
        with self._call(self.actor.take, num_items, 0) as call:
            return self._taken(_answer(call))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the actor. Without `force`, this process's earlier calls first have that long to reach it."""
        if not force:
            results.wait([self.actor.size.remote()], timeout=grace_period_s)
        kill(self.actor)

    @contextlib.contextmanager
    def _call(self, method: Any, argument: object, patience: float | None) -> Iterator[ObjectRef[Any]]:
        """If the wait for this call is interrupted, it stops waiting, and gives back what it has taken."""
        ticket = os.urandom(16)
        call = method.remote(argument, patience, ticket)
        try:
            yield call
        except (Empty, Full, ActorDiedError, GeneratorExit):
            raise
        except BaseException:
            with contextlib.suppress(TenureError):  # The session may have ended.
                self.actor.withdraw.remote(ticket)
                # The first call precedes this reader's later ones, but a long silence fails it.
                self.actor.give_back.remote(call, ticket)
                self.actor.give_back_unless_done.remote([call], ticket)
            raise

    @staticmethod
    def _taken(items: list[Any] | None) -> list[T]:
        if items is None:
            raise Empty
        return [it.open() if type(it) is _Packed else it for it in items]


class _Packed:
    """An item's pickle. The actor does not load it, so the item's code meets only its reader's variables."""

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
        if "still pending" not in str(error):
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


class _Items:
    """The actor. Items travel in lists, so one that is a handle stays a handle."""

    def __init__(self, maxsize: int) -> None:
        self._maxsize, self._items, self._changed = maxsize, deque[object](), asyncio.Condition()
        self._wanted: set[bytes] = set()
        """The tickets of the calls that are waiting, and have not been withdrawn."""
        self._given_back: set[bytes] = set()
        self._offers = deque[asyncio.Task[None]]()
        """One for each reader that has been told of an item, and has yet to come for it."""

    async def size(self) -> int:
        return len(self._items)

    async def add(self, items: list[object], patience: float | None, ticket: bytes) -> bool:
        def fits() -> bool:
            return not 0 < self._maxsize < len(self._items) + len(items)

        async with self._changed:
            if has_room := await self._until(fits, patience, ticket):
                self._items += items
                self._changed.notify_all()
            return has_room

    async def take(self, count: int, patience: float | None, ticket: bytes) -> list[object] | None:
        """A call that has waited takes nothing, since its reader may have died. The reader asks again."""
        async with self._changed:
            if len(self._items) >= count:
                if self._offers:
                    self._offers.popleft().cancel()
                self._changed.notify_all()
                return [self._items.popleft() for _ in range(count)]
            if patience == 0:
                return None
            if await self._until(lambda: len(self._items) >= count + len(self._offers), patience, ticket):
                self._offers.append(asyncio.create_task(self._end_offer()))
            return [] if len(self._items) >= count else None

    async def withdraw(self, ticket: bytes) -> None:
        async with self._changed:
            self._wanted.discard(ticket)
            self._changed.notify_all()

    async def give_back(self, answer: list[object] | bool | None, ticket: bytes) -> None:
        self._given_back.add(ticket)
        await self._restore(answer)

    async def give_back_unless_done(self, calls: list[ObjectRef[Any]], ticket: bytes) -> None:
        if ticket in self._given_back:
            return self._given_back.remove(ticket)
        with contextlib.suppress(TenureError):  # The call has failed.
            await self._restore(await calls[0])

    async def _restore(self, answer: list[object] | bool | None) -> None:
        if isinstance(answer, list):
            self._items.extendleft(reversed(answer))
            await self._notify()

    async def _end_offer(self) -> None:
        await asyncio.sleep(_OFFER_LASTS_S)
        self._offers.popleft()
        await self._notify()

    async def _notify(self) -> None:
        async with self._changed:
            self._changed.notify_all()

    async def _until(self, is_met: Callable[[], bool], patience: float | None, ticket: bytes) -> bool:
        """Whether the condition was met in time, for a call that is still wanted."""
        self._wanted.add(ticket)
        try:
            async with asyncio.timeout(patience):
                await self._changed.wait_for(lambda: ticket not in self._wanted or is_met())
            return ticket in self._wanted
        except TimeoutError:
            return False
        finally:
            self._wanted.discard(ticket)
