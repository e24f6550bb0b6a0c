"""The random numbers that a task draws while it fills a cache, which would reach later tasks."""

from tenure._inspection import declarations
from tenure._state import draws
from tenure._state.draws import watched
from tenure._values import streams


class Draws:
    """Those of one fill, from its start."""

    __slots__ = "_places", "_unseeded"

    def __init__(self) -> None:
        self._places = {generator: generator.place() for generator in draws.of_the_process}
        self._unseeded = {key: streams.read(it) for key, (_, it) in watched.unseeded.items()}

    def end(self) -> dict[str, bool]:
        """Returns the task's streams that the fill has moved, each with whether it had a seed."""
        moved = dict[str, bool]()
        for generator in draws.of_the_process:
            before = self._places.get(generator)  # The fill may have imported NumPy.
            has_moved = generator.is_used() if before is None else generator.place() != before
            if has_moved and not generator.is_own and not declarations.is_local(generator.name):
                moved[generator.name] = generator.seeded_at is not None or generator.shared is not None
        for key, (_, unseeded) in watched.unseeded.items():
            if key in self._unseeded and not streams.is_at(unseeded, self._unseeded[key]):
                moved["a generator that has no seed"] = False
        return moved
