"""Tells, at every call, whether the caller has changed what a function was pickled with.

It compares identities and runs none of the user's code. It sees every assignment to a watched variable, and
changes inside small plain data. It does not see inside a large container, or an object of a library's.
"""

import contextlib
import copyreg
import functools
import sys
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from operator import attrgetter, is_not
from types import CellType, FunctionType, MethodType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes

_MOST_PARTS = 1000
"""How much of the variables' values is watched. Each part adds to the time of every call."""
_BYTES_PER_PART = 64
_PLAIN_CLASSES = {"__main__", "argparse", "types"}
_content = attrgetter("cell_contents")


class Watch:
    """Add what to watch, and then `start`."""

    def __init__(self) -> None:
        self._namespaces: list[dict[str, Any]] = []
        self._names: list[str] = []
        self._cells: list[CellType] = []
        self._views: list[Collection[object]] = []
        self._sized: list[Collection[object]] = []
        self._arrays: list[Any] = []
        self._values: list[object] = []

    def add_variables(self, namespace: dict[str, Any], names: Iterable[str]) -> None:
        for name in names:
            self._namespaces.append(namespace)
            self._names.append(name)

    def add_length(self, collection: Collection[object]) -> None:
        self._sized.append(collection)

    def add_value(self, value: object) -> None:
        self._values.append(value)

    def add_function(self, function: FunctionType) -> None:
        self.add_variables(function.__globals__, cloudpickle._extract_code_globals(function.__code__))
        for cell in function.__closure__ or ():
            with contextlib.suppress(ValueError):  # It is empty.
                self._values.append(cell.cell_contents)
                self._cells.append(cell)
        self._values += filter(None, (function.__defaults__, function.__kwdefaults__, vars(function)))

    def add_class(self, cls: type) -> None:
        with contextlib.suppress(Exception):  # The first pickle of an instance would add this attribute.
            copyreg._slotnames(cls)  # type: ignore[attr-defined]
        self._views.append(vars(cls).values())

    def start(self) -> None:
        self._look_inside(deque([*self._values, *self._parts()]))
        self._sized += self._views
        self._values, self._lengths = list(self._parts()), list(map(len, self._sized))
        self._bytes = [array.tobytes() for array in self._arrays]

    def has_changed(self) -> bool:
        if self._sized and list(map(len, self._sized)) != self._lengths:
            return True
        if self._arrays and [array.tobytes() for array in self._arrays] != self._bytes:
            return True
        try:
            return bool(self._values) and any(map(is_not, self._parts(), self._values))
        except ValueError:  # A cell has been emptied.
            return True

    def _parts(self) -> Iterator[object]:
        variables = map(dict.get, self._namespaces, self._names)
        if not self._cells and not self._views:
            return variables
        return chain(variables, map(_content, self._cells), *self._views)

    def _look_inside(self, waiting: deque[Any]) -> None:
        room, visited, array = _MOST_PARTS, {}, getattr(sys.modules.get("numpy"), "ndarray", None)
        while waiting:
            if id(value := waiting.popleft()) in visited:
                continue
            visited[id(value)] = value
            if type(value) is array and value.flags.writeable and value.nbytes <= room * _BYTES_PER_PART:
                self._arrays.append(value)
                room -= 1 + value.nbytes // _BYTES_PER_PART
            views = _views_of(value)
            if (size := sum(map(len, views))) <= room:
                room -= size
                waiting.extend(chain(*views))
                self._views += [view for view in views if type(view) is not tuple]


def _views_of(value: Any) -> list[Collection[object]]:
    """Live views of its parts."""
    kind = type(value)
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
    module = str(kind.__module__)
    if not issubclass(kind, type) and (module in _PLAIN_CLASSES or _classes.is_of_the_job(module)):
        with contextlib.suppress(AttributeError):
            return [dict.values(object.__getattribute__(value, "__dict__"))]
    return []
