"""Short texts for values, with which an error says how two processes differ. It runs no code of the job."""

import datetime
import decimal
import enum
import itertools
import pathlib
import re
from collections import deque
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from tenure._state.digests import definitions
from tenure._state.digests.scope import namespace_of

Outline = tuple[tuple[str, str], ...]
"""A text for the value itself and for its first few parts, each after its path, such as `['rate']`."""

_MOST_PARTS = 40
_LONGEST_TEXT = 60
_SECRET = re.compile("passw|pwd|secret|token|credential|auth|dsn|(api|access|private)_?key", re.IGNORECASE)
"""An error ends up in logs, so it does not show a text with such a name, or an address with a password."""
_SHOWN = type(None), bool, float, complex, range, decimal.Decimal
_PRINTED = datetime.date, datetime.datetime, datetime.time, datetime.timedelta, pathlib.PosixPath
_CONTAINERS: tuple[Any, ...] = dict, list, tuple, deque, set, frozenset


def outline_of(name: str, value: object) -> Outline:
    found = [("", value)]
    for path, parent in found:  # Breadth first, since the list grows.
        found += (
            (path + step, it) for step, it in itertools.islice(_parts_of(parent), _MOST_PARTS - len(found))
        )
    return tuple((path, _text_of(name + path, it)) for path, it in found)


def _parts_of(value: Any) -> Iterable[tuple[str, object]]:
    if issubclass(kind := type(value), dict):
        items = list(itertools.islice(dict.items(value), _MOST_PARTS))
        return [(f"[{_text_of('', key)}]", it) for key, it in items]
    for base in list, tuple:
        if issubclass(kind, base):
            return ((f"[{at}]", it) for at, it in enumerate(base.__iter__(value)))
    if definitions.is_definition(kind) or issubclass(kind, enum.Enum) or not kind.__dictoffset__:
        return ()
    return [(f".{name}", it) for name, it in list(itertools.islice(namespace_of(value).items(), _MOST_PARTS))]


def _text_of(name: str, value: Any) -> str:
    if (kind := type(value)) in (str, bytes):
        text = repr(value[:_LONGEST_TEXT]) + "..." * (len(value) > _LONGEST_TEXT)
        is_secret = _SECRET.search(name) or (kind is str and "@" in value[:1000] and "://" in value[:1000])
        return f"a text of {_count(len(value), 'character')}" if is_secret else text
    if kind is int:
        return repr(value) if value.bit_length() < 200 else "a large int"
    if kind in _SHOWN:
        return repr(value)
    if kind in _PRINTED or (
        kind.__module__ == "numpy" and kind.__name__.startswith(("float", "int", "bool"))
    ):
        return str(value)
    if issubclass(kind, enum.Enum):
        return f"{kind.__name__}.{namespace_of(value).get('_name_')}"
    if definitions.is_definition(kind):
        word = "module" if issubclass(kind, ModuleType) else "class" if issubclass(kind, type) else "function"
        line = f" of line {value.__code__.co_firstlineno}" if kind is FunctionType else ""
        return f"the {word} {'.'.join(filter(None, definitions.home_of(value) or ()))}{line}"
    text = f"{'an' if kind.__name__[:1] in 'AEIOaeio' else 'a'} {kind.__name__}"
    for base in _CONTAINERS:
        if issubclass(kind, base):
            return f"{text} of {_count(base.__len__(value), 'item')}"
    if kind.__name__ in ("ndarray", "DataFrame", "Series") and kind.__module__.startswith(
        ("numpy", "pandas")
    ):
        return f"{'an array' if kind.__name__ == 'ndarray' else text} of shape {value.shape}"
    return text


def _count(number: int, noun: str) -> str:
    return f"{number} {noun}{'s' * (number != 1)}"
