"""Tells whether a large value, or an object of a library's, has been changed in place.

Python reports no writes, so each look reads the whole value, unless it is in read-only memory.
"""

import contextlib
import enum
import functools
import gc
import pickle
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from itertools import chain, compress
from operator import is_not
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MappingProxyType,
    MethodType,
    ModuleType,
    NoneType,
)
from typing import Any, Literal

from tenure import _classes
from tenure._native import ObjectRef, hash_pieces
from tenure._summaries import is_global_generator, reduce_without_caches

_CODE = type, FunctionType, ModuleType, CodeType
_CONTAINERS = {Counter, OrderedDict, defaultdict, deque, dict, list, set}
_PICKLING = {"__getstate__", "__reduce__", "__reduce_ex__"}
_WITHOUT_STATE = {"_abc", "dataclasses", "logging", "tenure", "typing"}
"""The packages whose objects are pickled by name, or are watched as code."""


class Snapshot:
    """Containers and the job's instances are compared part by part, by identity. The rest has a checksum."""

    def __init__(self, values: list[object], checksum: Callable[[list[object]], object]) -> None:
        self._containers: list[Any] = []
        self._others: list[object] = []
        self._find(values)
        self._sized = [it for it in self._containers if type(it) in _CONTAINERS]
        self._dicts = [it for it in self._sized if isinstance(it, dict)]
        self._parts, self._lengths = self._parts_now(), list(map(len, self._sized))
        self._checksum_now = functools.partial(checksum, self._others)
        self._checksum = self._checksum_now() if self._others else None

    def is_empty(self) -> bool:
        return not self._containers and not self._others

    def has_other_parts(self) -> bool:
        if list(map(len, self._sized)) != self._lengths:
            return True
        parts = self._parts_now()
        return len(parts) != len(self._parts) or any(map(is_not, parts, self._parts))

    def has_changed(self) -> bool:
        return self.has_other_parts() or (bool(self._others) and self._checksum_now() != self._checksum)

    def _parts_now(self) -> list[object]:
        """The collector leaves out a dict's keys if they are strings."""
        parts = gc.get_referents(*self._containers)
        parts += chain.from_iterable(self._dicts)
        return parts

    def _find(self, level: list[Any]) -> None:
        seen: dict[int, object] = {}
        while level:
            kinds = {it: _treatment_of(it) for it in set(map(type, level))}
            wanted = compress(level, map(kinds.get, map(type, level)))
            new = {id(it): it for it in wanted if id(it) not in seen}
            seen |= new
            opened = [it for it in new.values() if kinds[type(it)] == "open"]
            self._others += (it for it in new.values() if kinds[type(it)] == "read" and _may_change(it))
            self._containers += (it for it in opened if type(it) not in (tuple, frozenset))
            level = gc.get_referents(*opened)


def _treatment_of(kind: type) -> Literal["open", "read"] | None:
    """`None` for code, and for constants such as dates, which are known by being hashed by their value."""
    package = str(kind.__module__).partition(".")[0]
    if kind in _CONTAINERS or kind in (tuple, frozenset) or _is_all_attributes(kind):
        return "open"
    if kind in (BuiltinFunctionType, MethodType) or issubclass(kind, tuple):
        return "read"
    if issubclass(kind, (*_CODE, NoneType, enum.Enum)) or kind is object or kind.__name__ == "ufunc":
        return None
    is_known = package in sys.stdlib_module_names or package in ("numpy", "pandas")
    is_constant = kind.__hash__ not in (None, object.__hash__) or hasattr(kind, "__get__")
    return None if package in _WITHOUT_STATE or (is_known and is_constant) else "read"


def _is_all_attributes(kind: type) -> bool:
    """Whether it is the job's own class, and leaves its pickling to Python."""
    bases = [it for it in kind.__mro__[:-1] if it is not tuple and it.__module__ not in ("abc", "typing")]
    is_jobs = all(it.__module__ == "__main__" or _classes.is_of_the_job(str(it.__module__)) for it in bases)
    return bool(bases) and is_jobs and all(_PICKLING.isdisjoint(vars(it)) for it in bases)


def _may_change(value: Any) -> bool:
    if type(value) in (BuiltinFunctionType, MethodType):
        return _treatment_of(type(value.__self__)) is not None and _may_change(value.__self__)
    return not is_global_generator(value) and not _is_read_only(value)


def _is_read_only(value: Any) -> bool:
    """Such as a view of the store. An array's own flag is not enough, since another view may be writable."""
    if type(value).__name__ not in ("ndarray", "memmap"):
        return False
    while type(value).__name__ in ("ndarray", "memmap"):
        value = value.base
    with contextlib.suppress(Exception), memoryview(value) as view:
        return view.readonly
    return False


def checksum_of(values: list[object], kept: dict[int, object]) -> object:
    """Of all that their pickle would contain. Code counts by its `id`, so `kept` keeps it alive."""
    sink = _Sink()
    pickler, level = _Pickler(sink, kept), values
    try:
        while level:  # Breadth first, since a long chain of objects would overflow the stack.
            pickler.dump(level)
            level, pickler.parts = pickler.parts, []
    except Exception:  # Another thread is changing one.
        return object()
    return sink.checksum


class _Sink:
    checksum = 0

    def write(self, data: Any) -> None:
        self.checksum = hash((self.checksum, hash_pieces([pickle.PickleBuffer(data).raw()])))


class _Pickler(pickle.Pickler):
    """Pickles built-in data as usual, and collects the parts of everything else. Nothing loads its output."""

    def __init__(self, sink: _Sink, kept: dict[int, object]) -> None:
        super().__init__(sink, protocol=5)
        self._kept = kept
        self.parts: list[object] = []

    def reducer_override(self, obj: Any) -> Any:
        if obj is tuple:
            return NotImplemented
        try:
            self.parts.append(self._parts_of(obj))
        except Exception:  # Only cloudpickle knows how.
            self.parts.append(id(type(obj)))
        return tuple, ()

    def _parts_of(self, obj: Any) -> object:
        kind = type(obj)
        if kind is ObjectRef:
            return obj.hex()
        if kind is BuiltinFunctionType:
            return obj.__name__, obj.__self__
        if issubclass(kind, _CODE) or kind.__module__ == "tenure._remote" or is_global_generator(obj):
            self._kept[id(obj)] = obj
            return id(obj)
        if kind.__name__ in ("ndarray", "memmap") and kind.__module__ == "numpy":
            return _parts_of_array(obj)
        if kind in (MappingProxyType, memoryview):
            return obj.copy() if kind is MappingProxyType else obj.tobytes()
        if isinstance(reduced := reduce_without_caches(obj), str):
            return reduced
        return kind, reduced[1:3], [list(items) for items in reduced[3:5] if items is not None]


def _parts_of_array(array: Any) -> object:
    layout = array.shape, array.dtype.str, array.dtype.names
    if _is_read_only(array):
        return layout, array.strides, array.ctypes.data
    if array.dtype.hasobject:
        return layout, array.tolist()
    return layout, hash_pieces([array.ravel("K").view("u1")])
