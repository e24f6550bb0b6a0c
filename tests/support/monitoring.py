"""Heads that serve metrics, a one-member etcd for them, and a real Prometheus. All are on this test's own loopback."""

import contextlib
import json
import shutil
import urllib.parse
from pathlib import Path

from cluster import Machine, program
from prometheus_client.parser import text_string_to_metric_families

from support import privileges
from support.clusters import Cluster, free_port, own_loopback
from support.looking import fetch
from support.processes import Program
from support.trace import eventually

TOKEN = "5b1e0c7d94a3f6821d0e7c4b9a58f3e6"


def new_address() -> str:
    return f"{own_loopback()}:{free_port()}"


def private_file(path: Path, text: str) -> Path:
    path.touch(0o600)
    path.write_text(text)
    return path


def status_of(url: str) -> int | None:
    """`None` if nothing answers."""
    with contextlib.suppress(OSError):
        return fetch(url)[0]
    return None


def samples(text: str, name: str, /, **labels: str) -> list[float]:
    """The values of `tenure_NAME` that have these labels."""
    every = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    return [it.value for it in every if it.name == f"tenure_{name}" and it.labels.items() >= labels.items()]


class Head:
    """A head with `--metrics`."""

    def __init__(self, machine: Machine, *flags: str):
        """Starts `machine` again, with these flags too."""
        self.machine, self.metrics = machine, new_address()
        token = private_file(machine.folder.with_suffix(".token"), TOKEN + "\n")
        machine.kill()
        machine.command = [*machine.command, f"--metrics={self.metrics}", f"--metrics-token={token}", *flags]
        self.start()

    def start(self) -> None:
        self.machine.start()
        eventually(lambda: status_of(self.url("healthz")) == 200, "the head to serve its health")

    def url(self, path: str) -> str:
        return f"http://{self.metrics}/{path}"

    def scrape(self) -> str:
        status, text = fetch(self.url("metrics"), Authorization=f"Bearer {TOKEN}")
        assert status == 200, text
        return text

    def read(self, name: str, **labels: str) -> list[float]:
        return samples(self.scrape(), name, **labels)

    def wait_for(self, name: str, value: float, **labels: str) -> None:
        eventually(lambda: self.read(name, **labels) == [value], f"{name} {labels} to be {value}")


def start_standbys(cluster: Cluster, count: int = 2) -> tuple[Machine, list[Head]]:
    """Gives a cluster with no nodes yet an etcd and so many heads in all, and returns those."""
    privileges.require(shutil.which("etcd"), "etcd")
    clients, peers = (f"http://{new_address()}" for _ in range(2))
    command = [
        "etcd", "--name=etcd", f"--data-dir={cluster.folder / 'etcd'}", f"--initial-cluster=etcd={peers}",
        f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}",
        f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}",
    ]  # fmt: skip
    etcd = Machine("etcd", command, cluster.folder / "etcd")
    eventually(lambda: status_of(f"{clients}/health") == 200, "etcd")
    heads = [Head(cluster.head, f"--etcd={clients}")]
    for number in range(1, count):
        name, port = f"head{number}", free_port()
        command = [program("tenure"), "head", f"--host={cluster.host}", f"--port={port}"]
        heads.append(Head(Machine(name, command, cluster.folder / name), f"--etcd={clients}"))
        cluster.address += f",{cluster.host}:{port}"
    return etcd, heads


def leader_first(heads: list[Head]) -> list[Head]:
    leader = eventually(lambda: [head for head in heads if head.read("head_leads") == [1]], "a head to lead")[
        0
    ]
    return sorted(heads, key=lambda head: head is not leader)


class Prometheus:
    """It scrapes each target, and works out the rules, every second."""

    def __init__(self, folder: Path, targets: list[str], token: str = TOKEN, rules: str = "groups: []"):
        privileges.require(shutil.which("prometheus"), "prometheus")
        scrape = {
            "job_name": "tenure",
            "authorization": {"credentials": token},
            "static_configs": [{"targets": targets}],
        }
        intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        configuration = {"global": intervals, "scrape_configs": [scrape], "rule_files": ["alerts.yml"]}
        (folder / "alerts.yml").write_text(rules)
        (folder / "prometheus.yml").write_text(json.dumps(configuration))
        self.address = new_address()
        flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/series"]
        self.server = Program(
            ["prometheus", *flags, f"--web.listen-address={self.address}"], folder / "prometheus"
        )
        self.server.wait_for_output("Server is ready")

    def series(self, expression: str) -> list[dict]:
        answer = fetch(f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}")[1]
        return json.loads(answer)["data"]["result"]

    def query(self, expression: str) -> list[str]:
        return [series["value"][1] for series in self.series(expression)]
