"""A standard pool's worker has the caller's modules before any code runs. Ours imports them when it must.

So while one of them is imported, what the initializer and the calls have changed in the others is taken back,
and `from config import RATE` gets the rate that it got in the caller. `_patching` does the same for the
caller's own changes. Afterwards, the options that the import has set in libraries are undone.
"""

import contextlib
import functools
import gc
import operator
import re
import sys
import threading
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from tenure import _modules, _open_files, _settings

_ABSENT: Any = object()
_NOT_KEPT: Any = object()
"""Stands for a value such as an open file, which must end when the program drops it."""
_DICTS = (dict, defaultdict, Counter, OrderedDict)
_LARGEST_ARRAY_BYTES = 64 << 10
_LARGEST_TABLE_BYTES = 64 << 20
"""A large value is copied only if an import that is still to come computes with it."""
_MOST_CONTAINERS = 100_000
"""Saving so many takes about as much memory as the largest table."""
_MOST_ENTRIES = 10_000
"""A cache that calls have filled beyond this is left as it is, or each import would copy it."""
_IMPORTS_AFRESH = rb"del sys\.modules|sys\.modules\.pop|in sys\.modules"
"""A program that does this may import a module again in order that it sees a change."""


class Imported(NamedTuple):
    """What the caller had imported by the pool's first call."""

    modules: dict[str, list[str]]
    """Each with those that it imports."""
    incomplete: set[str]
    """Those with changes that may not reach a worker. Nothing is taken back in them, since the initializer
    may be making up for that."""
    options: dict[str, tuple[object, bool]]
    files: _open_files.Files
    writers: set[str]
    """The modules whose imports may have opened those files."""
    tables: dict[_modules.Variable, set[str]]
    """The large values that imports compute with, each with those modules."""


def of_this_process(*, is_fork: bool) -> Imported | None:
    """A process that is spawned has only the modules that the top of the script imports."""
    records = _modules.records.copy()
    names = records.keys() if is_fork else _imported_by_the_top(records)
    modules = {
        it: _modules.uses_of(it) for it in names if _modules.is_loaded(it) and not records[it].is_program
    }
    if not modules:
        return None
    files = _open_files.of_this_process()
    writers = {it for it in modules if files and records[it].may_empty_a_file}
    writers = _modules.with_dependents(writers) if writers else writers
    sources = (it.source() for it in (_modules.record_of_main(), *records.values()))
    incomplete = (
        set(records) if any(re.search(_IMPORTS_AFRESH, it) for it in sources) else _incomplete(records)
    )
    return Imported(modules, incomplete, _settings.options(), files, writers, _tables_read_by(modules))


def _tables_read_by(modules: Iterable[str]) -> dict[_modules.Variable, set[str]]:
    marks = {name: record.marks or {} for name, record in _modules.records.copy().items()}
    homes = {name for name in marks if not all(it.summary.is_small for it in marks[name].values())}
    found: dict[_modules.Variable, set[str]] = {}
    for name in modules if homes else ():
        for home in homes & _modules._all_used_by(name):
            read = _modules.large_values_read_by(name, home)
            for path in (path for path, it in marks[home].items() if it.id in read):
                found.setdefault((home, path), set()).add(name)
    return found


def _incomplete(records: dict[str, _modules.Record]) -> set[str]:
    """They were imported before tenure, or have been given something like a connection."""
    marks = [(name, (it.marks or {}).get(path)) for name, it in records.items() for path in list(it.changes)]
    unwatched = {name for name, record in records.items() if len(record.snapshots) != 2}
    return unwatched | {name for name, mark in marks if mark is not None and not mark.summary.is_data}


def _imported_by_the_top(records: dict[str, _modules.Record]) -> dict[str, None]:
    found, waiting = dict[str, None](), [_modules.record_of_main()]
    while waiting:
        record = waiting.pop()
        statements = re.findall(rb"(?m)^(?:import|from)\s(?:[^\n(]*\([^)]*\)|.*)", record.source())
        for name in record.names_imported_by(b"\n".join(statements)):
            if name in records and name not in found:
                found[name] = None
                waiting.append(records[name])
    return found


# The worker's side


def watch(imported: Imported | None) -> Callable[[], None]:
    """Returns what to call after the imports that cannot wait, and before any other code."""
    if imported is None:
        return lambda: None
    sys.meta_path.insert(0, imports := _LateImports(imported))
    return imports.begin


class _LateImports(_modules.Finder):
    def __init__(self, imported: Imported) -> None:
        self._imported = imported
        self._unsaved = set(imported.modules)
        self._saved: dict[str, list[_Entries | _Sequence]] = {}
        """By module."""
        self._containers: set[int] = set()
        """The ids of those that are saved."""
        self._tables: set[int] = set()
        """The ids of the large ones among them."""
        self._is_importing = True

    def begin(self) -> None:
        self._is_importing = False
        self._save_new_modules()

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._unsaved and hasattr(spec.loader, "exec_module"):
            spec.loader = _modules.Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        """Another thread would see the earlier values meanwhile, so with one nothing is taken back."""
        with contextlib.ExitStack() as stack:
            if name in self._imported.writers:
                stack.enter_context(_open_files.protecting(self._imported.files))
            if not self._is_importing and sys.modules.get(name) is module and not _has_other_threads():
                stack.enter_context(self._as_imports_left_them(name))
                stack.enter_context(_settings.options_kept(self._imported.options))
            loader.exec_module(module)

    @contextlib.contextmanager
    def _as_imports_left_them(self, importer: str) -> Iterator[None]:
        self._unsaved = {it for it in self._unsaved if not _is_imported(it)}  # Others came beside a thread.
        used = self._used_by(importer) - self._imported.incomplete
        used = {name for name in used if not any(map(self._has_resized_table, self._saved.get(name, ())))}
        saved = [(name, it) for name in used for it in self._saved.get(name, ())]
        changed = [it for _, it in saved if it.is_changed()]
        left = _being_iterated([it.holder for it in changed])
        with contextlib.ExitStack() as stack:
            stack.callback(setattr, self, "_is_importing", False)
            self._is_importing = True
            for each in changed:
                if id(each.holder) not in left:
                    stack.callback(each.take_back())
            left = {id(it.holder) for it in changed if it.is_changed()}
            try:
                yield
            finally:
                for name, each in saved:  # The import may have changed it, as a plugin does its registry.
                    if id(each.holder) not in left and each.is_changed():
                        self._save_parts(name, each.save())
                self._save_new_modules()

    def _has_resized_table(self, saved: "_Entries | _Sequence") -> bool:
        """That cannot be taken back, so the rest of its module is not either, or the two would not match."""
        if isinstance(saved, _Variables):
            return any(len(table) != size for table, size in saved.tables if id(table) not in self._tables)
        return _is_large(saved.holder) and id(saved.holder) not in self._tables

    def _used_by(self, importer: str) -> set[str]:
        found, waiting = set(), [importer]
        while waiting:
            if (name := waiting.pop()) not in found:
                found.add(name)
                waiting += self._imported.modules.get(name, ())
        return found

    def _save_new_modules(self) -> None:
        """A container that several have counts as that of an incomplete one, or else of the first."""
        order = {name: number for number, name in enumerate(sys.modules.copy())}
        new = filter(_is_imported, self._unsaved & order.keys())
        for name in sorted(new, key=lambda it: (it not in self._imported.incomplete, order[it])):
            self._unsaved.remove(name)
            summaries = {mark.id: mark.summary for mark in (_modules.records[name].marks or {}).values()}
            kept = {key for key, it in summaries.items() if it.is_data}
            variables = dict(_modules.variables_of(name))
            holders = sys.modules[name], *(variables[it[:-1]] for it in variables if it[:-1] in variables)
            self._saved[name] = [_Variables(it, kept) for it in {id(it): it for it in holders}.values()]
            small = (it for it in variables.values() if id(it) in kept and summaries[id(it)].is_small)
            self._save_parts(name, small)
            for path, value in variables.items():
                is_wanted = not all(map(_is_imported, self._imported.tables.get((name, path), ())))
                is_wanted = (
                    is_wanted and id(value) in kept and summaries[id(value)].size <= _LARGEST_TABLE_BYTES
                )
                if is_wanted and _has_few_containers(value):
                    self._save_parts(name, [value], is_table=True)
        if not self._unsaved:
            self._saved = {}

    def _save_parts(self, module: str, values: Iterable[Any], is_table: bool = False) -> None:
        waiting, tuples = list(values), set()
        while waiting:
            value = waiting.pop()
            if issubclass(type(value), tuple) and id(value) not in tuples:
                tuples.add(id(value))
                waiting += tuple.__iter__(value)
                continue
            holder = _container_of(value, is_table)
            if holder is not None and id(holder) not in self._containers:
                self._containers.add(id(holder))
                self._tables |= {id(holder)} if is_table else set()
                self._saved[module].append(saved := (_Entries if _has_keys(holder) else _Sequence)(holder))
                waiting += saved.save()


_modules.hide(_LateImports.execute)


def _is_imported(name: str) -> bool:
    return _modules.is_loaded(name) and getattr(_modules.records.get(name), "marks", None) is not None


def _has_other_threads() -> bool:
    return sum(not it.name.startswith("tenure-") for it in threading.enumerate()) > 1


def _being_iterated(holders: list[Any]) -> set[int]:
    """A loop over one of them may be making this import, and would lose its place."""
    containers = [it for it in holders if _has_keys(it)]
    referrers = gc.get_referrers(*containers) if containers else []
    return {
        id(it) for each in referrers if "iterator" in type(each).__name__ for it in gc.get_referents(each)
    }


def _has_few_containers(table: object) -> bool:
    """Each is saved apart, which would take seconds in every worker for a table of rows."""
    found = [table]
    for value in found:
        parts = gc.get_referents(value if type(value) is tuple else _container_of(value, True))
        found += (it for it in parts if type(it) is tuple or _container_of(it, True) is not None)
        if len(found) > _MOST_CONTAINERS:
            return False
    return True


def _is_large(holder: Any) -> bool:
    return (type(holder) is list or _has_keys(holder)) and len(holder) > _MOST_ENTRIES


def _has_keys(holder: object) -> bool:
    return any(type(holder) is kind for kind in (*_DICTS, set))


def _container_of(value: Any, is_table: bool) -> Any:
    kind = type(value)
    if kind is list or _has_keys(value):
        return value
    if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
        owner = value.base if type(value.base) is kind else value  # Other processes may share a buffer.
        is_private = owner.flags.owndata and value.flags.writeable
        return value if is_private and (is_table or value.nbytes <= _LARGEST_ARRAY_BYTES) else None
    module = str(_modules._namespace(kind).get("__module__"))
    if (module in _modules.records or kind is SimpleNamespace) and not issubclass(kind, type | ModuleType):
        with contextlib.suppress(AttributeError):  # It has slots.
            return object.__getattribute__(value, "__dict__")
    return None


class _Entries:
    """Those of a dict or a set, as the last import left them."""

    def __init__(self, holder: Any) -> None:
        self.holder = holder
        self._ids: list[int] = []
        self._entries: dict[Any, object] = {}

    def save(self) -> Iterable[object]:
        """Returns the parts."""
        self._ids, self._entries = self.mark(), self._read()
        return self._entries.values()

    def is_changed(self) -> bool:
        return self.mark() != self._ids

    def take_back(self) -> Callable[[], None]:
        """Returns what makes the changes again."""
        now, before = self._read(), self._entries
        keys = [it for it in before | now if before.get(it, _ABSENT) is not now.get(it, _ABSENT)]
        keys = [it for it in keys if before.get(it) is not _NOT_KEPT]
        self._write(keys, before)
        return functools.partial(self._write, keys, now)

    def mark(self) -> list[int]:
        ids = list(map(id, self.holder))
        return sorted(ids) if type(self.holder) is set else ids + list(map(id, self.holder.values()))

    def _read(self) -> dict[Any, object]:
        return dict.fromkeys(self.holder) if type(self.holder) is set else dict(self.holder)

    def _write(self, keys: list[Any], entries: dict[Any, object]) -> None:
        for key in keys:
            if type(self.holder) is set:
                self.holder.add(key) if key in entries else self.holder.discard(key)
            elif key in entries:
                self.holder[key] = entries[key]
            else:
                self.holder.pop(key, None)
        if type(self.holder) is not set and any(map(operator.is_not, self.holder, entries)):
            for key in [it for it in entries | dict(self.holder) if it in self.holder]:  # In their old order.
                self.holder[key] = self.holder.pop(key)


class _Variables(_Entries):
    """Those of a module, a class or a function. `kept` has the ids of the values that may be kept alive."""

    def __init__(self, holder: object, kept: set[int]) -> None:
        super().__init__(holder)
        self._ids = self.mark()
        self._entries = {key: it if id(it) in kept else _NOT_KEPT for key, it in self._read().items()}
        large: list[Any] = list(filter(_is_large, self._entries.values()))
        self.tables = [(it, len(it)) for it in large]

    def save(self) -> Iterable[object]:
        not_kept = {key: it for key, it in self._entries.items() if it is _NOT_KEPT}
        self._ids, self._entries = self.mark(), self._read() | not_kept
        return ()

    def mark(self) -> list[int]:
        return list(map(id, _modules._namespace(self.holder).values()))

    def _read(self) -> dict[Any, object]:
        """A package gets a variable for each module in it that is imported, which is no change."""
        entries = _modules._entries(self.holder)
        return {key: it for key, it in entries if not (_is_submodule(key, it) or key[:1] == key[-1:] == "_")}

    def _write(self, keys: list[Any], entries: dict[Any, object]) -> None:
        kind: Any = (
            type if issubclass(type(self.holder), type) else object
        )  # It runs none of the user's code.
        for key in keys:
            with contextlib.suppress(
                AttributeError, TypeError
            ):  # It is deleted already, or its class is native.
                if key in entries:
                    kind.__setattr__(self.holder, key, entries[key])
                else:
                    kind.__delattr__(self.holder, key)


def _is_submodule(key: str, value: object) -> bool:
    return issubclass(type(value), ModuleType) and str(_modules._namespace(value).get("__name__")).endswith(
        f".{key}"
    )


class _Sequence:
    """A list or an array, as the last import left it."""

    def __init__(self, holder: Any) -> None:
        self.holder = holder
        self._parts: Any = None

    def save(self) -> Iterable[object]:
        self._parts = self.holder.copy()
        return self._parts if type(self.holder) is list else ()

    def mark(self) -> object:
        return _mark_of(self.holder)

    def is_changed(self) -> bool:
        return self.mark() != _mark_of(self._parts)

    def take_back(self) -> Callable[[], None]:
        before, now = self._parts, self.holder.copy()
        if type(now) is list:
            self.holder[:] = before
            return functools.partial(_merge, self.holder, before, now)
        if (now.shape, now.dtype) != (before.shape, before.dtype) or not self.holder.flags.writeable:
            return lambda: None
        self.holder[...] = before
        return functools.partial(self.holder.__setitem__, ..., now)


def _merge(items: list[object], before: list[object], changed: list[object]) -> None:
    """Keeps what an import has appended to `items`, which began as `before`."""
    if _mark_of(changed[: len(before)]) == _mark_of(before):
        items += changed[len(before) :]
    else:
        items[: len(before)] = changed


def _mark_of(sequence: Any) -> object:
    return list(map(id, sequence)) if type(sequence) is list else sequence.tobytes()
