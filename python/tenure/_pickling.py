"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a list that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import io
import marshal
import pickle
from collections.abc import Callable
from types import CodeType
from typing import Any

import cloudpickle

from tenure import _ufuncs
from tenure._code import sender
from tenure._columns import REDUCERS
from tenure._native import ObjectRef, handle_at

Pickled = tuple[bytes, list[memoryview], list[ObjectRef[Any]]]
"""The pickle, the buffers that were left out of it, and the handles that it mentions."""


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: dict[ObjectRef[Any], int]

    def reducer_override(self, obj: object) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        if type(obj).__name__ == "ufunc" and (by_name := _ufuncs.reduce(obj)) is not None:
            return by_name
        reduce = REDUCERS.get((getattr(type(obj), "__module__", ""), type(obj).__name__))
        if reduce is not None and (reduced := reduce(obj)) is not None:
            return reduced
        return super().reducer_override(obj)


class FunctionPickler(ValuePickler):
    def reducer_override(self, obj: object) -> Any:
        # Cloudpickle leaves out file names, which suits a digest but spoils a task's traceback.
        if type(obj) is CodeType:
            with contextlib.suppress(ValueError):
                return marshal.loads, (marshal.dumps(obj),)
        return super().reducer_override(obj)


MakePickler = Callable[..., ValuePickler]


def dump_value(value: object, pickler: MakePickler = ValuePickler) -> Pickled:
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    handles = _dump(pickler(file, protocol=5, buffer_callback=buffers.append), value)
    if (code := sender.current) is not None:
        code.note_value()
    return file.getvalue(), [buffer.raw() for buffer in buffers], handles


def dump_function(function: object) -> Pickled:
    """Its buffers stay inside the pickle, so the arrays that it closes over are writable, as they were."""
    file = io.BytesIO()
    handles = _dump(FunctionPickler(file, protocol=5), function)
    if (code := sender.current) is not None:
        code.note_function()
    return file.getvalue(), [], handles


def _dump(pickler: ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
