"""Values that arrive as private copies, for code that expects a process pool and may write to them."""

import contextlib
import functools
import io
import mmap
import pickle
import sys
from collections.abc import Callable
from typing import Any, Self, TypeVar, cast
from weakref import WeakValueDictionary

from tenure import _native
from tenure._native import ObjectRef
from tenure._values import pickling, wrappers

T = TypeVar("T")

Reducer = Callable[[Any], Any]
"""Is shown the objects of a call, as `reducer_override` is. `None` leaves one to be pickled as usual."""

SMALL_BYTES = 64 << 10
"""A pickle of this size is cheap to keep, or to send with every call."""

_guarded: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""By `id`, the arrays that stand in for shared memory."""


class WritablePickler(pickling.FunctionPickler):
    """Pickle's protocol 5 keeps an array read-only. The older one that process pools use does not."""

    has_copied = False
    parts_frames = True

    def reducer_override(self, obj: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy is not None and type(obj) is numpy.ndarray and not obj.flags.writeable:
            self.has_copied = True
            return _same, (obj.copy(order="A"),)
        return wrappers.reduce(obj) or super().reducer_override(obj)


class GuardingPickler(WritablePickler):
    """A process pool's calls can fill in shared memory. Writes to a copy would be lost, so they raise."""

    has_guarded = False

    def reducer_override(self, obj: Any) -> Any:
        if writes_to_shared_memory(obj) or is_guarded(obj):
            self.has_guarded = True
            numpy = sys.modules["numpy"]
            return read_only, (numpy.array(obj) if isinstance(obj, numpy.memmap) else obj.copy(order="K"),)
        return super().reducer_override(obj)


class CallPickler(GuardingPickler):
    watches_torch = True

    def __init__(self, *args: Any, reducer: Reducer | None = None, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._reducer = reducer

    def reducer_override(self, obj: Any) -> Any:
        if self._reducer is not None and (reduced := self._reducer(obj)) is not None:
            return reduced
        if issubclass(type(obj), getattr(sys.modules.get("multiprocessing.managers"), "BaseProxy", ())):
            return _reduce_proxy(obj)
        return super().reducer_override(obj)


def _reduce_proxy(proxy: Any) -> Any:
    """A manager asks for its key, which a child of `multiprocessing` would have inherited."""
    match reduced := proxy.__reduce__():
        case make, (kind, token, serializer, dict(options)):
            return make, (kind, token, serializer, options | {"authkey": bytes(proxy._authkey)})
    return reduced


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


def is_guarded(value: Any) -> bool:
    is_array = bool(_guarded) and issubclass(type(value), sys.modules["numpy"].ndarray)
    return is_array and not value.flags.writeable and id(_owner_of(value)) in _guarded


def _owner_of(array: Any) -> Any:
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    return array


class Writable:
    """Is pickled as its value, whose buffers are copied out of shared memory when it is loaded.

    Equal values need not have equal digests in this form, so a task that returns one has `verify=False`.
    """

    def __init__(self, value: object, pickler: pickling.MakePickler = WritablePickler) -> None:
        self.parts = pickling.dump_value(value, pickler)

    @classmethod
    def of_parts(cls, parts: pickling.Pickled) -> Self:
        packed = cls.__new__(cls)
        packed.parts = parts
        return packed

    def detach_if_small(self, most_bytes: int = SMALL_BYTES) -> bool:
        """Copies its buffers, which until then are those of the value's own arrays."""
        data, buffers, handles = self.parts
        if len(data) + sum(map(len, buffers)) > most_bytes:
            return False
        self.parts = data, [memoryview(bytes(buffer)) for buffer in buffers], handles
        return True

    def __reduce__(self) -> tuple[Any, ...]:
        data, buffers, handles = self.parts
        return _load, (data, [pickle.PickleBuffer(buffer) for buffer in buffers], handles)


class Deferred(Writable):
    """Is pickled as a function that loads the value, so that its receiver can prepare for that first.

    The function can be called only once.
    """

    def __reduce__(self) -> tuple[Any, ...]:
        load, args = super().__reduce__()
        return functools.partial, (load, *args)


def writable(value: T) -> T:
    """The value itself, or a copy if any array inside it is read-only for no reason but being stored."""
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    pickler = GuardingPickler(file, protocol=5, buffer_callback=buffers.append)
    pickler.handles = {}
    pickler.dump(value)
    if not pickler.has_copied:
        return value
    return cast(T, _native.unpickle(file.getvalue(), [each.raw() for each in buffers], list(pickler.handles)))


def guarded(value: object) -> object:
    """The value itself, or if it has an array over shared memory, a form in which that arrives read-only."""
    return Writable(value, GuardingPickler) if has_shared_memory(value) else value


def has_shared_memory(value: object) -> bool:
    """Whether any array inside it is over shared memory, or stands in for that."""
    pickler = GuardingPickler(_Nowhere(), protocol=5, buffer_callback=lambda _: None)
    with contextlib.suppress(Exception):  # Whoever stores it will say why it cannot be pickled.
        pickling.dump(pickler, value)
    return pickler.has_guarded


class _Nowhere:
    def write(self, data: object) -> None:
        pass


def _same(value: T) -> T:
    return value


def _load(data: bytes, buffers: list[memoryview], handles: list[ObjectRef[Any]]) -> Any:
    # Loading may import a module that keeps a traceback, as Dask does, and with that this frame and its
    # callers'. They must not be left with views of shared memory, which would then never be freed.
    copies = [bytearray(buffer) for buffer in buffers]
    buffers.clear()
    return _native.unpickle(data, copies, handles)
