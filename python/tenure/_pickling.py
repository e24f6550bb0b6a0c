"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a list that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import copyreg
import functools
import io
import marshal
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
        if type(obj).__name__ == "_MISSING_TYPE" and type(obj).__module__ == "dataclasses":
            return getattr, (
                sys.modules["dataclasses"],
                "MISSING",
            )  # A copy would pass for a field's default.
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
        self.has_script = False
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
            arguments = (home, _classes.running is not None, *arguments)
            return _globals.make_function, arguments, state, None, None, _globals.set_function_state
        if _globals.is_of_the_script(obj):
            self.has_script = True
            return make, arguments, state, None, None, _globals.set_state_of_copy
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
        self.unreached: set[str] = set()
        """The modules whose objects it has copies of, since no task's code could reach them."""
        self.has_changes = not str(getattr(function, "__module__", "")).startswith("tenure.")
        """False for the function of a pool, which has its own rules for what its workers inherit."""

    def has_all_changes(self) -> bool:
        """It is asked again once a call's arguments are pickled, since their code may reach further."""
        if (reach := _changes.reach) is None or not self.has_changes:
            return True
        if self.unreached and any(map(reach.is_reached, self.unreached)):
            return False
        return reach.is_explored() and self.changes is _changes.current


class _Loads:
    """Is loaded as what the function returns."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self.function, self.args = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.args


def dump_function(sending: object) -> Pickled:
    """Its buffers stay inside the pickle, so the arrays that it closes over are writable, as they were."""
    if not isinstance(sending, Sending):
        sending = Sending(sending)
        sending.has_changes = False
    pickler = _TaskPickler(sending.watch, file := io.BytesIO(), protocol=5)
    handles = _dump(pickler, sending.function)
    sending.watch.add_value(sending.function)
    sending.watch.start()
    # Only that first pickle shows what the function can reach.
    if sending.has_changes and (steps := _first_steps(sending, pickler)):
        handles = _dump_after(steps, sending.function, file := io.BytesIO())
    if (code := sender.current) is not None:
        code.note_function()
    return file.getvalue(), [], handles


def _first_steps(sending: Sending, pickler: _TaskPickler) -> list[object]:
    """What a worker must load before the function."""
    steps: list[object] = []
    if (reach := _changes.reach) is not None:
        reach.update(is_thorough=True)
    if (changes := _changes.current) is not None:
        steps.append(_Loads(_enter_group, *changes))
    sending.changes = changes
    steps += [] if reach is None else reach.subclasses()
    pickled = pickler.memo.copy() if pickler.has_script and _classes.modules_of_the_job() else {}
    for key, variables in _globals.objects_of_modules(pickled).items() if pickled else ():
        if reach is None or any(reach.is_reached(it.module) for it in variables):
            steps.append(_Loads(_globals.unite, pickled[key][1], variables[0]))
        else:
            sending.unreached.update(it.module for it in variables)
    return steps


def _dump_after(steps: list[object], function: object, file: io.BytesIO) -> list[ObjectRef[Any]]:
    """Writes one pickle, which loads and discards each step, and then loads the function."""
    pickler = _TaskPickler(Watch(), file, protocol=5)
    pickler.handles = {}
    for step in steps:
        pickler.dump(step)
        file.seek(-len(pickle.STOP), io.SEEK_CUR)
        file.write(pickle.POP)
    # Wherever the function has one of these objects, it is to get what `unite` has returned.
    memo = pickler.memo.copy()
    for step in steps:
        if type(step) is _Loads and step.function is _globals.unite:
            memo[id(step.args[0])] = memo[id(step)][0], step.args[0]
    pickler.memo = memo
    pickler.dump(function)
    return list(pickler.handles)


def _enter_group(*fields: Any) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    if _changes.current is None:
        changes = _changes.Changes(*fields)
        _globals.make_changes(unpickle(changes.data, None, changes.handles))
        _changes.current = changes


def _dump(pickler: ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
