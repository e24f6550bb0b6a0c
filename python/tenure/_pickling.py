"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a list that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import copyreg
import io
import marshal
import pickle
import random
import sys
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

import cloudpickle

from tenure import _classes, _globals, _ufuncs
from tenure._code import sender
from tenure._columns import REDUCERS
from tenure._native import ObjectRef, handle_at

Pickled = tuple[bytes, list[memoryview], list[ObjectRef[Any]]]
"""The pickle, the buffers that were left out of it, and the handles that it mentions."""

GENERATOR_TYPES = {"Random", "RandomState", "MT19937"}


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: dict[ObjectRef[Any], int]
    dates_classes = True

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        if issubclass(type(obj), type):
            return _classes.reduce(obj, self.dates_classes)
        if issubclass(type(obj), BaseException):
            return _reduce_exception(obj)
        if type(obj).__name__ in GENERATOR_TYPES and (shared := _reduce_global_generator(obj)) is not None:
            return shared
        if type(obj).__name__ == "ufunc" and (by_name := _ufuncs.reduce(obj)) is not None:
            return by_name
        reduce = REDUCERS.get((getattr(type(obj), "__module__", ""), type(obj).__name__))
        if reduce is not None and (reduced := reduce(obj)) is not None:
            return reduced
        return super().reducer_override(obj)


def _reduce_exception(error: BaseException) -> Any:
    """Importing Dask registers tblib's reducer for every exception, and with it some lose their fields."""
    registered = copyreg.dispatch_table.get(type(error))
    if getattr(registered, "__module__", None) == "tblib.pickling_support":
        return error.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return NotImplemented


def _reduce_global_generator(generator: object) -> Any:
    """A library's global random generator belongs to the process, so the reader gets its own.

    Names such as `random.gauss` and `scipy.stats.norm` refer to it. A copy would ignore the reader's seed.
    """
    numpy = sys.modules.get("numpy.random.mtrand")
    of_numpy = getattr(numpy, "_rand", None)
    for holder, name in ((random, "_inst"), (numpy, "_rand"), (of_numpy, "_bit_generator")):
        if generator is getattr(holder, name, None):
            return getattr, (holder, name)
    return None


class FunctionPickler(ValuePickler):
    dates_classes = False  # Equal functions have equal pickles, which are stored once.

    def reducer_override(self, obj: object) -> Any:
        # Cloudpickle leaves out file names, which suits a digest but spoils a task's traceback.
        if type(obj) is CodeType:
            with contextlib.suppress(ValueError):
                return marshal.loads, (marshal.dumps(obj),)
        return super().reducer_override(obj)


class _TaskPickler(FunctionPickler):
    """For the function of a task, which shares the globals of the worker's modules."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._homes: dict[int, str | None] = {}

    def reducer_override(self, obj: object) -> Any:
        reduced = super().reducer_override(obj)
        if type(obj) is not FunctionType or reduced is NotImplemented:
            return reduced
        home = self._homes[id(obj.__globals__)] = self._homes.get(id(obj.__globals__)) or _globals.home_of(
            obj
        )
        if home is None:
            return reduced
        _, arguments, state, *_ = reduced
        return _globals.make_function, (home, *arguments), state, None, None, _globals.set_function_state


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
    handles = _dump(_TaskPickler(file, protocol=5), function)
    if (code := sender.current) is not None:
        code.note_function()
    return file.getvalue(), [], handles


def _dump(pickler: ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
