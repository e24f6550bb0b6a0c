"""Computes only what is missing of a batch that an earlier launch has saved in part.

Nothing says beforehand which of a function's maps have been saved. So all of them hold their parts back while
it runs, and submit a part as soon as anything asks for its handle.
"""

import bisect
import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from tenure._api import runs
from tenure._batches.batch import Batch
from tenure._batches.parts import Part
from tenure._native import ObjectRef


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


def begin_map(
    function: object, table: list[Any], originals: list[Any], keywords: Mapping[str, Any]
) -> Callable[[Batch[Any]], object]:
    """Returns what is to be called with the new batch. Outside a checkpoint's function, that submits it."""
    if (recorder := runs.recorder()) is None:
        return Batch._submit_all
    number, given = recorder.begin_map(function, table, keywords), (function, originals.copy(), keywords)
    for at, column in enumerate(table):
        if isinstance(
            column, Batch
        ):  # The recorder must see whether the program itself still holds that one.
            table[at] = originals[at] = twin = object.__new__(Batch)
            vars(twin).update(vars(column))
    return lambda batch: recorder.end_map(number, batch, given)


def complete(batch: Batch[Any], known: Mapping[range, ObjectRef[Part]]) -> None:
    """Gives the batch these parts, and keeps its own for the other items. The two may be cut differently."""
    parts = {span.start: handle for span, handle in known.items()}
    edges = sorted(edge for it in known for edge in (it.start, it.stop))
    for start, stop in zip([0, *edges[1::2]], [*edges[::2], len(batch)], strict=True):
        cuts = batch._starts[
            bisect.bisect_right(batch._starts, start) : bisect.bisect_left(batch._starts, stop)
        ]
        for first, end in itertools.pairwise([start, *cuts, stop]) if start < stop else ():
            parts[first] = batch._part_with(range(first, end))
    batch._starts = sorted(parts)
    batch._handles = [parts[it] for it in batch._starts]
