"""Runs the main job on recorded machines, kills a twentieth of them half-way, and saves what it did."""

from __future__ import annotations

import argparse
import json
import signal
import socket
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import private_log
import psutil
import risk

import tenure
from tenure.util.scheduling_strategies import NodeAffinitySchedulingStrategy

NOTE_EVERY, LONE_CALLS, NOTICE_S = 256, 300, 3


class LoggedRuntime:
    """A runtime whose calls log when they ran. It notes when each of a sample was submitted."""

    def __init__(self) -> None:
        self.count, self.submitted = 0, list[tuple[int, float]]()

    def get(self, handle: Any) -> Any:
        self.submitted.append((self.count - 1, time.time()))
        value = tenure.get(handle)
        self.submitted.append((self.count, time.time()))
        return value

    def remote(self, function: Callable[..., Any]) -> Any:
        def logged(number: int, *arguments: Any) -> Any:
            start, cpu = time.time_ns(), time.thread_time_ns()
            value = function(*arguments)
            cpu = time.thread_time_ns() - cpu
            private_log.append(number, start // 1000, (time.time_ns() - start) // 1000, cpu // 1000)
            return value

        # The runtime learns how long tasks take by their function's name.
        logged.__name__ = logged.__qualname__ = f"logged_{function.__name__}"
        submit = tenure.remote(logged).remote

        def remote(*arguments: Any) -> Any:
            number, self.count = self.count, self.count + 1
            if number % NOTE_EVERY == 0:
                self.submitted.append((number, time.time()))
            return submit(number, *arguments)

        return SimpleNamespace(remote=remote)


def recorder() -> psutil.Process:
    return next(it for it in psutil.Process().parents() if "anatomy.record" in it.cmdline())


@tenure.remote
def warm_up() -> int:
    """Starts a worker, and says which recorder it is under."""
    time.sleep(1 + risk.total())
    return hash((*socket.gethostname().encode(), recorder().pid))


@tenure.remote(num_cpus=0, max_retries=0)
def strike_machine_at(when: float, is_silent: bool) -> None:
    time.sleep(max(0, when - time.time()))
    recorder().send_signal(signal.SIGUSR1 if is_silent else signal.SIGTERM)


def nodes_with(cpus: int, patience_s: float) -> dict[str, int]:
    deadline = time.time() + patience_s
    while True:
        nodes = {it["NodeID"]: int(it["Resources"].get("CPU", 0)) for it in tenure.nodes() if it["Alive"]}
        if sum(nodes.values()) >= cpus or time.time() > deadline:
            return {name: count for name, count in nodes.items() if count}
        time.sleep(0.5)


def lone_calls_s() -> list[float]:
    add, seconds = tenure.remote(risk.total), []
    for number in range(LONE_CALLS):
        start = time.perf_counter()
        assert tenure.get(add.remote(number)) == number
        seconds.append(time.perf_counter() - start)
    return seconds


def on(node: str, function: Any) -> Any:
    return function.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=False))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--address", required=True)
    parser.add_argument("--cpus", type=int, required=True, help="how many to wait for")
    parser.add_argument("--patience-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--task-ms", type=float, default=2)
    parser.add_argument("--largest-mib", type=int, default=200)
    parser.add_argument("--lost", type=float, default=0.05, help="the share of the machines to kill")
    parser.add_argument("--silent", action="store_true", help="freeze them, so that no connection closes")
    options = parser.parse_args()
    plan = [options.seed, int(200 * options.cpus * options.scale), options.task_ms, options.largest_mib << 20]
    night = risk.plan(*plan)

    tenure.init(address=options.address)
    nodes = nodes_with(options.cpus, options.patience_s)
    start = time.time()
    warming = {name: [on(name, warm_up).remote() for _ in range(cpus)] for name, cpus in nodes.items()}
    machines = {tenure.get(handles)[0]: name for name, handles in warming.items()}
    job = {
        "plan": plan,
        "nodes": len(nodes),
        "warm_up_s": time.time() - start,
        "lone_calls_s": lone_calls_s(),
    }
    victims = list(machines.values())[: round(options.lost * len(machines))]
    job["begin"] = time.time() + NOTICE_S
    job["fault"] = job["begin"] + risk.task_count(night) * options.task_ms / 1000 / sum(nodes.values()) / 2
    strikes = [on(name, strike_machine_at).remote(job["fault"], options.silent) for name in victims]
    print(f"{len(nodes)} nodes on {len(machines)} machines, of which {len(strikes)} will be lost", flush=True)
    time.sleep(max(0, job["begin"] - time.time()))

    runtime = LoggedRuntime()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell ignores it in the background.
    try:
        job["answer"] = risk.run(
            runtime, "tenure", night, None
        )  # A desk's mark of its crash needs a shared folder.
    finally:
        job |= {"end": time.time(), "submitted": runtime.submitted}
        options.file.write_text(json.dumps(job))
        print(f"{job['end'] - job['begin']:.1f} s, answer {job.get('answer')}", flush=True)


if __name__ == "__main__":
    main()
