"""The random generators of which each worker has a copy: a function's, and a per-worker object's.

Copies that would give the same numbers have the same *origin*. A generator keeps its origin while its caller
only draws from it, and gets another with a new seed. The driver lets one copy of each origin be drawn from.
"""

import collections
import functools
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any, NamedTuple

from tenure._inspection import reach
from tenure._values import classes, streams
from tenure._values.streams import Stream

_MOST_DRAWS_OF_A_CALLER = 1 << 17
_FEWEST_TO_SWEEP = 16


class Copy(NamedTuple):
    origin: str
    stream: Stream


known: dict[int, Copy] = {}
"""By `id`, each that this process has sent or received, as it was then."""

undrawn: set[int] = set()
"""The received ones that no task has yet drawn from."""


@functools.cache
def _screen() -> streams.Screen[int]:
    """It is cleared whenever `undrawn` changes."""
    return streams.Screen({it: known[it].stream for it in undrawn})


_arriving: list[tuple[object, str]] = []
_counts = collections.Counter[str]()
_sweep_at = _FEWEST_TO_SWEEP


def among(objects: Iterable[object]) -> list[Any]:
    own = set(map(id, streams.global_generators().values()))
    objects = list(objects)
    kinds = {id(type(it)): type(it) for it in objects}
    wanted = {key for key, it in kinds.items() if streams.is_generator(it)}
    return [it for it in objects if id(type(it)) in wanted and id(it) not in own] if wanted else []


def with_origins_of_globals(slots: Any, make: Any, arguments: Any, state: Any, set_state: Any) -> Any:
    """Completes a function's pickle. An argument is a copy, but its code's globals are the script's."""
    generators = among(reach.objects_in(slots["__globals__"].values()).values())
    if copies := [(it, origin_of(it)) for it in generators]:
        state, set_state = (set_state, state, copies), _set_state
    return make, arguments, state, None, None, set_state


def _set_state(definition: object, parts: Any) -> None:
    set_state, state, copies = parts
    set_state(definition, state)
    receive(copies)


def with_origins_of_attributes(reduced: Any) -> Any:
    """Completes the pickle of an argument's class, whose attributes all its instances share."""
    if type(reduced) is not tuple or reduced[-1] is not classes.set_state:
        return reduced
    make, arguments, state, *_, set_state = reduced
    if copies := [(it, origin_of(it)) for it in among(reach.objects_in(state[1].values()).values())]:
        return make, arguments, (set_state, state, copies), None, None, _set_state
    return reduced


def origin_of(generator: object) -> str:
    """It is the same in a task's second run, whose children must have the same pickles."""
    if (last := known.get(key := id(generator))) is not None:
        if not last.stream.has_moved() and not last.stream.is_seeded_again():
            return last.origin
        if last.stream.has_drawn(_MOST_DRAWS_OF_A_CALLER):
            return _note_sent(generator, last.origin)
    stream = last.stream if last is not None and key in undrawn else Stream(generator, marks=False)
    _counts[start := f"{classes.running and classes.running.lineage} {stream.state_now()}"] += 1
    return _note_sent(generator, f"{start} {0 if key in undrawn else _counts[start]}")


def _note_sent(generator: object, origin: str) -> str:
    if id(generator) not in undrawn:
        known[id(generator)] = Copy(origin, Stream(generator, marks=False))
        if len(known) >= _sweep_at:
            sweep()
    return origin


def probes_for_seeds(sent: Container[int]) -> list[Callable[[], bool]]:
    """For the generators with these `id`s. A seed that one has had before leaves no other trace."""
    return [
        it.stream.is_seeded_again for key, it in known.copy().items() if key in sent and key not in undrawn
    ]


def with_origin(generator: Any, reduced: Any) -> Any:
    """`reduced` is what a pickler would write for it."""
    make, arguments, *rest = reduced if type(reduced) is tuple else generator.__reduce_ex__(5)
    return _make, (origin_of(generator), make, *arguments), *rest


def _make(origin: str, make: Any, *arguments: object) -> object:
    generator = make(*arguments)
    if classes.running is not None:
        _arriving.append((generator, origin))
    return generator


def receive(copies: Iterable[tuple[object, str]]) -> None:
    """From now on these are watched."""
    for generator, origin in copies if classes.running is not None else ():
        if id(generator) not in known:
            known[id(generator)] = Copy(origin, Stream(generator))
            undrawn.add(id(generator))
            _screen.cache_clear()


def watch_again(keys: set[int]) -> None:
    copies = [known.pop(it) for it in keys - undrawn if it in known]
    receive((it.stream.generator, it.origin) for it in copies)


def finish_loading() -> None:
    """The generators that `_make` has made have their states by now."""
    receive(_arriving)
    _arriving.clear()


def newly_drawn() -> Iterator[Copy]:
    """A worker's later tasks go on from there, as they do from a seed that a task has set."""
    for key in _screen().candidates():
        if (stream := (copy := known[key]).stream).has_moved() or stream.is_seeded_again():
            undrawn.discard(key)
            _screen.cache_clear()
            is_inner = any(
                getattr(it.stream.generator, "_bit_generator", None) is stream.generator
                for it in known.copy().values()
            )
            if stream.has_moved() and not is_inner and stream.has_drawn():
                yield copy


def end_task() -> None:
    _arriving.clear()
    _counts.clear()
    if len(known) < _FEWEST_TO_SWEEP or len(known) >= _sweep_at:
        sweep()


def sweep() -> None:
    """NumPy's generators can have no weak references."""
    global _sweep_at
    _screen.cache_clear()  # It holds references of its own.
    for key, copy in list(known.items()):
        is_unused = sys.getrefcount(copy.stream.generator) <= 2  # The attribute, and the argument.
        if is_unused and (classes.running is None or key not in undrawn):
            undrawn.discard(key)
            known.pop(key, None)
    _sweep_at = max(2 * len(known), _FEWEST_TO_SWEEP)
