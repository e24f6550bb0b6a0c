"""Machines in network namespaces, whose driver has a small disk or a slow link."""

import os
import subprocess
import tempfile
import time
import zlib

from cluster import kill_all
from harness.sandbox import scratch
from network import Network

import tenure
from support import MIB
from support.clusters import Cluster


class Fleet:
    """A head, and machines with some nodes each. This process is the driver."""

    def __init__(
        self,
        machines: int,
        nodes_each: int,
        driver_disk_mib=0,
        driver_mbits=0,
        node_prefix=(),
        store_mib=1024,
    ):
        network = Network()
        self.cluster = Cluster(network.hub.address).__enter__()
        self.hosts = [network.add_host() for _ in range(machines)]
        self.machines = [
            self.cluster.add_nodes(
                nodes_each,
                host=host.address,
                prefix=[*host.prefix, *node_prefix],
                store_bytes=store_mib * MIB,
            )
            for host in self.hosts
        ]
        if driver_disk_mib:
            (disk := scratch() / "disk").mkdir()
            size = f"size={driver_disk_mib}m,mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
            os.environ["TMPDIR"] = tempfile.tempdir = str(disk)
        for host in self.hosts if driver_mbits else []:
            rules = f"""qdisc add dev eth0 root handle 1: htb
                class add dev eth0 parent 1: classid 1:1 htb rate {driver_mbits / machines}mbit quantum 1500
                filter add dev eth0 parent 1: u32 match ip dst {network.hub.address} flowid 1:1\n"""
            subprocess.run([*host.prefix, "tc", "-batch", "-"], input=rules, text=True, check=True)
        tenure.init(address=self.cluster.address, object_store_memory=(32 if driver_disk_mib else 2048) * MIB)
        self.cluster.wait_for_nodes()

    def drain_and_restart(self, *machines: int) -> bool:
        """Returns whether every drain succeeded."""
        nodes = [node for machine in machines for node in self.machines[machine]]
        for node in nodes:
            node.process.terminate()
        statuses = [node.process.wait() for node in nodes]
        self.restart(*machines)
        return not any(statuses)

    def restart(self, *machines: int) -> None:
        for machine in machines:
            for node in self.machines[machine]:
                node.start()
        time.sleep(1)
        self.cluster.wait_for_nodes()

    def kill(self, machine: int) -> None:
        kill_all(self.machines[machine])

    def places(self, refs: list) -> list[set]:
        """The machines that have a copy of each result. The driver's is None."""
        numbers = {host.address: number for number, host in enumerate(self.hosts)}
        machines = {node["NodeID"]: numbers.get(node["NodeManagerAddress"]) for node in tenure.nodes()}
        return [{machines.get(copy["node"]) for copy in tenure.explain(ref)["copies"]} for ref in refs]


def draw(size: int):
    return tenure.remote(keep=True, scheduling_strategy="SPREAD")(os.urandom).remote(size)


def checksums(refs: list) -> list:
    """Each value's checksum, or its error's class. Tasks read the values, so the driver gets no copy."""
    checksum, answers = tenure.remote(lambda value: zlib.crc32(value)), []
    for ref in refs:
        try:
            answers.append(tenure.get(checksum.remote(ref), timeout=60))
        except tenure.exceptions.ObjectLostError as error:
            answers.append(type(error).__name__)
    return answers


def assert_unchanged(refs: list, before: list) -> None:
    changed = [now for now, was in zip(checksums(refs), before, strict=True) if now != was]
    assert not changed, f"{len(changed)} of {len(refs)} results are lost: {set(changed)}"
