"""The variables that the methods of a script's classes use, for an `imap` that has yet to read its items.

An iterator runs constructors, which often count or draw. So what only they and their helpers use is left out.
"""

import contextlib
from collections.abc import Container, Iterable, Iterator
from typing import Any

from tenure._connectors.script.caller import is_local
from tenure._inspection import reach
from tenure._interpreter.bytecode import names_in
from tenure._interpreter.main_module import script_globals
from tenure._script_globals.variables import CONSTRUCTORS
from tenure._values.checksums import checksum_of

Key = tuple[int, str]
"""The `id` of a variable's holder, and its name."""


class ItemVariables:
    def __init__(self, function: object, left_out: Container[Key]) -> None:
        used = (it for it in _used_with(function) if (id(it[0]), it[1]) not in left_out and not is_local(*it))
        self._first = {(id(holder), name): (holder, _checksum(holder, name)) for holder, name in used}
        self._checked: dict[Key, object] = {}

    def has_changed(self, key: Key, pickled: object) -> bool:
        """`pickled` is what a call is about to carry. The variable is read again only if that is new."""
        if key not in self._first or self._checked.get(key) == pickled:
            return False
        holder, first = self._first[key]
        if _checksum(holder, key[1]) != first:
            return True
        self._checked[key] = pickled
        return False


def _used_with(function: object) -> Iterator[tuple[Any, str]]:
    namespace = script_globals()
    named = (it for it in namespace.copy().values() if issubclass(type(it), type))
    classes = {id(it): it for it in named if reach.is_pickled_by_value(it)}.values()
    holders: list[Any] = [namespace, *classes]
    variables = [(it, name, value) for it in holders for name, value in _members_of(it).copy().items()]
    called = reach.functions_among(reach.mentioned_by(function)) if classes else []
    names = _names_in(called).union(*map(_entries_of, classes))
    while reached := [it for it in variables if it[1] in names and it[1] not in CONSTRUCTORS]:
        variables = [it for it in variables if it[1] not in names]
        yield from ((holder, name) for holder, name, _ in reached if not name.startswith("__"))
        names |= _names_in(value for *_, value in reached if hasattr(type(value), "__get__"))


def _entries_of(cls: type) -> set[str]:
    """The members that any code may use on an instance, including a module's or a library's."""
    helpers = _names_in(vars(base).get(name) for base in cls.__mro__ for name in CONSTRUCTORS)
    members = (name for name, it in vars(cls).copy().items() if type(it) not in (classmethod, staticmethod))
    return {it for it in members if it not in helpers and (it[:1] != "_" or it.endswith("__"))}


def _names_in(code: Iterable[object]) -> set[str]:
    """It looks inside properties and decorators."""
    parts = reach.walk(code, _wrapped_by)
    return {name for it in reach.functions_among(parts) for name in names_in(it.__code__)}


def _wrapped_by(objects: reach.Objects) -> list[object]:
    """Not the rest of a closure, which from Python 3.14 on may have a whole class's members."""
    cells = [cell for it in reach.functions_among(objects) for cell in it.__closure__ or ()]
    cached = [it.__wrapped__ for it in objects.values() if type(it) is reach.Cached]
    return cached + [it for it in reach.parts_of(*cells) if reach.is_code(type(it))]


def _members_of(holder: Any) -> Any:
    return holder if type(holder) is dict else vars(holder)


def _checksum(holder: Any, name: str) -> int | None:
    with contextlib.suppress(Exception):  # A script has much that no call could carry.
        return checksum_of(_members_of(holder)[name])
    return None
