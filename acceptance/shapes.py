"""Benchmarks of other shapes than the nightly job. They run unchanged on tenure and Ray, and check every answer.

    python shapes.py --list
    python shapes.py --runtime tenure,ray --fault none,kill --repeat 3    # alternating; ends with the ratios
    python shapes.py shuffle stencil --scale 0.25
    python shapes.py tail --fault none,kill,pause

Each run is a fresh process and a fresh cluster, and prints one line of JSON. A run that crashes, hangs or gives
a wrong answer has "failure" instead of "figures". The exit code is 1 if that happened to the first runtime.
`groupby` needs pandas and pyarrow. The benchmarks of slow imports take minutes, and run only if they are named.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import bench
from cluster import isolate
from programs import arrays, chains, drivers, frames, libraries, locality, nested, probes, transfers

MODULES = (arrays, nested, drivers, frames, probes, locality, chains, transfers, libraries)
BENCHMARKS = {case.__name__: case for module in MODULES for case in module.CASES}
FAULTLESS = {case.__name__ for case in (probes.growth, *transfers.CASES, *libraries.CASES, *locality.CASES)}
FAULTS = ("none", "kill", "pause")
TIMED_OUT = 124  # the exit code of timeout(1)


def run_here(options) -> None:
    if not options.address:
        isolate()
    here = str(Path(__file__).resolve().parent)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [here, os.getenv("PYTHONPATH")]))
    figures = BENCHMARKS[options.only](options)
    print(json.dumps({"figures": {name: round(value, 3) for name, value in figures.items()}}))


def run_apart(name: str, runtime: str, fault: str, seed: int, timeout_s: float) -> dict:
    """One run, with its own process ids and temporary folder, so that not even a crash leaves anything behind."""
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    confined = ["unshare", *as_root, "--pid", "--kill-child", "--mount-proc", "timeout", "-k5", str(timeout_s)]
    own = ["--only", name, "--runtime", runtime, "--fault", fault, "--seed", str(seed)]
    with tempfile.TemporaryDirectory(prefix="") as folder:
        command = [*confined, sys.executable, *sys.argv, *own]
        run = subprocess.run(command, env=os.environ | {"TMPDIR": folder}, capture_output=True, text=True)
    record = {"benchmark": name, "runtime": runtime, "fault": fault, "seed": seed}
    for line in run.stdout.splitlines():
        if line.startswith('{"figures"'):
            return record | json.loads(line)
    print(run.stderr[-4000:], file=sys.stderr, flush=True)
    if run.returncode == TIMED_OUT:
        return record | {"failure": f"no answer in {timeout_s:g} s"}
    last_words = run.stderr.strip().rpartition("\n")[2]
    return record | {"failure": f"exit code {run.returncode}: {last_words[:300]}"}


def compare(name: str, fault: str, options) -> bool:
    """Run one benchmark on each runtime in turn, then print medians, ranges and ratios of the runs that ended."""
    runs = {runtime: [] for runtime in options.runtime.split(",")}
    for repeat in range(options.repeat):
        for runtime, ended in runs.items():
            record = run_apart(name, runtime, fault, options.seed + repeat, options.timeout)
            print(json.dumps(record), flush=True)
            if "figures" in record:
                ended.append(record["figures"])
    for figure in next((ended[0] for ended in runs.values() if ended), ()):
        columns = {runtime: [run[figure] for run in ended] for runtime, ended in runs.items() if ended}
        print(f"{name}.{fault}.{figure}: {bench.summary(columns)}", flush=True)
    failures = {runtime: options.repeat - len(ended) for runtime, ended in runs.items()}
    if any(failures.values()):
        print(f"{name}.{fault}.failures: {', '.join(f'{r} {count}' for r, count in failures.items())}", flush=True)
    return not next(iter(failures.values()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="|".join(BENCHMARKS))
    parser.add_argument("--list", action="store_true", help="describe the benchmarks")
    parser.add_argument("--runtime", default="tenure", help="one or both of tenure,ray")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="default: new data each time")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the amount of work")
    parser.add_argument("--nodes", type=int, default=max(2, bench.CORES // 4))
    parser.add_argument("--cpus", type=int, default=min(4, max(1, bench.CORES // 2)), help="for each node")
    parser.add_argument("--fault", default="none", help=f"one or more of {','.join(FAULTS)}; pause is silent")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for a run, its cluster's start included")
    parser.add_argument("--address", help="use this running cluster (its nodes need this folder on PYTHONPATH)")
    parser.add_argument("--only", help=argparse.SUPPRESS)
    options = parser.parse_args()
    faults = options.fault.split(",")
    if unknown := (set(options.names) - set(BENCHMARKS)) | (set(faults) - set(FAULTS)):
        parser.error(f"no such benchmark or fault: {', '.join(unknown)}")
    if options.address and faults != ["none"]:
        parser.error("faults need a cluster of our own: leave out --address")
    if options.list:
        print("\n".join(f"{name:10} {case.__doc__.splitlines()[0]}" for name, case in BENCHMARKS.items()))
        return 0
    if options.only:
        run_here(options)
        return 0
    names = options.names or [name for name, case in BENCHMARKS.items() if case not in libraries.CASES]
    cases = [(name, fault) for name in names for fault in faults if name not in FAULTLESS or fault == "none"]
    return not all([compare(name, fault, options) for name, fault in cases])


if __name__ == "__main__":
    sys.exit(main())
