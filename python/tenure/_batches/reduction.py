"""`Batch.reduce`, whose tree depends only on the number of items.

Items 0 and 1 are combined, and 2 and 3, and then those two values, and so on: each *block* of 2**k items that
starts at a multiple of 2**k has one value. A task reduces its range to the largest blocks that lie within it,
and leaves the rest to a task that has the neighbouring ranges too. The blocks that remain at the end, one for
each bit of the length, are combined from the right. So a sum of floats is the same however it was cut.
"""

from collections.abc import Callable, Sequence
from typing import Any

from tenure._api import session
from tenure._api.remote import TaskFunction
from tenure._batches import copies
from tenure._batches.harness import Harness
from tenure._batches.parts import Part, checked
from tenure._batches.splitting import CHECK_EVERY_S
from tenure._native import Drain, ObjectRef, Sharing
from tenure._script_globals import scripts

Combine = Callable[[Any, Any], Any]

Block = tuple[int, int, Any]
"""The index of its first item, its number of items, and its value."""

_FAN_IN = 16
_CHANGED = (
    "The function that was given to reduce() has changed {}, and its operands hold parts of that. Return a "
    "new value, or have the items return copies."
)


def submit_tree(
    function: TaskFunction[Any], starts: Sequence[int], parts: Sequence[ObjectRef[Part]]
) -> ObjectRef[Any]:
    client = session.client()
    *_, frozen = function._freeze(client, [*parts[:1]])

    def submit(*args: object) -> Any:
        return client.submit(frozen.template, args, {}, lambda: True)

    leaf = client.put(Harness(reduce_part, None))
    level = [submit(leaf, start, part) for start, part in zip(starts, parts, strict=True)]
    while len(level) > _FAN_IN:
        groups = (level[at : at + _FAN_IN] for at in range(0, len(level), _FAN_IN))
        level = [submit(Harness(_merge, False), *it) for it in groups]
    root: ObjectRef[Any] = submit(Harness(_merge, True), *level)
    return root


def reduce_part(combine: Combine, _settings: None, start: int, part: Part) -> list[Block]:
    values, size, sharing = copies.writable(checked(part)), 1, _sharing()
    left: list[Block] = []
    right: list[Block] = []
    while values:
        if start // size % 2:
            left.append((start, size, values.pop(0)))
            start += size
        if len(values) % 2:
            right.append((start + (len(values) - 1) * size, size, values.pop()))
        values, size = _in_pairs(sharing, combine, values), 2 * size
    return left + right[::-1]


def _sharing() -> Sharing:
    """An operand holds the task's own variables, so a change would depend on how the items were cut."""
    if (script := scripts.current) is not None:
        script.must_not_change |= dict.fromkeys(script.joined_variables, _CHANGED)
    return copies.sharing(keeps_variables=True)


def _in_pairs(sharing: Sharing, combine: Combine, values: list[Any]) -> list[Any]:
    """The function may change its operands, as `operator.iadd` does, or return one buffer each time."""
    operands, combined = (Drain(values, 0, len(values)), True), list[Any]()
    while 2 * len(combined) < len(values):
        sharing.run_for(CHECK_EVERY_S, combine, [operands, operands], combined, None)
    return combined


def _merge(combine: Combine, is_root: bool, *ranges: list[Block]) -> Any:
    sharing, spans, values = _sharing(), list[tuple[int, int]](), list[Any]()

    def combine_last_two() -> None:
        values.extend(_in_pairs(sharing, combine, [values.pop(-2), values.pop()]))

    for blocks in ranges:
        while blocks:
            start, size = blocks[0][:2]
            values.append(copies.writable(blocks.pop(0)[2]))
            while spans and spans[-1][1] == size and start // size % 2:
                combine_last_two()
                start, size = spans.pop()[0], 2 * size
            spans.append((start, size))
    if not is_root:
        return [(*span, value) for span, value in zip(spans, values, strict=True)]
    while len(values) > 1:
        combine_last_two()
    return values[0]
