"""Runs copies of a command, and records their machine's use and their workers' calls."""

from __future__ import annotations

import argparse
import array
import contextlib
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import private_log
import psutil

SAMPLE_EVERY_S = 0.25
CALL_FIELDS = ("number", "start_us", "wall_us", "cpu_us")


def machine_counters() -> dict[str, float]:
    cpu, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    return {
        "time": time.time(),
        "busy": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "disk": cpu.iowait,
        "stolen": cpu.steal,
        "recorder": time.process_time(),
        "sent": max((it.bytes_sent for name, it in network.items() if name != "lo"), default=0),
        "received": max((it.bytes_recv for name, it in network.items() if name != "lo"), default=0),
        "memory": psutil.virtual_memory().used,
    }


def cpu_seconds(process: psutil.Process, is_started: bool) -> Iterator[tuple[str, int, float]]:
    """A name, an id and the CPU time so far: for each thread of a started command, or for a whole worker."""
    if not is_started:
        yield "workers", process.pid, sum(process.cpu_times()[:2])
        return
    for thread in process.threads():
        name = Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text().strip().rstrip("-0123456789")
        yield (
            f"thread {'main' if thread.id == process.pid else name}",
            thread.id,
            thread.user_time + thread.system_time,
        )


class Recording:
    def __init__(self, started: set[int]) -> None:
        self.started, self.samples = started, list[dict[str, float]]()
        self.calls, self.words_read = array.array("q"), Counter[psutil.Process]()
        self.spent, self.last = Counter[str](), dict[tuple[psutil.Process, int], float]()

    def sample(self) -> None:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(OSError, psutil.Error):  # It may have ended, or have no log.
                for name, number, seconds in cpu_seconds(process, process.pid in self.started):
                    self.spent[name] += seconds - self.last.get((process, number), 0)
                    self.last[process, number] = seconds
                new = private_log.read(process.pid, self.words_read[process])
                self.words_read[process] += len(new)
                self.calls += new
        self.samples.append(machine_counters() | self.spent)

    def save(self, path: str) -> None:
        calls = np.array(self.calls).reshape(-1, len(CALL_FIELDS))
        columns = dict(zip(CALL_FIELDS, calls[calls[:, 1].argsort()].T, strict=True))
        columns["start_us"] = np.diff(columns["start_us"], prepend=0)  # Differences compress well.
        counters = {name: np.array([it.get(name, 0) for it in self.samples]) for name in self.samples[-1]}
        np.savez_compressed(path, cores=len(os.sched_getaffinity(0)), **columns, **counters)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    stop = threading.Event()

    def fall_silent(*_: object) -> None:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        started.clear()
        stop.set()

    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    signal.signal(signal.SIGUSR1, fall_silent)
    started = [subprocess.Popen(options.command) for _ in range(options.copies)]
    recording = Recording({it.pid for it in started})
    while not stop.wait(SAMPLE_EVERY_S) and any(it.poll() is None for it in started):
        recording.sample()
    recording.sample()
    for process in started:
        process.kill()
    recording.save(options.file)
    if not started:
        signal.pause()  # The kernel may wake stopped processes once their parent has gone.


if __name__ == "__main__":
    main()
