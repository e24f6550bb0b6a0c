"""Notices that a caller seeds a global generator again after it has made a call.

A program does that to give its calls common numbers. Each task has a stream of its own instead, so **a later
task raises if it draws with no seed of its own.** A seed before the first call is no such case.
"""

import sys
import traceback

from tenure._inspection import history, modules
from tenure._native import Signs
from tenure._values import streams

_NO_NAMES = frozenset[str]()
"""A new empty set for each task would look like a change, and its calls would be checked in full."""

names = _NO_NAMES
"""The generators that the driver, or the running task, has seeded since its first call."""
has_called = False
is_worker = False
"""Its seeds are reported by `draws`, which also watches them for other reasons."""


def note_call() -> None:
    global has_called
    if not has_called:
        has_called = True
        watch_driver()


def note_signs(signs: Signs) -> None:
    """They stand for `names`, and in a worker, where each task has a first call, they make `note_call`."""
    signs.add_variables(globals(), "names")
    if is_worker:
        signs.add_call(None, note_call)
    else:
        signs.add_variables(globals(), "has_called")


def watch_driver() -> None:
    """It follows the first call, and the import of `numpy.random`. Until then a seed changes nothing here."""
    if has_called and not is_worker:
        streams.on_seed = note_seed
        streams.watch_python()
        if (numpys := streams.global_generators().get("numpy.random")) is not None:
            streams.report_seeds_in_place(numpys)


def note_seed(generator: object, is_fixed: bool) -> None:
    global names
    if has_called and is_fixed and generator is not None:
        seeded = [
            name for name, it in streams.global_generators().items() if streams.key_of(it) == id(generator)
        ]
        if not names.issuperset(seeded) and _is_the_programs():
            names = names.union(seeded)


def _is_the_programs() -> bool:
    """Workers repeat an import's or a set-up's seed. A library that sets a state puts an old one back."""
    # With this frame in it, the list would be a cycle that keeps every caller's handles.
    frames = [it for it, _ in traceback.walk_stack(sys._getframe(1))]
    homes = [str(it.f_globals.get("__name__")) for it in frames]
    if history.is_repeated() or "importlib._bootstrap" in homes:
        return False
    is_state = any(it.f_code is streams.SEEDING_CODE and it.f_locals["is_state"] for it in frames)
    users = [it for it in homes if it.partition(".")[0] not in ("numpy", "random") and it not in _HOOKS]
    return any(it == "__main__" or modules.is_job(it) for it in (users[:1] if is_state else users))


_HOOKS = __name__, streams.__name__, "tenure._state.draws"


def forget() -> None:
    """A session, a task or an item has ended."""
    global names, has_called
    if has_called:
        names, has_called = _NO_NAMES, False
