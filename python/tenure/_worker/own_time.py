"""A clock that stops while this process's threads are ready to run and have no CPU.

A pre-empted worker gets about 1% of a CPU, so a limit on the wall's time would end work that is sound.
But threads also wait for each other, so the clock is never behind the CPU time that they have used.
"""

import contextlib
import time
from pathlib import Path


class OwnTime:
    def __init__(self) -> None:
        self._started_at = time.monotonic()
        self._cpu_at_start_s = time.process_time()
        self._waited_s = 0.0
        self._waits_s: dict[str, float] | None = None

    def elapsed_s(self) -> float:
        """Call it often, since what a thread has waited is not known once it has ended."""
        wall_s, waits_s = time.monotonic() - self._started_at, _waits_for_cpu_s()
        before = waits_s if self._waits_s is None else self._waits_s
        # Threads wait side by side, so a sum could stop the clock for ever.
        waited_s = max((wait_s - before.get(thread, 0) for thread, wait_s in waits_s.items()), default=0)
        self._waited_s += waited_s
        self._waits_s = waits_s
        cpu_s = time.process_time() - self._cpu_at_start_s
        return max(wall_s - self._waited_s, min(wall_s, cpu_s))


def _waits_for_cpu_s() -> dict[str, float]:
    """For each thread. It is empty if the kernel does not keep that count."""
    waits_s = {}
    for path in Path("/proc/self/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            waits_s[path.parent.name] = int(path.read_bytes().split()[1]) / 1e9
    return waits_s
