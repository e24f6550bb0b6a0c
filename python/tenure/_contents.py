"""A checksum of all that a value's pickle would contain, to tell whether it has been changed in place.

Python reports no writes, so this reads the whole value. It means nothing in another process.
"""

import contextlib
import pickle
import sys
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

from tenure._native import ObjectRef, hash_pieces
from tenure._summaries import is_global_generator, reduce_without_caches

_CODE = type, FunctionType, ModuleType, CodeType
_WITHOUT_STATE = {"_abc", "dataclasses", "logging", "tenure", "typing"}
"""The packages whose objects are pickled by name, or are watched as code."""


def may_change(value: Any) -> bool:
    """An object that is hashed by its value does not, and neither does a function of any kind."""
    kind = type(value)
    if kind is BuiltinFunctionType:
        return value.__self__ is not None and may_change(value.__self__)
    if issubclass(kind, _CODE) or kind is object or value is None or hasattr(kind, "__get__"):
        return False
    if kind.__module__ == "builtins" and kind.__hash__ not in (None, object.__hash__):
        return False
    is_code = kind.__name__ == "ufunc" or str(kind.__module__).partition(".")[0] in _WITHOUT_STATE
    is_constant = kind.__hash__ not in (None, object.__hash__) and _is_pythons_or_numpys(kind)
    return not (is_code or is_constant or is_global_generator(value) or _is_read_only(value))


def _is_pythons_or_numpys(kind: type) -> bool:
    package = str(kind.__module__).partition(".")[0]
    return package in sys.stdlib_module_names or package in ("numpy", "pandas")


def _is_read_only(value: Any) -> bool:
    """Such as a view of the store. An array's own flag is not enough, since another view may be writable."""
    if type(value).__name__ not in ("ndarray", "memmap"):
        return False
    while type(value).__name__ in ("ndarray", "memmap"):
        value = value.base
    with contextlib.suppress(Exception), memoryview(value) as view:
        return view.readonly
    return False


class Contents:
    def __init__(self) -> None:
        self._kept: dict[int, object] = {}
        """What has been taken by its `id`, which no other object may get."""

    def checksum(self, value: object) -> object:
        sink = _Sink()
        pickler, level = _Pickler(sink, self._kept), [value]
        try:
            while level:  # Breadth first, since a long chain of objects would overflow the stack.
                pickler.dump(level)
                level, pickler.parts = pickler.parts, []
        except Exception:  # Another thread is changing it.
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
