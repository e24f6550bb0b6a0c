"""The thread that makes all of a driver's own writes: its lease, and the segments of its index.

Storage may hang for good. No other thread waits for this one, except for a short time as the driver leaves.
"""

import math
import os
import queue
import threading
import time
from collections.abc import Callable

from tenure._api.job_notes import SaveRequests
from tenure._resume import documents, last_segments
from tenure._resume.documents import DamagedError
from tenure._resume.index import Segment, copy_path, segment_path
from tenure._resume.lease_helper import LeaseHelper
from tenure._resume.notices import warn
from tenure._resume.run import Claim, Run

_RENEWAL_S = 1.0
_QUIET_WAIT_S = 12.0


class LeaseKeeper:
    def __init__(self, run: Run, claim: Claim, checkpoints: int, on_superseded: Callable[[], None]) -> None:
        self._run, self._claim, self._on_superseded = run, claim, on_superseded
        self._waiting = queue.SimpleQueue[Segment]()
        self._unconfirmed: Segment | None = None
        """It is written again unchanged, since a write that seemed to fail may yet arrive."""
        self._written, self._checkpoints = 0, checkpoints
        self._requests, self._request = SaveRequests.of_this_script(), 0
        self._wake = threading.Event()
        self._is_leaving = self._deletes_values = self._has_handed_over = False
        self._gives_up_at = self._warns_at = math.inf
        self._helper = LeaseHelper(run.storage.address, claim.folder, checkpoints)
        self._thread = threading.Thread(target=self._keep, name="tenure-lease", daemon=True)
        self._thread.start()

    def append(self, segment: Segment) -> None:
        """Its files must be on the storage already."""
        self._waiting.put(segment)
        self._wake.set()

    def release(self, deletes_values: bool, patience_s: float) -> None:
        """A last write that fails is tried again, unless the run is closed and no launch will read it."""
        self._gives_up_at = 0 if deletes_values else time.monotonic() + patience_s
        self._deletes_values, self._is_leaving = deletes_values, True
        self._wake.set()
        self._thread.join(patience_s)
        while self._thread.is_alive() and (left_s := self._gives_up_at - time.monotonic()) > 0:
            self._thread.join(left_s)

    def _keep(self) -> None:
        is_failing = False
        while True:
            self._wake.clear()
            is_last = self._is_leaving
            try:
                if not self._write(is_last):
                    break
                is_failing = False
            except Exception as error:  # Nothing would be saved again if this thread ended.
                if not is_failing:
                    warn(f"The driver cannot write to its run at {self._run.storage.address}: {error}")
                is_failing = True
                if is_last and time.monotonic() > self._gives_up_at:
                    break
            self._wake.wait(_RENEWAL_S)
        self._helper.stop()

    def _write(self, is_last: bool) -> bool:
        """Returns whether there will be more to write."""
        try:
            is_superseded = self._run.is_superseded(self._claim)
        except DamagedError:
            self._run.renew(self._claim, self._checkpoints, is_last)  # Or a prune would find no driver.
            if is_last:
                return False
            raise
        if is_superseded:
            self._on_superseded()
            return False
        self._write_index()
        if is_last := is_last and (self._unconfirmed is None or time.monotonic() > self._gives_up_at):
            self._helper.stop()
            if self._deletes_values:
                self._delete_values()
        self._run.renew(self._claim, self._checkpoints, is_released=is_last)
        self._helper.note_renewal(self._checkpoints)
        return not is_last

    def _delete_values(self) -> None:
        """The run is closed, so what is left only takes room until the next launch or prune."""
        try:
            self._run.delete_values(before=self._claim.number + 1)
        except OSError as error:
            warn(f"The values of the finished run at {self._run.storage.address} are left there: {error}")

    def _write_index(self) -> None:
        """All that has waited goes in one segment, so that slow storage does not fall ever further behind."""
        self._confirm()
        if self._unconfirmed is None and (count := self._waiting.qsize()):
            self._unconfirmed = Segment()
            for _ in range(count):
                self._unconfirmed.extend(self._waiting.get())
            self._request = self._requests.ask() if self._requests else 0
            self._warns_at = time.monotonic() + _QUIET_WAIT_S
            self._confirm()

    def _confirm(self) -> None:
        if self._requests and not self._requests.is_answered(self._request, _RENEWAL_S / 2):
            self._wake.set()  # It renews the lease, and then waits again.
            if self._is_leaving and not self._deletes_values and not self._has_handed_over:
                self._hand_over(self._requests)
            if self._requests.is_being_served() and not self._deletes_values:
                self._gives_up_at = max(self._gives_up_at, time.monotonic() + _QUIET_WAIT_S)
            if time.monotonic() > self._warns_at:
                self._warns_at = math.inf
                warn(
                    "No name is saved until the script's files are. Its job's storage is slow, full or away."
                )
        elif self._unconfirmed is not None:
            for path in segment_path, copy_path:
                documents.write(
                    self._run.storage, path(self._claim.folder, self._written), vars(self._unconfirmed)
                )
            self._checkpoints += self._unconfirmed.count()
            self._unconfirmed, self._written = None, self._written + 1
            if self._requests and self._has_handed_over:
                last_segments.withdraw(self._requests.folder, self._claim.folder)

    def _hand_over(self, requests: SaveRequests) -> None:
        """No write of the segment that waits has begun, so all later ones can join it."""
        if (segment := self._unconfirmed) is not None:
            while not self._waiting.empty():
                segment.extend(self._waiting.get())
            self._request, self._has_handed_over = requests.ask(), True
            place = self._run.storage.address, self._claim.folder, self._written
            count = self._checkpoints + segment.count()
            last_segments.LastSegment(*place, vars(segment), os.getpid(), count).leave_in(requests.folder)
