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


def are_among(refs: Sequence[object]) -> bool:
    return any(issubclass(it, Composite) for it in set(map(type, refs)))


def handles_of(ref: object) -> list[ObjectRef[Any]]:
    if isinstance(ref, Composite):
        return ref._parts
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"Expected ObjectRefs or batches, but one is a {type(ref).__name__}.")
    return [ref]


def get(client: Client, refs: Sequence[object], timeout: float | None) -> list[Any]:
    handles = [handle for ref in refs for handle in handles_of(ref)]
    values = iter(client.get(handles, timeout) if handles else ())
    return [
        ref._assemble([next(values) for _ in ref._parts]) if isinstance(ref, Composite) else next(values)
        for ref in refs
    ]


def wait(
    client: Client, refs: Sequence[Any], enough: int, timeout: float | None, fetch: bool
) -> tuple[list[Any], list[Any]]:
    """A composite is ready once all its parts are."""
    deadline = None if timeout is None else time.monotonic() + timeout
    pending = {ref: handles_of(ref) for ref in refs}
    if len(pending) < len(refs):
        raise ValueError("wait() was given the same handle or batch twice.")

    def unready(handles: list[ObjectRef[Any]], seconds: float | None) -> list[ObjectRef[Any]]:
        return handles and client.wait(handles, len(handles), seconds, fetch)[1]

    def seconds_left() -> float | None:
        return None if deadline is None else max(deadline - time.monotonic(), 0)

    while True:
        pending = {
            ref: unready(it, seconds_left() if enough == len(refs) else 0) for ref, it in pending.items()
        }
        ready = [ref for ref, handles in pending.items() if not handles][:enough]
        if len(ready) == enough or seconds_left() == 0:
            chosen = set(ready)
            return ready, [it for it in refs if it not in chosen]
        # None of them can be ready before the last of its parts is, and that one usually ends late.
        client.wait([handles[-1] for handles in pending.values() if handles], 1, seconds_left(), fetch)
