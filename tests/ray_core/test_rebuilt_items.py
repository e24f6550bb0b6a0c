"""A generator's items are rebuilt, once, however it ended."""

import itertools
import os
import time

import numpy as np
import pytest

import tenure
from support import MIB
from support.actors import other_driver
from support.clusters import ON_MODEL
from support.ray_cases import run, take
from support.tasks import get

# 2. The items of a generator that has failed or been cancelled are never rebuilt.


def rebuild_items(cluster, ending):
    def load(number):
        return np.full(MIB // 2, float(number))  # 4 MiB

    def steps(*parts):
        for step in itertools.count() if ending == "cancelled" else range(3):
            yield np.full(50_000, sum(part[0] for part in parts) + step)
        if ending == "raised":
            raise LookupError

    node = cluster.start_model()
    stream = run(steps, *[run(load, number, **ON_MODEL) for number in range(8)], backpressure=4, **ON_MODEL)
    items = [take(stream) for _ in range(3)]
    if ending == "cancelled":
        tenure.cancel(stream)
    tenure.wait([stream.completed()])
    time.sleep(1)
    cluster.replace_model(node)
    assert [it[0] for it in tenure.get(items, timeout=30)] == [28, 29, 30]


@pytest.mark.parametrize("ending", ["cancelled", "raised"])
def test_lost_items_are_rebuilt_however_their_generator_ended(cluster, ending):
    rebuild_items(cluster, ending)


def test_control_lost_items_of_a_generator_that_returned_are_rebuilt(cluster):
    rebuild_items(cluster, "returned")


def rebuild_from_an_early_item(cluster, gate, tally, crashes):
    def steps():
        yield np.ones(50_000)
        gate.enter()
        if crashes and tally.add() == 1:
            os._exit(1)

    def total(*parts):
        return np.full(50_000, sum(part[0] for part in parts))

    node = cluster.start_model(cpus=4)
    stream = run(steps, **ON_MODEL)
    early = run(total, take(stream), **ON_MODEL)
    tenure.wait([early], fetch_local=False)
    time.sleep(0.3)
    parts = [run(lambda it: np.full(MIB // 2, float(it)), number, **ON_MODEL) for number in range(8)]
    result = run(total, early, *parts, **ON_MODEL)
    tenure.wait([result], fetch_local=False)
    del early, parts
    gate.open()
    get(stream.completed())
    time.sleep(1)
    cluster.replace_model(node)
    assert tenure.get(result, timeout=30)[0] == 29


def test_a_result_is_rebuilt_from_an_item_whose_generator_was_retried_later(cluster, gate, tally):
    rebuild_from_an_early_item(cluster, gate, tally, crashes=True)


def test_control_a_result_is_rebuilt_from_an_item_whose_generator_was_not_retried(cluster, gate, tally):
    rebuild_from_an_early_item(cluster, gate, tally, crashes=False)


# 15. Pre-emption fails a generator.


def stream_beside_an_urgent_job(cluster, priority):
    def progress():
        for step in range(16):
            time.sleep(0.5)
            yield step, time.time()

    cluster.start(resources={"licence": 1})
    stream = run(progress, resources={"licence": 1})
    first = take(stream)
    job = "say(ray.get(ray.remote(resources={'licence': 1})(lambda: 'done').remote()))"
    assert other_driver(cluster, job, priority=priority) == ["done"]
    assert [step for step, _ in get([first, *stream])] == list(range(16))


def test_preemption_fails_no_generator(cluster):
    stream_beside_an_urgent_job(cluster, priority=10)


def test_control_a_job_of_equal_priority_fails_no_generator(cluster):
    stream_beside_an_urgent_job(cluster, priority=0)


def count_rebuilds(cluster, tally, is_one_by_one):
    def rows():
        tally.add()
        yield from (np.full(5_000, number) for number in range(40))

    node = cluster.start_model()
    doubled = [run(lambda it: 2 * it, row, **ON_MODEL) for row in run(rows, **ON_MODEL)]
    tenure.wait(doubled, num_returns=40, fetch_local=False)
    cluster.replace_model(node)
    values = [get(it) for it in doubled] if is_one_by_one else get(doubled)
    assert [it[0] for it in values] == list(range(0, 80, 2))
    assert len(tally.notes()) <= 10


def test_results_of_items_that_are_read_one_by_one_share_their_generators_rebuild(cluster, tally):
    count_rebuilds(cluster, tally, is_one_by_one=True)


def test_control_results_of_items_that_are_read_at_once_share_their_generators_rebuild(cluster, tally):
    count_rebuilds(cluster, tally, is_one_by_one=False)
