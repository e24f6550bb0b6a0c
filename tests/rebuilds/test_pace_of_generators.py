"""A generator's rebuild keeps its pace, though its first item is unlike the others."""

import time

import pytest

import tenure
from support import KIB, MIB
from support.tasks import finish, get

HEARTBEATS_S = 3


@tenure.remote(backpressure=2)
def blocks(has_header):
    if has_header:
        yield "header"
    for number in range(100):
        yield bytes([number]) * (4 * MIB)


@tenure.remote
def summarise(*_values):
    return bytes(2 * KIB)


@tenure.remote
def summarise_late(trace, _value):
    """Its rebuild is as late as a busy machine can make one."""
    time.sleep(3 * (trace.note("late") > 1))
    return bytes(2 * KIB)


@pytest.mark.parametrize("first_item", ["block", "header", "block_read_late"])
def test_a_generators_rebuild_fits_its_store_whatever_its_first_item(cluster, trace, first_item):
    options = {"cpus": 2 if first_item == "block_read_late" else 1, "store_bytes": 64 * MIB}
    [node], summaries = cluster.start(**options), []
    for item in blocks.remote(first_item == "header"):
        is_late = first_item == "block_read_late" and not summaries
        summaries.append(summarise_late.remote(trace, item) if is_late else summarise.remote(item))
        finish(summaries[-1])
    result = summarise.remote(*summaries)
    del summaries, item
    finish(result)
    cluster.start(**options)
    node.kill()
    get(result)
    time.sleep(HEARTBEATS_S)
    assert cluster.total("spilled_bytes_total") <= 64 * MIB
