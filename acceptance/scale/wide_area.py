"""Sites that are far apart, on one machine. Each is a network namespace, and the first is the caller's.

Packets between them pass through a process that delays and counts them, so the kernel needs no netem.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import time

from cluster import MIB, Cluster, Machine
from network import Network

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MTU = 9000
FIRST_SUBNET = 100


class WideArea:
    """Use it inside a private network namespace. Site `i` has the addresses 10.(100 + i).0.*."""

    def __init__(self, network: Network, sites: int, round_trip_ms: float) -> None:
        self._hosts = [network.hub, *(network.add_host() for _ in range(sites - 1))]
        self.nodes: list[list[Machine]] = [[] for _ in range(sites)]
        forking = multiprocessing.get_context("fork")
        self._received = forking.RawArray("q", sites)
        self._is_cut_off = forking.RawArray("b", sites)
        self._devices = [self._open_device(site) for site in range(sites)]
        self._carrier = forking.Process(target=self._carry, args=(round_trip_ms / 2000,), daemon=True)
        self._carrier.start()

    def __enter__(self) -> "WideArea":
        return self

    def __exit__(self, *_: object) -> None:
        self._carrier.kill()
        self._carrier.join()
        for device in self._devices:
            os.close(device)

    @staticmethod
    def address(site: int, machine: int = 0) -> str:
        return f"10.{FIRST_SUBNET + site}.0.{1 + machine}"

    def add_node(self, cluster: Cluster, site: int, cpus: int = 1, is_named: bool = True) -> Machine:
        """The node has an address of its own, and so counts as a machine."""
        host, address = self._hosts[site], self.address(site, 1 + len(self.nodes[site]))
        host.ip(f"address add {address}/32 dev wan{site}")
        prefix = [*host.prefix, "sh", "-c", f'exec "$@" {f"--site=s{site}" if is_named else ""}', "sh"]
        self.nodes[site].append(cluster.add_node(cpus, 1024 * MIB, host=address, prefix=prefix))
        return self.nodes[site][-1]

    def received_bytes(self) -> list[int]:
        """What each site has had from the others so far."""
        return list(self._received)

    def cut_off(self, site: int) -> None:
        self._is_cut_off[site] = True

    def _open_device(self, site: int) -> int:
        device, host, name = os.open("/dev/net/tun", os.O_RDWR), self._hosts[site], f"wan{site}"
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
        if host.prefix:
            self._hosts[0].ip(f"link set {name} netns {host.prefix[-1].removeprefix('--net=')}")
        host.ip(
            f"address add {self.address(site)}/32 dev {name}",
            f"link set {name} mtu {MTU} txqueuelen 10000 up",
            f"route add 10.96.0.0/12 dev {name} src {self.address(site)}",
        )
        return device

    def _carry(self, delay_s: float) -> None:
        under_way: collections.deque[tuple[float, int, bytes]] = collections.deque()
        while True:
            wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
            for device in select.select(self._devices, [], [], wait_s)[0]:
                packet = os.read(device, MTU)
                source, sink = self._devices.index(device), packet[17] - FIRST_SUBNET
                is_routable = packet[0] >> 4 == 4 and 0 <= sink < len(self._devices)
                if is_routable and not self._is_cut_off[source] and not self._is_cut_off[sink]:
                    under_way.append((time.monotonic() + delay_s, sink, packet))
            while under_way and under_way[0][0] <= time.monotonic():
                _, sink, packet = under_way.popleft()
                self._received[sink] += len(packet)
                with contextlib.suppress(OSError):  # A network may drop a packet.
                    os.write(self._devices[sink], packet)
