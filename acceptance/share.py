"""The main job's share of its limit, from the CPU time that its tasks took in the run itself.

    python share.py --repeat 3                  # a node is killed half-way
    python share.py --fault pause
    python share.py --task-ms 0.2 --runtime tenure,ray

It runs the job of `bench.py nightly`, and takes the same options. That script times the tasks before the job,
so its share passes 1 if the machine becomes quicker meanwhile. Here each call times itself, and one that runs
twice counts once. `limit_s` is the time that those CPU seconds take on the CPUs that were alive, so no
runtime can beat it. The last calls of a killed worker may go untimed, which can only lower the share.
`share_of_reference` is the figure of `bench.py`, for comparison.
"""

from __future__ import annotations

import argparse
import contextlib
import importlib
import itertools
import multiprocessing
import os
import threading
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from types import SimpleNamespace
from typing import Any

import bench
import private_log
import psutil
import risk
from cluster import MIB, kill_all, pause_all

TIME_BITS = 38
"""Each word of a log has a call's number, and then its CPU time in ns."""
READ_EVERY_S = 0.05


def collect(pipe: Connection) -> None:
    """Reads the logs of its parent's descendants until it is asked for each call's least time."""
    least_ns, lengths, is_asked = dict[int, int](), dict[int, int](), False
    parent = psutil.Process(os.getppid())
    while not is_asked and os.getppid() == parent.pid:
        is_asked = pipe.poll(READ_EVERY_S)
        for process in parent.children(recursive=True):
            # It may have no log, or have ended.
            with contextlib.suppress(OSError):
                known = lengths.get(process.pid, 0)
                new = private_log.read(process.pid, known)
                lengths[process.pid] = known + len(new)
                for number, spent in (divmod(it, 1 << TIME_BITS) for it in new):
                    least_ns[number] = min(spent, least_ns.get(number, spent))
    pipe.send(least_ns)


class TimedRuntime:
    """A runtime whose calls log their CPU time."""

    def __init__(self, rt: Any) -> None:
        self.get, self.numbers, self._rt = rt.get, itertools.count(), rt

    def remote(self, function: Callable[..., Any]) -> Any:
        if function is risk.desk:  # Most of its time is the runtime's, in `get`.
            return self._rt.remote(function)

        def timed(number: int, *arguments: Any) -> Any:
            start = time.thread_time_ns()
            value = function(*arguments)
            spent = time.thread_time_ns() - start
            private_log.append(number << TIME_BITS | spent)
            return value

        # A runtime may learn how long tasks take by their function's name.
        timed.__name__ = timed.__qualname__ = f"timed_{function.__name__}"
        submit, numbers = self._rt.remote(timed).remote, self.numbers
        return SimpleNamespace(remote=lambda *arguments: submit(next(numbers), *arguments))


def least_seconds(cpu_s: float, cpus: int, fault_s: float, cpus_left: int) -> float:
    before_fault_s = min(fault_s, cpu_s / cpus)
    return before_fault_s + (cpu_s - before_fault_s * cpus) / cpus_left


def share(options: argparse.Namespace) -> dict[str, float]:
    assert not options.address, "the nodes must be on this machine"
    if options.runtime == "tenure" and (local := getattr(importlib.import_module("tenure"), "local", None)):
        local("bench.BENCHMARKS")  # This script has replaced it, and no task uses it.
    scenarios = int(200 * bench.CORES * options.scale)
    night = risk.plan(options.seed, scenarios, options.task_ms, options.largest_mib * MIB)
    expected, reference_s = risk.reference(night, bench.CORES)
    victims = 0 if options.fault == "none" else max(1, options.nodes // 20)
    cpus, left = (min(bench.CORES, it * options.cpus) for it in (options.nodes, options.nodes - victims))
    halfway_s, tasks = reference_s / 2 / cpus, risk.task_count(night)
    pipe, its_end = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=collect, args=(its_end,), daemon=True).start()
    with bench.running(options) as (cluster, rt):
        timed = TimedRuntime(rt)
        strike = pause_all if options.fault == "pause" else kill_all
        fault = threading.Timer(halfway_s, lambda: victims and strike(cluster.nodes[:victims]))
        start = time.perf_counter()
        fault.start()
        answer = risk.run(timed, options.runtime, night, cluster.folder if victims else None)
        seconds = time.perf_counter() - start
        assert answer == expected, "wrong answer"
        assert not (victims and fault.is_alive()), "the job ended before its nodes had failed"
        fault.cancel()
        pipe.send(None)
        times_ns = pipe.recv()
    cpu_s = sum(times_ns.values()) / 1e9
    limit_s = least_seconds(cpu_s, cpus, halfway_s, left)
    return {
        "tasks_per_hour": tasks / seconds * 3600,
        "seconds": seconds,
        "tasks_cpu_s": cpu_s,
        "share_of_calls_timed": len(times_ns) / next(timed.numbers),
        "limit_s": limit_s,
        "share_of_reference": least_seconds(reference_s, cpus, halfway_s, left) / seconds,
        "share_of_limit": limit_s / seconds,
    }


if __name__ == "__main__":
    bench.__doc__, bench.BENCHMARKS = __doc__, {"share": share}
    bench.main()
