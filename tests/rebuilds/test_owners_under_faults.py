"""Cancelled tasks, rebuilds and blocked tasks, on real processes."""

import contextlib
import os
import time

import numpy as np
import pytest

import tenure
from support import MIB, PATIENCE_S, RECLAIM_LIMIT_S
from support.clusters import ON_MODEL
from support.marks import REPRODUCTION
from support.tasks import finish, gated, get
from tenure.exceptions import GetTimeoutError, NondeterministicTaskError, TaskCancelledError, TenureError

pytestmark = REPRODUCTION

# A dependent on default options is sent ahead to its input's node. One with SPREAD waits at its owner.
FOLLOWING = pytest.mark.parametrize(
    "strategy", [pytest.param("DEFAULT", id="default"), pytest.param("SPREAD", id="control_spread")]
)

# Such a dependent races its owner's word to stop, and mostly wins.
ROUNDS = 10


def outcome(handle, timeout):
    try:
        return tenure.get(handle, timeout=timeout)
    except TenureError as error:
        return type(error)


def settle(cluster):
    """Lets each node of one CPU finish what it had begun."""
    for node in cluster.nodes:
        if not node.killed:
            get(tenure.remote(lambda: None).options(**node.pin).remote())
    time.sleep(1)


@FOLLOWING
def test_dependent_of_a_cancelled_task_does_not_run_on_what_that_returns(cluster, trace, strategy):
    """A task that catches its interrupt returns a partial value, as scikit-learn's MLP does. Its dependent then runs on that
    value and publishes it, though every reader is told that both tasks were cancelled.
    """
    cluster.start(cpus=1)

    @tenure.remote
    def train(gate):
        with contextlib.suppress(KeyboardInterrupt):
            trace.stop_at(gate)
            return "whole"
        return "partial"

    @tenure.remote(scheduling_strategy=strategy)
    def publish(model):
        trace.note(f"published_{model}")

    get(publish.remote("warm"))
    for number in range(ROUNDS):
        model = train.remote(f"training{number}")
        published = publish.remote(model)
        trace.wait_for(f"training{number}")
        time.sleep(0.2)
        tenure.cancel(model)
        with pytest.raises(TaskCancelledError):
            get(published)
    settle(cluster)

    assert trace.count("published_partial") == 0


@FOLLOWING
def test_dependent_of_a_cancelled_task_fails_while_that_is_in_native_code(cluster, trace, strategy):
    """The cancelled task's own readers get their error at once. Its dependent's wait until the native call ends."""
    cluster.start(cpus=2)

    @tenure.remote
    def solve():
        # It stands for a long native call, during which Python raises no interrupt.
        while True:
            with contextlib.suppress(KeyboardInterrupt):
                return trace.stop_at("solving")

    solution = solve.remote()
    report = tenure.remote(lambda value: value).options(scheduling_strategy=strategy).remote(solution)
    trace.wait_for("solving")
    tenure.cancel(solution)
    with pytest.raises(TaskCancelledError):
        get(solution)
    seen = outcome(report, timeout=10)
    trace.open("solving")

    assert seen is TaskCancelledError


@FOLLOWING
def test_no_task_is_given_a_rebuild_that_differs_from_the_value_that_was_read(cluster, trace, strategy):
    """The owner refuses the rebuild, but a new dependent has already been run on it, and has published the second value."""
    first = cluster.start_model(cpus=1)

    @tenure.remote(**ON_MODEL)
    def quote(number):
        run = trace.note(f"quote{number}")
        if run > 1:
            trace.stop_at(f"rebuilding{number}")
        return np.full(MIB // 8, run)

    @tenure.remote(**ON_MODEL, scheduling_strategy=strategy)
    def publish(prices):
        trace.note(f"published_{prices[0]}")

    quotes = [quote.remote(number) for number in range(ROUNDS)]
    get([publish.remote(prices) for prices in quotes])
    cluster.replace_model(first)
    cluster.wait_for_nodes()
    for number, prices in enumerate(quotes):
        with pytest.raises(GetTimeoutError):
            tenure.get(prices, timeout=0.1)
        trace.wait_for(f"rebuilding{number}")
        again = publish.remote(prices)
        time.sleep(0.2)
        trace.open(f"rebuilding{number}")
        with pytest.raises(NondeterministicTaskError):
            get(again)
    settle(cluster)

    assert (trace.count("published_1"), trace.count("published_2")) == (ROUNDS, 0)


@pytest.mark.parametrize("is_read", [pytest.param(True, id="read"), pytest.param(False, id="control_unread")])
def test_inputs_are_reclaimed_once_nobody_wants_the_rebuild_that_waits_for_a_node(cluster, is_read):
    """A read that timed out has begun a rebuild, which no node fits. Neither `cancel` nor dropping every handle ends it, so
    it keeps its inputs in shared memory until the job ends.
    """
    model = cluster.start_model()
    cluster.start()
    market = tenure.put(np.ones(8 * MIB))
    risk = tenure.remote(lambda rates: rates[:MIB] * 2).options(**ON_MODEL).remote(market)
    finish(risk)
    model.kill()
    cluster.wait_for_nodes()
    if is_read:
        with pytest.raises(GetTimeoutError):
            tenure.get(risk, timeout=1)
    cluster.wait_until_stored(64 * MIB)
    tenure.cancel(risk, force=True)
    del market, risk
    deadline = time.monotonic() + RECLAIM_LIMIT_S
    while cluster.total("store_bytes") and time.monotonic() < deadline:
        time.sleep(0.5)

    assert cluster.total("store_bytes") == 0


@pytest.mark.parametrize("is_read", [pytest.param(True, id="read"), pytest.param(False, id="control_unread")])
def test_finished_chain_stops_running_again_once_nobody_wants_its_rebuild(cluster, trace, is_read):
    """The only task that wanted the chain is cancelled, and every handle is dropped. All 40 steps run again even so."""
    first = cluster.start_model()

    @tenure.remote(**ON_MODEL)
    def step(state=None):
        if trace.note("step") > 40:
            trace.stop_at("rebuilding")
            time.sleep(0.05)
        return np.ones(MIB // 8)

    state = step.remote()
    for _ in range(39):
        state = step.remote(state)
    finish(state)
    cluster.replace_model(first)
    cluster.wait_for_nodes()
    if is_read:
        total = tenure.remote(lambda state: state.sum()).remote(state)
        trace.wait_for("rebuilding")
        tenure.cancel(total)
        del total
    tenure.cancel(state)
    del state
    time.sleep(1)
    trace.open("rebuilding")
    time.sleep(5)

    assert trace.count("step") - 40 <= 2


@pytest.mark.parametrize("has_head", [pytest.param(False, id="no_head"), pytest.param(True, id="control")])
def test_results_that_share_a_lost_chain_replay_it_once_with_no_head(cluster, trace, has_head):
    """What a rebuild makes is kept for later readers only after a verdict. With none, each of 40 results that are read in
    turn replays the chain from its start: 820 steps for 40.
    """
    first = cluster.start_model()

    @tenure.remote(**ON_MODEL)
    def step(state=None):
        trace.note("step")
        return np.ones(2000) if state is None else state + 1

    snapshot = tenure.remote(lambda state: state * 2).options(**ON_MODEL)
    state, snapshots = step.remote(), []
    for _ in range(40):
        snapshots.append(snapshot.remote(state))
        if len(snapshots) < 40:
            state = step.remote(state)
    del state
    finish(*snapshots)
    second = cluster.start_model()
    get(tenure.remote(os.getpid).options(**second.pin).remote())
    if not has_head:
        cluster.head.kill()
    first.kill()
    if has_head:
        cluster.wait_for_nodes()
    time.sleep(1)
    assert [get(each)[0] for each in snapshots] == list(range(2, 82, 2))

    assert trace.count("step") - 40 <= 80


@pytest.mark.parametrize("is_busy", [pytest.param(True, id="busy"), pytest.param(False, id="control_idle")])
def test_wait_to_have_a_cpu_back_does_not_count_against_a_time_limit(cluster, trace, is_busy):
    """The parent's value is ready at once, but its node holds the answer back for 4 s, because another task has the CPU that
    it lent. The node then kills the parent at its limit, with TaskTimeoutError.
    """
    here, there = cluster.start(2, cpus=1)
    elsewhere = there.pin

    @tenure.remote(**here.pin, max_retries=0)
    def parent(gate):
        return tenure.get(gated.options(**elsewhere).remote(trace, gate, 42))

    def run(gate, timeout, neighbour_stays):
        result = parent.options(timeout=timeout).remote(gate)
        trace.wait_for(gate)
        neighbour = gated.options(**here.pin).remote(trace, f"{gate}_neighbour")
        trace.wait_for(f"{gate}_neighbour")
        if not neighbour_stays:
            trace.open(f"{gate}_neighbour")
        trace.open(gate)
        seen = outcome(result, timeout=PATIENCE_S)
        trace.open(f"{gate}_neighbour")
        get(neighbour)
        return seen

    assert run("warm", None, neighbour_stays=False) == 42

    assert run("timed", 3, neighbour_stays=is_busy) == 42
