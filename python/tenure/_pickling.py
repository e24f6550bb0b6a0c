"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a table that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import io
import pickle
from typing import Any

import cloudpickle

from tenure._native import ObjectRef, handle_at


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: dict[ObjectRef[Any], int]

    def reducer_override(self, obj: object) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        return super().reducer_override(obj)


def dumps(value: object, out_of_band: bool) -> tuple[bytes, list[memoryview], list[ObjectRef[Any]]]:
    """The pickle, the buffers that were left out of it, and the table of handles."""
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    pickler = _Pickler(file, protocol=5, buffer_callback=buffers.append if out_of_band else None)
    pickler.handles = {}
    pickler.dump(value)
    return file.getvalue(), [buffer.raw() for buffer in buffers], list(pickler.handles)
