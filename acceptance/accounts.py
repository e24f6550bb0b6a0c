"""What priorities, shares and caps give on real processes. Each case prints one line of JSON.

    python accounts.py                   # every case
    python accounts.py full urgent --cores 8

In `full` and `urgent` the tasks compute, and each node is pinned to cores of its own. Elsewhere they sleep.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import statistics
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path
from typing import Any

import psutil
from cluster import Cluster

import tenure

POLICY = """
[accounts.what-if]
priority = 20
[accounts.production]
priority = 10
[accounts.rates]
[accounts.credit]
[accounts.equities]
share = 2
[accounts.interns]
max_cpus = 6
"""
UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]

Figures = dict[str, Any]


# Tasks


@tenure.remote(max_retries=0)
def compute(seconds: float, count: int = 0) -> int:
    end = time.process_time() + seconds
    while time.process_time() < end:
        sum(range(1000))
    return count + 1


@tenure.remote(max_retries=0)
def compute_once(seconds: float, log: Path) -> int:
    with log.open("a") as starts:
        print(os.getpid(), file=starts)
    end = time.process_time() + seconds
    while time.process_time() < end:
        sum(range(1000))
    return 1


@tenure.remote(max_retries=0)
def delegate(seconds: float, log: Path) -> int:
    return tenure.get(compute_once.remote(seconds, log))


@tenure.remote
def sleep(seconds: float, log: Path) -> None:
    start = time.time()
    time.sleep(seconds)
    with log.open("a") as runs:
        print(start, time.time(), file=runs)


@tenure.remote
def link(state: tuple[Any, ...]) -> tuple[Any, ...]:
    time.sleep(0.01)
    return state[0] + 1, time.monotonic(), bytes(2000)


# Drivers


def long_tasks(count: int, seconds: float, log: Path, is_nested: bool) -> None:
    task = delegate if is_nested else compute_once
    assert tenure.get([task.remote(seconds, log) for _ in range(count)]) == [1] * count


def main_job(cpus: int, seconds: float, began: Path) -> float:
    """Chains of ten steps of 50 ms. Returns how long they took."""
    began.touch()
    start, chains = time.monotonic(), [0] * int(2 * cpus * seconds)
    for _ in range(10):
        chains = [compute.remote(0.05, chain) for chain in chains]
    assert set(tenure.get(chains)) == {10}
    return time.monotonic() - start


def service(seconds: float, burst: int) -> list[float]:
    """Bursts of tasks of 3 ms. Returns each burst's time."""
    tenure.get([compute.remote(0.1) for _ in range(burst)])
    times, end, pauses = [], time.monotonic() + seconds, random.Random(1)
    while (start := time.monotonic()) < end:
        tenure.get([compute.remote(0.003) for _ in range(burst)])
        times.append(time.monotonic() - start)
        time.sleep(pauses.expovariate(10))
    return times


def keep_busy(log: Path, until: float, backlog: int) -> None:
    pending, lengths = [], random.Random(os.getpid())
    while time.time() < until:
        pending += [sleep.remote(lengths.uniform(0.05, 0.15), log) for _ in range(backlog - len(pending))]
        pending = tenure.wait(pending, num_returns=backlog // 4, timeout=0.5)[1]


def keep_busy_from_workers(log: Path, until: float, backlog: int) -> None:
    parent = tenure.remote(scheduling_strategy="SPREAD")(keep_busy)
    tenure.get([parent.remote(log, until, backlog // 2) for _ in range(2)])


def chains(seconds: float) -> list[float]:
    """60 chains of 50 steps are always in flight. Returns how long each took."""
    tenure.get([link.remote((0,)) for _ in range(400)])
    began, times, end = {}, [], time.monotonic() + seconds
    while began or time.monotonic() < end:
        while len(began) < 60 and (now := time.monotonic()) < end:
            state = (0,)
            for _ in range(50):
                state = link.remote(state)
            began[state] = now
        for ref in tenure.wait(list(began), timeout=0.5)[0] if began else ():
            steps, ended, _ = tenure.get(ref)
            assert steps == 50
            times.append(ended - began.pop(ref))
    return times


def drive(address: str, account: str, job: Callable[..., Any], *arguments: Any) -> Any:
    tenure.init(address=address, account=account, name=job.__name__)
    try:
        return job(*arguments)
    finally:
        tenure.shutdown()


# The cluster


class Firm(Cluster):
    """A cluster with `POLICY`, whose drivers are processes of their own."""

    def __init__(self, drivers: ProcessPoolExecutor):
        super().__init__("tenure")
        self.drivers = drivers
        (self.folder / "policy.toml").write_text(POLICY)
        self.head.kill()
        self.head.command.append(f"--policy={self.folder / 'policy.toml'}")
        self.head.start()

    def add_pinned_nodes(self, options: argparse.Namespace) -> int:
        """Two CPUs each. Returns how many there are in all."""
        cores = sorted(os.sched_getaffinity(0))[: options.cores]
        for pair in zip(cores[::2], cores[1::2], strict=False):
            pin = ["taskset", "-c", "{},{}".format(*pair)]
            self.add_node(2, prefix=[*pin, *(UNPRIVILEGED if options.unprivileged else [])])
        self.wait_for_nodes()
        return 2 * len(self.nodes)

    def start(self, account: str, job: Callable[..., Any], *arguments: Any) -> Future[Any]:
        return self.drivers.submit(drive, self.address, account, job, *arguments)

    def cpu_seconds(self) -> dict[int, float]:
        """Of each of the nodes' processes, with its children that have ended."""
        seconds = {}
        for process in (process for node in self.nodes for process in node.processes()):
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds[process.pid] = sum(process.cpu_times()[:4])
        return seconds

    def seconds_by_use(self) -> dict[str, float]:
        """How the nodes' cores have been used so far."""
        cores, times = sorted(os.sched_getaffinity(0))[: 2 * len(self.nodes)], psutil.cpu_times(percpu=True)
        nodes = sum(sum(psutil.Process(node.process.pid).cpu_times()[:2]) for node in self.nodes)
        children = sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children())
        seconds = {
            "workers": sum(self.cpu_seconds().values()) - nodes,
            "nodes": nodes,
            "head_and_drivers": children - nodes,
            "idle": sum(times[core].idle + times[core].iowait for core in cores),
        }
        return seconds | {"other_programs": len(cores) * time.monotonic() - sum(seconds.values())}

    def cpus_during(self, wait: Callable[[], Any]) -> tuple[Any, dict[str, float]]:
        """Returns what `wait` does, and how many CPUs went to each use meanwhile."""
        start, before = time.monotonic(), self.seconds_by_use()
        result, seconds = wait(), time.monotonic() - start
        return result, {use: (it - before[use]) / seconds for use, it in self.seconds_by_use().items()}


def mean_cpus(log: Path, start: float, seconds: float) -> float:
    runs = [map(float, line.split()) for line in log.read_text().splitlines()]
    return sum(max(0, min(ended, start + seconds) - max(began, start)) for began, ended in runs) / seconds


def extremes(log: Path, start: float, until: float) -> list[float]:
    """The least and the most CPUs over any 10 s."""
    means = [mean_cpus(log, start + offset, 10) for offset in range(int(until - start) - 9)]
    return [round(min(means), 2), round(max(means), 2)]


# Cases


def full(firm: Firm, options: argparse.Namespace) -> Figures:
    """Production comes to a fleet that is full of other accounts' long tasks, half of them nested."""
    cpus, log, began = firm.add_pinned_nodes(options), firm.folder / "starts", firm.folder / "began"
    alone_s = firm.start("production", main_job, cpus, options.seconds / 2, began).result()
    began.unlink()
    log.touch()
    others = [
        firm.start(name, long_tasks, cpus // 2, 8, log, name == "rates") for name in ("rates", "credit")
    ]
    while len(log.read_text().split()) < cpus:
        time.sleep(0.05)
    time.sleep(2)
    production = firm.start("production", main_job, cpus, options.seconds / 2, began)
    while not began.exists():
        time.sleep(0.01)
    theirs, shares, before = set(map(int, log.read_text().split())), [], firm.cpu_seconds()
    for _ in range(3):
        time.sleep(1)
        after = firm.cpu_seconds()
        used = {pid: seconds - before.get(pid, 0) for pid, seconds in after.items()}
        shares.append(round(1 - sum(used[pid] for pid in theirs) / sum(used.values()), 3))
        before = after
    beside_s = production.result()
    for other in others:
        other.result()
    return {
        "share_in_each_second": shares,
        "alone_s": round(alone_s, 2),
        "ratio": round(beside_s / alone_s, 3),
        "tasks_run_again": len(log.read_text().split()) - cpus,
    }


def urgent(firm: Firm, options: argparse.Namespace) -> Figures:
    """A service sends bursts, on an idle cluster and then beside a batch that fills every CPU."""
    cpus, seconds, log = firm.add_pinned_nodes(options), options.seconds, firm.folder / "starts"
    idle = firm.start("what-if", service, seconds, 4 * cpus).result()
    batch = firm.start("rates", long_tasks, cpus * int(seconds / 2 + 8), 2, log, False)
    time.sleep(3)
    _, cpus_alone = firm.cpus_during(lambda: time.sleep(10))
    beside, cpus_of_both = firm.cpus_during(firm.start("what-if", service, seconds, 4 * cpus).result)
    assert not batch.done()
    batch.result()
    gains = {
        use: round((cpus_of_both[use] - it) / cpus_alone["workers"], 3) for use, it in cpus_alone.items()
    }
    quantiles = {"idle_ms": idle, "beside_ms": beside}
    return {
        name: {f"p{at}": round(1000 * sorted(times)[at * (len(times) - 1) // 100], 1) for at in (50, 99, 100)}
        for name, times in quantiles.items()
    } | {"bursts": len(beside), "batch_loss": -gains.pop("workers"), "lost_to": gains}


def shares(firm: Firm, options: argparse.Namespace) -> Figures:
    """On 16 CPUs: six drivers of one account, one of another, and a double share whose workers submit."""
    firm.add_nodes(4, cpus=4)
    firm.wait_for_nodes()
    start = time.time() + 10
    until = start + options.seconds
    jobs = [("rates", keep_busy)] * 5 + [("rates", keep_busy_from_workers)]
    jobs += [("credit", keep_busy), ("equities", keep_busy_from_workers)]
    for job in [firm.start(account, job, firm.folder / account, until, 64) for account, job in jobs]:
        job.result()
    return {account: extremes(firm.folder / account, start, until) for account, _ in jobs}


def cap(firm: Firm, options: argparse.Namespace) -> Figures:
    """On 16 idle CPUs, three drivers and a nested job have a cap of 6. The head is killed halfway."""
    firm.add_nodes(4, cpus=4)
    firm.wait_for_nodes()
    log, start = firm.folder / "runs", time.time() + 5
    killed, until = start + options.seconds, start + 2 * options.seconds
    jobs = [firm.start("interns", job, log, until, 64) for job in [keep_busy] * 3 + [keep_busy_from_workers]]
    time.sleep(killed - time.time())
    firm.head.kill()
    for job in jobs:
        job.result()
    return {"cpus": extremes(log, start, killed), "with_no_head": extremes(log, killed, until)}


def starved(firm: Firm, options: argparse.Namespace) -> Figures:
    """One job keeps 60 chains in flight on 20 CPUs."""
    firm.add_nodes(10, cpus=2)
    firm.wait_for_nodes()
    times = firm.start("rates", chains, 1.5 * options.seconds).result()
    median = statistics.median(times)
    return {
        "chains": len(times),
        "median_s": round(median, 2),
        "slowest_ratio": round(max(times) / median, 1),
    }


CASES = {case.__name__: case for case in (full, urgent, shares, cap, starved)}


def main() -> None:
    legend = "\n".join(f"{name:8} {case.__doc__}" for name, case in CASES.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=legend, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="|".join(CASES))
    parser.add_argument("--cores", type=int, default=8, help="the most that pinned nodes use")
    parser.add_argument("--seconds", type=float, default=30, help="of each measurement")
    parser.add_argument(
        "--unprivileged", action="store_true", help="as root, take CAP_SYS_NICE from the nodes"
    )
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    if options.seconds < 10 or options.cores < 2:
        parser.error("it needs at least 10 seconds and 2 cores")
    for name in options.cases or CASES:
        drivers = ProcessPoolExecutor(16, multiprocessing.get_context("fork"))
        with drivers, Firm(drivers) as firm:
            print(json.dumps({"case": name} | CASES[name](firm, options)), flush=True)


if __name__ == "__main__":
    main()
