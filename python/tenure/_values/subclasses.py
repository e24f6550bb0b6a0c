"""Instances of the job's own subclasses of built-in types. `mappings` has those of dicts.

Pickle gives their contents to the class's constructor or `append` again, so one that converts would convert
twice. And the pickles of decimals, dates and counters have no attributes.
"""

import contextlib
import copyreg
from collections import Counter, deque
from collections.abc import Callable
from datetime import tzinfo
from types import SimpleNamespace
from typing import Any

from tenure._values import classes, mappings

_VALUES = bytes, complex, float, int, str, tuple
_COLLECTIONS = deque, list, set
_WITHOUT_ATTRIBUTES = {"Counter", "Decimal", "date", "datetime", "time", "timedelta"}
_LIBRARIES = {"collections", "datetime", "decimal"}
_MIXINS = {"abc", "collections.abc", "numbers", "typing"}
_PICKLING = {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__"}
_HOOKS = {*_PICKLING, "__getinitargs__", "__setstate__"}
_WITH_ATTRIBUTES = deque, SimpleNamespace, tzinfo
"""Their pickles call the class, and then set all its attributes."""
_FILLERS: dict[type, tuple[str, ...]]
_FILLERS = {list: ("append", "extend"), deque: ("__init__", "append", "extend"), set: ("__init__",)}
_FILLERS |= dict.fromkeys((SimpleNamespace, tzinfo), ("__init__",))


def base_of(kind: type) -> Any:
    """The built-in type. `None` if pickle's way is right, or if the class says how to pickle it."""
    if kind.__base__ in (object, None) or not _is_jobs(kind) or kind in copyreg.dispatch_table:
        return None
    bases = [it for it in kind.__mro__ if it.__module__ not in _MIXINS]
    base: Any = next(it for it in bases if not _is_jobs(it))
    written = [it for it in bases[: bases.index(base)] if "_fields" not in vars(it)]  # Not a named tuple's.
    written += filter(_is_jobs, bases[bases.index(base) :])
    if any(it not in base.__mro__ and not _is_jobs(it) for it in bases):  # As an enum is.
        return None
    if any(_HOOKS & vars(it).keys() for it in written):
        return None
    if base.__module__ in _LIBRARIES and base.__name__ in _WITHOUT_ATTRIBUTES:
        return base
    is_a_value = base in _VALUES or base.__module__ == "fractions"
    names = ("__new__",) if is_a_value else ("__new__", "__init__") if base is frozenset else ()
    is_converting = any(name in vars(it) for it in written for name in _FILLERS.get(base, names))
    return base if is_converting else None


def _is_jobs(kind: type) -> bool:
    return kind.__module__ == "__main__" or classes.is_of_the_job(str(kind.__module__))


def reduce(value: Any, base: Any, can_travel: Callable[[object], bool]) -> Any:
    state: Any = object.__getstate__(value)
    parts = [it or {} for it in (state if type(state) is tuple else (state, None))]
    items: Any
    if base in _COLLECTIONS:
        items = deque(deque.__iter__(value), value.maxlen) if base is deque else base(base.__iter__(value))
    else:
        items = dict(dict.items(value)) if base is Counter else None
    if base not in (*_VALUES, frozenset, list, set):
        # The constructor runs, and what it makes anew, such as a lock, may stay.
        is_sent = _is_no_lock if base in _WITH_ATTRIBUTES else can_travel
        parts = [{name: it for name, it in part.items() if is_sent(it)} for part in parts]
    whole = *parts, items, mappings.links_to(value, items) if base in _COLLECTIONS else []
    return make, (type(value), base, _arguments_of(value, base)), whole, None, None, _set_state


def _is_no_lock(value: object) -> bool:
    return type(value).__module__ not in ("_thread", "threading")


def _arguments_of(value: Any, base: Any) -> tuple[Any, ...]:
    if base in (*_COLLECTIONS, *_WITH_ATTRIBUTES, Counter):
        return ()
    if base is frozenset:
        return (frozenset(frozenset.__iter__(value)),)
    if base in _VALUES:
        return base.__getnewargs__(value)  # type: ignore[no-any-return]
    reduced = base.__reduce_ex__(value, 5) if "__reduce_ex__" in vars(base) else base.__reduce__(value)
    return reduced[1]  # type: ignore[no-any-return]


def make(kind: Any, base: Any, arguments: tuple[Any, ...]) -> Any:
    """The class's own constructor comes first, since it may keep one instance of each value."""
    with contextlib.suppress(Exception):
        own = arguments[0] if base is tuple and hasattr(kind, "_fields") else arguments
        made = kind.__new__(kind, *own) if base in (*_VALUES, list) else kind(*own)
        if type(made) is kind and _are_same(_arguments_of(made, base), arguments):
            return made
    return base.__new__(kind, *arguments)


def _are_same(one: Any, other: Any) -> bool:
    if type(one) is tuple is type(other):
        return len(one) == len(other) and all(map(_are_same, one, other))
    is_plain = type(one) is type(other) and type(one) in (*_VALUES, frozenset)
    return one is other or (is_plain and (repr(one) == repr(other) if type(one) is float else one == other))


def _set_state(value: Any, state: tuple[dict[str, object], dict[str, object], Any, mappings.Links]) -> None:
    attributes, slots, items, links = state
    mappings.restore_links(value, links)
    if type(items) is deque:
        deque.__init__(value, (), items.maxlen)
    if items is not None:
        base = type(items)
        base.clear(value)
        (base.extend if base in (deque, list) else base.update)(value, items)
    if attributes:
        vars(value).update(attributes)
    for name, it in slots.items():
        object.__setattr__(value, name, it)
