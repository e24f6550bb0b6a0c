"""All that a value leads to in this process, including what its pickle would leave behind.

A pickle has only the name of a function, and nothing of a lock or a socket. Such an object is *opaque*. What
is behind it is not moved between workers, so `_checkpoints` must notice when a call changes or shares that.
No kind of state is listed here: the collector says what an object refers to, and its memory has the rest.
"""

import abc
import contextlib
import ctypes
import functools
import gc
import io
import sys
import weakref
import zlib
from collections.abc import Container, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType, TracebackType
from typing import Any, NamedTuple

from tenure import _modules, _native, _pickling, _script, _script_copy, _summaries, _unpicklable, _wrappers

_CODE = (FunctionType, type, _wrappers.Cached)
_OF_THE_INTERPRETER = (
    ModuleType,
    CodeType,
    FrameType,
    TracebackType,
    weakref.ref,
    type(vars(abc.ABC)["_abc_impl"]),
)
"""They lead to the whole process, or are the cache of `isinstance`."""

Objects = dict[int, object]
"""By `id`."""

_Reductions = dict[int, tuple[object, Any]]
"""By `id`, each object and what it was reduced to."""


class Survey(NamedTuple):
    """It refers to no object, since a call may count on a file being closed as soon as it is dropped."""

    mark: object
    """Changes when the value does, apart from what is behind its opaque objects."""
    can_be_pickled: bool = True
    size_bytes: int = 0


def of(value: object, opaque: Objects, reductions: _Reductions | None = None) -> Survey:
    """Adds the value's opaque objects to `opaque`."""
    pickler = _Pickler(reductions)
    try:
        handles = _pickling.dump(pickler, value)
    except Exception:  # It is nested too deeply, or a thread is changing it.
        return Survey((id(value), _summaries.summary_of(value, _modules.records)), can_be_pickled=False)
    opaque |= pickler.opaque
    sums = [zlib.crc32(each.raw()) for each in pickler.buffers]
    mark = _native.checksum(pickler.file.getvalue()), sums, [each.hex() for each in handles]
    is_code = all(issubclass(type(it), _CODE + _OF_THE_INTERPRETER) for it in pickler.opaque.values())
    return Survey(mark, is_code, pickler.file.tell() + sum(each.raw().nbytes for each in pickler.buffers))


def behind(opaque: Objects, left_out: Container[int]) -> Iterator[tuple[object, list[object], object]]:
    """Each opaque object that these lead to, with what it hides and a mark of that."""
    waiting, seen = dict(opaque), Objects()
    # An object's `__reduce__` may make a new closure over it each time, and then the walk would never end.
    reductions = _Reductions()
    while waiting:
        key, obj = waiting.popitem()
        if key not in seen and key not in left_out:
            seen[key] = obj
            if hidden := _hidden_in(obj):
                yield obj, hidden, of(hidden, waiting, reductions).mark


def _hidden_in(obj: Any) -> list[object]:
    """What is directly behind an opaque object. Variables are left out, since they are followed by name."""
    kind = type(obj)
    if kind is FunctionType:
        if obj.__globals__.get("__name__") not in _modules.records and not _is_the_scripts(obj):
            return [vars(obj)["__wrapped__"]] if "__wrapped__" in vars(obj) else []
        if _script_copy.current.is_holder(obj):
            return []
        cells = [it for it in obj.__closure__ or () if not _script_copy.current.is_holder(it)]
        return list(filter(None, [*map(gc.get_referents, cells), obj.__defaults__, obj.__kwdefaults__]))
    if issubclass(kind, type):
        attributes = vars(type)["__dict__"].__get__(obj)
        is_jobs = attributes.get("__module__") in _modules.records
        return [it for it in attributes.values() if type(it) is FunctionType] if is_jobs else []
    if kind is _wrappers.Cached:
        return gc.get_referents(obj) if is_jobs_cache(obj) else []
    if issubclass(kind, _OF_THE_INTERPRETER):
        return []
    if _unpicklable.is_known(obj):
        return [_unpicklable.mark_of(obj)]
    return [*gc.get_referents(obj), _memory_of(obj)]


class Parts:
    """The objects in a value's pickle, and the arrays of which those are views."""

    def __init__(self, value: object) -> None:
        pickler = _Pickler()
        with contextlib.suppress(Exception):  # Then it cannot be moved either.
            _pickling.dump(pickler, value)
        self.opaque, self._named = pickler.opaque, pickler.named
        self._all = pickler.memo.copy() | {id(it): (None, it) for it in pickler.bases}

    def include_any(self, ids: set[int]) -> bool:
        return not self._all.keys().isdisjoint(ids)

    @functools.cached_property
    def with_identity(self) -> set[int]:
        """The ids of those for which it matters if another value has them too."""
        found = {
            key
            for key, (_, it) in self._all.items()
            if type(it) in (dict, list) or (type(it) is not str and _script._has_identity(it))
        }
        return found - self.opaque.keys() - self._named


def base_of(obj: Any) -> Any:
    """The array of which it is a view, or `None`."""
    array: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    return obj.base if issubclass(type(obj), array) and issubclass(type(obj.base), array) else None


def is_jobs_cache(obj: object) -> bool:
    return type(obj) is _wrappers.Cached and vars(obj).get("__module__") in ("__main__", *_modules.records)


def _is_the_scripts(function: FunctionType) -> bool:
    return function.__globals__.get("__name__") == "__main__"


def _memory_of(obj: object) -> bytes:
    """Its fields, without the reference count, the class and the list of weak references."""
    kind, word = type(obj), ctypes.sizeof(ctypes.c_void_p)
    memory = bytearray(ctypes.string_at(id(obj), kind.__basicsize__))
    for offset in (kind.__weakrefoffset__, kind.__dictoffset__):
        if offset > 0:
            memory[offset : offset + word] = bytes(word)
    return bytes(memory[object.__basicsize__ :])


class _Pickler(_script_copy.FingerprintPickler):
    def __init__(self, reductions: _Reductions | None = None) -> None:
        self.file, self.buffers, self._reductions = io.BytesIO(), list[Any](), reductions
        super().__init__((), self.file, protocol=5, buffer_callback=self.buffers.append)
        self.opaque: Objects = {}
        self.named: set[int] = set()
        """The objects that are pickled as names, and so are the same ones in any value."""
        self.bases: list[object] = []

    def reducer_override(self, obj: Any) -> Any:
        if obj is id:
            return NotImplemented
        if (base := base_of(obj)) is not None:
            self.bases.append(base)
        if not issubclass(type(obj), _CODE + _OF_THE_INTERPRETER):
            with contextlib.suppress(Exception):
                return (
                    self._reduce(obj)
                    if self._reductions is None
                    else self._reduce_once(obj, self._reductions)
                )
        self.opaque[id(obj)] = obj
        return id, (id(obj),)

    def _reduce_once(self, obj: Any, known: _Reductions) -> Any:
        """The fourth and fifth parts are iterators over its items, which a pickle uses up."""
        if id(obj) not in known:
            parts = enumerate(self._reduce(obj))
            known[id(obj)] = obj, [list(it) if at in (3, 4) and it is not None else it for at, it in parts]
        parts = enumerate(known[id(obj)][1])
        return tuple(iter(it) if at in (3, 4) and it is not None else it for at, it in parts)

    def _reduce(self, obj: Any) -> Any:
        if (reduced := super().reducer_override(obj)) is NotImplemented:
            reduce = self.dispatch_table.get(type(obj))
            reduced = reduce(obj) if reduce else obj.__reduce_ex__(5)
        if isinstance(reduced, str) or reduced[0] is getattr:
            self.named.add(id(obj))
        return (id, (id(obj),)) if isinstance(reduced, str) else reduced
