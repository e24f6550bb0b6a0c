"""A function's copy of PyTorch's global generator. No task may seed the worker's and draw from that.

It cannot be sent by name, as NumPy's is. `torch.manual_seed` returns it, and a script that keeps that
means its state.
"""

import copy
import sys
from typing import Any

loading: list["Copy"] = []
"""Those that the task's function is being loaded with."""


def reduce(value: object) -> Any:
    return (_load, (copy.copy(value),)) if value is _global_generator() else NotImplemented


def _global_generator() -> Any:
    return getattr(sys.modules.get("torch"), "default_generator", None)


def _load(generator: object) -> object:
    loading.append(Copy(generator))
    return generator


class Copy:
    def __init__(self, generator: Any) -> None:
        self._generator = generator
        self._is_seed_ignored = False
        """It stays so, since a later task that sets the same seed changes nothing that can be seen."""

    def note_start(self) -> None:
        self._workers_seed = _global_generator().initial_seed()
        self._seed, self._state = self._generator.initial_seed(), self._generator.get_state().tolist()

    def confirm(self) -> None:
        if (
            self._generator.initial_seed() != self._seed
            or self._generator.get_state().tolist() == self._state
        ):
            return
        if self._is_seed_ignored or _global_generator().initial_seed() != self._workers_seed:
            self._is_seed_ignored = True
            raise RuntimeError(
                "This task seeded PyTorch, but drew from a copy of its caller's torch.default_generator, "
                "which ignores that seed. Use the generator that torch.manual_seed returns in the task."
            )
