"""`tenure.dask.get` as Dask's scheduler."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from operator import add

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import psutil
import pytest

import tenure.dask
from support import MIB, PATIENCE_S, RECLAIM_LIMIT_S
from support.trace import eventually


def test_an_exception_keeps_its_fields_in_a_worker_that_has_imported_dask(local):
    with pytest.raises(UnicodeDecodeError) as caught:
        dask.delayed(lambda: da and b"\xff".decode())().compute(scheduler=tenure.dask.get)
    assert (caught.value.object, caught.value.reason) == (b"\xff", "invalid start byte")


def held_at(trace, gate: str):
    def hold(block):
        trace.stop_at(gate)
        return block

    return hold


def compute_while_a_node_dies(cluster, trace, collection):
    """The collection stops at "gate" once its first stage is done, and every copy of that is then lost."""
    with ThreadPoolExecutor(1) as pool:
        computing = pool.submit(collection.compute, scheduler=tenure.dask.get)
        trace.wait_for("gate")
        [driver] = [member for member in cluster.members() if member["cpus"] == 0]
        assert driver["store_bytes"] < MIB, "intermediate results came to the driver"
        # The successor comes second, or it could take over queued tasks and so copy what should be lost.
        cluster.nodes[0].kill()
        cluster.start_model()
        trace.open("gate")
        result = computing.result(PATIENCE_S)
    eventually(lambda: cluster.total("tasks_rebuilt_total") > 0, "rebuilds to be counted")
    cluster.wait_until_finished(16)
    return result


def test_an_array_is_computed_while_a_node_dies(cluster, trace):
    cluster.start_model()
    x = da.random.default_rng(7).normal(size=(2000, 2000), chunks=500)

    def formula(mean):
        return ((x - mean) @ x.T).std(axis=0)

    held = x.mean().map_blocks(held_at(trace, "gate"), meta=np.empty(()))
    result = compute_while_a_node_dies(cluster, trace, formula(held))
    np.testing.assert_allclose(result, formula(x.mean()).compute(scheduler="sync"))


def test_a_dataframe_is_shuffled_and_grouped_while_a_node_dies(cluster, trace):
    cluster.start_model()

    def trades(day: int) -> pd.DataFrame:
        random = np.random.default_rng(day)
        desks = [f"desk {number}" for number in random.integers(50, size=20_000)]
        return pd.DataFrame({"desk": desks, "value": random.integers(1000, size=20_000)})

    meta = trades(0).iloc[:0]
    shuffled = dd.from_map(trades, range(8), meta=meta).shuffle("desk")
    held = shuffled.map_partitions(held_at(trace, "gate"), meta=shuffled._meta)
    totals = held.map_partitions(lambda part: part.groupby("desk").value.sum(), meta=("value", "int64"))
    result = compute_while_a_node_dies(cluster, trace, totals)
    assert sorted(result.items()) == sorted(
        pd.concat(map(trades, range(8))).groupby("desk").value.sum().items()
    )


def test_joins_sorts_bags_and_delayed_calls_span_nodes(cluster, pair):
    frame = pd.DataFrame({"key": np.arange(1000) % 37, "value": np.arange(1000)})
    parts = dd.from_pandas(frame, npartitions=5)
    with dask.config.set(scheduler=tenure.dask.get):
        assert len(parts.merge(parts, on="key")) == len(frame.merge(frame, on="key"))
        assert parts.sort_values("value", ascending=False).compute().value.tolist() == list(range(1000))[::-1]
        assert parts.set_index("key").value.sum().compute() == frame.value.sum()
        groups = db.range(100, npartitions=4).groupby(lambda number: number % 3).compute()
        assert {key: len(group) for key, group in groups} == {0: 34, 1: 33, 2: 33}
        assert dask.delayed(sum)([dask.delayed(abs)(-number) for number in range(10)]).compute() == 45
    cluster.wait_until_finished(50)
    cluster.wait_until_empty()


def test_a_plain_graph_gives_values_in_the_shape_of_the_keys(local):
    graph = {"x": 1, "alias": "x", "y": (add, "alias", 10), "z": (sum, ["x", "y"]), "unused": (divmod, 1, 0)}
    assert tenure.dask.get(graph, "z") == 12
    assert tenure.dask.get(graph, [["x", "y"], "z"], num_workers=4, num_cpus=0.5) == ((1, 11), 12)


def test_a_result_is_freed_once_its_readers_are_done(cluster, trace):
    cluster.start()
    size = dask.delayed(len)(dask.delayed(bytes)(32 * MIB))
    last = dask.delayed(held_at(trace, "gate"))(size)
    with ThreadPoolExecutor(1) as pool:
        computing = pool.submit(last.compute, scheduler=tenure.dask.get, optimize_graph=False)
        try:
            trace.wait_for("gate")
            cluster.wait_until_finished(2)
            # What is left is the caller's state, which lasts as long as the graph.
            eventually(lambda: cluster.total("store_bytes") < 8 * MIB, "it to be freed", RECLAIM_LIMIT_S)
        finally:
            trace.open("gate")
        assert computing.result(PATIENCE_S) == 32 * MIB
    cluster.wait_until_empty()


def test_an_error_is_raised_at_once_and_cancels_the_rest(local, trace):
    def slow():
        try:
            trace.stop_at("gate")
        finally:
            trace.note("ended")

    def fail():
        trace.wait_for("gate")
        raise KeyError("broken")

    with pytest.raises(KeyError, match="broken"):
        tenure.dask.get({"slow": (slow,), "fail": (fail,), "sum": (add, "slow", "fail")}, "sum")
    trace.wait_for("ended")


def test_a_shuffle_through_one_disk_is_refused(local):
    parts = dd.from_pandas(pd.DataFrame({"key": range(10)}), npartitions=2)
    groups = db.range(10, npartitions=2).groupby(bool, shuffle="disk")
    for collection in (parts.shuffle("key", shuffle_method="disk"), groups):
        with pytest.raises(ValueError, match="one machine's disk"):
            collection.compute(scheduler=tenure.dask.get)


def test_array_that_dask_computes_can_be_written_to(site):
    site.add_nodes()
    driver = site.start("""
        import tenure.dask, dask.array as da
        report(da.arange(10, chunks=5).compute(scheduler=tenure.dask.get).flags.writeable)
        """)
    assert driver.read() is True


@pytest.mark.parametrize("size", [8, MIB])
def test_tasks_and_the_caller_may_write_to_whatever_they_are_given(local, size):
    def increment(tables):
        tables["array"] += 1
        tables["dates"] += 1
        tables["frame"].iloc[0, 0] += 1
        return tables

    given = {"array": np.zeros(size), "dates": np.zeros(size, "M8[D]"), "frame": pd.DataFrame(np.zeros(size))}
    once = dask.delayed(increment)(dask.delayed(given, traverse=False))
    tables = increment(dask.delayed(increment)(once).compute(scheduler=tenure.dask.get))
    assert (tables["array"][0], tables["dates"][0].astype(int), tables["frame"].iloc[0, 0]) == (3, 3, 3)


def test_the_initializer_of_dasks_process_scheduler_is_run(local):
    desk = dask.delayed(os.getenv)("DESK")
    assert desk.compute(scheduler=tenure.dask.get, initializer=lambda: os.environ.update(DESK="a")) == "a"
    with dask.config.set({"multiprocessing.initializer": lambda: os.environ.update(DESK="b")}):
        assert desk.compute(scheduler=tenure.dask.get) == "b"


def test_the_caller_gets_the_exception_that_the_task_raised(local):
    with pytest.raises(KeyError) as caught:
        dask.delayed(lambda: {}["trade"])().compute(scheduler=tenure.dask.get)
    assert (type(caught.value), str(caught.value)) == (KeyError, "'trade'")
    assert "<lambda>" in str(caught.value.__cause__)


def test_a_graphs_worker_goes_although_its_task_has_left_threads(local):
    """Idle ones, as of Dask's own threaded scheduler, or a daemon, as of a progress bar."""

    def leave_threads():
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        return dask.delayed(os.getpid)().compute(scheduler="threads")

    worker = dask.delayed(leave_threads)().compute(scheduler=tenure.dask.get)
    eventually(lambda: not psutil.pid_exists(worker), "the worker to exit")


def test_an_input_is_loaded_only_after_the_initializer_has_run(project, pair):
    """Loading it imports its module, which must see the worker as the calls do."""
    source = "import os\nRATE = os.environ.get('RATE')\nclass Trade: pass"
    project.write({"late_rates.py": source})

    def price(trade):
        return __import__("late_rates").RATE

    def initialize():
        os.environ["RATE"] = "5"

    trade = dask.delayed(lambda: __import__("late_rates").Trade())()
    assert dask.delayed(price)(trade).compute(scheduler=tenure.dask.get, initializer=initialize) == "5"


def test_a_graph_takes_over_the_last_ones_workers_only_as_they_started(script):
    source = """
        import decimal, os, random, dask, numpy, tenure.dask

        def run(function):
            return dask.delayed(function)().compute(scheduler=tenure.dask.get)

        def look():
            return os.environ.get("DESK"), decimal.getcontext().prec, numpy.geterr(), os.getcwd()

        tenure.init(num_cpus=1)
        as_started = run(look)
        assert run(os.getpid) == run(os.getpid)
        draws = set()
        for _ in range(2):
            run(lambda: (random.seed(1), numpy.random.seed(1)))
            draws.update(run(lambda: (random.random(), numpy.random.random())))
        assert len(draws) == 4
        for change in [
            lambda: os.environ.update(DESK="rates"),
            lambda: setattr(decimal.getcontext(), "prec", 3),
            lambda: numpy.seterr(all="raise"),
            lambda: os.chdir("/"),
        ]:
            run(change)
            assert run(look) == as_started
    """
    script(source).succeed()
