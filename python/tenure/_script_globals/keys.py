"""An argument that is also a key of one of the script's tables. Its copy would not be found there.

An object that equals only itself arrives twice, once with the function's globals and once with the call.
"""

from collections.abc import Iterable, Mapping

from tenure._script_globals.data import is_of_the_job, objects_in
from tenure._state import declarations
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


def check(keys: Mapping[int, str], arguments: Iterable[object]) -> None:
    for it in arguments:
        if (name := keys.get(id(it))) is not None and not declarations.is_local(f"__main__.{name}"):
            error = StateError(
                f"This call's {type(it).__name__} is a key in the script's {name}, and equals only itself. "
                "A task gets separate copies of its arguments and its globals, so it would not find it. "
                "Give the class an __eq__ and a __hash__, or make the table an argument instead. If the "
                f'task does not look it up, add tenure.local("__main__.{name}").'
            )
            error.variables = [f"__main__.{name}"]
            raise error
