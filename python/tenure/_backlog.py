"""The pickles of large calls that wait in an executor's queue.

They are in the store, which spills to disk, so a long queue does not fill the memory. They are cut into
chunks, and equal chunks are stored once, so one array that is given to every call does not fill the disk.
"""

import io
import threading
from weakref import WeakValueDictionary

from tenure import _native
from tenure._results import get, put
from tenure._writable import SMALL_BYTES, Deferred

_CHUNK_BYTES = 256 << 10


class _Chunk:
    def __init__(self, content: bytes) -> None:
        self.handle = put(content)


_Chunks = WeakValueDictionary[str, _Chunk]
"""By checksum."""


class Backlog:
    """That of one pool."""

    def __init__(self) -> None:
        self._chunks = _Chunks()
        self.room = threading.RLock()
        """A call holds it as it starts, so that no later one takes the room that its chunks leave for it."""

    def store(self, packed: Deferred) -> "Stored":
        with self.room:
            return Stored(packed, self._chunks)


class Stored:
    """A copy of a packed call. Nothing that the program changes later can reach it."""

    def __init__(self, packed: Deferred, known: _Chunks) -> None:
        data, buffers, self._handles = packed.parts
        parts = [memoryview(data), *buffers]
        self._sizes = list(map(len, parts))
        # Small values are never spilled, so the small parts are stored as one.
        self._small = _store(memoryview(b"".join(it for it in parts if len(it) <= SMALL_BYTES)), known)
        self._large = [_store(it, known) for it in parts if len(it) > SMALL_BYTES]

    def load(self) -> Deferred:
        small, large = io.BytesIO(_join(self._small)), map(_join, self._large)
        data, *buffers = (small.read(size) if size <= SMALL_BYTES else next(large) for size in self._sizes)
        return Deferred.of_parts((data, [memoryview(it) for it in buffers], self._handles))


def _store(part: memoryview, known: _Chunks) -> list[_Chunk]:
    chunks = []
    while part:
        size = _CHUNK_BYTES if len(part) > _CHUNK_BYTES + SMALL_BYTES else len(part)
        content, part = bytes(part[:size]), part[size:]
        if (chunk := known.get(key := _native.checksum(content))) is None:
            chunk = known[key] = _Chunk(content)
        chunks.append(chunk)
    return chunks


def _join(chunks: list[_Chunk]) -> bytes:
    whole = io.BytesIO()
    whole.writelines(get(chunk.handle) for chunk in chunks)
    return whole.getvalue()
