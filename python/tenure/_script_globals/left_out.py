"""A global that should travel for the sake of a `put` value, but has something that cannot be pickled.

The value's code then has it as it was at the `put`, which is right for a table of locks or connections. In its
place travels a mark with its numbers and strings. **A task raises if the value's copy has other ones.**
"""

import contextlib
import json
from collections.abc import Iterable, Iterator
from types import SimpleNamespace
from typing import Any

from tenure import _native
from tenure._inspection import declarations, reach, refusal
from tenure._script_globals import namespaces
from tenure._values.pickling import failure_to_pickle
from tenure._values.watch import Watch

_SEPARATOR = " was left out with "


def name_in(given: object) -> str | None:
    """The global that it stands for, if it is a mark."""
    return given.partition(_SEPARATOR)[0] if type(given) is str and _SEPARATOR in given else None


def mark_for(name: str, value: object) -> str:
    return f"{name}{_SEPARATOR}{json.dumps({path: _text_of(it) for path, it in _data_in(value, '', set())})}"


def add_to(watch: Watch, given: Iterable[object]) -> None:
    """A mark is to be made again after a change. A watch on the whole global would always show one."""
    namespace = namespaces.of_the_caller()
    for name in namespace.keys() & map(name_in, given):
        watch.add_probe(lambda name=name, value=namespace[name]: namespace.get(name) is not value)  # type: ignore[misc]
        waiting, seen = [namespace[name]], set[int]()
        while waiting:
            if not failure_to_pickle(value := waiting.pop()):
                watch.begin(value)
            elif id(value) not in seen and (entries := _entries_of(value)) is not None:
                seen.add(id(value))
                watch.add_attributes(value)
                waiting += (it for _, it in entries if type(it) not in reach.ATOMS)


def check(given: Iterable[object], copies: namespaces.Namespace) -> None:
    for mark in given:
        if (name := name_in(mark)) not in copies or declarations.is_local(variable := f"__main__.{name}"):
            continue
        callers = json.loads(str(mark).partition(_SEPARATOR)[2])
        for path, value in _data_in(copies[name], "", set()):
            if not _is_unset(value) and callers.get(path) not in (None, _text_of(value)):
                refusal.refuse(
                    f"This task has read a value from tenure.put, whose code mentions the script's {name}. "
                    f"Its caller has another {name}{path}, and cannot send that, since a part of {name} cannot "
                    "be pickled. Keep locks and connections in a variable of their own. To use it as it was "
                    f'at the put, add tenure.local("{variable}").',
                    [variable],
                )


def _is_unset(value: object) -> bool:
    """It may be the flag, the count or the process id of a connection that each process makes for itself."""
    return type(value) is bool or (type(value) in (type(None), int, str) and not value)


def _entries_of(value: Any) -> list[tuple[str, object]] | None:
    if issubclass(kind := type(value), dict):
        return [(f"[{key!r}]", it) for key, it in list(dict.items(value))]
    if kind in (list, tuple):
        return [(f"[{at}]", it) for at, it in enumerate(value)]
    if (kind is SimpleNamespace or reach.is_jobs(kind)) and kind.__dictoffset__ and not reach.is_code(kind):
        return [(f".{name}", it) for name, it in vars(value).copy().items()]
    return None


def _data_in(value: object, path: str, outer: set[int]) -> Iterator[tuple[str, object]]:
    if reach.is_constant(type(value)) or reach.package_of(type(value)) in ("datetime", "numpy", "pandas"):
        yield path, value
    elif id(value) not in outer:
        outer.add(id(value))
        for step, it in _entries_of(value) or ():
            yield from _data_in(it, path + step, outer)


def _text_of(value: object) -> str | None:
    if type(value) in (bool, float, int):
        return repr(value)
    with contextlib.suppress(Exception):
        return str(_native.digest(value))
    return None
