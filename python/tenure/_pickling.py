"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a table that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import io
import marshal
import pickle
from types import CodeType
from typing import Any

import cloudpickle

from tenure._native import ObjectRef, handle_at

Pickled = tuple[bytes, list[memoryview], list[ObjectRef[Any]]]
"""The pickle, the buffers that were left out of it, and the table of handles."""


class _ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: dict[ObjectRef[Any], int]

    def reducer_override(self, obj: object) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        return super().reducer_override(obj)


class _FunctionPickler(_ValuePickler):
    def reducer_override(self, obj: object) -> Any:
        # Cloudpickle leaves out file names, which suits a digest but spoils a task's traceback.
        if type(obj) is CodeType:
            with contextlib.suppress(ValueError):
                return marshal.loads, (marshal.dumps(obj),)
        return super().reducer_override(obj)


def dump_value(value: object) -> Pickled:
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    handles = _dump(_ValuePickler(file, protocol=5, buffer_callback=buffers.append), value)
    return file.getvalue(), [buffer.raw() for buffer in buffers], handles


def dump_function(function: object) -> Pickled:
    """Its buffers stay inside the pickle, so the arrays that it closes over are writable, as they were."""
    file = io.BytesIO()
    handles = _dump(_FunctionPickler(file, protocol=5), function)
    return file.getvalue(), [], handles


def _dump(pickler: _ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
