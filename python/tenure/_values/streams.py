"""Tells whether a random generator has been drawn from, or has first been given another seed or state.

Python's generators and a worker's `RandomState`s report each seed. NumPy's others have no hook for that, so a
worker marks them in places that no draw reads, and that a new state replaces.
"""

import functools
import operator
import pickle
import random
import re
import sys
import time
import weakref
from collections.abc import Callable, Iterator, Mapping
from types import FunctionType
from typing import Any, Generic, TypeVar

from tenure._inspection import refusal
from tenure._native import checksum

Key = TypeVar("Key")

MARK = 0x7E_4E_2E
"""The entropy of a seed sequence that stands in the place of a discarded one, and a spare number."""

CLASS_NAMES = frozenset(
    [
        "random.Random",
        *(f"numpy.random.{it}" for it in ("BitGenerator", "Generator", "RandomState", "SeedSequence")),
    ]
)
"""A draw from one of these is no change that a later task must be spared."""

_SEEDING_METHODS = random.Random.seed, random.Random.setstate
_QUICKEST_DRAW_NS = 2
_MOST_DRAWS = 1 << 29
_DRAWS_AT_ONCE = 1 << 16
_DRAWS_AHEAD = 1 << 24
_LANDMARK = re.compile(rb"\0\0[\0-\7](.{12})", re.DOTALL)
"""About 32 of these are among the bytes of `_DRAWS_AHEAD` draws."""


def kinds() -> tuple[Any, ...]:
    names = "BitGenerator", "Generator", "RandomState", "SeedSequence"
    return random.Random, *(getattr(numpy_random(), it, ()) for it in names)


def _is_engine(kind: type) -> bool:
    """SciPy's quasi-random sequences count their points, and may never draw from their generators."""
    engine = getattr(sys.modules.get("scipy.stats._qmc"), "QMCEngine", None)
    return engine is not None and type.__subclasscheck__(engine, kind)  # `issubclass` would hash the class.


def is_generator(kind: type) -> bool:
    return _is_engine(kind) or (issubclass(kind, kinds()) and not issubclass(kind, random.SystemRandom))


def numpy_random() -> Any:
    """Before NumPy 2, a generator cannot be given a seed sequence."""
    return sys.modules.get("numpy.random") if hasattr(sys.modules.get("numpy"), "isdtype") else None


def global_generators() -> dict[str, Any]:
    numpys = getattr(getattr(numpy_random(), "mtrand", None), "_rand", None)
    return {"random": vars(random)["_inst"]} | ({} if numpys is None else {"numpy.random": numpys})


def bits_of(generator: object) -> Any:
    """The bit generator that has the state of one of NumPy's."""
    return generator if hasattr(generator, "random_raw") else getattr(generator, "_bit_generator", None)


def has_been_seeded(bit_generator: Any) -> bool:
    """`numpy.random.seed` discards the seed sequence."""
    entropy = getattr(bit_generator.seed_seq, "entropy", MARK)
    return type(entropy) is int and entropy == MARK


class Stream:
    """A generator, or a seed sequence, from one moment on."""

    def __init__(self, generator: Any, marks: bool = True) -> None:
        """Without `marks` it leaves NumPy's generators as they are, and so misses some of their seeds."""
        if marks and bits_of(generator) is not None:
            _mark(generator)
        self.generator, self._bits = generator, bits_of(generator)
        self._start, self._began_ns = self._read(), time.process_time_ns()
        self.state, self._seed = _checksum_of(self._start), self._seed_now()
        self._left_at: str | None = None
        """Its state before the first reported seed that has not been taken back."""
        self._may_return = False
        if isinstance(generator, random.Random):
            watch_seeds()
        elif _is_engine(type(generator)):
            _watch_positions(type(generator))
        _followers[id(self._bits or generator)] = self

    def _read(self) -> Any:
        return _read(self._bits or self.generator)

    def state_now(self) -> str:
        return _checksum_of(self._read())

    def _seed_now(self) -> object:
        """A new seed changes it, and a draw does not. It is constant for one that reports its seeds."""
        bits = bits_of(self.generator)
        if bits is None or hasattr(bits, "reports_seeds"):
            return bits
        inner = (state := bits.state)["state"]
        key = [*inner["key"]] if "counter" in inner else None
        is_unmarked = refusal.has_begun_a_task and state.get("uinteger") == 0
        return bits, bits.seed_seq, inner.get("inc"), key, is_unmarked

    def around_seed(self, seed: Callable[[], object], is_state: bool) -> object:
        """To restore the state that a seed has replaced takes that seed back."""
        if is_first := self._left_at is None:
            self._left_at = self.state_now()
        result = seed()
        if is_first:
            self._may_return = self.state_now() != self._left_at
        elif is_state and self._may_return and self.state_now() == self._left_at:
            self._left_at = None
        return result

    def has_moved(self) -> bool:
        return self.state_now() != self.state

    def is_seeded_again(self) -> bool:
        return self._left_at is not None or self._seed_now() != self._seed

    def has_drawn(self, most_draws: int | None = None) -> bool:
        """Whether it has given the numbers that followed its first state, if it has moved.

        With `most_draws`, it must also be no further than that along those numbers.
        """
        if self.is_seeded_again():
            return most_draws is None and self._left_at not in (None, self.state)
        if self._bits is None or hasattr(self._bits, "reports_seeds"):
            return True
        is_marked = most_draws is None and type(self._bits).__name__ != "MT19937"
        return is_marked or self._is_reached_by_draws(most_draws or _MOST_DRAWS)

    def _is_reached_by_draws(self, most_draws: int) -> bool:
        """A new state has left no trace, so this repeats as many draws as there has been time for."""
        kind: Any = type(self._bits)
        then, now = kind(0), kind(0)
        then.state, now.state = self._start, self._read()
        first, second = now.random_raw(2)
        count = min((time.process_time_ns() - self._began_ns) // _QUICKEST_DRAW_NS, most_draws)
        last = None
        for _ in range(0, count + 1, _DRAWS_AT_ONCE):
            draws = then.random_raw(_DRAWS_AT_ONCE)
            if (last, draws[0]) == (first, second) or second in draws[1:][draws[:-1] == first]:
                return True
            last = draws[-1]
        return False


class Screen(Generic[Key]):
    """Finds the streams that may have moved, with no step in Python for each of a table of seed sequences."""

    def __init__(self, streams: Mapping[Key, Stream]) -> None:
        kind = getattr(numpy_random(), "SeedSequence", None)
        sequences = {key: it for key, it in streams.items() if type(it.generator) is kind}
        self._all, self._others = list(streams), [it for it in streams if it not in sequences]
        self._sequences = [it.generator for it in sequences.values()]
        self._counts = [it._start["n_children_spawned"] for it in sequences.values()]

    def candidates(self) -> list[Key]:
        counts = list(map(operator.attrgetter("n_children_spawned"), self._sequences))
        return self._others if counts == self._counts else self._all


_followers = weakref.WeakValueDictionary[int, Stream]()
"""The latest for each generator that reports its seeds, by that one's `id`."""

is_global_seeded = False
"""Whether Python's global generator has been given a seed or a state since this was cleared."""


def _read(generator: Any) -> Any:
    if isinstance(generator, random.Random):
        return random.Random.getstate(generator)[1]
    if _is_engine(type(generator)):
        inner = getattr(generator, "rng", None) if getattr(generator, "scramble", True) else None
        return {"points": int(generator.num_generated), "inner": inner and state_of(inner)}
    if (bits := bits_of(generator)) is None:
        return generator.state
    return bits.state | {"spawned": getattr(bits.seed_seq, "n_children_spawned", 0)}


def state_of(generator: object) -> str:
    return _checksum_of(_read(generator))


def trace_of_seed(generator: object) -> str:
    """Equal for two that had one seed. All but a PCG must also have been drawn from equally often."""
    bits = bits_of(generator)
    return str((bits and bits.state["state"].get("inc")) or state_of(generator))


def traces_of_seed(generator: Any) -> list[str]:
    """Two that had one seed share one of these, however often each has been drawn from.

    A plain Mersenne Twister forgets its seed. Two are known by the numbers that lie ahead of both, so they
    are missed if one has made about `_DRAWS_AHEAD` more draws.
    """
    bits = bits_of(generator)
    if bits is not None and not has_been_seeded(bits):
        return [f"{type(bits).__name__} {bits.seed_seq.pool.tolist()}"]
    if not is_twister(generator):
        return [trace_of_seed(generator)]
    return [it.hex() for piece in _bytes_ahead(generator, _DRAWS_AHEAD) for it in _LANDMARK.findall(piece)]


def is_twister(generator: object) -> bool:
    return isinstance(generator, random.Random) or type(bits_of(generator)).__name__ == "MT19937"


def has_drawn_since(twister: object, seed: int) -> bool:
    """Whether draws lead from that seed to its state. It repeats as many as there has been time for."""
    start = random.Random(seed) if isinstance(twister, random.Random) else numpy_random().RandomState(seed)
    mark, count = next(_bytes_ahead(twister, 1))[:16], time.process_time_ns() // _QUICKEST_DRAW_NS
    if next(_bytes_ahead(start, 1)).startswith(mark):
        return False
    return any(mark in it for it in _bytes_ahead(start, min(count, _MOST_DRAWS)))


def _bytes_ahead(twister: Any, count: int) -> Iterator[bytes]:
    """Those of at least so many draws from a copy, in pieces that overlap."""
    if isinstance(twister, random.Random):
        state = random.Random.getstate(twister)[1]
    else:
        inner = bits_of(twister).state["state"]
        state = (*inner["key"].tolist(), int(inner["pos"]))
    (copy := random.Random()).setstate((random.Random.VERSION, state, None))
    piece = b""
    for _ in range(0, count, _DRAWS_AT_ONCE):
        yield (piece := piece[-16:] + copy.randbytes(4 * _DRAWS_AT_ONCE))


def _checksum_of(state: Any) -> str:
    if type(state) is tuple:
        return str(hash(state))
    if state.get("has_uint32") == 0:
        state = state | {"uinteger": 0}
    return checksum(pickle.dumps(state))


def _mark(generator: Any) -> None:
    """`RandomState.seed` discards the seed sequence, and a new generator's state has a spare number of 0."""
    numpy, bits = sys.modules["numpy.random"], bits_of(generator)
    is_legacy = isinstance(generator, numpy.RandomState) and type(bits) is numpy.MT19937
    if refusal.has_begun_a_task and is_legacy and has_been_seeded(bits):
        state = generator.get_state(legacy=False)
        numpy.RandomState.__init__(generator, bits := _reporting_twister()(MARK))
        generator.set_state(state)
    with bits.lock:
        if bits.seed_seq is None and not hasattr(bits, "reports_seeds"):
            bits.__setstate__((bits.state, numpy.SeedSequence(MARK)))
        if refusal.has_begun_a_task and (state := bits.state).get("has_uint32") == 0:
            bits.state = state | {"uinteger": MARK}


def _seed(is_state: bool, method: Any, generator: object, /, *args: Any, **kwargs: Any) -> object:
    global is_global_seeded
    is_global_seeded |= generator is vars(random)["_inst"]
    seed, follower = functools.partial(method, generator, *args, **kwargs), _followers.get(id(generator))
    return seed() if follower is None else follower.around_seed(seed, is_state)


@functools.cache
def _reporting_twister() -> Any:
    """It has the name of NumPy's class, which is part of its state, and is pickled as that."""
    plain = sys.modules["numpy.random"].MT19937
    members = {
        "__module__": plain.__module__,
        "__reduce__": lambda self: (plain, (0,), self.__getstate__()),
        "__slots__": (),
        "_legacy_seeding": lambda self, seed: _seed(False, plain._legacy_seeding, self, seed),
        "reports_seeds": True,
        "state": property(plain.state.__get__, functools.partial(_seed, True, plain.state.__set__)),  # type: ignore[arg-type]
    }
    return type(plain.__name__, (plain,), members)


@functools.cache
def watch_seeds() -> None:
    for method in _SEEDING_METHODS:
        _report_calls_of(method)


def _watch_positions(engine: Any) -> None:
    """A task that resets the sequence has as good as seeded it."""
    if type(method := engine.reset) is FunctionType and method.__module__.startswith("scipy."):
        _report_calls_of(method)


@functools.cache
def _report_calls_of(method: Any) -> None:
    """It replaces the method's code, so that `from random import seed` is covered, and keeps its digest."""
    code = method.__code__
    original = FunctionType(code, method.__globals__, None, method.__defaults__, method.__closure__)

    def reporting(self: object, *args: Any, _call: Any, **kwargs: Any) -> object:
        return _call(self, *args, **kwargs)

    method.__kwdefaults__ = {"_call": functools.partial(_seed, code.co_name == "setstate", original)}
    method.__code__ = reporting.__code__.replace(
        co_name=code.co_name, co_qualname=code.co_qualname, co_freevars=code.co_freevars
    )
    method.__defaults__ = None
