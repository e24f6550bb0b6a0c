"""Benchmarks of a fleet: a thousand nodes, hundreds of drivers, real machines. Every answer is checked.

    python fleet.py --list
    python fleet.py night --nodes 1000 --largest-mib 2 --kill 50     # a cluster of its own, on this machine
    python fleet.py night --address HOST:PORT --nodes 1000 --scenarios 80000

A running cluster's nodes need NumPy, and each must offer a resource of its own named n0, n1 and so on, as in
`--resources '{"n7": 10000}'`. Each case prints one line of JSON.
"""

from __future__ import annotations

import argparse
import json
import os
import time
from pathlib import Path

from cluster import isolate
from scale import CASES


def rounded(figure):
    if isinstance(figure, list):
        return [rounded(each) for each in figure]
    return round(figure, 3) if isinstance(figure, float) else figure


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", nargs="?", choices=CASES)
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--address", help="use this running cluster")
    parser.add_argument("--nodes", type=int, default=1000, help="how many to start, or to wait for")
    parser.add_argument("--cpus", type=int, default=1, help="of each node")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="default: new data each time")
    parser.add_argument(
        "--seconds",
        type=float,
        default=20,
        help="idle, crowd, shares, witness, steady, surge: how long to measure",
    )
    parser.add_argument("--scenarios", type=int, default=6400, help="night, steady: about 27 tasks each")
    parser.add_argument("--task-ms", type=float, default=10, help="night, shares: a task's length")
    parser.add_argument("--largest-mib", type=int, default=200, help="night, spread")
    parser.add_argument(
        "--kill", type=int, default=0, help="night: how many of its own nodes to kill half-way"
    )
    parser.add_argument("--answers", type=Path, help="night: a folder in which to keep the expected answers")
    parser.add_argument(
        "--start-at",
        type=float,
        default=0,
        help="night, steady, surge: wait until this Unix time, to meet a fault",
    )
    parser.add_argument("--drivers", type=int, default=300, help="crowd, shares, steady, surge")
    parser.add_argument("--rate", type=float, default=30_000, help="crowd, surge: tasks a second, in all")
    parser.add_argument("--results", type=int, default=2_000_000, help="loans")
    options = parser.parse_args()
    if options.list or not options.name:
        return print("\n".join(f"{name:8} {case.__doc__.splitlines()[0]}" for name, case in CASES.items()))
    if not options.address:
        isolate()
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    figures = {name: rounded(figure) for name, figure in CASES[options.name](options).items()}
    print(
        json.dumps({"case": options.name, "nodes": options.nodes, "seed": options.seed, "figures": figures})
    )


if __name__ == "__main__":
    main()
