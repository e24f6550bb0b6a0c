"""Where a batch's items run, where their bytes go, and what becomes of them when a node is lost."""

import operator
import os
import time

import numpy as np
import pytest

import tenure
from support import KIB, MIB
from tenure.exceptions import NondeterministicTaskError

pytestmark = pytest.mark.usefixtures("only_own_module_checked")

LENGTH, SLOW = 10_000, range(5_121, 5_181)
"""The slow items are all in one part."""


def test_nothing_passes_through_the_driver_and_all_is_freed(cluster):
    cluster.start(2)
    arrays = tenure.remote(lambda it: np.full(8 * KIB, float(it))).map(range(1_000))
    doubled = tenure.remote(lambda array, by: array * by).map(arrays, by=tenure.put(2))
    assert tenure.get(doubled.reduce(operator.add))[0] == 999_000
    cluster.wait_until_stored(125 * MIB)
    assert [it["store_bytes"] < MIB for it in cluster.members() if it["cpus"] == 0] == [True]
    del arrays, doubled
    cluster.wait_until_empty()


def test_equal_items_are_stored_once(cluster):
    cluster.start(1)
    book, size = [os.urandom(8 * KIB) for _ in range(1_024)], tenure.remote(lambda it, by: len(it) * by)
    batches = [size.map(book, by=it) for it in range(5)]
    assert [set(it.values()) for it in batches] == [{8 * KIB * it} for it in range(5)]
    cluster.wait_until_stored(16 * MIB)
    assert cluster.total("store_bytes") < 24 * MIB
    del batches
    cluster.wait_until_empty()


def test_values_reads_a_batch_that_is_larger_than_the_drivers_store(cluster):
    cluster.add_nodes(1, cpus=2)
    cluster.wait_for_nodes()
    tenure.init(cluster.address, object_store_memory=16 * MIB)
    batch = tenure.remote(lambda it: np.full(8 * KIB, float(it))).map(range(1_000))
    assert [it[-1] for it in batch.values()] == list(range(1_000))
    assert cluster.total("spilled_bytes_total") == 0


def uneven(index, text, trace, shared):
    if index in SLOW and not (trace.folder / "quick.open").exists():
        trace.note("slow")
        time.sleep(0.2)
    return text, shared, np.arange(6.0)[::2] * index, np.arange(6.0)[::2]


def test_a_long_part_is_shared_out_and_its_rebuild_need_not_be(cluster, trace):
    [node] = cluster.start(1, cpus=4)
    texts = tenure.remote(lambda it: str(it % 3)).map(range(LENGTH))
    batch = tenure.remote(uneven).options(keep=False).map(range(LENGTH), texts, trace=trace, shared=["x"])
    tenure.wait(batch, fetch_local=False)
    assert trace.count("slow") == len(SLOW)
    assert len({it.pid for it in trace.notes("slow")}) > 1
    summary = tenure.remote(lambda it: (it[0], it[2][1]))
    expected = [(str(it % 3), 2 * it) for it in range(LENGTH)]
    assert tenure.get(summary.map(batch)) == expected

    trace.open("quick")
    cluster.add_nodes(1, cpus=2)
    node.kill()
    assert tenure.get(summary.map(batch)) == expected


@pytest.mark.alone
def test_the_children_of_a_long_part_have_the_callers_state(script, project):
    """The parent has filled a module's cache, which would be refused if it were their caller."""
    project.write({"rates.py": "MEMO = {}\nRATE = 1\n"})
    source = f"""
        import os, time, rates, tenure

        DESK = []

        class Trade:
            desk = DESK

            def __init__(self, index):
                self.index = index

        @tenure.remote
        def price(trade, scale):
            assert trade.desk is DESK
            rates.MEMO[trade.index] = 1
            if trade.index in {SLOW}:
                time.sleep(0.2)
            return os.getpid(), scale * rates.RATE * trade.index // (trade.index != {SLOW[-1]})

        tenure.init(num_cpus=4)
        rates.RATE = 2
        batch = price.map(map(Trade, range({LENGTH})), scale=tenure.put(3))
        values = list(batch.values(return_exceptions=True))
        assert "item {SLOW[-1]} of price.map" in str(values.pop({SLOW[-1]}))
        assert [it[1] for it in values] == [6 * it for it in range({LENGTH}) if it != {SLOW[-1]}]
        assert len({{it[0] for it in values[{SLOW[0]}:{SLOW[-1]}]}}) > 1
    """
    script(source, PYTHONPATH=str(project.folder)).succeed()


def test_a_node_that_dies_during_a_batch_changes_no_bit_of_its_sum(cluster, trace):
    victim, _ = cluster.start(2)

    @tenure.remote
    def term(index, gate):
        if index == 15_000:
            trace.stop_at(gate)
        return 1 / (index + 1)

    terms = term.map(range(20_000), gate="gate")
    total = tenure.remote(operator.neg).map(terms).reduce(operator.add)
    trace.wait_for("gate")
    victim.kill()
    trace.open("gate")
    assert -tenure.get(total) == tenure.get(
        term.map(range(20_000), gate="gate", chunksize=777).reduce(operator.add)
    )
    assert tenure.get(terms) == [1 / (it + 1) for it in range(20_000)]


def test_a_rebuilt_item_that_differs_is_refused(cluster):
    [node] = cluster.start(1)
    batch = tenure.remote(os.urandom).map([100 * KIB] * 4, chunksize=4)
    assert tenure.get(tenure.remote(len).map(batch)) == [100 * KIB] * 4
    cluster.add_nodes(1, cpus=2)
    node.kill()
    with pytest.raises(NondeterministicTaskError):
        tenure.get(batch)
