"""Short texts for values, with which an error says how two processes differ. It runs no code of the job."""

import datetime
import decimal
import enum
import gc
import itertools
import logging
import pathlib
import re
from collections import deque
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from tenure._inspection.digests import definitions, sql
from tenure._inspection.digests.contents import ATOMS, Contents
from tenure._inspection.digests.footprints import has_ordinary_memory
from tenure._inspection.digests.layouts import name_of_class
from tenure._inspection.digests.libraries import values_of
from tenure._inspection.digests.scope import module_of, namespace_of, peek

Outline = tuple[tuple[str, str], ...]
"""A text for the value itself and for its first few parts, each after its path, such as `['rate']`."""

_MOST_PARTS = 40
_LONGEST_TEXT = 60
_SECRET = re.compile("passw|pwd|secret|token|credential|auth|dsn|(api|access|private)_?key", re.IGNORECASE)
"""An error ends up in logs, so it does not show a text with such a name, or an address with a password."""
_SHOWN = type(None), bool, float, complex, range, decimal.Decimal
_PRINTED = datetime.date, datetime.datetime, datetime.time, datetime.timedelta, pathlib.PosixPath
_CONTAINERS: tuple[Any, ...] = dict, list, tuple, deque, set, frozenset


def outline_of(name: str, value: object, contents: Contents) -> Outline:
    """It leaves out what is not compared, which could otherwise pass for the difference."""
    if id(type(value)) in ATOMS or type(value) is type:
        return (("", _text_of(name, _without_root(value, contents))),)
    found = [("", value)]
    for path, parent in found:  # Breadth first, since the list grows.
        if id(type(parent)) not in ATOMS:
            parts = itertools.islice(_parts_of(parent, contents), _MOST_PARTS - len(found))
            found += ((path + step, it) for step, it in parts)
    return tuple((path, _text_of(name + path, _without_root(it, contents))) for path, it in found)


def _without_root(value: object, contents: Contents) -> object:
    if type(value) is pathlib.PosixPath:
        return pathlib.PosixPath(contents.without_root(str(value)))
    return contents.without_root(value) if type(value) is str else value


def _parts_of(value: Any, contents: Contents) -> Iterable[tuple[str, object]]:
    if (kind := type(value)) is FunctionType or definitions.is_remote(kind):
        return _parts_of_function(value if kind is FunctionType else value._function.function, contents)
    if definitions.is_definition(kind) or issubclass(kind, enum.Enum):
        return ()
    if (layout := contents.layout(kind)).is_of_each_process or issubclass(kind, logging.Logger):
        return ()
    if layout.defining_attributes:
        try:
            shown = [it for it in layout.defining_attributes if it != "query"]  # A URL's may have a password.
            return [(f".{name}", it) for name, it in values_of(value, shown).items()]
        except Exception:  # The variable is reported as unreadable.
            return ()
    if name_of_class(kind) == "numpy.ndarray" and value.ndim == 1 and has_ordinary_memory(value):
        return [(f"[{at}]", it) for at, it in enumerate(value[:_MOST_PARTS])]
    if issubclass(kind, dict):
        items = list(itertools.islice(dict.items(value), _MOST_PARTS))
        return [(f"[{_text_of('', _without_root(key, contents))}]", it) for key, it in items]
    for base in list, tuple:
        if issubclass(kind, base):
            return ((f"[{at}]", it) for at, it in enumerate(base.__iter__(value)))
    is_sql = sql.applies_to(kind)  # A pool's private attributes have its password.
    attributes = contents.attributes_of(
        value, layout, with_private=not (layout.has_a_library_reducer or is_sql)
    )
    return [(f".{name}", it) for name, it in (sql.compared(value, attributes) if is_sql else attributes)]


def _parts_of_function(function: Any, contents: Contents) -> Iterator[tuple[str, object]]:
    """Its defaults and its closure, by the names that they have in its source."""
    if type(function) is FunctionType and not definitions.is_dispatcher(function):
        code, defaults = function.__code__, function.__defaults__ or ()
        named = zip(reversed(code.co_varnames[: code.co_argcount]), reversed(defaults), strict=False)
        cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
        yield from (
            (f"(default {name})", it) for name, it in (*named, *(function.__kwdefaults__ or {}).items())
        )
        yield from ((f"(closure {name})", it) for name, cell in cells for it in gc.get_referents(cell))
        attributes = contents.attributes_of_definition(function)
        yield from ((f".{name}", attributes[name]) for name in sorted(attributes, key=str))


def _text_of(name: str, value: Any) -> str:
    if (kind := type(value)) is str or kind is bytes:
        text = repr(value[:_LONGEST_TEXT]) + "..." * (len(value) > _LONGEST_TEXT)
        is_secret = _SECRET.search(name) or (kind is str and "@" in value[:1000] and "://" in value[:1000])
        return f"a text of {_count(len(value), 'character')}" if is_secret else text
    if kind is int:
        return repr(value) if value.bit_length() < 200 else "a large int"
    if type(kind) is type and kind in _SHOWN:
        return repr(value)
    if (type(kind) is type and kind in _PRINTED) or (
        module_of(kind) == "numpy" and peek(kind, "__name__").startswith(("float", "int", "bool"))
    ):
        zone = getattr(value, "tzinfo", None)  # One of the job's own classes may raise.
        is_plain = zone is None or module_of(type(zone)).partition(".")[0] in ("datetime", "zoneinfo")
        return str(value) if is_plain else f"{value.replace(tzinfo=None)} in a {peek(type(zone), '__name__')}"
    if issubclass(kind, enum.Enum):
        return f"{peek(kind, '__name__')}.{namespace_of(value).get('_name_')}"
    if definitions.is_remote(kind):
        return "a remote function"
    if definitions.is_definition(kind):
        word = "module" if issubclass(kind, ModuleType) else "class" if issubclass(kind, type) else "function"
        home = ".".join(filter(None, definitions.home_of(value) or ()))
        line = f" of line {value.__code__.co_firstlineno}" if "<" in home and kind is FunctionType else ""
        return f"the {word} {home}{line}" if home else f"a {word}"
    text = f"{'an' if peek(kind, '__name__')[:1] in 'AEIOaeio' else 'a'} {peek(kind, '__name__')}"
    for base in _CONTAINERS:
        if issubclass(kind, base):
            return f"{text} of {_count(base.__len__(value), 'item')}"
    if peek(kind, "__name__") in ("ndarray", "DataFrame", "Series") and module_of(kind).startswith(
        ("numpy", "pandas")
    ):
        return f"{'an array' if peek(kind, '__name__') == 'ndarray' else text} of shape {value.shape}"
    return text


def _count(number: int, noun: str) -> str:
    return f"{number} {noun}{'s' * (number != 1)}"
