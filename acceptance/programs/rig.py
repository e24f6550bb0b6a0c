"""What turns a program into a benchmark: its size, a count of its progress, a fault part-way, and the figures.

Faults strike by progress and not by the clock, so that a fast runtime and a slow one lose the same share of
their work. Progress is read from a tally outside the runtime, to which each task appends its CPU time.
"""

from __future__ import annotations

import contextlib
import functools
import importlib
import os
import struct
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import bench
import numpy as np
import psutil
import risk
from cluster import Cluster, kill_all, pause_all

TALLY = "ACCEPTANCE_TALLY"
ENTRY = struct.Struct("dd")  # process id, CPU seconds


@dataclass
class Size:
    """What a program is planned from. Its work grows with `slots`, so its length depends little on the machine."""

    rng: np.random.Generator
    slots: int
    scale: float

    def scaled(self, count: float) -> int:
        return max(2, round(count * self.scale))

    def salts(self, count: int) -> list[int]:
        return (self.rng.integers(1 << 62, size=count) | 1).tolist()

    def rounds(self, count: int, mean_ms: float, sigma: float = 1.0) -> list[int]:
        """Task lengths for `risk.burn`, with a long tail."""
        return (self.rng.lognormal(-(sigma**2) / 2, sigma, count) * mean_ms * risk.ROUNDS_PER_MS).astype(int).tolist()


@dataclass
class Job:
    run: Callable  # takes the runtime's module, and returns the answer
    expected: object  # worked out with no runtime
    midway: int  # a fault strikes once this many tasks have ended
    imports: tuple[str, ...] = ()  # what workers load before the clock starts, beside the program's own module


def task(function):
    """Makes `function` append to the tally whenever it ends in a worker."""

    @functools.wraps(function)
    def counted(*args, **kwargs):
        start = time.thread_time()
        try:
            return function(*args, **kwargs)
        finally:
            if tally := _tally():
                tally.write(ENTRY.pack(os.getpid(), time.thread_time() - start))

    return counted


@functools.cache
def _tally():
    return open(os.environ[TALLY], "ab", buffering=0) if TALLY in os.environ else None


def shape(plan: Callable[[Size], Job]):
    """Makes a benchmark of a function that plans a job.

    `busy_share` is the part of the cores' time that went to the tasks' own code, repeated tasks included.
    `overhead_cpu_s` is what the driver and the cluster used besides, leaving out processes that have ended.
    """

    @functools.wraps(plan)
    def benchmark(options) -> dict:
        slots = options.nodes * options.cpus
        job = plan(Size(np.random.default_rng(options.seed), slots, options.scale))
        with _new_tally() as tally, bench.running(options) as (cluster, rt):
            warm = rt.remote(_import)
            rt.get([warm.remote(plan.__module__, *job.imports) for _ in range(4 * slots)])
            before_s = _cpu_s()
            with _fault_when(lambda: tally.stat().st_size >= job.midway * ENTRY.size, cluster, options.fault):
                start = time.perf_counter()
                answer = job.run(rt)
                seconds = time.perf_counter() - start
            used_s = {pid: cpu_s - before_s.get(pid, 0) for pid, cpu_s in _cpu_s().items()}
            assert np.array_equal(answer, job.expected), "wrong answer"
            if options.address:
                return {"seconds": seconds}
            pids, tasks_s = np.fromfile(tally).reshape(-1, 2).T
            return {
                "seconds": seconds,
                "tasks_run": len(tasks_s),
                "busy_share": tasks_s.sum() / seconds / min(slots, bench.CORES),
                "overhead_cpu_s": sum(used_s.values()) - tasks_s[np.isin(pids, list(used_s))].sum(),
            }

    return benchmark


def strike(cluster: Cluster, fault: str) -> None:
    """Fails the first twentieth of the nodes, and at least one."""
    # This makes hundreds of system calls, and after each would wait 5 ms for a busy driver to give up the GIL.
    interval_s = sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    {"kill": kill_all, "pause": pause_all}[fault](cluster.nodes[: max(1, len(cluster.nodes) // 20)])
    sys.setswitchinterval(interval_s)


def in_threads(function, items) -> list:
    """For reference answers: NumPy lets go of the GIL."""
    with ThreadPoolExecutor(bench.CORES) as pool:
        return list(pool.map(function, items))


def _cpu_s() -> dict[int, float]:
    """Of this process and each that descends from it."""
    me, seconds = psutil.Process(), {}
    for process in (me, *me.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            seconds[process.pid] = times.user + times.system
    return seconds


def _import(*modules: str) -> None:
    for module in modules:
        importlib.import_module(module)
    time.sleep(0.1)  # so that every worker gets one


@contextlib.contextmanager
def _new_tally():
    with tempfile.NamedTemporaryFile() as file:
        os.environ[TALLY] = file.name
        yield Path(file.name)


@contextlib.contextmanager
def _fault_when(due: Callable[[], bool], cluster: Cluster, fault: str):
    if fault == "none":
        yield
        return
    over, struck = threading.Event(), threading.Event()

    def watch():
        while not over.wait(0.005):
            if due():
                strike(cluster, fault)
                return struck.set()

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        over.set()
    assert struck.is_set(), "the job ended before its node had failed: raise --scale"
