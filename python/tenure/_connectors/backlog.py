"""The pickles of large calls that wait in an executor's queue.

They are in this process's memory, as with the standard pool. In the store they would take the room that the
running calls need for their results. They are cut into chunks, and equal chunks are kept once, so one array
that is given to every call does not fill the memory.
"""

from weakref import WeakValueDictionary

from tenure import _native
from tenure._values.writable import Deferred

_CHUNK_BYTES = 256 << 10


class _Chunk:
    def __init__(self, content: bytes) -> None:
        self.content = content


_chunks: WeakValueDictionary[str, _Chunk] = WeakValueDictionary()
"""By checksum."""


class Queued:
    """A copy of a packed call. Nothing that the program changes later can reach it."""

    def __init__(self, packed: Deferred) -> None:
        data, buffers, self._handles = packed.parts
        self._parts = [_cut(it) for it in (memoryview(data), *buffers)]

    def load(self) -> Deferred:
        data, *buffers = (b"".join(chunk.content for chunk in part) for part in self._parts)
        return Deferred.of_parts((data, [memoryview(it) for it in buffers], self._handles))


def _cut(part: memoryview) -> list[_Chunk]:
    contents = (bytes(part[start : start + _CHUNK_BYTES]) for start in range(0, len(part), _CHUNK_BYTES))
    return [_chunks.setdefault(_native.checksum(it), _Chunk(it)) for it in contents]
