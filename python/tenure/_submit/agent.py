"""The process that a node starts for `tenure submit`. It ends with its input, and its scripts end with it.

Each line of its input is a number, a caller and a request. It answers with that number, and `{"Ok": VALUE}`
or `{"Err": WHY}`. Users may have no access to the cluster's storage, so it reads and writes that for them.
"""

import base64
import contextlib
import json
import os
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from tenure._native import checksum, is_revoked, make_private_folder
from tenure._resume import mounts
from tenure._storage import absolute
from tenure._submit import callers, to_node
from tenure._submit.agents import Agents, Found
from tenure._submit.submission import Job, Outcome, Position, Submission, killed_by
from tenure._submit.supervisor import Supervisor

_LONGEST_READ_S, _POLL_S = 10.0, 0.25
_REVOCATION_POLL_S = 1.0
_LAST_WRITES_S = _JUST_ENDED_S = 60.0
_START_OF_AN_ID = re.compile("[0-9a-f]{4,16}")


class Agent:
    def __init__(self, node: int, scratch: Path) -> None:
        """`scratch` is a path that no other user can take. The node removes it."""
        self._node, self._cluster, self._lock = node, Agents(os.environ["TENURE_ADDRESS"]), threading.Lock()
        self._uploads: dict[str, bytearray] = {}
        self._supervisors: dict[tuple[str, str], Supervisor] = {}
        self._scratch = scratch
        self._latest: dict[str, Found] = {}

    def upload(self, id: str, piece: str) -> None:
        self._uploads.setdefault(id, bytearray()).extend(base64.b64decode(piece))

    def store(self, address: str | None, id: str, data_checksum: str, user: str | None = None) -> str:
        """Saves the submission, and returns its address. Nothing runs yet, so another node may be tried."""
        if checksum(data := bytes(self._uploads.pop(id, b""))) != data_checksum:
            raise ValueError("the script's folder did not arrive whole")
        fields, _, folder = data.partition(b"\n")
        job = Job._make(json.loads(fields))
        job.require_user(user)
        if not address:
            os.close(make_private_folder(address := str(self._scratch)))
        submission = Submission(address, job.id)
        mounts.check(submission.run.storage.address)
        submission.create(job, folder)
        return submission.run.storage.address

    def check(self, address: str, id: str) -> None:
        """Raises unless this node can read the submission."""
        Submission(address, id).job()

    def stand_by(self, address: str, id: str, user: str | None = None) -> None:
        submission, known = Submission(address, id), self._supervisors.get(key := _key(address, id))
        if known is None or (known.is_done and known.is_outdated_by(submission)):
            supervisor = Supervisor(self._cluster, self._node, submission, submission.job(), self._scratch)
            supervisor.job.require_user(user)
            mounts.remember(submission.run.storage.address)
            with self._lock:
                if self._supervisors.get(key) is known:
                    self._supervisors[key] = supervisor
                    supervisor.start()

    def start(self, address: str, id: str, user: str | None = None) -> int:
        """Returns how many other nodes stand by."""
        self.stand_by(address, id, user)
        supervisor, deadline = self._supervisors[_key(address, id)], time.monotonic() + _LONGEST_READ_S
        # This node was chosen for the first launch, so it claims that before the others hear of the job.
        while not (supervisor.launch or supervisor.is_done) and time.monotonic() < deadline:
            time.sleep(0.01)
        return supervisor.recruit()

    def is_running(self, id: str, folder: str) -> bool:
        return any((launch := it.launch) and launch.claim.folder == folder for it in self._of(id))

    def launch_number(self, address: str, id: str) -> int:
        """That of the launch which this node is running, or 0."""
        supervisor = self._supervisors.get(_key(address, id))
        return launch.claim.number if supervisor and (launch := supervisor.launch) else 0

    def _of(self, id: str, run: str | None = None) -> list[Supervisor]:
        return [it for it in self._in(run) if it.job.id == id]

    def _in(self, run: str | None) -> list[Supervisor]:
        """With no run, those of every run."""
        known = self._supervisors.copy().items()
        return [it for key, it in known if run is None or key == _key(absolute(run), it.job.id)]

    def announce(self, fields: list[object]) -> None:
        """Every agent hears of each job, so that its name leads to no earlier one if its own nodes die."""
        found = Found._make(fields)
        with self._lock:
            self._latest[found.name] = max(found, self._latest.get(found.name, found))

    def find(self, job: str) -> list[Found]:
        """A job that had ended before this agent heard of it may not be the latest of its name."""
        return [it for it in list(self._latest.values()) if _is_called(job, it.id, it.name)] + [
            Found(
                it.job.time, id, it.job.name, it.submission.run.storage.address, it.job.is_shared, self._node
            )
            for (id, _), it in list(self._supervisors.items())
            if _is_called(job, id, it.job.name if it.has_seen_it_run else None)
        ]

    def running(self, run: str | None) -> dict[str, str | None]:
        """Jobs' names by their ids. One that has just ended has `None`, since standbys learn that late."""
        return {
            it.job.id: None if it.outcome else it.job.name
            for it in sorted(self._in(run), key=lambda it: not it.outcome)
            if (
                time.monotonic() - it.ended_at < _JUST_ENDED_S
                if it.outcome
                else not it.is_done and not it.is_missing
            )
        }

    def kill(self, id: str, run: str | None, by: str, user: str | None = None) -> bool:
        unfinished = [it for it in self._of(id, run) if not it.outcome] or self._of(id, run)[-1:]
        for supervisor in unfinished:
            supervisor.job.require_user(user)
        return max(it.kill(by) for it in unfinished)

    def kill_owner_of(self, driver: str, by: str) -> None:
        """The node calls it when the policy has killed a job. A driver's id starts with its submission's."""
        for supervisor in list(self._supervisors.values()):
            if driver.startswith(supervisor.job.id) and not supervisor.outcome:
                supervisor.kill(by)

    def kill_stored(self, address: str, id: str, by: str, user: str | None = None) -> bool:
        """For a job that no agent knows of, which `tenure wait` would otherwise take up."""
        submission = Submission(address, id)
        submission.job().require_user(user)
        return not Outcome.of(submission.launches.last_claim()) and submission.end_now(killed_by(by)).is_kill

    def read(self, address: str, id: str, position: Position | None, user: str | None = None) -> object:
        """As `Submission.read`, but it waits some seconds for news, and until the last launch is over."""
        submission, deadline = Submission(address, id), time.monotonic() + _LONGEST_READ_S
        is_watched = _key(address, id) in self._supervisors
        first_lease = None if is_watched else submission.last_lease()
        while True:
            supervisor = self._supervisors.get(_key(address, id))
            is_done = supervisor is not None and supervisor.is_done
            if supervisor and is_done and supervisor.outcome and position is None:
                return "", None, supervisor.outcome
            if supervisor and is_done and supervisor.outcome and "job" not in submission.storage.names():
                notice = (
                    f"tenure: The output of job {id} is no longer at {address}. It may have been pruned.\n"
                )
                return base64.b64encode(os.fsencode(notice)).decode(), position, supervisor.outcome
            job = submission.job()
            output, position, outcome = submission.read(position)
            if outcome and not is_done and user in (None, job.user):
                self.stand_by(address, id, user)
                is_watched, outcome = True, None
            is_late = time.monotonic() > deadline
            if is_late and not (output or is_watched) and submission.last_lease() == first_lease:
                raise RuntimeError("no node is running it; `tenure wait` would have one take it up")
            if output or outcome or is_late:
                return base64.b64encode(output).decode(), position, outcome
            time.sleep(_POLL_S)

    def kill_revoked_users_jobs(self) -> None:
        """For ever. The head kills their drivers, but a script may go on without one."""
        while True:
            time.sleep(_REVOCATION_POLL_S)
            for supervisor in list(self._supervisors.values()):
                with contextlib.suppress(OSError):  # The kill is recorded once the storage is back.
                    if (
                        supervisor.launch
                        and not supervisor.outcome
                        and is_revoked(user := supervisor.job.user)
                    ):
                        supervisor.kill(f"the cluster's policy, which has revoked the certificate of {user}")

    def abandon(self) -> None:
        busy = [it for it in list(self._supervisors.values()) if not it.is_done]
        threads = ThreadPoolExecutor(len(busy) + 1)
        wait([threads.submit(it.abandon) for it in busy], _LAST_WRITES_S)


def _key(address: str, id: str) -> tuple[str, str]:
    """A copy of a run has jobs with the original's ids, which may end otherwise."""
    return id, address if "://" in address else os.path.realpath(address)


def _is_called(text: str, id: str, name: str | None) -> bool:
    """The id of each of a job's drivers starts with the job's own."""
    return name == text or bool(_START_OF_AN_ID.fullmatch(text) and id.startswith(text[: len(id)]))


def main() -> None:
    # A service manager signals every process of a node, which then drains. Its scripts run until it stops.
    signal.signal(signal.SIGTERM, lambda *_: None)
    agent = Agent(int(sys.argv[1], 16), Path(sys.argv[2]))

    def answer(number: str, caller: str, request: str) -> None:
        try:
            name, arguments = json.loads(request)
            reply = json.dumps({"Ok": getattr(agent, name)(**callers.vet(caller, name, arguments))})
        except callers.NotAllowedError as error:
            reply = json.dumps({"Err": str(error)})
        except Exception as error:
            reply = json.dumps({"Err": f"on {os.uname().nodename}, {error}"})
        to_node.write(number, reply)

    if os.environ.get("TENURE_IDENTITY"):
        threading.Thread(target=agent.kill_revoked_users_jobs, daemon=True).start()
    for line in sys.stdin.buffer:
        threading.Thread(target=answer, args=line.decode().split(" ", 2), daemon=True).start()
    agent.abandon()
    os._exit(0)  # A supervisor may be stuck in a call to the storage.


if __name__ == "__main__":
    main()
