"""What this machine knows of the process that holds a lease."""

import contextlib
import os
import time
from typing import NamedTuple


class Process(NamedTuple):
    is_stopped: bool
    started: float
    """In seconds since 1970."""


def find(pid: int) -> Process | None:
    """`None` if it has ended, or is hidden from this user."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb") as file:
        state, *fields = file.read().rpartition(b")")[2].split()
        age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - int(fields[18]) / os.sysconf("SC_CLK_TCK")
        return None if state in b"ZX" else Process(state in b"Tt", time.time() - age_s)
    return None


def table() -> str | None:
    """Equal for processes that see the same process ids."""
    with contextlib.suppress(OSError), open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()} {os.readlink('/proc/self/ns/pid')}"
    return None
