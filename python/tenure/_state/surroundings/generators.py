"""What a repeated import may do to the global generators of `random` and NumPy.

A module's `seed(42)` stands, as it would for the first draw in one process, unless the worker's own code has
seeded that generator or drawn from it. That came after the import in one process, and so must not be undone.
"""

import contextlib
import pickle
import random
import sys
from collections.abc import Iterator
from typing import Any

from tenure._values.streams import has_been_seeded

_untouched: dict[str, object] = {}
"""Each generator's state, as the worker's start or a repeated import has left it."""


def note_start() -> None:
    _untouched.update(_states())


def _numpy() -> Any:
    module = sys.modules.get("numpy.random")
    return module if hasattr(module, "get_bit_generator") else None


def _states() -> dict[str, Any]:
    found: dict[str, Any] = {"random": random.getstate()}
    if (numpy := _numpy()) is not None:
        found["numpy"] = numpy.get_bit_generator(), pickle.dumps(numpy.get_state(legacy=False))
    return found


@contextlib.contextmanager
def around_import(*, may_seed: bool) -> Iterator[None]:
    before = _states()
    if "numpy" in before and not has_been_seeded(before["numpy"][0]):
        _untouched.setdefault("numpy", before["numpy"])
    try:
        yield
    finally:
        for name, state in _states().items():
            if may_seed and _is_untouched(name, before.get(name)):
                _untouched[name] = state
            elif state != before.get(name):
                _restore(name, before.get(name))


def _is_untouched(name: str, state: Any) -> bool:
    """`streams` may have given NumPy's an equal bit generator."""
    known: Any = _untouched.get(name)
    return bool(state == known or (name == "numpy" and state and known and state[1] == known[1]))


def _restore(name: str, state: Any) -> None:
    if name == "random":
        random.setstate(state)
    elif state is None:  # That import was the first to use NumPy's.
        _numpy().seed()
    else:
        _numpy().set_bit_generator(state[0])
        _numpy().set_state(pickle.loads(state[1]))
