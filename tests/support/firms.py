"""A cluster with a policy, whose drivers are scripts of several accounts."""

import textwrap
from collections.abc import Callable
from dataclasses import dataclass

from support.clusters import Cluster
from support.processes import Program
from support.trace import Trace, eventually

POLICY = """
[accounts.urgent]
priority = 20
[accounts.production]
priority = 10
users = ["riskbatch"]
[accounts.research]
[accounts.interns]
max_cpus = 2
"""

# `note` and `hold` use the files of `Trace`.
PRELUDE = """
import os, subprocess, sys, threading, time
import tenure

def note(event, pid=None):
    with open(f"{folder}/{{event}}.notes", "a") as notes:
        notes.write(f"{{os.environ.get('ACCEPTANCE_NODE', 'driver')}} {{pid or os.getpid()}}\\n")

def hold(gate):
    note(gate)
    while not os.path.exists(f"{folder}/{{gate}}.open"):
        time.sleep(0.02)
    return gate

held = tenure.remote(max_retries=0)(hold)
tenure.init(address={address!r}, **{options!r})
"""


@dataclass
class Firm:
    cluster: Cluster
    script: Callable[..., Program]
    trace: Trace

    def __post_init__(self):
        self.policy = self.cluster.folder / "policy.toml"

    def start(self, policy: str | None = POLICY, nodes: int = 1, cpus: int = 1, **options) -> None:
        if policy is not None:
            self.policy.write_text(policy)
            self.cluster.head.kill()
            self.cluster.head.command.append(f"--policy={self.policy}")
            self.cluster.head.start()
        self.cluster.add_nodes(nodes, cpus=cpus, **options)
        self.cluster.wait_for_nodes()

    def rewrite(self, policy: str, answer: str = "a new policy is in force") -> None:
        """Returns once the head has logged its answer."""
        before = self.cluster.head.log.read_text().count(answer)
        self.policy.write_text(policy)
        eventually(lambda: self.cluster.head.log.read_text().count(answer) > before, repr(answer))

    def job(self, source: str, user: str = "riskbatch", **options) -> Program:
        prelude = PRELUDE.format(folder=self.trace.folder, address=self.cluster.address, options=options)
        return self.script(prelude + textwrap.dedent(source), TENURE_USER=user)
