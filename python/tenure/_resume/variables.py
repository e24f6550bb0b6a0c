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
from tenure._inspection.reach import is_code, module_name_of
from tenure._interpreter.bytecode import names_in, strings_in
from tenure._resume.digests import (
    Digest,
    Digester,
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
_LOOKUPS = "__dict__", "attrgetter", "getattr", "getmembers", "methodcaller", "vars"
_FUNCTIONS_OF_DESCRIPTORS = "fget", "fset", "fdel", "func", "__func__"


class Place(NamedTuple):
    """A key of a namespace, or an attribute of a module, a class, a function, a cell or a field."""

    owner: Any
    name: str

    def identity(self) -> tuple[int, str]:
        """It is the same under each name of a variable. A cell has a name for each function that has it."""
        is_module = issubclass(type(self.owner), ModuleType)
        return id(modules.namespace_of(self.owner) if is_module else self.owner), self.name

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


class Variables:
    """Those that some definitions lead to, at one moment."""

    def __init__(
        self, definitions: list[Any], readings: Readings, apart_from: "Variables | None" = None
    ) -> None:
        self.digests: Digests = {}
        self.generators: dict[str, Any] = {}
        self.local_generators: list[Any] = []
        self.functions: list[FunctionType] = []
        self.classes: list[Any] = []
        self.readings: dict[str, Reading] = {}
        """Those that are not compared have one too."""
        self.places: dict[str, tuple[Place, object]] = {}
        """Each with its value."""
        self.added_to: dict[str, Place] = {}
        """The lists, sets and numbers to which this code only adds. Its result cannot depend on those."""
        self.only_in_workers = set[str]()
        self.unreadable: Digests = {}
        """The local ones from which the driver may draw, with nothing to show it."""
        self.uses = defaultdict[str, Use](lambda: Use(0))
        self.in_the_driver: list[FunctionType] = []
        """Those of the functions that may run there."""
        self._readings, self._pending, self._of_workers = readings, list[Any](), list[Any]()
        self._is_in_workers, self._apart_from = False, apart_from
        self._of_locals, self._is_in_locals = list[Any](), False
        """The code that only local variables lead to. Its own variables count as local too."""
        self._sizes: list[tuple[Sized, int]] = []
        """Those of the namespaces in which a new name may be a new variable."""
        self._modules: dict[str, ModuleType] = {}
        self._attributes, self._closures = set[str](), Counter[str]()
        self._labels: dict[int, str] = {}
        self._holders: dict[str, list[Any]] = {}
        self._passed = [it for it in definitions if issubclass(type(it), ModuleType)]
        """The modules that are arguments, or parts of values."""
        self._found_by_name: list[ModuleType] = []
        self._follow(definitions)
        seen: dict[int, object] = {}
        while self._pending or self._of_workers or self._of_locals:
            if not self._pending and self._of_workers:
                self._pending, self._of_workers, self._is_in_workers = self._of_workers, [], True
            elif not self._pending:
                self._pending, self._of_locals = self._of_locals, []
                self._is_in_workers, self._is_in_locals = False, True
            if id(definition := self._pending.pop()) not in seen:
                seen[id(definition)] = definition
                self._visit(definition)
            if not self._pending:
                self._read_modules()
        self._leave_out_what_is_not_read()

    def _leave_out_what_is_not_read(self) -> None:
        if places := {it.identity() for it in self.added_to.values()}:
            read = {name: key for name, (it, _) in self.places.items() if (key := it.identity()) in places}
            self.uses.update({it: self.uses[it] | Use.ADD for it in read})
            self.added_to = {
                name: it
                for name, it in self.added_to.items()
                if name not in self.places and it.identity() not in read.values()
            }
        reads_what_it_adds = any(Use.ADD in self.uses[it] for it in self.places)
        blind_to_order = Use.LOOK_UP if reads_what_it_adds else Use.LOOK_UP | Use.BE_APPENDED
        for name, digest in list(self.digests.items()):
            if self.uses[name] is Use.ASSIGN and self._is_of_the_driver(name):
                # A call that leaves it as it was may have assigned that very value, or nothing.
                self.digests[name] = digest._replace(is_unstable=True)
            elif self.uses[name] is Use.ASSIGN:
                del self.digests[name]
            elif self.uses[name] in blind_to_order and (
                self.uses[name] is Use.BE_APPENDED or _is_a(self.places[name][1], set, frozenset)
            ):
                self.digests[name] = digest._replace(order="")

    def _is_of_the_driver(self, name: str) -> bool:
        return isinstance(self._readings, LiveReadings) and name not in self.only_in_workers

    @functools.cached_property
    def marks(self) -> dict[str, Marked]:
        return {name: marked for name in self.digests if (marked := self.readings[name].marked) is not None}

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
        self.functions += [] if self._is_in_locals else [function]
        self.in_the_driver += [] if self._is_in_workers else [function]
        self._attributes |= names_in(function.__code__)
        imported = uses.modules_imported_from(namespace.get("__package__"))
        self._pending += (sys.modules[it] for it in imported if is_own(it))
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
        if uses.looked_up:
            self._follow_modules_by_name(
                tuple(str(module) if it == "__name__" else it for it in uses.looked_up)
            )
        if {"globals", *(() if self._is_in_workers else ("eval", "exec"))}.intersection(uses.read_globals):
            self._read_all_of(namespace, apart_from=uses.of)

    def _follow_modules_by_name(self, starts: tuple[str, ...]) -> None:
        found = [it for it in sorted(sys.modules) if it.startswith(starts) and is_own(it)]
        found = [it for it in found if it != "__main__" or it in starts]
        self._sizes.append((sys.modules, len(sys.modules)))
        self._pending += (each := [sys.modules[it] for it in found if it in sys.modules])
        self._found_by_name += each

    def _follow_lookups(self) -> None:
        """Code that looks attributes up by a text may reach any of those of a module that it was given."""
        if "__subclasses__" in self._attributes:
            self._pending += {
                it: None for cls in self.classes for it in type.__subclasses__(cls) if it not in self.classes
            }
        if self._attributes.isdisjoint(_LOOKUPS):
            return
        while self._passed:
            self._read_all_of(modules.namespace_of(self._passed.pop()), apart_from=())
        # With the rest of the script, a function would reach the script's own results.
        texts = {text for it in self.functions for text in strings_in(it.__code__)}
        while self._found_by_name:
            namespace = modules.namespace_of(self._found_by_name.pop())
            of_script = namespace.items() if namespace.get("__name__") == "__main__" else ()
            self._read_all_of(
                namespace, [name for name, it in of_script if name not in texts and not _is_a_step(it)]
            )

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
        own, members = f"{module_name_of(cls)}.{cls.__qualname__}", vars(cls)
        self._pending += (it for it in (*cls.__bases__, type(cls)) if is_own(module_name_of(it)))
        self.classes.append(cls)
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
            if hasattr(field, "annotation"):  # Pydantic builds the inner models, and runs the validators.
                self._follow_types(field.annotation)
                if field.metadata:
                    self._add(f"{own}.{name}.metadata", Place(field, "metadata"))
        if hasattr(cls, "__struct_defaults__"):  # It is msgspec's.
            self._follow_types(cls.__annotations__)
            defaults = (
                it.factory if type(it).__name__ == "Factory" else it for it in cls.__struct_defaults__
            )
            self._add(f"{own}.__struct_defaults__", Place({"": tuple(defaults)}, ""))

    def _follow_types(self, annotations: object) -> None:
        (digester := Digester("")).digest(annotations)
        self._follow(digester.definitions)

    def _follow_methods(self, found: Iterable[object]) -> None:
        """A library generates some from the class's fields, which are read in their place."""
        functions = (it for it in found if type(it) is FunctionType)
        self._pending += (it for it in functions if not _is_generated(getattr(it, "__wrapped__", it)))

    def _read_modules(self) -> None:
        self._follow_lookups()
        for own, module in sorted(self._modules.items()):
            names = {"__getattr__", *self._attributes} & modules.namespace_of(module).keys()
            for name in sorted(it for it in names if not it.startswith("__") or it == "__getattr__"):
                self._add(f"{own}.{name}", Place(module, name))

    def _add(self, name: str, place: Place, use: Use = Use.READ, is_unstable: bool = False) -> None:
        self.uses[name] |= use
        if name in self.places:
            return
        value, is_of_a_call = place.read(), self._apart_from or isinstance(self._readings, LiveReadings)
        if self._is_in_workers and name not in self.added_to:
            self.only_in_workers.add(name)
        # The size of a set does not show that a call has added a member which it had.
        is_a_total = _is_a(value, list, int, float) or (
            _is_a(value, set) and (self._is_in_workers or self._apart_from)
        )
        if use is Use.ADD and is_of_a_call and is_a_total:
            self.added_to[name] = place
            return
        self.places[name] = place, value
        known = self._apart_from.readings.get(name) if self._apart_from else None
        if value is ABSENT or (known and known.value is value and not known.has_changed()):
            return
        is_local = self._is_in_locals or declarations.is_local(name)
        self.readings[name] = reading = self._readings.of(name, value, is_compared=not is_local)
        digest, definitions = reading.digest, reading.definitions
        compared = [*self.generators.values()] if self._is_in_locals and reading.generators else []
        self.generators |= {f"{name} {at}": it for at, it in enumerate(reading.generators)}
        if is_local:
            self.local_generators += (it for it in reading.generators if it not in compared)
            if isinstance(self._readings, LiveReadings) and not self._is_in_workers:
                remote = {id(it.definition) for it in definitions if type(it) is OnlyInWorkers}
                self._of_locals += (
                    it for it in definitions if type(it) is not OnlyInWorkers and id(it) not in remote
                )
                self.unreadable |= {name: Digest("", unread=digest.unread)} if digest.unread else {}
            return
        if is_unstable or self._is_in_workers:
            # A worker's copy of a set has its own order, and that of a `TypedDict`'s keys reaches no value.
            order = "" if self._is_in_workers or name.endswith("_keys__") else digest.order
            digest = digest._replace(order=order, is_unstable=is_unstable or digest.is_unstable)
        self.digests[name], self._holders[name] = digest, definitions
        self._passed += (it for it in definitions if issubclass(type(it), ModuleType) and it is not value)
        self._follow(definitions)


def _is_a_step(value: object) -> bool:
    """Whether it is a definition, and not one that makes checkpoints itself."""
    return (
        "checkpoint" not in names_in(value.__code__) if type(value) is FunctionType else is_code(type(value))
    )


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
