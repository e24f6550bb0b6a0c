"""The settings in an object that both a pool's caller and its calls change.

A worker that has changed an object keeps its own, while one that starts later has the caller's newest. That
is harmless for a cache or a count. But the two must not disagree on a *setting*: a part that the calls' code
reads by its name and does not keep up itself, such as `SETTINGS["paths"]` or `MODEL.rate`.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from types import CodeType, ModuleType
from typing import Any, NamedTuple


from tenure._bytecode import Step, defined_in, steps_of

_MISSING: Any = object()
_MOST_ENTRIES = 1000
"""A larger dict is a table, which would be slow to compare."""
_ADDING = ("add", "append", "extend")
_OF_ALL_PARTS = {"__eq__", "__ge__", "__getstate__", "__gt__", "__hash__", "__le__", "__lt__", "__reduce__"}
"""These read every attribute, as a dataclass's do."""


class Names(NamedTuple):
    """Of keys and attributes."""

    read: set[object]
    kept_up: set[object]
    """One function both reads and writes each, as it does a cache."""
    filled: set[object]
    """Some function may give each its first value, as a `cached_property` does."""
    counted: set[object]
    """As in `+= 1` or `.append(row)`."""
    unpacked: set[str]
    """The variables that a call passes whole, as in `simulate(**SETTINGS)`."""


class Part(NamedTuple):
    own: Any
    callers: dict[Any, Any]
    key: object

    def take(self) -> None:
        if self.key in self.callers:
            self.own[self.key] = self.callers[self.key]
        else:
            del self.own[self.key]


def reachable(of_the_script: list[CodeType], of_modules: list[CodeType]) -> list[CodeType]:
    """The script's functions, and what they name. A class brings methods that only the caller uses."""
    found, by_name = list[CodeType](), dict[str, list[CodeType]]()
    for codes in (of_the_script, of_modules):
        for code in (it for it in codes if it.co_name not in _OF_ALL_PARTS):
            is_method = "." in code.co_qualname.rpartition("<locals>.")[2]
            is_called = code.co_name[:2] == "__" or (codes is of_the_script and not is_method)
            (found if is_called else by_name.setdefault(code.co_name, [])).append(code)
    for code in found:
        found += [it for name in _import_reads._names_in(code) for it in by_name.pop(name, ())]
    return found


def names_in(codes: Iterable[CodeType]) -> Names:
    found = Names(set(), set(), set(), set(), set())
    for code in (it for it in codes if it.co_name not in ("__repr__", "__str__")):
        for names, more in zip(found, _names_in(code), strict=True):
            names |= more  # type: ignore[operator]
    return found


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> Names:
    steps = steps_of(code)
    counts = {it.start for it in steps if it.is_sign("+=") or _is_method(it, _ADDING)}
    fills = (it for it in steps if it.opname == "STORE_SUBSCR" or _is_method(it, _reach._MUTATORS))
    writes = {it.start for it in (*fills, *(it for it in steps if it.opname == "STORE_ATTR"))}
    gets = {id(after) for step, after in pairwise(steps) if _is_method(step, ("get",))}
    read, written, counted = set[object](), set[object](), set[object]()
    for step, after in pairwise(steps):
        is_subscript = after.opname in ("BINARY_SUBSCR", "STORE_SUBSCR") or after[:2] == ("COPY", 2)
        if step.opname in ("LOAD_ATTR", "STORE_ATTR"):
            start = step.start
        elif step.opname == "LOAD_CONST" and type(step.argval) is str and (is_subscript or id(step) in gets):
            start = after.start if is_subscript else ()
        else:
            continue
        (counted if start in counts else written if start in writes else read).add(step.argval)
    unpacked = {step.argval for step, after in pairwise(steps) if after.opname == "DICT_MERGE"}
    written = set() if code.co_name == "__init__" else written
    filled = written | ({code.co_name} if "." in code.co_qualname else set())
    own = Names(read, read & written, filled, counted, unpacked)
    inner = names_in(defined_in(code))
    return Names(*(one | other for one, other in zip(own, inner, strict=True)))  # type: ignore[operator]


def _is_method(step: Step, names: tuple[str, ...]) -> bool:
    return step.opname in ("LOAD_ATTR", "LOAD_METHOD") and step.argval in names


class Comparison:
    """Of a variable's two values, which both began as `base`."""

    def __init__(
        self, variable: str, own: object, callers: object, base: object, is_same: Callable[[Any, Any], bool]
    ) -> None:
        self._variable, self._is_same, self._seen = variable, is_same, set[int]()
        self._of_the_worker: list[tuple[tuple[object, ...], object]] = []
        """The keys that lead to each, and its value."""
        self._of_the_caller: list[Part] = []
        """The worker has left these alone."""
        self._compare(own, callers, base, ())

    def settings(self, names: Callable[[], Names], *, are_named: bool = True) -> Iterator[Part]:
        """Those that only the caller has changed. Unless `are_named`, also those that seem unread."""
        for part in self._of_the_caller:
            it, key = names(), part.key
            is_empty = any(part.own.get(key) is empty for empty in (None, False))
            is_of_the_calls = key in it.kept_up or key in it.counted or (is_empty and key in it.filled)
            if (not are_named or key in it.read or self._variable in it.unpacked) and not is_of_the_calls:
                yield part

    def has_only_counted(self, names: Names) -> bool:
        """Otherwise the worker may have worked something out from the old settings, and kept it."""
        logs = names.counted - names.read
        return all(
            not logs.isdisjoint(path) or (path[-1] in names.counted and type(value) in (int, float))
            for path, value in self._of_the_worker
        )

    def _compare(self, own: Any, callers: Any, base: Any, path: tuple[object, ...]) -> bool:
        """Returns whether they have named parts."""
        if not (type(own) is type(callers) is type(base) and has_named_parts(own)):
            return False
        if id(own) in self._seen:
            return True
        self._seen.add(id(own))
        mine, theirs, first = (_modules.entries_of(it) or {} for it in (own, callers, base))
        is_cache = isinstance(own, dict) and mine.keys() != first.keys()
        for key in {**mine, **theirs, **first}:
            parts = [it.get(key, _MISSING) for it in (mine, theirs, first)]
            if parts[0] is not parts[2] and not self._is_same(parts[0], parts[2]):
                if not self._compare(parts[0], parts[1], parts[2], (*path, key)):
                    self._of_the_worker.append(((*path, key), parts[0]))
            elif not (is_cache and (key in theirs) != (key in first)) and not self._is_same(*parts[1:]):
                self._of_the_caller.append(Part(_modules.entries_of(own), theirs, key))
        return True


def has_named_parts(value: object) -> bool:
    entries = None if issubclass(type(value), type | ModuleType) else _modules.entries_of(value)
    return entries is not None and len(entries) <= _MOST_ENTRIES
