"""The caller's side of the variables that travel: those assigned from outside, and those in `send`."""

import threading
from collections.abc import Container, Iterator, Mapping
from contextvars import ContextVar
from enum import Enum
from types import FunctionType, ModuleType
from typing import NamedTuple

from tenure._inspection import declarations, digests, history, modules
from tenure._inspection.history import LAST
from tenure._inspection.modules import ABSENT, Place
from tenure._native import Signs
from tenure._state import common_parts, copies, filling
from tenure._values import references
from tenure._values.watch import Watch


class Version(NamedTuple):
    time: int
    """Imports that began after this time have seen it."""
    copy: copies.Copy | None
    """`None` for the value that the import gave, and for one that cannot be sent."""
    digest: int | None = None
    """A worker whose own value has this digest keeps that."""
    author: str | None = None
    is_in_place: bool = False
    is_alias: bool = False
    """Whether the pickle only names another variable."""
    is_deletion: bool = False
    failure: str = ""
    """Why it cannot be sent."""
    is_unknown: bool = False
    """Whether it stands for a value that an import saw, and that has been replaced or changed since."""

    @property
    def key(self) -> str | None:
        """`None` if the worker is to have what its import gave."""
        return "deleted" if self.is_deletion else self.copy and self.copy.key


Values = dict[Place, tuple[Version, ...]]


class _Kept(NamedTuple):
    value: object
    watch: Watch
    version: Version
    compared: int | None = None
    """The variable's digest at the time. It shows changes that the watch passes over, such as a mock's."""


class Sender:
    """It keeps each pickle until the value changes, or a script's function or class in it does."""

    def __init__(self) -> None:
        self._kept: dict[tuple[Place, int], _Kept] = {}
        self._before: dict[tuple[Place, int], _Kept] = {}
        self._with_script_code: list[Watch] = []
        self._read: Mapping[str, digests.ModuleDigest] = {}
        self._together: dict[object, dict[Place, copies.Copy]] = {}

    def has_changed(self) -> bool:
        """The digests show all other changes."""
        return any(it.has_changed() for it in self._with_script_code) if self._with_script_code else False

    def note_signs(self, signs: Signs) -> None:
        for watch in self._with_script_code:
            watch.note_signs(signs)

    def values(
        self, job: dict[str, ModuleType], scope: digests.Scope, read: Mapping[str, digests.ModuleDigest]
    ) -> Values:
        self._before, self._kept, self._with_script_code = self._kept, {}, []
        self._read = read
        found: Values = {}
        for place, known in history.assigned.copy().items():
            if place[0] in job and not declarations.is_local(".".join(place)):
                found[place] = tuple(self._assigned(place, known, it, scope) for it in known.steps)
        declared = dict.fromkeys(_declared_places(job))
        for place in declared:
            found[place] = (*found.get(place, ()), self._declared(place, declared, scope))
        return found | {place: (*found[place][:-1], it) for place, it in self._sharing(found)}

    def _declared(self, place: Place, declared: Container[Place], scope: digests.Scope) -> Version:
        value = modules.read(place)
        if (home := references.place_of(value)) != place and home in declared:
            return Version(LAST, copies.dump(value), is_alias=True)
        is_in_place = "." in place[1] or history.is_as_imported(place, value)
        return self.version(place, LAST, value, scope)._replace(is_in_place=is_in_place)

    def _sharing(self, values: Values) -> Iterator[tuple[Place, Version]]:
        """The last versions that need other pickles, since they have parts in common."""
        last = {place: each[-1] for place, each in values.items() if each[-1].copy and not each[-1].is_alias}
        before, self._together = self._together, {}
        for group in common_parts.groups(last, self._read):
            key = tuple((it, last[it].key, common_parts.shares_of(it, self._read)) for it in group)
            if key not in before:
                before[key] = common_parts.dump_together({it: modules.read(it) for it in group})
            self._together[key] = before[key]
            for place, copy in before[key].items():
                yield place, last[place]._replace(copy=copy)

    def finish(self) -> None:
        """Lets go of the values that no longer travel."""
        self._before = {}

    def _assigned(
        self, place: Place, known: history.Assigned, step: history.Assignment, scope: digests.Scope
    ) -> Version:
        if step.value is known.original or step.value is history.UNKNOWN:
            return Version(step.time, None, is_unknown=step.value is history.UNKNOWN)
        version = self.version(place, step.time, step.value, scope)
        # After `data.PRICES += 1`, the variable still has the object that other modules have imported.
        return version._replace(author=step.author, is_in_place=history.is_as_imported(place, step.value))

    def version(self, place: Place, time: int, value: object, scope: digests.Scope) -> Version:
        if value is ABSENT:
            return Version(time, None, is_deletion=True)
        kept = self._kept.get((place, time)) or self._before.get((place, time))
        variable = common_parts.variable_at(place, self._read) if modules.read(place) is value else None
        compared = variable and variable.digest
        if kept is None or kept.value is not value or kept.compared != compared or kept.watch.has_changed():
            kept = _pickled(place, time, value, scope)._replace(compared=compared)
        self._kept[place, time] = kept
        if kept.version.copy and kept.version.copy.has_script_code:
            self._with_script_code.append(kept.watch)
        return kept.version


def _pickled(place: Place, time: int, value: object, scope: digests.Scope) -> _Kept:
    home = references.place_of(value)
    if home == place or history.is_as_imported(place, value):
        home = None
    watch = Watch(follows_code=True)
    watch.begin(value)
    try:
        copy = copies.dump_alias(value, home) if home else copies.dump(value, filling.own_place(place, value))
    except Exception as error:  # The comparison names the variable, if a task needs its module.
        return _Kept(value, watch, Version(time, None, failure=f"{type(error).__name__}: {error}"))
    digest = None if home or copy.has_script_code else digests.digest_of(value, scope).digest
    return _Kept(value, watch, Version(time, copy, digest, is_alias=home is not None))


def _declared_places(job: dict[str, ModuleType]) -> Iterator[Place]:
    for name in sorted(declarations.in_force.send):
        for place in _places_under(name, job):
            if not declarations.is_local(".".join(place)) and modules.owner_of(place)[0] is not ABSENT:
                yield place


def _places_under(name: str, job: dict[str, ModuleType]) -> Iterator[Place]:
    """A package, a module and a class each stand for all their data."""
    module, path = modules.split(name)
    is_class = isinstance(value := modules.read((module, path)), type) and value.__qualname__ == path
    if path and not (is_class and value.__module__ == module):
        yield from _parts_of((module, path)) if module in job else []
        return
    for each in [module] if path else [it for it in job if name in modules.prefixes(it)]:
        for inner, it in modules.variables_of(job[each]) if each in job else ():
            if name in modules.prefixes(f"{each}.{inner}") and not _is_code(it):
                yield from _parts_of((each, inner))


def _parts_of(place: Place) -> list[Place]:
    """The pickle of some objects is only their name, and others have none. Their attributes are sent."""
    value = modules.read(place)
    if type(value) is ContextVar:
        names = ["value"]
    elif issubclass(type(value), threading.local) or _is_at_its_own_name(place, value):
        names = [it for it in vars(value) if not it.endswith("_")]
        names += ["__defaults__", "__kwdefaults__"] if type(value) is FunctionType else []
    else:
        return [place]
    return [(place[0], f"{place[1]}.{it}") for it in names]


def _is_at_its_own_name(place: Place, value: object) -> bool:
    if issubclass(type(value), Enum):
        return modules.owner_of(place)[0] is type(value)
    if type(value) is not FunctionType or not history.is_as_imported(place, value):
        return False
    # A closure that pickle cannot find by its name is copied whole, which also brings its variables.
    return not value.__closure__ or "<" not in value.__qualname__


def _is_code(value: object) -> bool:
    is_descriptor = hasattr(type(value), "__get__")
    return (
        references.is_definition(value)
        or is_descriptor
        or getattr(type(value), "__module__", "") in ("__future__", "typing")
    )
