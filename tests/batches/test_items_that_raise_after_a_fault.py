"""An exception that would not count for a task, since a fault brought it about, does not count for an item."""

import pytest

import tenure
from support import KIB

pytestmark = pytest.mark.usefixtures("only_own_module_checked")


def outcome(call):
    try:
        return call()
    except Exception as error:
        return type(error).__name__


def read_quotes(index, trace):
    if index == 2 and trace.note("read") == 2:
        raise OSError("Stale file handle")
    return bytes([index]) * 200 * KIB


@pytest.mark.parametrize("chunksize", [1, 4])
def test_a_rebuild_is_tried_again_if_an_item_raises_once(cluster, trace, chunksize):
    [node] = cluster.start(1)
    batch = tenure.remote(read_quotes).map(range(4), trace=trace, chunksize=chunksize)
    assert tenure.get(tenure.remote(len).map(batch)) == [200 * KIB] * 4
    cluster.add_nodes(1, cpus=2)
    node.kill()
    reads = [outcome(lambda: [it[0] for it in tenure.get(batch)]) for _ in range(2)]
    assert reads == [[0, 1, 2, 3]] * 2


def work_alone(index, trace):
    if index == 2 and trace.note("attempt") == 1:
        trace.stop_at("gate")
    elif index == 2 and not (trace.folder / "gate.open").exists():
        trace.note("refused")
        raise RuntimeError("Another attempt is at work.")
    return index


@pytest.mark.parametrize("chunksize", [1, 4])
def test_an_items_exception_does_not_count_beside_a_paused_attempt(cluster, trace, chunksize):
    nodes = {it.name: it for it in cluster.start(2)}
    batch = tenure.remote(work_alone).map(range(4), trace=trace, chunksize=chunksize)
    node = nodes[trace.wait_for("gate").node]
    node.pause()
    trace.wait_for("refused")
    node.resume()
    tenure.wait(batch, timeout=5)  # It can be ready only with the second attempt's exception.
    trace.open("gate")
    assert outcome(lambda: tenure.get(batch)) == [0, 1, 2, 3]


def refuse_company(index, trace):
    if index == 2 and (number := trace.note("attempt")) < 3:
        trace.stop_at("gate") if number == 1 else trace.note("refused")
        raise RuntimeError("Another attempt is at work.")
    return index


@pytest.mark.parametrize("chunksize", [1, 4])
def test_an_items_exception_does_not_count_after_a_confined_attempt_has_overlapped_it(
    cluster, trace, chunksize
):
    nodes = {it.name: it for it in cluster.start(2)}
    batch = tenure.remote(refuse_company).map(range(4), trace=trace, chunksize=chunksize)
    node = nodes[trace.wait_for("gate").node]
    node.pause()
    trace.wait_for("refused")
    node.resume()
    trace.open("gate")
    assert outcome(lambda: tenure.get(batch)) == [0, 1, 2, 3]
