"""Arrays over memory that processes share. A write to a copy would be lost, so the copy is read-only."""

import contextlib
import mmap
import os
import sys
from typing import Any
from weakref import WeakValueDictionary

_OF_A_FILE_OR_SHARED = 1 << 61
"""A bit of a page's entry in `/proc/self/pagemap`."""

_guarded: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""By `id`, the arrays that stand in for shared memory."""


def needs_guard(value: object) -> bool:
    return writes_to_shared_memory(value) or _is_guarded(value)


def set_state(array: Any, state: object) -> None:
    array.__setstate__(state)
    read_only(array)


def writes_to_shared_memory(value: Any) -> bool:
    """Whether it is an array over a mapped file, `SharedMemory`, a `multiprocessing.Array` or the like."""
    numpy = sys.modules.get("numpy")
    if numpy is None or not issubclass(type(value), numpy.ndarray) or not value.flags.writeable:
        return False
    array = value
    # `as_strided` puts an object with an array's interface between a view and its array.
    while isinstance(value, memoryview) or (hasattr(value, "__array_interface__") and hasattr(value, "base")):
        if isinstance(value, numpy.memmap) and value.mode == "c":
            return False
        value = value.obj if isinstance(value, memoryview) else value.base
    if isinstance(value, mmap.mmap) or hasattr(value, "_wrapper"):
        return True
    return value is not None and type(value) not in (bytes, bytearray) and _is_in_a_shared_mapping(array)


def _is_in_a_shared_mapping(array: Any) -> bool:
    """Only the kernel knows that of memory which comes from a pointer, or from another library."""
    if not array.size:
        return False
    address = array.__array_interface__["data"][0]
    sys.modules["numpy"].asarray(array).flat[0]  # A page that has never been read has no entry.
    with contextlib.suppress(OSError), open("/proc/self/pagemap", "rb", 0) as pages:
        entry = os.pread(pages.fileno(), 8, address // mmap.PAGESIZE * 8)
        if (bits := int.from_bytes(entry, sys.byteorder)) and not bits & _OF_A_FILE_OR_SHARED:
            return False  # That spares most arrays the list of all mappings, which is slow to read.
    with open("/proc/self/maps", "rb") as mappings:
        for span, permissions, *_ in map(bytes.split, mappings):
            if address < int(span.partition(b"-")[2], 16):
                return permissions.endswith(b"s")
    return False


def read_only(array: Any) -> Any:
    """For a copy of shared memory. Its views, and their copies in later calls, are read-only too."""
    array.flags.writeable = False
    owner = _owner_of(array)
    _guarded[id(owner)] = owner
    return array


def _is_guarded(value: Any) -> bool:
    is_array = bool(_guarded) and issubclass(type(value), sys.modules["numpy"].ndarray)
    return is_array and not value.flags.writeable and id(_owner_of(value)) in _guarded


def _owner_of(array: Any) -> Any:
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    return array
