"""A `put` value that holds a part of a global which its own methods read, as after `self.market = FX`.

Each of a task's values brings a copy of that global, and the task keeps one. **A holder stays with the copy
that is kept**, if the two are equal. It is loaded with the parts of the copy that the task has already. Where
those cannot be matched, its own copy replaces one that nothing else holds.

Two holders with the same code stay apart, since they may be two reads of one handle.
"""

import enum
import operator
from collections.abc import Callable, Iterable
from types import FunctionType
from typing import NamedTuple

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach
from tenure._script_globals.namespaces import Namespace, fingerprint_of, parts_by_path
from tenure._values import classes
from tenure._values.stand_ins import Loads

CONSTRUCTORS = {"__init__", "__init_subclass__", "__new__", "__post_init__"}

Readers = dict[str, tuple[str, ...]]
"""For each global that a value holds, the names of its functions that mention that."""


class Holding(NamedTuple):
    copies: Namespace
    readers: Readers


# The caller's side


def readers_in(value: object, definitions: Iterable[object], namespace: Namespace) -> Readers:
    found: Readers = {}
    code = (it.__code__ for it in definitions if type(it) is FunctionType and it.__globals__ is namespace)
    for each in sorted((it for it in code if it.co_name not in CONSTRUCTORS), key=lambda it: it.co_qualname):
        for name in namespace.keys() & cloudpickle._extract_code_globals(each):
            found[name] = *found.get(name, ()), each.co_qualname
    parts = {name: _with_identity(reach.objects_in([namespace.get(name)])) for name in sorted(found)}
    own = reach.objects_in([value]) if any(parts.values()) else {}
    return {name: found[name] for name, it in parts.items() if not it.isdisjoint(own.keys())}


def _with_identity(objects: reach.Objects) -> set[int]:
    """A program may test even a frozen instance with `is`."""
    kinds = set(map(type, objects.values()))
    kinds = {it for it in kinds if reach.is_jobs(it) and not issubclass(it, enum.Enum | type)}
    return {*reach.mutable_among(objects), *(key for key, it in objects.items() if type(it) in kinds)}


def stand_ins_for(value: object, held: Holding, match: Callable[..., object]) -> list[tuple[object, Loads]]:
    """For the outermost objects that it shares with the globals. There are none if it is itself in one."""
    shared = reach.objects_in(held.copies.values())
    met = (it for key, it in reach.objects_in([value], shared).items() if key in shared)
    outermost = [it for it in met if _with_identity(reach.objects_in([it]))]
    with_paths = {id(it) for each in held.copies.values() for _, it in parts_by_path(each)}
    if id(value) in shared or not with_paths.issuperset(map(id, outermost)):
        return []
    step = Loads(match, held, outermost)
    return [(it, Loads(operator.getitem, step, at)) for at, it in enumerate(outermost)]


# The worker's side


class Held:
    """The running task's globals whose present copies have holders."""

    def __init__(self, namespace: Namespace) -> None:
        self._namespace = namespace
        self.newer: Namespace = {}
        """For each, a newer copy that has been passed over, or else the present one."""
        self._readers: dict[str, set[tuple[str, ...]]] = {}
        self._matched = set[str]()
        """Those of the value that is being loaded."""

    def clear(self) -> None:
        for it in self.newer, self._readers, self._matched:
            it.clear()

    def match(self, held: Holding, given: set[str], parts: list[object]) -> list[object]:
        """Returns the task's own objects for these parts of the value's copies, or else the same ones."""
        names = [it for it in self._joinable(held, given) if self._namespace[it] is not held.copies[it]]
        if not names or any(self._is_repeated(it, held.readers[it]) for it in names):
            return parts
        if not all(self._is_equal(it, held.copies[it]) for it in names):
            return parts
        own: reach.Objects = {}
        for name in names:
            by_path = dict(parts_by_path(self._namespace[name]))
            copied = _with_identity(reach.objects_in([held.copies[name]]))
            for path, part in parts_by_path(held.copies[name]):
                if (
                    own.setdefault(id(part), by_path.get(path)) is not by_path.get(path)
                    and id(part) in copied
                ):
                    return parts
        dropped = _with_identity(reach.objects_in(held.copies[it] for it in names))
        kept = reach.objects_in(it for name, it in held.copies.items() if name not in names)
        if not dropped.isdisjoint(kept) or any(own.get(id(it), it) is None for it in parts):
            return parts
        self._matched.update(names)
        return [own.get(id(it), it) for it in parts]

    def note(self, held: Holding, given: set[str]) -> None:
        """The value has been loaded. Of two holders that stay apart the newer counts, as its methods do."""
        for name in self._joinable(held, given):
            copy = self._namespace[name] if name in self._matched else held.copies[name]
            if self._namespace[name] is copy or self.newer.get(name) is copy or self._can_replace(name, copy):
                self._namespace[name] = self.newer[name] = copy
                self._readers.setdefault(name, set()).add(held.readers[name])
        self._matched.clear()

    def _is_repeated(self, name: str, readers: tuple[str, ...]) -> bool:
        """An input that stayed apart would, if it were newer, part the holders with other code too."""
        earlier = self._readers.get(name, set())
        has_started = classes.running is not None and classes.running.has_started
        return readers in earlier and (has_started or len(earlier) == 1)

    def _joinable(self, held: Holding, given: set[str]) -> list[str]:
        return [it for it in held.copies if it in given and not declarations.is_local(f"__main__.{it}")]

    def _can_replace(self, name: str, copy: object) -> bool:
        """Reference counts say nothing of a frozen instance, which an argument may hold."""
        if name in self.newer or not reach.mutable_among(reach.objects_in([copy])):
            return False
        return not reach.held_elsewhere([self._namespace[name]]) and self._is_equal(name, copy)

    def _is_equal(self, name: str, copy: object) -> bool:
        return (present := fingerprint_of(self._namespace[name])) is not None and present == fingerprint_of(
            copy
        )
