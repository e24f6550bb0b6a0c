"""Finds the variables that some functions mention, and those of the job's code that they lead to."""

import dataclasses
import enum
import functools
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from types import CellType, FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from tenure._inspection import declarations, modules
from tenure._inspection.modules import ABSENT
from tenure._resume.digests import (
    Digest,
    Digests,
    Marked,
    OnlyInWorkers,
    digest_of_code,
    is_own,
    is_own_function,
    joined,
)
from tenure._resume.readings import Readings
from tenure._resume.uses import uses_in

_DERIVED = frozenset(
    f"__{it}__"
    for it in [
        *(
            "abstractmethods",
            "annotate_func",
            "annotations",
            "annotations_cache",
            "attrs_props",
            "class_vars",
        ),
        *("dataclass_fields", "dataclass_params", "doc", "firstlineno", "hash", "match_args", "module"),
        *(
            "orig_bases",
            "parameters",
            "protocol_attrs",
            "signature",
            "slotnames",
            "slots",
            "static_attributes",
        ),
        *("classdictcell", "non_callable_proto_members", "type_params"),
    ]
)
"""The attributes of a class that follow from its text or from its others. All the rest are read."""
_DERIVED_PREFIXES = "_abc_", "__pydantic_", "__tenure"
_FUNCTIONS_OF_DESCRIPTORS = "fget", "fset", "fdel", "func", "__func__"


class _Variable(NamedTuple):
    read: Callable[[], object]
    value: object


class Variables:
    """Those that some definitions lead to, at one moment."""

    def __init__(
        self, definitions: Iterable[Any], readings: Readings, apart_from: "Variables | None" = None
    ) -> None:
        self.digests: Digests = {}
        self.generators: dict[str, Any] = {}
        self.local_generators: list[Any] = []
        self.marks: dict[str, Marked] = {}
        self.functions: list[FunctionType] = []
        self.assigned = set[str]()
        """Those that this very code may assign, as it does a counter or a cache."""
        self._readings, self._pending, self._of_workers = readings, list[Any](), list[Any]()
        self._is_in_workers, self._known = False, apart_from._variables if apart_from else {}
        self._variables: dict[str, _Variable] = {}
        self._modules: dict[str, dict[str, Any]] = {}
        self._attributes, self._closures = set[str](), Counter[str]()
        self._labels: dict[int, str] = {}
        self._holders: dict[str, list[Any]] = {}
        self._follow(list(definitions))
        seen: dict[int, object] = {}
        while self._pending or self._of_workers:
            if not self._pending:
                self._pending, self._of_workers, self._is_in_workers = self._of_workers, [], True
            if id(definition := self._pending.pop()) not in seen:
                seen[id(definition)] = definition
                self._visit(definition)
            if not self._pending:
                self._read_modules()

    def of_script(self) -> Digests:
        """Closures travel with their functions as the script's variables do, whichever module made them."""
        return {name: it for name, it in self.digests.items() if name.startswith("__main__.") or "<" in name}

    def code(self) -> Digests:
        """By module, that of all the functions, and which variables have each."""
        holders, lines = defaultdict[int, list[str]](list), defaultdict[str, list[str]](list)
        for name, definitions in self._holders.items():
            for it in definitions:
                holders[id(it)].append(name)
        for it in self.functions:
            line = f"{self._labels[id(it)]} {digest_of_code(it.__code__)} {sorted(holders[id(it)])}"
            lines[str(it.__globals__.get("__name__"))].append(line)
        return {module: Digest("", joined(sorted(it))) for module, it in sorted(lines.items())}

    def changed_in_place(self) -> set[str]:
        return {
            it for it in self.digests if self._readings.has_changed_in_place(it, self._variables[it].value)
        }

    def are_unchanged(self) -> bool:
        return all(read() is value for read, value in self._variables.values())

    def reassigned(self) -> dict[str, object]:
        """The new values of those that have been assigned since."""
        return {
            name: now
            for name, (read, then) in sorted(self._variables.items())
            if (now := read()) is not then and now is not ABSENT and not declarations.is_local(name)
        }

    def _follow(self, definitions: list[Any]) -> None:
        """Tasks come last, so that all which the driver's own code can reach is known by then."""
        remote = {id(it.definition) for it in definitions if type(it) is OnlyInWorkers}
        for it in (it for it in definitions if type(it) is not OnlyInWorkers):
            (self._of_workers if id(it) in remote else self._pending).append(it)

    def _visit(self, definition: Any) -> None:
        if issubclass(type(definition), ModuleType):
            self._modules[modules.namespace_of(definition)["__name__"]] = modules.namespace_of(definition)
        elif type(definition) is not FunctionType:
            self._visit_class(definition)
        elif is_own_function(definition):
            self._visit_function(definition)
        else:
            self._visit_a_librarys_closure(definition)

    def _label(self, function: FunctionType) -> str:
        self._closures[own := f"{function.__globals__.get('__name__')}.{function.__code__.co_qualname}"] += 1
        self._labels[id(function)] = own + (f"#{self._closures[own]}" if self._closures[own] > 1 else "")
        return self._labels[id(function)]

    def _visit_function(self, function: FunctionType) -> None:
        namespace, own, uses = function.__globals__, self._label(function), uses_in(function.__code__)
        module = namespace.get("__name__")
        self.functions.append(function)
        self._attributes |= uses.names
        self.assigned |= {f"{module}.{it}" for it in uses.assigned_globals}
        self.assigned |= {f"{own}.{it}" for it in uses.assigned_cells}
        imported = uses.modules_imported_from(namespace.get("__package__"))
        self._pending += (sys.modules[it] for it in imported if modules.is_job(it))
        for name in uses.read_globals:
            self._add(f"{module}.{name}", functools.partial(namespace.get, name, ABSENT))
        for name, cell in _cells_of(function).items():
            self._add(f"{own}.{name}", functools.partial(_contents, cell))
        for name in (it for it in ("__defaults__", "__kwdefaults__") if getattr(function, it)):
            self._add(f"{own}.{name}", functools.partial(getattr, function, name))
        for name in (it for it in list(vars(function)) if not it.startswith("__")):
            self.assigned.add(f"{own}.__dict__.{name}")  # A decorator may count calls there.
            self._add(f"{own}.__dict__.{name}", functools.partial(vars(function).get, name, ABSENT))
        passed = [modules.namespace_of(namespace.get(it)) for it in uses.passed_globals]
        for whole in passed + [namespace] * ("globals" in uses.read_globals):
            self._read_all_of(whole)

    def _read_all_of(self, namespace: dict[str, Any]) -> None:
        """Code that has a module itself, as `getattr` does, may read any of its variables."""
        if is_own(module := namespace.get("__name__")):
            for name in sorted(it for it in namespace.keys() - self._attributes if not it.startswith("__")):
                self._add(
                    f"{module}.{name}", functools.partial(namespace.get, name, ABSENT), is_unstable=True
                )

    def _visit_a_librarys_closure(self, function: FunctionType) -> None:
        cells, own = _cells_of(function), self._label(function)
        if "registry" in vars(function) and function.__globals__ is vars(functools):
            self._add(f"{own}.registry", functools.partial(getattr, function, "registry"))
            return  # The rest is the cache of `singledispatch`.
        for name, cell in cells.items():
            if type(contents := _contents(cell)) is FunctionType:
                self._pending.append(contents)
            else:
                self._add(f"{own}.{name}", functools.partial(_contents, cell), is_unstable=True)

    def _visit_class(self, cls: type) -> None:
        own, members = f"{cls.__module__}.{cls.__qualname__}", vars(cls)
        self._pending += (it for it in (*cls.__bases__, type(cls)) if is_own(it.__module__))
        for name, value in list(members.items()):
            kind = type(value)
            if (
                name in _DERIVED
                or name.startswith(_DERIVED_PREFIXES)
                or _is_part_of_the_layout(cls, name, kind)
            ):
                continue
            if issubclass(kind, property | functools.cached_property | classmethod | staticmethod):
                self._follow_methods(getattr(value, it, None) for it in _FUNCTIONS_OF_DESCRIPTORS)
            elif kind is FunctionType:
                self._follow_methods([value])
            else:
                is_machinery = name.startswith("__") or hasattr(kind, "__set__")
                self._add(f"{own}.{name}", functools.partial(members.get, name), is_unstable=is_machinery)
        for name, field in (
            members.get("__dataclass_fields__") or members.get("__pydantic_fields__", {})
        ).items():
            for part in ("default", "default_factory"):
                if _is_unseen_default(value := getattr(field, part), members.get(name, ABSENT)):
                    self._add(f"{own}.{name}.{part}", functools.partial(getattr, field, part))

    def _follow_methods(self, found: Iterable[object]) -> None:
        """A library generates some from the class's fields, which are read in their place."""
        functions = (it for it in found if type(it) is FunctionType)
        self._pending += (it for it in functions if not _is_generated(getattr(it, "__wrapped__", it)))

    def _read_modules(self) -> None:
        for module, namespace in sorted(self._modules.items()):
            for name in sorted(it for it in self._attributes & namespace.keys() if not it.startswith("__")):
                self._add(f"{module}.{name}", functools.partial(namespace.get, name, ABSENT))

    def _add(self, name: str, read: Callable[[], object], is_unstable: bool = False) -> None:
        if name in self._variables:
            return
        self._variables[name] = _Variable(read, value := read())
        if value is ABSENT or (name in self._known and self._known[name].value is value):
            return
        is_local = declarations.is_local(name)
        digest, definitions, generators, marked, _ = self._readings.of(name, value, is_compared=not is_local)
        self.generators |= {f"{name} {at}": it for at, it in enumerate(generators)}
        if is_local:
            self.local_generators += generators
            return
        if is_unstable or self._is_in_workers:
            # A worker's copy of a set has its own order, and that of a `TypedDict`'s keys reaches no value.
            order = "" if self._is_in_workers or name.endswith("_keys__") else digest.order
            digest = digest._replace(order=order, is_unstable=is_unstable or digest.is_unstable)
        self.digests[name], self._holders[name] = digest, definitions
        if marked is not None:
            self.marks[name] = marked
        self._follow(definitions)


def _is_part_of_the_layout(cls: type, name: str, kind: type) -> bool:
    if issubclass(cls, enum.Enum) and (name[0] == name[-1] == "_" or kind is enum.property):
        return True
    return kind in (MemberDescriptorType, GetSetDescriptorType) or kind.__name__ == "_tuplegetter"


def _is_unseen_default(value: object, attribute: object) -> bool:
    is_missing = value is dataclasses.MISSING or type(value).__name__ == "PydanticUndefinedType"
    return not is_missing and not any(value is it for it in (attribute, None, list, dict, set))


def _is_generated(function: object) -> bool:
    code = getattr(function, "__code__", None)
    return code is not None and code.co_filename.startswith("<") and code.co_name.startswith("__")


def _cells_of(function: FunctionType) -> dict[str, CellType]:
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))


def _contents(cell: CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return ABSENT
