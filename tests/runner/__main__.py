"""The stages of `make test`, of its variants and of `make quick`, and their order."""

import argparse
import os
import shutil
import sys
from dataclasses import replace
from pathlib import Path

from runner import RESULTS
from runner.report import report
from runner.stages import FAILED_STAGES, Stage, run_stages

# With fewer cores, one stage would disturb the time limits of another, so they run one at a time.
SIDE_BY_SIDE_CORES = 16


def everything(versions: list[str], cores: list[int]) -> list[Stage]:
    """The wheel's build leaves most cores idle, so all that does not need the wheel runs beside it."""
    first = [
        Stage("build-tools"),
        Stage("build", needs=["build-tools"]),
        Stage("tools", needs=["build-tools"]),
        Stage("install", needs=["build"], after=["tools"]),
        *(Stage(f"tools-{it}", needs=["build-tools"]) for it in versions),
        Stage("tools-older", needs=["build-tools"]),
        Stage("lint-rust", needs=["build-tools"], niceness=19),
        Stage("lint-python", needs=["install", "tools"], niceness=10),
        Stage("test-rust", needs=["build-tools"], niceness=5),
        Stage("test-sim", niceness=19),
    ]
    installed = ["install", "tools"]
    queue = [
        Stage("test-python", needs=installed),
        Stage("test-own-process", needs=installed),
        *(Stage(f"test-python-{it}", needs=["build", f"tools-{it}"]) for it in versions),
        Stage("test-older", needs=["build", "tools-older"]),
    ]
    # These measure promised time limits. They mostly wait, so they run beside the queue, which leaves cores idle for
    # them. A compiler would take those cores.
    compilers = [it.target for it in first]
    faults = [
        Stage("test-scenarios", needs=installed, after=compilers, reserved=len(cores) // 8),
        Stage("test-chaos-once", needs=installed, after=[*compilers, "test-scenarios"], reserved=2),
    ]
    others = [*first, *queue, *faults]
    return [*others, Stage("test-alone", needs=installed, after=[it.target for it in others])]


def only_failed(stages: list[Stage], logs: Path) -> list[Stage]:
    """The stages that failed in that run, and all that they need."""
    listing = logs / FAILED_STAGES
    wanted = set(listing.read_text().split()) if listing.exists() else set()
    for stage in reversed(stages):
        if stage.target in wanted:
            wanted.update(stage.needs)
    return [
        replace(stage, after=tuple(target for target in stage.after if target in wanted))
        for stage in stages
        if stage.target in wanted
    ]


def quick() -> list[Stage]:
    return [
        Stage("tools"),
        Stage("quick-install", needs=["tools"]),
        Stage("ruff", needs=["tools"]),
        Stage("quick-core", needs=["tools"], niceness=10),
        Stage("quick-python", needs=["quick-install", "tools"]),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", choices=["test", "whole", "failed", "quick"])
    parser.add_argument("versions", nargs="*", help="the other versions of Python to test on")
    options = parser.parse_args()
    os.environ.pop("PYTHONPATH", None)  # The Makefile sets it only to find this package.
    cores = sorted(os.sched_getaffinity(0))
    logs = RESULTS / options.plan
    stages = quick() if options.plan == "quick" else everything(options.versions, cores)
    if options.plan == "failed" and not (stages := only_failed(stages, RESULTS / "test")):
        sys.exit("No stage failed in the last `make test`.")
    at_once = len(stages) if options.plan == "quick" or len(cores) >= SIDE_BY_SIDE_CORES else 1
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    print(f"{len(stages)} stages on {len(cores)} cores. Their output is in {logs}.", flush=True)
    return 0 if report(run_stages(stages, logs, at_once)) else 1


if __name__ == "__main__":
    sys.exit(main())
