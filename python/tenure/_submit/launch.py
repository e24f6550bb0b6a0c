"""One launch of a submitted script, from the claim to the release of its lease.

**The outcome is recorded before anything acts on it, and the first to record one wins.** So a run is closed
only after a success that no kill has come before.

**A script that another node may replace runs only while its lease is renewed, or all its standbys answer.**
"""

import functools
import math
import os
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tenure._api import job_notes
from tenure._code import cache, left_out, parcels
from tenure._native import make_private_folder
from tenure._resume import mounts
from tenure._resume.run import LEASE_S, LINGERING_S, Claim, Run
from tenure._storage import Storage, open_address
from tenure._submit import folders, to_node
from tenure._submit.agents import QUICK_S
from tenure._submit.driver import Driver, Output
from tenure._submit.outages import TICK_S, despite_outages
from tenure._submit.submission import KILLED, Job, Outcome, Submission
from tenure._submit.unfinished_commands import PATIENCE_S
from tenure._submit.written_files import WrittenFiles

_KILL_GRACE_S = 5.0
_LONGEST_PAUSE_S = LEASE_S - TICK_S - 1.25
"""A lease may be a tick old as a pause begins, and the kernel's kill comes up to 1.1 s late."""
_UNRENEWED_S = LINGERING_S - 4
"""The next script starts no sooner than `LINGERING_S` after the last renewal."""
_UNHEARD_S = LINGERING_S - LEASE_S - QUICK_S - 1
"""Nor does it start sooner than this, and a second, after a standby has given up on this node's answer."""
_POLL_S = 0.25
_NOTES_POLL_S = 0.02
_EARLY_FILES_BYTES = 100 << 20
"""While the script runs only this much is saved, so that scratch files leave room for its checkpoints."""
_FILE_PATIENCE_S = 10.0
"""A file is given up once it has failed for this long, while the storage took other writes."""
_RUN_PATIENCE_S = 300.0


class Launch:
    def __init__(
        self,
        submission: Submission,
        job: Job,
        claim: Claim,
        scratch: Path,
        ask_standbys: Callable[[], int | None],
    ) -> None:
        """`ask_standbys` gives the number of the latest launch that they run, or `None` if one is silent."""
        self.claim, self._ask_standbys = claim, ask_standbys
        self._renewed_at = self._heard_at = time.monotonic()
        self._submission, self._job, self._scratch = submission, job, scratch
        self._output = Output(functools.partial(submission.write_output, claim))
        self._writing = threading.Lock()
        """Held for each write of the lease and the output."""
        self._has_script_ended, self._is_over = threading.Event(), threading.Event()
        self._stop_at = math.inf
        self._killed: Outcome | None = None
        self._driver: Driver | None = None
        self._saved_notes = b""
        self._started = time.time()
        self._keeps_folder = self._is_abandoned = False

    def run(self, not_before: float) -> None:
        """By that time, the tasks of the launch before this one have ended."""
        self._output.say(f"Launch {self.claim.number} of job {self._job.id} starts on {os.uname().nodename}.")
        try:
            _repeat(self._keep_lease, until=self._is_over)
            outcome, may_pass = self._run_script(not_before)
            if may_pass and self.claim.number > self._job.restarts:
                outcome = outcome._replace(reason=f"{outcome.reason}, and has no restarts left")
                may_pass = False
            self._conclude(outcome, may_pass)
        finally:
            self._is_over.set()
            self._clear()

    def kill(self, outcome: Outcome) -> None:
        """A driver that has joined the cluster is told by the head, and has time to end by itself."""
        self._killed = outcome
        self._pass_kill_on()

    def _pass_kill_on(self) -> None:
        self._stop_within(_KILL_GRACE_S)
        if not self._has_script_ended.is_set():
            job_notes.leave_word_of_kill(self._scratch)

    def abandon(self) -> None:
        """The node is stopping. The launch ends as usual, so that its files and output are saved."""
        self._is_abandoned = True
        self._stop_within(0)
        if self._driver is not None:
            self._driver.kill()

    def _clear(self) -> None:
        self._has_script_ended.set()
        if self._driver is not None:
            self._driver.kill()
        if not self._keeps_folder:
            cache.remove(str(self._scratch))

    def _stop_within(self, seconds: float) -> None:
        self._stop_at = min(self._stop_at, time.monotonic() + seconds)

    def _heed_later_claim(self) -> None:
        if (launches := self._submission.launches).is_superseded(self.claim):
            if launches.claim(self.claim.number + 1).is_end:
                self._pass_kill_on()
            else:
                self._stop_within(0)

    def _keep_lease(self) -> None:
        self._heed_later_claim()
        with self._writing:
            if not self._is_over.is_set():
                began = time.monotonic()
                self._submission.launches.renew(self.claim, 0)
                self._renewed_at = began
                self._save_notes()
                self._output.save()

    def _keep_in_touch(self) -> None:
        """While the storage fails, only the standbys can say that none of them has taken over."""
        if (began := time.monotonic()) > self._renewed_at + LEASE_S:
            latest = self._ask_standbys()
            if latest is not None and latest > self.claim.number:
                self._stop_within(0)
            elif latest is not None:
                self._heard_at = began

    def _is_cut_off(self) -> bool:
        return time.monotonic() > max(self._renewed_at + _UNRENEWED_S, self._heard_at + _UNHEARD_S)

    def _keep_notes(self) -> None:
        """A driver that has opened a run saves no name until then."""
        with self._writing:
            self._save_notes()

    def _save_notes(self) -> None:
        """A later launch's success closes this one's runs too, though it may never open them."""
        if self._driver is not None and len(notes := self._driver.notes_of_runs()) > len(self._saved_notes):
            self._submission.write_notes(self.claim, notes)
            self._saved_notes = notes
            job_notes.note_saved(self._scratch, len(notes))

    def _run_script(self, not_before: float) -> tuple[Outcome, bool]:
        """Also returns whether another launch might fare better."""
        try:
            os.close(make_private_folder(str(self._scratch)))
            top = (scratch := self._scratch.resolve()) / "files"
            folder = top / "parent" / "folder"
            copied_links, trees = folders.unpack(self._submission.folder(), folder)
            left_out.write(list_of_left_out := scratch / "left-out", folder, trees)
            environment = self._environment() | {left_out.VARIABLE: str(list_of_left_out)}
            files = WrittenFiles(top, folder, self._place_of_files())
            job_notes.note_saved(self._scratch, 0)
            while time.monotonic() < not_before and self._stop_at == math.inf:
                time.sleep(_POLL_S)
            despite_outages(self._job.id, self._heed_later_claim)
            if self._stop_at < math.inf:
                return Outcome(1, "was stopped before its script had started"), True
            may_be_replaced = self._job.is_shared and self.claim.number <= self._job.restarts
            pause_s = _LONGEST_PAUSE_S if may_be_replaced else None
            self._driver = driver = Driver(
                self._job.argv, folder, scratch, environment, self._output, pause_s
            )
        except Exception as error:  # Such as a full disk, which the next machine may not have.
            return Outcome(1, f"could not be started: {error}"), True
        _repeat(self._keep_notes, until=self._has_script_ended, pause_s=_NOTES_POLL_S)
        _repeat(self._keep_in_touch, until=self._has_script_ended)
        (saver := threading.Thread(target=self._keep_files, args=[files], daemon=True)).start()
        while (status := driver.status(within_s=_POLL_S)) is None:
            if may_be_replaced and self._is_cut_off():
                self._output.say("This node can reach neither the storage nor its standbys, so it stops.")
                self._stop_within(0)
            if time.monotonic() >= self._stop_at:
                driver.kill()
        self._has_script_ended.set()
        saver.join()
        files.settle()
        note, notes_of_runs = driver.note(status), driver.notes_of_runs()
        is_whole = files.is_in_place()  # A node that stops moves it away before it removes any file.
        failures = self._save_for_good(files)
        if note.was_killed:
            return KILLED, False
        if self._is_abandoned and status < 0:
            return Outcome(1, "was stopped with its node"), True
        if status >= 0 and not (is_whole and (not failures or files.is_in_place())):
            return Outcome(1, "lost its folder before its files were saved"), True
        if note.may_pass and self.claim.number <= self._job.restarts:
            time.sleep(LEASE_S)  # Or a short outage would use up every restart.
        outcome = _failure(status) or _cut_short(driver.cut_short) or _misplaced(files, copied_links)
        outcome = outcome or (Outcome(1, "exited with 0") if failures else self._success(notes_of_runs))
        return outcome._replace(
            reason=outcome.reason + _unsaved(files, failures)
        ), status < 0 or note.may_pass

    def _place_of_files(self) -> Storage:
        """With no run they must still outlast the node's folder. Nobody can guess this name beforehand."""
        if self._job.is_shared:
            return self._submission.storage.under(f"files/{self.claim.number}")
        return open_address(f"{tempfile.gettempdir()}/tenure-files-{os.urandom(8).hex()}")

    def _keep_files(self, files: WrittenFiles) -> None:
        """It rests for a tick, or for ten times as long as a save took. The script goes on if that fails."""
        rest_s, failing_since, has_warned = TICK_S, math.inf, False
        while not self._has_script_ended.wait(rest_s):
            began = time.monotonic()
            try:
                failures = [f"{name!r}, {it}" for name, it in self._save(files, _EARLY_FILES_BYTES).items()]
            except Exception as error:
                failures = [str(error)]
            failing_since = min(failing_since, began) if failures else math.inf
            if not has_warned and (has_warned := began > failing_since + _FILE_PATIENCE_S):
                self._output.say(f"The script's files are not being saved as it runs: {failures[0]}")
            rest_s = max(TICK_S, 10 * (time.monotonic() - began))

    def _save(self, files: WrittenFiles, limit_bytes: float) -> dict[str, Exception]:
        if files.names() == files.saved:
            return {}
        self._submission.job()  # It raises if the folder is not mounted, or has been pruned.
        return files.save(limit_bytes)

    def _save_for_good(self, files: WrittenFiles) -> int:
        """Returns how many could not be saved."""

        def save() -> dict[str, Exception]:
            deadline = None
            while (failures := self._save(files, math.inf)) and time.monotonic() < (deadline or math.inf):
                deadline = deadline or time.monotonic() + _FILE_PATIENCE_S * files.is_in_place()
                self._keep_lease()  # It raises during an outage, and then the time starts again.
                time.sleep(TICK_S)
            if failures:
                self._keep_lease()
            return failures

        failures = despite_outages(self._job.id, save)
        for name in failures if files.is_in_place() else ():
            files.drop(name)
        for name, error in failures.items():
            self._output.say(f"The file {name!r} could not be saved: {error}")
        if count := len(files.saved):
            address = files.storage.address
            self._output.say(f"The files that the script wrote in its folder ({count}) are in {address}.")
        self._keeps_folder = bool(failures)
        return len(failures)

    def _success(self, notes: bytes) -> Outcome:
        """A run that stayed open after a success would give its values to the next job at that address."""
        earlier = despite_outages(self._job.id, lambda: self._submission.notes_before(self.claim))
        runs, unconfirmed = job_notes.runs_to_close(earlier + notes)
        deadline = time.monotonic() + _RUN_PATIENCE_S
        while True:
            try:
                for address in runs:
                    mounts.check(address)
                    open_address(address).names()
                return Outcome(0, "succeeded", runs, unconfirmed)
            except Exception as error:
                is_lasting = isinstance(error, PermissionError | ImportError)
                if is_lasting or time.monotonic() > min(deadline, self._stop_at):
                    remedy = "call tenure.finish_run() at the script's end"
                    return Outcome(1, f"exited with 0, but its node cannot close its run ({error}); {remedy}")
                time.sleep(TICK_S)

    def _conclude(self, outcome: Outcome, may_pass: bool) -> None:
        submission, id = self._submission, self._job.id

        def record() -> Outcome | None:
            own = self._killed or (None if may_pass else outcome)
            if not submission.launches.is_superseded(self.claim) and own and submission.end(self.claim, own):
                return own
            return submission.outcome_after(self.claim)

        def write(is_released: bool) -> None:
            submission.job()
            with self._writing:
                self._save_notes()
                self._output.save()
                submission.launches.renew(self.claim, 0, is_released)

        despite_outages(id, lambda: write(is_released=False))
        if (recorded := despite_outages(id, record)) is None:
            self._output.say(f"Job {id} {outcome.reason}. It will be started again.")
        else:
            is_known_to_head = self._driver is not None and self._driver.has_failed_as_a_job()
            if recorded.status and not recorded.is_kill and not is_known_to_head:
                to_node.report_failure(self._job, self.claim.number, self._started, recorded.reason)
            despite_outages(id, recorded.close_runs)
            for address in recorded.unconfirmed:
                advice = Run(open_address(address)).how_to_reopen()
                self._output.say(
                    f"The run at {address} is closed, but its driver did not exit by itself. {advice}"
                )
            self._output.say(f"Job {id} {recorded.reason}.")
        self._is_over.set()
        despite_outages(id, lambda: write(is_released=True))

    def _environment(self) -> dict[str, str]:
        run = self._submission.run.storage.address if self._job.is_shared else ""
        own = {"TENURE_RUN": run, "TENURE_SUBMISSION": self._job.id}
        own |= dict.fromkeys(["TENURE_JOB_NAME", "TENURE_SUBMISSION_NAME"], self._job.name)
        # Each launch must walk its sets in the same order, or it would give their names to other items.
        return self._job.environment | own | {"PYTHONHASHSEED": "0"}


def _repeat(step: Callable[[], object], until: threading.Event, pause_s: float = TICK_S) -> None:
    def repeat() -> None:
        while not until.is_set():
            try:
                step()
            except Exception:  # The script goes on while the storage fails.
                until.wait(TICK_S - pause_s)
            until.wait(pause_s)

    threading.Thread(target=repeat, daemon=True).start()


def _failure(status: int) -> Outcome | None:
    if status < 0:
        return Outcome(128 - status, f"lost its driver to signal {-status} ({signal.strsignal(-status)})")
    return Outcome(status, f"failed with status {status}") if status else None


def _cut_short(commands: list[str]) -> Outcome | None:
    for command in commands:
        return Outcome(
            1,
            f"exited with 0, but its command {command!r} was killed {PATIENCE_S:.0f} s later, so its output "
            "may be cut short; have the script wait for that command, or stop it",
        )
    return None


def _unsaved(files: WrittenFiles, failures: int) -> str:
    return bool(failures) * (
        f", but {failures} of its files could not be saved, and are in {files.folder} on "
        f"{os.uname().nodename} until that node stops"
    )


def _misplaced(files: WrittenFiles, copied_links: dict[str, str]) -> Outcome | None:
    for link in (it for name in files.names() for it in parcels.with_folders(name) if it in copied_links):
        return Outcome(
            1,
            f"wrote through the link {link!r}, but {copied_links[link]}, "
            f"and take these files from {files.storage.address}",
        )
    return None
