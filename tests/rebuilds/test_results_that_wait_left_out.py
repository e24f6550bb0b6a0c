"""A random result that nobody has read, and that `wait` had not called ready, may be made again."""

import os

import pytest

import tenure
from support import KIB
from support.clusters import ON_MODEL
from support.tasks import get


@tenure.remote(**ON_MODEL)
def simulate(trace):
    trace.stop_at("begun")
    return os.urandom(200 * KIB)


def is_readable(handle) -> bool:
    try:
        return len(get(handle)) == 200 * KIB
    except tenure.exceptions.NondeterministicTaskError:
        return False


@pytest.mark.parametrize("wait", ["none", "timed_out", "timed_out_in_place", "after_the_loss"])
def test_a_result_that_wait_has_not_returned_outlives_its_node(cluster, trace, wait):
    doomed = cluster.start_model()
    handles = [simulate.remote(trace) for _ in range(10)]
    if wait.startswith("timed_out"):
        _, handles = tenure.wait(handles, timeout=0.2, fetch_local=wait == "timed_out")
    trace.open("begun")
    cluster.wait_until_finished(10)
    cluster.replace_model(doomed)
    cluster.wait_for_nodes()
    if wait == "after_the_loss":
        handles, _ = tenure.wait(handles, num_returns=10, fetch_local=False)
    assert sum(map(is_readable, handles)) == 10
