"""Tells, at every call, whether the caller has changed some variables, or anything that their pickle has.

A value is one of three things:

- A constant, which is compared by its identity.
- Taken apart, if the garbage collector sees all its parts. Native code compares those by identity.
- Anything else, which is left to `checksums`. That is the rule, and the first two only save time.

Each object is noted before it is searched, so a change by another thread shows at the next look.
"""

import collections
import contextlib
import copyreg
import dataclasses
import datetime
import enum
import functools
import gc
import time
import types
import warnings
from collections.abc import Callable, Iterable
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._code import sender
from tenure._inspection import reach
from tenure._inspection.digests import caches
from tenure._interpreter import lazy_annotations
from tenure._interpreter.reducers import REGISTERED
from tenure._native import Parts, Signs
from tenure._values import cached_results, quoted, references, wrappers
from tenure._values.checksums import Checksums

_SLOW_S = 10
_QUICK_S = 0.001
_FEW_PARTS = 1000
"""A look at fewer is not timed, since reading the clock would slow a small call."""

_IMMUTABLE = {
    *(classmethod, frozenset, property, staticmethod, tuple),
    *(types.BuiltinFunctionType, types.MappingProxyType, types.MethodType),
}
_CONTAINERS = {collections.deque, dict, list, set, types.CellType}
_BASES = {
    *(collections.Counter, collections.OrderedDict, collections.defaultdict, functools.partial),
    *(dict, float, int, object, str, tuple, types.SimpleNamespace),
}
"""The libraries' classes that hide no mutable part from the collector, and whose subclasses do not either."""
_PLAIN_MODULES = {"abc", "argparse", "collections.abc", "dataclasses", "enum", "typing"}
_HOOKS = reach.PICKLING_METHODS - {"__setstate__"} | {"__class__", "__getattribute__"}
_HOOKS_OF_A_DICT = _HOOKS | {"__iter__", "items", "keys"}
_PLAIN_HOOKS = [
    vars(collections.namedtuple("Row", ()))["__getnewargs__"].__code__,
    vars(dataclasses)["_dataclass_getstate"].__code__,
]
"""These only list an instance's items or slots."""
_OF_A_REMOTE_FUNCTION = {"_options", "_template"}
"""The first never changes, and the second is not sent."""

_spent_s = 0.0


class Watch:
    def __init__(self, follows_code: bool = False) -> None:
        """With `follows_code`, it searches the functions, classes and modules that are pickled by value."""
        self._follows_code, self._is_spent = follows_code, False
        self._clear()

    def _clear(self) -> None:
        self._found: list[Any] = []
        """The values that are yet to be searched."""
        self._parts, self._part_count = Parts(()), 0
        self._signs = Signs()
        """The variables and the parts."""
        self._signs.add_parts(self._parts)
        self._checksums: Checksums | None = None
        self._code = set[int]()
        """The `id`s of the functions and classes that it has searched."""
        self._probes: list[Callable[[], bool]] = []

    def add_variables(self, namespace: dict[str, Any], names: Iterable[str]) -> None:
        self._found += self._signs.add_variables(namespace, *names)

    def add_probe(self, has_changed: Callable[[], bool]) -> None:
        self._probes.append(has_changed)

    def add_shallow(self, obj: Any) -> None:
        """Notes which parts it has, and keeps those alive, but does not search them."""
        if type(obj) is FunctionType:  # These are made as they are first read, which would be a change.
            vars(obj), lazy_annotations.of(obj)
        self._parts.add(0, obj)

    def add_attributes(self, obj: Any) -> None:
        """Notes which object each of them is, whether or not its pickle has that."""
        if type(obj).__dictoffset__:
            with contextlib.suppress(AttributeError):
                self._parts.add(0, object.__getattribute__(obj, "__dict__"))
        self._parts.add(0, obj)

    def begin(self, *values: object, apart_from: Iterable[object] = ()) -> None:
        """Call it before the values are pickled, or a change in between would never be sent."""
        seen: reach.Objects = {id(it): it for it in apart_from}
        self._found += values
        try:
            while others := self._search(seen):  # They may lead to code, and that to more of them.
                self._checksums = self._checksums or Checksums()
                self._found += self._checksums.add(others)
        except Exception:  # The caller then pickles the values again, and sees the error.
            self.spend()

    def cover(self, pickled: Iterable[object]) -> None:
        """The pickler has written these functions and classes, whether or not the search has led to them."""
        self.begin(*(it for it in pickled if id(it) not in self._code))

    def _search(self, seen: reach.Objects) -> list[object]:
        """Returns the values that it cannot take apart."""
        others: list[object] = []
        while self._found:
            level, self._found = self._found, []
            self._part_count += len(level)
            groups: dict[type, list[Any]] = {
                it: [] for it in set(map(type, level)) if not reach.is_constant(it) or it.__name__ == "ufunc"
            }
            for value in [it for it in level if type(it) in groups] if groups else ():
                if id(value) not in seen:
                    groups[type(value)].append(seen.setdefault(id(value), value))
            for kind, values in groups.items():
                if reach.is_code(kind):
                    self._add_code(values if self._follows_code else [])
                elif kind in (datetime.datetime, datetime.time):
                    self._found += (it.tzinfo for it in values)
                elif reach.is_constant(kind):  # A ufunc may be made of a function.
                    self._found += filter(callable, gc.get_referents(*values))
                elif kind in _IMMUTABLE:
                    self._found += gc.get_referents(*values)
                elif kind in _CONTAINERS or (_shows_its_parts(kind) and not _has_hooks(kind)):
                    self._take_apart(kind, values)
                else:
                    others += values
                    self._add_states(values if _shows_its_parts(kind) and kind.__dictoffset__ else [])
        return others

    def _take_apart(self, kind: type, values: list[Any]) -> None:
        if kind.__dictoffset__:  # Making an instance's dict is a change, so it comes first.
            self._found += map(vars, values)
        for value in values:
            self._parts.add(0, value)
        if issubclass(kind, dict):  # The collector skips the values that an instance stores for its dict.
            self._found += chain.from_iterable(chain(map(dict.keys, values), map(dict.values, values)))
        if kind is not dict:
            self._found += gc.get_referents(*values)

    def _add_states(self, values: list[Any]) -> None:
        """The attributes that a `__getstate__` passes on are taken apart, which is much quicker."""
        for value in values:
            self._checksums = self._checksums or Checksums()
            self.add_variables(vars(value), self._checksums.pass_over_state_of(value))

    def _add_code(self, values: list[Any]) -> None:
        for code in [it for it in values if id(it) not in self._code]:
            self._code.add(id(code))
            if reach.is_remote(type(code)):
                self._add_remote(vars(code))
            elif wrappers.is_wrapper(code):
                self._add_wrapper(code)
            elif type(code) is reach.Cached or _is_sent_by_name(code):
                continue
            elif issubclass(type(code), ModuleType):
                self.add_shallow(vars(code))
                self.add_variables(vars(code), vars(code).keys() - {"__builtins__"})
            elif type(code) is FunctionType:
                self._add_function(code)
            elif code.__flags__ & copyreg._HEAPTYPE:  # type: ignore[attr-defined]
                self._add_class(code)

    def _add_remote(self, attributes: dict[str, Any]) -> None:
        if "_function" not in attributes:
            return self.add_variables(attributes, attributes.keys() & {"function"})
        names = attributes.keys() - _OF_A_REMOTE_FUNCTION
        self.add_variables(attributes, names)
        self.add_probe(lambda: attributes.keys() - _OF_A_REMOTE_FUNCTION != names)

    def _add_wrapper(self, wrapper: Any) -> None:
        if type(wrapper) is FunctionType:  # It is under `singledispatch`.
            self._found.append(vars(wrapper).get("registry"))
        else:
            caches.watch_clearings(wrapper)
            self.add_probe(cached_results.Results(wrapper).has_changed)
        self.add_shallow(vars(wrapper))
        self._found += wrapper.__wrapped__, *wrappers.attributes_of(wrapper).values()

    def _add_function(self, function: FunctionType) -> None:
        quoted.note(function)
        if references.module_of(function) is None:  # A module's globals are compared, and not sent.
            self.add_variables(function.__globals__, cloudpickle._extract_code_globals(function.__code__))
        self.add_shallow(function)
        self._found += function.__closure__, function.__defaults__, function.__kwdefaults__
        self._found += vars(function), lazy_annotations.of(function)

    def _add_class(self, cls: type) -> None:
        with contextlib.suppress(Exception):  # The first pickle of an instance would add this attribute.
            copyreg._slotnames(cls)  # type: ignore[attr-defined]
        lazy_annotations.of_class(cls)  # The first pickle of the class would add them too.
        self.add_shallow(cls)
        self._found += vars(cls), cls.__bases__, type(cls)
        if issubclass(cls, enum.Enum):
            self._found += map(vars, cls.__members__.values())

    @property
    def is_quick(self) -> bool:
        return self._checksums is None and self._part_count < _FEW_PARTS

    def has_changed(self) -> bool:
        if self._probes and any(it() for it in self._probes):
            return True
        if self.is_quick:
            return self._signs.have_changed() or self._is_spent
        start_s, checksums = time.thread_time(), self._checksums
        is_changed = self._signs.have_changed() or (checksums is not None and checksums.differ() is not False)
        _note_cost(time.thread_time() - start_s)
        return is_changed or self._is_spent

    def has_surely_changed(self) -> bool:
        """For another thread than the caller's, on which a reducer may raise."""
        checksums = self._checksums
        is_changed = self._is_spent or self._signs.have_changed()
        return is_changed or (checksums is not None and checksums.differ() is True)

    def note_signs(self, signs: Signs) -> None:
        """While those hold, `has_changed` is false."""
        signs.include(self._signs)
        if self._is_spent:
            signs.spend()
        footprints = Signs() if self._checksums is None else self._checksums.footprints()
        if footprints is None or not (self.is_quick or Parts.can_watch_pages()):  # It may have to warn.
            signs.add_call(False, self.has_changed)
            return
        signs.include(footprints)
        for probe in self._probes:
            signs.add_call(False, probe)

    def spend(self) -> None:
        """From now on it reports a change."""
        self._is_spent = True
        self._signs.spend()
        if self._checksums is not None:
            self._checksums.forget_footprints()
        self._clear()

    def expire(self) -> bool:
        """For `expiry`. A view that the program has dropped must not pin its object until the next call."""
        if self._signs.have_changed():
            self.spend()
        elif self._checksums is not None:
            self._checksums.expire()
        return not self._is_spent and sender.current is not None


def _shows_its_parts(kind: type) -> bool:
    """Whether its instances have no parts but their items, their slots and their `__dict__`."""
    if any(type(vars(it).get("__dict__")) is property for it in kind.__mro__):
        return False
    return all(
        it in _BASES or reach.module_name_of(it) in _PLAIN_MODULES or reach.is_jobs(it) for it in kind.__mro__
    )


def _has_hooks(kind: type) -> bool:
    """Whether a pickle of an instance may have more than its parts."""
    names = _HOOKS_OF_A_DICT if issubclass(kind, dict) else _HOOKS
    hooks = (vars(it)[name] for it in kind.__mro__ if it not in _BASES for name in names & vars(it).keys())
    has_own = any(getattr(it, "__code__", None) not in _PLAIN_HOOKS for it in hooks)
    return has_own or kind in REGISTERED


def _is_sent_by_name(code: Any) -> bool:
    is_task = type(code) is FunctionType and references.place_of_decorated(code) is not None
    return is_task or cloudpickle._should_pickle_by_reference(code)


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
