"""The worker's side of the variables that travel. It puts in each the value that it had at a given time.

A repeated import must see the assignments that came before the caller's import, and no others. Afterwards
each variable gets back what the task had, which the task may have changed. A variable that other threads can
see is never set back. The import then reads and writes the earlier value beside it.
"""

import contextlib
import functools
import importlib
import sys
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from tenure._inspection import digests, history, modules
from tenure._inspection.history import LAST
from tenure._inspection.modules import ABSENT, Place
from tenure._state import copies, filling, turns
from tenure._state.sent import Values, Version
from tenure._values import references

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
        self._common: dict[str, tuple[object, ...]] = {}
        self._unproven: dict[Place, bool] = {}
        """The variables that were loaded since the last comparison, and whether each kept its own value."""
        self._must_copy: set[Place] = set()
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
        self._values, self._common, self._unproven = values, {}, {}

    def show(self, time: int = LAST + 1) -> None:
        outer, self._time = self._time, time
        for place in self._values:
            self._show(place)
        if self._busy:
            self._time = outer

    def read_at(self, place: Place, time: int) -> tuple[object, ...]:
        """What the variable had at that time, if it has another object now. The module is left as it is."""
        if (version := self._other_version(place, time)) is None:
            return ()
        put_aside = self._variables[place].put_aside
        if version.key not in put_aside:
            self._busy.add(place)
            try:
                put_aside[version.key] = self._load(place, version)
            finally:
                self._busy.discard(place)
                self._unproven.pop(place, None)
        return (put_aside[version.key].value,)

    def write_at(self, place: Place, time: int, value: object) -> bool:
        """Returns whether the caller has assigned the variable since, so that the module keeps its value."""
        if (version := self._other_version(place, time)) is not None:
            self._variables[place].put_aside[version.key] = _Held(value)
        return version is not None

    def copy_after_all(self, differing: Callable[[], Collection[str]]) -> bool:
        """An equal value may still share other objects than the caller's. Returns whether it copied any."""
        loaded, self._unproven = self._unproven, {}
        if not any(loaded.values()) or not (names := differing()):
            return False
        # A difference is named after only one of the variables that lead to the object.
        replaced = {it for it, is_own in loaded.items() if is_own and not self._values[it][-1].is_in_place}
        places = [it for it in loaded if (".".join(it) in names or it in replaced) and self.is_untouched(it)]
        for place in places:
            self._must_copy.add(place)
            self._variables[place].shown = _STALE
        for place in places:
            self._show(place)
        return bool(places)

    def unknown_at(self, time: int) -> list[str]:
        """The variables that cannot have the value which an import at that time saw in the caller."""
        seen = {place: [it for it in each if it.time < time] for place, each in self._values.items()}
        return [".".join(it) for it in seen if it[0] in sys.modules and seen[it] and seen[it][-1].is_unknown]

    def will_withhold(self) -> bool:
        """Whether a variable may be about to lose its value, since its author is being imported."""
        return any(each[-1].author and self.has_shown(place) for place, each in self._values.items())

    def has_shown(self, place: Place) -> bool:
        return place in self._variables and self._variables[place].shown is not None

    @contextlib.contextmanager
    def replacing(self, place: Place) -> Iterator[None]:
        """The block may give the variable another copy of its value, which is no task's change."""
        was_untouched = self.is_untouched(place)
        yield
        if was_untouched:
            self._variables[place].value = modules.read(place)

    def is_untouched(self, place: Place) -> bool:
        """Whether the variable still has the object that it was given."""
        return place in self._variables and modules.read(place) is self._variables[place].value

    def _other_version(self, place: Place, time: int) -> Version | None:
        if place not in self._variables or place in self._busy:
            return None
        version = self._version_at(place, time)
        return None if version.key == self._variables[place].shown else version

    def _version_at(self, place: Place, time: int) -> Version:
        # Code that can run here too may have assigned a flag that says that a set-up has run.
        due = [it for it in self._values[place] if it.time < time and it.author not in sys.modules]
        is_withheld = any(it.time < time and it not in due for it in self._values[place][-1:])
        return due[-1] if due and not is_withheld else Version(0, None)

    def _show(self, place: Place) -> None:
        module = sys.modules.get(place[0])
        if module is None or place in self._busy or not modules.is_ready(module):
            return
        if self._time <= LAST and not turns.may_set_back(place[0]):
            return
        version = self._version_at(place, self._time)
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
        variable.put_aside[variable.shown] = _Held(own, filling.shallow_copy(own) if is_reused else ABSENT)
        if held.contents is not ABSENT:
            filling.fill(held.value, held.contents)
        modules.write(place, held.value)
        variable.put_aside.pop(version.key, None)
        variable.shown, variable.value = version.key, held.value

    def _load(self, place: Place, version: Version) -> _Held:
        if version.copy is None:
            return _Held(ABSENT)
        own = modules.read(place)
        may_keep = own is not ABSENT and version.digest is not None and place not in self._must_copy
        self._unproven[place] = may_keep and version.digest == digests.digest_of(own, self._scope()).digest
        if self._unproven[place]:
            return _Held(own)
        value = self.load_copy(version.copy)
        own = modules.read(place)
        return _Held(own, value) if version.is_in_place and filling.can_fill(own, value) else _Held(value)

    def load_copy(self, copy: copies.Copy) -> object:
        with history.repeated():
            return copy.load(functools.partial(self._find, copy.common))

    def _find(self, common: copies.Copy | None, module: str, path: str) -> object:
        if common is not None and module == copies.COMMON:
            if common.key not in self._common:
                self._common.setdefault(common.key, common.load(functools.partial(self._find, None)))
            return self._common[common.key][int(path)]
        importlib.import_module(module)
        if (module, path) in self._values:
            self._show((module, path))
        return references.value_at(module, path)
