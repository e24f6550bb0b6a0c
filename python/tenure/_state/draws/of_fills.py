"""The random numbers that a task draws while it fills a cache, which would reach later tasks."""

from typing import Any

from tenure._inspection import declarations
from tenure._state import draws
from tenure._state.draws import watched
from tenure._state.draws.global_generators import GlobalGenerator
from tenure._values import streams

Start = list[tuple[Any, object]]
"""Some generators, each with a state."""

_last_read: dict[str, tuple[object, object]] = {}
"""Each global generator's place and state. A state is slow to read, and most fills draw nothing."""


class Draws:
    """Those of one fill, from its start."""

    __slots__ = "_places", "_states", "_unseeded"

    def __init__(self) -> None:
        self._places, self._states = {}, {}
        for generator in draws.of_the_process:
            place = self._places[generator] = generator.place()
            if (known := _last_read.get(generator.name)) is None or known[0] != place:
                known = _last_read[generator.name] = place, streams.read(generator.generator)
            self._states[generator] = known[1]
        self._unseeded = watched.unseeded and {at: streams.read(it[1]) for at, it in watched.unseeded.items()}

    def end(self) -> dict[str, bool]:
        """Returns the task's streams that the fill has moved, each with whether it had a seed."""
        moved = dict[str, bool]()
        for generator in draws.of_the_process:
            before = self._places.get(generator)  # The fill may have imported NumPy.
            has_moved = generator.is_used() if before is None else generator.place() != before
            if has_moved and not generator.is_own and not declarations.is_local(generator.name):
                moved[generator.name] = generator.seeded_at is not None or generator.shared is not None
        if self._unseeded and self._moved_unseeded():
            moved["a generator that has no seed"] = False
        return moved

    def start(self, moved: dict[str, bool]) -> Start:
        """Where the fill began in the streams that it has moved with no seed. `moved` is what `end` gave."""
        drawn = (it for it in draws.of_the_process if moved.get(it.name) is False)
        of_the_process = [(it.generator, self._states.get(it) or _first_state_of(it)) for it in drawn]
        return of_the_process + self._moved_unseeded()

    def _moved_unseeded(self) -> Start:
        known = ((it, self._unseeded[at]) for at, (_, it) in watched.unseeded.items() if at in self._unseeded)
        return [it for it in known if not streams.is_at(*it)]


def _first_state_of(generator: GlobalGenerator) -> object:
    """For NumPy's, if the fill has imported it."""
    now = streams.read(generator.generator)
    generator.start(draws.seed_of_task())
    [(_, first)] = move_to([(generator.generator, now)])
    return first


def move_to(start: Start) -> Start:
    """Returns where they were. A generator that the running task has seeded is left alone."""
    with_seeds = {id(it.generator) for it in draws.of_the_process if it.seeded_at is not None or it.shared}
    start = [it for it in start if id(it[0]) not in with_seeds]
    before = [(generator, streams.read(generator)) for generator, _ in start]
    with streams.unreported():
        for generator, state in start:
            streams.write(generator, state)
    return before
