"""Measures the CPU time of a thread together with every thread and process that it starts.

`getrusage` misses a process that is killed together with its parent, as a node's workers are at the end of most cases.
A counter of the kernel's perf events is inherited by them all.
"""

import ctypes
import os
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager

PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}
SOFTWARE_EVENT, TASK_CLOCK, INHERIT, CLOSE_ON_EXEC = 1, 1, 1 << 1, 1 << 3
# The first version of `struct perf_event_attr`: its type, size, event and flags. All other fields are zero.
ATTRIBUTES = struct.pack("IIQ24xQ16x", SOFTWARE_EVENT, 64, TASK_CLOCK, INHERIT)


@contextmanager
def counting_cpu() -> Iterator[Callable[[], float]]:
    """Gives a function that returns the seconds so far. They are 0 if the kernel does not allow the counter."""
    number = PERF_EVENT_OPEN.get(os.uname().machine)
    this_thread, any_core, no_group = 0, -1, -1
    arguments = map(ctypes.c_long, (this_thread, any_core, no_group, CLOSE_ON_EXEC))
    if number is None or (descriptor := ctypes.CDLL(None).syscall(number, ATTRIBUTES, *arguments)) < 0:
        yield lambda: 0.0
        return
    with open(descriptor, "rb", buffering=0) as counter:
        yield lambda: struct.unpack("Q", counter.read(8))[0] / 1e9
