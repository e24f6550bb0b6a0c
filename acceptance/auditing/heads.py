"""The cluster's one head, or three that stand by for each other, each on a host of its own."""

import subprocess

from cluster import Cluster, Machine, program, wait_until
from network import Host, Network

PORT, STANDBYS = 7411, 3
ETCD_PORT, ETCD_PEER_PORT = 2379, 2380


class Heads:
    def __init__(self, network: Network, cluster: Cluster, has_standbys: bool):
        self.hosts: dict[Machine, Host] = {cluster.head: network.hub}
        self.port = cluster.port
        if not has_standbys:
            return
        cluster.head.kill()
        self.hosts, self.port = {}, PORT
        etcd = self.start_etcd(network.add_host(), cluster)
        for name in (f"standby{index}" for index in range(STANDBYS)):
            host = network.add_host()
            command = [*host.prefix, program("tenure"), "head", f"--host={host.address}", f"--etcd={etcd}"]
            self.hosts[Machine(name, command, cluster.folder / name)] = host
        cluster.address = ",".join(f"{host.address}:{PORT}" for host in self.hosts.values())
        status = [program("tenure"), "status", f"--address={cluster.address}"]
        wait_until(lambda: not subprocess.run(status, capture_output=True).returncode, 60, "a head to lead")

    def start_etcd(self, host: Host, cluster: Cluster) -> str:
        clients, peers = (f"http://{host.address}:{port}" for port in (ETCD_PORT, ETCD_PEER_PORT))
        command = [
            *host.prefix, "etcd", f"--data-dir={cluster.folder / 'etcd'}", f"--initial-cluster=default={peers}",
            f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}",
            f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}",
        ]  # fmt: skip
        etcd = Machine("etcd", command, cluster.folder / "etcd")
        wait_until(lambda: "ready to serve client" in etcd.log.read_text(), 60, "etcd")
        return clients

    def leader(self) -> Machine:
        """The last to have said so. Each line of a log starts with its time."""

        def terms(head: Machine) -> list[str]:
            return [line for line in head.log.read_text().splitlines() if "this head leads" in line][::-1]

        return max(self.hosts, key=terms)

    def address(self) -> tuple[str, int]:
        return self.hosts[self.leader()].address, self.port
