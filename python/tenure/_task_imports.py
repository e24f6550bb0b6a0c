"""A task's worker has the caller's changes before it imports a module that the task's code does not import.

A library may still import that module, from a string. While it does, the changed variables are put back as
the caller's own import of it found them, so that `from config import RATE` gets the rate that it got there.

Any import that drew from a global generator, which the caller had seeded, draws the same numbers in a worker,
unless they look like a seed or a name.
"""

import contextlib
import functools
import numbers
import os
import pickle
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from tenure import (
    _import_context,
    _import_reads,
    _inheritance,
    _late_imports,
    _modules,
    _pickling,
    _reach,
    _replay,
)
from tenure._reach import Variable
from tenure._watch import slots_of

Parts = dict[object, "Parts"]
"""Of a value that is changed in place, those that are changed in place too."""

_MISSING: Any = object()
_SEEDING = {"seed", "set_state", "setstate"}
_NEW_GENERATORS = {"Generator", "Random", "RandomState", "SeedSequence", "default_rng"}
_DRAWING = {"choice", "choices", "getrandbits", "randbytes", "randint", "random", "randrange", "sample"}
_USES_UP = (
    rb"\.pop(left)?\(0?\)|\bnext\(|\b(global|nonlocal) \w|\.\w+ *[-+]="
    rb"|\n\s+[A-Z_][A-Z_\d]*\[.*\] *[-+*]?=[^=]"
)
"""Code that takes a value out, moves a position, or writes to a global table."""


class _Earlier(NamedTuple):
    pickled: bytes
    """Empty unless the value was small data. Loading it may import, so that waits until it is needed."""
    is_original: bool
    is_current: bool
    """Whether the object is the one that the module's import made, and whether the variable still has it."""


class Found(NamedTuple):
    """What one of the caller's imports found in the changed variables. The others had not changed yet."""

    current: list[Variable]
    """They have not changed since, or nobody knows."""
    earlier: dict[Variable, _Earlier]


# The caller's side


def found_by(modules: Iterable[str], changed: Collection[Variable]) -> dict[str, Found]:
    """It leaves out the imports that found all as they are now."""
    records, result = _modules.records.copy(), {}
    mark_now = functools.cache(_modules.mark_now)
    for name in modules:
        marks = records[name].changes_found
        current = [it for it in changed if it in marks and marks[it] == mark_now(*it)]
        current += (it for it in changed if it not in marks and not _was_compared(it, records[name]))
        earlier = {it: _earlier(it, marks[it]) for it in changed if it in marks and it not in current}
        if len(current) < len(changed):
            result[name] = Found(current, earlier)
    return result


def _was_compared(variable: Variable, importer: _modules.Record) -> bool:
    """A large value is compared before an import only if that names it, but a property may read it too."""
    mark = (_modules.records[variable.module].marks or {}).get(variable.path)
    is_seen = mark is None or mark.summary.is_small or variable.path[-1] in (importer.names_read or ())
    return is_seen and variable.module in importer.compared


def _earlier(variable: Variable, mark: _modules.Mark | None) -> _Earlier:
    for record in _modules.records.copy().values():
        if mark is not None and (it := record.earlier.get(variable)) is not None and it.mark == mark:
            with contextlib.suppress(Exception):  # It has no copy, or has a lambda.
                return _Earlier(pickle.dumps(it.copies[0]), it.is_in_place, mark.is_of(variable.read()))
    return _Earlier(b"", False, mark is not None and mark.is_of(variable.read()))


def draws_of(modules: Iterable[str]) -> dict[str, dict[str, object]]:
    """By module, the states of the generators that its own statements drew from."""
    records = _modules.records.copy()
    drawing = (it for it in modules if _import_context.has_drawn(records[it].snapshots))
    return {name: states for name in drawing if (states := _states_for(name, records[name]))}


@functools.lru_cache(maxsize=256)
def _states_for(name: str, record: _modules.Record) -> dict[str, object]:
    """An import that seeds needs none. Nor does one that makes a generator, which is each worker's own."""
    records = _modules.records.copy()
    drawing = {it for it in records if _import_context.has_drawn(records[it].snapshots)}
    seeding = {it for it in drawing if not _SEEDING.isdisjoint(_import_reads.names_read_by(it))}
    if not seeding and not re.search(rb"seed\w*\(", _inheritance._record_of_main().source()):
        return {}
    if seeding & {name, *_modules._all_used_by(name)} or _NEW_GENERATORS & _import_reads.names_read_by(name):
        return {}
    if _draws_for_one_process(name, record):
        return {}
    imports = [it.snapshots for it in records.values() if len(it.snapshots) == 2]
    return _import_context.states_drawn_from(record.snapshots, imports)


def _draws_for_one_process(name: str, record: _modules.Record) -> bool:
    """A seed, a file's name, or numbers that calls use up. With the same ones, workers repeat each other."""
    values = vars(sys.modules[name]) if name in sys.modules else {}
    statements = _import_reads.statements_of(name)
    drawn = set[str]().union(*(stored for read, stored in statements if not _DRAWING.isdisjoint(read)))
    if any(it not in values or _may_be_a_name(values[it]) for it in drawn):  # It may be a class's attribute.
        return True
    if any(map(_pickling.is_generator, list(values.values()))) or re.search(_USES_UP, record.source()):
        return True
    sources = [it.source() for it in (_inheritance._record_of_main(), *_modules.records.copy().values())]
    return any(f"{it}.pop".encode() in source for it in drawn for source in sources)


def _may_be_a_name(value: object) -> bool:
    """Or a seed. A dict or an instance of the job's may have one."""
    is_holder = type(value) in (dict, SimpleNamespace) or type(value).__module__ in _modules.records
    parts = (_inheritance._entries_of(value) or {}).values() if is_holder else [value]
    return any(issubclass(type(it), numbers.Integral | str | os.PathLike) for it in parts)


# The worker's side


class _Finder(_modules.Finder):
    def __init__(self, modules: Collection[str]) -> None:
        self._modules = modules

    def go_first(self) -> None:
        """The finder of `_modules` watches only the loaders that no other has wrapped."""
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
        if self._modules:
            sys.meta_path.insert(0, self)

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._modules and hasattr(spec.loader, "exec_module"):
            spec.loader = _replay.Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        raise NotImplementedError


class Drawing(_Finder):
    def __init__(self, draws: dict[str, dict[str, object]]) -> None:
        self._draws = dict(draws)
        super().__init__(self._draws)

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        """A module that is imported again draws afresh."""
        with _import_context.drawing_from(self._draws.get(name, {})):
            loader.exec_module(module)
        self._draws.pop(name, None)


class TakingBack(_Finder):
    """Make it before the changes. `parts` has `None` for a variable that is only assigned to."""

    def __init__(self, found: dict[str, Found], parts: dict[Variable, Parts | None]) -> None:
        self._found = {name: it for name, it in found.items() if name not in sys.modules}
        super().__init__(self._found)
        self._parts = parts if self._found else {}
        self._undo: dict[Variable, Callable[[], None]] = {}

    def note(self, variable: Variable) -> None:
        """It is about to be changed."""
        if variable in self._parts and variable not in self._undo:
            self._undo[variable] = _save(variable, self._parts[variable])

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        found = self._found.get(name) if sys.modules.get(name) is module else None
        if found is None:  # It is somebody's private copy, or is being imported again.
            loader.exec_module(module)
            return
        left = [it for it in self._undo if it not in found.current]
        with contextlib.ExitStack() as stack:
            if not _late_imports._has_other_threads():  # They would see the earlier values meanwhile.
                left = [it for it in left if not self._take_back(it, found.earlier.get(it), stack)]
            loader.exec_module(module)
        replaced = {it for it in left if self._parts[it] is None and it not in found.earlier}
        replaced |= {it for it in left if it in found.earlier and not found.earlier[it].is_current}
        _refuse_if_read(module, name, left, replaced)
        self._found.pop(name, None)

    def _take_back(self, variable: Variable, earlier: _Earlier | None, stack: contextlib.ExitStack) -> bool:
        try:
            value = None if earlier is None else pickle.loads(earlier.pickled)
        except Exception:
            return False
        parts, is_current = self._parts[variable], earlier is not None and earlier.is_current
        stack.callback(_save(variable, (parts or {}) if is_current else parts))
        if not is_current:
            self._undo[variable]()
        # After `from config import TABLE`, the module must have the object that later changes go to.
        is_in_place = is_current or (earlier is not None and earlier.is_original)
        if earlier is not None and not (is_in_place and _inheritance._refill(variable.read(), value)):
            setattr(variable.holder(), variable.path[-1], value)
        return True


_replay.hide(Drawing.execute, TakingBack.execute)


def _refuse_if_read(module: ModuleType, name: str, left: list[Variable], replaced: set[Variable]) -> None:
    """Merely importing the name of an object that is changed in place reads nothing."""
    if not left or name not in _modules.records:
        return
    source = _import_reads.without_checks(_modules.records[name].source())
    read = _reach.variables_read_by_import(source, vars(module))
    imported, names = _modules.records[name].imported_names(), _import_reads.names_read_by(name)
    for variable in left:
        is_imported = any(f"{variable.module}.{it}" in imported for it in (".".join(variable.path), "*"))
        if (variable in read and variable.path[-1] in names) or (is_imported and variable in replaced):
            raise RuntimeError(
                f"The program changed {'.'.join([variable.module, *variable.path])} after it had imported "
                f"{name}, and this worker cannot give that import the earlier value. "
                f"Import {name} in the task's own code."
            )


def _save(variable: Variable, sent: Parts | None) -> Callable[[], None]:
    """Returns what puts it back as it is now."""
    holder, name = variable.holder(), variable.path[-1]
    own = vars(holder).get(name, _MISSING)
    put_back = [] if sent is None else list(_save_contents(own, sent))

    def restore() -> None:
        for each in put_back:
            each()
        if vars(holder).get(name, _MISSING) is not own:
            delattr(holder, name) if own is _MISSING else setattr(holder, name, own)

    return restore


def _save_contents(own: object, sent: Parts) -> Iterator[Callable[[], object]]:
    yield from _inheritance._save_contents(own, None)
    yield from (functools.partial(object.__setattr__, own, it, getattr(own, it)) for it in slots_of(own))
    entries = _inheritance._entries_of(own) or {}
    for key in sent.keys() & entries.keys():
        yield from _save_contents(entries[key], sent[key])
