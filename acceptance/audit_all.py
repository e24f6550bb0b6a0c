"""The whole audit, on new seeds, in under ten minutes: chaos.py, audit.py and every theme of audit_jobs.py.

    python audit_all.py [--seed N] [--at-once 3]

Each run has a seed of its own, from N on. It needs root, about ten cores, and etcd.
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from auditing.jobs.nemesis import THEMES

# The longest come first, so that the last ones end together.
RUNS = [
    ["chaos.py"],
    ["audit.py", "--crowd"],
    ["chaos.py"],
    ["audit.py", "--standbys"],
    ["audit.py"],
    *(["audit_jobs.py", f"--theme={theme}"] for theme in reversed(THEMES)),
]


def run(command: list[str]) -> bool:
    done = subprocess.run(
        [sys.executable, *command],
        cwd=Path(__file__).parent,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(f"== {' '.join(command)}\n{done.stdout}", flush=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--seed", type=int, default=int(time.time()) % 10**7, help="by default, from the clock"
    )
    parser.add_argument("--at-once", type=int, default=3)
    options = parser.parse_args()
    commands = [[*command, f"--seed={seed}"] for seed, command in enumerate(RUNS, options.seed)]
    with ThreadPoolExecutor(options.at_once) as threads:
        outcomes = list(threads.map(run, commands))
    for command, has_passed in zip(commands, outcomes):
        print("PASS" if has_passed else "FAIL", *command)
    return not all(outcomes)


if __name__ == "__main__":
    sys.exit(main())
