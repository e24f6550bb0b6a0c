"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a list that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import copyreg
import functools
import io
import marshal
import operator
import pickle
import random
import sys
import zlib
from collections.abc import Callable
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from tenure import _arguments, _changes, _classes, _globals, _ufuncs
from tenure._code import sender
from tenure._columns import REDUCERS
from tenure._native import ObjectRef, checksum, handle_at, unpickle
from tenure._watch import Watch

Pickled = tuple[bytes, list[memoryview], list[ObjectRef[Any]]]
"""The pickle, the buffers that were left out of it, and the handles that it mentions."""

GENERATOR_TYPES = {"Random", "RandomState", "MT19937"}

_CODE = (FunctionType, type, ModuleType, functools._lru_cache_wrapper)


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    handles: dict[ObjectRef[Any], int]
    dates_classes = True

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        if issubclass(type(obj), _CODE):
            is_class = issubclass(type(obj), type)
            reduced = _classes.reduce(obj, self.dates_classes) if is_class else super().reducer_override(obj)
            if _changes.reach is not None:
                _changes.reach.note(obj, is_by_value=reduced is not NotImplemented)
            if type(self) is ValuePickler and type(obj) is FunctionType and _globals.is_of_the_script(obj):
                return reduced if reduced is NotImplemented else _arguments.reduce(reduced)
            return reduced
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

    def __init__(self, watch: Watch, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._watch = watch
        self._homes: dict[int, str | None] = {}

    def reducer_override(self, obj: object) -> Any:
        reduced = super().reducer_override(obj)
        if reduced is not NotImplemented and isinstance(obj, type) and len(reduced) > 2:
            self._watch.add_class(obj)
        if type(obj) is not FunctionType or reduced is NotImplemented:
            return reduced
        self._watch.add_function(obj)
        home = self._homes[id(obj.__globals__)] = self._homes.get(id(obj.__globals__)) or _globals.home_of(
            obj
        )
        make, arguments, state, *_ = reduced
        if home is not None:
            return _globals.make_function, (home, *arguments), state, None, None, _globals.set_function_state
        if (imported := _globals.imported_by(obj)) or _globals.is_of_the_script(obj):
            return make, arguments, (state, imported), None, None, _globals.set_state_of_copy
        return reduced


MakePickler = Callable[..., ValuePickler]


def dump_value(value: object, pickler: MakePickler = ValuePickler) -> Pickled:
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    handles = _dump(pickler(file, protocol=5, buffer_callback=buffers.append), value)
    if (code := sender.current) is not None:
        code.note_value()
    return file.getvalue(), [buffer.raw() for buffer in buffers], handles


def measure(value: object) -> tuple[int, object]:
    """The size of its pickle, and a checksum."""
    data, buffers, handles = dump_value(value, FunctionPickler)
    checksums = checksum(data), *map(zlib.crc32, buffers), *(handle.hex() for handle in handles)
    return len(data) + sum(map(len, buffers)), checksums


def freeze(value: object) -> tuple[bytes, list[ObjectRef[Any]]]:
    file = io.BytesIO()
    handles = _dump(FunctionPickler(file, protocol=5), value)
    return file.getvalue(), handles


class Sending:
    """A task's function on its way. Pickling it fills in the rest."""

    def __init__(self, function: object) -> None:
        self.function = function
        self.watch = Watch()
        self.changes: _changes.Changes | None = None
        self.has_changes = not str(getattr(function, "__module__", "")).startswith("tenure.")
        """False for the function of a pool, which has its own rules for what its workers inherit."""

    def has_all_changes(self) -> bool:
        """It is asked again once a call's arguments are pickled, since their code may reach further."""
        is_explored = _changes.reach is None or _changes.reach.is_explored()
        return (is_explored and self.changes is _changes.current) or not self.has_changes


class _Loads:
    """Is loaded as what the function returns."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self._reduced = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced


def dump_function(sending: object) -> Pickled:
    """Its buffers stay inside the pickle, so the arrays that it closes over are writable, as they were."""
    if not isinstance(sending, Sending):
        return _dump_for_task(sending, Watch())
    pickled = _dump_for_task(sending.function, sending.watch)  # First, since that shows what it can reach.
    sending.watch.add_value(sending.function)
    sending.watch.start()
    if sending.has_changes:
        if _changes.reach is not None:
            _changes.reach.update(is_thorough=True)
        sending.changes = _changes.current
    if sending.changes is None:
        return pickled
    steps = _Loads(_enter_group, *sending.changes), sending.function
    return _dump_for_task(_Loads(operator.getitem, steps, 1), Watch())


def _enter_group(*fields: Any) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    if _changes.current is None:
        changes = _changes.Changes(*fields)
        _globals.make_changes(unpickle(changes.data, None, changes.handles))
        _changes.current = changes


def _dump_for_task(function: object, watch: Watch) -> Pickled:
    file = io.BytesIO()
    handles = _dump(_TaskPickler(watch, file, protocol=5), function)
    if (code := sender.current) is not None:
        code.note_function()
    return file.getvalue(), [], handles


def _dump(pickler: ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
