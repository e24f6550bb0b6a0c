"""The worker's side of the variables that travel. It puts in each the value that it had at a given time.

A repeated import must see the assignments that came before the caller's import, and no others. Afterwards
each variable gets back what the task had, which the task may have changed.
"""

import collections
import copy
import importlib
import sys
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any, NamedTuple

from tenure._state import digests, history, modules, references
from tenure._state.history import LAST
from tenure._state.modules import ABSENT, Place
from tenure._state.sent import Values, Version

_TABLES = (dict, set, collections.OrderedDict, collections.defaultdict, collections.Counter)
_STALE = "stale"


class _Held(NamedTuple):
    value: object
    contents: object = ABSENT
    """A shallow copy of the value, if other versions take the same object."""


class _Variable:
    def __init__(self) -> None:
        self.shown: str | None = None
        """The key of the version that the variable has."""
        self.value: object = ABSENT
        """What was last put there."""
        self.put_aside: dict[str | None, _Held] = {}


class Receiver:
    def __init__(self, scope: Callable[[], digests.Scope]) -> None:
        self._scope = scope
        self._values: Values = {}
        self._variables: dict[Place, _Variable] = {}
        self._busy: set[Place] = set()
        self._time = LAST
        self.failures: dict[Place, str] = {}

    def replace(self, values: Values) -> None:
        """A set-up has run since the last ones, and may have changed or rebound any of them."""
        for place, variable in list(self._variables.items()):
            if place not in values and modules.read(place) is variable.value:
                self._switch(place, Version(LAST, None))
            if place not in values or variable.shown is None:
                del self._variables[place]
            else:
                variable.shown = _STALE
                variable.put_aside = {None: variable.put_aside[None]}
        self._values = values

    def show(self, time: int = LAST + 1) -> None:
        outer, self._time = self._time, time
        for place in self._values:
            self._show(place)
        if self._busy:
            self._time = outer

    def is_untouched(self, place: Place) -> bool:
        """Whether the variable still has the object that it was given."""
        return place in self._variables and modules.read(place) is self._variables[place].value

    def _show(self, place: Place) -> None:
        module = sys.modules.get(place[0])
        if module is None or place in self._busy or not modules.is_ready(module):
            return
        # Code that can run here too may have assigned a flag that says that a set-up has run.
        due = [it for it in self._values[place] if it.time < self._time and it.author not in sys.modules]
        is_withheld = any(it.time < self._time and it not in due for it in self._values[place][-1:])
        version = due[-1] if due and not is_withheld else Version(0, None)
        self._busy.add(place)
        try:
            self._switch(place, version)
            self.failures.pop(place, None)
        except Exception as error:  # The comparison names the variable.
            self.failures[place] = f"{type(error).__name__}: {error}"
        finally:
            self._busy.discard(place)

    def _switch(self, place: Place, version: Version) -> None:
        variable = self._variables.setdefault(place, _Variable())
        if variable.shown == version.key:
            return
        held = variable.put_aside.get(version.key) or self._load(place, version)
        if version.author in sys.modules:  # Loading it has imported the module that assigns it.
            return
        own = modules.read(place)
        is_reused = held.contents is not ABSENT and held.value is own
        variable.put_aside[variable.shown] = _Held(own, _shallow_copy(own) if is_reused else ABSENT)
        if held.contents is not ABSENT:
            _fill(held.value, held.contents)
        modules.write(place, held.value)
        variable.put_aside.pop(version.key, None)
        variable.shown, variable.value = version.key, held.value

    def _load(self, place: Place, version: Version) -> _Held:
        if version.copy is None:
            return _Held(ABSENT)
        own = modules.read(place)
        if own is not ABSENT and version.digest == digests.digest_of(own, self._scope()).digest:
            return _Held(own)
        with history.repeated():
            value = version.copy.load(self._find)
        own = modules.read(place)
        return _Held(own, value) if version.is_in_place and _can_fill(own, value) else _Held(value)

    def _find(self, module: str, path: str) -> object:
        importlib.import_module(module)
        if (module, path) in self._values:
            self._show((module, path))
        return references.value_at(module, path)


def _can_fill(own: Any, new: Any) -> bool:
    """Whether `own` can take the contents of `new`, so that whatever else refers to it follows."""
    kind = type(own)
    if kind is not type(new) or own is new or references.is_definition(own):
        return False
    if _is_array(own):
        return bool(own.flags.writeable and own.shape == new.shape and own.dtype == new.dtype)
    return kind in (*_TABLES, list, bytearray, collections.deque) or _has_only_attributes(kind)


def _is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def _has_only_attributes(kind: type) -> bool:
    """Whether all the state of its instances is in their `__dict__`."""
    plain = kind.__basicsize__ == _Variable.__basicsize__ and not kind.__itemsize__ and kind.__dictoffset__
    has_slots = any(vars(it).get("__slots__") for it in kind.__mro__)
    return kind is SimpleNamespace or (bool(plain) and not has_slots)


def _shallow_copy(value: Any) -> object:
    return SimpleNamespace(**vars(value)) if _has_only_attributes(type(value)) else copy.copy(value)


def _fill(own: Any, new: Any) -> None:
    if _is_array(own):
        own[...] = new
    elif type(own) in (list, bytearray):
        own[:] = new
    elif type(own) is collections.deque:
        own.clear()
        own.extend(new)
    else:
        target, source = (own, new) if type(own) in _TABLES else (vars(own), vars(new))
        target.clear()
        target.update(source)
        if type(own) is collections.defaultdict:
            own.default_factory = new.default_factory
