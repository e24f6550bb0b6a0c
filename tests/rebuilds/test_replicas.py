"""Chains of costly steps, whose states get a second copy so that a rebuild need not begin at the start."""

import time

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.clusters import ON_MODEL
from support.tasks import digest, finish, get, noise
from support.trace import eventually

DEPTH, STEP_S, STATE_BYTES = 12, 0.4, 64 << 10


@tenure.remote(**ON_MODEL, backup=False)
def step(trace, state, gate: str | None = None):
    trace.note("step")
    if gate:
        trace.stop_at(gate)
    time.sleep(STEP_S)
    return noise(1, STATE_BYTES) if state is None else ~state


def chain(trace, last_gate: str | None = None) -> tenure.ObjectRef:
    state = None
    for _ in range(DEPTH - 1):
        state = step.remote(trace, state)
    return step.remote(trace, state, last_gate)


@pytest.fixture
def model(cluster):
    """The only node that can run a step. Another stands beside it."""
    cluster.start()
    return cluster.start_model()


def test_a_chain_whose_node_dies_late_repeats_only_its_last_steps(cluster, trace, model):
    last = chain(trace, last_gate="last")
    trace.wait_for("last")
    cluster.replace_model(model)
    trace.open("last")
    assert digest(get(last)) == digest(~noise(1, STATE_BYTES))
    assert trace.count("step") - DEPTH <= 2
    del last
    cluster.wait_until_empty()


def test_one_replica_stays_behind_a_finished_chain_and_only_on_disk(cluster, trace, model):
    last = chain(trace)
    finish(last)

    def is_settled() -> bool:
        on_disk = cluster.total("disk_bytes") // STATE_BYTES
        return (cluster.total("store_objects"), on_disk) == (1, 2)

    eventually(is_settled, "the last state to be alone in memory, and two copies on disk", RECLAIM_LIMIT_S)
    cluster.replace_model(model)
    assert digest(get(last)) == digest(~noise(1, STATE_BYTES))
    assert trace.count("step") - DEPTH == 1
    del last
    cluster.wait_until_empty()
    eventually(lambda: cluster.total("disk_bytes") == 0, "the disks to empty")
