"""The classes that the driver's program has registered with abstract ones, as in `Number.register(Money)`.

A worker repeats a registration once it has both classes. It imports and loads nothing for the sake of one.
"""

import abc
import contextlib
import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes, _environment

Name = tuple[str | None, str]
"""A module and a qualified name, or `None` and the id of a class that is pickled by value."""
Pairs = list[tuple[Name, Name]]

version = 0
_made: list[tuple["weakref.ref[type]", "weakref.ref[type]"]] = []
_received: dict[tuple[Name, Name], None] = {}
_waiting: set[tuple[Name, Name]] = set()


def _watch() -> None:
    register = abc.ABCMeta.register

    @functools.wraps(register)
    def register_and_note(cls: Any, subclass: Any) -> Any:
        global version
        registered = register(cls, subclass)
        if _environment.is_called_by_the_program():
            _made.append((weakref.ref(cls), weakref.ref(subclass)))
            version += 1
        return registered

    abc.ABCMeta.register = register_and_note  # type: ignore[method-assign]


_watch()


def of_this_process() -> Pairs:
    alive = ((base(), cls()) for base, cls in _made.copy())
    own = [(name_of(base), name_of(cls)) for base, cls in alive if base is not None and cls is not None]
    return [*_received | dict.fromkeys(own)]


def name_of(cls: type) -> Name:
    if cloudpickle._should_pickle_by_reference(cls):
        return cls.__module__, cls.__qualname__
    _classes.identify(cls, None)
    return None, cloudpickle._get_or_create_tracker_id(cls)


# The worker's side


def repeat(pairs: Pairs) -> None:
    if not _received:
        _environment.wrap_imports(_load)
        _classes.after_making.append(_register_those_present)
    _waiting.update(set(pairs) - _received.keys())
    _received.update(dict.fromkeys(pairs))
    _register_those_present()


def _load(load: Callable[[Any], object], spec: Any) -> object:
    module = load(spec)
    _register_those_present()
    return module


def _register_those_present() -> None:
    for pair in _waiting.copy():
        if (base := _find(pair[0])) is not None and (cls := _find(pair[1])) is not None:
            _waiting.discard(pair)
            with contextlib.suppress(Exception):  # The node's version of a library may differ.
                abc.ABCMeta.register(base, cls)


def _find(name: Name) -> Any:
    if name[0] is None:
        return _classes._BY_ID.get(name[1])
    found: Any = sys.modules.get(name[0])
    for part in name[1].split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found
