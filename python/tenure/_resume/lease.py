"""The thread that makes all of a driver's own writes: its lease, and the segments of its index.

Storage may hang for good. No other thread waits for this one, except for a short time as the driver leaves.
"""

import queue
import threading
from collections.abc import Callable

from tenure._resume import documents
from tenure._resume.documents import DamagedError
from tenure._resume.index import Segment, segment_path
from tenure._resume.notices import warn
from tenure._resume.run import Claim, Run

_RENEWAL_S = 1.0


class LeaseKeeper:
    def __init__(self, run: Run, claim: Claim, checkpoints: int, on_superseded: Callable[[], None]) -> None:
        self._run, self._claim, self._on_superseded = run, claim, on_superseded
        self._waiting = queue.SimpleQueue[Segment]()
        self._unconfirmed: Segment | None = None
        """It is written again unchanged, since a write that seemed to fail may yet arrive."""
        self._written, self._checkpoints = 0, checkpoints
        self._wake = threading.Event()
        self._is_leaving = self._deletes_values = False
        self._thread = threading.Thread(target=self._keep, name="tenure-lease", daemon=True)
        self._thread.start()

    def append(self, segment: Segment) -> None:
        """Its files must be on the storage already."""
        self._waiting.put(segment)
        self._wake.set()

    def release(self, deletes_values: bool, patience_s: float) -> None:
        self._deletes_values, self._is_leaving = deletes_values, True
        self._wake.set()
        self._thread.join(patience_s)

    def _keep(self) -> None:
        is_failing = is_last = False
        while not is_last:
            self._wake.clear()
            is_last = self._is_leaving
            try:
                if self._run.is_superseded(self._claim):
                    return self._on_superseded()
                self._write_index()
                if is_last and self._deletes_values:
                    self._run.delete_values(before=self._claim.number + 1)
                self._run.renew(self._claim, self._checkpoints, is_released=is_last)
                is_failing = False
            except (OSError, DamagedError) as error:
                if not is_failing:
                    warn(f"The driver cannot write to its run at {self._run.storage.address}: {error}")
                is_failing = True
            self._wake.wait(0 if is_last else _RENEWAL_S)

    def _write_index(self) -> None:
        """All that has waited goes in one segment, so that slow storage does not fall ever further behind."""
        self._confirm()
        if count := self._waiting.qsize():
            self._unconfirmed = Segment()
            for _ in range(count):
                self._unconfirmed.extend(self._waiting.get())
            self._confirm()

    def _confirm(self) -> None:
        if self._unconfirmed is not None:
            path = segment_path(self._claim.folder, self._written)
            documents.write(self._run.storage, path, vars(self._unconfirmed))
            self._checkpoints += sum(len(it.entries) for it in self._unconfirmed.files)
            self._unconfirmed, self._written = None, self._written + 1
