"""The lists and counters to which calls only add, as in `started.append(name)`.

A skipped call adds nothing, which is how a script tells what it has skipped. That does no harm until a later
checkpoint reads one. From then on, the run does not skip the calls that add to it.
"""

from collections.abc import Callable, Iterable, Sized

from tenure._resume.index import Changes, Segment
from tenure._resume.inputs import Reach
from tenure._resume.variables import Place
from tenure.exceptions import ResumeError


def sizes_of(reach: Reach) -> dict[str, object]:
    now = {name: it.read() for name, it in reach.variables.tallies.items()}
    return {
        name: len(it) if isinstance(it, Sized) else it
        for name, it in now.items()
        if not _is_read(name, it, reach)
    }


class Tallies:
    def __init__(
        self, read: set[str], append: Callable[[Segment], None], is_exempt: Callable[[str], bool]
    ) -> None:
        self._read, self._append, self._is_exempt = read, append, is_exempt
        self._added_to: dict[str, Place] = {}
        self._incomplete = set[str]()
        self.unrecorded = set[str]()
        """The variables that skipped calls of format 1 could have changed."""

    def read_among(self, names: Iterable[str]) -> list[str]:
        return [it for it in names if it in self._read and not self._is_exempt(it)]

    def note_call(self, names: Iterable[str], reach: Reach, is_skipped: bool) -> None:
        for name in reach.variables.tallies.keys() & names:
            self._added_to[name] = reach.variables.tallies[name]
            self._incomplete.update([name] if is_skipped else [])

    def check(self, checkpoint: str, reach: Reach) -> None:
        """Raises if the checkpoint reads one that lacks what a skipped call had added."""
        read = {name for name, it in self._added_to.copy().items() if _is_read(name, it.read(), reach)}
        self._note_reads(checkpoint, read, read & self._incomplete)

    def check_changes(self, checkpoint: str, changes: Changes) -> None:
        """Raises if skipped calls of format 1 may have changed a variable as this real one has."""
        read = {name for name, (before, _) in changes.variables.items() if before} & self.unrecorded
        self._note_reads(checkpoint, read, read)

    def _note_reads(self, checkpoint: str, read: set[str], incomplete: set[str]) -> None:
        if new := read - self._read:
            self._read |= new
            self._append(Segment(read_tallies=sorted(new)))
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
