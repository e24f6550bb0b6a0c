"""A job stays killed though its driver did not hear of it."""

import os
import time

import pytest
from harness import puppet
from harness.sandbox import scratch
from network import Network

import tenure
from support.clusters import Cluster
from support.marks import REPRODUCTION
from support.processes import command
from support.scenes.late_faults import REFUSED
from support.tasks import get
from support.trace import Trace, eventually
from tenure.exceptions import JobKilledError

pytestmark = REPRODUCTION


# known-65: a job that was killed comes back.


def start_nightly(address: str):
    tenure.init(address=address, name="nightly")


def book(trace):
    try:
        return get(tenure.remote(lambda: trace.note("booked")).remote())
    except JobKilledError:
        return REFUSED


def kill_a_job_whose_driver_is_cut_off(head_restarts: bool):
    network, trace = Network(), Trace(scratch())
    cluster, far = Cluster(network.hub.address).__enter__(), network.add_host()
    for host in network.add_host(), network.add_host():
        cluster.add_node(host=host.address, prefix=host.prefix)
    cluster.wait_for_nodes()
    os.environ["TENURE_ADDRESS"] = cluster.address
    driver = puppet.Driver("driver", far.prefix)
    driver.call(start_nightly, cluster.address)
    assert driver.call(book, trace) == 1

    heal = network.unplug(far)
    killed = command("kill", "nightly")
    assert killed.returncode == 0, killed.stderr
    time.sleep(12)
    if head_restarts:
        cluster.head.kill()
        cluster.head.start()
        eventually(lambda: command("status").returncode == 0, "the head")
    time.sleep(2)
    heal()
    time.sleep(10)
    outcome = driver.call(book, trace)
    assert (outcome, trace.count("booked")) == (REFUSED, 1), f"the killed job has made booking {outcome}"


@pytest.mark.parametrize("head_restarts", [True, pytest.param(False, id="control")])
def test_a_killed_job_stays_killed_though_its_driver_was_cut_off(sandboxed, head_restarts):
    sandboxed(kill_a_job_whose_driver_is_cut_off, head_restarts)
