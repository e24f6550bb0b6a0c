"""Tells whether a global generator is still in the sequence that the system's entropy began.

If so, any draws will do, and a saved value is used whatever state it was drawn from. A seeded one must have
the very same state, or a base case and its bump could get different scenarios. In doubt it counts as seeded.
"""

import random
from collections.abc import Sequence
from typing import Any

_WORDS, _MASK = 624, 0xFFFFFFFF
_MOST_BLOCKS = 100_000
"""Following Python's generator through so many blocks of words takes a few seconds."""

_first_state: tuple[Any, ...] | None = random.getstate()
"""As tenure was imported. Python keeps no note of a seed."""
_follower: random.Random | None = None


def is_unseeded(generator: Any) -> bool:
    global _first_state, _follower
    if not isinstance(generator, random.Random):
        return generator._bit_generator._seed_seq is not None  # NumPy's loses that as it is seeded.
    if _first_state is not None and _has_a_long_key(_first_state[1]):
        (_follower := random.Random(0)).setstate(_first_state)
    _first_state, block = None, generator.getstate()[1][:_WORDS]
    if (follower := _follower) is not None:
        for _ in range(_MOST_BLOCKS):
            if follower.getstate()[1][:_WORDS] == block:
                return True
            follower.getrandbits(32 * _WORDS)
    _follower = None
    return False


def _has_a_long_key(state: Sequence[int]) -> bool:
    """It undoes the Mersenne Twister's `init_by_array`. Entropy fills the key, and a seed repeats in it."""

    def mixed(word: int, factor: int) -> int:
        return (word ^ word >> 30) * factor & _MASK

    start = [19650218]
    for at in range(1, _WORDS):
        start.append(mixed(start[-1], 1812433253) + at & _MASK)
    keyed = {at: (state[at] + at & _MASK) ^ mixed(state[at - 1], 1566083941) for at in range(3, _WORDS)}
    key = {keyed[at] - (start[at] ^ mixed(keyed[at - 1], 1664525)) & _MASK for at in range(4, _WORDS)}
    has_drawn = state[0] != 1 << 31
    return not has_drawn and len(key) > 600
