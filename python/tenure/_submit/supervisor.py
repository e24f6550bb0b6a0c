"""One node's part in one submission: it stands by, and launches the script whenever no other node runs it."""

import contextlib
import os
import threading
import time
from pathlib import Path

from tenure._native import certified_name, checksum
from tenure._resume.documents import DamagedError
from tenure._resume.notices import warn
from tenure._resume.run import LEASE_S, LINGERING_S, Claim
from tenure._submit import agents
from tenure._submit.agents import AgentError, Agents
from tenure._submit.launch import Launch
from tenure._submit.outages import TICK_S, despite_outages
from tenure._submit.submission import Job, Outcome, Submission, killed_by
from tenure.exceptions import ClusterConnectionError

_STANDBYS = 4
"""If 30% of a fleet goes at once, one job in 400 loses all of these together with its driver's machine."""
_POLL_S = 0.05
_ANSWER_S = 3
_RECRUIT_EVERY_S = 5.0
_OTHERS_FIRST_S = 3.0
"""After a launch has died here, the standbys have this long to take the next."""
_LASTING_FIRST_S = 10.0
"""A spot node leaves a launch to a standby that lasts for this long."""


class Supervisor:
    def __init__(self, cluster: Agents, node: int, submission: Submission, job: Job, scratch: Path) -> None:
        self.submission, self.job = submission, job
        self.launch: Launch | None = None
        """The one that it is running."""
        self.has_seen_it_run = False
        self.outcome: Outcome | None = None
        self.ended_at = 0.0
        self.is_missing = False
        """Its files have been pruned, or their folder is not mounted."""
        self.is_done = False
        """The job has an outcome, its last launch is over, and the runs of a success are closed."""
        self._cluster, self._node, self._launches, self._scratch = cluster, node, submission.launches, scratch
        self._address = submission.run.storage.address
        self._standbys: list[int] = []
        self._recruited = set[int]()
        """All that have been standbys. One that was out of reach for a while still stands by."""
        self._is_abandoned = False
        self._passed_over = 0, 0.0
        """The launch whose successor it has last left to others, and since when."""
        self._killed: Outcome | None = None

    def start(self) -> None:
        for work in self._supervise, self._keep_standbys:
            threading.Thread(target=work, daemon=True).start()

    def kill(self, by: str) -> bool:
        """False if the job has another outcome. If the storage fails, it raises, and records this later."""
        self._killed = killed = killed_by(by)
        if (launch := self.launch) is not None:
            launch.kill(killed)
        self.ended_at, self.outcome = time.monotonic(), (outcome := self.submission.end_now(killed))
        return outcome.is_kill

    def is_outdated_by(self, submission: Submission) -> bool:
        """Whether the job has no outcome there, as when its run has been restored from a backup."""
        last = submission.launches.last_claim()
        return last is not None and not last.is_end

    def abandon(self) -> None:
        """The node is stopping. Another takes its place, and its launch saves what it can."""
        self._is_abandoned = True
        if (launch := self.launch) is not None:
            launch.abandon()
        if self.job.is_shared:
            with contextlib.suppress(ClusterConnectionError):
                self.recruit()
        while self.launch is not None and self.job.is_shared:
            time.sleep(_POLL_S)

    def recruit(self) -> int:
        """Has enough other nodes stand by, and returns how many do."""
        others = [it for it in self._cluster.hosts() if it.node != self._node and self.job.is_shared]
        # Nodes that leave all choose alike, or each restart of a fleet would multiply the standbys.
        others.sort(key=lambda it: checksum(f"{self.job.id} {it.node}".encode()))
        first_of_each = {it.machine: it for it in reversed(others)}
        others.sort(
            key=lambda it: (
                it.is_draining,
                it.is_spot,
                it.machine == os.uname().nodename,
                it.node not in self._standbys,
                it.runs_tasks,
                first_of_each[it.machine] != it,
            )
        )
        request: agents.Request = (
            "stand_by",
            {"address": self._address, "id": self.job.id, "user": self.job.user},
        )
        nodes = [it.node for it in others]
        first, rest = nodes[:_STANDBYS], nodes[_STANDBYS:]
        standbys, silent = self._cluster.ask_all(first, request, int(LEASE_S))
        if rest and (refusals := len(set(first).difference(standbys, silent))):
            check: agents.Request = "check", {"address": self._address, "id": self.job.id}
            readers = self._cluster.ask_all(rest, check, agents.QUICK_S).by_node
            spares = [it for it in rest if it in readers][:refusals]
            standbys |= self._cluster.ask_all(spares, request, int(LEASE_S)).by_node
        self._standbys = [*standbys]
        self._recruited = self._recruited.union(self._standbys)
        return len(self._standbys)

    def _keep_standbys(self) -> None:
        while not self.is_done:
            if is_running := self.launch is not None:
                with contextlib.suppress(ClusterConnectionError):
                    self.recruit()
            time.sleep(_RECRUIT_EVERY_S if is_running else TICK_S)

    def _supervise(self) -> None:
        try:
            while not despite_outages(self.job.id, self._take_a_turn):
                time.sleep(TICK_S)
        except DamagedError as error:
            warn(f"Job {self.job.id} cannot be supervised: {error}.")
        finally:
            self.is_done = True

    def _take_a_turn(self) -> bool:
        """Returns whether it is done."""
        last = self._launches.last_claim()
        if last and (outcome := Outcome.of(last)):
            self.ended_at, self.outcome = time.monotonic(), outcome
            return self._settle(last, outcome)
        self.is_missing = last is None and "job" not in self.submission.storage.names()
        if self.is_missing:
            return self.outcome is not None and not self.outcome.runs
        self.has_seen_it_run, began = True, time.monotonic()
        if self._killed is not None:
            self.submission.end_now(self._killed)
        elif not (last and self._is_live(last)) and not self._is_abandoned:
            self.submission.job()  # It raises if the folder is not mounted, or has been pruned.
            certified_name()  # It raises while this node's certificate has expired, and a script would fail.
            not_before = began + LINGERING_S if last and self._launches.may_have_tasks(last) else began
            if last and last.number > self.job.restarts:
                self.submission.end(last, Outcome(1, "was lost with its machine, and has no restarts left"))
            elif last and self._leaves_it_to_others(last):
                return False
            elif self._launches.make(claim := Claim.after(last)._replace(manifest={"node": str(self._node)})):
                return self._run(claim, not_before)
        return False

    def _leaves_it_to_others(self, last: Claim) -> bool:
        """A launch on a node that is about to leave would use up a restart for nothing."""
        if self._passed_over[0] != last.number:
            self._passed_over = last.number, time.monotonic()
        with contextlib.suppress(ClusterConnectionError):
            hosts = {it.node: it for it in self._cluster.hosts()}
            if not self.job.is_shared or (own := hosts.get(self._node)) is None:
                return False
            lasting = {node for node, it in hosts.items() if not (it.is_spot or it.is_draining)}
            is_early = time.monotonic() < self._passed_over[1] + _LASTING_FIRST_S
            if own.is_draining or (own.is_spot and lasting and is_early):
                self.recruit()
                return own.is_draining or not lasting.isdisjoint(self._standbys)
        return False

    def _run(self, claim: Claim, not_before: float) -> bool:
        scratch = self._scratch / claim.folder
        self.launch = launch = Launch(self.submission, self.job, claim, scratch, self._latest_elsewhere)
        try:
            if self._killed is not None:
                launch.kill(self._killed)
            launch.run(not_before)
        finally:
            self.launch = None
        if outcome := self.submission.outcome_after(claim):
            self.ended_at, self.outcome = time.monotonic(), outcome
            return self._take_a_turn()
        time.sleep(_OTHERS_FIRST_S if self._standbys else 0)
        return False

    def _latest_elsewhere(self) -> int | None:
        """The latest launch that another node is running, or 0. `None` if a live standby has not said."""
        request: agents.Request = "launch_number", {"address": self._address, "id": self.job.id}
        with contextlib.suppress(ClusterConnectionError):
            alive = [it.node for it in self._cluster.hosts() if it.node in self._recruited]
            numbers = self._cluster.ask_all(alive, request, _ANSWER_S).by_node
            return max(numbers.values(), default=0) if len(numbers) == len(alive) else None
        return None

    def _settle(self, end: Claim, outcome: Outcome) -> bool:
        """The last launch may still be stopping its script, or have died before closing its runs."""
        if end.number > 1 and self._is_live(self._launches.claim(end.number - 1)):
            return False
        lease = self._launches.lease(self._launches.claim(end.number - 1)) if outcome.runs else None
        if not (lease and lease.is_released):
            outcome.close_runs()
        return True

    def _is_live(self, launch: Claim) -> bool:
        if self._launches.live_driver(launch):
            return True
        lease = self._launches.lease(launch)
        return not (lease and lease.is_released) and self._is_vouched_for(launch)

    def _is_vouched_for(self, launch: Claim) -> bool:
        """A lease also runs out while the storage is full, and that is no reason to stop the script.

        With no head it raises, since a launch goes on while all the standbys that the head knows can hear it.
        """
        with contextlib.suppress(AgentError):
            request: agents.Request = "is_running", {"id": self.job.id, "folder": launch.folder}
            return bool(self._cluster.ask(int(launch.manifest["node"]), request, patience_s=agents.QUICK_S))
        return False
