"""Finds the variables that some functions mention, and those of the job's code that they lead to."""

import dataclasses
import enum
import functools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sized
from types import CellType, FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._inspection import declarations, modules
from tenure._inspection.modules import ABSENT
from tenure._interpreter.bytecode import names_in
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
from tenure._resume.readings import LiveReadings, Reading, Readings
from tenure._resume.uses import Use, uses_in
from tenure._values import quoted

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


class Place(NamedTuple):
    """A key of a namespace, or an attribute of a module, a class, a function, a cell or a field."""

    owner: Any
    name: str

    def read(self) -> Any:
        if type(self.owner) is CellType:
            try:
                return self.owner.cell_contents
            except ValueError:
                return ABSENT
        if issubclass(type(self.owner), dict):
            return self.owner.get(self.name, ABSENT)
        if issubclass(type(self.owner), type):
            return vars(self.owner).get(self.name, ABSENT)
        if issubclass(type(self.owner), ModuleType):
            return modules.namespace_of(self.owner).get(self.name, ABSENT)
        return getattr(self.owner, self.name)

    def write(self, value: object) -> None:
        if value is self.read():
            return
        if issubclass(type(self.owner), dict):
            self.owner.pop(self.name) if value is ABSENT else self.owner.update({self.name: value})
        else:
            delattr(self.owner, self.name) if value is ABSENT else setattr(self.owner, self.name, value)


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
        self.readings: dict[str, Reading] = {}
        """Those that are not compared have one too."""
        self.places: dict[str, tuple[Place, object]] = {}
        """Each with its value."""
        self.tallies: dict[str, Place] = {}
        """The lists, sets and numbers to which this code only adds. No result can depend on those."""
        self.uses = defaultdict[str, Use](lambda: Use(0))
        self.assigned = set[str]()
        """The last words of the variables and attributes that this code may assign."""
        self.in_the_driver: list[FunctionType] = []
        """Those of the functions that may run there."""
        self._readings, self._pending, self._of_workers = readings, list[Any](), list[Any]()
        self._is_in_workers, self._apart_from = False, apart_from
        self._sizes: list[tuple[Sized, int]] = []
        """Those of the namespaces in which a new name may be a new variable."""
        self._modules: dict[str, ModuleType] = {}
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
        self._leave_out_what_is_not_read()

    def _leave_out_what_is_not_read(self) -> None:
        self.tallies = {name: it for name, it in self.tallies.items() if name not in self.places}
        reads_what_it_adds = any(Use.ADD in self.uses[it] for it in self.places)
        blind_to_order = Use.LOOK_UP if reads_what_it_adds else Use.LOOK_UP | Use.BE_APPENDED
        for name, digest in list(self.digests.items()):
            if self.uses[name] is Use.ASSIGN:
                del self.digests[name]
                self.marks.pop(name, None)
            elif self.uses[name] in blind_to_order and (
                self.uses[name] is Use.BE_APPENDED or _is_a(self.places[name][1], set, frozenset)
            ):
                self.digests[name] = digest._replace(order="")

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

    def are_unchanged(self) -> bool:
        return (
            all(place.read() is value for place, value in self.places.values())
            and all(len(namespace) == size for namespace, size in self._sizes)
            and not any(it.has_changed() for it in self.readings.values())
        )

    def reassigned(self) -> dict[str, object]:
        """The new values of those that have been assigned since."""
        return {
            name: now
            for name, (place, then) in sorted(self.places.items())
            if (now := place.read()) is not then and now is not ABSENT and not declarations.is_local(name)
        }

    def _follow(self, definitions: list[Any]) -> None:
        """Tasks come last, so that all which the driver's own code can reach is known by then."""
        remote = {id(it.definition) for it in definitions if type(it) is OnlyInWorkers}
        for it in (it for it in definitions if type(it) is not OnlyInWorkers):
            (self._of_workers if id(it) in remote else self._pending).append(it)

    def _visit(self, definition: Any) -> None:
        if issubclass(type(definition), ModuleType):
            namespace = modules.namespace_of(definition)
            self._modules[namespace["__name__"]] = definition
            self._sizes.append((namespace, len(namespace)))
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
        self.in_the_driver += [] if self._is_in_workers else [function]
        self._attributes |= names_in(function.__code__)
        self.assigned.update(uses.assigned)
        imported = uses.modules_imported_from(namespace.get("__package__"))
        self._pending += (sys.modules[it] for it in imported if modules.is_job(it))
        self._sizes += ((it, len(it)) for it in [vars(function)] + [sys.modules] * bool(imported))
        quoted.note(function)  # The pickler also sends the globals that strings name.
        for name in sorted({*uses.read_globals, *cloudpickle._extract_code_globals(function.__code__)}):
            self._add(f"{module}.{name}", Place(namespace, name), uses.of.get(name, Use.READ))
        for name, cell in _cells_of(function).items():
            self._add(f"{own}.{name}", cell, uses.of.get(name, Use.READ))
        for name in (it for it in ("__defaults__", "__kwdefaults__") if getattr(function, it)):
            self._add(f"{own}.{name}", Place(function, name))
        for name in (it for it in list(vars(function)) if not it.startswith("__")):
            self._add(f"{own}.__dict__.{name}", Place(vars(function), name), is_unstable=True)
        for name in uses.passed_globals:
            self._read_all_of(modules.namespace_of(namespace.get(name)), apart_from=self._attributes)
        if {"globals", *(() if self._is_in_workers else ("eval", "exec"))}.intersection(uses.read_globals):
            self._read_all_of(namespace, apart_from=uses.of)

    def _read_all_of(self, namespace: dict[str, Any], apart_from: Iterable[str]) -> None:
        """Code that has a module itself, as `getattr` does, may read any of its variables."""
        if is_own(module := namespace.get("__name__")):
            self._sizes.append((namespace, len(namespace)))
            for name in sorted(it for it in namespace.keys() - apart_from if not it.startswith("__")):
                self._add(f"{module}.{name}", Place(namespace, name), is_unstable=True)

    def _visit_a_librarys_closure(self, function: FunctionType) -> None:
        cells, own = _cells_of(function), self._label(function)
        if "registry" in vars(function) and function.__globals__ is vars(functools):
            self._add(f"{own}.registry", Place(function, "registry"))
            return  # The rest is the cache of `singledispatch`.
        for name, cell in cells.items():
            if type(contents := cell.read()) is FunctionType:
                self._pending.append(contents)
            else:
                self._add(f"{own}.{name}", cell, is_unstable=True)

    def _visit_class(self, cls: type) -> None:
        own, members = f"{cls.__module__}.{cls.__qualname__}", vars(cls)
        self._pending += (it for it in (*cls.__bases__, type(cls)) if is_own(it.__module__))
        self._sizes.append((members, len(members)))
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
                self._add(f"{own}.{name}", Place(cls, name), is_unstable=is_machinery)
        for name, field in (
            members.get("__dataclass_fields__") or members.get("__pydantic_fields__", {})
        ).items():
            for part in ("default", "default_factory"):
                if _is_unseen_default(value := getattr(field, part), members.get(name, ABSENT)):
                    self._add(f"{own}.{name}.{part}", Place(field, part))

    def _follow_methods(self, found: Iterable[object]) -> None:
        """A library generates some from the class's fields, which are read in their place."""
        functions = (it for it in found if type(it) is FunctionType)
        self._pending += (it for it in functions if not _is_generated(getattr(it, "__wrapped__", it)))

    def _read_modules(self) -> None:
        for own, module in sorted(self._modules.items()):
            names = self._attributes & modules.namespace_of(module).keys()
            for name in sorted(it for it in names if not it.startswith("__")):
                self._add(f"{own}.{name}", Place(module, name))

    def _add(self, name: str, place: Place, use: Use = Use.READ, is_unstable: bool = False) -> None:
        self.uses[name] |= use
        if name in self.places:
            return
        value, is_of_a_call = place.read(), self._apart_from or isinstance(self._readings, LiveReadings)
        if use is Use.ADD and is_of_a_call and _is_a(value, list, set, int, float):
            self.tallies[name] = place
            return
        self.places[name] = place, value
        known = self._apart_from.readings.get(name) if self._apart_from else None
        if value is ABSENT or (known and known.value is value and not known.has_changed()):
            return
        is_local = declarations.is_local(name)
        self.readings[name] = reading = self._readings.of(name, value, is_compared=not is_local)
        digest, definitions, marked = reading.digest, reading.definitions, reading.marked
        self.generators |= {f"{name} {at}": it for at, it in enumerate(reading.generators)}
        if is_local:
            self.local_generators += reading.generators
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


def _is_a(value: object, *kinds: type) -> bool:
    return any(type(value) is it for it in kinds)


def _cells_of(function: FunctionType) -> dict[str, Place]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    return {name: Place(it, "cell_contents") for name, it in cells}
