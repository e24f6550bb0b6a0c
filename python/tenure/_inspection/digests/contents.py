"""Reads one object: a hash of what it has in itself, and the mutable objects that it refers to.

An immutable value that leads to nothing mutable is folded into the hash of whatever holds it. Every other
object is a node of the graph, so it matters whether two of them are one object.
"""

import _io
import dataclasses
import functools
import gc
import logging
import pathlib
import re
import sys
import weakref
from collections.abc import Callable, Iterable
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure._code.stand_ins import StandIn
from tenure._inspection.digests import annotations, built_in_declarations, caches, definitions, libraries, sql
from tenure._inspection.digests.built_in_types import IMMUTABLE, NATIVE_BASES, Members, MemoTable
from tenure._inspection.digests.layouts import HEAP_TYPE, Layout, layout_of, name_of_class, package_of
from tenure._inspection.digests.scope import Exemptions, Scope, module_of, namespace_of, peek
from tenure._inspection.reach import Cached
from tenure._native import Buffer, Encoder, ObjectRef

Hold = Callable[[object], None]
"""Notes what an object refers to. It is called before that is read, so that no change falls in between."""

ATOMS = frozenset(map(id, (type(None), type(...), bool, bytes, complex, float, int, str)))
"""By `id`, since a class whose metaclass has an `__eq__` cannot be hashed."""
_DEEPEST_REDUCTION = 100
_CHILD = ()
_NO_NEEDS = frozenset[str]()


class Content:
    __slots__ = ("children", "is_volatile", "label", "needs", "unreadable")

    def __init__(self) -> None:
        self.label = 0
        self.children: list[tuple[int, object]] = []
        """Each with its position. The members of a set have the same one."""
        self.needs = _NO_NEEDS
        """The job's modules whose definitions it names."""
        self.unreadable: str | None = None
        """Why it cannot be compared."""
        self.is_volatile = False
        """Whether only reading it again can show a change."""


class Plan(NamedTuple):
    """How the native encoder reads the instances of one class."""

    kind: type
    is_members: bool
    is_memory: bool
    is_hashed_by_identity: bool
    has_cached_properties: bool
    read_value: Callable[[Any], list[object]] | None
    """It gives the parts of an immutable one."""
    is_plain: bool
    """Whether each is a node, and has nothing but its attributes and the items of a built-in base."""
    read_base: Callable[[Any], list[object]] | None
    has_dict: bool
    slots: list[tuple[str, Callable[[Any], object]]]
    skipped: frozenset[str]
    skips_nothing: bool


class Contents:
    def __init__(self, scope: Scope) -> None:
        self.scope, self.exemptions = scope, Exemptions.of(scope)
        self.names: dict[int, tuple[object, tuple[str, str] | None]] = {}
        """The definitions that it has met, with their names at that time."""
        self.has_met_results = False
        """Whether it has met a handle or a view of the store."""
        self.has_met_finalizers = False
        """Whether it has met an object that acts as it is freed, as a file flushes its buffer."""
        self.of_all_forks: dict[int, weakref.ref[Any]] = {}
        """By `id`, the objects that it has met, and that forked processes would share."""
        self._layouts: dict[int, tuple[type, Layout]] = {}
        roots = sorted(scope.roots, key=len, reverse=True)
        self.encoder = Encoder(
            [it.encode(errors="surrogatepass") for it in roots], [*self.exemptions.attributes]
        )
        self._root_pattern = re.compile(f"(?:{'|'.join(map(re.escape, roots))})(?![\\w.-])")

    def adopt(self, other: "Contents") -> None:
        """Takes what another has found out, whose scope has the same declarations."""
        self.names, self._layouts = other.names, other._layouts
        self.has_met_results, self.has_met_finalizers = other.has_met_results, other.has_met_finalizers

    def forget_values(self) -> None:
        self.encoder.forget_values(remembers=False)

    def remember_values_in(self, objects: Iterable[object]) -> None:
        """Each call reads these objects again, but need not read the immutable values in them."""
        self.forget_values()
        self.encoder.forget_values(remembers=True)
        for obj in objects:
            self.of_node(obj, hold_nothing)
        self.encoder.forget_values(remembers=True)

    def have_names_changed(self) -> bool:
        return any(definitions.name_of(it, self.scope.is_job) != name for it, name in self.names.values())

    def layout(self, kind: type) -> Layout:
        if (known := self._layouts.get(id(kind))) is None:
            known = self._layouts[id(kind)] = kind, self._new_layout(kind)
            self.has_met_finalizers |= self._has_own_finalizer(kind)
        return known[1]

    def _new_layout(self, kind: type) -> Layout:
        """A worker reads each function's globals anew, and most are of a few classes that never change."""
        is_fixed = kind is ObjectRef or (
            module_of(kind) == "builtins" and not peek(kind, "__flags__") & HEAP_TYPE
        )
        if not is_fixed or id(kind) in self.exemptions.classes or id(kind) in self.exemptions.attributes:
            return layout_of(kind, self.scope, self.exemptions)
        return _layout_of_fixed(kind)

    def note_finalizer(self, value: object) -> None:
        is_file = issubclass(type(value), _io._IOBase) and value is not sys.stdout and value is not sys.stderr
        self.has_met_finalizers |= (is_file and not _is_closed(value)) or self._has_own_finalizer(type(value))

    def _has_own_finalizer(self, kind: type) -> bool:
        homes = (module_of(it) for it in peek(kind, "__mro__") if "__del__" in namespace_of(it))
        return any(it == "__main__" or self.scope.is_job(it) for it in homes)

    def plan_for(self, kind: type) -> Plan:
        layout = self.layout(kind)
        read_value = IMMUTABLE.get(kind) if type(kind) is type else None
        is_special = (
            read_value
            or issubclass(kind, StandIn | logging.Logger | libraries.Memory | MemoTable)
            or definitions.is_remote(kind)
            or sql.applies_to(kind)
            or layout.defining_attributes
            or layout.is_of_each_process
            or layout.is_immutable
            or layout.has_a_library_reducer
            or libraries.reader_for(kind)
        )
        return Plan(
            kind,
            is_members=kind is Members,
            is_memory=kind is libraries.Memory,
            is_hashed_by_identity=layout.is_hashed_by_identity,
            has_cached_properties=bool(layout.cached_properties),
            read_value=None if kind is ObjectRef else read_value,
            is_plain=layout.native_base in NATIVE_BASES and not (is_special or kind is dict or kind is list),
            read_base=None if layout.native_base is object else NATIVE_BASES.get(layout.native_base),
            has_dict=bool(peek(kind, "__dictoffset__")),
            slots=[(name, slot.__get__) for name, slot in layout.slots],
            skipped=layout.skipped,
            skips_nothing=not layout.skipped,
        )

    def of_node(self, obj: Any, hold: Hold) -> Content:
        content = Content()
        try:
            self._encode(self._parts(obj, hold, content), content)
        except Exception as error:
            content = Content()
            content.unreadable = f"{name_of_class(type(obj))} ({_first_line(error)})"
            self._encode(["unreadable", peek(type(obj), "__name__")], content)
        return content

    def of_parts(self, parts: list[object]) -> Content:
        return self._encode(parts, Content())

    def without_root(self, text: str) -> str:
        return self._root_pattern.sub("<code>", text) if self.scope.roots else text

    def _encode(self, parts: list[Any], content: Content) -> Content:
        self.encoder.encode(self, parts, content)
        return content

    def parts_of_value(self, value: Any) -> tuple[list[object] | None, frozenset[str] | None]:
        """For the encoder: its parts unless it is mutable, and the modules that it needs."""
        parts = self._parts_of_immutable(value, type(value), content := Content())
        return parts, content.needs or None

    def _parts_of_immutable(self, value: Any, kind: type, content: Content) -> list[object] | None:
        if type(kind) is type and (read := IMMUTABLE.get(kind)) is not None:
            self.has_met_results |= kind is ObjectRef
            return read(value)
        if issubclass(kind, StandIn):
            return self._parts_of_immutable(value.__wrapped__, type(value.__wrapped__), content)
        if definitions.is_definition(kind):
            return self._parts_of_name(value, content)
        if issubclass(kind, MemoTable):
            return None if self.scope.is_for_calls else ["memo"]
        if kind is dict or kind is list:
            module = sys.modules.get(value.get("__name__", "")) if kind is dict else None
            return ["of the interpreter", module] if _is_of_the_interpreter(value) else None
        if (layout := self.layout(kind)).defining_attributes:
            return [peek(kind, "__name__"), *libraries.values_of(value, layout.defining_attributes).values()]
        if layout.is_of_each_process:
            self.note_finalizer(value)
            if layout.is_of_all_forks:
                self.of_all_forks[id(value)] = weakref.ref(value)
            return ["of each process"]
        if issubclass(kind, str) and sql.applies_to(kind):
            return sql.parts_of_name(value)
        if issubclass(kind, logging.Logger):
            return ["logger", value.name]
        if issubclass(kind, pathlib.PurePath) and layout.is_immutable:
            return [kind, str(value)]
        if layout.is_immutable and module_of(kind) == "numpy" and hasattr(kind, "itemsize"):
            return [kind, *libraries.parts_of_scalar(value)]
        if kind is dataclasses.Field:  # All fields share one empty dict of metadata, and their copies do not.
            names = (it for it in vars(kind)["__slots__"] if it not in ("metadata", "_field_type"))
            parts = (getattr(value, it, None) for it in names)
            return [kind, repr(value._field_type), *parts, *value.metadata.items()]
        if layout.is_immutable:
            return [kind, *self._reduction(value)]
        if peek(kind, "__name__") in ("Random", "RandomState") and libraries.is_global_generator(value):
            return ["global generator", kind]
        return None

    def _parts_of_name(self, definition: Any, content: Content) -> list[object] | None:
        home, name = definitions.home_of(definition), definitions.name_of(definition, self.scope.is_job)
        if home is not None and home[0] == "__main__" and "<" not in home[1] and self.scope.names_the_script:
            return ["name", *home]
        if home is None or "<" in home[1] or home[0] == "__main__":
            return None if name is None else ["name", *name]
        self.names[id(definition)] = definition, name
        if name is not None and self.scope.is_job(name[0]):
            content.needs = frozenset(name[:1])
        return None if name is None else ["name", *name]

    def _parts(self, obj: Any, hold: Hold, content: Content) -> list[object]:
        if (kind := type(obj)) is FunctionType:
            if names := definitions.looked_up_by(obj.__code__):
                content.needs = frozenset(filter(self.scope.is_job, names))
            return self._parts_of_definition(obj, hold)
        if (parts := self.encoder.parts_of_plain(self, obj, hold)) is not None:
            return parts
        if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
            content.is_volatile = True
            flags = () if self.scope.is_for_calls else [obj.flags.writeable]  # A copy may have others.
            return ["array", *libraries.parts_of_array(obj), *flags]
        if issubclass(kind, MemoTable):
            hold(obj)
            return ["dict", *NATIVE_BASES[dict](obj)]
        if kind is libraries.Memory:
            base = obj.owner.base
            self.has_met_results |= type(base.obj if type(base) is memoryview else base) is Buffer
            return ["memory"]
        if definitions.is_definition(kind):
            return self._parts_of_definition(obj, hold)
        if (parts := self._parts_of_immutable(obj, kind, content)) is not None:
            return parts
        if not self.scope.is_for_calls and name_of_class(kind) in built_in_declarations.RANDOM_GENERATORS:
            return ["generator", id(obj)]
        if definitions.is_remote(kind):
            return ["remote", obj._function.function, repr(obj._options)]
        if issubclass(kind, weakref.ref):
            content.is_volatile = True
            return ["weak reference", weakref.ref.__call__(obj)]
        layout = self.layout(kind)
        if sql.applies_to(kind):
            return sql.parts_of(obj, lambda: self.attributes_of(obj, layout, with_private=True), hold)
        hold(namespace_of(obj))
        hold(obj)
        content.is_volatile = True
        self.has_met_results |= package_of(kind) in ("pandas", "polars", "pyarrow", "torch")
        # A library's private attributes are its caches, unless its reducer shows them.
        is_of_the_job = module_of(kind) == "__main__" or self.scope.is_job(module_of(kind))
        named = self.attributes_of(obj, layout, with_private=is_of_the_job)
        if libraries.has_registered_reducer(kind):  # That stands for what cannot be read, such as a pointer.
            named = [it for it in named if self.can_read(it[1])]
        attributes = [*chain(*named)]
        read = libraries.reader_for(kind)
        own = [*libraries.memory_under(obj), *self._reduction(obj)] if read is None else read(obj)
        # A subclass's reducer may leave out some of its base's state, which a task can change all the same.
        if read is None and not self.scope.is_for_calls:
            own += libraries.state_of_base(obj, layout.native_base)
        return [kind, len(attributes), *attributes, *own]

    def can_read(self, value: object) -> bool:
        is_plain = id(type(value)) in ATOMS or self.layout(type(value)).native_base in NATIVE_BASES
        return is_plain or self.of_node(value, hold_nothing).unreadable is None

    def skipped_in(self, obj: object) -> frozenset[str]:
        return self.layout(type(obj)).skipped | self.exemptions.attributes.get(id(obj), _NO_NEEDS)

    def attributes_of(self, obj: Any, layout: Layout, with_private: bool) -> list[tuple[object, object]]:
        found = [*dict(namespace_of(obj)).items()]
        for name, slot in layout.slots:
            try:
                found.append((name, slot.__get__(obj)))
            except AttributeError:
                continue
        skipped = self.skipped_in(obj)
        return [
            it for it in found if it[0] not in skipped and (with_private or not str(it[0]).startswith("_"))
        ]

    def _parts_of_definition(self, definition: Any, hold: Hold) -> list[object]:
        if (kind := type(definition)) is Cached:
            caches.watch_clearings(definition)
            # Its table is watched even while it is empty, since a result may be changed later.
            tables = (it for it in gc.get_referents(definition) if type(it) is dict)
            for part in (definition, *tables) if self.scope.is_for_calls else (vars(definition),):
                hold(part)
            return ["cached", *chain(*caches.attributes_of(definition).items())]
        own, hints = namespace_of(definition), annotations.of(definition, hold)
        hold(definition)
        if issubclass(kind, type):
            return self._parts_of_class(definition, hold)
        hold(own)
        attributes = _sorted_items(self.attributes_of_definition(definition)) if own else ()
        if issubclass(kind, ModuleType):
            return ["module", *attributes]
        parts = definitions.parts_of_function(definition, self.scope.is_job, hold)
        return parts if definitions.is_dispatcher(definition) else [*parts, hints, *attributes]

    def _parts_of_class(self, cls: type, hold: Hold) -> list[object]:
        layers = [cls]
        if module_of(cls) == "unittest.mock":  # Each mock has its own class, and its copy a subclass of that.
            layers = [
                it for it in peek(cls, "__mro__") if definitions.name_of(it, self.scope.is_job) is None
            ] or layers
        members: dict[str, object] = {}
        for layer in reversed(layers):
            hold(*gc.get_referents(namespace_of(layer)))
            members |= definitions.members_of(layer, self.exemptions.names_in(peek(cls, "__mro__")), hold)
        return [
            "class",
            peek(cls, "__qualname__"),
            type(cls),
            peek(layers[-1], "__bases__"),
            *_sorted_items(members),
        ]

    def attributes_of_definition(self, definition: Any) -> dict[str, object]:
        skipped = self.exemptions.attributes.get(id(definition), _NO_NEEDS) | definitions.BOOKKEEPING
        return {name: it for name, it in dict(namespace_of(definition)).items() if name not in skipped}

    def _reduction(self, obj: Any) -> list[object]:
        """What its reducer shows, with the containers that the reducer made for the occasion taken apart.

        It reduces twice. What both reductions contain is an object of the program, and so may be shared.
        """
        first, second = libraries.reduced(obj), libraries.reduced(obj)
        parts: list[object] = []
        seen: dict[int, tuple[int, object]] = {}
        level = [(first, second)]
        for _ in range(_DEEPEST_REDUCTION):
            pairs, level = level, []
            for first, second in pairs:
                parts.append(len(first))
                for one, other in zip(first, second, strict=True):
                    if one is other or id(type(one)) in ATOMS or type(one) is Members:
                        parts.append(one)
                    elif id(one) in seen:
                        parts.append(("again", seen[id(one)][0]))
                    elif type(one) is not libraries.Memory:
                        seen[id(one)] = len(seen), one
                        parts.append(_CHILD)
                        level.append((self._parts_of_temporary(one), self._parts_of_temporary(other)))
            if not level:
                return parts
        raise RecursionError("its reducer makes new objects without end")

    def _parts_of_temporary(self, obj: Any) -> list[object]:
        if (kind := type(obj)) in IMMUTABLE or kind in NATIVE_BASES or definitions.is_definition(kind):
            return self._parts(obj, hold_nothing, Content())
        if (layout := self.layout(kind)).is_of_each_process:
            return ["of each process"]
        if layout.native_base in NATIVE_BASES and not layout.has_a_library_reducer:
            return self._parts(obj, hold_nothing, Content())
        return [kind, *(libraries.reader_for(kind) or libraries.reduced)(obj)]


@functools.lru_cache(maxsize=256)
def _layout_of_fixed(kind: type) -> Layout:
    return layout_of(kind, Scope(lambda _: False), Exemptions({}, frozenset()))


def _is_closed(file: Any) -> bool:
    """`with open(path) as file` leaves one in its module."""
    try:
        return file.closed is True
    except ValueError:  # It has been detached.
        return True


def hold_nothing(obj: object) -> None:
    pass


def _is_of_the_interpreter(container: Any) -> bool:
    """Whether it is a module's namespace, or one of the lists of `sys` that the runtime itself manages."""
    if type(container) is list:
        return container is sys.path or container is sys.argv
    name = container.get("__name__")
    return namespace_of(sys.modules.get(name)) is container if type(name) is str else container is sys.modules


def _sorted_items(attributes: dict[str, Any]) -> Iterable[object]:
    return chain.from_iterable(sorted(attributes.items(), key=lambda it: str(it[0])))


def _first_line(error: Exception) -> str:
    return (str(error) or type(error).__name__).partition("\n")[0][:100].rstrip(".")
