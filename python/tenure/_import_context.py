"""What an import reads of its process, and does to it, besides the variables of modules.

A forked worker has the caller's modules already. Ours imports them after it has the caller's final settings,
and perhaps after the initializer. So that import must see the settings of its own time, and must overrule no
later one: a module's `seed(0)` would undo the initializer's, and all workers would draw the same numbers.
"""

import contextlib
import contextvars
import importlib
import itertools
import os
import pickle
import random
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tenure import _settings, _surroundings
from tenure._code import folders

_GENERATORS = ("random", "numpy.random")
_SPAWNED_WITH = ("environment", "folder")
_DECIMAL_FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_DEFAULT_DECIMAL: Any = (
    [28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0],
    ["DivisionByZero", "InvalidOperation", "Overflow"],
)


class Snapshot(NamedTuple):
    number: int
    parts: dict[str, Any]


class Context(NamedTuple):
    span: range
    """The numbers of the snapshots during the import."""
    parts: dict[str, Any]
    """What it began with. It has only those that the worker may have otherwise."""


# The caller's side

_numbers = itertools.count()
_last: dict[str, Any] = {}
"""Snapshots share a part until it changes."""


def snapshot() -> Snapshot:
    parts = {"decimal": _DEFAULT_DECIMAL, "numpy": _settings.DEFAULT_ERROR_MODES}
    for name, (read, _) in _PARTS.items():
        with contextlib.suppress(Exception):  # Its library is not imported.
            value = read()
            parts[name] = _last[name] = _last[name] if name in _last and _last[name] == value else value
    return Snapshot(next(_numbers), parts)


of_packages: dict[str, dict[str, Any]] = {}
"""What the latest import of each installed package, or of one of its modules, began with."""


def arithmetic() -> dict[str, Any]:
    """The parts that travel with a call."""
    parts = {"decimal": _DEFAULT_DECIMAL, "numpy": _settings.DEFAULT_ERROR_MODES}
    for name in parts.keys() & sys.modules.keys():
        with contextlib.suppress(Exception):  # Its library is being imported.
            parts[name] = _PARTS[name][0]()
    return parts


def contexts_of(imports: dict[str, list[Snapshot]], *, is_fork: bool) -> dict[str, Context]:
    """The imports are in the order in which they began, each with its first and last snapshot."""
    now, found = snapshot().parts, dict[str, Context]()
    for part in now if is_fork else now.keys() - _SPAWNED_WITH:
        changing = [it for it in imports.values() if it[0].parts.get(part) != it[1].parts.get(part)]
        for name, (start, end) in imports.items():
            first, last = start.parts.get(part), end.parts.get(part)
            if first == last and (part in _GENERATORS or last == now[part]):
                continue
            # A worker may have made the inner imports already, and then they would change nothing.
            inner = (it for _, it in changing if start.number < it.number < end.number)
            first = max(inner, default=start).parts.get(part)
            if part == "environment":  # What the import itself sets may be a path on the worker's machine.
                first = _earlier_variables(last or {}, now[part])
            elif part == "folder":
                first = _surroundings.as_found_elsewhere(last) if last != now[part] else None
            elif first is None and _is_unseeded():
                continue
            if first or part not in _SPAWNED_WITH:
                found.setdefault(name, Context(range(start.number, end.number), {})).parts[part] = first
    return found


def _is_unseeded() -> bool:
    """Seeding NumPy's generator discards this."""
    return sys.modules["numpy.random"].get_bit_generator().seed_seq is not None


def _earlier_variables(then: dict[bytes, bytes], now: dict[bytes, bytes]) -> dict[bytes, bytes | None]:
    names = {name for name, _ in then.items() ^ now.items()}
    return {it: then.get(it) for it in names if not it.startswith((b"TENURE_", b"PYTHONPATH"))}


# The worker's side

_importing = threading.local()

of_the_caller: dict[str, Context] = {}
"""By module or installed package, in a worker whose tasks have come with their caller's settings."""


def is_within_one() -> bool:
    return any(value is not None for _, value in vars(_importing).values())


@contextlib.contextmanager
def within(context: Context) -> Iterator[None]:
    """An inner import leaves its changes if the outer one has gone on from what it began with."""
    with contextlib.ExitStack() as stack:
        for part, value in context.parts.items():
            read, write = _PARTS[part]
            if part == "environment":
                stack.callback(write, {name: os.environb.get(name) for name in value})
            elif part == "folder":
                with contextlib.suppress(OSError):  # It has been removed.
                    stack.callback(os.chdir, os.getcwd())
            else:
                importlib.import_module(part)
                before = read()
                span, first = outer = vars(_importing).get(part, (range(0), None))
                if context.span.start not in span or before == first:
                    stack.callback(write, before)
                setattr(_importing, part, (context.span, value))
                stack.callback(setattr, _importing, part, outer)
            write(value)
        yield


# The parts


def decimal_context() -> Any:
    """A thread's first `getcontext` copies `DefaultContext` for good. The program may yet change that."""
    getcontext = getattr(sys.modules.get("decimal"), "getcontext", None)
    return getcontext and contextvars.copy_context().run(getcontext)


def _read_decimal() -> object:
    context = decimal_context()
    traps = sorted(kind.__name__ for kind, is_set in context.traps.items() if is_set)
    return [getattr(context, name) for name in _DECIMAL_FIELDS], traps


def _write_decimal(value: Any) -> None:
    """In place, since a module may keep the context."""
    context = sys.modules["decimal"].getcontext()
    for name, field in zip(_DECIMAL_FIELDS, value[0], strict=True):
        setattr(context, name, field)
    for kind in list(context.traps):
        context.traps[kind] = kind.__name__ in value[1]


def _write_numpy_generator(state: bytes | None) -> None:
    if state is not None:  # Otherwise that import was the first to use the library.
        with contextlib.suppress(ValueError):  # The program has chosen another algorithm.
            sys.modules["numpy.random"].set_state(pickle.loads(state))


def _write_environment(variables: dict[bytes, bytes | None]) -> None:
    changes = ((os.fsdecode(name), None if it is None else os.fsdecode(it)) for name, it in variables.items())
    _surroundings.Changes(tuple(changes)).apply()


def _write_folder(folder: Any) -> None:
    with contextlib.suppress(OSError):  # Most imports read no file there.
        _surroundings.Changes(folder=folder).apply()


_PARTS: dict[str, tuple[Callable[[], Any], Callable[[Any], object]]] = {
    "decimal": (_read_decimal, _write_decimal),
    "numpy": (
        lambda: sys.modules["numpy"].geterr(),
        lambda modes: sys.modules["numpy"].seterr(**modes),
    ),
    "random": (random.getstate, random.setstate),
    "numpy.random": (
        lambda: pickle.dumps(sys.modules["numpy.random"].get_state(legacy=False)),
        _write_numpy_generator,
    ),
    "environment": (lambda: dict(os.environ._data), _write_environment),  # type: ignore[attr-defined]
    "folder": (folders.current, _write_folder),
}
"""What reads each, and what writes it. The first four are named after their modules."""
