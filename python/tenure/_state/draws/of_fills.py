"""The random numbers of a cached function. **A hit must leave a task with the same numbers as a miss would.**

So a fill has streams of its own, which follow from the job, the cache and the key, and the task's streams are
put back afterwards. Every worker then fills an entry alike. Where that cannot be done, as after the task's
own seed, the fill draws from the task's streams, and its entry must not last.
"""

from tenure._inspection import declarations
from tenure._state import draws
from tenure._state.draws import seed_sites, watched
from tenure._state.draws.global_generators import GlobalGenerator
from tenure._values import streams


class Draws:
    """Those of one fill, from its start."""

    __slots__ = "_outer_seed", "_places", "_saved", "_unseeded"

    def __init__(self, seed: int | None) -> None:
        """Without a seed it only watches."""
        self._outer_seed = None if seed is None else draws.replace_seed(seed)
        self._saved: dict[GlobalGenerator, object] = {}
        self._places: dict[GlobalGenerator, list[int]] = {}
        for generator in draws.of_the_process:
            if seed is not None and generator.seeded_at is None and generator.shared is None:
                self._saved[generator] = generator.save()
                generator.start(seed)
            self._places[generator] = generator.place()
        self._unseeded = {key: streams.read(it) for key, (_, it) in watched.unseeded.items()}
        for each in watched.unseeded.values() if seed is not None else ():
            draws.restart(*each)

    def end(self, is_for_an_effect: bool) -> dict[str, bool]:
        """Returns the task's streams that the fill has moved, each with whether it had a seed."""
        moved, outer = dict[str, bool](), self._outer_seed
        if outer is not None:
            draws.replace_seed(outer)
        for generator in draws.of_the_process:
            before = self._places.get(generator)  # The fill may have imported NumPy.
            has_moved = generator.is_used() if before is None else generator.place() != before
            is_lent = generator.shared is None and (before is None or generator in self._saved)
            if (
                outer is not None
                and is_lent
                and not (has_moved and _does_seed_stand(generator, is_for_an_effect))
            ):
                generator.restore(self._saved.get(generator), outer)
            elif has_moved and not generator.is_own and not declarations.is_local(generator.name):
                moved[generator.name] = generator.seeded_at is not None or generator.shared is not None
        if watched.unseeded:
            moved |= self._end_unseeded()
        return moved

    def _end_unseeded(self) -> dict[str, bool]:
        moved = dict[str, bool]()
        for key, (text, generator) in watched.unseeded.items():
            if self._outer_seed is None:
                if key in self._unseeded and not streams.is_at(generator, self._unseeded[key]):
                    moved["a generator that has no seed"] = False
            elif key in self._unseeded:
                with streams.unreported():
                    streams.write(generator, self._unseeded[key])
            else:
                draws.restart(text, generator)
        return moved


def _does_seed_stand(generator: GlobalGenerator, is_for_an_effect: bool) -> bool:
    """If the function was called for that seed, or the task has given it, the task goes on from there."""
    return bool(site := generator.seeded_at) and (
        is_for_an_effect or seed_sites.is_from_arguments(site or ())
    )
