"""What builders have changed in the whole process: its modules, its environment and QuantLib's tables.

That cannot be taken back. So **a task runs here only if its own builders would make the same changes, in
the same order**. Any other is refused, which hands it to a fresh worker.
"""

import contextlib
from collections.abc import Iterator
from typing import NoReturn

from tenure._inspection import refusal
from tenure._state.surroundings import leftovers, quantlib

_changes: list[list[object] | None] = []
"""For each build that has changed anything, its writes to QuantLib's tables, if those were all."""


def change_count() -> int:
    return len(_changes)


@contextlib.contextmanager
def building(position: int) -> Iterator[None]:
    """`position` is how many of the changes the task's earlier objects account for."""
    is_repeat = position < len(_changes)
    if is_repeat and (position < len(_changes) - 1 or _changes[position] is None):
        refuse()
    try:
        with leftovers.accepting() as changed, quantlib.noting_writes() as writes:
            yield
    except Exception:
        if is_repeat:  # QuantLib raises for a fixing that differs from the one that it has.
            refuse()
        raise
    if is_repeat and (changed or writes != _changes[position]):
        refuse()
    if changed:
        _changes.append(writes if writes and all(it.startswith("QuantLib.") for it in changed) else None)


def refuse() -> NoReturn:
    refusal.refuse("The builder of another per-worker object has changed this worker's modules or libraries.")
