"""What a death costs results that were only carried, or read once."""

import os
import time

import pytest

import tenure
from support import MIB
from support.clusters import ON_MODEL
from support.tasks import digest, digest_of, finish, get, make, noise

OPEN_CASES = {
    "test_value_that_another_node_has_read_outlives_its_maker[8000-True]": "stray-2",
}

PARTS = 6


@tenure.remote
def load(trace, number):
    trace.note("load")
    time.sleep(0.05)
    return noise(number)


@tenure.remote
def look_up(trace, catalogue, key):
    """Also says how many loads had begun before this task did."""
    loads = trace.count("load")
    return loads, digest(tenure.get(catalogue[key]))


@tenure.remote
def count(handles):
    return len(handles)


@tenure.remote
def draw(size):
    return os.urandom(size)


def lose(cluster, node) -> None:
    """The driver has heard of the death, and the one CPU that is left has a worker."""
    node.kill()
    cluster.start_model(cpus=1)
    get(count.remote([]))


@pytest.mark.parametrize("given", ["one entry", "whole catalogue"])
def test_task_waits_only_for_the_lost_result_that_it_reads(cluster, trace, given):
    node = cluster.start_model()
    catalogue = {number: load.remote(trace, number) for number in range(PARTS)}
    finish(*catalogue.values())
    lose(cluster, node)
    loads, seen = get(look_up.remote(trace, {0: catalogue[0]} if given == "one entry" else catalogue, 0))
    assert seen == digest(noise(0))
    assert loads <= PARTS + 1


@pytest.mark.parametrize("how", ["held", "carried"])
def test_loss_reruns_no_call_whose_result_nobody_reads(cluster, trace, how):
    node = cluster.start_model()
    handle = make.remote(trace, 0)
    finish(handle)
    lose(cluster, node)
    get(count.remote([handle] if how == "carried" else []))
    time.sleep(2)
    assert trace.count("make") == 1


@pytest.mark.parametrize("verify", [True, False])
@pytest.mark.parametrize("size", [8000, MIB // 16])
def test_value_that_another_node_has_read_outlives_its_maker(cluster, size, verify):
    maker, [reader] = cluster.start_model(), cluster.start()
    read = digest_of.options(**reader.pin)
    # A task that waits a second for its worker has its input listed.
    get(read.remote(b""))
    handle = draw.options(verify=verify, **ON_MODEL).remote(size)
    first = get(read.remote(handle))
    time.sleep(2)
    cluster.replace_model(maker)
    try:
        second = digest(get(handle))
    except tenure.exceptions.NondeterministicTaskError:
        second = "refused"
    assert second == first
