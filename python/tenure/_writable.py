"""Values that arrive as private copies, for code that expects a process pool and may write to them."""

import functools
import io
import pickle
import sys
from typing import Any, TypeVar, cast

from tenure import _native, _pickling
from tenure._native import ObjectRef

T = TypeVar("T")


class WritablePickler(_pickling.FunctionPickler):
    """Pickle's protocol 5 keeps an array read-only. The older one that process pools use does not."""

    has_copied = False

    def reducer_override(self, obj: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy is not None and type(obj) is numpy.ndarray and not obj.flags.writeable:
            self.has_copied = True
            return _same, (obj.copy(order="K"),)
        return super().reducer_override(obj)


class Writable:
    """Is pickled as its value, whose buffers are copied out of shared memory when it is loaded.

    Equal values need not have equal digests in this form, so a task that returns one has `verify=False`.
    """

    def __init__(self, value: object, pickler: _pickling.MakePickler = WritablePickler) -> None:
        self._parts = _pickling.dump_value(value, pickler)

    def __reduce__(self) -> tuple[Any, ...]:
        data, buffers, handles = self._parts
        return _load, (data, [pickle.PickleBuffer(buffer) for buffer in buffers], handles)


class Deferred(Writable):
    """Is pickled as a function that loads the value, so that its receiver can prepare for that first.

    The function can be called only once.
    """

    def __reduce__(self) -> tuple[Any, ...]:
        load, args = super().__reduce__()
        return functools.partial, (load, *args)


def writable(value: T) -> T:
    """The value itself, or a copy if any array inside it is read-only."""
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    pickler = WritablePickler(file, protocol=5, buffer_callback=buffers.append)
    pickler.handles = {}
    pickler.dump(value)
    if not pickler.has_copied:
        return value
    return cast(T, _native.unpickle(file.getvalue(), [each.raw() for each in buffers], list(pickler.handles)))


def _same(value: T) -> T:
    return value


def _load(data: bytes, buffers: list[memoryview], handles: list[ObjectRef[Any]]) -> Any:
    # Loading may import a module that keeps a traceback, as Dask does, and with that this frame and its
    # callers'. They must not be left with views of shared memory, which would then never be freed.
    copies = [bytearray(buffer) for buffer in buffers]
    buffers.clear()
    return _native.unpickle(data, copies, handles)
