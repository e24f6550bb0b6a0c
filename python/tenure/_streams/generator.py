"""What a call of a generator function returns."""

from typing import Any, Generic, NoReturn, Self, TypeVar

from tenure._api import session
from tenure._api.composite import Stream
from tenure._native import ObjectRef, StreamReader
from tenure.exceptions import GetTimeoutError, TenureError

T_co = TypeVar("T_co", covariant=True)


class ObjectRefGenerator(Stream, Generic[T_co]):
    """Yields a handle on each item of a generator task, in order, as soon as the item is ready.

    If the task fails, the last handle has its error. It works with `for`, `async for`, `wait` and `cancel`.
    """

    __module__ = "tenure"

    def __init__(self, reader: StreamReader) -> None:
        self._reader = reader

    def completed(self) -> ObjectRef[None]:
        """A handle that is ready when the task has ended, and has its error if it failed."""
        return self._reader.completion

    def next_ready(self) -> bool:
        """Whether `next` would give a handle without waiting."""
        return self._has_news() and not self._reader.is_exhausted

    def is_finished(self) -> bool:
        """Whether the task has ended, and every handle has been given out."""
        return self._has_news() and self._reader.is_exhausted

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> ObjectRef[T_co]:
        while (item := self._reader.pop()) is None:
            if self._reader.is_exhausted:
                raise StopIteration
            if (upcoming := self._upcoming()) is not None:
                session.client().wait([upcoming], 1, None, False)
                self._take(upcoming)
        return item

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> ObjectRef[T_co]:
        from tenure._api import futures  # It is slow to import, and most programs never need it.

        while (item := self._reader.pop()) is None:
            if self._reader.is_exhausted:
                raise StopAsyncIteration
            if (upcoming := self._upcoming()) is not None:
                await futures.until_ready(upcoming)
                self._take(upcoming)
        return item

    def __reduce__(self) -> NoReturn:
        raise TypeError("Only the process that called a generator can read it. Pass on its items' handles.")

    def _upcoming(self) -> ObjectRef[Any] | None:
        return self._reader.upcoming()

    def _has_news(self) -> bool:
        """A program that polls is waiting too, which asking for the upcoming item tells the node."""
        return self._upcoming() is None or self._reader.take()

    def _take(self, upcoming: ObjectRef[Any]) -> None:
        """The wait for that item has ended. If there is none, the task has met an error that may pass."""
        if self._reader.take():
            return
        try:
            session.client().get([upcoming], 0)
        except GetTimeoutError:  # It has passed already.
            pass
        except TenureError:
            if not self._reader.take():
                raise
