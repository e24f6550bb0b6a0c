"""Programs whose tasks submit tasks and wait for them, so that workers are owners too."""

from __future__ import annotations

import importlib

import numpy as np
import risk
from risk import MIB

from .rig import Job, Size, shape, task

WINDOW_BYTES = 2 * MIB
_remotes = {}
__tenure_local__ = ["_remotes"]


def _remote(runtime: str, function):
    """The runtime, and one remote function for each process, as a decorator at the top of a module would give."""
    rt = importlib.import_module(runtime)
    if function not in _remotes:
        _remotes[function] = rt.remote(function)
    return rt, _remotes[function]


@shape
def quicksort(size: Size) -> Job:
    """Divide and conquer on 8 MiB a core: arrays go down by value and come back sorted, in uneven halves."""
    keys = risk.series(*size.salts(1), size.scaled(8 * size.slots) * MIB)
    cutoff = 8 * MIB // keys.itemsize

    def run(rt):
        return rt.get(rt.remote(sort).remote(rt.__name__, keys, cutoff))

    return Job(run, np.sort(keys), midway=len(keys) // cutoff)


@task
def sort(runtime: str, keys: np.ndarray, cutoff: int) -> np.ndarray:
    if len(keys) <= cutoff:
        return np.sort(keys)
    rt, again = _remote(runtime, sort)
    low = keys < np.sort(keys[:9])[4]
    return np.concatenate(rt.get([again.remote(runtime, np.compress(side, keys), cutoff) for side in (low, ~low)]))


@shape
def recursive(size: Size) -> Job:
    """A lopsided search tree with tiny results: each task splits its range eight ways at random, down to 2 ms."""
    (seed,), leaves = size.salts(1), size.scaled(600 * size.slots)
    work = 2 * risk.ROUNDS_PER_MS
    cutoff = max(2, leaves // size.slots)

    def run(rt):
        return rt.get(rt.remote(explore).remote(rt.__name__, seed, seed + leaves, cutoff, work))

    return Job(run, risk.skip(sum(range(seed, seed + leaves)), work), midway=leaves // 2)


@task
def explore(runtime: str, start: int, stop: int, cutoff: int, rounds: int) -> int:
    if stop - start == 1:
        return risk.burn(start, rounds)
    rt, again = _remote(runtime, explore)
    if stop - start <= cutoff:
        cuts = range(start, stop + 1)
    else:
        cuts = sorted({start, stop, *np.random.default_rng([start, stop]).integers(start + 1, stop, 7).tolist()})
    return risk.total(*rt.get([again.remote(runtime, *part, cutoff, rounds) for part in zip(cuts, cuts[1:])]))


@shape
def ensemble(size: Size) -> Job:
    """Tasks borrow the driver's 128 MiB table and pass it to 32 children each, which return 2 MiB."""
    table = risk.series(*size.salts(1), 128 * MIB)
    families = [size.salts(32) for _ in range(size.scaled(2 * size.slots))]
    work = 10 * risk.ROUNDS_PER_MS

    def run(rt):
        lent, parent = {"table": rt.put(table)}, rt.remote(family)
        return sum(rt.get([parent.remote(rt.__name__, lent, salts, work) for salts in families]))

    expected = sum(_window(table, salt) * np.uint64(risk.skip(salt, work)) for salts in families for salt in salts)
    return Job(run, expected, midway=16 * len(families))


@task
def family(runtime: str, lent: dict, salts: list[int], rounds: int) -> np.ndarray:
    rt, child = _remote(runtime, member)
    pending = [child.remote(lent["table"], salt, rounds=rounds) for salt in salts]
    total = np.zeros(WINDOW_BYTES // 8, np.uint64)
    while pending:
        (ready,), pending = rt.wait(pending)
        total += rt.get(ready)
    return total


@task
def member(table: np.ndarray, salt: int, rounds: int) -> np.ndarray:
    return _window(table, salt) * np.uint64(risk.burn(salt, rounds))


def _window(table: np.ndarray, salt: int) -> np.ndarray:
    length = WINDOW_BYTES // table.itemsize
    return table[salt % (len(table) - length) :][:length]


CASES = [quicksort, recursive, ensemble]
