"""Many jobs at once, whose library is slow to import and large once imported.

Imports and tasks sleep, so the figures depend little on the machine. Each holds a CPU of its node meanwhile.
"""

from __future__ import annotations

import contextlib
import importlib
import multiprocessing
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil
from cluster import MIB, RUNTIMES, Cluster

JOBS, IMPORT_S, TASK_S, WORK_S = 30, 2.0, 0.1, 60.0
NAME = "slow_library"
LIBRARY = """
import os, time

if "ACCEPTANCE_NODE" in os.environ:
    with open({tally!r}, "ab") as tally:
        tally.write(b".")
    TABLE = bytes(range(256)) * (40 << 12)  # 40 MiB
    time.sleep({import_s})

def price(number):
    time.sleep({task_s})
    return TABLE[number] * number
"""


def imports(options) -> dict:
    """30 jobs of 100 ms tasks, whose library is installed on the nodes and takes 2 s to import."""
    return _run(options)


def preloaded(options) -> dict:
    """As `imports`, on nodes that were started with `--preload`."""
    return _run(options, is_preloaded=options.runtime == "tenure")


def shipped(options) -> dict:
    """As `imports`, but only the drivers have the library, and they send it."""
    return _run(options, is_installed=False)


def arrivals(options) -> dict:
    """As `imports`, with 120 jobs that arrive over the first half of the run, and the same work in all."""
    return _run(options, jobs=4 * JOBS, arrive_over=0.5)


def _run(options, jobs=JOBS, is_installed=True, is_preloaded=False, arrive_over=0.0) -> dict:
    """The limit is the tasks' time over the CPUs, and one import."""
    assert options.fault == "none" and not options.address, "this benchmark starts its own nodes, and has no faults"
    slots = options.nodes * options.cpus
    tasks = round(options.scale * WORK_S * slots / TASK_S / jobs)
    work_s = jobs * tasks * TASK_S / slots
    with tempfile.TemporaryDirectory() as root, Cluster(options.runtime) as cluster:
        folder, tally = Path(root, "site-packages" if is_installed else "project"), Path(root, "tally")
        folder.mkdir()
        (folder / f"{NAME}.py").write_text(LIBRARY.format(tally=str(tally), import_s=IMPORT_S, task_s=TASK_S))
        sys.path.append(str(folder))
        prefix = ["env", f"PYTHONPATH={folder}:{os.environ['PYTHONPATH']}"] if is_installed else []
        prefix += ["sh", "-c", f'exec "$@" --preload={NAME}', "sh"] if is_preloaded else []
        cluster.add_nodes(options.nodes, cpus=options.cpus, store_bytes=256 * MIB, prefix=prefix)
        delays_s = [arrive_over * work_s * index / jobs for index in range(jobs)]
        with _peak_memory(cluster) as peak:
            ends_s = _drive_all(options, cluster.address, tasks, delays_s)
        return {
            "seconds": max(ends_s),
            "limit_s": work_s + IMPORT_S,
            "ratio": max(ends_s) / (work_s + IMPORT_S),
            "first_end_s": min(ends_s),
            "imports": tally.stat().st_size,
        } | peak


def _drive_all(options, address: str, tasks: int, delays_s: list[float]) -> list[float]:
    """Runs each job in a process of its own, and returns when each ended."""
    fork = multiprocessing.get_context("fork")
    ready, ends = fork.Barrier(len(delays_s)), fork.SimpleQueue()

    def drive(delay_s: float) -> None:
        rt = RUNTIMES[options.runtime]().connect(address, None)
        price = rt.remote(importlib.import_module(NAME).price)
        while sum("CPU" in node["Resources"] for node in rt.nodes()) < options.nodes:
            time.sleep(0.1)
        ready.wait(120)
        start = time.perf_counter()
        time.sleep(delay_s)
        answers = rt.get([price.remote(number) for number in range(tasks)])
        assert answers == [number % 256 * number for number in range(tasks)], "wrong answer"
        ends.put(time.perf_counter() - start)
        rt.shutdown()

    drivers = [fork.Process(target=drive, args=(delay_s,), daemon=True) for delay_s in delays_s]
    for driver in drivers:
        driver.start()
    for driver in drivers:
        driver.join()
        assert driver.exitcode == 0, "a driver failed"
    return [ends.get() for _ in drivers]


@contextlib.contextmanager
def _peak_memory(cluster: Cluster):
    """Of all that the nodes have started. A page that several processes share counts once."""
    peak, over = {"peak_processes": 0, "peak_mib": 0}, threading.Event()

    def watch():
        while not over.wait(2):
            sizes = []
            for process in (process for node in cluster.nodes for process in node.processes()[1:]):
                with contextlib.suppress(psutil.Error):
                    sizes.append(process.memory_full_info().pss)
            peak["peak_processes"] = max(peak["peak_processes"], len(sizes))
            peak["peak_mib"] = max(peak["peak_mib"], sum(sizes) / MIB)

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield peak
    finally:
        over.set()


CASES = [imports, preloaded, shipped, arrivals]
