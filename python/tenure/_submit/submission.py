"""A submission's files, which are in a folder of its run. docs/design/saved-runs.md has their format.

Supervisors take turns by the same claims and leases as the drivers of a run. The last claim has the outcome.
"""

import contextlib
from typing import NamedTuple

from tenure._resume import documents
from tenure._resume.run import SUBMISSION_PREFIX, Claim, Run
from tenure._storage import open_address

_ANSWER_BYTES = 4 << 20


class Job(NamedTuple):
    id: str
    name: str
    time: float
    argv: list[str]
    environment: dict[str, str]
    restarts: int
    is_shared: bool
    """If not, its files are in a temporary folder of one machine, and it has no run."""


class Outcome(NamedTuple):
    status: int
    reason: str
    """The rest of a sentence that starts with the job."""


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
        return self.launches.make(Claim.after(last)._replace(is_end=True, manifest=fields))

    def write_output(self, launch: Claim, piece: int, data: bytes) -> None:
        self.storage.write(f"{launch.folder}/output/{piece}", data)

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
            if number >= last.number:
                break
            position = number + 1, 0
        if last is None or not last.is_end:
            return output, position, None
        return (
            output,
            position,
            Outcome(int(last.manifest.get("status", 1)), last.manifest.get("reason", "was pruned")),
        )
