"""Tells whether a global generator is in a sequence that the system's entropy began.

If so, any draws will do, and a saved value is used whatever state it was drawn from. A seeded one must have
the very same state, or a base case and its bump could get different scenarios. A Mersenne Twister keeps no
note of its seed, so this runs it backwards, and looks for a block of words that entropy has made. If it finds
none, the generator counts as seeded.

A block is one integer, with 64 bits for each word, so that one operation works on all the words.
"""

import os
import random
from collections.abc import Iterable, Iterator
from typing import Any

_WORDS, _MASK, _LANE = 624, 0xFFFFFFFF, 64
_MOST_BLOCKS = 100_000
"""Going back through so many takes a few seconds."""
_ROUNDS, _BLOCKS_A_ROUND = 1000, 2000
"""So does going forwards through these, which NumPy can do itself."""


def _block_of(words: Iterable[int]) -> int:
    return int.from_bytes(b"".join(it.to_bytes(_LANE // 8, "little") for it in words), "little")


def _words_from(word: int, start: int, stop: int) -> list[int]:
    """Those that follow this one in `init_genrand`."""
    return [word := (word ^ word >> 30) * 1812433253 + at & _MASK for at in range(start, stop)]


_ONES, _PLACES = _block_of([1] * _WORDS), _block_of(range(_WORDS))
_MASKS, _TOP_BITS, _LOW_BITS, _CARRIES = _ONES * _MASK, _ONES << 31, _ONES * (_MASK >> 1), _ONES << 32
_HALF = _MASKS >> _LANE * _WORDS // 2
_BEFORE_THE_KEY = _block_of([19650218, *_words_from(19650218, 1, _WORDS)])

_unseeded: dict[str, int] = {}
"""For each library, a block of a sequence that entropy began."""


def note_new_seed() -> None:
    """Entropy fills the whole first block of Python's generator, which looks like any other after a draw."""
    words = random.getstate()[1][:_WORDS]
    if words[0] == 1 << 31 and not _has_a_short_key(block := _block_of(words)):
        _unseeded["random"] = block


def is_unseeded(generator: Any) -> bool:
    return (_is_pythons_unseeded if isinstance(generator, random.Random) else _is_numpys_unseeded)(generator)


def _is_pythons_unseeded(generator: random.Random) -> bool:
    now = _block_of(generator.getstate()[1][:_WORDS])
    for block in _back_from(now, _MOST_BLOCKS if "random" in _unseeded else 0):
        if _is_known("random", block):
            _unseeded["random"] = now
            return True
        if _has_a_short_key(block):
            break
    return False


def _is_numpys_unseeded(generator: Any) -> bool:
    """Any `seed(...)` drops its seed sequence, and `set_state` does not."""
    state, sequence = generator.get_state(legacy=False), generator._bit_generator._seed_seq
    entropy = getattr(sequence, "entropy", None)
    if state["bit_generator"] != "MT19937" or (sequence and not (type(entropy) is int and entropy >> 64)):
        return False
    now = _block_of(state["state"]["key"].tolist())
    for block in _back_from(now, _BLOCKS_A_ROUND if sequence else _MOST_BLOCKS):
        start = block & (1 << 7 * _LANE) - 1
        words = [start >> at * _LANE & _MASK for at in range(7)]
        if words[2:] == _words_from(words[1], 2, 7) or _has_a_short_key(block):
            return False
        if _is_known("numpy", block) or all(_pooled(words, at) == _pooled(words, at + 4) for at in (1, 2)):
            break
    else:
        if not (sequence and _comes_to(type(generator._bit_generator), sequence, state)):
            return False
    _unseeded["numpy"] = now
    return True


def _comes_to(twister: Any, sequence: object, state: dict[str, Any]) -> bool:
    """Whether NumPy's generator gets from its seed sequence to this state, within a billion words."""
    follower, goal = twister(sequence), twister(0)
    goal.state = state | {"state": state["state"] | {"pos": 0}}
    follower.random_raw(_WORDS - follower.state["state"]["pos"])
    words = goal.random_raw(4)
    rounds = (follower.random_raw((_BLOCKS_A_ROUND, _WORDS)) for _ in range(_ROUNDS))
    return any((blocks[:, :4] == words).all(1).any() for blocks in rounds)


def _is_known(library: str, block: int) -> bool:
    return block >> _LANE == _unseeded.get(library, 0) >> _LANE


def _back_from(block: int, count: int) -> Iterator[int]:
    """It and those before it. A sequence's very first word reaches no draw, and does not come back."""
    for _ in range(count):
        yield block
        for _ in range(2):
            # Word k + 624 is word k + 397 with a twist of the top bit of word k and the rest of word k + 1.
            twisted = block >> 311 * _LANE ^ block >> 84 * _LANE
            odd = twisted >> 31 & _ONES
            joined = (twisted ^ odd * 0x9908B0DF) << 1 | odd
            earlier = joined >> _LANE & _TOP_BITS | joined & _LOW_BITS
            block = (block & _HALF) << _LANE * _WORDS // 2 | earlier & _HALF


def _has_a_short_key(block: int) -> bool:
    """It undoes `init_by_array`. Entropy fills the key, and a seed repeats in it."""

    def of_previous(words: int, factor: int) -> int:
        return ((words ^ words >> 30) & _MASKS) * factor << _LANE & _MASKS

    if not block & 1 << 31:
        return False
    keyed = (block + _PLACES & _MASKS) ^ of_previous(block, 1566083941)
    key = (keyed | _CARRIES) - (_BEFORE_THE_KEY ^ of_previous(keyed, 1664525)) & _MASKS
    data = key.to_bytes(_WORDS * _LANE // 8, "little")[32:]  # The first four words were mixed twice.
    return data[:16] in data[8:]


def _hash_at(at: int) -> int:
    return 0x8B51F9DD * pow(0x58F38DED, at, _MASK + 1) & _MASK


_UNHASHING = [(pow(_hash_at(at + 1), -1, _MASK + 1), _hash_at(at)) for at in range(7)]


def _pooled(words: list[int], at: int) -> int:
    """It undoes `SeedSequence.generate_state`, which hashes the four words of its pool in turn."""
    inverse, constant = _UNHASHING[at]
    return (words[at] ^ words[at] >> 16) * inverse & _MASK ^ constant


note_new_seed()
os.register_at_fork(after_in_child=note_new_seed)  # `random` has just seeded the child's.
