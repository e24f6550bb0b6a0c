"""Checksums of the values that `watch` cannot take apart, taken through the reducers that send them."""

import datetime
import decimal
import functools
import io
import pickle
import sys
import weakref
from collections.abc import Container, Iterable
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._inspection.digests import footprints
from tenure._inspection.mapped_files import check_readable
from tenure._native import Buffer, ObjectRef, Parts, Signs, hash_pieces
from tenure._values import wrappers
from tenure._values.pickling import FunctionPickler

_DEEPEST = 10_000
_LONG_COLUMN = 1000
_LOOKS_BEFORE_FOOTPRINTS = 2
"""Most watches are asked only once."""
_WITH_A_FULL_TEXT = {datetime.date, datetime.timedelta, decimal.Decimal}

_Memo = dict[int, tuple[int, object]]


class Checksums:
    def __init__(self) -> None:
        self._groups: list[tuple[list[object], _Memo, int]] = []
        self._passed_over = _Memo()
        self._code: list[object] = []
        """It counts by its `id`, so it must stay alive."""
        self._views = weakref.WeakValueDictionary[int, Any]()
        """Those of the store that were unwritten at first. A strong reference would pin one there."""
        self._footprints: Signs | None = None
        """While these hold, the groups that `_covered` numbers are unchanged."""
        self._covered = frozenset[int]()
        self._look_count = 0

    def pass_over_state_of(self, obj: object) -> list[str]:
        """Returns the attributes that its reducer passes on as they are. The caller is to watch those."""
        before, reduced = vars(obj).copy(), _Reducers().reduce(obj)
        if type(reduced) is not tuple or len(reduced) < 3 or type(state := reduced[2]) is not dict:
            return []
        sent = {name: it for name, it in before.items() if it is state.get(name) is vars(obj).get(name)}
        for table in (it for it in sent.values() if type(it) in (dict, list, set)):
            self._passed_over.setdefault(id(table), (len(self._passed_over), table))
        return list(sent)

    def add(self, values: list[object]) -> list[object]:
        """Returns the functions, classes and modules in them."""
        code: list[object] = []
        for is_bulk in (True, False):  # One logger must not cause a table to be read at each call.
            if group := [it for it in values if footprints.may_have_one(type(it)) is is_bulk]:
                memo, reader = self._passed_over.copy(), _Reader(self._views, is_first=True)
                self._groups.append((group, memo, reader.checksum_of(group, memo)))
                code += reader.code
        self._code += code
        return code

    def differ(self) -> bool | None:
        """`None` if a reducer raises."""
        self._look_count += 1
        try:
            if (signs := self._footprints) is not None and signs.hold():
                return self._any_differs(but=self._covered)
            if self._look_count < _LOOKS_BEFORE_FOOTPRINTS:
                return self._any_differs(but=())
            signs, covered = self._take_footprints()
            if self._any_differs(but=()):
                return True
            if signs.hold():  # Otherwise they may be of other values than those that were read.
                self.forget_footprints()
                self._covered, self._footprints = covered, signs
            return False
        except Exception:
            return None

    def _any_differs(self, but: Container[int]) -> bool:
        groups = (it for number, it in enumerate(self._groups) if number not in but)
        return any(_Reader(self._views).checksum_of(it, memo) != first for it, memo, first in groups)

    def _take_footprints(self) -> tuple[Signs, frozenset[int]]:
        signs, covered = Signs(), set[int]()
        for number, (values, _, _) in enumerate(self._groups):
            parts = Parts(())
            if all(footprints.add(parts, 0, it) for it in values):
                signs.add_parts(parts)
                covered.add(number)
        return signs, frozenset(covered)

    def footprints(self) -> Signs | None:
        """`None` unless they cover every value."""
        return self._footprints if len(self._covered) == len(self._groups) else None

    def forget_footprints(self) -> None:
        if (signs := self._footprints) is not None:
            self._footprints = None
            signs.spend()

    def expire(self) -> None:
        """A frame may have dropped a column, which its footprint keeps alive."""
        if (signs := self._footprints) is not None and not signs.hold():
            self.forget_footprints()


def checksum_of(value: object, left_out: Iterable[object] = ()) -> int:
    """Changes when the value does, apart from its code and those objects. It means nothing elsewhere."""
    memo = {id(it): (number, it) for number, it in enumerate({id(it): it for it in left_out}.values())}
    return _Reader(None).checksum_of([value], memo)


class _Reducers(FunctionPickler):
    is_loaded, is_for_variables = False, True

    def __init__(self) -> None:
        super().__init__(io.BytesIO(), protocol=5)

    def leaves_to_python(self, kind: Any) -> bool:
        """It is known only once an instance has been reduced."""
        is_default = kind.__reduce_ex__ is object.__reduce_ex__ and kind.__reduce__ is object.__reduce__
        has_reducer = self.reducers.get(kind, ...) is not None or kind in self.dispatch_table
        return is_default and not has_reducer and reach.is_jobs(kind)

    def reduce(self, obj: Any) -> Any:
        if (reduced := self.reducer_override(obj)) is not NotImplemented:
            return reduced
        reduce = self.dispatch_table.get(type(obj))
        return obj.__reduce_ex__(5) if reduce is None else reduce(obj)


class _Sink:
    """A file that keeps only a checksum."""

    checksum = 0

    def write(self, data: Any) -> None:
        self.checksum = hash((self.checksum, hash_pieces([pickle.PickleBuffer(data).raw()])))


class _Reader(pickle.Pickler):
    """Pickles built-in data as usual, and collects the parts of everything else. Nothing loads its output."""

    def __init__(self, views: "weakref.WeakValueDictionary[int, Any] | None", is_first: bool = False) -> None:
        """With no `views` it reads every array, and no function."""
        self._sink, self._views, self._is_first = _Sink(), views, is_first
        super().__init__(self._sink, protocol=5)
        self._reducers: _Reducers | None = None
        self._parts: list[object] = []
        self.code: list[object] = []
        self._plain = set[int]()
        """The `id`s of the classes that leave the pickling of their instances to Python."""

    def checksum_of(self, values: list[object], memo: _Memo) -> int:
        self.memo = memo
        for _ in range(max(_DEEPEST, sys.getrecursionlimit())):  # Breadth first, to spare the stack.
            self.dump(values)
            values, self._parts = self._parts, []
            if not values:
                return self._sink.checksum
        raise RecursionError("A reducer makes new objects without end.")

    def reducer_override(self, obj: Any) -> Any:
        if obj is tuple:
            return NotImplemented
        self._parts.append(obj.__reduce_ex__(5) if id(type(obj)) in self._plain else self._parts_of(obj))
        return tuple, ()

    def _parts_of(self, obj: Any) -> object:
        kind = type(obj)
        if kind is ObjectRef:
            return obj.hex()
        if kind is CodeType or reach.is_code(kind):
            return self._parts_of_code(obj)
        if kind.__name__ in ("ndarray", "memmap") and kind.__module__ == "numpy":
            return self._parts_of_array(obj)
        if issubclass(kind, functools.partial):
            vars(obj)  # Its pickle shows whether this has ever been read.
        self._reducers = self._reducers or _Reducers()
        if isinstance(reduced := _without_caches(obj, self._reducers.reduce(obj)), str):
            return kind, reduced
        if self._reducers.leaves_to_python(kind) and reduced[3:] == (None, None):
            self._plain.add(id(kind))
            return reduced
        return reduced[:3], [None if items is None else list(items) for items in reduced[3:5]]

    def _parts_of_code(self, obj: Any) -> object:
        self.code.append(obj)
        is_local = self._views is not None and type(obj) is FunctionType and "<locals>" in obj.__qualname__
        if is_local and not wrappers.is_wrapper(obj):  # A reducer may make a new one each time.
            cells = [cloudpickle._get_cell_contents(it) for it in obj.__closure__ or ()]
            return obj.__code__, id(obj.__globals__), cells, obj.__defaults__, obj.__kwdefaults__, vars(obj)
        return id(obj)

    def _parts_of_array(self, array: Any) -> object:
        check_readable(array)
        dtype = array.dtype
        layout = array.shape, array.strides, dtype.str if dtype.isbuiltin == 1 else dtype
        if dtype.hasobject:
            return layout, _cells_of(array)
        if self._views is None or (view := _unwritten_view_under(array)) is None:
            return layout, hash_pieces([array.ravel("K").view("u1")])
        if self._is_first:
            self._views[id(view)] = view
        return layout, array.ctypes.data, self._views.get(id(view)) is view and id(view)


def _unwritten_view_under(array: Any) -> Any:
    """The array that `get` made over the store's memory, if the kernel has seen no write to that."""
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    memory = array.base.obj if type(array.base) is memoryview else array.base
    return array if type(memory) is Buffer and memory.is_unwritten else None


def _cells_of(array: Any) -> object:
    """Those of an array of objects. A long column of dates is far quicker to compare as text."""
    cells = array.ravel("K").tolist()
    kinds = set(map(type, cells)) - {str, float, int, type(None)} if len(cells) > _LONG_COLUMN else None
    return repr(cells) if kinds and kinds <= _WITH_A_FULL_TEXT else cells


def _without_caches(obj: object, reduced: Any) -> Any:
    """Merely reading some columns of pandas changes their pickles."""
    if (
        isinstance(reduced, str)
        or len(reduced) < 3
        or not reach.module_name_of(type(obj)).startswith("pandas")
    ):
        return reduced
    parts = reduced[2] if type(reduced[2]) is tuple else [reduced[2]]
    kept = ({key: it[key] for key in it if key != "_cache"} if type(it) is dict else it for it in parts)
    return *reduced[:2], [it for it in kept if type(it) is not dict or it], *reduced[3:]
