"""The graph of the objects that some values lead to, and the exact check that none of them has changed.

Each object is read once, however many variables lead to it, and again only after it has changed.
"""

import functools
import sys
import weakref
from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

from tenure._native import Graph, Parts, Signs
from tenure._state.digests import footprints, libraries
from tenure._state.digests.caches import Cache
from tenure._state.digests.contents import Content, Contents, hold_nothing
from tenure._state.digests.definitions import Cached
from tenure._state.digests.libraries import Memory

Node = int
_Signature = tuple[int, frozenset[tuple[int, int]]]
_HOLDER_NS, _READING_NS, _HASHED_BYTES_PER_NS = 5, 2000, 20
_HAS_SCAN = sys.version_info < (3, 13)


class Digest(NamedTuple):
    digest: int
    unreadable: str | None
    caches: list[tuple[Node, int]]
    """Those that the value leads to, with their places in it."""


class Objects:
    def __init__(self, contents: Contents, watches: bool) -> None:
        self.contents, self.graph = contents, Graph()
        self.objects: dict[Node, Any] = {}
        self.needs: dict[Node, frozenset[str]] = {}
        self.unreadable: dict[Node, str] = {}
        self.caches: dict[Node, Cache] = {}
        self.keys: dict[Node, set[int]] = {}
        """For each dict and set, the `id`s of its keys that equal only themselves."""
        self.volatile: dict[Node, _Signature] = {}
        """The objects whose changes the collector cannot see."""
        self._with_footprints: set[Node] = set()
        """Those of them that `Parts` watches all the same."""
        self._watches = watches
        self._nodes: dict[int, Node] = {}
        self._free: list[Node] = []
        self._parts = Parts(())
        self._watched: set[Node] = set()
        self._unwatched: set[Node] = set()
        self._watched_volatile: list[tuple[Node, Any, _Signature]] = []

    def node_of(self, obj: object) -> Node | None:
        return self._nodes.get(_key_of(obj))

    def add(self, obj: object) -> Node:
        """Reads it and all that it leads to, as far as that is new."""
        unread: list[Node] = []
        node = self._node_for(obj, unread)
        self._read(unread)
        return node

    def digests_of(
        self, values: list[object], roots: list[Node], seen_caches: Collection[Node] | None = None
    ) -> list[Digest]:
        """Adds the values' nodes to the graph and to `roots`. It looks for caches only with `seen_caches`."""
        contents = [self.contents.of_parts([it]) for it in values]
        nodes = [self.add(it.children[0][1]) for it in contents if it.children]
        roots += nodes
        wanted = [] if seen_caches is None or not nodes else [*self.caches.keys() - seen_caches]
        found = zip(
            self.graph.digests(nodes, wanted), self.graph.nearest(nodes, [*self.unreadable]), strict=True
        )
        digests = (
            Digest(it, None if node is None else self.unreadable[node], caches)
            for (it, caches), node in found
        )
        return [next(digests) if it.children else Digest(it.label, None, []) for it in contents]

    def _node_for(self, obj: object, unread: list[Node]) -> Node:
        if (node := self._nodes.get(key := _key_of(obj))) is None:
            node = self._nodes[key] = self._free.pop() if self._free else len(self._nodes)
            self.objects[node] = obj
            unread.append(node)
        return node

    def _read(self, unread: list[Node]) -> None:
        while unread:
            obj = self.objects[node := unread.pop()]
            hold = functools.partial(self._parts.add, node) if self._watches else hold_nothing
            if self._watches and footprints.may_have_one(obj):
                self._add_footprint(node, obj)
            content = self.contents.of_node(obj, hold)
            children = [(position, self._node_for(it, unread)) for position, it in content.children]
            self.graph.set(node, content.label, children)
            self.needs[node] = content.needs
            if content.unreadable is not None:
                self.unreadable[node] = content.unreadable
            if content.is_volatile:
                self.volatile[node] = _signature_of(content)
            if children and (keys := _keys_of(obj)):
                mutable = (it for _, it in content.children if id(it) in keys)
                if keys := {id(it) for it in mutable if self.contents.layout(type(it)).is_hashed_by_identity}:
                    self.keys[node] = keys
            if (kind := type(obj)) is Cached:
                self.caches[node] = Cache(obj, frozenset())
            elif kind is not dict and (properties := self.contents.layout(kind).cached_properties):
                self.caches[node] = Cache(obj, properties)

    def _add_footprint(self, node: Node, obj: object) -> None:
        if libraries.is_frame(type(obj)):  # Its first reading fills caches, which would look like a change.
            self.contents.of_node(obj, hold_nothing)
        if footprints.add(self._parts, node, obj):
            self._with_footprints.add(node)

    def note_signs(self, signs: Signs) -> bool:
        """Returns whether they show every change."""
        signs.add_parts(self._parts)
        return not self._watched_volatile

    def has_changed(self) -> bool:
        return self._parts.have_changed() or (bool(self._watched_volatile) and bool(self._changed_volatile()))

    def _changed_volatile(self) -> list[Node]:
        try:
            read = functools.partial(self.contents.of_node, hold=hold_nothing)
            return [node for node, obj, known in self._watched_volatile if _signature_of(read(obj)) != known]
        finally:
            self.contents.forget_values()

    def costs_ns(self) -> dict[Node, int]:
        """The least that each object adds to `has_changed`. It goes by sizes, and reads no clock."""
        costs = dict.fromkeys(self._watched, 0)
        for node, part_count in self._parts.sizes():
            costs[node] += _HOLDER_NS + (0 if type(self.objects[node]) is dict and _HAS_SCAN else part_count)
        for node in self.volatile.keys() & self._watched:
            costs[node] += 0 if node in self._with_footprints else _READING_NS
            costs[node] += libraries.size_in_bytes(self.objects[node]) // _HASHED_BYTES_PER_NS
        return costs

    def read_changed(self) -> None:
        changed = {*self._parts.changed_tags(), *self._changed_volatile()}
        self._parts = self._parts.only([*self._watched - changed])
        for node in changed:
            self._drop_notes(node)
        self._read([*changed])

    def has_left_a_constant(self, roots: list[Node], constants: list[Node]) -> bool:
        """Whether it must watch an object that it has not watched since it read it."""
        return bool(self._unwatched) and not self._unwatched.isdisjoint(
            self.graph.reachable(roots, constants)
        )

    def keep(self, roots: list[Node], constants: list[Node]) -> None:
        """Lets go of what the roots no longer lead to, and stops watching what only a constant leads to."""
        live = self.graph.reachable(roots, [])
        for node in self.objects.keys() - live:
            del self._nodes[_key_of(self.objects.pop(node))]
            self._drop_notes(node)
            self.graph.set(node, 0, [])
            self._free.append(node)
        self._watched = set(self.graph.reachable(roots, constants) if constants else live)
        self._unwatched = self.objects.keys() - self._watched
        self._parts = self._parts.only([*self._watched])
        self._watched_volatile = [
            (node, self.objects[node], known)
            for node, known in self.volatile.items()
            if node in self._watched and node not in self._with_footprints
        ]
        # An array has no such values, and reading it again would take as long as the first time.
        others = (it for _, it, _ in self._watched_volatile if libraries.reader_for(type(it)) is None)
        self.contents.remember_values_in(others)

    def _drop_notes(self, node: Node) -> None:
        for notes in self.needs, self.unreadable, self.caches, self.keys, self.volatile:
            notes.pop(node, None)
        self._with_footprints.discard(node)

    def keeps_alive(self, roots: list[Node]) -> bool:
        """Whether it holds an object to which the roots have only weak references."""
        weak = [it for it in self.volatile if issubclass(type(self.objects[it]), weakref.ref)]
        return bool(weak) and len(self.graph.reachable(roots, weak)) + len(weak) < len(self.objects)

    def frames_over_arrays(self) -> Iterable[tuple[Node, Node]]:
        """Each frame whose columns lie in the memory of an array of the graph, with that memory."""
        for node in self.volatile:
            if libraries.is_frame(type(frame := self.objects[node])):
                memories = {self.node_of(it) for it in libraries.memory_under_frame(frame)}
                yield from ((node, it) for it in memories if it is not None)


def _keys_of(obj: Any) -> set[int]:
    tables: tuple[Any, ...] = dict, set, frozenset
    return next((set(map(id, it.__iter__(obj))) for it in tables if issubclass(type(obj), it)), set())


def _key_of(obj: object) -> int:
    return obj.key if type(obj) is Memory else id(obj)


def _signature_of(content: Content) -> _Signature:
    return content.label, frozenset((position, _key_of(it)) for position, it in content.children)
