"""Leaves a seeded random generator as a skipped call would have left it.

Otherwise the first call that does run would draw the numbers that the first saved one drew, and the job
would count that scenario twice.
"""

import base64
import pickle
from collections.abc import Mapping
from typing import Any

from tenure._resume.digests import Digester

States = dict[str, bytes]


def states_of(generators: Mapping[str, Any]) -> States:
    return {name: pickle.dumps(it.__getstate__(), 4) for name, it in generators.items()}


def since(before: States, generators: Mapping[str, Any]) -> dict[str, list[str]] | None:
    """For each that a call has drawn from, a digest of its state before, and its state now."""
    changed = {name: it for name, it in states_of(generators).items() if it != before[name]}
    return {
        name: [_digest(before[name]), base64.b64encode(it).decode()] for name, it in changed.items()
    } or None


def repeat(draws: Mapping[str, list[str]], generators: Mapping[str, Any]) -> None:
    """A generator that has another state than it had then is not seeded, and is left alone."""
    for name, state in states_of({name: generators[name] for name in draws if name in generators}).items():
        if _digest(state) == draws[name][0]:
            generators[name].__setstate__(pickle.loads(base64.b64decode(draws[name][1])))


def _digest(state: bytes) -> str:
    """Equal states may have different pickles, which record which of their parts are one object."""
    return Digester("").digest(pickle.loads(state))
