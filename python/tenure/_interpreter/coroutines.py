"""Lets an `async def` function be a task."""

import contextlib
import functools
import inspect
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any


def as_plain(function: Callable[..., Any]) -> Callable[..., Any]:
    """Each call of an `async def` function then has an event loop of its own. Others stay as they are."""

    def run(*args: Any, **kwargs: Any) -> Any:
        import asyncio  # It is slow to import.

        return asyncio.run(function(*args, **kwargs))

    def stream(*args: Any, **kwargs: Any) -> Iterator[Any]:
        yield from _items_of(function(*args, **kwargs))

    if inspect.iscoroutinefunction(function):
        return functools.wraps(function)(run)
    return functools.wraps(function)(stream) if inspect.isasyncgenfunction(function) else function


def _items_of(generator: AsyncGenerator[Any, None]) -> Iterator[Any]:
    """One task of `asyncio` makes them all, since a time limit or a group around a `yield` cancels that."""
    import asyncio

    async def produce() -> None:
        async with contextlib.aclosing(generator):
            async for item in generator:
                made.put_nowait([item])
                del item
                if not await is_next_wanted():
                    return

    async def is_next_wanted() -> bool:
        """A cancellation that comes meanwhile is kept for the generator's next `await`."""
        is_cancelled = False
        while is_open and not wanted.is_set():
            try:
                await wanted.wait()
            except asyncio.CancelledError:
                is_cancelled = True
        wanted.clear()
        if is_cancelled and is_open:
            producer.uncancel()
            producer.cancel()
        return is_open

    is_open, made, wanted = True, asyncio.Queue[list[Any]](), asyncio.Event()
    with asyncio.Runner() as runner:
        producer = runner.get_loop().create_task(produce())
        producer.add_done_callback(lambda _: made.put_nowait([]))
        try:
            while following := runner.run(made.get()):
                yield following.pop()
                wanted.set()
            producer.result()
        finally:
            is_open = False
