"""Reads one object: a hash of what it has in itself, and the mutable objects that it refers to.

An immutable value that leads to nothing mutable is folded into the hash of whatever holds it. Every other
object is a node of the graph, so it matters whether two of them are one object.
"""

import dataclasses
import gc
import logging
import marshal
import pathlib
import re
import sys
import weakref
from collections.abc import Callable, Iterable
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from tenure._code.stand_ins import StandIn
from tenure._native import Buffer, ObjectRef, hash_label
from tenure._state.digests import caches, definitions, libraries
from tenure._state.digests.built_in_types import IMMUTABLE, NATIVE_BASES, Members
from tenure._state.digests.definitions import Cached
from tenure._state.digests.layouts import Layout, layout_of, name_of_class, package_of
from tenure._state.digests.scope import Exemptions, Scope, module_of, namespace_of, peek

Hold = Callable[[object], None]
"""Notes what an object refers to. It is called before that is read, so that no change falls in between."""

ATOMS = frozenset(map(id, (type(None), type(...), bool, bytes, complex, float, int, str)))
"""By `id`, since a class whose metaclass has an `__eq__` cannot be hashed."""
_DEEPEST_FOLD = 24
"""An immutable value with more levels is a node, which keeps the stack shallow."""
_DEEPEST_REDUCTION = 100
_CHILD = ()
_NO_NEEDS = frozenset[str]()


class Content:
    __slots__ = ("children", "height", "is_volatile", "label", "needs", "unreadable")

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
        self.height = 0
        """How many levels of immutable values are folded into it."""


class _TooDeepError(Exception):
    pass


class Contents:
    def __init__(self, scope: Scope) -> None:
        self.scope, self.exemptions = scope, Exemptions.of(scope)
        self.names: dict[int, tuple[object, tuple[str, str] | None]] = {}
        """The definitions that it has met, with their names at that time."""
        self.has_met_results = False
        """Whether it has met a handle or a view of the store."""
        self._layouts: dict[int, tuple[type, Layout]] = {}
        self._folded: dict[int, tuple[object, Content | None]] = {}
        self._remembered: dict[int, tuple[object, Content | None]] = {}
        roots = sorted(scope.roots, key=len, reverse=True)
        self._roots = [it.encode(errors="surrogatepass") for it in roots]
        self._root_pattern = re.compile(f"(?:{'|'.join(map(re.escape, roots))})(?![\\w.-])")

    def forget_values(self) -> None:
        self._folded = {}

    def remember_values_in(self, objects: Iterable[object]) -> None:
        """Each call reads these objects again, but need not read the immutable values in them."""
        self._folded, self._remembered = {}, {}
        for obj in objects:
            self.of_node(obj, hold_nothing)
        self._folded, self._remembered = {}, self._folded

    def have_names_changed(self) -> bool:
        return any(definitions.name_of(it, self.scope.is_job) != name for it, name in self.names.values())

    def layout(self, kind: type) -> Layout:
        if (known := self._layouts.get(id(kind))) is None:
            known = self._layouts[id(kind)] = kind, layout_of(kind, self.scope.is_job, self.exemptions)
        return known[1]

    def of_node(self, obj: Any, hold: Hold) -> Content:
        content = Content()
        try:
            self._encode(self._parts(obj, hold, content), content, 0)
        except Exception as error:
            content = Content()
            content.unreadable = f"{name_of_class(type(obj))} ({_first_line(error)})"
            self._encode(["unreadable", peek(type(obj), "__name__")], content, 0)
        return content

    def of_parts(self, parts: list[object]) -> Content:
        return self._encode(parts, Content(), 0)

    def without_root(self, text: str) -> str:
        return self._root_pattern.sub("<code>", text) if self._roots else text

    def _encode(self, parts: list[Any], content: Content, depth: int) -> Content:
        if not ATOMS.issuperset(map(id, map(type, parts))):
            parts = [
                it if id(type(it)) in ATOMS else self._token(it, at, content, depth)
                for at, it in enumerate(parts)
            ]
        content.label = hash_label(self._dump(parts))
        return content

    def _dump(self, tokens: list[Any]) -> bytes:
        data = marshal.dumps(tokens, 2)  # Later versions also record which strings are shared or interned.
        for root in self._roots:
            if root in data:
                return marshal.dumps([self.without_root(it) if type(it) is str else it for it in tokens], 2)
        return data

    def _token(self, part: Any, position: int, content: Content, depth: int) -> tuple[object, ...]:
        if type(part) is Members:
            tokens = (
                it if id(type(it)) in ATOMS else self._token(it, position, content, depth)
                for it in part.items
            )
            return tuple(sorted(self._dump([it]) for it in tokens))
        if (folded := self._fold(part, depth)) is None:
            content.children.append((position, part))
            return _CHILD
        if folded.needs:
            content.needs = content.needs | folded.needs if content.needs else folded.needs
        content.height = max(content.height, folded.height + 1)
        return (folded.label,)

    def _fold(self, value: Any, depth: int) -> Content | None:
        """`None` for a node. The answer does not depend on the path by which the value was reached."""
        if ((kind := type(value)) is dict or kind is list) and not _is_of_the_interpreter(value):
            return None
        if kind is libraries.Memory:
            return None
        if (known := self._folded.get(id(value)) or self._remembered.get(id(value))) is None:
            if depth > _DEEPEST_FOLD:
                raise _TooDeepError
            try:
                known = self._folded[id(value)] = value, self._read_value(value, kind, depth)
            except _TooDeepError:
                if depth:
                    raise
                return None
        if (folded := known[1]) is not None and depth + folded.height > _DEEPEST_FOLD:
            raise _TooDeepError
        return folded

    def _read_value(self, value: Any, kind: type, depth: int) -> Content | None:
        content = Content()
        try:
            if (parts := self._parts_of_immutable(value, kind, content)) is None:
                return None
            self._encode(parts, content, depth + 1)
        except _TooDeepError:
            raise
        except Exception:  # As a node, it is reported with the reason.
            return None
        return None if content.children else content

    def _parts_of_immutable(self, value: Any, kind: type, content: Content) -> list[object] | None:
        if type(kind) is type and (read := IMMUTABLE.get(kind)) is not None:
            self.has_met_results |= kind is ObjectRef
            return read(value)
        if issubclass(kind, StandIn):
            return self._parts_of_immutable(value.__wrapped__, type(value.__wrapped__), content)
        if definitions.is_definition(kind):
            return self._parts_of_name(value, content)
        if kind is dict or kind is list:
            module = sys.modules.get(value.get("__name__", "")) if kind is dict else None
            return ["of the interpreter", module] if _is_of_the_interpreter(value) else None
        if (layout := self.layout(kind)).defining_attributes:
            return [peek(kind, "__name__"), *libraries.values_of(value, layout.defining_attributes).values()]
        if layout.is_of_each_process:
            return ["of each process"]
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
        if (kind := type(obj)) is dict:
            hold(obj)
            return ["dict", *chain.from_iterable(obj.copy().items())]
        if kind is list:
            hold(obj)
            return ["list", *obj]
        if kind is getattr(
            sys.modules.get("numpy"), "ndarray", None
        ):  # Each call reads it, so it comes early.
            content.is_volatile = True
            return ["array", *libraries.parts_of_array(obj)]
        if kind is libraries.Memory:
            base = obj.owner.base
            self.has_met_results |= type(base.obj if type(base) is memoryview else base) is Buffer
            return ["memory"]
        if kind is FunctionType and (names := definitions.looked_up_by(obj.__code__)):
            content.needs = frozenset(filter(self.scope.is_job, names))
        if definitions.is_definition(kind):
            return self._parts_of_definition(obj, hold)
        if (parts := self._parts_of_immutable(obj, kind, content)) is not None:
            return parts
        if definitions.is_remote(kind):
            return ["remote", obj._function.function, repr(obj._options)]
        if issubclass(kind, weakref.ref):
            content.is_volatile = True
            return ["weak reference", weakref.ref.__call__(obj)]
        layout = self.layout(kind)
        if not layout.has_a_library_reducer and (read := NATIVE_BASES.get(layout.native_base)) is not None:
            attributes = self._attributes(obj, layout, hold)
            return [kind, len(attributes), *attributes, *read(obj)]
        hold(namespace_of(obj))
        hold(obj)
        content.is_volatile = True
        self.has_met_results |= package_of(kind) in ("pandas", "polars", "pyarrow", "torch")
        # A library's private attributes are its caches, unless its reducer shows them.
        is_of_the_job = module_of(kind) == "__main__" or self.scope.is_job(module_of(kind))
        attributes = [*chain(*self.attributes_of(obj, layout, with_private=is_of_the_job))]
        read = libraries.reader_for(kind)
        own = [*libraries.memory_under(obj), *self._reduction(obj)] if read is None else read(obj)
        return [kind, len(attributes), *attributes, *own]

    def _attributes(self, obj: Any, layout: Layout, hold: Hold) -> list[object]:
        own = namespace_of(obj)  # This makes the `__dict__`, which is a change, so it comes first.
        hold(obj)
        is_whole = not layout.skipped and id(obj) not in self.exemptions.attributes and type(own) is dict
        if is_whole and not layout.slots:  # The dict is a node, since a variable may share it.
            return [own] if peek(type(obj), "__dictoffset__") else []
        if peek(type(obj), "__dictoffset__"):
            hold(own)
        return [*chain(*self.attributes_of(obj, layout, with_private=True))]

    def attributes_of(self, obj: Any, layout: Layout, with_private: bool) -> list[tuple[object, object]]:
        found = [*dict(namespace_of(obj)).items()]
        for name, slot in layout.slots:
            try:
                found.append((name, slot.__get__(obj)))
            except AttributeError:
                continue
        skipped = layout.skipped | self.exemptions.attributes.get(id(obj), _NO_NEEDS)
        return [
            it for it in found if it[0] not in skipped and (with_private or not str(it[0]).startswith("_"))
        ]

    def _parts_of_definition(self, definition: Any, hold: Hold) -> list[object]:
        if (kind := type(definition)) is Cached:
            caches.watch_clearings(definition)
            # Its table is watched even while it is empty, since a result may be changed later.
            for part in definition, *(it for it in gc.get_referents(definition) if type(it) is dict):
                hold(part)
            return ["cached", *chain(*caches.attributes_of(definition).items())]
        own = namespace_of(definition)
        hold(definition)
        if issubclass(kind, type):
            return self._parts_of_class(definition, hold)
        hold(own)
        attributes = _sorted_items(self.attributes_of_definition(definition))
        if issubclass(kind, ModuleType):
            return ["module", *attributes]
        parts = definitions.parts_of_function(definition, self.scope.is_job, hold)
        return parts if definitions.is_dispatcher(definition) else [*parts, *attributes]

    def _parts_of_class(self, cls: type, hold: Hold) -> list[object]:
        layers = [cls]
        if module_of(cls) == "unittest.mock":  # Each mock has its own class, and its copy a subclass of that.
            layers = [
                it for it in peek(cls, "__mro__") if definitions.name_of(it, self.scope.is_job) is None
            ] or layers
        members: dict[str, object] = {}
        for layer in reversed(layers):
            hold(*gc.get_referents(namespace_of(layer)))
            members |= definitions.members_of(layer, self.exemptions.names_in(peek(cls, "__mro__")))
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
