"""`tenure submit`, `tenure wait` and `tenure logs -f`. It is given the command and its options as JSON."""

import base64
import contextlib
import getpass
import json
import os
import re
import shlex
import signal
import sys
import time
from os.path import realpath
from typing import NamedTuple

from tenure._native import certified_name, checksum
from tenure._storage import absolute
from tenure._submit import agents, folders
from tenure._submit.agents import AgentError, Agents, Found, Request, SilenceError
from tenure._submit.submission import Job, Outcome, Position
from tenure.exceptions import ClusterConnectionError

_PIECE_BYTES = 45_000
"""In Base64 it fits the largest inquiry that a node accepts."""
_NODES_TRIED = 3
_OUTAGE_S = 300.0
_REJOIN_S = 15.0
_SILENCE_S = 60.0
_CONTROLS = re.compile(rb"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f]|\xc2[\x80-\x9f]")


class _UnheardError(SilenceError):
    """A node that is silent may have the job."""


class Commands(NamedTuple):
    cluster: Agents
    runs: str | None
    """Where runs go by default, if the head keeps a history."""

    def submit(self, name: str | None, restarts: int, run: str | None, script: list[str]) -> int:
        id, file = os.urandom(5).hex(), os.path.basename(os.path.realpath(script[0]))
        address = absolute(run) if run is not None else self.runs and f"{self.runs}/{id}"
        job = Job(
            id,
            name or _default_name() or file,
            time.time(),
            [file, *script[1:]],
            _identity(),
            restarts,
            bool(address),
        )
        node, stored_at = self._store(job, address, folders.pack(script[0], address))
        try:
            standbys = self.cluster.ask(node, ("start", {"address": stored_at, "id": id}))
        except (AgentError, ClusterConnectionError) as error:
            raise AgentError(
                f"{error}; job {id} may have started, so kill it before you submit again"
            ) from None
        finally:
            found = Found(job.time, id, job.name, stored_at, job.is_shared, node)
            with contextlib.suppress(ClusterConnectionError):
                self.cluster.ask_all(None, ("announce", {"fields": found}), agents.QUICK_S)
        print(id)
        if address is None:
            _tell(
                f"Job {id} cannot resume, and will be lost if its machine dies. Give it --run, or start the "
                "head with --history."
            )
        elif not standbys:
            _tell(f"No other node can read {address} yet, so none stands by to start job {id} again.")
        return 0

    def wait(self, job: str, run: str | None) -> int:
        outcome = self._await_outcome(found := self._find(job, run), position=None)
        has_own_run = found.is_shared and found.address != f"{self.runs}/{found.id}"
        logs = shlex.join(["tenure", "logs", "-f", found.id, *["--run", found.address] * has_own_run])
        _tell(f"Job {found.id} {outcome.reason}." + f" See `{logs}`." * bool(outcome.status))
        return outcome.status

    def follow(self, job: str, run: str | None) -> int:
        with contextlib.suppress(
            BrokenPipeError
        ):  # Whoever reads the output, such as `head`, has had enough.
            self._await_outcome(self._find(job, run), position=(1, 0))
        return 0

    def _hosts(self) -> list[int]:
        if not (hosts := self.cluster.hosts()):
            raise SilenceError("the cluster has no node that could run a script")
        return [it.node for it in hosts[:_NODES_TRIED]]

    def _store(self, job: Job, address: str | None, folder: bytes) -> tuple[int, str]:
        data = json.dumps(job).encode() + b"\n" + folder
        pieces = (data[at : at + _PIECE_BYTES] for at in range(0, len(data), _PIECE_BYTES))
        requests: list[Request] = [
            ("upload", {"id": job.id, "piece": base64.b64encode(it).decode()}) for it in pieces
        ]
        requests.append(("store", {"address": address, "id": job.id, "data_checksum": checksum(data)}))
        *others, last = self._hosts()
        for node in others:
            with contextlib.suppress(AgentError):
                return node, self.cluster.ask(node, *requests)
        return last, self.cluster.ask(last, *requests)

    def _find(self, job: str, run: str | None) -> Found:
        """The head may be restarting, and then its nodes take a moment to come back."""
        began = time.monotonic()
        while True:
            try:
                return self._find_now(job, run)
            except (SilenceError, ClusterConnectionError) as error:
                if time.monotonic() - began > (_SILENCE_S if isinstance(error, _UnheardError) else _REJOIN_S):
                    raise
                time.sleep(1)

    def _find_now(self, job: str, run: str | None) -> Found:
        known, silent = self.cluster.ask_all(None, ("find", {"job": job}), agents.QUICK_S)
        found = [Found._make(it) for each in known.values() for it in each]
        found = [it for it in found if run is None or realpath(it.address) == realpath(absolute(run))]
        if named := [it for it in found if it.name == job]:
            found = [it for it in named if it.id == max(named).id]
        if len(ids := sorted({it.id for it in found})) > 1:
            raise AgentError(f"several jobs have an id that starts with {job!r}: {', '.join(ids)}")
        if len({realpath(it.address) for it in found}) > 1:
            found = self._only_run(found, list(known))
        if found:
            return max(found, key=lambda it: it.node in known)
        if address := (absolute(run) if run is not None else self.runs and f"{self.runs}/{job}"):
            for node in self._hosts():
                with contextlib.suppress(AgentError):
                    self.cluster.ask(node, ("check", {"address": address, "id": job}))
                    return Found(0, job, job, address, True, node)
        why = f"no node knows of a submitted job {job!r}; give its whole id, and its --run if it had one"
        if silent and not address:
            raise _UnheardError(
                f"node {silent[0]:016x} is silent, and may be running the job. Otherwise {why}"
            )
        raise AgentError(why)

    def _only_run(self, found: list[Found], nodes: list[int]) -> list[Found]:
        """Agents also remember the copies of a run, such as a backup that was checked and then deleted."""
        stored = {}
        for address in sorted({it.address for it in found}):
            request: Request = "check", {"address": address, "id": found[0].id}
            if self.cluster.ask_all(nodes, request, agents.SLOW_S).by_node:
                stored[realpath(address)] = address
        if len(stored) != 1:
            addresses = " and ".join(stored.values() or sorted({it.address for it in found}))
            raise AgentError(f"job {found[0].id} has had runs at {addresses}; say which with --run")
        return [it for it in found if realpath(it.address) in stored]

    def _await_outcome(self, found: Found, position: Position | None) -> Outcome:
        """With a position, it prints the output from there on. It outlasts the death of nodes and heads."""
        node, last_answer = found.node, time.monotonic()
        place: dict[str, object] = {"address": found.address, "id": found.id}
        # If all its supervisors have died together, nothing else would start the job again.
        first: list[Request] = [("stand_by", place)] if position is None else []
        while True:
            try:
                output, position, outcome = self.cluster.ask(
                    node, *first, ("read", place | {"position": position})
                )
            except (AgentError, ClusterConnectionError) as error:
                if time.monotonic() - last_answer > _OUTAGE_S:
                    raise AgentError(
                        f"nothing has been heard of job {found.id} for 5 minutes: {error}"
                    ) from None
                time.sleep(1)
                node = self._next_node(found) or node
                continue
            last_answer = time.monotonic()
            with open(sys.stdout.fileno(), "wb", closefd=False) as stdout:
                text = base64.b64decode(output)
                stdout.write(_CONTROLS.sub(b" ", text) if stdout.isatty() else text)
            if outcome is not None:
                return Outcome(*outcome)

    def _next_node(self, found: Found) -> int | None:
        with contextlib.suppress(ClusterConnectionError):
            if found.is_shared:
                return next((it.node for it in self.cluster.hosts()), None)
            if self.cluster.has_gone(found.node):
                raise AgentError(f"job {found.id} was lost with its machine, since it had no run")
        return None


def _default_name() -> str | None:
    """A job that submits another does not pass its own name on."""
    name = os.environ.get("TENURE_JOB_NAME")
    return None if name == os.environ.get("TENURE_SUBMISSION_NAME") else name


def _identity() -> dict[str, str]:
    """The job is its submitter's, whichever user runs the node."""
    user = f"uid {os.getuid()}"
    with contextlib.suppress(KeyError, OSError):
        user = getpass.getuser()
    return {"TENURE_USER": certified_name() or user} | {
        it: os.environ[it] for it in ("TENURE_USER", "TENURE_ACCOUNT") if os.environ.get(it)
    }


def _tell(text: str) -> None:
    print(text, file=sys.stderr)


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Python's handler would wait for the request in progress.
    command, heads, runs, options = json.loads(sys.argv[1])
    try:
        sys.exit(getattr(Commands(Agents(heads), runs), command)(**options))
    except (AgentError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
