"""Finds one item's call among the arguments of its part's task, for `replay`."""

import marshal
from collections.abc import Callable
from typing import Any

from tenure._batches.plan import Fixed, Source
from tenure._native import ObjectRef, unpickle

Fetch = Callable[[ObjectRef[Any], int | None], Any]
"""Gives a handle's value, or the item at an offset in a part."""


def count(order: bytes) -> int:
    return len(range(*marshal.loads(order)[:2]))


def arguments(
    offset: int,
    fetch: Fetch,
    fixed: Fixed,
    order: bytes,
    _handles: object,
    /,
    *columns: Any,
    **_inputs: object,
) -> tuple[list[Any], dict[str, Any]]:
    """Takes what `run_part` takes, but with handles where that has their values."""
    start, _, first, sources, _ = marshal.loads(order)
    at = start - first + offset

    def item(position: int, source: Source, column: Any) -> object:
        if source == "one value":
            return column
        if source == "in the harness":
            return fixed.columns[position][column]
        if isinstance(source, int):
            return fetch(column, source + at)
        items = fetch(column, None) if type(column) is ObjectRef else column
        return (unpickle(items, None, []) if source == "pickled items" else items)[at]

    return [*map(item, range(len(sources)), sources, columns)], fixed.keywords
