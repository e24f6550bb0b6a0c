"""A cluster whose memory is being recorded, and the values and counts that the cases share."""

from __future__ import annotations

import contextlib
import json
import os
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import tenure
from cluster import Cluster, Machine, program, wait_until

from loads import gauges, plot
from loads.case import Options

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
PATIENCE_S = 600  # a wait this long counts as a hang
RECLAIM_LIMIT_S = 30  # promise 3


class Rig(Cluster):
    def __init__(self, options: Options, sample_every_s: float = 0.25):
        super().__init__("tenure", options.host)
        self.options = options
        self.recorder = gauges.Recorder(self.folder / "samples", sample_every_s)

    def __exit__(self, *failure):
        try:
            self.recorder.stop()
            if self.options.plot:
                plot.draw(self.recorder.samples(), self.options.plot)
        finally:
            super().__exit__(*failure)

    def start(self, count: int | None = None, **node) -> list[Machine]:
        """Add nodes, be a driver, and wait until their workers have started."""
        node = {"cpus": self.options.cpus} | node
        nodes = self.add_nodes(count or self.options.nodes, **node)
        self.connect()
        get([_warm.options(**each.pin).remote() for each in nodes for _ in range(node["cpus"])])
        return nodes

    def members(self) -> list[dict]:
        command = [program("tenure"), "status", f"--address={self.address}", "--json"]
        return [each for each in json.loads(subprocess.check_output(command, timeout=60))["nodes"] if each["alive"]]

    def total(self, field: str) -> int:
        """The sum of a field of `tenure status`, once every node has had time to report."""
        time.sleep(1.2)
        return sum(member[field] for member in self.members())

    def wait_until_empty(self) -> float:
        return wait_until(lambda: self.usage().store_objects == 0, RECLAIM_LIMIT_S, "the stores to empty")

    def taken(self, field: str) -> int:
        """The sum of a field of `gauges.Reading`, over the driver and the nodes."""
        return sum(getattr(each, field) for each in gauges.sample(os.getpid()) if each.role in ("driver", "node"))

    def gate(self, name: str) -> Gate:
        return Gate(self.folder / f"{name}.gate")

    def ledger(self, name: str) -> Ledger:
        return Ledger(self.folder / f"{name}.ledger")


@dataclass(frozen=True)
class Ledger:
    """Counts events in a file, out of the runtime's sight."""

    path: Path

    def note(self, event: object) -> None:
        with self.path.open("a") as file:
            file.write(f"{event}\n")

    def count(self) -> int:
        return len(self._events())

    def take(self) -> Counter[str]:
        """The events so far, which are then forgotten."""
        events = Counter(self._events())
        self.clear()
        return events

    def clear(self) -> None:
        self.path.unlink(missing_ok=True)

    def _events(self) -> list[str]:
        return self.path.read_text().splitlines() if self.path.exists() else []


@dataclass(frozen=True)
class Gate:
    """Holds tasks up, out of the runtime's sight."""

    path: Path

    def open(self) -> None:
        self.path.touch()

    def is_open(self) -> bool:
        return self.path.exists()

    def wait(self) -> None:
        while not self.is_open():
            time.sleep(0.01)

    def opening(self):
        """The handle of a task that ends when the gate opens."""
        return tenure.remote(num_cpus=0)(Gate.wait).remote(self)


def get(handles):
    return tenure.get(handles, timeout=PATIENCE_S)


def finish(handles: list) -> None:
    """Wait until the results exist, without bringing a copy here."""
    _, rest = tenure.wait(handles, num_returns=len(handles), timeout=PATIENCE_S, fetch_local=False)
    assert not rest, f"{len(rest)} tasks hang"


def in_waves(function, numbers: range, wave: int = 50_000) -> list:
    """The finished results of `function(number)`, made with few pending at a time."""
    handles = []
    for first in range(0, len(numbers), wave):
        handles += (latest := [function.remote(number) for number in numbers[first : first + wave]])
        finish(latest)
    return handles


def timed(call, expected=None) -> float:
    start = time.perf_counter()
    assert call() == expected, "wrong answer"
    return time.perf_counter() - start


def settle(measure, limit: float, seconds: float = RECLAIM_LIMIT_S) -> float:
    """What `measure()` gives once that is down to the limit, or once the time is up."""
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure() <= limit, seconds, "it to settle")
    return measure()


def slip(number: int) -> bytes:
    """A value of 1 KiB that is cheap to make."""
    return number.to_bytes(8, "little") * 128


def number_on(value: bytes) -> int:
    """The inverse of `slip`."""
    number = int.from_bytes(value[:8], "little")
    assert value == slip(number), f"slip {number} is damaged"
    return number


def block(number: int, size: int) -> np.ndarray:
    """A value in which every word says which value it is and where in it, so that any mix-up shows."""
    return np.arange(number, number + size // 8, dtype=np.uint64)


def following(value: np.ndarray) -> np.ndarray:
    """`block(number + 1)`, from `block(number)`."""
    return value + np.uint64(1)


def number_of(value: np.ndarray) -> int:
    """The inverse of `block`, having read every byte."""
    number, words = int(value[0]), len(value)
    assert int(value.sum()) == (words * number + words * (words - 1) // 2) % 2**64, f"block {number} is damaged"
    return number


make, advance, identify = map(tenure.remote, (block, following, number_of))
echo = tenure.remote(lambda value: value)


@tenure.remote
def numbers_on(handles: list) -> list[int]:
    return list(map(number_on, tenure.get(handles)))


@tenure.remote
def _warm() -> int:
    time.sleep(0.2)
    return number_of(block(0, 8))
