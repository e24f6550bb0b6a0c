"""The watch over what a pickle would contain, for the script's functions and variables.

What `watch` does not take apart gets a checksum, through the reducers that really send it. Where that
fails, the value counts as changed, so the caller pickles it again and sees the error.
"""

import collections
import contextlib
import copyreg
import dataclasses
import enum
import io
import pickle
import sys
import weakref
from types import CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._native import Buffer, ObjectRef, hash_pieces
from tenure._script_globals import function_attributes, quoted
from tenure._script_globals.watch import Watch, is_code, own_bases
from tenure._state import references
from tenure._values import wrappers
from tenure._values.checksums import Sink, cells_of, without_caches
from tenure._values.mapped_files import check_readable
from tenure._values.pickling import FunctionPickler

_DEEPEST = 10_000
_PICKLING = {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__"}
_OF_A_DICT = {"__iter__", "items", "keys"}
_PLAIN_PICKLING = [
    vars(collections.namedtuple("Row", ()))["__getnewargs__"].__code__,
    vars(dataclasses)["_dataclass_getstate"].__code__,
]
"""These only list an instance's items or slots."""


class PickleWatch(Watch):
    def __init__(self, follows_code: bool) -> None:
        """With `follows_code`, it searches the functions, classes and modules that are pickled by value."""
        super().__init__()
        self._follows_code = follows_code
        self._reader = _Reader()

    def begin(self, *values: object) -> None:
        """Call it before the values are pickled, or a change in between would never be sent."""
        reader, seen, checksums = self._reader, dict[int, object](), list[tuple[list[object], object]]()
        self._found += values
        try:
            self._search(seen)
            while self._others:  # They may lead to code, and that to more of them.
                others, self._others = self._others, []
                checksums.append((others, reader.checksum_of(others, self._found)))
                self._search(seen)
        except Exception:
            return self.spend()
        finally:
            del self._reader  # It refers to values, which `spend` must let go.
        groups = [others for others, _ in checksums]
        if groups:
            self._checksum = lambda: reader.checksums_of(groups), [it for _, it in checksums]

    def _is_plain(self, kind: type) -> bool:
        names = _PICKLING | _OF_A_DICT if issubclass(kind, dict) else _PICKLING
        hooks = (vars(it)[name] for it in own_bases(kind) for name in names & vars(it).keys())
        has_hooks = any(getattr(it, "__code__", None) not in _PLAIN_PICKLING for it in hooks)
        return super()._is_plain(kind) and not has_hooks and kind not in FunctionPickler.dispatch_table

    def _add_code(self, values: list[Any]) -> None:
        for code in values if self._follows_code else ():
            if type(code).__module__ == "tenure._api.remote":
                self._add_attributes([code], ["function"])
            elif _is_sent_by_name(code):
                continue
            elif issubclass(type(code), ModuleType):
                self.add_length(vars(code))
                self.add_variables(vars(code), vars(code).keys() - {"__builtins__"})
            elif type(code) is not FunctionType:
                self._add_class(code)
            elif wrappers.is_wrapper(code):
                self.add_registry(code)
                self.add_length(vars(code))
                self.add_variables(vars(code), ["__wrapped__", *wrappers.attributes_of(code)])
            else:
                quoted.note(code)
                if references.module_of(code) is None:  # A module's globals are compared, and not sent.
                    self.add_variables(code.__globals__, cloudpickle._extract_code_globals(code.__code__))
                self.add_function(code, function_attributes.to_watch(code))

    def _add_class(self, cls: type) -> None:
        if cls.__flags__ & copyreg._HEAPTYPE:  # type: ignore[attr-defined]
            self.add_class(cls)
        if issubclass(cls, enum.Enum):
            self._add_attributes(list(cls.__members__.values()), ["__dict__"])

    def _add_others(self, values: list[Any]) -> None:
        """The attributes that a `__getstate__` passes on are taken apart, which is much quicker."""
        super()._add_others(values)
        if not super()._is_plain(type(values[0])) or not type(values[0]).__dictoffset__:
            return
        for value in values:
            before, reduced = vars(value).copy(), self._reader.reduce(value)
            if type(reduced) is tuple and len(reduced) > 2 and type(state := reduced[2]) is dict:
                sent = {key: it for key, it in before.items() if it is state.get(key) is vars(value).get(key)}
                self.add_variables(vars(value), sent)
                self._reader.pass_over([it for it in sent.values() if type(it) in (dict, list, set)])


def _is_sent_by_name(code: Any) -> bool:
    is_task = type(code) is FunctionType and references.place_of_decorated(code) is not None
    return is_task or cloudpickle._should_pickle_by_reference(code)


class _Reader:
    """Takes checksums of pickles. It keeps a reference to each object that counts by its `id`."""

    def __init__(self) -> None:
        self._pickler = FunctionPickler(io.BytesIO(), protocol=5)
        self._code: dict[int, object] = {}
        self._views = weakref.WeakValueDictionary[int, Any]()
        self._watched: dict[int, tuple[int, object]] = {}
        self._memos: list[dict[int, tuple[int, object]]] = []

    def pass_over(self, values: list[object]) -> None:
        """Something else watches their contents."""
        for value in values:
            self._watched.setdefault(id(value), (len(self._watched), value))

    def checksum_of(self, values: list[object], code: list[object]) -> object:
        """The first. It adds to `code` the functions, classes and modules that it meets."""
        self._memos.append(self._watched.copy())
        return self._read(values, self._memos[-1], code)

    def checksums_of(self, groups: list[list[object]]) -> object:
        with contextlib.suppress(Exception):
            return [self._read(values, memo, None) for values, memo in zip(groups, self._memos, strict=True)]
        return None

    def _read(
        self, values: list[object], memo: dict[int, tuple[int, object]], code: list[object] | None
    ) -> int:
        pickler = _Pickler(sink := Sink(), lambda it: self._parts_of(it, code))
        pickler.memo = memo
        for _ in range(max(_DEEPEST, sys.getrecursionlimit())):  # Breadth first, to spare the stack.
            pickler.dump(values)
            values, pickler.parts = pickler.parts, []
            if not values:
                return sink.checksum
        raise RecursionError("A reducer makes new objects without end.")

    def _parts_of(self, obj: Any, code: list[object] | None) -> object:
        kind = type(obj)
        if kind is ObjectRef:
            return obj.hex()
        if kind is CodeType or is_code(kind):
            return self._parts_of_code(obj, code)
        if kind.__name__ in ("ndarray", "memmap") and kind.__module__ == "numpy":
            return self._parts_of_array(obj, is_first=code is not None)
        if isinstance(reduced := without_caches(obj, self.reduce(obj)), str):
            return kind, reduced
        return reduced[:3], [None if items is None else list(items) for items in reduced[3:5]]

    def reduce(self, obj: Any) -> Any:
        """As the function's own pickler does."""
        if (reduced := self._pickler.reducer_override(obj)) is not NotImplemented:
            return reduced
        reduce = self._pickler.dispatch_table.get(type(obj))
        return obj.__reduce_ex__(5) if reduce is None else reduce(obj)

    def _parts_of_code(self, obj: Any, code: list[object] | None) -> object:
        is_local = type(obj) is FunctionType and "<locals>" in obj.__qualname__
        if code is not None:
            code.append(obj)
            self._code[id(obj)] = obj
        if is_local and not wrappers.is_wrapper(obj):  # A reducer may make a new one each time.
            cells = [cloudpickle._get_cell_contents(it) for it in obj.__closure__ or ()]
            return obj.__code__, id(obj.__globals__), cells, obj.__defaults__, obj.__kwdefaults__, vars(obj)
        return id(obj)

    def _parts_of_array(self, array: Any, is_first: bool) -> object:
        check_readable(array)
        dtype = array.dtype
        layout = array.shape, array.strides, dtype.str if dtype.isbuiltin == 1 else dtype
        if dtype.hasobject:
            return layout, cells_of(array)
        if (view := _unwritten_view_under(array)) is None:
            return layout, hash_pieces([array.ravel("K").view("u1")])
        if is_first:
            self._views[id(view)] = view  # A strong reference would pin it in the store.
        return layout, array.ctypes.data, self._views.get(id(view)) is view and id(view)


def _unwritten_view_under(array: Any) -> Any:
    """The array that `get` made over the store's memory, if the kernel has seen no write to that."""
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    memory = array.base.obj if type(array.base) is memoryview else array.base
    return array if type(memory) is Buffer and memory.is_unwritten else None


class _Pickler(pickle.Pickler):
    """Pickles built-in data as usual, and collects the parts of everything else. Nothing loads its output."""

    def __init__(self, sink: Sink, parts_of: Any) -> None:
        super().__init__(sink, protocol=5)
        self._parts_of = parts_of
        self.parts: list[object] = []

    def reducer_override(self, obj: Any) -> Any:
        if obj is tuple:
            return NotImplemented
        self.parts.append(self._parts_of(obj))
        return tuple, ()
