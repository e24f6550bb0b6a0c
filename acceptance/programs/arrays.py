"""Graphs over arrays that the driver submits whole. Arithmetic is on 64-bit integers, so answers are exact."""

from __future__ import annotations

import itertools

import numpy as np
import risk
from risk import KIB, MASK, MIB

from .rig import Job, Size, in_threads, shape, task

KEY_LIMIT = 1 << 62  # of `risk.series`


@shape
def shuffle(size: Size) -> Job:
    """All to all: a sort of 64 MiB a core, in which every mapper returns one block for every reducer."""
    seeds, reducers, part_bytes = size.salts(size.scaled(4 * size.slots)), 4 * size.slots, 16 * MIB

    def run(rt):
        mapper = rt.remote(num_returns=reducers, scheduling_strategy="SPREAD")(split)
        reducer, inspector = rt.remote(merge), rt.remote(inspect)
        blocks = [mapper.remote(seed, part_bytes, reducers) for seed in seeds]
        parts = [reducer.remote(*column) for column in zip(*blocks)]
        del blocks
        ends, sums = zip(*rt.get([inspector.remote(part) for part in parts]))
        assert all(before[1] <= after[0] for before, after in itertools.pairwise(ends))
        return risk.total(*sums)

    expected = risk.total(*in_threads(lambda seed: risk.total(risk.series(seed, part_bytes)), seeds))
    return Job(run, expected, midway=len(seeds) + reducers // 4)


@task
def split(seed: int, part_bytes: int, reducers: int) -> list[np.ndarray]:
    keys = np.sort(risk.series(seed, part_bytes))
    bounds = np.arange(1, reducers, dtype=np.uint64) * np.uint64(KEY_LIMIT // reducers)
    return np.split(keys, np.searchsorted(keys, bounds))


@task
def merge(*blocks: np.ndarray) -> np.ndarray:
    return np.sort(np.concatenate(blocks))


@task
def inspect(keys: np.ndarray) -> tuple[tuple[int, int], int]:
    assert (keys[:-1] <= keys[1:]).all()
    return (int(keys[0]), int(keys[-1])), risk.total(keys)


@shape
def tree(size: Size) -> Job:
    """Huge results: 16 MiB arrays, 256 MiB a core in all, added in pairs, level by level."""
    (seed,), salts, leaf_bytes = size.salts(1), size.salts(size.scaled(16 * size.slots)), 16 * MIB

    def run(rt):
        make, combine = rt.remote(leaf), rt.remote(add)
        level = [make.remote(seed, leaf_bytes, salt) for salt in salts]
        while len(level) > 1:
            level = [combine.remote(*level[first : first + 2]) for first in range(0, len(level), 2)]
        return rt.get(level[0])

    return Job(run, risk.series(seed, leaf_bytes) * np.uint64(risk.total(*salts)), midway=len(salts))


@task
def leaf(seed: int, leaf_bytes: int, salt: int) -> np.ndarray:
    values = risk.series(seed, leaf_bytes)
    values *= np.uint64(salt)
    return values


@task
def add(first: np.ndarray, second: np.ndarray | int = 0) -> np.ndarray:
    return first + second


@shape
def stencil(size: Size) -> Job:
    """Wide and deep: a ring of 256 KiB strips, each stepped 200 times with the edges of its two neighbours."""
    strips, steps, width = 2 * size.slots, size.scaled(200), KIB // 8
    grid = risk.series(*size.salts(1), strips * 256 * KIB).reshape(strips, -1, width)

    def run(rt):
        advance = rt.remote(num_returns=3)(relax)
        ring = [(rt.put(strip), strip[0], strip[-1]) for strip in grid]
        for _ in range(steps):
            ring = [advance.remote(ring[i][0], ring[i - 1][2], ring[(i + 1) % strips][1]) for i in range(strips)]
        return rt.get([strip for strip, _, _ in ring])

    expected = grid
    for _ in range(steps):
        expected = [_relax(expected[i], expected[i - 1][-1], expected[(i + 1) % strips][0]) for i in range(strips)]
    return Job(run, expected, midway=strips * steps // 2)


@task
def relax(strip: np.ndarray, above: np.ndarray, below: np.ndarray) -> tuple[np.ndarray, ...]:
    strip = _relax(strip, above, below)
    return strip, strip[0], strip[-1]


def _relax(strip: np.ndarray, above: np.ndarray, below: np.ndarray) -> np.ndarray:
    padded = np.vstack([above, strip, below])
    return padded[:-2] + padded[2:] + strip * np.uint64(risk.MULTIPLIER)


@shape
def wavefront(size: Size) -> Job:
    """Tiny results, each wanted twice: a table of 1 ms cells that depend on the cells above and to the left."""
    rows, columns = size.scaled(200), 4 * size.slots
    top, left = size.salts(columns), size.salts(rows)
    lengths = np.reshape(size.rounds(rows * columns, 1.0, sigma=0.5), (rows, columns)).tolist()

    def fill(compute):
        row = list(top)
        for before, row_lengths in zip(left, lengths):
            for column, rounds in enumerate(row_lengths):
                before = row[column] = compute(row[column], before, rounds)
        return row[-1]

    expected = fill(lambda above, before, rounds: risk.skip(_mix(above, before), rounds))
    return Job(lambda rt: rt.get(fill(rt.remote(cell).remote)), expected, midway=rows * columns // 2)


@task
def cell(above: int, before: int, rounds: int) -> int:
    return risk.burn(_mix(above, before), rounds)


def _mix(above: int, before: int) -> int:
    return (above + (before >> 1)) & MASK


@shape
def averaging(size: Size) -> Job:
    """Broadcast and gather: 30 rounds of putting 4 MiB of weights, and getting a gradient from every core."""
    rounds, seeds, work = size.scaled(30), size.salts(size.slots), 20 * risk.ROUNDS_PER_MS
    first = risk.series(*size.salts(1), 4 * MIB)

    def run(rt):
        load, learn, weights = rt.remote(leaf), rt.remote(gradient), first
        shards = [load.options(scheduling_strategy="SPREAD").remote(seed, 16 * MIB, 1) for seed in seeds]
        for _ in range(rounds):
            shared, weights = rt.put(weights), weights >> np.uint64(1)
            for part in rt.get([learn.remote(shared, shard, work) for shard in shards]):
                weights += part
        return weights

    factor = risk.total(*in_threads(lambda seed: risk.skip(risk.total(risk.series(seed, 16 * MIB)), work), seeds))
    expected = first
    for _ in range(rounds):
        expected = (expected >> np.uint64(1)) + expected * np.uint64(factor)
    return Job(run, expected, midway=len(seeds) * (rounds + 1) // 2)


@task
def gradient(weights: np.ndarray, shard: np.ndarray, rounds: int) -> np.ndarray:
    return weights * np.uint64(risk.burn(risk.total(shard), rounds))


CASES = [shuffle, tree, stencil, wavefront, averaging]
