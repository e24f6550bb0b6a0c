"""Finds the variables that some functions mention, and those of the job's code that they lead to.

A variable is read again only when it has been assigned another object. So a large table costs time once,
and a list to which a checkpoint's function appends does not differ just because earlier calls were skipped.
"""

import dis
import functools
import sys
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure._decorator import RemoteFunction
from tenure._inspection import declarations, modules
from tenure._resume.digests import Digester, Handle, Mark, is_own

_ABSENT = object()


class Reading(NamedTuple):
    digest: str
    definitions: list[Any]
    generators: list[Any]
    mark: Mark | None


class Readings:
    """The latest reading of each variable, by its dotted name."""

    def __init__(self, root: str, mark: Callable[[Sequence[Handle | str]], Mark]) -> None:
        self._root, self._mark = root, mark
        self._latest: dict[str, tuple[object, Reading]] = {}
        """Each with its value, or a weak reference to that if it can have one."""

    def of(self, name: str, value: object) -> Reading:
        if (known := self._latest.get(name)) is not None and _referent(known[0]) is value:
            return known[1]
        digester = Digester(self._root, reads_generators=False)
        digest = digester.digest(value)
        mark = self._mark(digester.handles) if digester.handles else None
        reading = Reading(digest, digester.definitions, digester.generators, mark)
        if type(value) not in (FunctionType, RemoteFunction):  # Their readings would keep them alive.
            self._latest[name] = _Weak(value) if type(value).__weakrefoffset__ else value, reading
        return reading

    def drop_unused(self) -> None:
        """A value that the program has dropped may have handles, whose results must be freed."""
        holders = Counter(id(it[0]) for it in self._latest.values())
        for name, it in list(self._latest.items()):
            if _referent(it[0]) is _ABSENT or (
                type(it[0]) is not _Weak and sys.getrefcount(it[0]) <= holders[id(it[0])] + 1
            ):
                del self._latest[name]


class _Weak(weakref.ref[Any]):
    """Unlike `weakref.ref` itself, it is never a variable's own value."""


def _referent(kept: object) -> object:
    if type(kept) is not _Weak:
        return kept
    return _ABSENT if (value := kept()) is None else value


class _Variable(NamedTuple):
    read: Callable[[], object]
    value: object


class Variables:
    """Those that some definitions lead to, at one moment."""

    def __init__(self, definitions: Iterable[Any], readings: Readings) -> None:
        self.digests: dict[str, str] = {}
        self.generators: dict[str, Any] = {}
        self.marks: dict[str, Mark] = {}
        self._readings, self._pending = readings, list(definitions)
        self._variables: dict[str, _Variable] = {}
        self._modules: dict[str, dict[str, Any]] = {}
        self._attributes, self._assigned, self._closures = set[str](), set[str](), Counter[str]()
        seen: dict[int, object] = {}
        while self._pending:
            if id(definition := self._pending.pop()) not in seen:
                seen[id(definition)] = definition
                self._visit(definition)
            if not self._pending:
                self._read_modules()
        # A counter or a cache that this very code assigns differs once calls are skipped.
        for name in self._assigned:
            self.digests.pop(name, None)
            self.marks.pop(name, None)
        self._add_global_generators()

    def of_script(self) -> dict[str, str]:
        return {name: it for name, it in self.digests.items() if name.startswith("__main__.")}

    def are_unchanged(self) -> bool:
        return all(read() is value for read, value in self._variables.values())

    def _visit(self, definition: Any) -> None:
        if type(definition) is FunctionType:
            self._visit_function(definition)
        elif issubclass(type(definition), ModuleType):
            self._modules[modules.namespace_of(definition)["__name__"]] = modules.namespace_of(definition)
        else:
            self._visit_class(definition)

    def _visit_function(self, function: FunctionType) -> None:
        code, namespace = function.__code__, function.__globals__
        module, uses = namespace.get("__name__"), _uses_in(code)
        cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        if not is_own(module):
            self._pending += (it for it in map(_contents, cells.values()) if type(it) is FunctionType)
            return
        self._closures[own := f"{module}.{code.co_qualname}"] += 1
        own += f"#{self._closures[own]}" if self._closures[own] > 1 else ""
        self._attributes |= uses.names
        self._assigned |= {f"{module}.{it}" for it in uses.assigned_globals}
        self._assigned |= {f"{own}.{it}" for it in uses.assigned_cells}
        self._pending += (sys.modules[it] for it in uses.imported if modules.is_job(it))
        for name in uses.read_globals:
            self._add(f"{module}.{name}", functools.partial(namespace.get, name, _ABSENT))
        for name, cell in cells.items():
            self._add(f"{own}.{name}", functools.partial(_contents, cell))
        for name in (it for it in ("__defaults__", "__kwdefaults__") if getattr(function, it)):
            self._add(f"{own}.{name}", functools.partial(getattr, function, name))

    def _visit_class(self, cls: type) -> None:
        self._pending += (it for it in cls.__bases__ if is_own(it.__module__))
        for name, value in list(vars(cls).items()):
            if issubclass(type(value), property | functools.cached_property | classmethod | staticmethod):
                inner = (getattr(value, it, None) for it in ("fget", "func", "__func__"))
                self._pending += (it for it in inner if type(it) is FunctionType)
            elif type(value) is FunctionType:
                self._pending += [value] if not value.__code__.co_filename.startswith("<") else []
            elif (
                not name.startswith(("__", "_abc_"))
                and not name.endswith("_")
                and not hasattr(type(value), "__set__")
            ):
                self._add(
                    f"{cls.__module__}.{cls.__qualname__}.{name}", functools.partial(vars(cls).get, name)
                )

    def _read_modules(self) -> None:
        for module, namespace in sorted(self._modules.items()):
            for name in sorted(it for it in self._attributes & namespace.keys() if not it.startswith("__")):
                self._add(f"{module}.{name}", functools.partial(namespace.get, name, _ABSENT))

    def _add(self, name: str, read: Callable[[], object]) -> None:
        if name in self._variables or declarations.is_local(name):
            return
        self._variables[name] = _Variable(read, value := read())
        if value is not _ABSENT:
            reading = self._readings.of(name, value)
            self.digests[name] = reading.digest
            if reading.mark is not None:
                self.marks[name] = reading.mark
            self._pending += reading.definitions
            self.generators |= {f"{name} {at}": it for at, it in enumerate(reading.generators)}

    def _add_global_generators(self) -> None:
        for module, name in ("random", "_inst"), ("numpy.random.mtrand", "_rand"):
            if "random" in self._attributes and (it := getattr(sys.modules.get(module), name, None)):
                self.generators[module] = it


def _contents(cell: CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return _ABSENT


class _Uses(NamedTuple):
    names: frozenset[str]
    read_globals: list[str]
    assigned_globals: list[str]
    assigned_cells: list[str]
    imported: list[str]


@functools.lru_cache(maxsize=4096)
def _uses_in(code: CodeType) -> _Uses:
    codes = [code]
    for each in codes:
        codes += (it for it in each.co_consts if type(it) is CodeType)
    steps = [step for it in codes for step in dis.get_instructions(it)]
    operations = "LOAD_GLOBAL", "STORE_GLOBAL", "STORE_DEREF", "IMPORT_NAME"
    found = (sorted({it.argval for it in steps if it.opname == name}) for name in operations)
    return _Uses(frozenset(name for it in codes for name in it.co_names), *found)
