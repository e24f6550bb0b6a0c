"""Decides when a case may start, for all the pytest sessions of one checkout together.

Most cases sleep for much of their time, and what a case uses changes with every edit to the product. So the machine
is measured: a case starts when cores have been left idle. There is also one slot for every two cores, and a case
that gets a slot starts at once. That keeps a run going on a machine that something else is using.

Slots, and the turn to start, are locks on bytes of one file. The kernel releases such a lock when its process dies,
and child processes do not inherit it.

As a program, it takes the file, a number of cores and a command, and reserves those cores while the command runs.
"""

import fcntl
import os
import subprocess
import sys
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

POLL_S = 0.01
CORES_PER_SLOT = 2
SPARE_SHARE = 1 / 12
FEWEST_SPARE_CORES = 1.25
# Divided by the number of cores, it is the idle time that starts one case. The fewer cores, the more a case matters.
IDLE_S_PER_CASE = 3.2

# The file's first byte is the turn. Each of these begins a range with a byte for each core.
SLOTS, RESERVATIONS, PINNED_CORES = 10_000, 20_000, 30_000


@contextmanager
def sharing_cores(lock_file: Path, cores: Collection[int], reserved: int = 0) -> Iterator[None]:
    """Waits for room for one case. While it runs, `reserved` more cores are kept idle for it."""
    slots = range(SLOTS, SLOTS + max(1, len(cores) // CORES_PER_SLOT))
    reservations = range(RESERVATIONS, RESERVATIONS + len(cores))
    with lock_file.open("ab") as file:
        with turn(file):
            spare = spare_cores(len(cores)) + reserved
            idle_time = IdleTime(cores)
            taken: set[int] = set()
            while not gather(file, slots, taken, max(1, reserved)):
                idle_s = idle_time.beyond(spare + count_taken(file, reservations))
                if idle_s >= IDLE_S_PER_CASE / len(cores):
                    break
                time.sleep(POLL_S)
            gather(file, reservations, set(), reserved)
        yield


@contextmanager
def pinned_to_cores(lock_file: Path, cores: Collection[int], count: int) -> Iterator[None]:
    """Waits for `count` cores on which no other pinned case runs, and moves this process to them."""
    with lock_file.open("ab") as file:
        taken: set[int] = set()
        with turn(file):
            while not gather(file, [PINNED_CORES + core for core in sorted(cores)], taken, count):
                time.sleep(POLL_S)
        os.sched_setaffinity(0, {byte - PINNED_CORES for byte in taken})
        try:
            yield
        finally:
            os.sched_setaffinity(0, cores)


def spare_cores(cores: int) -> float:
    """These stay idle for the cases that wake up, whose time limits must hold. More make a run slower, and calmer."""
    return float(os.environ.get("SPARE_CORES") or max(FEWEST_SPARE_CORES, cores * SPARE_SHARE))


class IdleTime:
    """Adds up the time for which these cores are idle, from now on."""

    def __init__(self, cores: Collection[int]) -> None:
        self._cores = cores
        self._total_s = 0.0
        self._last_reading = self._read()

    def beyond(self, spare_cores: float) -> float:
        """Leaves out the time of that many cores. While fewer are idle, the total runs down towards zero."""
        (then_s, idle_then_s), (now_s, idle_now_s) = self._last_reading, self._read()
        self._last_reading = now_s, idle_now_s
        self._total_s = max(0, self._total_s + idle_now_s - idle_then_s - spare_cores * (now_s - then_s))
        return self._total_s

    def _read(self) -> tuple[float, float]:
        return time.monotonic(), idle_s_since_boot(self._cores)


def idle_s_since_boot(cores: Iterable[int]) -> float:
    names = {f"cpu{core}" for core in cores}
    rows = (line.split(maxsplit=5) for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


@contextmanager
def turn(file: IO[bytes]) -> Iterator[None]:
    """One process gathers at a time. Otherwise two could each hold a part of what they need, and wait for the rest."""
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
    try:
        yield
    finally:
        fcntl.lockf(file, fcntl.LOCK_UN, 1, 0)


def gather(file: IO[bytes], offsets: Collection[int], taken: set[int], count: int) -> bool:
    """Locks free bytes and adds them to `taken`. Returns whether that has `count` of them, or all."""
    for offset in offsets:
        if len(taken) < count and offset not in taken and try_lock(file, offset):
            taken.add(offset)
    return len(taken) == min(count, len(offsets))


def count_taken(file: IO[bytes], offsets: range) -> int:
    """Only the process whose turn it is takes these bytes, so it can try them all without disturbing another."""
    count = sum(not try_lock(file, offset) for offset in offsets)
    fcntl.lockf(file, fcntl.LOCK_UN, len(offsets), offsets.start)
    return count


def try_lock(file: IO[bytes], offset: int) -> bool:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except (BlockingIOError, PermissionError):
        return False
    return True


if __name__ == "__main__":
    with sharing_cores(Path(sys.argv[1]), os.sched_getaffinity(0), int(sys.argv[2])):
        sys.exit(subprocess.call(sys.argv[3:]))
