"""Reads the states of random generators, which a variable's digest leaves out since they change so often."""

import pickle
import sys
from collections.abc import Mapping
from typing import Any

from tenure._resume.digests import Digester

States = dict[str, bytes]


def states_of(generators: Mapping[str, Any]) -> States:
    return {name: pickle.dumps(it.__getstate__(), 4) for name, it in generators.items()}


def native_states() -> States:
    """The global generators that are not Python objects: Numba's two for this thread, and PyTorch's."""
    states = {}
    if (numba := sys.modules.get("numba._helperlib")) is not None:
        pointers = numba.rnd_get_py_state_ptr(), numba.rnd_get_np_state_ptr()
        states["numba"] = pickle.dumps([numba.rnd_get_state(it) for it in pointers], 4)
    if (torch := getattr(sys.modules.get("torch"), "default_generator", None)) is not None:
        states["torch"] = pickle.dumps(torch.get_state().tolist(), 4)
    return states


def advice(name: str) -> str:
    return (
        f"its function draws from {name.removesuffix('.mtrand')}, which has another state than before. "
        "Seed it, if need be from a checkpoint that puts os.urandom(16)"
    )


def digests_of(generators: Mapping[str, Any]) -> dict[str, str]:
    return {name: digest_of(it) for name, it in states_of(generators).items()}


def digest_of(state: bytes) -> str:
    """Equal states may have different pickles, which record which of their parts are one object."""
    return Digester("").digest(pickle.loads(state)).value
