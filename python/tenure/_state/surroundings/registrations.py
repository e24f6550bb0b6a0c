"""The classes that the driver's program has registered with abstract ones, as in `Number.register(Money)`.

A worker repeats a registration once it has both classes. It imports and loads nothing for the sake of one.
"""

import abc
import contextlib
import functools
import sys
import weakref
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import modules
from tenure._state.surroundings.variables import importing_module, stack
from tenure._values import classes

Name = tuple[str | None, str]
"""A module and a qualified name, or `None` and the id of a class that is pickled by value."""
Pairs = list[tuple[Name, Name]]

version = count_in_tasks = 0
is_worker = False
_made: list[tuple["weakref.ref[type]", "weakref.ref[type]"]] = []
_received: dict[tuple[Name, Name], None] = {}
_waiting: set[tuple[Name, Name]] = set()


def watch() -> None:
    register = abc.ABCMeta.register

    @functools.wraps(register)
    def register_and_note(cls: Any, subclass: Any) -> Any:
        global version, count_in_tasks
        registered = register(cls, subclass)
        module = str(sys._getframe(1).f_globals.get("__name__"))
        is_the_programs = module == "__main__" or modules.is_job(module)
        if is_the_programs and importing_module(stack()) is None:  # A worker repeats an import.
            count_in_tasks += is_worker
            _made.extend([] if is_worker else [(weakref.ref(cls), weakref.ref(subclass))])
            version += not is_worker
        return registered

    abc.ABCMeta.register = register_and_note  # type: ignore[method-assign]


def of_this_process() -> Pairs:
    alive = ((base(), cls()) for base, cls in _made.copy())
    own = [(name_of(base), name_of(cls)) for base, cls in alive if base is not None and cls is not None]
    return [*_received | dict.fromkeys(own)]


def name_of(cls: type) -> Name:
    if cloudpickle._should_pickle_by_reference(cls):
        return cls.__module__, cls.__qualname__
    classes.identify(cls, None)
    return None, cloudpickle._get_or_create_tracker_id(cls)


# The worker's side


def repeat(pairs: Pairs) -> None:
    if pairs and not _received:
        classes.after_making.append(register_those_present)
    _waiting.update(set(pairs) - _received.keys())
    _received.update(dict.fromkeys(pairs))
    register_those_present()


def register_those_present() -> None:
    for pair in _waiting.copy():
        if (base := _find(pair[0])) is not None and (cls := _find(pair[1])) is not None:
            _waiting.discard(pair)
            with contextlib.suppress(Exception):  # The node's version of a library may differ.
                abc.ABCMeta.register(base, cls)


def _find(name: Name) -> Any:
    if name[0] is None:
        return classes._BY_ID.get(name[1])
    found: Any = sys.modules.get(name[0])
    for part in name[1].split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found
