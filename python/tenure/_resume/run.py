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

from tenure._resume import documents
from tenure._resume.documents import DamagedError
from tenure._storage import Storage
from tenure.exceptions import ResumeError

LEASE_S = 10.0
"""A driver that has not renewed its lease for this long is taken to be dead."""

SUBMISSION_PREFIX = "submission-"
"""Starts the name of each folder in which `tenure submit` keeps a job of the run."""

_POLL_S = 0.25
_CLAIM_START_BYTES = 100
_CLAIM = re.compile(r"launch-([1-9][0-9]*)")
_SUBMISSION = re.compile(SUBMISSION_PREFIX + "[0-9a-f]{10}")
_FOLDER = re.compile(r"([1-9][0-9]*)-[0-9a-f]{16}")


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
        if not self.is_released and self.processes is not None and self.processes == _process_table():
            try:
                os.kill(self.pid, 0)
            except OSError as error:
                return isinstance(error, ProcessLookupError)
        return self.is_released


def claim_path(number: int) -> str:
    return f"launch-{number}"


class Run:
    def __init__(self, storage: Storage) -> None:
        self.storage = storage

    def last_claim(self) -> Claim | None:
        numbers = [int(it[1]) for it in map(_CLAIM.fullmatch, self.storage.names()) if it]
        return self.claim(max(numbers)) if numbers else None

    def claim(self, number: int) -> Claim:
        return Claim(**documents.read(self.storage, claim_path(number)))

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

    def close(self, last: Claim) -> bool:
        """False if a later launch has begun."""
        return self.make(Claim(last.number + 1, last.folder, last.time, True, {}, []))

    def lease(self, claim: Claim) -> Lease | None:
        with contextlib.suppress(FileNotFoundError, DamagedError):
            return Lease(**documents.read(self.storage, f"{claim.folder}/lease"))
        return None

    def renew(self, claim: Claim, checkpoints: int, is_released: bool = False) -> None:
        lease = Lease(
            os.uname().nodename, os.getpid(), _process_table(), time.time(), checkpoints, is_released
        )
        documents.write(self.storage, f"{claim.folder}/lease", lease._asdict())

    def live_driver(self, claim: Claim) -> Lease | None:
        """Waits until the lease is renewed or has run out. It compares no two machines' clocks."""
        first = latest = self.lease(claim)
        deadline = time.monotonic() + LEASE_S
        while latest is None or not latest.has_surely_ended():
            if latest is not None and latest != first:
                return latest
            if time.monotonic() > deadline:
                break
            time.sleep(_POLL_S)
            latest = self.lease(claim)
        return None

    def delete_values(self, before: int) -> None:
        """Those of the launches before this one. Claims stay, so that an old driver still finds its heir."""
        for folder in filter(None, map(_FOLDER.fullmatch, self.storage.names())):
            for part in ("index", "damaged", "values") if int(folder[1]) < before else ():
                self.storage.remove(f"{folder[0]}/{part}")

    def exists(self) -> bool:
        return any(_CLAIM.fullmatch(it) for run in (self, *self.submissions()) for it in run.storage.names())

    def submissions(self) -> list["Run"]:
        """The supervisors of a submitted job make claims as a run's drivers do."""
        return [Run(self.storage.under(it)) for it in self.storage.names() if _SUBMISSION.fullmatch(it)]

    def delete(self) -> None:
        """It leaves whatever else the user keeps at the address. The last claim goes last."""
        for pattern in _FOLDER, _CLAIM:
            found = filter(None, map(pattern.fullmatch, self.storage.names()))
            for name in sorted(found, key=lambda it: int(it[1])):
                self.storage.remove(name[0])

    @contextlib.contextmanager
    def explaining_errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except DamagedError as error:
            raise ResumeError(f"Cannot {action} the run: {error}. {self.how_to_start_afresh()}") from None
        except OSError as error:
            raise ResumeError(f"Cannot {action} the run at {self.storage.address}: {error}") from error

    def how_to_start_afresh(self) -> str:
        return f"To start afresh, use another address, or run `tenure runs --prune {self.storage.address}`."


def _process_table() -> str | None:
    with contextlib.suppress(OSError), open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()} {os.readlink('/proc/self/ns/pid')}"
    return None
