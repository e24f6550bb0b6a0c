"""How much one slow node adds to a job, against the same cluster with that node well, and without it.

    python laggards.py                       # every ailment
    python laggards.py cpu link --shape stencil --runtime ray

Tasks sleep instead of computing, so the figures hold on a busy machine. Each run prints one line of JSON.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
from cluster import MIB, RUNTIMES, Cluster, Machine, isolate
from network import Network
from spreading import throttle

AILMENTS = {
    "none": "it is as fast as the rest",
    "absent": "it is not there",
    "cpu": "its tasks take --factor times as long",
    "stutter": "all its processes are stopped for 0.45 s in every 0.5 s",
    "link": "its link carries --link-mb-s",
    "disk": "its store is small, and each read or write of its disk takes 0.1 s longer (needs strace)",
}
# Which two tasks of the last round each task reads.
SHAPES = {
    "chains": lambda index, _: (index, index),
    "stencil": lambda index, width: (index, (index + 1) % width),
}
NODES, CPUS, WIDTH, ROUNDS, TASK_S = 5, 2, 40, 12, 0.1
SLOW_DISK = ["strace", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=pwrite64,pread64"]
SLOW_DISK += ["-einject=pwrite64,pread64:delay_enter=100ms"]


def run_job(rt, shape: str, log: Path, slowdown: dict[str, float], backup: bool) -> None:
    @(rt.remote(backup=True) if backup else rt.remote)
    def step(left, right):
        node = os.environ["ACCEPTANCE_NODE"]
        with open(log, "a") as runs:
            print(node, file=runs)
        time.sleep(TASK_S * slowdown.get(node, 1))
        return np.full(MIB // 8, left[-1] + right[-1])

    row = [rt.put(np.ones(1))] * WIDTH
    for _ in range(ROUNDS):
        row = [step.remote(*(row[at] for at in SHAPES[shape](index, WIDTH))) for index in range(WIDTH)]
    assert all((array == 2**ROUNDS).all() for array in rt.get(row))


@contextlib.contextmanager
def stuttering(node: Machine):
    # `node.pause` reads the machine's whole process table, which may take longer than a turn does.
    processes, done = node.processes(), threading.Event()

    def send(number: int):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def stutter():
        while not done.wait(0.05):
            send(signal.SIGSTOP)
            time.sleep(0.45)
            send(signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def measure(ailment: str, options) -> dict:
    with (
        Network() as network,
        Cluster(options.runtime, host=network.hub.address) as cluster,
        tempfile.NamedTemporaryFile("r") as log,
    ):
        cluster.add_nodes(NODES - 1, cpus=CPUS)
        host, laggard = network.add_host(), f"n{NODES - 1}"
        if ailment == "disk":
            cluster.add_node(CPUS, 6 * MIB, host=host.address, prefix=[*host.prefix, *SLOW_DISK])
        elif ailment != "absent":
            cluster.add_node(CPUS, host=host.address, prefix=host.prefix)
        rt = cluster.connect()
        warm = rt.remote(lambda: np.ones(1) + (time.sleep(0.2) or 0))
        rt.get([warm.options(**node.pin).remote() for node in cluster.nodes for _ in range(CPUS)])
        if ailment == "link":
            throttle(host, options.link_mb_s * 1e6)
        with stuttering(cluster.nodes[-1]) if ailment == "stutter" else contextlib.nullcontext():
            start = time.perf_counter()
            slowdown = {laggard: options.factor} if ailment == "cpu" else {}
            run_job(rt, options.shape, Path(log.name), slowdown, options.backup)
            seconds = time.perf_counter() - start
        runs = Counter(log.read().split())
        return {
            "seconds": round(seconds, 2),
            "ran_there": runs[laggard],
            "extra_runs": runs.total() - WIDTH * ROUNDS,
        }


def main() -> None:
    legend = "\n".join(f"{name:8} {meaning}" for name, meaning in AILMENTS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=legend, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("ailments", nargs="*", metavar="|".join(AILMENTS))
    parser.add_argument("--runtime", choices=RUNTIMES, default="tenure")
    parser.add_argument("--shape", choices=SHAPES, default="chains")
    parser.add_argument("--factor", type=float, default=10)
    parser.add_argument("--link-mb-s", type=float, default=1)
    parser.add_argument("--backup", action="store_true", help="give the tasks backup=True")
    options = parser.parse_args()
    if unknown := set(options.ailments) - set(AILMENTS):
        parser.error(f"no such ailment: {', '.join(unknown)}")
    isolate()
    for ailment in options.ailments or AILMENTS:
        print(
            json.dumps({"ailment": ailment, "shape": options.shape} | measure(ailment, options)), flush=True
        )


if __name__ == "__main__":
    main()
