"""One run, inside the sandbox: four jobs fill eight nodes, a fifth comes and goes, and then the faults begin."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time

import psutil

from auditing import site
from auditing.jobs.client import NEWCOMER, PATIENCE_S
from auditing.jobs.nemesis import Nemesis
from auditing.record import folder, note, now
from cluster import MIB, Cluster, Machine, program, wait_until
from network import Network

NODES, CPUS, JOBS = 8, 2, 4
STORE_BYTES = 192 * MIB
WARM_UP_S = 4


class Site:
    watch_reclaiming = site.Site.watch_reclaiming

    def __init__(self, network: Network, cluster: Cluster):
        self.network, self.cluster, self.nodes, self.drivers = network, cluster, cluster.nodes, []
        self.hosts = {cluster.head: network.hub}
        for host in [network.hub, *(network.add_host() for _ in range(NODES - 1))]:
            self.hosts[cluster.add_node(CPUS, STORE_BYTES, host=host.address, prefix=host.prefix)] = host
        cluster.wait_for_nodes()
        self.over = threading.Event()

    def start_job(self, name: str, seed: int, without: list[str]) -> Machine:
        host = self.network.add_host()
        client = [
            sys.executable,
            "-m",
            "auditing.jobs.client",
            name,
            self.cluster.address,
            str(seed),
            *without,
        ]
        driver = Machine(name, [*host.prefix, *client], self.cluster.folder / name)
        self.hosts[driver] = host
        return driver

    def watch_status(self) -> None:
        """This runs on the head's machine, so it sees what the head believes during a cut."""
        names = {self.hosts[it].address: it.name for it in self.nodes + self.drivers}
        command = [program("tenure"), "status", f"--address={self.cluster.address}", "--json"]
        while not self.over.wait(0.5):
            start, answer = now(), subprocess.run(command, capture_output=True)
            members = [] if answer.returncode else json.loads(answer.stdout)["nodes"]
            for member in members:
                member["name"] = names.get(member["address"].partition(":")[0])
            jobs = {it["id"]: it["name"] for it in members}
            rows = [
                {key: it[key] for key in ("name", "id", "incarnation", "alive")}
                | {"excluded_by": [jobs.get(each["job"]) for each in it["excluded"]]}
                for it in members
                if it["name"]
            ]
            note("roster", start=start, answered=not answer.returncode, members=rows)

    def watch_workers(self, nemesis: Nemesis) -> None:
        """Times the deaths of workers that overrun, and brings down the nodes that run poison."""
        while not self.over.wait(0.02):
            for path in (folder() / "watched").iterdir():
                if not _lives(int(path.name)):
                    note("died", pid=int(path.name))
                    path.unlink()
            for path in (folder() / "poisoned").iterdir():
                path.unlink()
                threading.Thread(target=nemesis.obey_poison, args=[path.name]).start()

    def note_warnings(self) -> None:
        for driver in self.drivers:
            lines = [line for line in driver.log.read_text().splitlines() if "exclude" in line]
            note("warned", job=driver.name, lines=lines)


def _lives(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def run(seed: int, seconds: float, without: list[str], theme: str) -> str:
    os.environ["ACCEPTANCE_ISOLATED"] = "1"
    for name in ("record", "sick", "watched", "poisoned"):
        (folder() / name).mkdir()
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        try:
            site = Site(network, cluster)
            return _run(site, Nemesis(site, seed, without, theme), seconds)
        finally:
            for log in cluster.folder.glob("*.log"):
                shutil.copy(log, folder())


def _run(site: Site, nemesis: Nemesis, seconds: float) -> str:
    site.drivers += [site.start_job(f"j{index}", nemesis.seed, nemesis.without) for index in range(JOBS)]
    wait_until(
        lambda: all((folder() / "record" / str(it.process.pid)).exists() for it in site.drivers), 60, "jobs"
    )
    (watching := threading.Thread(target=site.watch_status)).start()
    threading.Thread(target=site.watch_workers, args=[nemesis]).start()
    time.sleep(WARM_UP_S)
    site.start_job(NEWCOMER, nemesis.seed, []).process.wait(PATIENCE_S)
    nemesis.rage(seconds)
    note("calm")
    (folder() / "stop").touch()

    def have_let_go():
        for driver in site.drivers:
            driver.check_running()
        return all((folder() / f"{driver.name}.done").exists() for driver in site.drivers)

    wait_until(have_let_go, 2 * PATIENCE_S, "the jobs to finish")
    nemesis.thaw()
    for node in site.nodes:
        with nemesis.busy[node]:
            node.check_running()
    wait_until(lambda: len(site.cluster.runtime._alive(site.cluster.address)) >= NODES + JOBS, 30, "members")
    site.watch_reclaiming()
    site.over.set()
    watching.join()
    site.note_warnings()
    return "ran to its end"
