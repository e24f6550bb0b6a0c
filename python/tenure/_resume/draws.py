"""Leaves a seeded random generator as a skipped call would have left it.

Otherwise the first call that does run would draw the numbers that the first saved one drew, and the job
would count that scenario twice.
"""

import base64
import importlib
import pickle
import time
from collections.abc import Container, Mapping
from typing import Any

from tenure._resume import entropy
from tenure._resume.digests import Digester, global_generators

States = dict[str, bytes]
Draws = dict[str, list[str]]

_UNIMPORTED = ""
"""The state of a global generator before the call that has imported and seeded it."""


def states_of(generators: Mapping[str, Any]) -> States:
    return {name: pickle.dumps(it.__getstate__(), 4) for name, it in generators.items()}


def since(before: States, generators: Mapping[str, Any], seeded: Container[str]) -> Draws | None:
    """For each that a call has drawn from, a digest of its state before, and its state now."""
    changed = {name: it for name, it in states_of(generators).items() if it != before[name] or name in seeded}
    imported = {name: it for name, it in global_generators().items() if name not in generators}
    changed |= states_of({name: it for name, it in imported.items() if not entropy.is_unseeded(it)})
    return {
        name: [_digest(before[name]) if name in before else _UNIMPORTED, base64.b64encode(it).decode()]
        for name, it in changed.items()
    } or None


def digests_of(generators: Mapping[str, Any]) -> dict[str, str]:
    return {name: _digest(it) for name, it in states_of(generators).items()}


class Sequences:
    """Tells the generators that this launch has seeded as an earlier one did from those with no seed."""

    def __init__(self, starts: Mapping[str, set[str]]) -> None:
        """`starts` has, for each generator, the digests of the states from which saved calls drew."""
        self._starts, self._seeded = starts, set[str]()
        self._passed: dict[tuple[str, str], float] = {}
        """The states of unseeded global generators at skipped calls, which had drawn from other states."""
        entropy.note_new_seed()

    def look_at(self, generators: Mapping[str, Any], variables: Mapping[str, str]) -> dict[str, str]:
        """It must be called before every call, skipped or not. Returns the digests of their states.

        A variable that calls change counts as a generator too.
        """
        if "random" in self._starts and "random" not in self._seeded:
            entropy.note_new_seed()
        now = digests_of({name: generators[name] for name in self._starts.keys() & generators.keys()})
        now |= {name: variables[name] for name in self._starts.keys() & variables.keys()}
        self._seeded.update(name for name, it in now.items() if it in self._starts[name])
        return now

    def are_in_step(self, draws: Draws, now: Mapping[str, str]) -> bool:
        """If not, there is another seed, or the names come in another order and another gets these draws."""
        for name, it in global_generators().items():
            if name in draws and name not in self._seeded and not entropy.is_unseeded(it):
                self._seeded.add(name)
        return all(
            now.get(name, _UNIMPORTED) == before
            for name, (before, _) in draws.items()
            if name in self._seeded or before == _UNIMPORTED
        )

    def repeat(
        self,
        draws: Draws,
        generators: Mapping[str, Any],
        now: Mapping[str, str],
        seeded: Container[str],
        compared: Container[str],
    ) -> None:
        """A generator that had another state then is not restored, unless the call `seeded` it."""
        for name, (before, after) in draws.items():
            if now.get(name, _UNIMPORTED) == before or (
                name in seeded and name in (*generators, "numpy.random.mtrand")
            ):
                if name not in generators:
                    importlib.import_module(name)
                state = pickle.loads(base64.b64decode(after))
                _restore((global_generators() | dict(generators))[name], state)
                self._seeded.add(name)
            elif name in now and name in compared and (generator := global_generators().get(name)):
                generator.random()  # Now only the script can bring that state back.
                self._passed.setdefault((name, now[name]), time.monotonic())

    def rewound(self, draws: Draws, began: float) -> set[str]:
        """Those from which a real call was meant to draw the same numbers as a skipped one."""
        return {name for name, (it, _) in draws.items() if self._passed.get((name, it), began) < began}


def _restore(generator: Any, state: Any) -> None:
    """NumPy's keeps its own seed sequence, since the script may have that too, and spawn from it."""
    own: Any = getattr(generator, "_seed_seq", None)
    has_one = type(own).__name__ == "SeedSequence" and type(state) is tuple and type(state[-1]) is type(own)
    if has_one and (own.pool.tolist(), own.spawn_key) == (state[-1].pool.tolist(), state[-1].spawn_key):
        own.__setstate__(state[-1].__reduce__()[2])
        state = *state[:-1], own
    generator.__setstate__(state)


def _digest(state: bytes) -> str:
    """Equal states may have different pickles, which record which of their parts are one object."""
    return Digester("").digest(pickle.loads(state)).value
