"""Programs whose time goes to moving values into and out of the store. Each prints its limit, and takes no fault."""

from __future__ import annotations

import contextlib
import importlib
import multiprocessing
import time
from collections import deque

import bench
import numpy as np
import risk
from cluster import Cluster
from risk import KIB, MASK, MIB

SMALL_VALUES = {"int": 7, "dict": {"rate": 0.05, "days": [30, 90]}, "bytes": bytes(8 * KIB), "array": np.arange(1024)}
BLOCK_BYTES, GROWTH, EXPAND_S, STORE_BYTES = 2 * MIB, 4, 0.05, 1024 * MIB
STATE_BYTES, STEPS = 200 * MIB, 30


def reread(options) -> dict:
    """`get`s a second of one small result that the driver owns, and has read before."""
    count, figures = int(50_000 * options.scale), {}
    with bench.running(options) as (_, rt):
        for kind, value in SMALL_VALUES.items():
            handle = rt.remote(bench.identity).remote(value)
            assert np.array_equal(rt.get(handle), value)
            start = time.perf_counter()
            for _ in range(count):
                last = rt.get(handle)
            figures[f"{kind}_per_s"] = count / (time.perf_counter() - start)
            assert np.array_equal(last, value)
    return figures


def readback(options) -> dict:
    """The driver puts 2 MiB blocks, tasks make each four times as large, and the driver reads those in order.

    With `--nodes 4` it puts 2 GiB and reads 8, which is twice the stores. The limit is the tasks' own time.
    """
    slots = options.nodes * options.cpus
    count, base = int(64 * slots * options.scale), risk.series(options.seed, BLOCK_BYTES)
    base_total = risk.total(base)
    with _running(options, int(STORE_BYTES * options.scale)) as (cluster, rt):
        expand = rt.remote(_expand)
        start, cpu_s = time.perf_counter(), time.process_time()
        handles = deque(expand.remote(rt.put(base + np.uint64(index))) for index in range(count))
        put_s = time.perf_counter() - start
        for index in range(count):
            expected = GROWTH * (base_total + index * len(base)) & MASK
            assert risk.total(rt.get(handles.popleft())) == expected, "wrong answer"
        seconds, limit_s = time.perf_counter() - start, count * EXPAND_S / slots
        figures = {"seconds": seconds, "limit_s": limit_s, "times_limit": seconds / limit_s, "put_s": put_s}
        figures["driver_cpu_s"] = time.process_time() - cpu_s
        return figures | ({"spilled_mib": cluster.usage().spilled_bytes_total / MIB} if cluster else {})


def _expand(block: np.ndarray) -> np.ndarray:
    end = time.perf_counter() + EXPAND_S
    expanded = np.tile(block, GROWTH)
    time.sleep(max(0, end - time.perf_counter()))
    return expanded


def states(options) -> dict:
    """A chain of 200 MiB arrays for each node. The limit is the same Python in plain processes."""
    seeds, steps = range(options.seed, options.seed + options.nodes), max(2, int(STEPS * options.scale))
    with multiprocessing.get_context("fork").Pool(len(seeds)) as pool:
        start = time.perf_counter()
        expected = pool.starmap(_whole_chain, [(seed, steps) for seed in seeds])
        limit_s = time.perf_counter() - start
    with _running(options, 4 * STATE_BYTES) as (_, rt):
        make, advance, add = map(rt.remote, (risk.series, _advance, risk.total))
        start = time.perf_counter()
        handles = [make.remote(seed, STATE_BYTES) for seed in seeds]
        for _ in range(steps):
            handles = [advance.remote(handle) for handle in handles]
        assert rt.get([add.remote(handle) for handle in handles]) == expected, "wrong answer"
        seconds = time.perf_counter() - start
    return {"seconds": seconds, "limit_s": limit_s, "times_limit": seconds / limit_s}


def _advance(state: np.ndarray) -> np.ndarray:
    following = state * np.uint64(risk.MULTIPLIER)
    following += np.uint64(1)
    return following


def _whole_chain(seed: int, steps: int) -> int:
    state = risk.series(seed, STATE_BYTES)
    for _ in range(steps):
        state = _advance(state)
    return risk.total(state)


@contextlib.contextmanager
def _running(options, store_bytes: int):
    """As `bench.running`, with stores of this size, and workers that have imported this module."""
    with contextlib.ExitStack() as stack:
        if options.address:
            cluster, rt = stack.enter_context(bench.running(options))
        else:
            cluster = stack.enter_context(Cluster(options.runtime))
            cluster.add_nodes(options.nodes, cpus=options.cpus, store_bytes=store_bytes)
            rt = cluster.connect()
        warm = rt.remote(lambda: importlib.import_module(__name__) and time.sleep(0.2))
        rt.get([warm.remote() for _ in range(4 * options.nodes * options.cpus)])
        yield cluster, rt


CASES = [reread, readback, states]
