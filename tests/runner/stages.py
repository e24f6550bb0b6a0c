"""Runs targets of the Makefile side by side, each with a log of its own. A failure stops nothing else."""

import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Stage:
    target: str
    needs: Sequence[str] = ()
    """Earlier stages that must have passed."""
    after: Sequence[str] = ()
    """Earlier stages that must have ended, whether they passed or not."""
    niceness: int = 0
    cores: Sequence[int] = ()
    """The cores that it is pinned to, if any."""


@dataclass(frozen=True)
class Outcome:
    target: str
    passed: bool
    start_s: float
    end_s: float
    log: Path

    def __str__(self) -> str:
        times = f"{clock(self.end_s - self.start_s)}   from {clock(self.start_s)} to {clock(self.end_s)}"
        return f"{'ok' if self.passed else 'FAILED':8}{self.target:22}{times}"


def clock(seconds: float) -> str:
    return "{:3}:{:02}".format(*divmod(round(seconds), 60))


def command_of(stage: Stage) -> list[str]:
    # Without `--assume-old`, an edit during the run would make several stages rebuild the wheel at once.
    command = ["make", "--keep-going", "--no-print-directory", *(f"--assume-old={it}" for it in stage.needs)]
    if stage.cores:
        command = ["taskset", "--cpu-list", ",".join(map(str, stage.cores)), *command]
    return ["nice", f"--adjustment={stage.niceness}", *command, stage.target]


def run_stages(stages: Sequence[Stage], logs: Path, at_once: int) -> list[Outcome]:
    began = time.monotonic()
    futures: dict[str, Future[Outcome]] = {}
    interrupted = threading.Event()

    def run(stage: Stage) -> Outcome:
        earlier = {it: futures[it].result() for it in [*stage.needs, *stage.after]}
        if interrupted.is_set():
            raise CancelledError
        start_s, path = time.monotonic() - began, logs / f"{stage.target}.log"
        with path.open("w") as log:
            if failed := [it for it in stage.needs if not earlier[it].passed]:
                print(f"It was not run, because {' and '.join(failed)} failed.", file=log)
                passed = False
            else:
                command = command_of(stage)
                passed = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log) == 0
        outcome = Outcome(stage.target, passed, start_s, time.monotonic() - began, path)
        print(f"{outcome}\n", end="", flush=True)
        return outcome

    with ThreadPoolExecutor(at_once) as pool:
        try:
            for stage in stages:
                futures[stage.target] = pool.submit(run, stage)
            return [future.result() for future in futures.values()]
        finally:
            interrupted.set()  # After Ctrl-C, no further stage starts.
