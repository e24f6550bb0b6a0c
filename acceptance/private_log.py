"""A log of 64-bit words in a worker's private memory, which another process reads.

A task that wrote to a file or to shared memory could not be confined, so it would wait far longer for a
paused node than the real job's do. The log's first word is its length.
"""

from __future__ import annotations

import array
import ctypes
import mmap
import os
import sys

ADDRESS, WORDS = 0x2000_0000_0000, 1 << 24
MAP_FIXED_NOREPLACE = 0x100000


def _new_log() -> ctypes.Array[ctypes.c_int64]:
    call = ctypes.pythonapi["mmap"]
    call.restype, call.argtypes = ctypes.c_long, [ctypes.c_long] * 6
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED_NOREPLACE
    if call(ADDRESS, 8 * WORDS, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0) != ADDRESS:
        raise MemoryError("the address for the log of calls is in use")
    return (ctypes.c_int64 * WORDS).from_address(ADDRESS)


def append(*words: int) -> None:
    if not hasattr(sys, "call_log"):  # A variable of this module would be reset after each task.
        vars(sys)["call_log"] = _new_log()
    log = vars(sys)["call_log"]
    start = log[0] + 1
    log[start : start + len(words)] = words
    log[0] += len(words)


def read(pid: int, known: int) -> array.array[int]:
    """The words of that process's log after the first `known`. It raises `OSError` if there is no log."""
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        length = int.from_bytes(os.pread(memory.fileno(), 8, ADDRESS), sys.byteorder)
        return array.array(
            "q", os.pread(memory.fileno(), 8 * max(0, length - known), ADDRESS + 8 * (1 + known))
        )
