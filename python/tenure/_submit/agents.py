"""Requests to the nodes' agents. Each is `[NAME, ARGUMENTS]` in JSON, and calls that method of `Agent`."""

import json
import random
from typing import Any, NamedTuple

from tenure import _native

Request = tuple[str, dict[str, object]]

QUICK_S, SLOW_S = 5, 60
"""How long to wait for an answer from an agent's memory, and for one that needs the storage."""


class AgentError(Exception):
    """An agent has failed to do what it was asked."""


class SilenceError(AgentError):
    """It has not answered, and may have done it all the same."""


class Host(NamedTuple):
    node: int
    machine: str
    runs_tasks: bool
    is_draining: bool
    is_spot: bool


class Found(NamedTuple):
    """A submitted job, and a node that can read it."""

    time: float
    id: str
    name: str
    address: str
    is_shared: bool
    node: int


class Answers(NamedTuple):
    by_node: dict[int, Any]
    silent: list[int]
    """The nodes that have not answered, or have been declared dead though they may be back."""


class Agents(NamedTuple):
    """Its methods raise `ClusterConnectionError` while there is no head."""

    heads: str

    def hosts(self) -> list[Host]:
        """The best first. A node without CPUs is there for drivers, and each machine should count once."""
        hosts = list(map(Host._make, _native.agent_hosts(self.heads)))
        random.shuffle(hosts)
        one_of_each = {it.machine: it for it in hosts}
        return sorted(
            hosts, key=lambda it: (it.is_draining, it.is_spot, it.runs_tasks, one_of_each[it.machine] != it)
        )

    def ask(self, node: int, *requests: Request, patience_s: int = SLOW_S) -> Any:
        """Returns the answer to the last."""
        answers, _ = _native.ask_agents(self.heads, [node], list(map(json.dumps, requests)), patience_s)
        if node not in answers:
            raise SilenceError(f"node {node:016x} does not answer")
        if "Err" in (answer := json.loads(answers[node])):
            raise AgentError(answer["Err"])
        return answer["Ok"]

    def ask_all(self, nodes: list[int] | None, request: Request, patience_s: int) -> Answers:
        """Leaves out those that fail. `None` stands for the nodes whose agents are running."""
        answers, silent = _native.ask_agents(self.heads, nodes, [json.dumps(request)], patience_s)
        given = {node: it["Ok"] for node, text in answers.items() if "Ok" in (it := json.loads(text))}
        return Answers(given, silent)

    def has_gone(self, node: int) -> bool:
        """A node that was declared dead for its silence may be back, with its scripts still running."""

        def is_alive() -> bool:
            return any(it.node == node for it in self.hosts())

        return not (is_alive() or node in _native.ask_agents(self.heads, [], [], 0)[1] or is_alive())
