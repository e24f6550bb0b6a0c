"""A fleet to measure, started here or already running, and the gauges on it."""

from __future__ import annotations

import contextlib
import json
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass

import psutil
import risk
from cluster import MIB, Cluster, program, wait_until

import tenure


@dataclass
class Fleet:
    address: str
    #: Present if the fleet was started here.
    cluster: Cluster | None

    def status(self) -> list[dict]:
        command = [program("tenure"), "status", f"--address={self.address}", "--json"]
        return json.loads(subprocess.check_output(command, timeout=60))["nodes"]

    def runners(self) -> list[dict]:
        return [node for node in self.status() if node["alive"] and node["cpus"] > 0]

    def incarnations(self) -> set[tuple[str, int]]:
        """Of the live runners. One that is missing later has been declared dead."""
        return {(node["id"], node["incarnation"]) for node in self.runners()}

    def pins(self) -> list[dict]:
        """For each node, the options that place a task there."""
        return [pin(node) for node in self.runners()]

    def machine_pins(self) -> list[dict]:
        """The same for one node of each machine."""
        return list({node["address"].rpartition(":")[0]: pin(node) for node in self.runners()}.values())

    def nodes_cpu_s(self) -> dict[str, float]:
        """What each node's own process has used so far, read by a task that runs on it."""
        read = tenure.remote(lambda pid: sum(psutil.Process(pid).cpu_times()[:2]))
        readings = {node["id"]: read.options(**pin(node)).remote(node["pid"]) for node in self.runners()}
        return dict(zip(readings, tenure.get(list(readings.values()))))

    def own_line(self) -> dict:
        """What this driver's node said of itself in its last heartbeat."""
        me = tenure.get_runtime_context().get_node_id()
        return next(node for node in self.status() if node["id"] == me)

    def leaked_results(self, patience_s: float = 30) -> int:
        def stored():
            return sum(node["store_objects"] for node in self.status() if node["alive"])

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: stored() == 0, patience_s, "the stores to empty")
        return stored()

    def warm_up(self, cpus: int) -> None:
        """Starts this job's workers, and has them import NumPy."""
        warm = tenure.remote(lambda: time.sleep(0.2) or risk.total())
        tenure.get([warm.options(**each).remote() for each in self.pins() for _ in range(cpus)])


def pin(node: dict) -> dict:
    return {"resources": {next(name for name in node["resources"] if re.fullmatch(r"n\d+", name)): 1}}


@contextlib.contextmanager
def started(options) -> Iterator[Fleet]:
    """The fleet, once all its nodes have joined."""
    with contextlib.ExitStack() as stack:
        if options.address:
            fleet = Fleet(options.address, None)
        else:
            cluster = stack.enter_context(Cluster("tenure"))
            share = min(4096 * MIB, psutil.virtual_memory().total // 2 // options.nodes)
            cluster.add_nodes(options.nodes, cpus=options.cpus, store_bytes=share)
            fleet = Fleet(cluster.address, cluster)
        wait_until(lambda: len(fleet.runners()) >= options.nodes, 300, f"{options.nodes} nodes")
        yield fleet


@contextlib.contextmanager
def joined(options) -> Iterator[Fleet]:
    """The same, with this process as a driver."""
    with started(options) as fleet:
        tenure.init(address=fleet.address)
        try:
            yield fleet
        finally:
            tenure.shutdown()


def cpu_s(processes) -> float:
    """Of those that still run, leaving out their children."""
    total = 0.0
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:2])
    return total
