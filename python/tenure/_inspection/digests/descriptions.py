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
from collections.abc import Iterable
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
_INDICES = [f"[{it}]" for it in range(_MOST_PARTS)]
_LONGEST_TEXT = 60
_SECRET = re.compile("passw|pwd|secret|token|credential|auth|dsn|(api|access|private)_?key", re.IGNORECASE)
"""An error ends up in logs, so it does not show a text with such a name, or an address with a password."""
_SHOWN = type(None), bool, complex, range, decimal.Decimal
_PRINTED = datetime.date, datetime.datetime, datetime.time, datetime.timedelta
_CONTAINERS: tuple[Any, ...] = dict, list, tuple, deque, set, frozenset


def outline_of(name: str, value: object, contents: Contents) -> Outline:
    """It leaves out what is not compared, which could otherwise pass for the difference."""
    found = [("", value)]
    for path, parent in found:  # Breadth first, since the list grows.
        if len(found) < _MOST_PARTS and id(type(parent)) not in ATOMS and type(parent) is not type:
            for step, part in itertools.islice(_parts_of(parent, contents), _MOST_PARTS - len(found)):
                found.append((path + step, part))
    return tuple([(path, _text_of(it, name, path, contents)) for path, it in found])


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
        first = value[:_MOST_PARTS]
        return zip(_INDICES, first.tolist() if first.dtype.char in "dl?" else first, strict=False)
    if issubclass(kind, dict):
        items = list(itertools.islice(dict.items(value), _MOST_PARTS))
        return [(f"[{_text_of(key, '', '', contents)}]", it) for key, it in items]
    for base in list, tuple:
        if issubclass(kind, base):
            return zip(_INDICES, base.__iter__(value), strict=False)
    is_sql = sql.applies_to(kind)  # A pool's private attributes have its password.
    attributes = contents.attributes_of(
        value, layout, with_private=not (layout.has_a_library_reducer or is_sql)
    )
    return [(f".{name}", it) for name, it in (sql.compared(value, attributes) if is_sql else attributes)]


def _parts_of_function(function: Any, contents: Contents) -> list[tuple[str, object]]:
    """Its defaults and its closure, by the names that they have in its source."""
    found: list[tuple[str, object]] = []
    if type(function) is not FunctionType or definitions.is_dispatcher(function):
        return found
    code = function.__code__
    if defaults := function.__defaults__:
        named = zip(code.co_varnames[: code.co_argcount][::-1], defaults[::-1], strict=False)
        found += [(f"(default {name})", it) for name, it in named]
    if by_keyword := function.__kwdefaults__:
        found += [(f"(default {name})", it) for name, it in by_keyword.items()]
    if closure := function.__closure__:
        cells = zip(code.co_freevars, closure, strict=True)
        found += [(f"(closure {name})", it) for name, cell in cells for it in gc.get_referents(cell)]
    if vars(function):
        attributes = contents.attributes_of_definition(function)
        found += [(f".{name}", attributes[name]) for name in sorted(attributes, key=str)]
    return found


def _text_of(value: Any, name: str, path: str, contents: Contents) -> str:
    if (kind := type(value)) is float:
        return repr(value)
    if kind is str or kind is bytes:
        value = contents.without_root(value) if kind is str else value
        text = repr(value[:_LONGEST_TEXT]) + "..." * (len(value) > _LONGEST_TEXT)
        is_secret = _SECRET.search(name + path) or (
            kind is str and "@" in value[:1000] and "://" in value[:1000]
        )
        return f"a text of {_count(len(value), 'character')}" if is_secret else text
    if definitions.is_definition(kind):
        word = "module" if issubclass(kind, ModuleType) else "class" if issubclass(kind, type) else "function"
        home = ".".join(filter(None, definitions.home_of(value) or ()))
        line = f" of line {value.__code__.co_firstlineno}" if "<" in home and kind is FunctionType else ""
        return f"the {word} {home}{line}" if home else f"a {word}"
    if kind is pathlib.PosixPath:
        return str(pathlib.PosixPath(contents.without_root(str(value))))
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
