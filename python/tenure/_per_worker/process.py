"""What builders have changed in the whole process: its modules, its environment and QuantLib's tables.

That cannot be taken back. So **a task runs here only if its own builders would make the same changes, in
the same order**. Any other is refused, which hands it to a fresh worker.
"""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple, NoReturn

from tenure._per_worker.ties import refuse_for
from tenure._state.surroundings import leftovers, quantlib


class _Change(NamedTuple):
    """What one build has done."""

    names: list[str]
    tables_before: quantlib.Tables
    reversals: quantlib.Reversals


_changes: list[_Change] = []


def change_count() -> int:
    return len(_changes)


def building(position: int) -> contextlib.AbstractContextManager[None]:
    """`position` is how many of the changes the task's earlier objects account for."""
    if position == len(_changes):
        return _adding()
    if position < len(_changes) - 1 or not _are_quantlibs(_changes[-1].names):
        refuse()
    return _repeating(_changes[-1])


@contextlib.contextmanager
def _adding() -> Iterator[None]:
    before = quantlib.shared_tables()
    with leftovers.accepting() as names, quantlib.noting_writes() as reversals:
        yield
    if names:
        _changes.append(_Change(names, before, reversals))


@contextlib.contextmanager
def _repeating(last: _Change) -> Iterator[None]:
    """Markets often add the same fixings. They share a worker if each takes the tables the same way."""
    after = quantlib.shared_tables()
    with contextlib.suppress(Exception):  # A fresh worker will report a builder's own error.
        with leftovers.accepting() as names:
            for reverse in reversed(last.reversals.values()):
                reverse()
            is_as_before = quantlib.shared_tables() == last.tables_before
            yield
        if is_as_before and _are_quantlibs(names) and quantlib.shared_tables() == after:
            return
    refuse()


def _are_quantlibs(names: list[str]) -> bool:
    return all(it.startswith("QuantLib.") for it in names)


def refuse() -> NoReturn:
    refuse_for(_changes[-1].names[0])
