"""The acceptance suite's cluster of real processes, with what these tests need besides."""

import json
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import cluster as acceptance

from support import MIB, RECLAIM_LIMIT_S
from support.processes import command
from support.trace import eventually

# Tasks with these options run on whichever node offers a model, so that a rebuild can move.
ON_MODEL = {"resources": {"model": 1}}

# A node that is added with these options is started with `--spot`.
SPOT = {"prefix": ("sh", "-c", 'exec "$@" --spot', "sh")}

# A node may have its log turned down, so the wait for a line in it is short.
LOG_PATIENCE_S = 2


def own_loopback() -> str:
    """An address that no other test process uses, so that none can take a port between its choice and use."""
    return "127.{}.{}.{}".format(*((1 << 22) + os.getpid()).to_bytes(3))


def free_port() -> int:
    with socket.create_server((own_loopback(), 0)) as probe:
        return probe.getsockname()[1]


def members(address: str) -> list[dict]:
    """The nodes of `tenure status --json`."""
    status = command("status", f"--address={address}", "--json")
    assert status.returncode == 0, status.stderr
    return json.loads(status.stdout)["nodes"]


def files_under(folder: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


def disk_bytes(folder: Path) -> int:
    """It counts again if a running node renames a file meanwhile, so that none is left out."""
    while True:
        paths = files_under(folder)
        try:
            return sum(512 * path.stat().st_blocks for path in paths)
        except FileNotFoundError as error:
            if os.path.lexists(error.filename):
                raise


def is_joining(node: acceptance.Machine) -> bool:
    """Some tests make the log a pipe, which must not be read."""
    is_logging = node.process.poll() is None and node.log.is_file()
    return is_logging and b"joined the cluster" not in node.log.read_bytes()


def kill_groups(machines: list[acceptance.Machine]) -> None:
    """Each machine leads a process group. A node's workers have their own, but die with it."""
    running = [machine for machine in machines if machine.process.poll() is None]
    for machine in running:
        os.killpg(machine.process.pid, signal.SIGKILL)
    for machine in running:
        machine.process.wait()


class Cluster(acceptance.Cluster):
    def __init__(self, host: str | None = None):
        super().__init__("tenure", host or own_loopback())

    def __exit__(self, *_):
        """The base class reads the table of processes three times. What this misses, conftest.py ends."""
        try:
            if self.rt:
                self.rt.shutdown()
        finally:
            kill_groups([*self.nodes, self.head])
            if not os.environ.get("ACCEPTANCE_KEEP"):
                shutil.rmtree(self.folder, ignore_errors=True)

    def wait_for_nodes(self) -> None:
        """Each `tenure status` starts Python, so it is first asked once the nodes' logs say that they joined."""
        deadline = time.monotonic() + LOG_PATIENCE_S
        while any(map(is_joining, self.nodes)) and time.monotonic() < deadline:
            time.sleep(0.02)
        super().wait_for_nodes()

    def start(self, count: int = 1, cpus: int = 2, **options) -> list[acceptance.Machine]:
        """Add nodes, and be a driver of the cluster once they have joined."""
        nodes = self.add_nodes(count, cpus=cpus, **options)
        self.connect()
        return nodes

    def start_model(self, **options) -> acceptance.Machine:
        return self.start(resources={"model": 100}, **options)[0]

    def replace_model(self, node: acceptance.Machine) -> acceptance.Machine:
        """Lose every result on this node, and leave another on which they can be rebuilt."""
        successor = self.start_model()
        node.kill()
        return successor

    def members(self) -> list[dict]:
        return members(self.address)

    def total(self, field: str) -> int:
        return sum(member[field] for member in self.members() if member["alive"])

    def wait_until_finished(self, tasks: int) -> None:
        """The driver has no CPUs, so each of these ran on a node."""
        eventually(lambda: self.total("tasks_finished_total") >= tasks, f"{tasks} tasks to be counted")

    def wait_until_stored(self, size: int = MIB) -> None:
        eventually(lambda: self.total("store_bytes") >= size, f"the stores to report {size} bytes")

    def wait_until_empty(self) -> None:
        eventually(lambda: self.total("store_objects") == 0, "the stores to empty", RECLAIM_LIMIT_S)
        assert (self.total("store_bytes"), self.total("repairs_total")) == (0, 0)
