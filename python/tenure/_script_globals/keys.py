"""An argument that is also a key of a table of the script or of a module.

An object that equals only itself arrives as a copy, which the task would not find in that table.
"""

from collections.abc import Iterable, Mapping
from typing import NoReturn

from tenure._script_globals.data import is_of_the_job, objects_in
from tenure._state import caller, declarations
from tenure.exceptions import StateError

_HOOKS = "__eq__", "__hash__", "__new__", "__reduce__", "__reduce_ex__"


def is_found_only_by_identity(kind: type) -> bool:
    """A class with one of the hooks may make its copies equal, or one object."""
    return is_of_the_job(kind) and not any(name in vars(it) for it in kind.__mro__[:-1] for name in _HOOKS)


def among(variables: Mapping[str, object], candidates: set[int]) -> dict[int, str]:
    """By `id`, the candidates that are keys, each with the global that has the table."""
    found: dict[int, str] = {}
    for name, value in variables.items():
        for table in objects_in([value]).values():
            if issubclass(type(table), dict | set | frozenset):
                found |= dict.fromkeys(candidates.intersection(map(id, list(table))), name)
    return found


def check(of_the_script: Mapping[int, str], arguments: Iterable[object]) -> None:
    objects = objects_in(arguments)
    for key in objects.keys() & of_the_script.keys():
        if not declarations.is_local(name := f"__main__.{of_the_script[key]}"):
            _refuse(objects[key], name)
    for key in objects.keys() & caller.reader.keys.keys():
        if is_found_only_by_identity(type(it := objects[key])) and (
            found := caller.variable_with_key(it, objects)
        ):
            _refuse(it, found)


def _refuse(key: object, name: str) -> NoReturn:
    error = StateError(
        f"This call's arguments have a {type(key).__name__} that is a key in {name}, and equals only itself. "
        "A task gets a copy of it, and would not find that there. Give the class an __eq__ and a __hash__, "
        f'or make the table an argument instead. If no task looks it up, add tenure.local("{name}").'
    )
    error.variables = [name]
    raise error
