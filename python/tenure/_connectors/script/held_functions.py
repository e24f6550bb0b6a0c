"""The script's functions that a job's module holds too, as after `hooks.PRICE = price`.

Such a function reaches a worker twice: with the module's state, and as a holder. The holder then takes the
other's place, so that the module and the calls share one function, with its cache and its attributes.
"""

from types import FunctionType
from typing import Any, NamedTuple

from tenure import _state
from tenure._state import modules
from tenure._values import wrappers


class Held(NamedTuple):
    module: str
    path: str
    key: int | str | None = None
    """Its place in the variable, if that is a list or a dict."""


def places(snapshot: _state.Snapshot) -> dict[int, list[Held]]:
    """By the `id` of each function."""
    found: dict[int, list[Held]] = {}
    for name, module in modules.job_modules().items() if snapshot.values else ():
        for path, value in modules.variables_of(module):
            entries = _entries_of(value) if (name, path) in snapshot.values else {}
            for key, it in [(None, value), *entries.items()]:
                if _is_scripts(it) and not _state.declarations.is_local(f"{name}.{path}"):
                    found.setdefault(id(it), []).append(Held(name, path, key))
    return found


def replace(place: Held, holder: Any) -> None:
    """Unless the initializer or a call has put something else there."""
    value = modules.read(place[:2])
    own: Any = value if place.key is None else _entries_of(value).get(place.key)
    if not _is_scripts(own) or own.__qualname__ != holder.__qualname__:
        return
    if place.key is None:
        modules.write(place[:2], holder)
    else:
        value[place.key] = holder


def _entries_of(value: Any) -> dict[int | str, Any]:
    if type(value) is dict:
        return {key: it for key, it in value.copy().items() if type(key) in (int, str)}
    return dict(enumerate(value)) if type(value) is list else {}


def _is_scripts(value: Any) -> bool:
    is_function = type(value) is FunctionType or type(value) is wrappers.Cached
    return is_function and value.__module__ == "__main__"
