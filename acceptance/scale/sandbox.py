"""A cluster in private namespaces, and a probe that times short calls on it."""

import concurrent.futures
import ctypes
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil
from cluster import MIB, Cluster, Machine, kill_all, program
from network import Host, Network

import tenure

GIB = 1024 * MIB
CLONE_NEWNET = 0x40000000
ENTER = [
    "setpriv", "--pdeathsig=KILL",
    "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child",
    # The shell stays on as process 1, to reap orphans.
    "sh", "-c", 'mount -t tmpfs shm /dev/shm && ip link set lo up && "$@"; exit', "sh",
]  # fmt: skip


def run_sandboxed(arguments: list[str], seconds: float) -> tuple[bool, str]:
    """Runs Python with its own network, process table and /dev/shm, and returns what it gave to `report`.

    However it ends, the kernel ends every process that it started.
    """
    folder = Path(tempfile.mkdtemp(prefix="l"))
    environment = {key: value for key, value in os.environ.items() if not key.startswith("TENURE_")}
    environment |= {"ACCEPTANCE_ISOLATED": "1", "TMPDIR": str(folder), "HOME": str(folder)}
    environment |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    log, verdict = folder / "driver.log", folder / "verdict"
    try:
        with log.open("wb") as output:
            subprocess.run(
                [*ENTER, sys.executable, *arguments], env=environment, timeout=seconds,
                stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            )  # fmt: skip
        if not verdict.exists():
            return False, "no figure, since the case broke:\n" + log.read_text(errors="replace")[-2000:]
        is_met, figure = verdict.read_text().split(" ", 1)
        return is_met == "True", figure
    except subprocess.TimeoutExpired:
        return False, f"no figure after {seconds:.0f} s"
    finally:
        if os.environ.get("ACCEPTANCE_KEEP"):
            print(f"logs kept in {folder}", file=sys.stderr)
        else:
            shutil.rmtree(folder, ignore_errors=True)


def report(is_met: bool, figure: str) -> None:
    """Ends the sandbox at once, since an orderly end with millions of results takes long."""
    Path(os.environ["TMPDIR"], "verdict").write_text(f"{is_met} {figure}")
    os._exit(0)


class Site:
    """A head and nodes on hosts of their own, with this process as a driver. It ends with the sandbox.

    With `link_mbit` the driver has a host of its own too, behind a link of that speed. Such a site cannot
    lose power, since `Network` must be used from the head's host.
    """

    def __init__(
        self, nodes: int, cpus: int, store_bytes: int, link_mbit: int = 0, queue_ms: int = 50
    ) -> None:
        self._network = Network()
        self._cpus, self._store_bytes = cpus, store_bytes
        self.nodes: dict[Host, Machine] = {}
        self.cluster = Cluster("tenure", host=self._network.hub.address).__enter__()
        self.hosts = [self._network.add_host() for _ in range(nodes)]
        for host in self.hosts:
            self.start_node(host)
        if link_mbit:
            self._move_behind_link(link_mbit, queue_ms)
        tenure.init(self.cluster.address, object_store_memory=GIB)
        self.cluster.wait_for_nodes()

    def start_node(self, host: Host) -> None:
        """Starts a fresh node. Any earlier one on that host must have ended."""
        if host in self.nodes:
            shutil.rmtree(self.nodes[host].folder, ignore_errors=True)
        self.nodes[host] = self.cluster.add_node(
            self._cpus, self._store_bytes, host=host.address, prefix=host.prefix
        )

    def power_off(self, *hosts: Host) -> Callable[[], None]:
        """Their nodes vanish without closing a connection. Returns the function that starts fresh ones."""
        heal = self._network.unplug(*hosts)
        kill_all([self.nodes[host] for host in hosts])

        def replace() -> None:
            heal()
            for host in hosts:
                self.start_node(host)

        return replace

    def stored_bytes(self) -> float:
        """What the nodes' stores hold. It is infinite while one counts as dead, which hides its share."""
        command = [program("tenure"), "status", f"--address={self.cluster.address}", "--json"]
        nodes = json.loads(subprocess.check_output(command, timeout=60))["nodes"]
        stores = [node["store_bytes"] for node in nodes if node["alive"] and node["cpus"]]
        return sum(stores) if len(stores) == len(self.hosts) else float("inf")

    def nodes_declared_dead(self) -> int:
        """It leaves out drivers, which are on the head's host."""
        lines = self.cluster.head.log.read_text().splitlines()
        head = f"address={self._network.hub.address}:"
        return sum("a node is dead" in line and head not in line for line in lines)

    def received_bytes(self) -> int:
        """What has come over the driver's link so far, on a site with `link_mbit`."""
        return psutil.net_io_counters(pernic=True)["eth0"].bytes_recv

    def sent_bytes(self) -> int:
        return psutil.net_io_counters(pernic=True)["eth0"].bytes_sent

    def _move_behind_link(self, mbit: int, queue_ms: int) -> None:
        host = self._network.add_host()
        namespace = Path(host.prefix[-1].removeprefix("--net="))  # /proc/PID/ns/net
        rule = f"root tbf rate {mbit}mbit burst {max(64, mbit)}kb latency {queue_ms}ms".split()
        subprocess.run(["tc", "qdisc", "add", "dev", f"port{namespace.parts[2]}", *rule], check=True)
        subprocess.run([*host.prefix, "tc", "qdisc", "add", "dev", "eth0", *rule], check=True)
        with namespace.open() as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "cannot enter the driver's host")


class Probe:
    """Makes 20 short calls a second during a `with` block, and then has the slowest in `slowest_s`.

    A call is timed from when it was due, so a stall counts even if it holds up the probe's own thread.
    """

    PERIOD_S = 0.05

    def __init__(self, echo: Callable[[int], "tenure.ObjectRef"]) -> None:
        self._echo = echo
        self._futures: list[concurrent.futures.Future] = []
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._end = float("inf")
        self._times: list[float] = []
        self.slowest_s = float("nan")

    def __enter__(self) -> "Probe":
        tenure.get([self._echo(number) for number in range(100)])  # Starting a worker is no stall.
        self._thread.start()
        time.sleep(4 * self.PERIOD_S)
        return self

    def __exit__(self, *_: object) -> None:
        self._end = time.monotonic()
        self._thread.join()
        answers = [future.result(timeout=120) for future in self._futures]
        assert answers == list(range(len(answers))), "a short call gave a wrong answer"
        while len(self._times) < len(answers):  # Callbacks run after `result` has returned.
            time.sleep(0.01)
        self.slowest_s = max(self._times)

    def _run(self) -> None:
        due = time.monotonic()
        while (due := due + self.PERIOD_S) < self._end:
            time.sleep(max(0, due - time.monotonic()))
            future = self._echo(len(self._futures)).future()
            future.add_done_callback(lambda _, due=due: self._times.append(time.monotonic() - due))
            self._futures.append(future)
