"""Tells whether a value has changed, without keeping it alive and without running the user's code.

A summary covers the whole value, however large. One that could not be finished equals no other.
"""

import contextlib
import contextvars
import datetime
import decimal
import enum
import functools
import gc
import itertools
import operator
import pickle
import sys
import threading
import weakref
from collections import deque
from collections.abc import Container, Iterator
from types import BuiltinFunctionType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, NamedTuple

from tenure._native import hash_pieces

_SMALL_BYTES = 64 << 10
_LARGE_ARRAY_BYTES = 64 << 20
_AT_ONCE_BYTES = 1 << 20
_TABLE_LENGTH = 1000
_DEEPEST = 10_000
_BYTES_PER_OBJECT = 1024
"""An instance takes about as long to summarize as this much plain data."""
_BYTES_PER_VALUE = 256
_BYTES_PER_CONTAINER = 8

_CODE = (type, FunctionType, BuiltinFunctionType, ModuleType)
_CONTAINERS = set(map(id, (dict, list, tuple, set, frozenset)))
_PLAIN = _CONTAINERS | set(map(id, (str, int, float, bool, type(None), bytes)))
_PICKLED_WHOLE = (_PLAIN - _CONTAINERS) | {id(bytearray), id(pickle.PickleBuffer)}
_WITH_A_FULL_TEXT = {datetime.date, datetime.timedelta, decimal.Decimal}
_HOLDERS = (
    property,
    classmethod,
    staticmethod,
    operator.attrgetter,
    operator.itemgetter,
    operator.methodcaller,
)
_WITH_PLAIN_ATTRIBUTES = {"__main__", "argparse", "configparser", "types"}
_LIBRARIES_OF_DATA = {
    *("array", "collections", "datetime", "decimal", "fractions", "random", "zoneinfo"),
    *("numpy", "pandas", "pyarrow", "scipy", "sklearn"),
}
"""Their objects are compared by how they pickle. Any other library's are compared by identity."""
_RUN_FOR_A_COPY = {
    *("__new__", "__del__", "__deepcopy__", "__getattr__", "__getattribute__"),
    *("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"),
}

read_in_parts: set[int] = set()
"""By `id`, the values that may share their tables with many others."""


class Summary(NamedTuple):
    checksum: int
    size: int = _BYTES_PER_VALUE
    is_data: bool = True
    """Otherwise it has a part such as a handle or an open file, whose end a program may rely on, or one that
    cannot be copied without running the user's code."""

    @property
    def is_small(self) -> bool:
        return self.size <= _SMALL_BYTES


_serials: dict[int, tuple[int, "weakref.ref[object]"]] = {}
"""By `id`. A weak dictionary would run the user's `__hash__`."""
_next_serial = itertools.count(1)


def serial_of(value: object) -> int:
    """Tells an object from a freed one with the same `id`. It is 0 for data, whose contents do that."""
    if (known := _serials.get(id(value))) is not None and known[1]() is value:
        return known[0]
    kind = type(value)
    package = str(_attribute_of(kind, "__module__")).partition(".")[0]
    if id(kind) in _PLAIN or (package in _LIBRARIES_OF_DATA and not issubclass(kind, type)):
        return 0
    if issubclass(kind, getattr(sys.modules.get("numpy"), "ndarray", ())):
        return 0  # A weak reference would keep it from being resized.
    try:
        reference = weakref.ref(value, functools.partial(_serials.pop, id(value)))
    except TypeError:
        return _stand_in_for_a_serial(value, package)
    return _serials.setdefault(id(value), (next(_next_serial), reference))[0]


def _stand_in_for_a_serial(value: object, package: str) -> int:
    """Most objects that cannot be referred to weakly never change, such as a path or a `property`."""
    if type(value) in _HOLDERS:
        parts = (it for it in gc.get_referents(value) if type(it) is not dict)
        return hash(tuple(serial_of(it) or summary_of(it, ()).checksum for it in parts))
    with contextlib.suppress(Exception):
        if package in sys.stdlib_module_names and package != "builtins":
            return hash(value)
    return 0


def summary_of(value: object, users_modules: Container[str]) -> Summary:
    if type(value) is FunctionType:
        registered = [serial_of(it) or id(it) for entry in registry_of(value).items() for it in entry]
        return Summary(hash((serial_of(value), serial_of(value.__code__), *registered)))
    if issubclass(type(value), _CODE):
        return Summary(serial_of(value))
    try:
        with contextlib.suppress(OverflowError, RecursionError), _within_the_stack():
            sink = Sink(_AT_ONCE_BYTES if id(value) in read_in_parts else None)
            return _Pickler(sink, users_modules).summarize(value)
        return _summary_in_parts(value, users_modules)
    except Exception:  # Another thread is changing the value.
        return Summary(next(_next_serial), _SMALL_BYTES + 1, is_data=False)


class _Node:
    """One object, read without the objects in it. A table in it has a node with only its `id`.

    Nodes do not refer to their objects, which a cycle of nodes would keep alive.
    """

    __slots__ = "checksum", "inner", "is_data", "size", "table_id"

    def __init__(self, table_id: int | None = None) -> None:
        self.table_id = table_id
        self.checksum, self.size, self.is_data = 0, 0, True
        self.inner: tuple[_Node, ...] = ()


_Table = tuple[object, Summary, list[object]]
"""A value, the summary of all but the tables in it, and those."""
_Nodes = dict[int, tuple[object, _Node]]
"""By `id`, an object and its node."""
_tables = contextvars.ContextVar[tuple[dict[int, _Table], _Nodes] | None]("tables", default=None)


@contextlib.contextmanager
def reading_tables_once() -> Iterator[None]:
    """For many summaries in a row, between which the program changes nothing."""
    token = _tables.set(({}, {}))
    try:
        yield
    finally:
        _tables.reset(token)


def _summary_in_parts(value: object, users_modules: Container[str]) -> Summary:
    """It is slower, but no value is too deep for it."""
    known, nodes = _tables.get() or ({}, {})
    tables, places, summaries = [value], {id(value): 0}, list[tuple[Summary, tuple[int, ...]]]()
    for table in tables:
        if id(table) not in known:
            summary, ids = _summarize_table(_Reader(users_modules, nodes).read(table))
            known[id(table)] = table, summary, [nodes[it][0] for it in ids]
        _, summary, inner = known[id(table)]
        tables += (it for it in inner if id(it) not in places and places.setdefault(id(it), len(places)))
        summaries.append((summary, tuple(places[id(it)] for it in inner)))
    size = sum(min(it.size, _AT_ONCE_BYTES) for it, _ in summaries)
    return Summary(hash(tuple(summaries)), size, all(it.is_data for it, _ in summaries))


def _summarize_table(root: _Node) -> tuple[Summary, list[int]]:
    """The nodes are numbered from the root, so it shows which are shared, but not which were read first."""
    numbers, counter, level, checksum = {root: 0}, itertools.count(1), [root], 0
    size, rare = _BYTES_PER_VALUE, list[_Node]()
    while level:  # This runs for each value that leads to a node, so it must be far quicker than reading.
        count, inner, checksums = len(numbers), list[_Node](), []
        for node in level:
            inner += node.inner
            checksums.append(node.checksum)
            size += node.size
            if node.table_id or not node.is_data:
                rare.append(node)
        checksum = hash((checksum, tuple(checksums), tuple(map(numbers.setdefault, inner, counter))))
        level = list(itertools.islice(reversed(numbers), len(numbers) - count))
    summary = Summary(checksum, size, all(it.is_data for it in rare))
    return summary, [it.table_id for it in rare if it.table_id]


@contextlib.contextmanager
def _within_the_stack() -> Iterator[None]:
    """Python 3.11's pickler recurses as deep as it may, and crashes. The limit is every thread's."""
    limit = sys.getrecursionlimit()
    is_lowered = (
        limit > _DEEPEST and sum(not it.name.startswith("tenure-") for it in threading.enumerate()) == 1
    )
    try:
        if is_lowered:
            sys.setrecursionlimit(_DEEPEST)
        yield
    finally:
        if is_lowered:
            sys.setrecursionlimit(limit)


def registry_of(value: object) -> dict[type, object]:
    """That of a function under `singledispatch`. Anything else has none."""
    registry = vars(value).get("registry") if type(value) is FunctionType else None
    return dict(registry) if type(registry) is MappingProxyType else {}


def is_data_of(module: str, users_modules: Container[str]) -> bool:
    """Whether the objects of that module's classes are compared by their parts."""
    is_plain = module in _WITH_PLAIN_ATTRIBUTES or module in users_modules
    return is_plain or module.partition(".")[0] in _LIBRARIES_OF_DATA


class Sink:
    """A file that keeps only a checksum. With `most_bytes`, it raises `OverflowError` past that."""

    def __init__(self, most_bytes: int | None = None) -> None:
        self.checksum, self.size, self._most_bytes = 0, 0, most_bytes

    def write(self, data: Any) -> None:
        view = pickle.PickleBuffer(data).raw()
        self.spend(len(view))
        self.checksum = hash((self.checksum, hash_pieces([view])))

    def spend(self, size: int) -> None:
        self.size += size
        if self._most_bytes is not None and self.size > self._most_bytes:
            raise OverflowError


class _Pickler(pickle.Pickler):
    """Pickles built-in data as usual, and collects the parts of everything else. Nothing loads its output."""

    def __init__(self, sink: Sink, users_modules: Container[str]) -> None:
        super().__init__(sink, protocol=5)
        self._sink, self._users_modules = sink, users_modules
        self.parts: list[object] = []
        self.is_data = True
        self._is_copied_plainly: dict[int, bool] = {}

    def summarize(self, value: object) -> Summary:
        level = [value]
        while level:  # Breadth first, since a long chain of objects would overflow the stack.
            self.dump(level)
            level, self.parts = self.parts, []
        return Summary(self._sink.checksum, self._sink.size + _BYTES_PER_VALUE, self.is_data)

    def reducer_override(self, obj: Any) -> Any:
        if obj is tuple:
            return NotImplemented
        self._sink.spend(_BYTES_PER_OBJECT)
        try:
            parts = self._parts_of(obj)
        except Exception:
            parts = self._identity_of(obj)
        flat = parts if type(parts) is tuple else (parts,)  # The memo would keep a tuple for each object.
        self.parts += serial_of(type(obj)), len(flat), *flat
        return tuple, ()

    def _identity_of(self, obj: object) -> object:
        self.is_data = False
        return id(obj), serial_of(obj)

    def _parts_of(self, obj: Any) -> object:
        kind, numpy = type(obj), sys.modules.get("numpy")
        if issubclass(kind, _CODE):
            # Pickling a library's data may make a bound method, which is a new one each time.
            return id(obj) if kind is BuiltinFunctionType else serial_of(obj)
        if kind is MethodType:
            return obj.__func__, obj.__self__
        if kind is getattr(numpy, "ndarray", None):
            return self._parts_of_array(obj)
        module = _attribute_of(kind, "__module__")
        if module in _WITH_PLAIN_ATTRIBUTES or module in self._users_modules:
            if id(kind) not in self._is_copied_plainly:
                self._is_copied_plainly[id(kind)] = not _runs_code_for_a_copy(kind)
            self.is_data &= self._is_copied_plainly[id(kind)]
            if (numbers := numbers_of(obj)) is not None:
                return id(obj), _contents_of(obj), self._parts_of_numbers(obj, numbers)
            return id(obj), *_contents_of(obj)
        is_library_data = kind in (complex, range, slice) or module.partition(".")[0] in _LIBRARIES_OF_DATA
        if not is_library_data or kind.__name__ == "memmap" or is_global_generator(obj):
            return self._identity_of(obj)
        if numpy is not None and issubclass(kind, numpy.ndarray) and obj.nbytes > _LARGE_ARRAY_BYTES:
            # A subclass copies itself to be pickled.
            return self._parts_of_array(numpy.asarray(obj)), getattr(obj, "__dict__", None)
        if isinstance(reduced := reduce_without_caches(obj), str):
            return reduced
        return reduced[1:3], [list(items) for items in reduced[3:5] if items is not None]

    def _parts_of_numbers(self, obj: Any, numbers: Any) -> object:
        """A slice with gaps is compared through its base, as a plain one is."""
        if _has_no_gaps(numbers):
            return self._parts_of_array(numbers)
        base = type(numbers).base.__get__(obj)
        return numbers.shape, numbers.strides, str(numbers.dtype), numbers.ctypes.data, base

    def _parts_of_array(self, array: Any) -> object:
        """It copies nothing, and reads no mapped file."""
        layout, base = (array.shape, array.strides, str(array.dtype)), array.base
        if type(base) is type(array):
            return layout, array.ctypes.data - base.ctypes.data, base
        if type(base).__name__ in ("mmap", "memmap"):
            return self._identity_of(array)
        if not _has_no_gaps(array):
            return self._identity_of(array), layout, base
        flat = array.ravel("K")
        if array.dtype.hasobject:
            return layout, cells_of(flat)
        return layout, pickle.PickleBuffer(flat.view("u1"))


class _Reader(_Pickler):
    """Makes a node of each object that has none in `known`.

    So a reducer runs once. It makes a new list each time, whose items may lead back to its object.
    """

    def __init__(self, users_modules: Container[str], known: _Nodes) -> None:
        super().__init__(Sink(), users_modules)
        self._known, self._new, self._unread = known, _Nodes(), list[tuple[object, _Node]]()
        self._array = getattr(sys.modules.get("numpy"), "ndarray", None)

    def read(self, table: object) -> _Node:
        root = self._node_of(table)
        if root.table_id is not None:
            self._unread.append((table, root := _Node()))
        while self._unread:
            self._fill(*self._unread.pop())
        self._known.update(self._new)  # Only now, or an error would leave unread nodes to pass for read.
        return root

    def _node_of(self, obj: Any) -> _Node:
        if (entry := self._new.get(id(obj)) or self._known.get(id(obj))) is None:
            length = obj.size if type(obj) is self._array else len(obj) if id(type(obj)) in _CONTAINERS else 0
            entry = self._new[id(obj)] = obj, _Node(id(obj) if length > _TABLE_LENGTH else None)
            if length <= _TABLE_LENGTH:
                self._unread.append(entry)
        return entry[1]

    def _fill(self, obj: Any, node: _Node) -> None:
        kind, sink, inner = type(obj), self._sink, []
        sink.checksum, sink.size, self.is_data, self.parts = 0, 0, True, []
        if id(kind) in _CONTAINERS:
            self.parts += kind.__name__, *obj, *(obj.values() if kind is dict else ())
        elif id(kind) not in _PICKLED_WHOLE:
            self.reducer_override(obj)
        for index, it in enumerate(self.parts):
            is_long = (type(it) is str or type(it) is bytes) and len(it) > _TABLE_LENGTH
            if is_long or type(it) is bytearray or id(type(it)) not in _PICKLED_WHOLE:
                inner.append(self._node_of(it))
                self.parts[index] = ()
        pickle.Pickler(sink, protocol=5).dump(obj if id(kind) in _PICKLED_WHOLE else self.parts)
        node.checksum, node.size, node.is_data = sink.checksum, sink.size, self.is_data
        node.inner = tuple(inner)
        if id(kind) in _CONTAINERS and len(obj) <= _TABLE_LENGTH:
            # Its pickle repeats the keys that it shares with others, and fewer looks go into a large value.
            node.size = _BYTES_PER_CONTAINER + len(self.parts)


def cells_of(array: Any) -> object:
    """Those of an array of objects. A long column of dates is far quicker to compare as text."""
    cells = array.ravel("K").tolist()
    kinds = set(map(type, cells)) - {str, float, int, type(None)} if len(cells) > _TABLE_LENGTH else None
    return repr(cells) if kinds and kinds <= _WITH_A_FULL_TEXT else cells


def _has_no_gaps(array: Any) -> bool:
    """Its axes may be in any order."""
    axes = sorted(range(array.ndim), key=lambda it: -array.strides[it])
    return bool(array.flags.forc or array.transpose(axes).flags.c_contiguous)


def numbers_of(obj: Any) -> Any:
    """A plain view of an array of a subclass, unless it maps a file. It runs no user's code."""
    array: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    if not issubclass(type(obj), array) or type(array.base.__get__(obj)).__name__ in ("mmap", "memmap"):
        return None
    return array.view(obj, array)


def reduce_without_caches(obj: object) -> Any:
    return without_caches(obj, obj.__reduce_ex__(5))


def without_caches(obj: object, reduced: Any) -> Any:
    """Only for comparing. Merely reading some columns of pandas changes their pickles."""
    if isinstance(reduced, str) or len(reduced) < 3 or not type(obj).__module__.startswith("pandas"):
        return reduced
    parts = reduced[2] if type(reduced[2]) is tuple else [reduced[2]]
    kept = ({key: it[key] for key in it if key != "_cache"} if type(it) is dict else it for it in parts)
    return *reduced[:2], [it for it in kept if type(it) is not dict or it], *reduced[3:]


def _contents_of(obj: Any) -> list[object]:
    kind, contents = type(obj), list[object]()
    for container in (list, tuple, set, deque):
        if issubclass(kind, container):
            contents += container.__iter__(obj)
    if issubclass(kind, dict):
        contents += dict.items(obj)
    with contextlib.suppress(AttributeError):
        contents.append(object.__getattribute__(obj, "__dict__"))
    if any(_attribute_of(base, "__dict__").get("__slots__") for base in _attribute_of(kind, "__mro__")):
        contents += gc.get_referents(obj)
    return contents


def _runs_code_for_a_copy(kind: type) -> bool:
    """A singleton would be overwritten by its own copy, and a copy's `__del__` would clean up too soon."""
    if issubclass(kind, tuple | enum.Enum):
        return False
    methods = (_attribute_of(base, "__dict__") for base in _attribute_of(kind, "__mro__"))
    found = (each.get(name) for each in methods for name in each.keys() & _RUN_FOR_A_COPY)
    return any(type(it) in (FunctionType, staticmethod) for it in found)


def _attribute_of(kind: type, name: str) -> Any:
    """A metaclass may have a `__getattribute__` of its own."""
    return vars(type)[name].__get__(kind)


def is_global_generator(obj: object) -> bool:
    """SciPy's distributions refer to NumPy's, and a draw does not change them."""
    homes = ("random", "_inst"), ("numpy.random.mtrand", "_rand")
    return any(obj is getattr(sys.modules.get(module), name, None) for module, name in homes)
