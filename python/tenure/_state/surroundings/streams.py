"""Tells whether a random generator has only been drawn from, or has been given another seed or state.

NumPy's have no hook for that. So they are marked in places that no draw reads, and that a new state replaces.
"""

import functools
import pickle
import random
import sys
import time
from types import FunctionType
from typing import Any

from tenure._inspection import refusal
from tenure._native import checksum
from tenure._state.surroundings.generators import MARK

_SEEDING_METHODS = random.Random.seed, random.Random.setstate
_QUICKEST_DRAW_NS = 2
_MOST_DRAWS = 1 << 29
_DRAWS_AT_ONCE = 1 << 16

_seed_counts: dict[int, int] = {}
"""By the `id` of each of Python's generators that is followed."""


class Stream:
    """A generator, or a seed sequence, from one moment on."""

    def __init__(self, generator: Any) -> None:
        self.generator, self._bits = generator, getattr(generator, "_bit_generator", None)
        if self._bits is not None:
            _mark(self._bits)
        self._start, self._began_ns = self._read(), time.process_time_ns()
        self.state, self._seed = _checksum_of(self._start), self._seed_now()

    def _read(self) -> Any:
        if isinstance(self.generator, random.Random):
            return random.Random.getstate(self.generator)[1]
        return (self._bits or self.generator).state

    def _seed_now(self) -> object:
        """A new seed changes it, and a draw does not."""
        if (bits := getattr(self.generator, "_bit_generator", None)) is None:
            return _seed_counts.setdefault(id(self.generator), 0)
        inner = (state := bits.state)["state"]
        key = [*inner["key"]] if "counter" in inner else None
        return (
            bits,
            bits.seed_seq,
            inner.get("inc"),
            key,
            refusal.has_begun_a_task and state.get("uinteger") == 0,
        )

    def has_moved(self) -> bool:
        return _checksum_of(self._read()) != self.state

    def is_seeded_again(self) -> bool:
        return self._seed_now() != self._seed

    def has_left(self) -> bool:
        """Whether mere draws cannot have led to its present state."""
        is_twister = type(self._bits).__name__ == "MT19937"
        return self.is_seeded_again() or (is_twister and not self._is_reached_by_draws())

    def _is_reached_by_draws(self) -> bool:
        """`set_state` leaves no trace, so this repeats as many draws as there has been time for."""
        then, now = (sys.modules["numpy.random"].MT19937(0) for _ in range(2))
        then.state, now.state = self._start, self._read()
        first, second = now.random_raw(2)
        count = min((time.process_time_ns() - self._began_ns) // _QUICKEST_DRAW_NS, _MOST_DRAWS)
        last = None
        for _ in range(0, count + 1, _DRAWS_AT_ONCE):
            draws = then.random_raw(_DRAWS_AT_ONCE)
            if (last, draws[0]) == (first, second) or second in draws[1:][draws[:-1] == first]:
                return True
            last = draws[-1]
        return False


def _checksum_of(state: object) -> str:
    return str(hash(state)) if type(state) is tuple else checksum(pickle.dumps(state))


def _mark(bits: Any) -> None:
    """`RandomState.seed` discards the seed sequence, and a new generator's state has a spare number of 0."""
    with bits.lock:
        if bits.seed_seq is None:
            mark = sys.modules["numpy.random"].SeedSequence(MARK)
            bits.__setstate__((bits.state, mark))
        if refusal.has_begun_a_task and (state := bits.state).get("has_uint32") == 0:
            bits.state = state | {"uinteger": MARK}


@functools.cache
def count_seeds() -> None:
    for method in _SEEDING_METHODS:
        _count_calls_of(method)


def _count_calls_of(method: Any) -> None:
    """It replaces the method's code, so that `from random import seed` is covered, and keeps its digest."""
    code = method.__code__
    original = FunctionType(code, method.__globals__, None, method.__defaults__, method.__closure__)

    def counting(self: object, *args: Any, _original: Any, _counts: dict[int, int], **kwargs: Any) -> object:
        if id(self) in _counts:
            _counts[id(self)] += 1
        return _original(self, *args, **kwargs)

    method.__code__ = counting.__code__.replace(
        co_name=code.co_name, co_qualname=code.co_qualname, co_freevars=code.co_freevars
    )
    method.__defaults__, method.__kwdefaults__ = None, {"_original": original, "_counts": _seed_counts}
