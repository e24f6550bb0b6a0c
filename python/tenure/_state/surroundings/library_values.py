"""The values that the job assigns in installed packages, as in `mpmath.mp.dps = 50`.

Nothing tells a library's setting from its note that a set-up has run. So such a value travels only if `send`
names it. Otherwise a worker that imports the library refuses the task if its own value differs.
"""

import contextlib
import functools
import itertools
import pickle
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import cloudpickle

from tenure._native import checksum
from tenure._state import declarations, modules
from tenure._state.surroundings import script_assignments
from tenure._state.surroundings.script_assignments import Key, Path

_OF_OTHER_RULES = {("__main__",), ("decimal",), ("os",), ("pandas", "options"), ("sys",), ("tenure",)}
_LARGEST_PARTS = 1000
_LONGEST_TEXT = 80
_ABSENT = "absent"

Place = tuple[str, Path]
"""The last module on a path, and the rest of that path."""


class Value(NamedTuple):
    shown: str
    pickled: bytes | None
    """Only a declared one has this."""
    author: str | None = None
    """The module whose import assigns it, unless the script does too."""


Values = dict[Place, Value]

_received: Values = {}
_defaults: dict[Place, object] = {}
_written: Values = {}
_wanted: Values = {}
"""What `write` was last given. Some of it may wait for its library's import."""
_verified: set[tuple[Place, str]] = set()


def read(*, for_an_import: bool = False) -> Values:
    """A task passes on its caller's. An import may come before the declaration that sends a value."""
    paths, sent = script_assignments.paths(), declarations.sent_names()
    authors = {path: it for path, it in script_assignments.of_modules.copy().items() if path not in paths}
    paths = [*paths, *authors]
    if not paths and not sent:
        return _received
    values = _received.copy()
    named = [tuple(it.split(".")) for it in sorted(sent)]
    known = [*paths, *((*module.split("."), *rest) for module, rest in _received)]
    whole = [it for it in named if not any(path[: len(it)] == it for path in known)]
    for path in (it for it in (*paths, *whole) if _OF_OTHER_RULES.isdisjoint((it[:1], it[:2]))):
        module, rest = place = _split(path)
        if rest and place not in values and not modules.is_job(module):
            with contextlib.suppress(AttributeError, LookupError, TypeError):  # It has yet to be assigned.
                value, is_sent = _value_at(place), any(path[: len(it)] == it for it in named)
                # A property that is never the same would keep a call from being sent.
                if (shown := _shown(value)) == _shown(_value_at(place)):
                    is_sent |= for_an_import and _text_of(value) is not None
                    values[place] = Value(shown, _pickle_of(value) if is_sent else None, authors.get(path))
    return {
        place: it for place, it in values.items() if it.pickled or not declarations.is_local(_name(place))
    }


def _pickle_of(value: object) -> bytes | None:
    with contextlib.suppress(Exception):  # It is then compared, and so named in an error where it matters.
        return bytes(cloudpickle.dumps(value))
    return None


def _split(path: Path) -> Place:
    module, rest = str(path[0]), path[1:]
    while rest and f"{module}.{rest[0]}" in sys.modules:
        module, rest = f"{module}.{rest[0]}", rest[1:]
    return module, rest


def _name(place: Place) -> str:
    """As a declaration spells it. That covers all the keys of a table."""
    return ".".join([place[0], *map(str, itertools.takewhile(lambda it: type(it) is str, place[1]))])


def _value_at(place: Place) -> Any:
    return functools.reduce(_part, place[1], sys.modules[place[0]])


def _part(holder: Any, step: str | Key) -> Any:
    if not isinstance(step, Key):
        return getattr(holder, step)
    if isinstance(holder, dict) and step.key not in holder:  # A `defaultdict` would gain the key.
        raise KeyError(step.key)
    return holder[step.key]


def _shown(value: object) -> str:
    """Equal in two processes for equal plain values. Of anything else it shows only the kind and name."""
    if (text := _text_of(value)) is None:
        name = getattr(value, "__qualname__", None)
        return f"a {type(value).__qualname__}" + (f" named {name}" if type(name) is str else "")
    return (
        text if len(text) <= _LONGEST_TEXT else f"{text[:_LONGEST_TEXT]}... ({checksum(text.encode())[:8]})"
    )


def _text_of(value: Any, depth: int = 3) -> str | None:
    if type(value) in (bool, bytes, complex, float, int, str, type(None)):
        return ascii(value)
    if type(value) not in (dict, frozenset, list, set, tuple) or not depth or len(value) > _LARGEST_PARTS:
        return None
    parts = [_text_of(it, depth - 1) for it in (sum(value.items(), ()) if type(value) is dict else value)]
    if None in parts:
        return None
    return f"{{{', '.join(sorted(map(str, parts)))}}}" if isinstance(value, set | frozenset) else ascii(value)


# The worker's side


def adopt(values: Values) -> None:
    global _received
    _received = values
    write(values)


def note_import(module: str) -> None:
    """It is called as the module's code ends, just before Python marks it as imported."""
    if any(place[0] == module for place in _wanted):
        write(_wanted, just_imported=module)


def wanted() -> Values:
    return _wanted


def write(values: Values, just_imported: str | None = None) -> None:
    """Assigns the declared ones, and gives back its first value to any that these lack."""
    global _wanted
    _wanted = values
    for place in [it for it in {**_written, **values} if _is_imported(it[0]) or it[0] == just_imported]:
        value = values.get(place)
        with contextlib.suppress(Exception):  # The comparison then names it.
            if value is not None and value.pickled is not None:
                if _written.get(place) != value:
                    _defaults.setdefault(place, _own(place))
                    _written[place] = value
                    _assign(place, pickle.loads(value.pickled))
            elif _written.pop(place, None) and _defaults[place] is not _ABSENT:
                _assign(place, _defaults[place])


def _is_imported(module: str) -> bool:
    spec = getattr(sys.modules.get(module), "__spec__", None)
    return module in sys.modules and not getattr(spec, "_initializing", False)


def _own(place: Place) -> object:
    try:
        return _value_at(place)
    except Exception:
        return _ABSENT


def _assign(place: Place, value: object) -> None:
    holder, last = _value_at((place[0], place[1][:-1])), place[1][-1]
    if isinstance(last, Key):
        holder[last.key] = value
    else:
        setattr(holder, last, value)


def findings() -> Iterator[tuple[str, str]]:
    """The names that differ, with explanations. Each is compared once, before any task can assign it."""
    for place, value in _received.items():
        if (place, value.shown) in _verified or not _is_imported(place[0]):
            continue
        _verified.add((place, value.shown))
        own = _ABSENT if (it := _own(place)) is _ABSENT else _shown(it)
        if own != value.shown and value.author not in sys.modules:
            name, keys = _name(place), "".join(f"[{it.key!r}]" for it in place[1] if isinstance(it, Key))
            explanation = (
                f"{name}{keys} is {value.shown} in the caller, whose script assigns it, and {own} in the "
                f'worker. If it is a setting, add tenure.send("{name}"), or assign it in a function that you '
                f'call with tenure.setup. If each process has its own, add tenure.local("{name}").'
            )
            if value.author is not None:
                explanation = (
                    f"The caller has imported {value.author}, which assigns {name}{keys}, and this task "
                    "has not. Import it in the task's module, or add "
                    f'tenure.setup(__import__, "{value.author}"). If tasks do not need that, add '
                    f'tenure.local("{name}").'
                )
            yield name, explanation
