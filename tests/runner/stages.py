"""Runs targets of the Makefile side by side, each with a log of its own. A failure stops nothing else."""

import contextlib
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from runner import LOCK_FILE, admission
from runner.cpu_time import counting_cpu

WATCH_S = 1
FAILED_STAGES = "failed-stages"


@dataclass(frozen=True)
class Stage:
    target: str
    needs: Sequence[str] = ()
    """Earlier stages that must have passed."""
    after: Sequence[str] = ()
    """Earlier stages that must have ended, whether they passed or not."""
    niceness: int = 0
    reserved: int = 0
    """While it runs, the queue of cases leaves this many more cores idle."""


@dataclass(frozen=True)
class Outcome:
    target: str
    passed: bool
    start_s: float
    end_s: float
    cpu_s: float
    log: Path

    def __str__(self) -> str:
        times = f"{clock(self.end_s - self.start_s)}   from {clock(self.start_s)} to {clock(self.end_s)}"
        return f"{'ok' if self.passed else 'FAILED':8}{self.target:22}{times}   CPU {clock(self.cpu_s)}"


def clock(seconds: float) -> str:
    return "{:3}:{:02}".format(*divmod(round(seconds), 60))


def command_of(stage: Stage, plan: str) -> list[str]:
    # Without `--assume-old`, an edit during the run would make several stages rebuild the wheel at once.
    command = ["make", "--keep-going", "--no-print-directory", *(f"--assume-old={it}" for it in stage.needs)]
    if stage.reserved:
        command = [sys.executable, "-P", admission.__file__, str(LOCK_FILE), str(stage.reserved), *command]
    return ["nice", f"--adjustment={stage.niceness}", *command, stage.target, f"PLAN={plan}"]


def run_command(command: list[str], log: Path) -> bool:
    """Returns whether it passed. Meanwhile it prints each case that pytest lists as failed."""
    listing, shown = log.with_suffix(".failed"), 0
    with log.open("w") as output:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    while process.returncode is None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(WATCH_S)
        failed = listing.read_text().split("\n")[:-1] if listing.exists() else []
        print("".join(f"FAILED  {log.stem:22}{case}\n" for case in failed[shown:]), end="", flush=True)
        shown = len(failed)
    return process.returncode == 0


def run_stages(stages: Sequence[Stage], logs: Path, at_once: int) -> list[Outcome]:
    began = time.monotonic()
    futures: dict[str, Future[Outcome]] = {}
    interrupted = threading.Event()

    def run(stage: Stage) -> Outcome:
        earlier = {it: futures[it].result() for it in [*stage.needs, *stage.after]}
        if interrupted.is_set():
            raise CancelledError
        start_s, path = time.monotonic() - began, logs / f"{stage.target}.log"
        with counting_cpu() as cpu_s:
            if failed := [it for it in stage.needs if not earlier[it].passed]:
                path.write_text(f"It was not run, because {' and '.join(failed)} failed.\n")
                passed = False
            else:
                passed = run_command(command_of(stage, plan=logs.name), path)
            outcome = Outcome(stage.target, passed, start_s, time.monotonic() - began, cpu_s(), path)
        if not passed:
            with (logs / FAILED_STAGES).open("a") as listing:
                print(stage.target, file=listing)
        print(f"{outcome}\n", end="", flush=True)
        return outcome

    with ThreadPoolExecutor(at_once) as pool:
        try:
            for stage in stages:
                futures[stage.target] = pool.submit(run, stage)
            return [future.result() for future in futures.values()]
        finally:
            interrupted.set()  # After Ctrl-C, no further stage starts.
