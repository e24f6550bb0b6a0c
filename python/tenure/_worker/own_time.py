"""A clock that stops while this process's threads are ready to run and have no CPU.

A pre-empted worker gets about 1% of a CPU, so a limit on the wall's time would end work that is sound.
"""

import contextlib
import time
from pathlib import Path


class OwnTime:
    def __init__(self) -> None:
        self._elapsed_s = 0.0
        self._read_at = time.monotonic()
        self._waits_s: dict[str, float] | None = None

    def elapsed_s(self) -> float:
        """Call it often, since what a thread has waited is not known once it has ended."""
        now, waits_s = time.monotonic(), _waits_for_cpu_s()
        before = waits_s if self._waits_s is None else self._waits_s
        # Threads wait side by side, so a sum could stop the clock for ever.
        waited_s = max((wait_s - before.get(thread, 0) for thread, wait_s in waits_s.items()), default=0)
        self._elapsed_s += now - self._read_at - waited_s
        self._read_at, self._waits_s = now, waits_s
        return self._elapsed_s


def _waits_for_cpu_s() -> dict[str, float]:
    """For each thread. It is empty if the kernel does not keep that count."""
    waits_s = {}
    for path in Path("/proc/self/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            waits_s[path.parent.name] = int(path.read_bytes().split()[1]) / 1e9
    return waits_s
