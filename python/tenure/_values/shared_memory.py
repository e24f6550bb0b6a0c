"""Arrays over memory that processes share. A write to a copy would be lost, so the copy is read-only."""

import mmap
import sys
from typing import Any
from weakref import WeakValueDictionary

_guarded: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""By `id`, the arrays that stand in for shared memory."""


def needs_guard(value: object) -> bool:
    return writes_to_shared_memory(value) or _is_guarded(value)


def set_state(array: Any, state: object) -> None:
    array.__setstate__(state)
    read_only(array)


def writes_to_shared_memory(value: Any) -> bool:
    """Whether it is an array over a mapped file, `SharedMemory` or a `multiprocessing.Array`."""
    numpy = sys.modules.get("numpy")
    if numpy is None or not issubclass(type(value), numpy.ndarray) or not value.flags.writeable:
        return False
    # `as_strided` puts an object with an array's interface between a view and its array.
    while isinstance(value, memoryview) or (hasattr(value, "__array_interface__") and hasattr(value, "base")):
        if isinstance(value, numpy.memmap) and value.mode == "c":
            return False
        value = value.obj if isinstance(value, memoryview) else value.base
    return isinstance(value, mmap.mmap) or hasattr(value, "_wrapper")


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
