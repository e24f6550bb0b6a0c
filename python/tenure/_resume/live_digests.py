"""Digests of the driver's own objects, which a call may change and which are therefore read many times."""

import contextlib
import datetime
import decimal
import gc
import itertools
import marshal
import threading
import zlib
from collections.abc import Callable, Container, Iterable, Sequence
from typing import Any, NamedTuple

from tenure._inspection import reach
from tenure._inspection.digests.caches import Cache
from tenure._inspection.digests.scope import namespace_of
from tenure._native import ObjectRef
from tenure._resume.digests import (
    ATOMS,
    RESOURCE,
    UNREADABLE,
    Bundle,
    Digest,
    Digester,
    Handle,
    Marked,
    is_own,
)

Marker = Callable[[Sequence[Handle | Bundle | Marked | str]], Marked]

_CHUNK_PARTS = 64
_BASIC = dict, list, tuple, type, datetime.date, datetime.datetime, decimal.Decimal


class Chunk(NamedTuple):
    """Some constants and handles in a row. A list that grows with each name is not read anew for each."""

    parts: tuple[object, ...]
    token: bytes
    unordered: int
    bundle: Bundle | None


Chunks = dict[tuple[int, ...], Chunk]
"""By the `id`s of their parts."""


class LiveDigester(Digester):
    def __init__(self, root: str, reads_generators: bool, earlier: Chunks | None = None) -> None:
        """It makes chunks only if it is given those of an earlier reading."""
        super().__init__(root, reads_generators)
        self.chunks: Chunks = {}
        self.references: list[int] = []
        """The `id` of an object for each time that another has it."""
        self.is_basic, self.is_local = True, False
        self.hidden: list[object] = []
        """What it has read where other searches stop: in caches, in tasks, and beside an object's pickle."""
        self.resources: list[object] = []
        """Locks, streams and all else that has no pickle, which no watch could follow."""
        self.shallow: list[object] = []
        """Dicts of which it has read only some items."""
        self.caches: list[Cache] = []
        self._earlier = earlier
        self._unordered, self._has_order = 0, False

    def digest(self, value: object) -> Digest:
        self._unordered, self._has_order = 0, False
        digest = super().digest(value)
        return digest._replace(unordered=f"{self._unordered:x}") if self._has_order else digest

    def objects_of(self, value: object) -> dict[int, tuple[Any, object]]:
        """By `id`, those that it has read, each with its token. What a reducer has made is left out."""
        lasting: Container[int] = self._known
        with contextlib.suppress(TypeError):  # One of their classes cannot be hashed.
            lasting = reach.objects_in([value, *self.hidden]) if self._known else {}
        return {key: it for key, it in self._known.items() if key in lasting}

    def _parts(self, value: Any) -> Iterable[object]:
        kind, parts = type(value), (self.is_local and self._local_parts(value)) or list(super()._parts(value))
        self.is_basic = self.is_basic and kind in _BASIC
        if kind is ObjectRef:
            return parts
        if kind is reach.Cached and is_own(getattr(value, "__module__", None)):
            parts += self._results_of(value)
        elif is_own(reach.module_name_of(kind)) and not reach.is_code(kind):
            self.hidden += (it for it in parts[-1:] if type(it) is dict or type(it) is tuple)
            parts += self._attributes_left_out(value, parts[1:])
        self.resources += [value] if parts and (parts[0] is RESOURCE or parts[0] is UNREADABLE) else []
        if reach.is_code(kind):
            self.hidden += (it for it in parts if it is not None and type(it) is not str)
        self._has_order |= issubclass(kind, dict | list | tuple) and len(parts) > 2
        if len(parts) > _CHUNK_PARTS and self._earlier is not None and (kind is list or kind is dict):
            parts[1:] = self._in_chunks(parts[1:], self._earlier)
        else:
            self._unordered += _sum_of(parts)
        self.references += (id(it) for it in parts if type(type(it)) is not type or type(it) not in ATOMS)
        return parts

    def _local_parts(self, value: object) -> list[object]:
        """For those that cannot be compared, but of which it can tell whether a call has changed them."""
        if type(value) is threading.local:
            self.hidden.append(vars(value))
            return [RESOURCE, vars(value)]
        return [RESOURCE] if is_a_connection(value) else []

    def _left_unread(self, value: object) -> list[object]:
        has_only_attributes = all(
            is_own(reach.module_name_of(it)) and "__slots__" not in vars(it)
            for it in type(value).__mro__[:-1]
        )
        return (
            [RESOURCE, type(value)] if self.is_local and has_only_attributes else super()._left_unread(value)
        )

    def _attributes_left_out(self, value: object, pickled: list[Any]) -> list[object]:
        """The driver's own code has those too. One that cannot be read is taken to be a connection."""
        if type(attributes := namespace_of(value)) is not dict or any(it is attributes for it in pickled):
            return []
        if not attributes:
            self.shallow.append(attributes)
            return []
        kept = reach.objects_in(pickled, leaves={*map(id, attributes.values())})
        kept |= {
            id(part): part
            for it in kept.values()
            if type(it) in (dict, list, tuple)
            for part in reach.parts_of(it)
        }
        others = {
            name: it
            for name, it in attributes.items()
            if id(it) not in kept and (hasattr(type(it), "__next__") or not Digester("").digest(it).unread)
        }
        self.hidden += others.values()
        self.shallow.append(attributes)
        self._is_unstable |= bool(others)
        return [others] if others else []

    def _results_of(self, cached: Any) -> list[object]:
        """A cache with no limit keeps them in a plain dict, which is read like any other."""
        self.caches.append(cache := Cache(cached, frozenset()))
        if cached.cache_info().maxsize is None:
            results: object = [
                it for it in gc.get_referents(cached) if type(it) is dict and it is not vars(cached)
            ][-1]
        else:
            results = cache.entries()
        self._token(results)
        self.hidden.append(results)
        self._is_unstable |= bool(results)
        return [results] if results else []

    def _in_chunks(self, parts: list[object], earlier: Chunks) -> list[object]:
        shorter: list[object] = []
        for at in range(0, len(parts), _CHUNK_PARTS):
            key = tuple(map(id, some := parts[at : at + _CHUNK_PARTS]))
            if (chunk := earlier.get(key) or self._chunk_of(tuple(some))) is None:
                shorter += some
                self._unordered += _sum_of(some)
                continue
            self.chunks[key] = chunk
            shorter.append(chunk.token)
            self._unordered += chunk.unordered
            if chunk.bundle is not None:
                self.handles.append(chunk.bundle)
                self._meetings += 1
        return shorter

    def _chunk_of(self, parts: tuple[object, ...]) -> Chunk | None:
        if len(parts) < _CHUNK_PARTS or not _are_constants(parts):
            return None
        digest = (digester := LiveDigester(self._root, False)).digest(parts)
        if digest.unread or digester.definitions:
            return None
        bundle = Bundle(digester.handles) if digester.handles else None
        return Chunk(parts, b"\0chunk " + digest.value.encode(), digester._unordered, bundle)


def is_a_connection(value: object) -> bool:
    """Or a library's client, pool or thread. Its state is elsewhere. A file or a cursor has a position."""
    if reach.is_code(kind := type(value)) or is_own(reach.module_name_of(kind)) or hasattr(kind, "__next__"):
        return False
    can_end = any(hasattr(kind, it) for it in ("close", "dispose", "is_alive", "shutdown"))
    return can_end and bool(Digester("").digest(value).unread)


def _are_constants(parts: tuple[object, ...]) -> bool:
    kinds = (type(it) for each in parts for it in (each if type(each) is tuple else [each]))
    return all(
        type(it) is type and it is not object and (it in ATOMS or reach.is_constant(it)) for it in kinds
    )


def _sum_of(parts: list[Any]) -> int:
    atoms = [it for it in parts if type(type(it)) is type and type(it) in ATOMS]
    return sum(map(zlib.crc32, map(marshal.dumps, atoms, itertools.repeat(2))))
