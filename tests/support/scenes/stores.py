"""Nodes with small stores and disks, and what those contain."""

import json
import os
from pathlib import Path

from support import MIB


def permissions(address: int) -> str:
    """How this process has the address mapped: `r--s` is shared and read-only."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, allowed, *_ = line.split()
        start, end = (int(bound, 16) for bound in span.split("-"))
        if start <= address < end:
            return allowed
    raise LookupError(address)


UNSHARE = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"]), "--mount"]


def add_node(site, store_mib, disk_mib=None, cpus=1):
    """With `disk_mib`, the node's folder is a file system of that size."""
    cluster, prefix = site.cluster, ()
    if disk_mib:
        folder = cluster.folder / f"n{len(cluster.nodes)}"
        prefix = [
            *UNSHARE,
            "sh",
            "-c",
            f'mount -t tmpfs -o size={disk_mib}m disk {folder} && exec "$@"',
            "sh",
        ]
    node = cluster.add_node(cpus=cpus, store_bytes=store_mib * MIB, prefix=prefix)
    cluster.wait_for_nodes()
    return node


def members(site):
    return [node for node in json.loads(site.tenure("status", "--json").stdout)["nodes"] if node["alive"]]


def usage(site):
    """The bytes in the nodes' memory, on their disks, and on the driver's disk."""
    alive = members(site)
    nodes = [node for node in alive if not node["has_driver"]]
    on_drivers_disk = sum(node["disk_bytes"] for node in alive if node["has_driver"])
    return sum(it["store_bytes"] for it in nodes), sum(it["disk_bytes"] for it in nodes), on_drivers_disk
