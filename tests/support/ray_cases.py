"""What the cases of `tests/ray_core` share. They use tenure as a program written for Ray Core would.

All nodes are on one machine, so the cases hold work back, and count its runs, through files.
"""

import asyncio
import contextlib
import os

from cluster import wait_until

import tenure as ray
from support import GLANCE_S, PATIENCE_S
from support.processes import is_running
from support.tasks import get

LARGE = 500_000  # numbers in an array that is too large to travel inside a message


def run(function, *args, **options):
    """Starts `function(*args)` as a task."""
    return ray.remote(function).options(**options).remote(*args)


def until(condition, what):
    wait_until(condition, PATIENCE_S, what)


def stays_pending(ref):
    return not ray.wait([ref], timeout=GLANCE_S)[0]


def keeps_running(pid):
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not is_running(pid), GLANCE_S, "an exit that must not come")
    return is_running(pid)


def await_exit(pid):
    until(lambda: not is_running(pid), f"process {pid} to end")


def take(stream):
    """The handle of a generator's next item."""
    assert ray.wait([stream], timeout=PATIENCE_S)[0], "the generator yielded nothing in time"
    return next(stream)


def rest_of(stream):
    """The values of a generator's remaining items."""
    return [get(ref) for ref in stream]


def numbers(first, end):
    for number in range(first, end):  # noqa: UP028 (Ray sends values in, which a range cannot take)
        yield number


def fail(message):
    raise LookupError(message)


def kill_node(cluster, name):
    next(node for node in cluster.nodes if node.name == name).kill()


def node_id(node):
    return next(row["NodeID"] for row in ray.nodes() if node.name in row["Resources"])


def affinity(node_id, soft):
    return ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(node_id=node_id, soft=soft)


def gpus():
    """The GPUs that the runtime says are the caller's, and those that CUDA would see."""
    return [str(gpu) for gpu in ray.get_gpu_ids()], os.environ.get("CUDA_VISIBLE_DEVICES")


class Tally:
    """Notes that any process can add to, and that outlive it."""

    def __init__(self, path):
        self.path = path
        path.touch()

    def add(self, note="run"):
        """Returns how many notes there are now."""
        with self.path.open("a") as file:
            file.write(f"{note}\n")
        return len(self.notes())

    def notes(self):
        return self.path.read_text().split()


class Gate:
    """Holds back whoever enters it, in any process, until it is opened."""

    def __init__(self, folder):
        self.flag, self.arrivals = folder / "open", Tally(folder / "arrivals")

    def enter(self, value=None):
        self.arrivals.add(os.getpid())
        wait_until(self.flag.exists, 3 * PATIENCE_S, "the gate to open")
        return value

    async def enter_async(self):
        self.arrivals.add(os.getpid())
        while not self.flag.exists():
            await asyncio.sleep(0.05)

    def pids(self):
        return [int(pid) for pid in self.arrivals.notes()]

    def await_arrivals(self, count=1):
        """Returns the process id of the last to arrive."""
        until(lambda: len(self.pids()) >= count, f"{count} to reach the gate")
        return self.pids()[-1]

    def open(self):
        self.flag.touch()
