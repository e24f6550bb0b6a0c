"""The lists and numbers to which calls only add, as in `priced.append(name)`.

Such a call does not read them, so they are not among its inputs, and names may come in any order. A launch
that skips the call adds what it added. It leaves out only the variables that `progress` finds, for as long as
no checkpoint reads those.
"""

import contextlib
from collections.abc import Callable, Iterable, Mapping, Sized
from typing import Any

from tenure._interpreter.bytecode import names_in
from tenure._resume import changes
from tenure._resume.index import Changes, Entry, Segment
from tenure._resume.inputs import Reach
from tenure._resume.variables import Place
from tenure.exceptions import ResumeError


def sizes_of(reach: Reach) -> dict[str, Any]:
    """One that has several names comes once, under a name that is restored if it has any."""
    now, variables = dict[object, tuple[str, Any]](), reach.variables
    for name in sorted(variables.tallies, key=variables.progress.__contains__):
        value = (place := variables.tallies[name]).read()
        now.setdefault(id(value) if type(value) in (list, set) else place.identity(), (name, value))
    return {
        name: len(it) if type(it) in (list, set) else it if type(it) in (int, float) else None
        for name, it in now.values()
        if not _is_read(name, it, reach)
    }


def left_to_callbacks(names: Iterable[str], reach: Reach) -> list[str]:
    """Those to which the call may add after it has returned."""
    own = [it for it in names if it not in reach.variables.only_in_workers]
    codes = (it.__code__ for it in reach.variables.in_the_driver)
    return own if own and any("add_done_callback" in names_in(it) for it in codes) else []


def additions_since(sizes: Mapping[str, Any], names: Iterable[str], reach: Reach) -> dict[str, object]:
    """The new items of each list, and the old and new values of each number."""
    now = {name: reach.variables.tallies[name].read() for name in names if name in sizes}
    return {
        name: it[sizes[name] :] if type(it) is list else (sizes[name], it)
        for name, it in now.items()
        if type(it) is not set
    }


def can_add(entry: Entry, names: Iterable[str], reach: Reach) -> bool:
    with contextlib.suppress(Exception):  # There is no record, or a class's hook has raised.
        added, places = changes.load(entry.additions or "", reach.readings), reach.variables.tallies
        return all(_fits(added[it], places[it].read()) for it in names)
    return False


def add(entry: Entry, names: Iterable[str], reach: Reach, result: object) -> None:
    added = changes.load(entry.additions or "", reach.readings, result)
    for name in names:
        if type(now := (place := reach.variables.tallies[name]).read()) is list:
            now.extend(added[name])
        else:
            old, new = added[name]
            place.write(new if now == old else now + (new - old))


def _fits(added: Any, now: object) -> bool:
    if type(added) is list or type(now) is list:
        return type(added) is type(now)
    old, new = added
    return bool(now == old or (type(new) in (int, float) and abs(new - old) < float("inf")))


class Tallies:
    def __init__(
        self, read: set[str], append: Callable[[Segment], None], is_exempt: Callable[[str], bool]
    ) -> None:
        self._read, self._append, self._is_exempt = read, append, is_exempt
        self._added_to: dict[str, Place] = {}
        self._incomplete = set[str]()
        self.unrecorded = set[str]()
        """The variables that skipped calls of format 1 could have changed."""

    def read_among(self, names: Iterable[str], reach: Reach | None = None) -> list[str]:
        """Those that a checkpoint has read, or, with `reach`, that any code may read."""
        return [
            it
            for it in names
            if (it in self._read or (reach and it not in reach.variables.progress))
            and not self._is_exempt(it)
        ]

    def note_call(self, names: Iterable[str], reach: Reach, is_skipped: bool) -> None:
        for name in reach.variables.tallies.keys() & reach.variables.progress.intersection(names):
            self._added_to[name] = reach.variables.tallies[name]
            self._incomplete.update([name] if is_skipped and name not in self._read else [])

    def check(self, checkpoint: str, reach: Reach) -> None:
        """Raises if the checkpoint reads one that lacks what a skipped call had added."""
        read = {name for name, it in self._added_to.copy().items() if _is_read(name, it.read(), reach)}
        self._note_reads(checkpoint, read, read & self._incomplete)

    def check_changes(self, checkpoint: str, changes: Changes) -> None:
        """Raises if skipped calls of format 1 may have changed a variable as this real one has."""
        read = {name for name, (before, _) in changes.variables.items() if before} & self.unrecorded
        self._note_reads(checkpoint, read, read)

    def check_rewinds(self, checkpoint: str, generators: set[str]) -> None:
        """The state of an unseeded generator is also left out only until a checkpoint depends on it."""
        self._record(generators)
        for name in sorted(generators):
            raise ResumeError(
                f"The script has rewound {name.removesuffix('.mtrand')}, so the checkpoint {checkpoint!r} "
                "needs the numbers that a skipped call drew in an earlier launch. Launch the script again, "
                "and it will make that call. Seed the generator to keep such values."
            )

    def _record(self, read: set[str]) -> None:
        if new := read - self._read:
            self._read |= new
            self._append(Segment(read_tallies=sorted(new)))

    def _note_reads(self, checkpoint: str, read: set[str], incomplete: set[str]) -> None:
        self._record(read)
        for name in self.read_among(sorted(incomplete)):
            raise ResumeError(
                f"The checkpoint {checkpoint!r} reads {name}, which lacks the changes of skipped calls. "
                "Launch the script again, and it will make those calls. If no value depends on that, "
                f'pass resume_despite=["{name}"] to init().'
            )


def _is_read(name: str, value: object, reach: Reach) -> bool:
    if isinstance(value, Sized):
        return any(id(value) in it.objects for it in reach.readings.values())
    return name in reach.variables.digests
