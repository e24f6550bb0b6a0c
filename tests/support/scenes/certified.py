"""A cluster whose heads, nodes and people have certificates, set up as docs/identity.md says."""

import contextlib
import os
import subprocess
import tempfile
import textwrap
from collections.abc import Iterator
from pathlib import Path

from cluster import Machine, program

from support.clusters import free_port, kill_groups, own_loopback
from support.firms import PRELUDE
from support.processes import Program, command
from support.trace import eventually

ACCOUNTS = """
[accounts.default]
[accounts.production]
users = ["riskbatch"]
"""
POLICY = 'admins = ["olga"]\n' + ACCOUNTS

# It makes new connections all the time, since `nodes` calls the head, and stops when the gate opens.
STEADY = """
@tenure.remote(max_retries=0)
def step(number):
    note(f"step{number}")
    return len(tenure.nodes()), bytes(200_000)

number = 0
while not os.path.exists(FOLDER + "/end.open"):
    assert all(count for count, _ in tenure.get([step.remote(number), step.remote(number + 1)]))
    note("round")
    number += 2
"""


def steady(trace) -> str:
    return STEADY.replace("FOLDER", repr(str(trace.folder)))


def goes_on(trace) -> None:
    before = trace.count("round")
    eventually(lambda: trace.count("round") >= before + 2, "the job to go on")


def ends_with_no_repeat(job, trace) -> None:
    goes_on(trace)
    trace.open("end")
    job.succeed()
    assert {len(it.read_text().splitlines()) for it in trace.folder.glob("step*.notes")} == {1}


def must(*arguments: object, **environment: str) -> str:
    done = command(*map(str, arguments), **environment)
    assert done.returncode == 0, done.stderr
    return done.stdout


def wait_for_line(machine: Machine, text: str, count: int = 1) -> None:
    eventually(lambda: machine.check_running() or machine.log.read_text().count(text) >= count, repr(text))


class Certified:
    def __init__(self, folder: Path, script, trace):
        self.folder, self._script, self._trace = folder, script, trace
        self.authority, self.policy = folder / "authority.pem", folder / "policy.toml"
        self.address = f"{own_loopback()}:{free_port()}"
        self.machines: list[Machine] = []
        self.files: dict[str, Path] = {}
        self._nameless = contextlib.ExitStack()
        self.issuer, certificate = self.new_authority("issuer")
        self.authority.write_text(certificate)
        self.policy.write_text(POLICY)

    def new_authority(self, name: str, cluster: str = "risk") -> tuple[Path, str]:
        return self.folder / f"{name}.pem", must("cert", "authority", cluster, self.folder / f"{name}.pem")

    def issue(self, holder: str, *flags: str) -> str:
        """Returns its serial number, as the policy would name it."""
        if holder not in self.files:
            self.files[holder] = self.folder / f"{holder.replace('/', '-')}.pem"
            if holder.startswith("node/"):  # A node refuses a file that its own user can open by name.
                file = self._nameless.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
                self.files[holder] = Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")
        return must("cert", "issue", holder, self.files[holder], f"--issuer={self.issuer}", *flags).split(
            ", "
        )[1]

    def variables(self, holder: str) -> dict[str, str]:
        holder = holder if "/" in holder else f"user/{holder}"
        if holder not in self.files:
            self.issue(holder)
        paths = {"TENURE_IDENTITY": self.files[holder], "TENURE_AUTHORITY": self.authority}
        return {name: str(path) for name, path in paths.items()} | {"TENURE_ADDRESS": self.address}

    def start(self, holder: str, *arguments: str, prefix: tuple[str, ...] = ()) -> Machine:
        variables = self.variables(holder)
        settings = [f"{name}={value}" for name, value in (variables | {"TENURE_IDENTITY": "-"}).items()]
        redirect = ["sh", "-c", 'exec "$@" <"$0"', variables["TENURE_IDENTITY"]]
        argv = ["env", "-u", "TENURE_TOKEN", *settings, *redirect, *prefix, program("tenure"), *arguments]
        role, name = holder.split("/")
        self.machines.append(machine := Machine(name, argv, self.folder / name))
        wait_for_line(machine, "the head is listening" if role == "head" else "joined the cluster")
        return machine

    def start_head(self, *flags: str) -> Machine:
        host, port = self.address.split(":")
        flags = f"--host={host}", f"--port={port}", f"--policy={self.policy}", *flags
        self.head = self.start("head/h", "head", f"--history={self.folder}/history", *flags)
        return self.head

    def add_node(self, name: str = "n", cpus: int = 2, prefix: tuple[str, ...] = ()) -> Machine:
        flags = f"--cpus={cpus}", "--store-memory=256MiB", f"--host={own_loopback()}"
        return self.start(f"node/{name}", "node", *flags, prefix=prefix)

    def rewrite(self, policy: str, answer: str = "a new policy is in force") -> None:
        before = self.head.log.read_text().count(answer)
        self.policy.write_text(policy)
        wait_for_line(self.head, answer, before + 1)

    def revoke(self, *names: str) -> None:
        self.rewrite(f"revoked = {list(names)}\n{POLICY}")

    def run(self, holder: str, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
        return command(*arguments, **self.variables(holder) | environment)

    def say(self, holder: str, *arguments: object) -> str:
        return must(*arguments, **self.variables(holder))

    def source(self, body: str, **options: object) -> str:
        """With `note`, `hold` and `held`, as for a `Firm`."""
        return PRELUDE.format(
            folder=self._trace.folder, address=self.address, options=options
        ) + textwrap.dedent(body)

    def job(self, holder: str, body: str, environment: dict[str, str] | None = None, **options) -> Program:
        return self._script(self.source(body, **options), **self.variables(holder) | (environment or {}))

    def submit(self, holder: str, name: str, body: str, **options: object) -> str:
        (self.folder / name).mkdir()
        (path := self.folder / name / "main.py").write_text(self.source(body, **options))
        return self.say(holder, "submit", f"--name={name}", path).strip()


@contextlib.contextmanager
def certified(folder: Path, script, trace) -> Iterator[Certified]:
    folder.mkdir()
    cluster = Certified(folder, script, trace)
    try:
        yield cluster
    finally:
        kill_groups(cluster.machines)
        cluster._nameless.close()
        for machine in cluster.machines:
            print(f"--- {machine.name}\n{machine.log.read_text()[-4000:]}")
