"""A first-in, first-out queue that drivers, tasks and actors can share.

Its items are an actor's state. They go with that actor, and calls then raise `ActorDiedError`.
"""

import asyncio
import queue
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Generic, TypeVar

from tenure._actors import kill
from tenure._api import results
from tenure._decorator import remote

T = TypeVar("T")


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
        return int(results.get(self.actor.size.remote()))

    size = qsize = __len__

    def empty(self) -> bool:
        return len(self) == 0

    def full(self) -> bool:
        return 0 < self.maxsize <= len(self)

    def put(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        _check_added(results.get(self.actor.add.remote([item], _patience(block, timeout))))

    async def put_async(self, item: T, block: bool = True, timeout: float | None = None) -> None:
        _check_added(await self.actor.add.remote([item], _patience(block, timeout)))

    def put_nowait(self, item: T) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[T]) -> None:
        """Adds all of them or none."""
        _check_added(results.get(self.actor.add.remote(list(items), 0)))

    def get(self, block: bool = True, timeout: float | None = None) -> T:
        return self._taken(results.get(self.actor.take.remote(1, _patience(block, timeout))))[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> T:
        return self._taken(await self.actor.take.remote(1, _patience(block, timeout)))[0]

    def get_nowait(self) -> T:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[T]:
        """Takes that many or none."""
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, and is {num_items}.")
        return self._taken(results.get(self.actor.take.remote(num_items, 0)))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the actor. Without `force`, this process's earlier calls first have that long to reach it."""
        if not force:
            results.wait([self.actor.size.remote()], timeout=grace_period_s)
        kill(self.actor)

    @staticmethod
    def _taken(items: list[T] | None) -> list[T]:
        if items is None:
            raise Empty
        return items


def _patience(block: bool, timeout: float | None) -> float | None:
    if timeout is not None and timeout < 0:
        raise ValueError(f"timeout must not be negative, and is {timeout}.")
    return timeout if block else 0


def _check_added(was_added: bool) -> None:
    if not was_added:
        raise Full


class _Items:
    """The actor. Items travel in lists, so one that is a handle stays a handle."""

    def __init__(self, maxsize: int) -> None:
        self._maxsize, self._items, self._changed = maxsize, deque[object](), asyncio.Condition()

    async def size(self) -> int:
        return len(self._items)

    async def add(self, items: list[object], patience: float | None) -> bool:
        async with self._changed:
            if not await self._until(lambda: not 0 < self._maxsize < len(self._items) + len(items), patience):
                return False
            self._items += items
            self._changed.notify_all()
            return True

    async def take(self, count: int, patience: float | None) -> list[object] | None:
        async with self._changed:
            if not await self._until(lambda: len(self._items) >= count, patience):
                return None
            self._changed.notify_all()
            return [self._items.popleft() for _ in range(count)]

    async def _until(self, is_met: Callable[[], bool], patience: float | None) -> bool:
        try:
            async with asyncio.timeout(patience):
                return await self._changed.wait_for(is_met)
        except TimeoutError:
            return False
