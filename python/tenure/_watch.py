"""Tells, at every call, whether the caller has changed what a function was pickled with.

It compares variables, and the parts of small plain data, arrays and frames. Large values, and the other
objects of libraries, are left to `_contents`, which reads them whole.
"""

import contextlib
import copyreg
import functools
import heapq
import math
import pickle
import threading
import time
import warnings
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sized
from itertools import chain, repeat
from operator import is_not
from types import FunctionType, MappingProxyType, MemberDescriptorType, MethodType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes, _contents

_MOST_PARTS = 1000
"""How much of the variables' values counts as small."""
_SLOW_S = 10
_CELLS_PER_PART = 8
_LOOK_PERIOD_S = 5
_PLAIN_CLASSES = {"__main__", "argparse", "types"}
_WITHOUT_PARTS = {FunctionType, bool, float, int, str}
_WITHOUT_CONTENTS = {object, float, int, str}
_FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__")
_PARTS_IN_A_TASK = (*_FUNCTION_PARTS, "__dict__", "__name__", "__qualname__", "__doc__", "__annotations__")
"""Each parent's child has these as that parent does. A driver's change to one is no cause to send anew."""
_MIXINS = {"abc", "collections.abc", "enum", "typing"}
_TABLES = {"numpy", "pandas", "polars"}

_spent_s = 0.0


class Watch:
    """Add what to watch, and then `start`."""

    def __init__(self) -> None:
        self._namespaces: list[dict[str, Any]] = []
        self._names: list[str] = []
        self._objects: list[object] = []
        self._attributes: list[str] = []
        self._views: list[Collection[object]] = []
        self._sized: list[Sized] = []
        self._tables: list[Any] = []
        self._values: list[object] = []
        self._lengths: list[int] = []
        self._bytes: list[bytes | None] = []
        self._is_spent = False
        self.rest: list[object] = []
        """The values that `start` could not take apart. They are watched only after `add_rest`."""
        self._snapshot: _contents.Snapshot | None = None

    def add_variables(self, namespace: dict[str, Any], names: Iterable[str]) -> None:
        for name in names:
            self._namespaces.append(namespace)
            self._names.append(name)

    def add_length(self, collection: Collection[object]) -> None:
        self._sized.append(collection)
        self._lengths.append(len(collection))  # In case it has started.

    def add_registry(self, function: FunctionType) -> None:
        """That of a function under `singledispatch`, in which a type may be registered again."""
        if type(registry := vars(function).get("registry")) is MappingProxyType:
            self._views.append(registry.values())

    def add_value(self, value: object) -> None:
        self._values.append(value)

    def add_function(self, function: FunctionType, attributes: Sized | None = None) -> None:
        self.add_variables(function.__globals__, cloudpickle._extract_code_globals(function.__code__))
        for cell in function.__closure__ or ():
            with contextlib.suppress(ValueError):  # It is empty.
                self._values.append(cell.cell_contents)
                self._objects.append(cell)
                self._attributes.append("cell_contents")
        parts: tuple[str, ...] = _FUNCTION_PARTS
        if _classes.running is not None:
            parts = _PARTS_IN_A_TASK
            self._views.append(function.__annotations__.values())
        self._objects += [function] * len(parts)
        self._attributes += parts
        self._sized.append(vars(function) if attributes is None else attributes)
        self._values += filter(None, (function.__defaults__, function.__kwdefaults__, vars(function)))

    def add_class(self, cls: type) -> None:
        with contextlib.suppress(Exception):  # The first pickle of an instance would add this attribute.
            copyreg._slotnames(cls)  # type: ignore[attr-defined]
        self._views.append(vars(cls).values())

    def start(self) -> None:
        self._look_inside([*self._values, *self._parts()])
        self._sized += self._views
        self._values, self._lengths = list(self._parts()), list(map(len, self._sized))
        self._bytes = list(map(_bytes_of, self._tables))

    def add_rest(
        self, is_wanted: Callable[[object], bool], checksum: Callable[[list[object]], object]
    ) -> None:
        snapshot = _contents.Snapshot(list(filter(is_wanted, self.rest)), checksum)
        self._snapshot, self.rest = None if snapshot.is_empty() else snapshot, []

    def has_changed(self) -> bool:
        if self._tables and list(map(_bytes_of, self._tables)) != self._bytes:
            return True
        if self._has_other_parts() or ((snapshot := self._snapshot) and _has_changed(snapshot)):
            return True
        return self._is_spent

    def _has_other_parts(self) -> bool:
        if self._sized and list(map(len, self._sized)) != self._lengths:
            return True
        try:
            return bool(self._values) and any(map(is_not, self._parts(), self._values))
        except ValueError:  # A cell has been emptied.
            return True

    def let_go_if_changed(self) -> bool:
        """It needs the old values only until it has seen a change. Any thread may call this."""
        if self._has_other_parts() or ((snapshot := self._snapshot) and snapshot.has_other_parts()):
            self._is_spent = True
            self._values, self._views, self._sized, self._objects, self._tables = [], [], [], [], []
            self._snapshot = None
        return self._is_spent

    def _parts(self) -> Iterator[object]:
        variables = map(dict.get, self._namespaces, self._names)
        if not self._objects and not self._views:
            return variables
        return chain(variables, map(getattr, self._objects, self._attributes, repeat(None)), *self._views)

    def _look_inside(self, found: list[object]) -> None:
        """The smallest values come first, so that a table does not crowd out the settings."""
        room, visited, waiting = _MOST_PARTS, dict[int, object](), list[tuple[int, int, object]]()
        while True:
            for value in found:
                if id(value) not in visited and type(value) not in _WITHOUT_PARTS:
                    visited[id(value)] = value
                    heapq.heappush(waiting, (_size_of(value), len(visited), value))
            if not waiting or waiting[0][0] > room:
                self.rest += (value for *_, value in waiting)
                return
            size, _, value = heapq.heappop(waiting)
            room, found = room - size, self._add_parts(value)

    def _add_parts(self, value: object) -> list[object]:
        if _cells_in(value) is not None:
            self._tables.append(value)
        if not _is_taken_apart(value):
            self.rest.append(value)
        slots, views = slots_of(value), _views_of(value)
        if type(value) is defaultdict:
            self._objects.append(value)
            self._attributes.append("default_factory")
        self._objects += [value] * len(slots)
        self._attributes += slots
        self._views += [view for view in views if type(view) is not tuple]
        return [*(getattr(value, name) for name in slots), *chain(*views)]


def _has_changed(snapshot: _contents.Snapshot) -> bool:
    global _spent_s
    start = time.thread_time()
    is_changed = snapshot.has_changed()
    before_s, _spent_s = _spent_s, _spent_s + time.thread_time() - start
    if before_s < _SLOW_S <= _spent_s:
        warnings.warn(
            f"Calls have spent {_SLOW_S} s on checking whether their functions' large variables have "
            "changed. Give such a value to tenure.put(), and pass the handle as an argument.",
            stacklevel=1,
        )
    return is_changed


_large: "weakref.WeakSet[Watch]" = weakref.WeakSet()
_large_lock = threading.Lock()
_timer: threading.Timer | None = None


def let_go_soon(watch: Watch, is_in_use: Callable[[], bool]) -> None:
    """A view that the program has dropped must not pin its object until the function's next call."""
    with _large_lock:
        _large.add(watch)
        if _timer is None or not _timer.is_alive():
            _look_later(is_in_use)


def _look_later(is_in_use: Callable[[], bool]) -> None:
    global _timer
    _timer = threading.Timer(_LOOK_PERIOD_S, _look, [is_in_use])
    _timer.name, _timer.daemon = "tenure-watch", True
    with contextlib.suppress(RuntimeError):  # There is no thread to be had.
        _timer.start()


def _look(is_in_use: Callable[[], bool]) -> None:
    global _timer
    with _large_lock:
        watches = list(_large)
    spent = [it for it in watches if it.let_go_if_changed()]
    with _large_lock:
        _large.difference_update(spent)
        _timer = None
        if _large and is_in_use():
            _look_later(is_in_use)


def _is_taken_apart(value: Any) -> bool:
    """Whether its slots, its views and its bytes are all that it has."""
    kind = type(value)
    if _cells_in(value) is not None:
        return kind.__name__ != "ndarray" or not value.dtype.hasobject
    if issubclass(kind, tuple):
        return tuple.__len__(value) <= _MOST_PARTS
    if issubclass(kind, dict) or kind in (list, set, deque, MethodType, functools.partial):
        return True
    return all(_is_plain(it) or it in _WITHOUT_CONTENTS or it.__module__ in _MIXINS for it in kind.__mro__)


def _size_of(value: object) -> int:
    if (cells := _cells_in(value)) is not None:
        return 1 + cells // _CELLS_PER_PART
    return len(slots_of(value)) + sum(map(len, _views_of(value)))


def _cells_in(value: Any) -> int | None:
    """`None` unless it is an array or a frame."""
    kind = type(value)
    is_table = kind.__name__ in ("DataFrame", "Series", "ndarray")
    return math.prod(value.shape) if is_table and kind.__module__.partition(".")[0] in _TABLES else None


def _bytes_of(table: Any) -> bytes | None:
    with contextlib.suppress(Exception):
        if type(table).__name__ == "ndarray":
            return f"{table.shape}{table.dtype.str}".encode() + bytes(table.tobytes())
        return pickle.dumps(table, 5)
    return None


def _is_plain(kind: type) -> bool:
    module = str(kind.__module__)
    return not issubclass(kind, type) and (module in _PLAIN_CLASSES or _classes.is_of_the_job(module))


def slots_of(value: object) -> list[str]:
    """Those that are set, since reading another may call `__getattr__`."""
    found = []
    for cls in type(value).__mro__ if _is_plain(type(value)) else ():
        for name, slot in vars(cls).items() if "__slots__" in vars(cls) else ():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    slot.__get__(value)
                    found.append(name)
    return found


def _views_of(value: Any) -> list[Collection[object]]:
    """Live views of its parts."""
    kind = type(value)
    if kind is OrderedDict:
        return [value.keys(), value.values()]
    if issubclass(kind, dict):
        return [dict.keys(value), dict.values(value)]
    if kind in (list, set, deque):
        return [value]
    if issubclass(kind, tuple):
        return [tuple(tuple.__iter__(value))] if tuple.__len__(value) <= _MOST_PARTS else []
    if kind is MethodType:
        return [(value.__self__,)]
    if kind is functools.partial:
        return [(value.func, value.args, value.keywords)]
    if _is_plain(kind):
        with contextlib.suppress(AttributeError):
            return [dict.values(object.__getattribute__(value, "__dict__"))]
    return []
