"""What `get`, `wait`, `cancel` and `progress` need to know of a value that has several handles."""

import time
from collections.abc import Sequence
from typing import Any, Generic, TypeVar

from tenure._native import Client, ObjectRef

T_co = TypeVar("T_co", covariant=True)


class Composite(Generic[T_co]):
    """Several results that together make one value, as a batch's parts do."""

    @property
    def _parts(self) -> list[ObjectRef[Any]]:
        raise NotImplementedError

    def _sizes(self) -> list[int]:
        """How many items each part counts for in a progress bar."""
        raise NotImplementedError

    def _assemble(self, parts: list[Any]) -> T_co:
        """Makes its value from those of its parts."""
        raise NotImplementedError


class Stream:
    """Results that come one after another, as a generator's items do."""

    def completed(self) -> ObjectRef[None]:
        raise NotImplementedError

    def _upcoming(self) -> ObjectRef[Any] | None:
        """A handle that is ready when the next result or the end is. `None` if that is at hand."""
        raise NotImplementedError


Compound = Composite | Stream  # type: ignore[type-arg]
"""It is made once, since `get` tests its argument against it at each call."""


def are_among(refs: Sequence[object]) -> bool:
    return any(issubclass(it, Compound) for it in set(map(type, refs)))


def handles_of(ref: object) -> list[ObjectRef[Any]]:
    if isinstance(ref, Composite):
        return ref._parts
    if isinstance(ref, Stream):
        return [ref.completed()]
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"Expected ObjectRefs or batches, but one is a {type(ref).__name__}.")
    return [ref]


def get(client: Client, refs: Sequence[object], timeout: float | None) -> list[Any]:
    if any(isinstance(ref, Stream) for ref in refs):
        raise TypeError("get() takes no ObjectRefGenerator. Iterate over it, or use get(list(generator)).")
    handles = [handle for ref in refs for handle in handles_of(ref)]
    values = iter(client.get(handles, timeout) if handles else ())
    return [
        ref._assemble([next(values) for _ in ref._parts]) if isinstance(ref, Composite) else next(values)
        for ref in refs
    ]


def _awaited_in(ref: object) -> list[ObjectRef[Any]]:
    if not isinstance(ref, Stream):
        return handles_of(ref)
    return [] if (upcoming := ref._upcoming()) is None else [upcoming]


def wait(
    client: Client, refs: Sequence[Any], enough: int, timeout: float | None, fetch: bool
) -> tuple[list[Any], list[Any]]:
    """A composite is ready once all its parts are, and a stream once its next result or its end is."""
    deadline = None if timeout is None else time.monotonic() + timeout
    pending = {ref: _awaited_in(ref) for ref in refs}
    if len(pending) < len(refs):
        raise ValueError("wait() was given the same handle or batch twice.")

    def unready(seconds: float | None) -> dict[Any, list[ObjectRef[Any]]]:
        """The streams are asked about together, since a loop may wait on hundreds for each item."""
        upcoming = [it[0] for ref, it in pending.items() if it and isinstance(ref, Stream)]
        late = set(map(id, upcoming and client.wait(upcoming, len(upcoming), seconds, fetch)[1]))
        return {
            ref: [each for each in it if id(each) in late]
            if isinstance(ref, Stream)
            else it and client.wait(it, len(it), seconds and seconds_left(), fetch)[1]
            for ref, it in pending.items()
        }

    def seconds_left() -> float | None:
        return None if deadline is None else max(deadline - time.monotonic(), 0)

    while True:
        pending = unready(seconds_left() if enough == len(refs) else 0)
        ready = [ref for ref, handles in pending.items() if not handles][:enough]
        if len(ready) == enough or seconds_left() == 0:
            chosen = set(ready)
            return ready, [it for it in refs if it not in chosen]
        # None of them can be ready before the last of its parts is, and that one usually ends late.
        client.wait([handles[-1] for handles in pending.values() if handles], 1, seconds_left(), fetch)
