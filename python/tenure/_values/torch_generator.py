"""Copies of PyTorch's global generator. No task may seed the worker's and draw from one.

It cannot be sent by name, as NumPy's is. `torch.manual_seed` returns it, and a script that keeps that
means its state.
"""

import copy
import functools
import sys
from typing import Any

from tenure._native import Signs
from tenure._values import classes

loading: list["Copy"] = []
"""Those that the task's function is being loaded with, and then those of its arguments or a pool's call."""

_kept: list["Copy"] = []
"""Those of the second kind that are still in use, as in a pool's globals."""

_seedings = 0
"""To set the seed that the worker has already leaves no other trace."""


@functools.cache
def _count_seedings() -> None:
    homes = [it for it in map(sys.modules.get, ("torch", "torch.random")) if it and "manual_seed" in vars(it)]
    wrappers = {seed: _counting(seed) for seed in (vars(it)["manual_seed"] for it in homes)}
    for home in homes:
        vars(home)["manual_seed"] = wrappers[vars(home)["manual_seed"]]


def _counting(seed: Any) -> Any:
    @functools.wraps(seed)
    def count_and_seed(*args: object, **kwargs: object) -> object:
        global _seedings
        _seedings += 1
        return seed(*args, **kwargs)

    return count_and_seed


def reduce(value: object) -> Any:
    return (_load, (copy.copy(value),)) if value is _global_generator() else NotImplemented


def _global_generator() -> Any:
    return getattr(sys.modules.get("torch"), "default_generator", None)


def _load(generator: object) -> object:
    if classes.running is not None:
        loading.append(Copy(generator))
    return generator


def begin_task() -> None:
    """An earlier task that raised was never confirmed. What it drew must not count against this one."""
    loading.clear()
    for each in _kept:
        each.note_state()


def note_signs(signs: Signs) -> None:
    """While those hold, `begin_task` and `confirm_others` have nothing to do."""
    for table in signs.add_variables(globals(), "loading", "_kept"):
        signs.add_length(table, 0)


def confirm_others(ignored_seeds: set[int]) -> None:
    """A seed counts for as long as these live, since a pool's initializer may have set it."""
    if loading or _kept:
        copies = [*_kept, *loading]
        loading.clear()
        _kept[:] = filter(Copy.is_in_use, copies)
        for each in copies:
            each.confirm(ignored_seeds)


class Copy:
    def __init__(self, generator: Any) -> None:
        self._generator = generator
        _count_seedings()
        self.note_start()

    def is_in_use(self) -> bool:
        return sys.getrefcount(self._generator) > 2  # The attribute, and that function's argument.

    def note_start(self) -> None:
        self._workers_seed = _global_generator().initial_seed(), _seedings
        self._seed = self._generator.initial_seed()
        self.note_state()

    def note_state(self) -> None:
        self._state = self._generator.get_state().tolist()

    def confirm(self, ignored_seeds: set[int]) -> None:
        """A seed stays ignored, since a later task that sets it again changes nothing that can be seen."""
        before, self._state = self._state, self._generator.get_state().tolist()
        if self._generator.initial_seed() != self._seed or self._state == before:
            return
        seed = _global_generator().initial_seed()
        if (seed, _seedings) != self._workers_seed or seed in ignored_seeds:
            ignored_seeds.add(seed)
            raise RuntimeError(
                "This task seeded PyTorch, but drew from a copy of its caller's torch.default_generator, "
                "which ignores that seed. Use the generator that torch.manual_seed returns in the task."
            )
