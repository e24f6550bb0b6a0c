"""Tells, at every call, whether the caller has changed some variables, or anything that they lead to.

Python reports no writes, so each look reads everything. A value is one of three things:

- A constant, if its exact class is listed here.
- Taken apart, if this module knows all its parts. Those are compared by identity, and kept alive for that.
- Anything else, which is left to a checksum. That is the rule, and the first two only save time.

Each part is noted and searched from one reading, so a change by another thread shows at the next look.
"""

import contextlib
import copyreg
import datetime
import functools
import gc
import threading
import time
import warnings
import weakref
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Sized
from itertools import chain, compress, repeat
from operator import is_not
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from tenure._interpreter import lazy_annotations
from tenure._values import classes

_SLOW_S = 10
_QUICK_S = 0.001
_FEW_ITEMS = 1000
"""A look at fewer is not timed, since reading the clock would slow a small call."""
_LOOK_PERIOD_S = 5
_ABSENT = object()

_CONSTANTS = {
    "_abc": "_abc_data",
    "builtins": "NoneType bool bytes code complex ellipsis float int object range str "
    "getset_descriptor member_descriptor method_descriptor wrapper_descriptor",
    "collections": "_tuplegetter",
    "datetime": "date timedelta timezone",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "numpy": "bool bool_ bytes_ complex64 complex128 datetime64 float16 float32 float64 int8 int16 int32 "
    "int64 str_ timedelta64 ufunc uint8 uint16 uint32 uint64",
    "pandas": "Period Timedelta Timestamp",
    "pathlib": "PosixPath PurePosixPath",
    "re": "Pattern",
    "tenure": "ObjectRef",
    "uuid": "UUID",
    "zoneinfo": "ZoneInfo",
}
"""By package. A class is not one of these for being hashable or read-only, or for deriving from one."""

_FIXED_PARTS: dict[type, tuple[str, ...]] = {
    BuiltinFunctionType: ("__self__",),
    MethodType: ("__func__", "__self__"),
    classmethod: ("__func__",),
    datetime.datetime: ("tzinfo",),
    datetime.time: ("tzinfo",),
    property: ("fget", "fset", "fdel"),
    staticmethod: ("__func__",),
}
_BASES: dict[type, tuple[str, ...]] = {
    **dict.fromkeys((Counter, OrderedDict, SimpleNamespace, dict, float, int, object, str, tuple), ()),
    defaultdict: ("default_factory",),
    functools.partial: ("func", "args", "keywords"),
}
"""The libraries' classes whose parts are known, with the attributes that are not in a `__dict__`."""
_PLAIN_MODULES = {"__main__", "abc", "argparse", "collections.abc", "dataclasses", "enum", "typing"}
_DISGUISES = {"__class__", "__getattribute__"}
_FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__")
_LABELS = ("__annotations__", "__doc__", "__name__", "__qualname__")
_READERS_OF_LABELS = {*_LABELS, "get_annotations", "get_type_hints", "getattr", "getdoc", "signature"}
"""To send a function again restarts what its tasks keep, so a new label counts only beside these names."""

Opener = Callable[[list[Any]], object]
"""Adds the parts of some values of one class."""

_spent_s = 0.0


class Watch:
    """Compares what has been added. `PickleWatch` also searches all that this leads to."""

    def __init__(self) -> None:
        self._clear()
        self._is_spent = False

    def _clear(self) -> None:
        self._found: list[object] = []
        """The values that are yet to be searched."""
        self._others: list[object] = []
        self._variables: tuple[list[dict[str, Any]], list[str], list[object]] = [], [], []
        self._attributes: tuple[list[object], list[str], list[object]] = [], [], []
        self._items: tuple[list[Collection[object]], list[object]] = [], []
        self._lengths: tuple[list[Sized], list[int]] = [], []
        self._empty_cells: list[object] = []
        self._labelled: list[FunctionType] = []
        self._reads_labels = False
        self._probes: list[Callable[[], bool]] = []
        self._checksum: tuple[Callable[[], object], object] | None = None

    def add_variables(self, namespace: dict[str, Any], names: Iterable[str]) -> None:
        namespaces, known, values = self._variables
        for name in names:
            namespaces.append(namespace)
            known.append(name)
            values.append(value := namespace.get(name, _ABSENT))
            self._found.append(value)

    def add_length(self, collection: Sized) -> None:
        self._lengths[0].append(collection)
        self._lengths[1].append(len(collection))

    def add_probe(self, has_changed: Callable[[], bool]) -> None:
        self._probes.append(has_changed)

    def add_registry(self, function: FunctionType) -> None:
        """That of a function under `singledispatch`, in which a type may be registered again."""
        if type(registry := vars(function).get("registry")) is MappingProxyType:
            self._add_items([registry.values()])

    def add_function(self, function: FunctionType, attributes: Sized | None = None) -> None:
        """Apart from its globals."""
        for cell in function.__closure__ or ():
            try:
                self._add_attributes([cell], ["cell_contents"])
            except ValueError:
                self._empty_cells.append(cell)
        self._add_attributes([function], _FUNCTION_PARTS)
        self._labelled.append(lazy_annotations.readable(function))
        self._reads_labels |= _reads_labels(function.__code__)
        if self._reads_labels:
            self._add_attributes(self._labelled, _LABELS)
            self._labelled = []
        self._found += lazy_annotations.of(function).values()
        if attributes is None or attributes is vars(function):
            self._add_attributes([function], ["__dict__"])
        else:
            self.add_length(attributes)

    def add_class(self, cls: type) -> None:
        with contextlib.suppress(Exception):  # The first pickle of an instance would add this attribute.
            copyreg._slotnames(cls)  # type: ignore[attr-defined]
        lazy_annotations.of_class(cls)  # The first pickle of the class would add them too.
        self._add_items([vars(cls).keys(), vars(cls).values()])
        self._add_attributes([cls], ["__bases__"])
        self._found.append(type(cls))

    def _add_attributes(self, objects: list[Any], names: Collection[str]) -> None:
        holders, each = [it for it in objects for _ in names], [*names] * len(objects)
        values = list(map(getattr, holders, each, repeat(_ABSENT)))
        for known, new in zip(self._attributes, (holders, each, values), strict=True):
            known.extend(new)  # type: ignore[attr-defined]
        self._found += values

    def _add_items(self, views: list[Collection[object]]) -> None:
        lengths, items = list(map(len, views)), list(chain.from_iterable(views))
        self._is_spent |= sum(lengths) != len(items)
        self._items[0].extend(views)
        self._items[1].extend(items)
        self._lengths[0].extend(views)
        self._lengths[1].extend(lengths)
        self._found += items

    def _search(self, seen: dict[int, object]) -> None:
        openers: dict[type, Opener] = {}
        constants = set[type]()
        while self._found:
            level, self._found = self._found, []
            for kind in set(map(type, level)) - constants - openers.keys():
                if kind.__qualname__ in _CONSTANTS.get(_package_of(kind), "").split():
                    constants.add(kind)
                else:
                    openers[kind] = self._opener_of(kind)
            groups = defaultdict[type, list[object]](list)
            for value in compress(level, map(openers.__contains__, map(type, level))):
                if id(value) not in seen:
                    seen[id(value)] = value
                    groups[type(value)].append(value)
            for kind, values in groups.items():
                openers[kind](values)

    def _opener_of(self, kind: type) -> Opener:
        if is_code(kind):
            return self._add_code
        if names := _FIXED_PARTS.get(kind):
            return lambda values: self._found.extend(getattr(it, name) for it in values for name in names)
        if kind in (tuple, frozenset):
            return lambda values: self._found.extend(chain.from_iterable(values))
        if kind in (list, set, deque):
            return self._add_items
        return self._add_instances if self._is_plain(kind) else self._add_others

    def _is_plain(self, kind: type) -> bool:
        """Whether its instances have no parts but their items, their slots and their `__dict__`."""
        if any(type(vars(it).get("__dict__")) is property for it in kind.__mro__):
            return False
        if hasattr(kind, "__getattr__") and _slots_in(kind):  # It would be called for one that is not set.
            return False
        return all(_is_of_a_plain_module(it) and _DISGUISES.isdisjoint(vars(it)) for it in own_bases(kind))

    def _add_instances(self, values: list[Any]) -> None:
        kind = type(values[0])
        names = [*_slots_in(kind), *(name for it in kind.__mro__ for name in _BASES.get(it, ()))]
        if kind.__dictoffset__:
            names.append("__dict__")
        if kind not in _BASES:
            names.append("__class__")
        self._add_attributes(values, names)
        if issubclass(kind, dict):
            keys: Any = OrderedDict.keys if issubclass(kind, OrderedDict) else dict.keys
            self._add_items([*(values if kind is dict else map(keys, values)), *map(dict.values, values)])
        elif issubclass(kind, tuple):
            self._found += chain.from_iterable(map(tuple.__iter__, values))

    def _add_code(self, values: list[Any]) -> None:
        pass

    def _add_others(self, values: list[Any]) -> None:
        self._others += values

    def has_changed(self) -> bool:
        if self._probes and any(it() for it in self._probes):
            return True
        if self._checksum is None and len(self._items[1]) < _FEW_ITEMS:
            return self._has_other_parts() or self._is_spent
        start_s, checksum = time.thread_time(), self._checksum
        is_changed = self._has_other_parts() or (checksum is not None and checksum[0]() != checksum[1])
        _note_cost(time.thread_time() - start_s)
        return is_changed or self._is_spent

    def has_surely_changed(self) -> bool:
        """For another thread than the caller's, on which a reducer may raise."""
        if self._has_other_parts() or self._is_spent:
            return True
        return (checksum := self._checksum) is not None and checksum[0]() not in (None, checksum[1])

    def _has_other_parts(self) -> bool:
        (namespaces, names, variables), (objects, attributes, values) = self._variables, self._attributes
        (views, items), (sized, lengths) = self._items, self._lengths
        try:
            return (
                any(map(is_not, map(dict.get, namespaces, names, repeat(_ABSENT)), variables))
                or any(map(is_not, map(getattr, objects, attributes, repeat(_ABSENT)), values))
                or any(map(is_not, chain.from_iterable(views), items))
                or list(map(len, sized)) != lengths
                or bool(self._empty_cells and gc.get_referents(*self._empty_cells))
            )
        except Exception:  # A cell has been emptied, or another thread is changing a dict.
            return True

    def spend(self) -> None:
        """From now on it reports a change."""
        self._is_spent = True
        self._clear()

    def let_go_if_changed(self) -> bool:
        """It needs the old values only until it has seen a change. Any thread may call this."""
        if self._has_other_parts():
            self.spend()
        return self._is_spent


def _note_cost(seconds: float) -> None:
    global _spent_s
    if seconds < _QUICK_S:  # Enough calls would add up to the warning, with nothing to give to `put`.
        return
    before_s, _spent_s = _spent_s, _spent_s + seconds
    if before_s < _SLOW_S <= _spent_s:
        warnings.warn(
            f"Calls have spent {_SLOW_S} s on checking whether their functions' large variables have "
            "changed. Give such a value to tenure.put(), and pass the handle as an argument.",
            stacklevel=1,
        )


_large: "weakref.WeakSet[Watch]" = weakref.WeakSet()
_large_lock = threading.Lock()
_timer: threading.Timer | None = None


def _reads_labels(code: CodeType) -> bool:
    inner = (it for it in code.co_consts if type(it) is CodeType)
    return not _READERS_OF_LABELS.isdisjoint(code.co_names) or any(map(_reads_labels, inner))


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


def is_code(kind: type) -> bool:
    """Whether its instances are classes, functions, modules, or what `remote` makes of a function."""
    is_remote = kind.__module__ == "tenure._api.remote" and kind.__name__ == "_Function"
    return is_remote or issubclass(kind, type | FunctionType | ModuleType)


def own_bases(kind: type) -> list[type]:
    return [it for it in kind.__mro__ if it not in _BASES]


def _package_of(kind: type) -> str:
    return str(kind.__module__).partition(".")[0]


def _is_of_a_plain_module(cls: type) -> bool:
    module = str(cls.__module__)
    return module in _PLAIN_MODULES or classes.is_of_the_job(module)


def _slots_in(kind: type) -> dict[str, Any]:
    bases = (vars(it) for it in kind.__mro__ if "__slots__" in vars(it))
    return {name: it for each in bases for name, it in each.items() if type(it) is MemberDescriptorType}
