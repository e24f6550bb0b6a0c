"""A global that should travel for the sake of a `put` value, but has something that cannot be pickled.

The value's code then has it as it was at the `put`, which is right for a table of locks or connections. A
mark with its numbers and strings travels instead. **A task raises if the value's copy has other ones.**
"""

import contextlib
import json
from collections.abc import Iterable, Iterator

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
    return f"{name}{_SEPARATOR}{json.dumps({path: _text_of(it) for path, it in _data_in(value)})}"


def add_to(watch: Watch, given: Iterable[object]) -> None:
    """A mark is to be made again after a change. A watch on the whole global would always show one."""
    namespace = namespaces.of_the_caller()
    for name in namespace.keys() & map(name_in, given):
        watch.add_probe(lambda name=name, value=namespace[name]: namespace.get(name) is not value)  # type: ignore[misc]
        waiting, seen = [namespace[name]], set[int]()
        while waiting:
            if not failure_to_pickle(value := waiting.pop()):
                watch.begin(value)
            elif id(value) not in seen and (entries := namespaces.entries_of(value)):
                seen.add(id(value))
                watch.add_attributes(value)
                waiting += (it for _, it in entries if type(it) not in reach.ATOMS)


def check(given: Iterable[object], copies: namespaces.Namespace) -> None:
    for mark in given:
        if (name := name_in(mark)) not in copies or declarations.is_local(variable := f"__main__.{name}"):
            continue
        callers = json.loads(str(mark).partition(_SEPARATOR)[2])
        for path, value in _data_in(copies[name]):
            if not _is_unset(value) and callers.get(path) not in (None, _text_of(value)):
                refusal.refuse(
                    f"This task has read a value from tenure.put, whose code mentions the script's {name}. "
                    f"Its caller has another {name}{path}, and cannot send it, since a part of {name} cannot "
                    "be pickled. Keep locks and connections in a variable of their own. To use it as it was "
                    f'at the put, add tenure.local("{variable}").',
                    [variable],
                )


def _is_unset(value: object) -> bool:
    """It may be the flag, the count or the process id of a connection that each process makes for itself."""
    return type(value) is bool or (type(value) in (type(None), int, str) and not value)


def _data_in(value: object) -> Iterator[tuple[str, object]]:
    for path, it in namespaces.parts_by_path(value):
        if reach.is_constant(type(it)) or reach.package_of(type(it)) in ("datetime", "numpy", "pandas"):
            yield path, it


def _text_of(value: object) -> str | None:
    if type(value) in (bool, float, int):
        return repr(value)
    with contextlib.suppress(Exception):
        return str(_native.digest(value))
    return None
