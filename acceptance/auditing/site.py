"""One run, inside the sandbox: builds the cluster, lets the nemesis loose, and watches the memory come back."""

import contextlib
import os
import shutil
import subprocess
import sys
import threading
import time

from auditing import stranger
from auditing.client import PATIENCE_S
from auditing.heads import Heads
from auditing.nemesis import Nemesis
from auditing.record import folder, load, note, now
from cluster import MIB, Cluster, Machine, wait_until
from network import Network

DRIVERS = 3
STORES_MIB = [8, 12, 24, 64]  # The largest result has 3.
CROWD_STORES_MIB = [24] * 24
DISK_BYTES = 2048 * MIB
WATCH_S = 60
TOTALS = ["store_objects", "repairs_total", "spilled_bytes_total", "tasks_rebuilt_total"]
POISON = """
import os

flag = "{AUDIT_FOLDER}/poisoned-{ACCEPTANCE_NODE}".format(**os.environ)
os.register_at_fork(after_in_child=lambda: os.path.exists(flag) and os._exit(7))
"""


class Site:
    def __init__(self, network: Network, cluster: Cluster, has_standbys: bool, has_crowd: bool):
        self.network, self.cluster, self.nodes = network, cluster, cluster.nodes
        self.heads = Heads(network, cluster, has_standbys)
        self.hosts, self.drivers = dict(self.heads.hosts), []
        (folder() / "hooks" / "sitecustomize.py").write_text(POISON)
        hooked = ["env", f"PYTHONPATH={folder() / 'hooks'}:{os.environ['PYTHONPATH']}"]
        for index, store_mib in enumerate(STORES_MIB + CROWD_STORES_MIB * has_crowd):
            host = network.add_host()
            self.mount_disk(f"n{index}")
            cpus = 2 if index < len(STORES_MIB) else 1
            node = cluster.add_node(cpus, store_mib * MIB, host=host.address, prefix=[*host.prefix, *hooked])
            self.hosts[node] = host
        self.crowd = self.nodes[len(STORES_MIB) :]
        cluster.wait_for_nodes()

    def mount_disk(self, name: str):
        (disk := self.cluster.folder / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk], check=True)
        return disk

    def resize_disk(self, machine: Machine, size: int) -> None:
        """It cannot be made smaller than what it holds, which may be growing."""
        while subprocess.run(["mount", "-o", f"remount,size={max(size, 4096)}", machine.folder]).returncode:
            size = shutil.disk_usage(machine.folder).used + MIB

    def start_drivers(self, seed: int, without: list[str]) -> None:
        for name in (f"d{index}" for index in range(DRIVERS + 1)):
            host, disk = self.network.add_host(), self.mount_disk(name)
            client = [
                sys.executable,
                "-m",
                "auditing.client",
                name,
                self.cluster.address,
                str(seed),
                *without,
            ]
            self.drivers.append(Machine(name, [*host.prefix, "env", f"TMPDIR={disk}", *client], disk))
            self.hosts[self.drivers[-1]] = host
        self.doomed = self.drivers.pop()
        wait_until(lambda: sum(it.kind == "joined" for it in load(folder())) > DRIVERS, 60, "the drivers")

    def watch_reclaiming(self) -> None:
        deadline = now() + WATCH_S
        while now() < deadline:
            start, members = now(), self.cluster.runtime._alive(self.cluster.address)
            totals = {key: sum(it[key] for it in members) for key in TOTALS}
            note(
                "status", start=start, members=len(members), expected=len(self.nodes + self.drivers), **totals
            )
            if totals["store_objects"] == 0:
                return
            time.sleep(0.5)
        (folder() / "status.log").write_text("\n".join(map(str, members)))

    def note_what_was_shown(self) -> None:
        logs = {driver.name: driver.log for driver in self.drivers}
        for it in (event for event in load(folder()) if event.kind == "printed"):
            with contextlib.suppress(TimeoutError):
                wait_until(lambda it=it: it.line in logs[it.job].read_text(), 5, "it to be shown")
            note("shown", line=it.line, is_right=it.line in logs[it.job].read_text())


def run(seed: int, seconds: float, without: list[str], has_standbys: bool, has_crowd: bool) -> str:
    os.environ["ACCEPTANCE_ISOLATED"] = "1"
    for name in ("record", "offers", "lenders", "hooks"):
        (folder() / name).mkdir()
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        try:
            return _run(Site(network, cluster, has_standbys, has_crowd), seed, seconds, without)
        finally:
            for log in cluster.folder.glob("*.log"):
                shutil.copy(log, folder())


def _run(site: Site, seed: int, seconds: float, without: list[str]) -> str:
    key = stranger.viewing_key(site)
    site.start_drivers(seed, without)
    knocking = threading.Thread(target=stranger.try_every_door, args=[site, key])
    knocking.start()
    Nemesis(site, seed, without).rage(seconds)
    note("calm")
    (folder() / "stop").touch()
    if not site.doomed.killed:
        site.drivers.append(site.doomed)

    def have_let_go():
        for machine in [*site.heads.hosts, *site.nodes, *site.drivers]:
            machine.check_running()
        return all((folder() / f"{driver.name}.done").exists() for driver in site.drivers)

    wait_until(have_let_go, 2 * PATIENCE_S, "the drivers to finish")
    site.watch_reclaiming()
    site.note_what_was_shown()
    knocking.join()
    stranger.try_every_door(site, key)
    return "ran to its end"
