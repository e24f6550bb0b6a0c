"""Benchmarks of what must stay bounded: memory, disk, processes and repeated work. Every answer is checked.

    python bounds.py --list
    python bounds.py handles storm --scale 0.1
    python bounds.py soak --plot soak.svg          # half an hour

Each case is a fresh process and a fresh cluster, and prints one line of JSON. A wrong answer stops it. A
figure beyond its target is named under "misses", and the exit code is then 1. Targets are for `--scale 1`
on an idle machine of 32 cores.
"""

from __future__ import annotations

import argparse
import dataclasses
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import isolate
from loads import CASES, Options

CORES = len(os.sched_getaffinity(0))


def run_one(name: str, options: Options) -> bool:
    isolate()
    here = str(Path(__file__).resolve().parent)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [here, os.getenv("PYTHONPATH")]))
    figures = {figure: round(value, 3) for figure, value in CASES[name].run(options).items()}
    misses = CASES[name].misses(figures)
    setting = {"seed": options.seed, "scale": options.scale, "cores": CORES, "load": round(os.getloadavg()[0], 1)}
    print(json.dumps({"benchmark": name, "runtime": "tenure", **setting, "figures": figures, "misses": misses}))
    return not misses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="|".join(CASES))
    parser.add_argument("--list", action="store_true", help="describe the cases")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="default: new data each time")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the amount of work")
    parser.add_argument("--nodes", type=int, default=max(2, CORES // 4))
    parser.add_argument("--cpus", type=int, default=min(4, max(1, CORES // 2)), help="for each node")
    parser.add_argument("--plot", type=Path, help="draw memory, descriptors and threads here (needs matplotlib)")
    parser.add_argument("--only", help=argparse.SUPPRESS)
    given = parser.parse_args()
    if unknown := set(given.names) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    if given.list:
        print("\n".join(f"{name:12} {case.summary}" for name, case in CASES.items()))
        return 0
    if given.only:
        fields = {field.name for field in dataclasses.fields(Options)} & vars(given).keys()
        return not run_one(given.only, Options(**{field: getattr(given, field) for field in fields}))
    codes = [subprocess.call([sys.executable, *sys.argv, "--only", name]) for name in given.names or CASES]
    return any(codes)


if __name__ == "__main__":
    sys.exit(main())
