"""Computes only what is missing of a batch that an earlier launch has saved in part.

Nothing says beforehand which of a function's maps it will return. So all of them hold their parts back while
it runs, and submit a part as soon as anything asks for its handle.
"""

import bisect
import itertools
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from typing import Any, TypeVar

from tenure._batches.batch import Batch
from tenure._batches.parts import Part
from tenure._native import ObjectRef

T = TypeVar("T")

_held = ContextVar[dict[Batch[Any], list[Batch[Any]]] | None]("held", default=None)
"""Each with the batches that it reads."""


on_map = ContextVar[Callable[[Batch[Any], object], None] | None]("on_map", default=None)
"""It is told of each map, with its function, its items and its fixed arguments."""


class Parts:
    """Submits each part of a map when it is first asked for."""

    def __init__(
        self, submit: Callable[[int], ObjectRef[Part]], starts: list[int], inputs: list[Batch[Any]]
    ) -> None:
        self._submit, self._starts, self.inputs = submit, starts, inputs
        self._handles: dict[int, ObjectRef[Part]] = {}

    def __call__(self, number: int) -> ObjectRef[Part]:
        """The parts that it reads go first. A chain of maps may be too long for recursion."""
        wanted = [(self, number)] if number not in self._handles else []
        while wanted:
            parts, at = wanted[-1]
            if missing := next(parts._missing_inputs(at), None):
                wanted.append(missing)
            else:
                parts._handles[at] = parts._submit(wanted.pop()[1])
        return self._handles[number]

    def _missing_inputs(self, number: int) -> Iterator[tuple["Parts", int]]:
        for batch in self.inputs:
            at = bisect.bisect_right(batch._starts, self._starts[number]) - 1
            if isinstance(parts := batch._handles, Parts) and at not in parts._handles:
                yield parts, at


def submit_or_hold(batch: Batch[Any], inputs: list[Batch[Any]]) -> None:
    if (held := _held.get()) is None:
        batch._submit_all()
    else:
        held[batch] = inputs


def call_holding_back(function: Callable[[], T]) -> T:
    """Afterwards only the batch that it returns is still held back, with those that this one reads."""
    token, returned = _held.set(held := dict[Batch[Any], list[Batch[Any]]]()), None
    try:
        return (returned := function())
    finally:
        _held.reset(token)
        needed: list[Batch[Any]] = [returned] if isinstance(returned, Batch) else []
        for batch in needed:
            needed += held.pop(batch, ())
        for batch in held:
            batch._submit_all()


def completed(batch: Batch[T], known: Mapping[range, ObjectRef[Part]]) -> Batch[T]:
    """It has the known parts, and the batch's own for the other items. The two may be cut differently."""
    parts = {span.start: handle for span, handle in known.items()}
    edges = sorted(edge for it in known for edge in (it.start, it.stop))
    for start, stop in zip([0, *edges[1::2]], [*edges[::2], len(batch)], strict=True):
        cuts = batch._starts[
            bisect.bisect_right(batch._starts, start) : bisect.bisect_left(batch._starts, stop)
        ]
        for first, end in itertools.pairwise([start, *cuts, stop]) if start < stop else ():
            parts[first] = batch._part_with(range(first, end))
    starts = sorted(parts)
    return Batch(batch._name, starts, [parts[it] for it in starts], len(batch), batch._is_verified)
