"""Lets an `async def` function be a task."""

import functools
import inspect
from collections.abc import Callable, Iterator
from typing import Any


def as_plain(function: Callable[..., Any]) -> Callable[..., Any]:
    """Each call of an `async def` function then has an event loop of its own. Others stay as they are."""

    def run(*args: Any, **kwargs: Any) -> Any:
        import asyncio  # It is slow to import.

        return asyncio.run(function(*args, **kwargs))

    def stream(*args: Any, **kwargs: Any) -> Iterator[Any]:
        import asyncio

        items, end = function(*args, **kwargs), object()

        async def following() -> Any:
            return await anext(items, end)

        with asyncio.Runner() as runner:
            while (item := runner.run(following())) is not end:
                yield item

    if inspect.iscoroutinefunction(function):
        return functools.wraps(function)(run)
    return functools.wraps(function)(stream) if inspect.isasyncgenfunction(function) else function
