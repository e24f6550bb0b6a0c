"""What a driver and its cluster take from the machine, read from /proc rather than from the runtime.

As a command, it prints a sample of a process and its descendants at intervals, until its input closes.
That keeps the sampling off the driver's interpreter lock.
"""

from __future__ import annotations

import contextlib
import json
import os
import select
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

MIB = 1 << 20
COMMANDS = {b"head": "head", b"node": "node"}
CHILD_ROLES = {"node": "fork server", "fork server": "worker", "worker": "worker"}


class Reading(NamedTuple):
    """One process at one moment."""

    seconds: float
    pid: int
    role: str  # driver, head, node, fork server or worker
    heap_bytes: int
    shared_bytes: int  # the committed pages of the store that it made
    disk_bytes: int  # the blocks of its spill file
    descriptors: int
    threads: int


def read(pid: int, role: str, seconds: float = 0.0) -> Reading:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    descriptors = list(Path(f"/proc/{pid}/fd").iterdir())
    shared, disk = {}, {}
    for descriptor in descriptors if role in ("driver", "node") else []:
        with contextlib.suppress(OSError):  # closed meanwhile
            target = os.readlink(descriptor)
            if target.startswith("/memfd:") or target.endswith(".spill"):
                found = descriptor.stat()
                (disk if target.endswith(".spill") else shared)[found.st_ino] = 512 * found.st_blocks
    heap = 1024 * int(status["RssAnon"].split()[0])
    threads = int(status["Threads"])
    return Reading(seconds, pid, role, heap, sum(shared.values()), sum(disk.values()), len(descriptors), threads)


def driver() -> Reading:
    return read(os.getpid(), "driver")


def sample(root: int, seconds: float = 0.0) -> list[Reading]:
    """A driver, and the cluster that it has started."""
    readings, pending = [], [(root, "driver")]
    while pending:
        pid, role = pending.pop()
        with contextlib.suppress(OSError, KeyError):  # it has ended
            role = role or _command(pid)
            if role:
                readings.append(read(pid, role, seconds))
            pending += [(child, CHILD_ROLES.get(role)) for child in _children(pid)]
    return readings


def _command(pid: int) -> str | None:
    words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    return next((COMMANDS[word] for word in words[1:3] if word in COMMANDS), None)


def _children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


class Recorder:
    """Samples this process and its cluster, from a process of its own, until it is stopped."""

    def __init__(self, log: Path, every_s: float):
        self._log, self._start = log, time.monotonic()
        with log.open("w") as output:
            command = [sys.executable, __file__, str(os.getpid()), str(every_s), str(self._start)]
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)

    def now(self) -> float:
        return time.monotonic() - self._start

    def stop(self) -> None:
        self._process.stdin.close()
        self._process.wait()

    def samples(self) -> list[list[Reading]]:
        assert not self._process.poll(), "the sampling failed, so peaks may have been missed"
        whole_lines = self._log.read_text().split("\n")[:-1]
        return [[Reading(*fields) for fields in json.loads(line)] for line in whole_lines]

    def peaks(self) -> dict[str, float]:
        """The largest heap of a driver and of a node, and the most that everything took at once."""
        peaks = defaultdict(float)
        for readings in [*self.samples(), sample(os.getpid())]:
            now = {
                "driver": sum(each.heap_bytes for each in readings if each.role == "driver"),
                "node": max((each.heap_bytes for each in readings if each.role == "node"), default=0),
                "shared": sum(each.shared_bytes for each in readings),
                "total": sum(each.heap_bytes + each.shared_bytes for each in readings),
            }
            for name, size in now.items():
                peaks[f"peak_{name}_mib"] = max(peaks[f"peak_{name}_mib"], size / MIB)
        return dict(peaks)


def _record(root: int, every_s: float, start: float) -> None:
    while True:
        print(json.dumps(sample(root, round(time.monotonic() - start, 2))), flush=True)
        if select.select([sys.stdin], [], [], every_s)[0]:
            return


if __name__ == "__main__":
    _record(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
