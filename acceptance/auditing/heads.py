"""The cluster's one head, or three that stand by for each other, each on a host of its own."""

import re
import subprocess

from cluster import Cluster, Machine, program, wait_until
from network import Host, Network

PORT, STANDBYS = 7411, 3
ETCD_PORT, ETCD_PEER_PORT = 2379, 2380


class Heads:
    def __init__(self, network: Network, cluster: Cluster, has_standbys: bool):
        self.hosts: dict[Machine, Host] = {cluster.head: network.hub}
        self.port = cluster.port
        self.etcds: list[Machine] = []
        if not has_standbys:
            return
        cluster.head.kill()
        self.hosts, self.port = {}, PORT
        etcd = self.start_etcd([network.add_host() for _ in range(STANDBYS)], cluster)
        for name in (f"standby{index}" for index in range(STANDBYS)):
            host = network.add_host()
            command = [*host.prefix, program("tenure"), "head", f"--host={host.address}", f"--etcd={etcd}"]
            self.hosts[Machine(name, command, cluster.folder / name)] = host
        cluster.address = ",".join(f"{host.address}:{PORT}" for host in self.hosts.values())
        status = [program("tenure"), "status", f"--address={cluster.address}"]
        wait_until(lambda: not subprocess.run(status, capture_output=True).returncode, 60, "a head to lead")

    def start_etcd(self, hosts: list[Host], cluster: Cluster) -> str:
        clients, peers = ([f"http://{it.address}:{port}" for it in hosts] for port in (ETCD_PORT, ETCD_PEER_PORT))
        names = [f"etcd{index}" for index in range(len(hosts))]
        members = ",".join(f"{name}={peer}" for name, peer in zip(names, peers))
        for name, host, client, peer in zip(names, hosts, clients, peers):
            command = [
                *host.prefix, "etcd", f"--name={name}", f"--data-dir={cluster.folder / name}",
                f"--initial-cluster={members}", f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
                f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}",
            ]  # fmt: skip
            self.etcds.append(Machine(name, command, cluster.folder / name))
        wait_until(lambda: all("ready to serve client" in it.log.read_text() for it in self.etcds), 60, "etcd")
        return ",".join(clients)

    def etcd_leader(self) -> Machine:
        def terms(member: Machine) -> list[int]:
            return [int(it) for it in re.findall(r"became leader at term (\d+)", member.log.read_text())][::-1]

        return max(self.etcds, key=terms)

    def leader(self) -> Machine:
        """The last to have said so. Each line of a log starts with its time."""

        def terms(head: Machine) -> list[str]:
            return [line for line in head.log.read_text().splitlines() if "this head leads" in line][::-1]

        return max(self.hosts, key=terms)

    def address(self) -> tuple[str, int]:
        return self.hosts[self.leader()].address, self.port
