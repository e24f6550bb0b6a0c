"""The CPU time that a call takes in its caller and in its worker, with no state and beside large state.

    python call_cost.py               # Each shape of call, the main job, and then each kind of state.
    python call_cost.py --container   # With userfaultfd forbidden by a filter, as Docker's default does.

Each case has its own process, and checks every answer. A figure is the median of its rounds, in microseconds.
"""

import argparse
import ctypes
import importlib
import itertools
import platform
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import tenure

ROUNDS = 5
STATES = {
    "objects": (
        "import dataclasses\n@dataclasses.dataclass\nclass Bond:\n    name: str\n    coupon: int\n"
        "BONDS = [Bond(f'bond{n}', n % 997) for n in range(100_000)]\n"
        "def price(n): return BONDS[n * 7919 % len(BONDS)].coupon"
    ),
    "table": "import numpy\nTABLE = numpy.arange(10_000_000)\ndef price(n): return int(TABLE[n * 7919])",
}
RATES = [1]


def forbid_userfaultfd() -> None:
    number = 323 if platform.machine() == "x86_64" else 282
    rules = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    code, libc = (
        ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules)),
        ctypes.CDLL(None),
    )
    program = struct.pack("HP", len(rules), ctypes.addressof(code))
    if libc.prctl(38, 1, 0, 0, 0) or libc.prctl(22, 2, program, 0, 0):  # No new privileges, and the filter.
        raise OSError("the filter could not be installed")


def timed(submit: Callable[[], list[Any]], count: int) -> tuple[float, list[Any]]:
    """The time for each call, with the dropping of its handle, and the values."""
    start = time.thread_time()
    handles = submit()
    submitted = time.thread_time()
    values = tenure.get(handles)
    fetched = time.thread_time()
    del handles
    return (time.thread_time() - fetched + submitted - start) / count * 1e6, values


def time_shapes(count: int = 20_000) -> None:
    class Desk:
        def echo(self, value: int) -> int:
            return value

    echo, desk = tenure.remote(lambda value: value), tenure.remote(Desk).remote()
    step, numbers = tenure.remote(lambda state, by: state + by * RATES[0]), list(range(count))

    def chain() -> list[Any]:
        state = step.remote(0, 0)
        for _ in numbers:
            state = step.remote(state, 1)
        return [state]

    for name, submit, answer in [
        ("empty", lambda: [echo.remote(it) for it in numbers], numbers),
        ("chain", chain, [count]),
        ("actor", lambda: [desk.echo.remote(it) for it in numbers], numbers),
        ("options", lambda: [echo.options(max_retries=1).remote(it) for it in numbers], numbers),
        ("tuple", lambda: [echo.remote((it,)) for it in numbers], [(it,) for it in numbers]),
    ]:
        rounds = [timed(submit, count) for _ in range(ROUNDS)]
        assert all(values == answer for _, values in rounds)
        print(f"{name} {statistics.median(it for it, _ in rounds):.2f}", end=", ")
    print()


def time_main_job(scenarios: int = 1500) -> None:
    """The calls before its first `get`, beside the modules that `bench.py` imports."""
    risk, _ = map(importlib.import_module, ("risk", "bench"))
    rounds, read_at = [], list[float]()
    runtime = SimpleNamespace(
        remote=tenure.remote, get=lambda it: read_at.append(time.thread_time()) or tenure.get(it)
    )
    for seed in range(ROUNDS):
        night = risk.plan(seed, scenarios, task_ms=0.01, largest_bytes=8 * risk.KIB)
        start, answer = time.thread_time(), risk.run(runtime, "tenure", night, None)
        rounds.append((read_at[-2] - start) / (risk.task_count(night) - scenarios) * 1e6)
        assert answer == risk.reference(night, 2, risk.skip)[0]
    print(f"main job {statistics.median(rounds):.2f}")


@tenure.remote
def again(times: int, path: str) -> None:
    again.remote(times - 1, path) if times else open(path, "x").close()


def time_resubmission(count: int = 10_000) -> None:
    """The wall time of a task that submits itself again."""
    with tempfile.TemporaryDirectory() as folder:
        for times in 200, count:
            start, path = time.perf_counter(), Path(folder, str(times))
            again.remote(times, str(path))
            while not path.exists():
                time.sleep(0.005)
    print(f"resubmission {(time.perf_counter() - start) / count * 1e6:.0f}")


def time_beside(state: str, folder: str, count: int = 200) -> None:
    Path(folder, "state.py").write_text(STATES[state])
    sys.path.insert(0, folder)
    price = importlib.import_module("state").price
    task, callers, workers = tenure.remote(lambda n: (price(n), time.process_time())), [], []
    for _ in range(ROUNDS):
        each, values = timed(lambda: [task.remote(it) for it in range(count)], count)
        assert [it for it, _ in values] == [price(it) for it in range(count)]
        callers.append(each)
        workers.append(statistics.median(b[1] - a[1] for a, b in itertools.pairwise(values)) * 1e6)
    print(f"{state}: caller {statistics.median(callers):.0f}, worker {statistics.median(workers):.0f}")


WITHOUT_STATE: dict[str, Callable[[], None]] = {
    "shapes": time_shapes,
    "main-job": time_main_job,
    "resubmission": time_resubmission,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--container", action="store_true")
    parser.add_argument("--case", choices=[*WITHOUT_STATE, *STATES], help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.container:
        forbid_userfaultfd()
    if options.case is None:
        for case in *WITHOUT_STATE, *STATES:
            subprocess.run([sys.executable, "-Wignore", __file__, "--case", case], check=True)
        return
    tenure.init(num_cpus=2 if options.case in WITHOUT_STATE else 1)
    with tempfile.TemporaryDirectory() as folder:
        WITHOUT_STATE[options.case]() if options.case in WITHOUT_STATE else time_beside(options.case, folder)
        tenure.shutdown()


if __name__ == "__main__":
    main()
