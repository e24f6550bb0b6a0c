"""A task that catches a provisional `OwnerLostError`, and returns a value of its own."""

import time

import tenure
from support import GLANCE_S
from support.tasks import get, lend
from support.trace import eventually


@tenure.remote(resources={"reader": 1}, max_retries=0)
def read_or_fall_back(trace, handles):
    trace.stop_at("read")
    try:
        return tenure.get(handles[0])
    except tenure.exceptions.OwnerLostError:
        trace.stop_at("caught")
        return "fallback"


def test_a_task_runs_again_at_once_if_the_verdict_comes_before_it_returns(cluster, trace):
    """It used to rest for 10 s first, while its readers were shown an error that had become final."""
    [lender] = cluster.start(resources={"lender": 1})
    cluster.start(resources={"reader": 1})
    _, lent = get(lend.options(resources={"lender": 1}).remote())
    result = read_or_fall_back.remote(trace, [lent])
    trace.wait_for("read")
    cluster.head.pause()
    lender.pause()
    trace.open("read")
    trace.wait_for("caught")
    cluster.head.resume()
    lender.kill()

    def is_confirmed():
        return sum(it["alive"] for it in cluster.members()) == 2

    eventually(is_confirmed, "the verdict")
    time.sleep(GLANCE_S)  # The verdict is on its way to the reader's node.
    trace.open("caught")
    assert get(result) == "fallback"
    assert trace.count("caught") == 2
