"""Values that arrive as private copies, for code that expects a process pool and may write to them."""

import contextlib
import functools
import io
import pickle
import sys
from collections.abc import Callable
from typing import Any, Self, TypeVar, cast

from tenure import _native
from tenure._native import ObjectRef
from tenure._values import derived, outlines, pickling, shared_memory

T = TypeVar("T")

Reducer = Callable[[Any], Any]
"""Is shown the objects of a call, as `reducer_override` is. `None` leaves one to be pickled as usual."""

SMALL_BYTES = 64 << 10
"""A pickle of this size is cheap to keep, or to send with every call."""


class WritablePickler(pickling.FunctionPickler):
    """Pickle's protocol 5 keeps an array read-only. The older one that process pools use does not."""

    has_copied = False
    parts_frames = True

    def reducer_override(self, obj: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy is not None and type(obj) is numpy.ndarray and not obj.flags.writeable:
            self.has_copied = True
            return _same, (obj.copy(order="A"),)
        return super().reducer_override(obj)


class GuardingPickler(WritablePickler):
    """A process pool's calls can fill in shared memory. Writes to a copy would be lost, so they raise."""

    has_guarded = False

    def reducer_override(self, obj: Any) -> Any:
        if shared_memory.needs_guard(obj):
            self.has_guarded = True
            numpy = sys.modules["numpy"]
            copy = numpy.array(obj) if isinstance(obj, numpy.memmap) else obj.copy(order="K")
            if derived.base_of(type(copy)) is numpy.ndarray:
                derived.set_attributes(copy, derived.attributes_of(obj))
            return shared_memory.read_only, (copy,)
        return super().reducer_override(obj)


class CallPickler(GuardingPickler):
    watches_torch = True

    def __init__(self, *args: Any, reducer: Reducer | None = None, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._reducer = reducer

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self.slices and obj.flags.writeable:
            return self.slices[id(obj)]
        if self._reducer is not None and (reduced := self._reducer(obj)) is not None:
            if self.arrays is not None and type(obj).__name__ == "ndarray":
                self.arrays.append(obj)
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


class Writable:
    """Is pickled as its value, whose buffers are copied out of shared memory when it is loaded.

    Equal values need not have equal digests in this form, so a task that returns one has `verify=False`.
    """

    def __init__(self, value: object, pickler: pickling.MakePickler = WritablePickler) -> None:
        self.parts = outlines.dump_built_in(value) or pickling.dump_value(value, pickler)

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

    def plainest(self) -> Self | bytes:
        """Its bare pickle, if it has nothing else. See `loader`."""
        data, buffers, handles = self.parts
        return self if buffers or handles else data


def loader(deferred: Callable[[], T] | bytes) -> Callable[[], T]:
    return functools.partial(_load, deferred, [], []) if isinstance(deferred, bytes) else deferred


def writable(value: T) -> T:
    """The value itself, or a copy if any array inside it is read-only for no reason but being stored."""
    if _native.pickle_built_in(value) is not None:
        return value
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
    if _native.pickle_built_in(value) is not None:
        return False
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
