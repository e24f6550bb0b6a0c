"""Which of the files at an address are a run's. Users keep their own there too, so a name proves nothing."""

import contextlib
from typing import NamedTuple

from tenure._resume import documents
from tenure._resume.documents import DamagedError
from tenure._resume.run import CLAIM_NAME, FOLDER_NAME, SUBMISSION_NAME, Claim, Run, claim_path

_START_BYTES = 200


class Contents(NamedTuple):
    """A run as it was at one moment."""

    run: Run
    claims: dict[int, bytes]
    """The start of each claim, damaged or not, by its number."""
    folders: list[str]
    """Those of its launches, oldest first."""
    last: Claim | None
    """If that is damaged, this has what the other files show of it."""
    is_damaged: bool

    @classmethod
    def of(cls, run: Run) -> "Contents":
        names = run.storage.names()
        numbered = sorted((int(it[1]), it[0]) for it in map(FOLDER_NAME.fullmatch, names) if it)
        folders = {name: number for number, name in numbered if run.has_launch_in(name)}
        claims: dict[int, bytes] = {}
        for number in sorted(int(it[1]) for it in map(CLAIM_NAME.fullmatch, names) if it):
            if (start := start_of_claim(run, number)) is not None and (
                start.startswith(b"tenure-run ")
                or b'{"number":%d,"folder":' % number in start
                or number in folders.values()
                or (not start and number - 1 in claims)
            ):
                claims[number] = start
        if not claims:
            return cls(run, {}, [], None, False)
        newest = max(claims)
        own = [name for name, number in folders.items() if number <= newest]
        try:
            return cls(run, claims, own, run.claim(newest), False)
        except (DamagedError, FileNotFoundError):
            folder = own[-1] if own else Claim.after(None).folder
            return cls(run, claims, own, Claim(newest, folder, 0.0, False, {}, []), True)


def start_of_claim(run: Run, number: int) -> bytes | None:
    with contextlib.suppress(FileNotFoundError, IsADirectoryError):
        return run.storage.read(claim_path(number), 0, _START_BYTES)
    return None


def submissions_of(run: Run) -> list[Contents]:
    """The supervisors of a submitted job make claims as a run's drivers do. A new job has none yet."""
    names = filter(SUBMISSION_NAME.fullmatch, run.storage.names())
    found = (Contents.of(Run(run.storage.under(it))) for it in names)
    return [it for it in found if it.claims or submitted_at(it.run)]


def submitted_at(submission: Run) -> float:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, IsADirectoryError, DamagedError):
        return float(documents.read(submission.storage, "job")["time"])
    return 0.0
