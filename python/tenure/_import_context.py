"""What an import reads of its process, and does to it, besides the variables of modules.

A forked worker has the caller's modules already. Ours imports them after it has the caller's final settings,
and perhaps after the initializer. So that import must see the settings of its own time, and must overrule no
later one: a module's `seed(0)` would undo the initializer's, and all workers would draw the same numbers.
"""

import contextlib
import contextvars
import functools
import importlib
import itertools
import os
import pickle
import random
import re
import sys
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from tenure import _settings, _surroundings
from tenure._code import folders

_GENERATORS = ("random", "numpy.random")
_SPAWNED_WITH = ("environment", "folder")
_OF_THE_NODE = (b"TENURE_", b"PYTHONPATH")
_ADDS = rb"""["']%s["'], *["']{2}\) *[+}]|[+{] *[\w.]+\(["']%s["']"""
"""As in `os.getenv("FLAGS", "") + " -v"`."""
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
    variables: tuple["_Variable", ...] = ()
    """Those of the environment that it has set."""
    modules: bytes | None = None
    """For `package.*`, the compressed names of the modules that it stands for, unless that is all."""


class _Variable(NamedTuple):
    name: bytes
    first: bytes | None
    last: bytes
    is_added_to: bool
    """Otherwise the import does not begin with `first`, since it may make a value up if there is none."""
    is_shared: bool
    """Whether an inner import goes on to change it."""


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
"""What the import of each installed module began with. `package.*` has the latest of that package."""
imported_after_a_move: set[str] = set()


def note_installed(name: str) -> None:
    package = name.partition(".")[0]
    if name == package and _surroundings.move() is not None:
        imported_after_a_move.add(name)
    if _last.get("environment") != (environment := _PARTS["environment"][0]()):
        _last["environment"] = environment
    of_packages[name] = of_packages[f"{package}.*"] = arithmetic() | {"environment": _last["environment"]}


def arithmetic() -> dict[str, Any]:
    """The parts that travel with a call."""
    parts = {"decimal": _DEFAULT_DECIMAL, "numpy": _settings.DEFAULT_ERROR_MODES}
    for name in parts.keys() & sys.modules.keys():
        with contextlib.suppress(Exception):  # Its library is being imported.
            parts[name] = _PARTS[name][0]()
    return parts


def contexts_of(
    imports: dict[str, list[Snapshot]],
    source_of: Callable[[str], bytes],
    *,
    is_fork: bool,
    now: dict[str, Any] | None = None,
) -> dict[str, Context]:
    """The imports are in the order in which they began, each with its first and last snapshot."""
    now, found = now or snapshot().parts, dict[str, Context]()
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
    for name, (start, end) in imports.items() if is_fork else ():
        if start.parts.get("environment") != end.parts.get("environment"):
            context = found.get(name, Context(range(start.number, end.number), {}))
            variables = _variables_set(start, end, imports.values(), source_of(name))
            found[name] = context._replace(variables=tuple(variables))
    return found


def _variables_set(
    start: Snapshot, end: Snapshot, imports: Iterable[list[Snapshot]], source: bytes
) -> Iterator[_Variable]:
    """By the import's own statements."""
    edges = _edges(start, end, imports)
    for name, last in end.parts.get("environment", {}).items():
        values = [it.parts.get("environment", {}).get(name) for it in edges]
        steps = [index for index, (one, other) in enumerate(itertools.pairwise(values)) if one != other]
        if (own := [it for it in steps if it % 2 == 0]) and not name.startswith(_OF_THE_NODE):
            first = values[own[0]]
            is_added_to = (
                first in last if first else bool(re.search(_ADDS % ((re.escape(name),) * 2), source))
            )
            yield _Variable(name, first, last, is_added_to, any(it % 2 and it > own[0] for it in steps))


def _edges(start: Snapshot, end: Snapshot, imports: Iterable[list[Snapshot]]) -> list[Snapshot]:
    """An import's own statements run from the first to the second, the third to the fourth, and so on."""
    edges = [start]
    for inner in imports:
        if edges[-1].number < inner[0].number < end.number:
            edges += inner
    return [*edges, end]


def has_drawn(snapshots: list[Snapshot]) -> bool:
    """Or has seeded a generator. An inner import may have done so."""
    first, last = (it.parts for it in snapshots) if len(snapshots) == 2 else ({}, {})
    return any(first.get(it) is not last.get(it) for it in _GENERATORS)


def states_drawn_from(snapshots: list[Snapshot], imports: list[list[Snapshot]]) -> dict[str, object]:
    edges, found = _edges(snapshots[0], snapshots[1], imports), dict[str, object]()
    for start, end in zip(edges[::2], edges[1::2], strict=True):
        for part in _GENERATORS:
            is_known = part in start.parts and (part == "random" or not _is_unseeded())
            if is_known and start.parts[part] != end.parts.get(part):
                found.setdefault(part, start.parts[part])
    return found


def _is_unseeded() -> bool:
    """Seeding NumPy's generator discards this."""
    return sys.modules["numpy.random"].get_bit_generator().seed_seq is not None


def _earlier_variables(then: dict[bytes, bytes], now: dict[bytes, bytes]) -> dict[bytes, bytes | None]:
    names = {name for name, _ in then.items() ^ now.items()}
    return {it: then.get(it) for it in names if not it.startswith(_OF_THE_NODE)}


# The worker's side

_importing = threading.local()

of_the_caller: dict[str, Context] = {}
"""By module or `package.*`, in a worker whose tasks have come with their caller's settings."""


moving: dict[str, folders.Current | str | None] = {}
"""In a pool's worker, the module that moved as the caller imported it, with where that import began."""


def of_installed(name: str) -> Context | None:
    """A module that the caller has not imported has none, as one process would import it only now."""
    rest = of_the_caller.get(f"{name.partition('.')[0]}.*")
    is_among = rest is not None and (rest.modules is None or name in _names_in(rest.modules))
    return of_the_caller.get(name) or (rest if is_among else None)


@functools.lru_cache(maxsize=256)
def compress(names: frozenset[str]) -> bytes:
    return zlib.compress(" ".join(sorted(names)).encode(errors="replace"), 1)


@functools.lru_cache(maxsize=256)
def _names_in(compressed: bytes) -> frozenset[str]:
    return frozenset(zlib.decompress(compressed).decode().split())


def is_within_one() -> bool:
    return any(it[1] is not None for part, it in vars(_importing).items() if part in _PARTS)


@contextlib.contextmanager
def within(context: Context) -> Iterator[None]:
    """An inner import leaves its changes if the outer one has gone on from what it began with."""
    environment = dict(os.environb) if context.variables else {}
    # An outer import that is adding to one of these has given it the value of the time, and goes on from it.
    added_to = vars(_importing).get("added_to", frozenset())
    followed = added_to - {it.name for it in context.variables if environment.get(it.name) != it.first}
    with contextlib.ExitStack() as stack:
        for part, value in context.parts.items():
            read, write = _PARTS[part]
            if part == "environment":
                value = {name: it for name, it in value.items() if name not in followed}
                stack.callback(write, {name: os.environb.get(name) for name in value})
            elif part == "folder":
                if (here := folders.current()) is not None:  # Or it has been removed.
                    stack.callback(folders.return_to, here)
            else:
                importlib.import_module(part)
                before = read()
                span, first = outer = vars(_importing).get(part, (range(0), None))
                if context.span.start not in span or before == first:
                    stack.callback(write, before)
                setattr(_importing, part, (context.span, value))
                stack.callback(setattr, _importing, part, outer)
            write(value)
        for variable in (it for it in context.variables if it.name not in followed):
            stack.enter_context(_setting_once(variable, environment.get(variable.name)))
        yield


@contextlib.contextmanager
def drawing_from(states: dict[str, object]) -> Iterator[None]:
    """A generator that is in that state already goes on from the import, as the caller's did."""
    with contextlib.ExitStack() as stack:
        for part, state in states.items():
            importlib.import_module(part)
            read, write = _PARTS[part]
            if (before := read()) != state:
                stack.callback(write, before)
                write(state)
        yield


@contextlib.contextmanager
def _setting_once(variable: _Variable, before: bytes | None) -> Iterator[None]:
    """The worker has the caller's last value already, and the import must not add to that again."""
    name, outer = variable.name, vars(_importing).get("added_to", frozenset())
    if variable.is_added_to:
        _write_environment({name: variable.first})
        _importing.added_to = outer | {name}
    try:
        yield
    finally:
        _importing.added_to, now = outer, os.environb.get(name, b"")
        is_doubled = now.count(variable.last) > 1 and not now.isdigit()
        # Any other value may have a path on this machine, or the id of this process.
        if now == variable.last or is_doubled or variable.is_shared:
            _write_environment({name: before})
        elif variable.is_added_to and before not in (None, variable.last):  # The initializer has set it.
            _write_environment({name: now.replace(variable.first or b"", before or b"", 1)})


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
