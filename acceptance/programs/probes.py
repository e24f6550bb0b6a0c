"""Measurements of single calls: how their cost grows with their size, and what a failure costs the slowest."""

from __future__ import annotations

import multiprocessing
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import bench
import numpy as np
import risk
from risk import KIB

from .rig import strike

COUNTS = (100, 1_000, 10_000, 100_000)
STORED_BYTES, MOST_STORED = 128 * KIB, 10_000  # large enough that no runtime sends it inline
PROBE_GAP_S, FAULT_AT_S, PROBES = 0.02, 3.0, 750


def growth(options) -> dict:
    """Microseconds a handle in one call, `get` or `wait`, from 100 handles to 100,000. It takes no fault.

    The results are ready beforehand, except for `tasks`: submitting them all and then one `wait`.
    """
    with bench.running(options) as (_, rt):
        tiny, stored, add = rt.remote(bench.identity), rt.remote(_filled), rt.remote(_add_firsts)

        def made(function, count):
            handles = [function.remote(index) for index in range(count)]
            assert not rt.wait(handles, num_returns=count, fetch_local=False)[1]
            return handles

        def arguments(handles):
            assert rt.get(add.remote(*handles)) == sum(range(len(handles)))

        def get(handles):
            assert _add_firsts(*rt.get(handles)) == sum(range(len(handles)))

        def wait(handles):
            assert rt.wait(handles, num_returns=len(handles))[0] == handles

        counts = [count for count in COUNTS if count <= max(COUNTS[0], COUNTS[-1] * options.scale)]
        figures = {f"tasks_{count}_us": _cost_us(lambda n: made(tiny, n), lambda n: n, count) for count in counts}
        for call in (arguments, get, wait):
            for count in counts:
                figures[f"{call.__name__}_{count}_us"] = _cost_us(call, lambda n: made(tiny, n), count)
        for call in (arguments, get):
            for count in (count for count in counts if count <= MOST_STORED):
                figures[f"stored_{call.__name__}_{count}_us"] = _cost_us(call, lambda n: made(stored, n), count)
        return figures


def _cost_us(call, prepare, count: int) -> float:
    """The median over new inputs. Small counts are tried more often, because they are noisier."""

    def once():
        given = prepare(count)
        start = time.perf_counter()
        _kept = call(given)  # dropping it is no part of the call
        return time.perf_counter() - start

    return statistics.median(once() for _ in range(min(9, max(1, 5000 // count)))) / count * 1e6


def _filled(index: int) -> np.ndarray:
    return np.full(STORED_BYTES // 8, index)


def _add_firsts(*values) -> int:
    return sum(value if isinstance(value, int) else int(value[0]) for value in values)


def tail(options) -> dict:
    """The slowest single calls, and first reads of stored results, while another job fills every core.

    One of each starts every 20 ms for 15 s, however long the earlier ones take, and the fault strikes after 3 s.
    The other job has a minute's work, so a wait near that length means: until the cluster was idle.
    """
    count = max(int(PROBES * options.scale), int(2 * FAULT_AT_S / PROBE_GAP_S))
    with bench.running(options) as (cluster, rt):
        echo, make = rt.remote(bench.identity), rt.remote(scheduling_strategy="SPREAD")(risk.series)
        seeds = range(options.seed, options.seed + count)
        sums = [risk.total(risk.series(seed, STORED_BYTES)) for seed in seeds]
        stored = [make.remote(seed, STORED_BYTES) for seed in seeds]
        rt.wait(stored, num_returns=count, fetch_local=False)
        probes = {
            "call": lambda index: rt.get(echo.remote(index)) == index,
            "read": lambda index: risk.total(rt.get(stored[index])) == sums[index],
        }
        spawn = multiprocessing.get_context("spawn")
        flooding, backlog = spawn.Event(), 3000 * options.nodes * options.cpus
        address = options.address or cluster.address
        other = spawn.Process(target=bench.flood, args=(options.runtime, address, backlog, flooding))
        other.start()
        try:
            assert flooding.wait(options.timeout), "the other job never started"
            waits = _probe(probes, count, lambda: options.fault == "none" or strike(cluster, options.fault))
        finally:
            other.kill()
    ranks = {"p50": 50, "p99": 99, "worst": 100}
    return {f"{kind}_{name}_ms": np.percentile(waits[kind], ranks[name]) * 1e3 for kind in waits for name in ranks}


def _probe(probes: dict, count: int, fault) -> dict[str, list[float]]:
    """Each probe has a thread to itself, and its wait counts from when it was due: a stall hides nothing."""

    def wait_s(probe, index, due):
        assert probe(index), "wrong answer"
        return time.perf_counter() - due

    started = {kind: [] for kind in probes}
    with ThreadPoolExecutor(len(probes) * count + 1) as pool:
        start = time.perf_counter()
        struck = pool.submit(lambda: time.sleep(FAULT_AT_S) or fault())
        for index in range(count):
            due = start + index * PROBE_GAP_S
            time.sleep(max(0, due - time.perf_counter()))
            for kind, probe in probes.items():
                started[kind].append(pool.submit(wait_s, probe, index, due))
        struck.result()
    return {kind: [future.result() for future in futures] for kind, futures in started.items()}


CASES = [growth, tail]
