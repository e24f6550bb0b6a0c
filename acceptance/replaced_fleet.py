"""A whole fleet of spot nodes is replaced during a nested job: half with notice, half in one silent wave.

    python replaced_fleet.py local [--nodes 8]    # all of it on this machine, with processes for nodes
    python replaced_fleet.py job --nodes 40       # only the job, on the cluster at TENURE_ADDRESS

`job` waits for that many nodes and prints "started". Whoever runs it then starts as many new nodes, sends
SIGTERM to half of the first ones, and later destroys the other half. The job goes on in rounds until no first
node is left, and then runs one more. It prints a JSON line, and exits with 1 if an answer was wrong or an
error, or if a first node outlasted `--patience-s`.

Tasks sleep, and each round has about `--round-s` of them for each CPU. Books differ in size by Zipf's law,
and have three shapes:

waits    a task submits the book's chains, waits for them and returns their total
hands    a task returns the chains' handles at once, and the driver submits the total
desk     a task submits one book of each kind, and returns a `put` of one's total with the other's handles

The first round's handles are kept, and are read again at the end, when every node that made them has gone.
"""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
from typing import Any

import numpy as np
from cluster import LOOPBACK, MIB, Cluster, Machine, isolate, kill_all, pause_all, program, wait_until

import tenure

DEPTH, STEP_S, WORDS = 10, 0.1, 16384
MULTIPLIER = np.uint64(6364136223846793005)

Handle = tenure.ObjectRef[Any]


def advance(state: int | np.ndarray, seconds: float) -> np.ndarray:
    time.sleep(seconds)
    if isinstance(state, int):
        return np.random.default_rng(state).integers(1 << 63, size=WORDS, dtype=np.uint64)
    return state * MULTIPLIER + np.uint64(1)


def total(*parts: int | np.ndarray) -> int:
    return sum(part if isinstance(part, int) else int(part.sum()) for part in parts)


def expected(seeds: list[int]) -> int:
    states: list[Any] = seeds
    for _ in range(DEPTH):
        states = [advance(state, 0) for state in states]
    return total(*states)


step, add = tenure.remote(advance), tenure.remote(total)


@tenure.remote
def hands(seeds: list[int]) -> list[Handle]:
    states: list[Any] = seeds
    for _ in range(DEPTH):
        states = [step.remote(state, STEP_S) for state in states]
    return states


@tenure.remote
def waits(seeds: list[int]) -> list[int]:
    states: list[Any] = seeds
    for _ in range(DEPTH):
        states = [step.remote(state, STEP_S) for state in states]
    return [total(*tenure.get(states))]


@tenure.remote
def desk(seeds: list[int]) -> list[Handle]:
    [first], second = tenure.get([waits.remote(seeds[::2]), hands.remote(seeds[1::2])])
    return [tenure.put(first), *second]


def alive() -> dict[str, float]:
    """The CPUs of each node that runs tasks."""
    nodes = json.loads(subprocess.check_output([program("tenure"), "status", "--json"]))["nodes"]
    return {node["id"]: node["cpus"] for node in nodes if node["alive"] and node["cpus"]}


def read(handle: Handle, patience_s: float) -> Any:
    try:
        return tenure.get(handle, timeout=patience_s)
    except tenure.exceptions.TenureError as error:
        print(f"{type(error).__name__}: {error}", file=sys.stderr)
        return error


def check(books: list[tuple[list[int], Any]], patience_s: float) -> dict[str, int]:
    """Each book is given as its seeds, and the parts that its task returned."""
    sums = [parts if isinstance(parts, Exception) else add.remote(*parts) for _, parts in books]
    right = [expected(seeds) for seeds, _ in books]
    answers = [it if isinstance(it, Exception) else read(it, patience_s) for it in sums]
    errors = sum(isinstance(answer, Exception) for answer in answers)
    wrong = sum(answer != value for answer, value in zip(answers, right, strict=True)) - errors
    return {"books": len(books), "errors": errors, "wrong": wrong}


def submit_round(number: int, cpus: int, options: argparse.Namespace) -> list[tuple[list[int], Any]]:
    chains, weights = int(cpus * options.round_s / STEP_S / DEPTH), 1 / np.arange(1, 2 * cpus + 1)
    owners = np.random.default_rng([options.seed, number]).choice(2 * cpus, chains, p=weights / weights.sum())
    books = [(np.flatnonzero(owners == owner) + number * chains).tolist() for owner in np.unique(owners)]
    shapes = [waits, hands, desk]
    parents = [shapes[(number + place) % 3].remote(seeds) for place, seeds in enumerate(books)]
    return [(seeds, read(it, options.patience_s)) for seeds, it in zip(books, parents, strict=True)]


def run_job(options: argparse.Namespace, started: threading.Event) -> bool:
    wait_until(lambda: len(alive()) >= options.nodes, 300, "the first nodes")
    first = alive()
    tenure.init()
    print("started", flush=True)
    started.set()
    start, rounds, kept, left = time.monotonic(), [], None, len(first)
    while left and time.monotonic() - start < options.patience_s:
        began, left = time.monotonic(), len(first.keys() & alive().keys())
        books = submit_round(len(rounds), int(sum(first.values())), options)
        kept = kept or books
        figures = check(books, options.patience_s)
        seconds = round(time.monotonic() - began, 1)
        rounds.append({"at_s": round(began - start), "first_nodes": left, "seconds": seconds, **figures})
        print(rounds[-1], flush=True)
    again = check(kept or [], options.patience_s)
    is_right = not any(it["errors"] or it["wrong"] for it in [*rounds, again])
    line = {"correct": is_right, "replaced": not left, "rounds": rounds, "first_round_again": again}
    print(json.dumps(line | {"options": vars(options)}))
    return is_right and not left


def replace(cluster: Cluster, first: list[Machine], started: threading.Event, round_s: float) -> None:
    """The notice comes in the middle of the second round, and the silent wave about a round later."""
    warned, silent = first[::2], first[1::2]
    started.wait()
    time.sleep(1.5 * round_s)
    for node in warned:
        node.process.terminate()
        add_spot_node(cluster)
    time.sleep(round_s)
    pause_all(silent)
    for _ in silent:
        add_spot_node(cluster)
    time.sleep(max(0, 30 - round_s))
    kill_all(warned)


def add_spot_node(cluster: Cluster) -> Machine:
    number = len(cluster.nodes)
    name, host = f"node{number}", f"127.0.{1 + number // 250}.{1 + number % 250}"
    command = cluster.runtime.node(cluster.address, host, 1, 256 * MIB, {}, cluster.folder / name)
    node = Machine(name, [*command, "--spot", "--preload=numpy,numpy.random"], cluster.folder / name)
    cluster.nodes.append(node)
    return node


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=["local", "job"])
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--round-s", type=float, default=15.0)
    parser.add_argument("--patience-s", type=float, default=300.0)
    parser.add_argument("--seed", type=int, default=1)
    options, started = parser.parse_args(), threading.Event()
    if options.part == "job":
        return run_job(options, started)
    isolate()
    with Cluster("tenure", LOOPBACK) as cluster:
        os.environ["TENURE_ADDRESS"] = cluster.address
        first = [add_spot_node(cluster) for _ in range(options.nodes)]
        threading.Thread(target=replace, args=(cluster, first, started, options.round_s), daemon=True).start()
        return run_job(options, started)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
