"""A submission's files, which are in a folder of its run. docs/design/saved-runs.md has their format.

Supervisors take turns by the same claims and leases as the drivers of a run. The last claim has the outcome.
"""

import contextlib
import json
import signal
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tenure._api import job_notes
from tenure._resume import documents, mounts
from tenure._resume.documents import DamagedError
from tenure._resume.run import KEPT_VALUES, SUBMISSION_PREFIX, Claim, Lease, Run
from tenure._storage import open_address
from tenure._submit.callers import NotAllowedError

_ANSWER_BYTES = 4 << 20


class Job(NamedTuple):
    id: str
    name: str
    time: float
    argv: list[str]
    environment: dict[str, str]
    restarts: int
    is_shared: bool
    """If not, its files are in the folder of one node, and it has no run."""

    @property
    def user(self) -> str:
        return self.environment.get("TENURE_USER", "")

    def require_user(self, user: str | None) -> None:
        if user not in (None, self.user):
            raise NotAllowedError(f"job {self.id} is in the name of {self.user}, and this is user/{user}")


class Outcome(NamedTuple):
    status: int
    reason: str
    """The rest of a sentence that starts with the job."""
    runs: Mapping[str, str] = {}
    """Those that a success closes: by each one's address, the folder of the script's launch there."""
    unconfirmed: Sequence[str] = ()
    """The addresses of those whose values it keeps, since their own drivers may have failed."""

    @classmethod
    def of(cls, claim: Claim | None) -> "Outcome | None":
        if claim is None or not claim.is_end:
            return None
        fields = {"status": "1", "reason": "was pruned", "runs": "{}", "unconfirmed": "[]"} | claim.manifest
        return cls(
            int(fields["status"]),
            fields["reason"],
            json.loads(fields["runs"]),
            tuple(json.loads(fields["unconfirmed"])),
        )

    @property
    def is_kill(self) -> bool:
        return self.reason.startswith(KILLED.reason)

    def close_runs(self) -> None:
        """It is safe to repeat. A run that another launch has claimed since is left as it is."""
        for address, folder in self.runs.items():
            mounts.check(address)
            with contextlib.suppress(DamagedError):
                last = (run := Run(open_address(address))).last_claim()
                if last is None or last.folder != folder:
                    continue
                # The script may have left a driver running in the background.
                keeps_values = address in self.unconfirmed or KEPT_VALUES in last.manifest
                if (
                    not run.live_driver(last)
                    and (last.is_end or run.close(last, keeps_values))
                    and not keeps_values
                ):
                    with contextlib.suppress(OSError):  # The next launch or prune deletes what is left.
                        run.delete_values(before=last.number + 1)


KILLED = Outcome(128 + signal.SIGKILL, "was killed")


def killed_by(user: str) -> Outcome:
    return KILLED._replace(reason=f"{KILLED.reason} by {user}")


Position = tuple[int, int]
"""A launch's number, and that of a piece of its output."""


class Submission:
    def __init__(self, address: str, id: str) -> None:
        self.run = Run(open_address(address))
        self.storage = self.run.storage.under(SUBMISSION_PREFIX + id)
        self.launches = Run(self.storage)

    def create(self, job: Job, folder: bytes) -> None:
        self.storage.write("folder.tar.gz", folder)
        documents.write(self.storage, "job", job._asdict())

    def job(self) -> Job:
        return Job(**documents.read(self.storage, "job"))

    def folder(self) -> bytes:
        return self.storage.read("folder.tar.gz")

    def end(self, last: Claim | None, outcome: Outcome) -> bool:
        """False if another supervisor has made a claim since."""
        fields = {"status": str(outcome.status), "reason": outcome.reason}
        if outcome.runs:
            fields["runs"] = json.dumps(outcome.runs)
        if outcome.unconfirmed:
            fields["unconfirmed"] = json.dumps(outcome.unconfirmed)
        return self.launches.make(Claim.after(last)._replace(is_end=True, manifest=fields))

    def end_now(self, outcome: Outcome) -> Outcome:
        """Returns the outcome that stands, which is another if that was recorded first."""
        self.job()  # It raises if the folder is not mounted, or has been pruned.
        while (recorded := Outcome.of(last := self.launches.last_claim())) is None:
            self.end(last, outcome)
        return recorded

    def outcome_after(self, launch: Claim) -> Outcome | None:
        last = self.launches.last_claim()
        return Outcome.of(last) if last and last.number == launch.number + 1 else None

    def last_lease(self) -> Lease | None:
        return self.launches.lease(last) if (last := self.launches.last_claim()) else None

    def write_output(self, launch: Claim, piece: int, data: bytes) -> None:
        self.storage.write(f"{launch.folder}/output/{piece}", data)

    def write_notes(self, launch: Claim, notes: bytes) -> None:
        """Their addresses start from the job's run, so that a backup of it names its own copies."""
        self.storage.write(f"{launch.folder}/runs", job_notes.moved(notes, self.run.storage.address, "."))

    def notes_before(self, launch: Claim) -> bytes:
        notes = b""
        for number in range(1, launch.number):
            with contextlib.suppress(FileNotFoundError, DamagedError):
                notes += self.storage.read(f"{self.launches.claim(number).folder}/runs")
        return job_notes.moved(notes, ".", self.run.storage.address)

    def read(self, position: Position | None) -> tuple[bytes, Position | None, Outcome | None]:
        """Some output from a position on, the next position, and the outcome if no more is to come."""
        output, last = b"", self.launches.last_claim()
        while position is not None and last is not None:
            number, piece = position
            folder = self.launches.claim(number).folder
            with contextlib.suppress(FileNotFoundError):
                while len(output) < _ANSWER_BYTES:
                    output += self.storage.read(f"{folder}/output/{piece}")
                    position = number, (piece := piece + 1)
                return output, position, None
            if number >= last.number - last.is_end:  # A killed launch prints on after the outcome.
                break
            position = number + 1, 0
        return output, position, Outcome.of(last)
