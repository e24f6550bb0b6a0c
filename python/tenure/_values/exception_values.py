"""Pickles an exception as what it holds.

Pickle calls its class with its `args`. An `__init__` that takes other arguments then fails, or builds its
message a second time.
"""

import contextlib
import functools
import pickle
from collections.abc import Callable
from types import FunctionType, MemberDescriptorType
from typing import Any

from tenure._interpreter.reducers import REGISTERED

# A subclass may hide it behind a property that raises.
ARGS = vars(BaseException)["args"]

_PICKLING = {"__reduce__", "__reduce_ex__", "__setstate__"}
_HEAP_TYPE = 1 << 9
_NOT_CARRIED = {
    vars(AttributeError)["obj"],  # Any object at all, which pickle leaves out too.
    vars(BaseException)["__suppress_context__"],
    *(vars(BaseExceptionGroup)[name] for name in ("message", "exceptions")),
}

Fields = dict[str, object]


def reduce(error: BaseException, can_travel: Callable[[object], bool]) -> Any:
    registered = REGISTERED.get(type(error))
    # Importing Dask registers tblib's reducer for every exception, and with it some lose their fields.
    if registered is not None and getattr(registered, "__module__", None) != "tblib.pickling_support":
        return NotImplemented
    # Pickle leaves out slots, and `__init__` fills them anew, also with what cannot be pickled.
    if not _is_made_of_its_parts(type(error)) or not all(map(can_travel, fields_of(error).values())):
        return error.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    state = ARGS.__get__(error), vars(error), fields_of(error)
    return blank, (type(error), members_of(error)), state, None, None, set_state


def _is_made_of_its_parts(kind: type) -> bool:
    """Whether its classes are Python's own or written in Python, and leave its pickling to the former."""
    own = [vars(it) for it in kind.__mro__ if it.__module__ != "builtins"]
    if any(_PICKLING & it.keys() for it in own) or _native_base(kind).__module__ != "builtins":
        return False
    # A `__new__` may return a singleton. A group's only chooses its message and members.
    if not issubclass(kind, BaseExceptionGroup) and any("__new__" in it for it in own):
        return False
    inits = [it["__init__"] for it in own if "__init__" in it]
    return bool(own) and all(type(it) is FunctionType for it in inits)


def _native_base(kind: Any) -> Any:
    while kind.__flags__ & _HEAP_TYPE:
        kind = kind.__base__
    return kind


def members_of(error: BaseException) -> tuple[object, ...]:
    """A group's message and exceptions, which cannot be set once it has been made."""
    if not issubclass(type(error), BaseExceptionGroup):
        return ()
    return tuple(vars(BaseExceptionGroup)[name].__get__(error) for name in ("message", "exceptions"))


def blank(kind: type[BaseException], members: tuple[object, ...]) -> Any:
    """Makes one without running any code of its class."""
    return _native_base(kind).__new__(kind, *members)


def _slots_of(kind: type) -> dict[str, Any]:
    return _find_slots(kind) if kind.__flags__ & _HEAP_TYPE else _slots_of_static_class(kind)


def _find_slots(kind: type) -> dict[str, Any]:
    slots = ((name, it) for base in reversed(kind.__mro__) for name, it in vars(base).items())
    return {name: it for name, it in slots if type(it) is MemberDescriptorType and it not in _NOT_CARRIED}


_slots_of_static_class: Callable[[type], dict[str, Any]] = functools.cache(_find_slots)


def fields_of(error: BaseException) -> Fields:
    """What it keeps outside its `__dict__`, such as `errno`."""
    fields = {}
    for name, slot in _slots_of(type(error)).items():
        with contextlib.suppress(AttributeError):
            # A built-in field reads as `None` when it is unset, and setting it to that changes the message.
            if (value := slot.__get__(error)) is not None or slot.__objclass__.__module__ != "builtins":
                fields[name] = value
    if issubclass(type(error), OSError):
        with contextlib.suppress(AttributeError):
            fields["characters_written"] = vars(OSError)["characters_written"].__get__(error)
    return fields


def set_state(error: BaseException, state: tuple[tuple[object, ...], Fields, Fields]) -> None:
    args, attributes, fields = state
    ARGS.__set__(error, args)
    vars(error).update(attributes)
    slots = {"characters_written": vars(OSError)["characters_written"]} | _slots_of(type(error))
    for name, value in fields.items():
        with contextlib.suppress(AttributeError):  # It is read-only.
            slots[name].__set__(error, value)
