"""What a task's import needs besides the patches of its time.

One that drew from a global generator, which the caller had seeded, draws the same numbers in a worker, unless
they look like a seed or a name.
"""

import contextlib
import functools
import numbers
import os
import re
import sys
from collections.abc import Iterable
from importlib.machinery import ModuleSpec
from types import ModuleType, SimpleNamespace
from typing import Any

from tenure import (
    _heap,
    _import_context,
    _import_reads,
    _modules,
    _pickling,
    _reach,
)

_SEEDING = {"seed", "set_state", "setstate"}
_NEW_GENERATORS = {"Generator", "Random", "RandomState", "SeedSequence", "default_rng"}
_DRAWING = {"choice", "choices", "getrandbits", "randbytes", "randint", "random", "randrange", "sample"}
_USES_UP = (
    rb"\.pop(left)?\(0?\)|\bnext\(|\b(global|nonlocal) \w|\.\w+ *[-+]="
    rb"|\n\s+[A-Z_][A-Z_\d]*\[.*\] *[-+*]?=[^=]"
)
"""Code that takes a value out, moves a position, or writes to a global table."""


# The caller's side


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
    if not seeding and not re.search(rb"seed\w*\(", _modules.record_of_main().source()):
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
    sources = [it.source() for it in (_modules.record_of_main(), *_modules.records.copy().values())]
    return any(f"{it}.pop".encode() in source for it in drawn for source in sources)


def _may_be_a_name(value: object) -> bool:
    """Or a seed. A dict or an instance of the job's may have one."""
    is_holder = type(value) in (dict, SimpleNamespace) or type(value).__module__ in _modules.records
    parts = (_modules.entries_of(value) or {}).values() if is_holder else [value]
    return any(issubclass(type(it), numbers.Integral | str | os.PathLike) for it in parts)


# The worker's side


class Drawing(_modules.Finder):
    def __init__(self, draws: dict[str, dict[str, object]]) -> None:
        self._draws = dict(draws)

    def go_first(self) -> None:
        """The finder of `_modules` watches only the loaders that no other has wrapped."""
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
        if self._draws:
            sys.meta_path.insert(0, self)

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._draws and hasattr(spec.loader, "exec_module"):
            spec.loader = _modules.Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        """A module that is imported again draws afresh."""
        with _import_context.drawing_from(self._draws.get(name, {})):
            loader.exec_module(module)
        self._draws.pop(name, None)


_modules.hide(Drawing.execute)


def refuse_if_read(name: str, unseen: list[tuple[str, str]]) -> None:
    """The import could not be given these variables' earlier values, since the worker has other threads."""
    if not unseen or name not in _modules.records:
        return
    source = _import_reads.without_checks(_modules.records[name].source())
    read = {
        (it.module, it.path[0]) for it in _reach.variables_read_by_import(source, vars(sys.modules[name]))
    }
    imported, names = _modules.records[name].imported_names(), _import_reads.names_read_by(name)
    for module, variable in unseen:
        # Merely importing the name of an object that is changed in place reads nothing.
        is_original = _heap.is_as_imported(module, variable)
        is_imported = any(f"{module}.{it}" in imported for it in (variable, "*"))
        if ((module, variable) in read and variable in names) or (is_imported and not is_original):
            raise RuntimeError(
                f"The program changed {module}.{variable} after it had imported "
                f"{name}, and this worker cannot give that import the earlier value. "
                f"Import {name} in the task's own code."
            )
