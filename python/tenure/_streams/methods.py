"""Runs the generator that an actor's method has returned, until it ends or no more items are wanted."""

from collections.abc import AsyncIterable, Awaitable, Callable
from typing import Any

from tenure._native import ItemSender

Wait = Callable[[Callable[[], Any]], Awaitable[Any]]
"""Calls a function that may wait for the caller. An async actor's other calls go on meanwhile."""

_END = object()


async def send_items(returned: Any, sender: ItemSender, confirm: Callable[[], None], wait: Wait) -> None:
    is_async = isinstance(returned, AsyncIterable) and wait is not wait_here
    items: Any = aiter(returned) if is_async else iter(returned)
    try:
        while sender.has_credit() or await wait(sender.await_credit):
            if (item := await anext(items, _END) if is_async else next(items, _END)) is _END:
                break
            confirm()
            sender.send(item)
    finally:
        try:
            await wait(sender.finish)
        finally:  # Its `finally` blocks belong to this call, though something else may still refer to it.
            if is_async and hasattr(items, "aclose"):
                await items.aclose()
            elif not is_async and hasattr(items, "close"):
                items.close()


async def wait_here(function: Callable[[], Any]) -> Any:
    """The `Wait` of an actor that has no event loop."""
    return function()
