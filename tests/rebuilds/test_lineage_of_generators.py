"""Rebuilds through generators and through children that cannot run again."""

import os
import signal
import time

import numpy as np
import pytest

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.clusters import disk_bytes
from support.scenes.disturbed_streams import total
from support.tasks import finish, gated, get
from support.trace import eventually
from tenure.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# The controls' rebuilds take under 2 s.
REBUILD_LIMIT_S = 25


def lose_the_only_node(cluster, node, **options):
    """Leaves an idle node of the same kind, on which everything can be rebuilt."""
    time.sleep(1)
    cluster.start(**options)
    node.kill()


def block(number, size=4 * MIB):
    return np.full(size // 8, number, dtype=np.int64)


def small(number):
    """It is too large to ride in a message, so it stays on its node."""
    return block(number, 8000)


load = tenure.remote(block)


# 2. A result relies on a rebuild, though a child of its task may run only on one node.


def read_on(node_id):
    return load.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node_id, soft=False)).remote(
        7, 8000
    )


def read_after_that_node_dies(cluster, submit):
    [node] = cluster.start()
    [node_id] = [each["NodeID"] for each in tenure.nodes() if node.name in each["Resources"]]
    result = submit(node_id)
    finish(result)
    lose_the_only_node(cluster, node)
    assert tenure.get(result, timeout=REBUILD_LIMIT_S)[0] == 14


def test_a_result_whose_child_was_tied_to_a_node_outlives_that_node(cluster):
    read_after_that_node_dies(cluster, tenure.remote(lambda node_id: 2 * tenure.get(read_on(node_id))).remote)


def test_control_a_result_whose_input_was_tied_to_a_node_outlives_that_node(cluster):
    read_after_that_node_dies(
        cluster, lambda node_id: tenure.remote(lambda it: 2 * it).remote(read_on(node_id))
    )


# 3. A rebuild that has a generator in its history waits for ever for its turn.


@tenure.remote(backpressure=1)
def scenarios(ending, *curves):
    number = 0
    while number < 3 or ending == "cancelled":
        yield small(number + sum(curve[0] for curve in curves))
        number += 1
    if ending == "raises":
        raise ValueError("the fourth scenario is bad")


def read_lost_items(cluster, ending):
    [node] = cluster.start()
    stream = scenarios.remote(ending, *[load.remote(number) for number in range(8)])
    items = [next(stream) for _ in range(3)]
    tenure.cancel(stream) if ending == "cancelled" else list(stream)
    lose_the_only_node(cluster, node)
    assert [value[0] for value in tenure.get(items, timeout=REBUILD_LIMIT_S)] == [28, 29, 30]


@pytest.mark.parametrize("ending", ["cancelled", "raises"])
def test_lost_items_of_a_generator_that_did_not_return_are_rebuilt(cluster, ending):
    read_lost_items(cluster, ending)


def test_control_lost_items_of_a_generator_that_returned_are_rebuilt(cluster):
    read_lost_items(cluster, "returns")


@tenure.remote
def relay(handles):
    yield small(0)
    yield from map(tenure.get, handles)
    raise ValueError("there are no more")


def test_a_generator_that_reads_later_results_is_rebuilt(cluster, trace):
    [node] = cluster.start()
    start = gated.remote(trace, "late", 1)
    late = total.remote(*[load.remote(start) for _ in range(8)])
    stream = relay.remote([late])
    items = [next(stream)]
    trace.open("late")
    items.append(next(stream))
    del late
    lose_the_only_node(cluster, node)
    assert [value[0] for value in tenure.get(items, timeout=REBUILD_LIMIT_S)] == [0, 8]


@tenure.remote(backpressure=1)
def paths(trace, count, crashes):
    for number in range(count):
        if crashes and number == count - 1 and trace.note("last item") == 1:
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        yield small(number)


def read_lost_total(cluster, trace, crashes):
    [node] = cluster.start()
    price, prices = tenure.remote(lambda path, curve: small(path[0] + curve[0])), []
    for number, path in enumerate(paths.remote(trace, 10, crashes)):
        prices.append(price.remote(path, load.remote(number)))
        finish(prices[-1])
    result = total.remote(*prices)
    del prices, path
    finish(result)
    lose_the_only_node(cluster, node)
    assert tenure.get(result, timeout=REBUILD_LIMIT_S)[0] == 90


def test_a_result_made_from_a_generator_that_was_retried_is_rebuilt(cluster, trace):
    read_lost_total(cluster, trace, crashes=True)


def test_control_a_result_made_from_a_generator_that_ran_once_is_rebuilt(cluster, trace):
    read_lost_total(cluster, trace, crashes=False)


# 6. Lost results that were made from a generator's items are read one by one.


@tenure.remote
def calibrate(trace, before=0):
    trace.note("step")
    return small(1) + before


def fan_out(trace, count, model):
    trace.note("source")
    for number in range(count):
        yield small(number) + model


def runs_for_reads_in_order(cluster, trace, source):
    [node] = cluster.start()
    model = calibrate.remote(trace)
    for _ in range(39):
        model = calibrate.remote(trace, model)
    results = [total.remote(item) for item in source.remote(trace, 100, model)]
    del model
    finish(*results)
    lose_the_only_node(cluster, node)
    assert [get(result)[0] for result in results] == [*range(40, 140)]
    runs = {"source": trace.count("source") - 1, "steps": trace.count("step") - 40}
    assert runs["source"] <= 3 and runs["steps"] <= 3 * 40, f"run again: {runs}"


def test_the_history_behind_a_generator_is_rebuilt_once_for_many_reads(cluster, trace):
    runs_for_reads_in_order(cluster, trace, tenure.remote(fan_out))


def test_control_the_history_behind_many_returns_is_rebuilt_once_for_many_reads(cluster, trace):
    source = tenure.remote(num_returns=100)(lambda *arguments: list(fan_out(*arguments)))
    runs_for_reads_in_order(cluster, trace, source)


# 7. Arguments that only a generator's recipe needs are never let go.


def advance(state, data):
    return state + data[0]


def advance_as_a_stream(state, data):
    yield advance(state, data)


def disk_after_a_long_chain(cluster, folder, step):
    cluster.add_node(cpus=2)
    os.environ["TMPDIR"] = str(folder)
    tenure.init(address=cluster.address, object_store_memory=64 * MIB)
    state = tenure.put(small(0))
    for number in range(120):
        state = step(state, block(number))
        finish(state)
    assert get(state)[0] == sum(range(120))
    eventually(lambda: disk_bytes(folder) < 128 * MIB, "480 MiB of dropped arguments to go", RECLAIM_LIMIT_S)


def test_a_chain_of_generators_does_not_keep_all_its_dropped_arguments(cluster, tmp_path):
    (tmp_path / "spill").mkdir(mode=0o700)
    step = tenure.remote(advance_as_a_stream)
    disk_after_a_long_chain(cluster, tmp_path / "spill", lambda *arguments: next(step.remote(*arguments)))


def test_control_a_chain_of_tasks_does_not_keep_all_its_dropped_arguments(cluster, tmp_path):
    (tmp_path / "spill").mkdir(mode=0o700)
    disk_after_a_long_chain(cluster, tmp_path / "spill", tenure.remote(advance).remote)


# 8. A generator's rebuild has no backpressure.


@tenure.remote(backpressure=2)
def blocks(count):
    yield from map(block, range(count))


def spill_of_a_rebuild(cluster, make_items):
    options = {"cpus": 1, "store_bytes": 64 * MIB}
    [node] = cluster.start(**options)
    summarise, summaries = tenure.remote(lambda item: small(item[0])), []
    for item in make_items():
        summaries.append(summarise.remote(item))
        finish(summaries[-1])
    result = total.remote(*summaries)
    del summaries, item
    finish(result)
    time.sleep(1)
    assert cluster.total("spilled_bytes_total") == 0
    lose_the_only_node(cluster, node, **options)
    assert get(result)[0] == sum(range(100))
    time.sleep(2)
    assert cluster.total("spilled_bytes_total") <= 64 * MIB


def test_a_rebuild_through_a_generator_fits_where_its_first_run_did(cluster):
    spill_of_a_rebuild(cluster, lambda: blocks.remote(100))


def test_control_a_rebuild_through_tasks_fits_where_its_first_run_did(cluster):
    spill_of_a_rebuild(cluster, lambda: map(load.remote, range(100)))
