"""Many values under 1 KiB cross a slow link, and nothing has failed."""

import os
import signal
import subprocess
import time

import pytest
from harness.sandbox import scratch
from network import Network

import tenure
from support.clusters import Cluster
from support.marks import REPRODUCTION
from support.trace import Trace

pytestmark = REPRODUCTION

# These take over 35 s on the slow link.
VALUES, VALUE_BYTES = 20_000, 900
LINKS = pytest.mark.parametrize("mbits", [0, 4], ids=["fast", "slow"])


class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count

    def lend(self):
        return tenure.put(bytes(5000)), os.getpid()

    def keep(self, handles, trace):
        self.handles = handles
        trace.note("kept")

    def pass_on(self, other, trace):
        tenure.get(other.keep.remote(self.handles, trace))

    def read(self):
        return len(tenure.get(self.handles[0]))


def start_node(mbits: int):
    """Returns the cluster, and an idle actor on its only node, whose link has this rate in each direction."""
    network = Network()
    cluster, host = Cluster(network.hub.address).__enter__(), network.add_host()
    cluster.start(host=host.address, prefix=host.prefix)
    counter = tenure.remote(Counter).remote()
    assert tenure.get(counter.add.remote()) == 1
    for prefix, device in [(host.prefix, "eth0"), ((), "bridge0")] if mbits else []:
        rule = f"tc qdisc add dev {device} root tbf rate {mbits}mbit burst 64kb latency 50ms"
        subprocess.run([*prefix, *rule.split()], check=True)
    return cluster, counter


def small_values(count=VALUES):
    for number in range(count):
        yield number.to_bytes(VALUE_BYTES)


def start_backlog(node):
    """Returns a stream whose items the node has made, and needs about 30 s to send on the slow link."""
    trace = Trace(scratch())

    def make():
        yield from small_values(16_000)
        trace.note("made")

    stream = tenure.remote(make).options(**node.pin).remote()
    trace.wait_for("made")
    return stream


def read_in_a_task(mbits: int):
    start_node(mbits)
    trace = Trace(scratch())

    @tenure.remote
    def total(handles):
        trace.note("begun")
        return sum(map(len, tenure.get(handles)))

    answer = total.remote([*map(tenure.put, small_values())])
    while not tenure.wait([answer], timeout=1)[0]:
        assert trace.count("begun") <= 1, "the task has begun again"
    assert tenure.get(answer) == VALUES * VALUE_BYTES


def send_beside_an_actor(way: str, mbits: int):
    _, counter = start_node(mbits)
    if way == "arguments":
        total = tenure.remote(lambda *values: sum(map(len, values)))
        size = tenure.get(total.remote(*map(tenure.put, small_values())))
    else:
        streams = [tenure.remote(small_values).remote(VALUES // 2) for _ in range(2)]
        size = sum(len(tenure.get(item)) for stream in streams for item in stream)
    assert size == VALUES * VALUE_BYTES
    try:
        assert tenure.get(counter.add.remote()) == 2
    except tenure.exceptions.ActorDiedError as error:
        raise AssertionError("the actor has died") from error


def read_from_a_dead_owner(mbits: int):
    cluster, counter = start_node(mbits)
    handle, owner = tenure.get(counter.lend.remote())
    _stream = start_backlog(cluster.nodes[0])
    os.kill(owner, signal.SIGKILL)
    died = time.monotonic()
    time.sleep(1)
    with pytest.raises(tenure.exceptions.OwnerLostError):
        tenure.get(handle)
    assert (took := time.monotonic() - died) < 10, f"the error came after {took:.0f} s"


def borrow_from_a_lost_node(mbits: int):
    (cluster, borrower), trace = start_node(mbits), Trace(scratch())
    [other] = cluster.start(cpus=1)
    lender = tenure.remote(Counter).options(**other.pin).remote()
    tenure.get(lender.keep.remote([tenure.put(bytes(5000))], trace))
    stream = start_backlog(cluster.nodes[0])
    lender.pass_on.remote(borrower, trace)
    trace.wait_for("kept", 2)
    other.kill()
    time.sleep(15)
    tenure.get(stream.completed())
    assert tenure.get(borrower.read.remote()) == 5000


@LINKS
def test_a_borrowed_value_outlasts_its_lender_behind_many_small_values(sandboxed, mbits):
    sandboxed(borrow_from_a_lost_node, mbits)


@LINKS
def test_an_owners_death_is_reported_behind_many_small_values(sandboxed, mbits):
    sandboxed(read_from_a_dead_owner, mbits)


@LINKS
def test_a_task_that_reads_many_small_values_runs_once(sandboxed, mbits):
    sandboxed(read_in_a_task, mbits)


@LINKS
@pytest.mark.parametrize("way", ["arguments", "items"])
def test_an_actor_outlasts_many_small_values(sandboxed, way, mbits):
    sandboxed(send_beside_an_actor, way, mbits)
