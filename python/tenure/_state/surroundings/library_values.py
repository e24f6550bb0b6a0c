"""The values that the job assigns or changes in installed packages, as in `mpmath.mp.dps = 50`.

Nothing tells a library's setting from its note that a set-up has run. So such a value travels only if `send`
names it. Otherwise a worker that imports the library refuses the task if its own value differs.
"""

import contextlib
import copy
import functools
import itertools
import pickle
import sys
from collections.abc import Iterator, MutableMapping
from typing import Any, NamedTuple

import cloudpickle

from tenure._inspection import declarations, digests, modules
from tenure._inspection.digests.contents import Contents
from tenure._inspection.digests.descriptions import outline_of
from tenure._inspection.digests.objects import Objects
from tenure._native import Signs
from tenure._state import filling
from tenure._state.surroundings import library_variables, script_assignments
from tenure._state.surroundings.script_assignments import Key, Path

_ABSENT = "absent"

Place = tuple[str, Path]
"""The last module on a path, and the rest of that path."""


class Value(NamedTuple):
    variable: digests.Variable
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
_verified: set[tuple[Place, int]] = set()
_read: dict[Place, tuple[object, Objects, digests.Variable]] = {}


def read(*, for_an_import: bool = False) -> Values:
    """A task passes on its caller's. An import may come before the declaration that sends a value."""
    paths, sent = script_assignments.paths(), declarations.sent_names()
    authors = {path: it for path, it in script_assignments.of_modules.copy().items() if path not in paths}
    paths = [*paths, *authors]
    if not paths and not sent:
        return _received
    values = _received.copy()
    # A copy of the whole object would not be the one that the library uses. The error names the attribute.
    owners = {it[:end] for it in paths for end in range(len(it)) if type(it[end]) is str}
    named: list[Path] = [each for it in sorted(sent) if (each := tuple(it.split("."))) not in owners]
    if for_an_import:
        paths = list(map(_without_keys, paths))
    for path in (*named, *(it for it in paths if _without_keys(it) not in named)):
        if (place := _split(path)) not in values and _is_a_librarys(path):
            with contextlib.suppress(AttributeError, LookupError, TypeError):  # It has yet to be assigned.
                # A property that is never the same would keep a call from being sent.
                if (variable := _variable_at(place)) == _variable_at(place):
                    value = _value_at(place)
                    is_sent = path in named or (for_an_import and library_variables.is_plain(value))
                    values[place] = Value(variable, _pickle_of(value) if is_sent else None, authors.get(path))
    return {
        place: it for place, it in values.items() if it.pickled or not declarations.is_local(_name(place))
    }


def _is_a_librarys(path: Path) -> bool:
    module, rest = _split(path)
    is_of_other_rules = path[0] in library_variables.OF_OTHER_RULES or path[:2] == ("pandas", "options")
    return bool(rest) and not is_of_other_rules and not modules.is_job(module)


def note_signs(signs: Signs) -> None:
    """While those hold, `read` gives the same, unless something is imported or declared."""
    script_assignments.note_signs(signs)
    signs.add_variables(globals(), "_received")
    sent = (tuple(it.split(".")) for it in declarations.sent_names())
    if any(map(_is_a_librarys, (*script_assignments.paths(), *script_assignments.of_modules, *sent))):
        signs.add_call(read(), read)


def group_of(values: Values) -> list[object]:
    """An object that the caller only uses, such as a client, may have another digest at every call."""
    return sorted(((place, it.variable.outline[0], it.pickled) for place, it in values.items()), key=repr)


def _variable_at(place: Place) -> digests.Variable:
    value, known = _value_at(place), _read.get(place)
    is_same = known is not None and (known[0] is value or _are_equal_numbers(known[0], value))
    if known is None or not is_same or known[1].has_changed():
        scope = declarations.scope(declarations.in_force, modules.roots(modules.job_modules()))
        objects, roots = Objects(Contents(scope._replace(names_the_script=True)), watches=True), list[int]()
        [read] = objects.digests_of([value], roots)
        objects.keep(roots, [])
        outline = outline_of(_name(place), value, objects.contents)
        known = _read[place] = value, objects, digests.Variable(read.digest, outline)
    return known[2]


def _are_equal_numbers(one: object, other: object) -> bool:
    """A property makes a new one each time."""
    return type(one) is type(other) and type(one) in (int, float) and repr(one) == repr(other)


def _without_keys(path: Path) -> Path:
    return tuple(itertools.takewhile(lambda it: type(it) is str, path))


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
    return ".".join([place[0], *map(str, _without_keys(place[1]))])


def _value_at(place: Place) -> Any:
    return functools.reduce(_part, place[1], sys.modules[place[0]])


def _part(holder: Any, step: str | Key) -> Any:
    if not isinstance(step, Key):
        return getattr(holder, step)
    if isinstance(holder, dict) and step.key not in holder:  # A `defaultdict` would gain the key.
        raise KeyError(step.key)
    return holder[step.key]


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
                    _defaults.setdefault(place, _copy_of(_own(place)))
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


def _copy_of(value: object) -> object:
    return copy.copy(value) if isinstance(value, MutableMapping | list | set) else value


def _assign(place: Place, value: Any) -> None:
    """A table is filled, since the library may have it under other names too."""
    is_of_same_type = type(own := _own(place)) is type(value)
    if not is_of_same_type or not isinstance(own, MutableMapping | list | set):
        setattr(_value_at((place[0], place[1][:-1])), str(place[1][-1]), value)
    elif filling.can_fill(own, value):
        filling.fill(own, value)
    elif isinstance(own, MutableMapping):
        own.update(value)


def findings() -> Iterator[tuple[str, str]]:
    """The names that differ, with explanations. Each is compared once, before any task can assign it."""
    for place, value in _received.items():
        if (place, value.variable.digest) in _verified or not _is_imported(place[0]):
            continue
        _verified.add((place, value.variable.digest))
        own = digests.Variable(0, (("", _ABSENT),)) if _own(place) is _ABSENT else _variable_at(place)
        if own.digest != value.variable.digest and value.author not in sys.modules:
            name, keys = _name(place), "".join(f"[{it.key!r}]" for it in place[1] if isinstance(it, Key))
            explanation = (
                f"{name}{keys} {digests.describe(value.variable, own)}, and the script changes it. "
                f'If it is a setting, add tenure.send("{name}"), or change it in a function that you '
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
