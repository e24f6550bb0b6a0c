"""An actor dies on a node whose link has a backlog of small values."""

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
from tenure.exceptions import ActorDiedError, ActorUnavailableError

pytestmark = REPRODUCTION


class Process:
    def pid(self):
        return os.getpid()


def make_values(trace):
    """They take about 35 s on the slow link."""
    for number in range(20_000):
        yield number.to_bytes(900)
    trace.note("made")


def call_a_dead_actor(mbits: int):
    network, trace = Network(), Trace(scratch())
    cluster, host = Cluster(network.hub.address).__enter__(), network.add_host()
    cluster.start(host=host.address, prefix=host.prefix)
    actor = tenure.remote(Process).remote()
    pid = tenure.get(actor.pid.remote())
    if mbits:
        rule = f"tc qdisc add dev eth0 root tbf rate {mbits}mbit burst 64kb latency 50ms"
        subprocess.run([*host.prefix, *rule.split()], check=True)
    _stream = tenure.remote(make_values).remote(trace)
    trace.wait_for("made")
    os.kill(pid, signal.SIGKILL)
    died = time.monotonic()
    with pytest.raises((ActorDiedError, ActorUnavailableError)):
        tenure.get(actor.pid.remote())
    assert (took := time.monotonic() - died) < 12, f"the error came after {took:.0f} s"


@pytest.mark.parametrize("mbits", [0, 4], ids=["fast", "slow"])
def test_a_call_to_a_dead_actor_raises_behind_many_small_values(sandboxed, mbits):
    sandboxed(call_a_dead_actor, mbits)


OPEN_CASES = {"test_a_call_to_a_dead_actor_raises_behind_many_small_values[slow]": "throttle-6"}

EXPECTED_ERRORS = {"test_a_call_to_a_dead_actor_raises_behind_many_small_values": "the error came after"}
