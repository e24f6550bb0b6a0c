"""A cluster with several heads and a three-member etcd, each on a host that can be cut off.

It needs a network of its own, so it is used within the acceptance suite's sandbox.
"""

import base64
import contextlib
import json
import re
import urllib.request
from collections.abc import Callable
from datetime import datetime
from typing import NamedTuple

from cluster import Machine, program
from harness.sandbox import scratch
from network import Host, Network

import tenure
from support import MIB
from support.clusters import members
from support.trace import eventually

HEAD_PORT, CLIENT_PORT, PEER_PORT = 7411, 2379, 2380
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Logged(NamedTuple):
    at: float
    head: Machine
    line: str


def ask_etcd(url: str, path: str, **request) -> dict:
    """Empty if it does not answer."""
    with contextlib.suppress(OSError), DIRECT.open(url + path, json.dumps(request).encode(), 2) as answer:
        return json.load(answer)
    return {}


class Site:
    """This process is its driver, on the hub."""

    def __init__(self, heads: int = 3, nodes: int = 3, has_etcd: bool = True):
        self.network = Network()
        self.hosts: dict[Machine, Host] = {}
        self.etcd = self._start_etcd() if has_etcd else []
        if has_etcd:
            self.etcd_leader()
        self.heads = [self._start_head(f"head{number}") for number in range(heads)]
        self.address = ",".join(f"{self.hosts[head].address}:{HEAD_PORT}" for head in self.heads)
        self.nodes = [self.start_node(f"n{number}", self.network.add_host()) for number in range(nodes)]
        tenure.init(address=self.address)
        eventually(lambda: len(self.lives()) == nodes + 1, "every node to join")

    def lives(self) -> set[tuple[str, int]]:
        return {(member["id"], member["incarnation"]) for member in members(self.address) if member["alive"]}

    def leading_head(self) -> Machine:
        """According to etcd."""
        key = base64.b64encode(b"/tenure/leader").decode()
        answers = (ask_etcd(self._url(member), "/v3/kv/range", key=key) for member in self.etcd)
        term = base64.b64decode(next(filter(None, answers))["kvs"][0]["value"]).decode()
        return next(head for head in self.heads if term.startswith(f"{self.hosts[head].address}:"))

    def etcd_leader(self) -> Machine:
        def leads(member: Machine) -> bool:
            status = ask_etcd(self._url(member), "/v3/maintenance/status")
            return bool(status) and status.get("leader") == status["header"]["member_id"]

        return eventually(lambda: next(filter(leads, self.etcd), None), "etcd to have a leader")

    def etcd_revision(self) -> int:
        return int(ask_etcd(self._url(self.etcd_leader()), "/v3/maintenance/status")["header"]["revision"])

    def unplug(self, *machines: Machine) -> Callable[[], None]:
        return self.network.unplug(*(self.hosts[machine] for machine in machines))

    def cut(self, machine: Machine, hosts: list[Host]) -> Callable[[], None]:
        return self.network.cut([self.hosts[machine]], hosts)

    def logged(self, pattern: str) -> list[Logged]:
        """The heads' log lines that match, in the order of time."""
        lines = [(head, line) for head in self.heads for line in head.log.read_text().splitlines()]
        found = [
            Logged(datetime.fromisoformat(line.split()[0]).timestamp(), head, line)
            for head, line in lines
            if re.search(pattern, line)
        ]
        return sorted(found, key=lambda logged: logged.at)

    def _url(self, member: Machine) -> str:
        return f"http://{self.hosts[member].address}:{CLIENT_PORT}"

    def _start(self, name: str, host: Host, *command: str) -> Machine:
        machine = Machine(name, [*host.prefix, *command], scratch() / name)
        self.hosts[machine] = host
        return machine

    def _start_etcd(self) -> list[Machine]:
        hosts = {f"etcd{number}": self.network.add_host() for number in range(3)}
        peers = {name: f"http://{host.address}:{PEER_PORT}" for name, host in hosts.items()}
        everybody = ",".join(f"{name}={url}" for name, url in peers.items())

        def start(name: str, host: Host) -> Machine:
            clients = f"http://{host.address}:{CLIENT_PORT}"
            return self._start(
                name, host, "etcd", f"--name={name}", f"--data-dir={scratch() / name}",
                f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}",
                f"--listen-peer-urls={peers[name]}", f"--initial-advertise-peer-urls={peers[name]}",
                f"--initial-cluster={everybody}",
            )  # fmt: skip

        return [start(name, host) for name, host in hosts.items()]

    def _start_head(self, name: str) -> Machine:
        host, urls = self.network.add_host(), ",".join(map(self._url, self.etcd))
        keeps_roster = f"--etcd={urls}" if urls else f"--dir={scratch() / name}"
        return self._start(name, host, program("tenure"), "head", f"--host={host.address}", keeps_roster)

    def start_node(self, name: str, host: Host) -> Machine:
        return self._start(
            name, host, program("tenure"), "node", f"--address={self.address}",
            f"--dir={scratch() / name}", "--cpus=2", f"--store-memory={256 * MIB}",
            f"--resources={json.dumps({name: 1000})}",
        )  # fmt: skip
