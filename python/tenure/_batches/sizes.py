"""How many items go in one task. `f.map` and the connectors both ask here."""

import math

PART_S = 0.02
"""A task of this length spends about 1% of its time outside its items."""

_MOST_ITEMS = 8192
_MOST_ITEMS_UNMEASURED = 1024

_PARTS_UNMEASURED = 128
"""The items may be slow, so there are enough parts for a large machine. Long ones are split further."""

_FEWEST_PARTS = 32
"""The next map of a quick function may have slow items, and a slow function may follow it."""

_MOST_PARTS = 2048
"""Each costs its caller memory. There are more only if a part would have over `_MOST_ITEMS_UNMEASURED`."""

_MOST_PIECES = 64


class Pace:
    """How long a function's items have taken, with most weight on the latest parts."""

    def __init__(self) -> None:
        self._seconds = self._items = 0.0

    def note(self, items: int, seconds: float) -> None:
        self._seconds, self._items = 0.9 * self._seconds + seconds, 0.9 * self._items + items

    def items_in(self, seconds: float) -> int | None:
        """`None` until something has been measured."""
        if not self._items:
            return None
        return max(1, min(int(seconds * self._items / max(self._seconds, 1e-9)), _MOST_ITEMS))


def part_size(length: int, pace: Pace) -> int:
    """It is a power of two, so that maps over one list usually cut it alike, and share the stored pieces."""
    if (size := pace.items_in(PART_S)) is None:
        size = min(length // _PARTS_UNMEASURED, _MOST_ITEMS_UNMEASURED)
    else:
        size = max(min(size, length // _FEWEST_PARTS), min(length // _MOST_PARTS, _MOST_ITEMS_UNMEASURED))
    return 1 << max(size, 1).bit_length() - 1


def pieces(items: range, seconds: float) -> list[range]:
    """Divides the items that are left of a part, which are expected to take so long."""
    count = max(1, min(len(items), _MOST_PIECES, math.ceil(seconds / PART_S)))
    return [items[len(items) * it // count : len(items) * (it + 1) // count] for it in range(count)]
