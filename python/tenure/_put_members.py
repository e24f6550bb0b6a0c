"""Objects that are both in a `put` value and in a list or dict of the script's that has changed since.

The changed variable comes with the task's function, so its entries are other copies, and `self in DESKS`
would be false. If the value's code makes such a test, the task's variable gets the value's own objects.
"""

import enum
import functools
import gc
from collections.abc import Iterable
from types import CodeType
from typing import Any

from tenure import _classes, _globals
from tenure._bytecode import steps_of
from tenure._summaries import serial_of

Members = dict[str, dict[int, object]]
"""By a variable's name, its entries by their serial numbers in the driver."""

_MOST_PARTS = 10_000
OF_THE_FUNCTION = "__tenure_members__"
_ATOMS = {bool, bytes, float, int, str, type(None)}

_OF_SCALARS = {"datetime", "decimal", "fractions", "numpy", "pandas"}

shared: set[str] = set()
"""The variables that may have had an object of a `put` value."""
_compared: set[str] = set()
"""Those of them in which the value's code looks for it."""


def parts_of(value: object) -> set[int] | None:
    """The ids of the objects in it, apart from code and constants. `None` if they are too many."""
    found, level = set[int](), [value]
    while level:
        new = {id(it): it for it in level if type(it) not in _ATOMS and not _globals.is_code(it)}
        level = [it for key, it in new.items() if key not in found]
        found.update(new)
        if len(found) + len(level := gc.get_referents(*level)) > _MOST_PARTS:
            return None
    return found


def note_shared(variables: _globals.Namespace, value: object) -> None:
    """Adds to `shared` those that have an object which can change, and which the value may have too."""
    if mutable := [name for name, it in variables.items() if name not in shared and not _is_fixed(it)]:
        parts = parts_of(value)
        for name in mutable:
            if parts is None or (own := parts_of(variables[name])) is None or not own.isdisjoint(parts):
                shared.add(name)


def _is_fixed(value: object) -> bool:
    if type(value) in _ATOMS or _globals.is_code(value):
        return True
    if type(value) is tuple:
        return all(map(_is_fixed, value))
    return isinstance(value, enum.Enum) or (
        str(type(value).__module__).partition(".")[0] in _OF_SCALARS
        and (type(value).__hash__ not in (None, object.__hash__))
    )


def of_a_put(code: CodeType, variables: _globals.Namespace, value: object) -> Members:
    """Those that this code may compare with the value's objects."""
    tables = {name: it for name, it in variables.items() if type(it) in (dict, list)}
    if not tables or not _compares(code):
        return {}
    parts = parts_of(value) or {id(value), *map(id, _entries_of(value))}
    members = {
        name: _by_serial(it for it in _entries_of(table) if id(it) in parts) for name, table in tables.items()
    }
    _compared.update(members := {name: it for name, it in members.items() if it})
    return members


def of_a_function(variables: _globals.Namespace, names: Iterable[str]) -> Members:
    return {
        name: _by_serial(_entries_of(variables.get(name))) for name in sorted(_compared.intersection(names))
    }


@functools.lru_cache(maxsize=4096)
def _compares(code: CodeType) -> bool:
    for step in steps_of(code):
        if step.opname in ("CONTAINS_OP", "IS_OP") or step.argval in ("==", "!=", "count", "index", "remove"):
            return True
    return any(_compares(it) for it in code.co_consts if type(it) is CodeType)


def _entries_of(table: Any) -> Iterable[object]:
    return list(table.values() if type(table) is dict else table if type(table) in (list, tuple) else ())


def _by_serial(entries: Iterable[object]) -> dict[int, object]:
    """Only the job's objects that equal nothing but themselves."""
    unique = (it for it in entries if type(it).__eq__ is vars(object)["__eq__"] and not _globals.is_code(it))
    jobs = (
        it for it in unique if (home := type(it).__module__) == "__main__" or _classes.is_of_the_job(home)
    )
    return {serial: it for it in jobs if (serial := serial_of(it))}


# In the worker


def united(namespace: _globals.Namespace, name: str, of_values: dict[int, object]) -> Any:
    """A copy of the variable, or `None`. An object that has changed since the `put` stays apart."""
    own, table = namespace.get(OF_THE_FUNCTION, {}).get(name, {}), namespace.get(name)
    if type(table) not in (dict, list) or not (serials := list(own.keys() & of_values.keys())):
        return None
    if not _globals.are_equal([own[it] for it in serials], [of_values[it] for it in serials]):
        return None
    twins = {id(own[it]): of_values[it] for it in serials}
    entries = [twins.get(id(it), it) for it in _entries_of(table)]
    return dict(zip(table, entries, strict=True)) if isinstance(table, dict) else entries
