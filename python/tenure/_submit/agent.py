"""The process that a node starts for `tenure submit`. It ends with its input, and its scripts end with it.

Each line of its input is a number and a request. It answers with that number, and `{"Ok": VALUE}` or
`{"Err": WHY}`. Users may have no access to the cluster's storage, so it reads and writes that for them.
"""

import base64
import json
import os
import signal
import sys
import tempfile
import threading
import time

from tenure._native import checksum
from tenure._submit.agents import Agents
from tenure._submit.submission import Job, Position, Submission
from tenure._submit.supervisor import Supervisor

_LONGEST_READ_S, _POLL_S = 10.0, 0.25
_FEWEST_DIGITS = 4


class Agent:
    def __init__(self, node: int) -> None:
        self._node, self._cluster, self._lock = node, Agents(os.environ["TENURE_ADDRESS"]), threading.Lock()
        self._uploads: dict[str, bytearray] = {}
        self._supervisors: dict[str, Supervisor] = {}

    def upload(self, id: str, piece: str) -> None:
        self._uploads.setdefault(id, bytearray()).extend(base64.b64decode(piece))

    def store(self, address: str | None, fields: list[object], folder_checksum: str) -> str:
        """Saves the submission, and returns its address. Nothing runs yet, so another node may be tried."""
        job = Job._make(fields)
        if checksum(folder := bytes(self._uploads.pop(job.id, b""))) != folder_checksum:
            raise ValueError("the script's folder did not arrive whole")
        submission = Submission(address or tempfile.mkdtemp(prefix="tenure-submission-"), job.id)
        submission.create(job, folder)
        return submission.run.storage.address

    def check(self, address: str, id: str) -> None:
        """Raises unless this node can read the submission."""
        Submission(address, id).job()

    def stand_by(self, address: str, id: str) -> None:
        if id not in self._supervisors:
            job = (submission := Submission(address, id)).job()
            with self._lock:
                if id not in self._supervisors:
                    self._supervisors[id] = Supervisor(self._cluster, self._node, submission, job)
                    self._supervisors[id].start()

    def start(self, address: str, id: str) -> int:
        """Returns how many other nodes stand by."""
        self.stand_by(address, id)
        supervisor, deadline = self._supervisors[id], time.monotonic() + _LONGEST_READ_S
        # This node was chosen for the first launch, so it claims that before the others hear of the job.
        while not (supervisor.launch or supervisor.is_done) and time.monotonic() < deadline:
            time.sleep(0.01)
        return supervisor.recruit()

    def is_running(self, id: str, folder: str) -> bool:
        launch = id in self._supervisors and self._supervisors[id].launch
        return bool(launch and launch.folder == folder)

    def find(self, job: str) -> list[tuple[float, str, str, bool]]:
        return [
            (it.job.time, it.job.id, it.submission.run.storage.address, it.job.is_shared)
            for it in self._called(job)
        ]

    def kill(self, job: str, by: str) -> bool:
        running = [it for it in self._called(job) if not it.is_done]
        for supervisor in running:
            supervisor.kill(by)
        return bool(running)

    def read(self, address: str, id: str, position: Position | None) -> object:
        """As `Submission.read`, but it waits some seconds for news."""
        (submission := Submission(address, id)).job()
        deadline = time.monotonic() + _LONGEST_READ_S
        while True:
            output, position, outcome = submission.read(position)
            if output or outcome or time.monotonic() > deadline:
                return base64.b64encode(output).decode(), position, outcome
            time.sleep(_POLL_S)

    def abandon(self) -> None:
        for supervisor in list(self._supervisors.values()):
            supervisor.abandon()

    def _called(self, text: str) -> list[Supervisor]:
        """The id of each of a job's drivers starts with the job's own."""
        return [
            it
            for id, it in list(self._supervisors.items())
            if it.job.name == text or (len(text) >= _FEWEST_DIGITS and id.startswith(text[: len(id)]))
        ]


def main() -> None:
    # A service manager signals every process of a node, which then drains. Its scripts run until it stops.
    signal.signal(signal.SIGTERM, lambda *_: None)
    agent, writing = Agent(int(sys.argv[1], 16)), threading.Lock()

    def answer(number: str, request: str) -> None:
        try:
            name, arguments = json.loads(request)
            reply = json.dumps({"Ok": getattr(agent, name)(**arguments)})
        except Exception as error:
            reply = json.dumps({"Err": f"on {os.uname().nodename}, {error}"})
        with writing:
            print(number, reply, flush=True)

    for line in sys.stdin.buffer:
        threading.Thread(target=answer, args=line.decode().split(" ", 1), daemon=True).start()
    agent.abandon()
    os._exit(0)  # A supervisor may be stuck in a call to the storage.


if __name__ == "__main__":
    main()
