"""Second copies go to their owner however slow its link is, and the job waits for them with bounded memory."""

import contextlib
import ctypes
import os
import resource
import subprocess
import time
import zlib

import psutil
from cluster import Cluster
from network import Network

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

MB = 1_000_000
CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def behind_a_link(rate, nodes, **options):
    """This process is a driver on a host of its own, whose link has that rate. Each node has a host too."""
    with Network() as network, Cluster("tenure", network.hub.address) as cluster:
        hosts = [network.add_host() for _ in range(nodes)]
        machines = [cluster.add_node(cpus=1, host=it.address, prefix=it.prefix, **options) for it in hosts]
        cluster.wait_for_nodes()
        namespace = network.add_host().prefix[-1].removeprefix("--net=")  # /proc/PID/ns/net
        rule = f"root tbf rate {rate} burst 64kb latency 50ms".split()
        subprocess.run(["tc", "qdisc", "add", "dev", f"port{namespace.split('/')[2]}", *rule], check=True)
        with open("/proc/thread-self/ns/net") as hub, open(namespace) as own:
            enter(own)
            try:
                cluster.connect()
                yield cluster, machines
            finally:
                enter(hub)  # The network can only be taken down from there.


def enter(namespace):
    assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0


def received():
    return psutil.net_io_counters(pernic=True)["eth0"].bytes_recv


def random_results(count, size):
    """No rebuild could match them. Returns them with a function that has tasks take their checksums."""
    import tenure

    make, checksum = tenure.remote(os.urandom).options(keep=True), tenure.remote(zlib.crc32)
    refs = [make.options(scheduling_strategy="SPREAD").remote(size) for _ in range(count)]
    return refs, lambda: tenure.get([checksum.remote(ref) for ref in refs], timeout=60)


def lose_all_nodes_at_once():
    """The link needs 8 s for the results."""
    import tenure

    with behind_a_link("40mbit", nodes=2) as (_, nodes):
        refs, checksums = random_results(20, 2 * MB)
        expected = checksums()
        for node in nodes:
            node.kill()
        assert [zlib.crc32(value) for value in tenure.get(refs, timeout=60)] == expected


def test_results_wait_for_a_slow_link_and_then_outlive_every_node(sandboxed):
    sandboxed(lose_all_nodes_at_once)


def run_chains():
    import tenure

    with behind_a_link("1gbit", nodes=1):

        class Blob(bytes):
            """It is kept for its type. With `keep=True`, each step would be copied before the next read it."""

        first = tenure.remote(lambda: time.sleep(0.2) or Blob(2 * MB))
        step = tenure.remote(lambda value: Blob(value + b"x"))
        tenure.get(tenure.remote(len).remote(step.remote(first.remote())))  # Starts the worker.
        before, ends = received(), []
        for _ in range(5):
            value = first.remote()
            for _ in range(9):
                value = step.remote(value)
            ends.append(tenure.remote(len).remote(value))
        del value
        assert tenure.get(ends, timeout=60) == [2 * MB + 9] * 5
        # On a busy machine a step may take so long that it is copied after all.
        assert received() - before < 50 * MB


def test_the_dropped_steps_of_a_chain_are_not_all_copied(sandboxed):
    sandboxed(run_chains)


def fill_a_small_node():
    """The 30 results would take the node's store and disk three times over, and nothing holds them."""
    import tenure

    with behind_a_link("50mbit", nodes=1, store_bytes=16 * MB) as (cluster, (node,)):
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (4 * MB,) * 2)
        runs = cluster.folder / "runs"

        @tenure.remote(keep=True)
        def load():
            with runs.open("a") as file:
                file.write("x")
            return bytes(2 * MB)

        pending = [load.remote() for _ in range(30)]
        while pending:
            _, pending = tenure.wait(pending, fetch_local=False, timeout=60)
        assert len(runs.read_text()) == 30


def test_a_node_starts_no_task_while_its_results_await_a_slow_link(sandboxed):
    sandboxed(fill_a_small_node)
