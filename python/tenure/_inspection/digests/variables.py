"""Lists the variables of a module and the attributes of its classes, apart from those that are local."""

import gc
from collections.abc import Callable, Iterator, Mapping
from types import ModuleType
from typing import Any, NamedTuple

from tenure._inspection.digests import definitions
from tenure._inspection.digests.contents import Hold
from tenure._inspection.digests.objects import Node, Objects
from tenure._inspection.digests.scope import namespace_of, peek

_NO_NEEDS = frozenset[str]()


class Root(NamedTuple):
    """A variable, before its digest is known."""

    value: object
    node: Node | None
    label: int
    """The digest of a value that is no node."""
    needs: frozenset[str]


class Search:
    """Lists one module's variables that are compared, and adds their objects to the graph."""

    def __init__(
        self,
        objects: Objects,
        hold: Hold,
        earlier: set[tuple[str, int]],
        is_opaque: Callable[[object], bool] = lambda _: False,
    ) -> None:
        """`earlier` has the local values of the modules before this one. An opaque value is not entered."""
        self._is_opaque = is_opaque
        self._objects, self._hold, self._scope = objects, hold, objects.contents.scope
        self._earlier, self.local_values = earlier, set[tuple[str, int]]()

    def roots_in(self, module: str, namespace: Mapping[str, Any]) -> Iterator[tuple[str, Root]]:
        """Sorted, since the first variable that leads to an object stands for it in every process."""
        if not self._scope.is_local(module) or any(it.startswith(f"{module}.") for it in self._scope.sent):
            self._hold(namespace)
        variables = {name: it for name, it in dict(namespace).items() if definitions.is_variable(name)}
        for name in sorted(variables):
            value, dotted = variables[name], f"{module}.{name}"
            if issubclass(type(value), ModuleType) and namespace_of(value).get("__name__") == dotted:
                continue  # An import adds a submodule to its package, and the worker may not need it.
            if self._scope.is_local(dotted):
                self.local_values.add((name, id(value)))
            elif (name, id(value)) in self._earlier and self._objects.contents.of_parts([value]).children:
                continue  # After `from rates import _memo`, this is as local as the first.
            yield from self._roots_at(module, name, value)

    def _roots_at(self, module: str, path: str, value: Any) -> Iterator[tuple[str, Root]]:
        is_home = definitions.is_definition(type(value)) and definitions.home_of(value) == (module, path)
        is_local = bool(self._scope.local) and self._scope.is_local(f"{module}.{path}")
        compared, needs = value, _NO_NEEDS
        if is_home and issubclass(type(value), type) and (self._scope.sent or not is_local):
            yield from self._members(module, path, value)
            compared = type(value), peek(value, "__bases__")
            homes = map(definitions.home_of, type.__subclasses__(value))
            needs = frozenset(it[0] for it in homes if it and "<" not in it[1] and self._scope.is_job(it[0]))
        if is_local:
            return
        if self._is_opaque(value):
            yield path, Root(value, None, id(value), needs)
            return
        if is_home and compared is value:
            yield path, Root(value, self._objects.add(value), 0, needs)
            return
        content = self._objects.contents.of_parts([compared])
        node = self._objects.add(compared) if content.children else None
        yield path, Root(value, node, content.label, needs | content.needs)

    def _members(self, module: str, path: str, cls: type) -> Iterator[tuple[str, Root]]:
        for part in cls, *gc.get_referents(namespace_of(cls)):
            self._hold(part)
        members = definitions.members_of(
            cls, self._objects.contents.exemptions.names_in(peek(cls, "__mro__")), self._hold
        )
        for name in sorted(members, key=str):
            yield from self._roots_at(module, f"{path}.{name}", members[name])
