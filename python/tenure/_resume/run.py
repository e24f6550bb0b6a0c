"""A run's launches, and the claims that keep them apart.

Only one process can create the file `launch-N`. That claim lists all that the launch inherits, and names a
folder in which only it writes. So nothing that an older driver writes later is ever read, and no answer
depends on a lease or on a clock. A run is closed by a claim too.
"""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from typing import NamedTuple

from tenure._resume import documents, processes
from tenure._resume.documents import DamagedError
from tenure._storage import Storage
from tenure.exceptions import ClusterConnectionError, ResumeError

LEASE_S = 10.0
"""A driver that has not renewed its lease for this long is taken to be dead."""

LINGERING_S = 26.0
"""Nodes end a silent driver's tasks within 24 s, and its lease may be a second older than its silence."""

SUBMISSION_PREFIX = "submission-"
"""Starts the name of each folder in which `tenure submit` keeps a job of the run."""

SUBMITTED_AS = "submission"
"""The key of a claim's manifest that has the address of such a folder, if its driver was submitted."""

KEPT_VALUES = "kept_values"
"""In an end's manifest, it says that nothing confirmed the job's success, so no value was deleted."""

_POLL_S = 0.25
_LONG_AGO_S = 3600.0
"""The clocks of two machines are taken to differ by less."""
_CLAIM_START_BYTES = 100
_NO_DOCUMENT = FileNotFoundError, NotADirectoryError, IsADirectoryError, DamagedError
CLAIM_NAME = re.compile(r"launch-([1-9][0-9]*)")
SUBMISSION_NAME = re.compile(SUBMISSION_PREFIX + "[0-9a-f]{10}")
FOLDER_NAME = re.compile(r"([1-9][0-9]*)-[0-9a-f]{16}")


class Claim(NamedTuple):
    number: int
    folder: str
    time: float
    is_end: bool
    """Whether it closes the run, and starts no launch."""
    manifest: dict[str, str]
    segments: list[tuple[str, int]]
    """The folders of earlier launches, each with how many of its index segments this one inherits."""

    @classmethod
    def after(cls, last: "Claim | None") -> "Claim":
        number = 1 if last is None else last.number + 1
        return cls(number, f"{number}-{os.urandom(8).hex()}", time.time(), False, {}, [])


class Lease(NamedTuple):
    host: str
    pid: int
    processes: str | None
    """Equal for processes that see the same process ids."""
    time: float
    checkpoints: int
    is_released: bool

    def has_surely_ended(self) -> bool:
        if not self.is_released and self.processes is not None and self.processes == processes.table():
            try:
                os.kill(self.pid, 0)
            except OSError as error:
                return isinstance(error, ProcessLookupError)
        return self.is_released

    def is_surely_held(self) -> bool:
        """Whether its process is on this machine, if only paused. A later one may have the same id."""
        if self.is_released or self.processes is None or self.processes != processes.table():
            return False
        return (process := processes.find(self.pid)) is not None and process.started < self.time


def claim_path(number: int) -> str:
    return f"launch-{number}"


class Run:
    def __init__(self, storage: Storage) -> None:
        self.storage = storage

    def last_claim(self) -> Claim | None:
        numbers = [int(it[1]) for it in map(CLAIM_NAME.fullmatch, self.storage.names()) if it]
        return self.claim(max(numbers)) if numbers else None

    def claim(self, number: int) -> Claim:
        try:
            return Claim(**documents.read(self.storage, claim_path(number)))
        except DamagedError:
            for folder in (it for it in self.storage.names() if it.startswith(f"{number}-")):
                with contextlib.suppress(*_NO_DOCUMENT):
                    return Claim(**documents.read(self.storage, f"{folder}/claim"))
            raise

    def keep_copy(self, claim: Claim) -> None:
        """Only the launch that has made a claim does, so no two folders have one with the same number."""
        documents.write(self.storage, f"{claim.folder}/claim", claim._asdict())

    def make(self, claim: Claim) -> bool:
        """False if another process has made a claim with that number."""
        return documents.create(self.storage, claim_path(claim.number), claim._asdict())

    def is_superseded(self, claim: Claim) -> bool:
        """Raises if the claim itself is missing, as when a shared folder is no longer mounted."""
        if self._is_anothers(claim.number, claim):
            return True
        try:
            return self._is_anothers(claim.number + 1, claim)  # The launch's own end has the same folder.
        except FileNotFoundError:
            return False

    def _is_anothers(self, number: int, own: Claim) -> bool:
        """It is asked every second. A claim may be long, and has its folder near its start."""
        start = self.storage.read(claim_path(number), 0, _CLAIM_START_BYTES)
        return own.folder.encode() not in start and self.claim(number).folder != own.folder

    def close(self, last: Claim, keeps_values: bool = False) -> bool:
        """False if a later launch has begun."""
        manifest = {KEPT_VALUES: "1"} if keeps_values else {}
        return self.make(Claim(last.number + 1, last.folder, last.time, True, manifest, []))

    def how_to_reopen(self) -> str:
        return (
            "Its checkpoints are kept until the next launch there starts afresh. To resume from them, "
            f"first run `tenure runs --reopen {self.storage.address}`."
        )

    def lease(self, claim: Claim) -> Lease | None:
        return self._lease_in(claim.folder)

    def _lease_in(self, folder: str) -> Lease | None:
        with contextlib.suppress(*_NO_DOCUMENT):
            return Lease(**documents.read(self.storage, f"{folder}/lease"))
        return None

    def renew(self, claim: Claim, checkpoints: int, is_released: bool = False) -> None:
        self.write_lease(claim.folder, os.getpid(), checkpoints, is_released)

    def write_lease(self, folder: str, pid: int, checkpoints: int, is_released: bool) -> None:
        lease = Lease(os.uname().nodename, pid, processes.table(), time.time(), checkpoints, is_released)
        documents.write(self.storage, f"{folder}/lease", lease._asdict())

    def live_driver(self, claim: Claim, patience_s: float = LEASE_S) -> Lease | None:
        """Waits until the lease is renewed or has run out. It compares no two machines' clocks."""
        first = latest = self.lease(claim)
        deadline = time.monotonic() + patience_s
        while latest is None or not latest.has_surely_ended():
            if latest is not None and latest != first:
                return latest
            if time.monotonic() > deadline:
                break
            time.sleep(_POLL_S)
            latest = self.lease(claim)
        return None

    def may_have_tasks(self, claim: Claim) -> bool:
        """Whether its driver may only be silent. Its tasks would then write beside those of the next."""
        lease = self.lease(claim)
        return lease is not None and not lease.has_surely_ended() and time.time() - lease.time < _LONG_AGO_S

    def delete_values(self, before: int) -> None:
        """Those of the launches before this one. Claims stay, so that an old driver still finds its heir."""
        for folder in filter(None, map(FOLDER_NAME.fullmatch, self.storage.names())):
            if int(folder[1]) < before and self.has_launch_in(folder[0]):
                for part in "index-copy", "index", "damaged", "values":
                    self.storage.remove(f"{folder[0]}/{part}")

    def has_launch_in(self, folder: str) -> bool:
        """Whether a claim or a lease shows that the folder is a launch's. A user's may have such a name."""
        if self._lease_in(folder) is not None:
            return True
        with contextlib.suppress(*_NO_DOCUMENT):
            return self.claim(int(folder.partition("-")[0])).folder == folder
        return False

    @contextlib.contextmanager
    def explaining_errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except DamagedError as error:
            raise ResumeError(f"Cannot {action} the run: {error}. {self.how_to_start_afresh()}") from None
        except ClusterConnectionError:  # It is an `OSError`, but the storage is not at fault.
            raise
        except OSError as error:
            raise ResumeError(f"Cannot {action} the run at {self.storage.address}: {error}") from error

    def how_to_start_afresh(self) -> str:
        return f"To start afresh, use another address, or run `tenure runs --prune {self.storage.address}`."
