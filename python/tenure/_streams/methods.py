"""Runs the generator that an actor's method has returned, until it ends or no more items are wanted."""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable
from typing import Any

from tenure._native import ItemSender

_END = object()


def send_items(returned: Iterable[object], sender: ItemSender, confirm: Callable[[], None]) -> None:
    items = iter(returned)
    try:
        while sender.await_credit() and (item := next(items, _END)) is not _END:
            confirm()
            sender.send(item)
    finally:
        sender.finish()
        _close(items)


async def send_items_async(
    returned: Any,
    sender: ItemSender,
    confirm: Callable[[], None],
    on_a_thread: Callable[[Callable[[], Any]], Awaitable[Any]],
) -> None:
    """Whatever waits for the caller is given to `on_a_thread`, so that the actor's other calls go on."""
    items: Any = aiter(returned) if isinstance(returned, AsyncIterable) else _as_async(returned)
    try:
        while sender.has_credit() or await on_a_thread(sender.await_credit):
            if (item := await anext(items, _END)) is _END:
                break
            confirm()
            sender.send(item)
    except Exception:  # After a cancellation, a thread may still be using the sender.
        await on_a_thread(sender.finish)
        raise
    else:
        await on_a_thread(sender.finish)
    finally:
        if hasattr(items, "aclose"):
            await items.aclose()


async def _as_async(returned: Iterable[object]) -> AsyncIterator[object]:
    items = iter(returned)
    try:
        for item in items:
            yield item
    finally:
        _close(items)


def _close(items: object) -> None:
    """Its `finally` blocks belong to this call, though something else may still refer to it."""
    if hasattr(items, "close"):
        items.close()
