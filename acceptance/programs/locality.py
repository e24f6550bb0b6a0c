"""Jobs in which it matters where and when each task runs: large shared inputs, windows, and a late deep chain.

Tasks sleep, so the limit is known exactly and does not depend on what else the machine is doing.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass

import bench
import numpy as np
import psutil
from cluster import Cluster
from risk import MIB

from .rig import Size

STEP_S = 0.02


@dataclass
class Job:
    run: Callable  # takes the runtime's module, and returns the answer
    expected: list[int]
    work_s: float
    data_bytes: int
    store_bytes: int
    longest_chain_s: float = 0


def placed(plan: Callable[[Size], Job]):
    """Makes a benchmark of a plan. Bytes moved and spilled are given as multiples of the job's data."""

    @functools.wraps(plan)
    def benchmark(options) -> dict:
        slots = options.nodes * options.cpus
        job = plan(Size(np.random.default_rng(options.seed), slots, options.scale))
        with _running(options, job.store_bytes) as (cluster, rt):
            warm = rt.remote(link)
            rt.get([warm.remote(0, 0.2) for _ in range(4 * slots)])
            before, start = _bytes_on_loopback(), time.perf_counter()
            answer = job.run(rt)
            seconds, moved = time.perf_counter() - start, _bytes_on_loopback() - before
            assert answer == job.expected, "wrong answer"
            figures = {"seconds": seconds, "times_the_limit": seconds / max(job.work_s / slots, job.longest_chain_s)}
            if cluster and job.data_bytes:
                spilled = cluster.usage().spilled_bytes_total
                figures |= {"moved": moved / job.data_bytes, "spilled": spilled / job.data_bytes}
            return figures

    return benchmark


@contextlib.contextmanager
def _running(options, store_bytes: int):
    if options.address:
        with bench.running(options) as running:
            yield running
        return
    with Cluster(options.runtime) as cluster:
        cluster.add_nodes(options.nodes, cpus=options.cpus, store_bytes=store_bytes)
        yield cluster, cluster.connect()


def _bytes_on_loopback() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_recv


def block(number: int, size: int, seconds: float = 0) -> np.ndarray:
    time.sleep(seconds)
    return np.full(size // 8, number, np.int64)


def price(salt: int, *blocks: np.ndarray) -> int:
    time.sleep(STEP_S)
    return salt + sum(int(each[salt % len(each)]) for each in blocks)


def link(value: int, seconds: float) -> int:
    time.sleep(seconds)
    return value + 1


def _pricing(uses: list[tuple[int, ...]], count: int, block_bytes: int, *, put: bool = False) -> Job:
    def run(rt):
        make, use = rt.remote(block), rt.remote(price)
        blocks = [rt.put(block(n, block_bytes)) if put else make.remote(n, block_bytes) for n in range(count)]
        return rt.get([use.remote(salt, *(blocks[n] for n in used)) for salt, used in enumerate(uses)])

    expected = [salt + sum(used) for salt, used in enumerate(uses)]
    return Job(run, expected, len(uses) * STEP_S, count * block_bytes, store_bytes=count * block_bytes * 3 // 4)


@placed
def portfolios(size: Size) -> Job:
    """Every portfolio priced on each of 64 blocks of 20 MiB, one portfolio after another."""
    return _pricing([(n,) for _ in range(size.scaled(6.25 * size.slots)) for n in range(64)], 64, 20 * MIB)


@placed
def blockwise(size: Size) -> Job:
    """The same, one block after another, on blocks that the driver puts."""
    return _pricing([(n,) for n in range(64) for _ in range(size.scaled(6.25 * size.slots))], 64, 20 * MIB, put=True)


@placed
def skewed(size: Size) -> Job:
    """The same on 16 blocks of 200 MiB, whose popularity follows Zipf's law."""
    weights = 1 / np.arange(1, 17)
    uses = size.rng.choice(16, size.scaled(400 * size.slots), p=weights / weights.sum())
    return _pricing([(n,) for n in uses.tolist()], 16, 200 * MIB)


@placed
def pairs(size: Size) -> Job:
    """Each of 64 blocks of 8 MiB with each of 64 others. On 8 nodes, the least that can be moved is twice the data."""
    return _pricing(list(itertools.product(range(64), range(64, 128))) * size.scaled(2), 128, 8 * MIB)


@placed
def windows(size: Size) -> Job:
    """A window of 16 days slides over a history that is made as it goes, and is twice the size of all stores."""
    days, width, day_bytes = size.scaled(64 * size.slots), 16, 4 * MIB

    def run(rt):
        make, use = rt.remote(block), rt.remote(price)
        history = [make.remote(day, day_bytes, STEP_S) for day in range(days)]
        prices = [use.remote(day, *history[day : day + width]) for day in range(days - width)]
        del history
        return rt.get(prices)

    expected = [day + sum(range(day, day + width)) for day in range(days - width)]
    return Job(run, expected, (2 * days - width) * STEP_S, days * day_bytes, store_bytes=128 * day_bytes)


@placed
def latecomer(size: Size) -> Job:
    """A chain of 150 steps is submitted after a mass of independent tasks that take as long in all."""
    steps, cheap, cheap_s = size.scaled(150), size.scaled(600 * size.slots), 0.005

    def run(rt):
        small, step = rt.remote(link), rt.remote(link)
        results, state = [small.remote(n, cheap_s) for n in range(cheap)], 0
        for _ in range(steps):
            state = step.remote(state, STEP_S)
        return rt.get([*results, state])

    work_s = cheap * cheap_s + steps * STEP_S
    return Job(run, [*range(1, cheap + 1), steps], work_s, 0, 256 * MIB, longest_chain_s=steps * STEP_S)


CASES = (portfolios, blockwise, skewed, pairs, windows, latecomer)
