"""Reading a map that is closed, or whose file is cut short, kills the process. So arrays are checked."""

import mmap
import re
import sys
from typing import Any


def check_readable(array: Any) -> None:
    """Raises if the array lies over a map that has been closed, or past the end of its file."""
    numpy, memory = sys.modules["numpy"], array
    while isinstance(memory, numpy.ndarray | memoryview):
        memory = memory.obj if isinstance(memory, memoryview) else memory.base
    if not isinstance(memory, mmap.mmap) or not array.size:
        return
    if memory.closed:
        raise ValueError("its memory has been closed")
    try:
        size = memory.size()
    except (OSError, ValueError):  # It maps no file.
        return
    offset = re.search(r"offset=(\d+)", mmap.mmap.__repr__(memory))  # No attribute has it.
    start_of_file = numpy.frombuffer(memory, "u1").ctypes.data - int(offset[1] if offset else 0)
    if bounds_of(array)[1] > start_of_file + size:
        raise ValueError("its mapped file has been cut short")


def bounds_of(array: Any) -> tuple[int, int]:
    """The addresses of its first byte, and of the byte after its last."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    start = array.ctypes.data
    return start + sum(min(it, 0) for it in reaches), start + sum(
        max(it, 0) for it in reaches
    ) + array.itemsize
