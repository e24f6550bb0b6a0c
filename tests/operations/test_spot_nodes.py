"""A fleet whose machines come and go: what keeps off them, and what a notice costs."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import joblib
import pytest

import tenure
from support import MIB, PATIENCE_S
from support.clusters import ON_MODEL, SPOT
from support.processes import memory_mib
from support.tasks import digest, finish, get, make, noise, where
from support.trace import eventually, this_node
from tenure._submit.agents import Agents


def drain(node) -> None:
    node.process.terminate()
    assert node.process.wait(PATIENCE_S) == 0
    node.killed = True


def member_of(cluster, node) -> dict:
    return next(member for member in cluster.members() if member["pid"] == node.process.pid)


def begin_drain(cluster, node) -> None:
    node.process.terminate()
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")


@pytest.fixture
def lasting(cluster):
    """The one node of four that is no spot node."""
    cluster.add_nodes(3, cpus=2, **SPOT)
    return cluster.start()[0]


@tenure.remote(num_cpus=1)
class Counter:
    def __init__(self):
        self.count = 0

    def add(self, trace=None):
        if trace:
            trace.stop_at("gate")
        self.count += 1
        return this_node(), self.count


def test_a_returned_put_outlives_the_drain_of_its_idle_node(cluster):
    (node,) = cluster.start(**SPOT)
    (handle,) = get(tenure.remote(lambda: [tenure.put(noise(1))]).remote())
    drain(node)
    assert digest(get(handle)) == digest(noise(1))


def test_parents_keep_off_spot_nodes(lasting):
    parent = tenure.remote(lambda: (this_node(), tenure.get([where.remote() for _ in range(8)])))
    for _ in range(3):
        assert {node for node, _ in get([parent.remote(), parent.remote()])} == {lasting.name}


def test_a_parent_that_submits_through_a_helper_keeps_off_once_it_is_known(cluster):
    def ask():
        return tenure.get(where.remote())

    parent = tenure.remote(lambda: (this_node(), ask()))
    cluster.start(3, **SPOT)
    get(parent.remote())
    (lasting,) = cluster.start()
    assert {get(parent.remote())[0] for _ in range(4)} == {lasting.name}


def test_actors_keep_off_spot_nodes_until_the_others_are_full(lasting):
    counters = [Counter.remote() for _ in range(5)]
    nodes = [node for node, _ in get([counter.add.remote() for counter in counters])]
    assert nodes[:2] == [lasting.name] * 2 and lasting.name not in nodes[2:]


def test_parents_that_outnumber_the_lasting_cpus_use_the_whole_fleet(lasting, trace):
    parent = tenure.remote(lambda: trace.stop_at("gate") or tenure.get(where.remote()))
    parents = [parent.remote() for _ in range(8)]
    trace.wait_for("gate", times=8)
    trace.open("gate")
    finish(*parents)


def test_a_submitted_script_prefers_a_node_that_lasts(cluster):
    cluster.add_nodes(3, cpus=0, **SPOT)
    node = cluster.add_node()
    eventually(lambda: len(cluster.members()) == 4, "the nodes to join")
    assert Agents(cluster.address).hosts()[0].node == int(member_of(cluster, node)["id"], 16)


def test_a_drain_gives_its_results_to_a_node_that_lasts(cluster, lasting, trace):
    leaver, *others = cluster.nodes[:3]
    results = [make.options(**leaver.pin).remote(trace, seed) for seed in range(12)]
    finish(*results)
    drain(leaver)
    for node in others:
        node.kill()
    assert list(map(digest, get(results))) == [digest(noise(seed)) for seed in range(12)]


def test_a_drain_moves_an_actor_and_uses_no_restart(cluster):
    node = cluster.start_model()
    counter = Counter.options(max_restarts=1, **ON_MODEL).remote()
    for _ in range(3):
        assert get(counter.add.remote()) == (node.name, 1)
        leaver, node = node, cluster.start_model()
        drain(leaver)
    assert get(counter.add.remote()) == (node.name, 1)
    node = cluster.replace_model(node)
    assert get(counter.add.options(max_task_retries=1).remote()) == (node.name, 1)


def test_a_call_waits_for_a_moved_actor_that_is_slow_to_start(cluster, trace):
    @tenure.remote(max_restarts=1, **ON_MODEL)
    class Model:
        def __init__(self):
            if trace.note("start") > 1:
                trace.stop_at("gate")

        def where(self):
            return this_node()

    leaver = cluster.start_model()
    model = Model.remote()
    get(model.where.remote())
    successor = cluster.start_model()
    drain(leaver)
    trace.wait_for("gate")
    call = model.where.remote()
    time.sleep(9)  # A driver gives up on an actor that has been restarting for 8 s.
    trace.open("gate")
    assert get(call) == successor.name


def test_a_moving_actor_finishes_its_call_and_fails_none(cluster, trace):
    node = cluster.start_model()
    counter = Counter.options(max_restarts=1, **ON_MODEL).remote()
    # Its worker is sent 512 ahead, which it also finishes.
    calls = [counter.add.remote(trace), *(counter.add.remote() for _ in range(700))]
    trace.wait_for("gate")
    successor = cluster.start_model()
    begin_drain(cluster, node)
    trace.open("gate")
    answers = get(calls)
    before = sum(name == node.name for name, _ in answers)
    assert answers[:before] == [(node.name, count + 1) for count in range(before)]
    assert answers[before:] == [(successor.name, count + 1) for count in range(len(calls) - before)] != []
    assert node.process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("has_restart", [False, True], ids=["no restart", "nowhere to go"])
def test_an_actor_that_cannot_move_serves_on(cluster, has_restart):
    node = cluster.start_model()
    counter = Counter.options(max_restarts=int(has_restart), **ON_MODEL).remote()
    assert get(counter.add.remote()) == (node.name, 1)
    cluster.start() if has_restart else cluster.start_model()
    begin_drain(cluster, node)
    assert get(counter.add.remote()) == (node.name, 2)
    node.kill()
    if has_restart:
        for _ in range(2):  # The end of the drain has used no restart.
            node = cluster.start_model()
            assert get(counter.add.options(max_task_retries=1).remote()) == (node.name, 1)
            node.kill()
    with pytest.raises(tenure.exceptions.ActorDiedError):
        get(counter.add.options(max_task_retries=1).remote())


def count_calls() -> tuple[str, int]:
    sys.calls = getattr(sys, "calls", 0) + 1
    return this_node(), sys.calls


def test_a_drain_waits_for_an_executor_of_one_worker_which_keeps_its_state(cluster):
    nodes = {node.name: node for node in cluster.start(2)}
    with tenure.Executor(1) as pool:
        name, _ = pool.submit(count_calls).result(PATIENCE_S)
        begin_drain(cluster, nodes[name])
        assert [pool.submit(count_calls).result(PATIENCE_S) for _ in range(3)] == [
            (name, n) for n in (2, 3, 4)
        ]
    assert nodes[name].process.wait(PATIENCE_S) == 0


def test_an_executor_of_one_worker_keeps_off_spot_nodes(lasting):
    with tenure.Executor(1) as pool:
        assert pool.submit(this_node).result(PATIENCE_S) == lasting.name


@pytest.mark.parametrize("kind", ["executor", "joblib"])
def test_a_pool_grows_with_the_cluster(cluster, trace, monkeypatch, kind):
    monkeypatch.setattr(os, "cpu_count", lambda: 1)
    cluster.start(cpus=2)

    def grow():
        trace.wait_for("gate", times=2)
        cluster.add_node(cpus=8)
        try:
            trace.wait_for("gate", times=10)
        finally:
            trace.open("gate")

    with ThreadPoolExecutor(1) as thread:
        grown = thread.submit(grow)
        if kind == "joblib":
            with joblib.parallel_config("tenure"):
                joblib.Parallel()(joblib.delayed(trace.stop_at)("gate") for _ in range(30))
        else:
            with tenure.Executor() as pool:
                for _ in range(30):
                    pool.submit(trace.stop_at, "gate")
        grown.result()
    assert trace.count("gate") == 30


def test_an_idle_worker_gives_its_free_memory_back(local):
    @tenure.remote
    def fragment():
        blocks = [(b"x" * MIB, b"y" * 1000) for _ in range(200)]
        return os.getpid(), len(blocks), memory_mib(os.getpid(), "VmRSS")

    pid, _, peak = get(fragment.remote())
    eventually(lambda: memory_mib(pid, "VmRSS") < peak - 190, "the memory to be returned", 15)
