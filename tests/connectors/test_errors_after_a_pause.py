"""A task has used an actor, and raises after its node's short pause. It belongs in tests/connectors."""

import time

import pytest

import tenure
from support.clusters import ON_MODEL
from tenure.util.queue import Queue


@tenure.remote(max_retries=0, **ON_MODEL)
def consume(queue, trace):
    trade = queue.get()
    trace.stop_at("gate")
    if trade == "bad":
        raise ValueError(trade)
    return trade


@tenure.remote(max_retries=0, **ON_MODEL)
def post(trade, *, queue, trace):
    if trade == "bad":
        raise ValueError(trade)
    queue.put(trade)
    trace.stop_at("gate")


@pytest.fixture
def queue(cluster):
    """Its node is never paused."""
    cluster.start(2, resources={"model": 1})
    return Queue(actor_options=cluster.start(1)[0].pin)


def pause_at_the_gate(cluster, trace, seconds):
    [node] = (it for it in cluster.nodes if it.name == trace.wait_for("gate").node)
    node.pause()
    time.sleep(seconds)
    node.resume()
    trace.open("gate")


@pytest.mark.parametrize("pause_s", [0, 2.5])
def test_a_consumers_error_is_reported_and_costs_no_item(cluster, queue, trace, pause_s):
    queue.put_nowait_batch(["bad", "good"])
    result = consume.remote(queue, trace)
    pause_at_the_gate(cluster, trace, pause_s)
    try:
        outcome = tenure.get(result)
    except ValueError:
        outcome = "raised"
    assert (outcome, len(queue)) == ("raised", 1)


@pytest.mark.parametrize("pause_s", [0, 2.5])
def test_a_batch_with_a_failed_item_makes_its_calls_once(cluster, queue, trace, pause_s):
    batch = post.map(["bad", "good"], queue=queue, trace=trace, chunksize=2)
    pause_at_the_gate(cluster, trace, pause_s)
    tenure.wait(batch)
    assert queue.get_nowait_batch(len(queue)) == ["good"]
