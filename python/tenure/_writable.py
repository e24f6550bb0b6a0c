"""Values that arrive as private copies, for code that expects a process pool and may write to them."""

import pickle
from typing import Any

from tenure import _native, _pickling
from tenure._native import ObjectRef


class Writable:
    """Is pickled as its value, whose buffers are copied out of shared memory when it is loaded.

    Equal values need not have equal digests in this form, so a task that returns one has `verify=False`.
    """

    def __init__(self, value: object, pickler: _pickling.MakePickler = _pickling.FunctionPickler) -> None:
        self._parts = _pickling.dump_value(value, pickler)

    def __reduce__(self) -> tuple[Any, ...]:
        data, buffers, handles = self._parts
        return _load, (data, [pickle.PickleBuffer(buffer) for buffer in buffers], handles)


def _load(data: bytes, buffers: list[memoryview], handles: list[ObjectRef[Any]]) -> Any:
    return _native.unpickle(data, [bytearray(buffer) for buffer in buffers], handles)
