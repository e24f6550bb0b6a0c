"""One node's part in one submission: it stands by, and launches the script whenever no other node runs it."""

import contextlib
import functools
import os
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from tenure._resume.documents import DamagedError
from tenure._resume.notices import warn
from tenure._resume.run import LEASE_S, Claim, Run
from tenure._storage import open_address
from tenure._submit import agents, folders
from tenure._submit.agents import AgentError, Agents
from tenure._submit.driver import Driver, Output
from tenure._submit.submission import Job, Outcome, Submission
from tenure.exceptions import ClusterConnectionError

T = TypeVar("T")

_STANDBYS = 4
"""If 30% of a fleet goes at once, one job in 400 loses all of these together with its driver's machine."""
_TICK_S = 1.0
_RECRUIT_EVERY_S = 5.0
_OTHERS_FIRST_S = 3.0
"""After a launch has died here, the standbys have this long to take the next."""
_KILL_GRACE_S = 5.0


class Supervisor:
    def __init__(self, cluster: Agents, node: int, submission: Submission, job: Job) -> None:
        self.submission, self.job = submission, job
        self.launch: Claim | None = None
        """The one that it is running."""
        self.is_done = False
        self._cluster, self._node, self._launches = cluster, node, submission.launches
        self._standbys: list[int] = []
        self._killed: Outcome | None = None
        self._driver: Driver | None = None
        self._scratch: str | None = None

    def start(self) -> None:
        for work in self._supervise, self._keep_standbys:
            threading.Thread(target=work, daemon=True).start()

    def kill(self, by: str) -> None:
        """A driver that has joined the cluster is told by the head, and has time to end by itself."""
        self._killed = Outcome(128 + signal.SIGKILL, f"was killed by {by}")
        threading.Timer(_KILL_GRACE_S, self._kill_driver).start()

    def abandon(self) -> None:
        self._kill_driver()
        if (scratch := self._scratch) is not None:
            shutil.rmtree(scratch, ignore_errors=True)

    def _kill_driver(self) -> None:
        if (driver := self._driver) is not None:
            driver.kill()

    def recruit(self) -> int:
        """Has enough other nodes stand by, and returns how many do."""
        others = [it for it in self._cluster.hosts() if it.node != self._node and self.job.is_shared]
        others.sort(
            key=lambda it: (it.is_draining, it.machine == os.uname().nodename, it.node not in self._standbys)
        )
        request: agents.Request = (
            "stand_by",
            {"address": self.submission.run.storage.address, "id": self.job.id},
        )
        self._standbys = [
            *self._cluster.ask_all([it.node for it in others[:_STANDBYS]], request, int(LEASE_S))
        ]
        return len(self._standbys)

    def _keep_standbys(self) -> None:
        while not self.is_done:
            if is_running := self.launch is not None:
                with contextlib.suppress(ClusterConnectionError):
                    self.recruit()
            time.sleep(_RECRUIT_EVERY_S if is_running else _TICK_S)

    def _supervise(self) -> None:
        try:
            while not self._despite_outages(self._take_a_turn):
                time.sleep(_TICK_S)
        except DamagedError as error:
            warn(f"Job {self.job.id} cannot be supervised: {error}.")
        finally:
            self.is_done = True

    def _despite_outages(self, step: Callable[[], T]) -> T:
        has_warned = False
        while True:
            try:
                return step()
            except OSError as error:
                if not has_warned:
                    warn(f"The supervisor of job {self.job.id} will try again: {error}")
                has_warned = True
                time.sleep(_TICK_S)

    def _take_a_turn(self) -> bool:
        """Returns whether the job has ended."""
        last = self._launches.last_claim()
        if last and (last.is_end or self._launches.live_driver(last) or self._is_vouched_for(last)):
            return last.is_end
        self.submission.job()  # It raises if the folder is not mounted, or has been pruned.
        if last and last.number > self.job.restarts and self._killed is None:
            return self.submission.end(
                last, Outcome(1, "was lost with its machine, and has no restarts left")
            )
        if self._killed is not None:
            return self.submission.end(last, self._killed)
        if self._launches.make(claim := Claim.after(last)._replace(manifest={"node": str(self._node)})):
            self.launch = claim
            try:
                if self._run(claim):
                    return True
            finally:
                self.abandon()
                self.launch = self._driver = None
            time.sleep(_OTHERS_FIRST_S if self._standbys else 0)
        return False

    def _is_vouched_for(self, launch: Claim) -> bool:
        """A lease also runs out while the storage is full, and that is no reason to stop the script."""
        with contextlib.suppress(AgentError, ClusterConnectionError):
            request: agents.Request = "is_running", {"id": self.job.id, "folder": launch.folder}
            return bool(self._cluster.ask(int(launch.manifest["node"]), request, patience_s=agents.QUICK_S))
        return False

    def _run(self, launch: Claim) -> bool:
        """Returns whether the job has ended."""
        output = Output(functools.partial(self.submission.write_output, launch))
        output.say(f"Launch {launch.number} of job {self.job.id} starts on {os.uname().nodename}.")
        try:
            self._scratch = tempfile.mkdtemp(prefix="tenure-launch-")
            copy = folders.Copy(self.submission.folder(), Path(self._scratch, "folder").resolve())
            self._driver = driver = Driver(self.job.argv, copy.path, self._environment(), output)
        except Exception as error:  # Such as a full disk, which the next machine may not have.
            return self._conclude(launch, output, Outcome(1, f"could not be started: {error}"), may_pass=True)
        while (status := driver.status(within_s=_TICK_S)) is None:
            with contextlib.suppress(OSError, DamagedError):
                if self._launches.is_superseded(launch):
                    return False
                self._launches.renew(launch, 0)
                output.save()
        files = self.submission.storage.under(f"files/{launch.number}")
        if count := self._despite_outages(lambda: self.submission.job() and copy.save_changes(files)):
            output.say(f"The files that the script wrote in its folder ({count}) are in {files.address}.")
        note = driver.note()
        runs = note.runs or [self.submission.run.storage.address]  # `os._exit` leaves no note.
        for address in runs if status == 0 else ():
            self._despite_outages(functools.partial(_close, Run(open_address(address))))
        if note.was_killed and self._killed is None:
            self._killed = Outcome(128 + signal.SIGKILL, "was killed")
        if note.may_pass and launch.number <= self.job.restarts:
            time.sleep(LEASE_S)  # Or a short outage would use up every restart.
        return self._conclude(launch, output, _outcome_of(status), status < 0 or note.may_pass)

    def _conclude(self, launch: Claim, output: Output, outcome: Outcome, may_pass: bool) -> bool:
        if self._killed is not None and outcome.status:
            outcome, may_pass = self._killed, False
        is_last = not may_pass or launch.number > self.job.restarts
        if may_pass and is_last:
            outcome = outcome._replace(reason=f"{outcome.reason}, and has no restarts left")
        output.say(f"Job {self.job.id} {outcome.reason}." + ("" if is_last else " It will be started again."))

        def record() -> bool:
            if self._launches.is_superseded(launch):
                return False
            output.save()
            has_ended = is_last and self.submission.end(launch, outcome)
            self._launches.renew(launch, 0, is_released=True)
            return has_ended

        return self._despite_outages(record)

    def _environment(self) -> dict[str, str]:
        run = self.submission.run.storage.address if self.job.is_shared else ""
        own = {"TENURE_RUN": run, "TENURE_SUBMISSION": self.job.id, "TENURE_JOB_NAME": self.job.name}
        # Each launch must walk its sets in the same order, or it would give their names to other items.
        return self.job.environment | own | {"PYTHONHASHSEED": "0"}


def _close(run: Run) -> None:
    with contextlib.suppress(DamagedError):
        if (last := run.last_claim()) and not run.live_driver(last) and (last.is_end or run.close(last)):
            run.delete_values(before=last.number + 1)


def _outcome_of(status: int) -> Outcome:
    if status < 0:
        return Outcome(128 - status, f"lost its driver to signal {-status} ({signal.strsignal(-status)})")
    return Outcome(status, f"failed with status {status}" if status else "succeeded")
