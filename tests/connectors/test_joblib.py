"""The joblib backend, with scikit-learn on top."""

import os

import numpy as np
import pytest
from joblib import Parallel, delayed, parallel_config

import tenure
from support import MIB
from support.trace import eventually, this_node


def test_a_grid_search_runs_on_the_cluster_and_agrees_with_a_serial_one(cluster, pair):
    from sklearn.datasets import load_digits
    from sklearn.model_selection import GridSearchCV
    from sklearn.svm import SVC

    def scores():
        search = GridSearchCV(SVC(), {"C": [0.1, 1, 10], "gamma": [1e-4, 1e-3]}, cv=3, error_score="raise")
        return search.fit(*load_digits(n_class=4, return_X_y=True)).cv_results_["mean_test_score"].tolist()

    serial = scores()
    assert cluster.total("tasks_finished_total") == 0
    with parallel_config("tenure"):
        assert scores() == serial
    cluster.wait_until_finished(8)  # Of 18 fits, joblib batches none until some have finished.


@pytest.mark.parametrize("order", ["import joblib; tenure.init(num_cpus=1)", "tenure.init(num_cpus=1)"])
def test_joblib_knows_the_backend_whichever_is_imported_first(script, order):
    script(f"""
        import os, sys, tenure
        {order}
        assert ("joblib" in sys.modules) == ("joblib" in {order!r})
        from joblib import Parallel, delayed
        assert os.getpid() not in Parallel(backend="tenure")(delayed(os.getpid)() for _ in range(4))
    """).succeed()


@pytest.mark.parametrize("size", [8, MIB])
def test_each_call_may_write_to_its_input_and_the_caller_to_the_result(local, size):
    def increment(array):
        array += 1
        return array

    given = np.zeros(size)
    results = Parallel(backend="tenure", batch_size=1)(delayed(increment)(given) for _ in range(6))
    assert all((result == 1).all() and result.flags.writeable for result in results)
    assert not given.any()


def test_a_large_input_is_stored_once_for_a_call_and_afresh_for_the_next(cluster, pair, trace):
    data = np.zeros(8 * MIB, np.uint8)

    def read(array):
        trace.stop_at("gate")
        return int(array[0]), this_node()

    with parallel_config("tenure", **pair[0].pin), Parallel(batch_size=1, return_as="generator") as parallel:
        results = parallel(delayed(read)(data) for _ in range(8))
        trace.wait_for("gate", times=2)
        eventually(lambda: cluster.total("store_bytes") >= 16 * MIB, "the copies to be reported")
        assert cluster.total("store_bytes") < 17 * MIB
        trace.open("gate")
        assert set(results) == {(0, "n0")}
        data[0] = 1
        assert set(parallel(delayed(read)(data) for _ in range(2))) == {(1, "n0")}
    cluster.wait_until_empty()


def test_an_error_reaches_the_caller_and_cancels_the_rest(local, trace):
    def work(index):
        if index == 0:
            trace.wait_for("gate")
            raise KeyError("first")
        try:
            trace.stop_at("gate")
        finally:
            trace.note("ended")

    with pytest.raises(KeyError, match="first"):
        Parallel(backend="tenure")(delayed(work)(index) for index in range(100))
    trace.wait_for("ended")
    assert Parallel(backend="tenure")(delayed(abs)(-index) for index in range(3)) == [0, 1, 2]


def test_joblib_initializer_is_run(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        import joblib
        tenure.init()
        def set_up(): os.environ["DESK"] = "rates"
        def desks():
            parallel = joblib.Parallel(2, backend="tenure", initializer=set_up)
            return parallel(joblib.delayed(os.getenv)("DESK") for _ in range(2))
        report(outcome(desks))
        """)
    assert driver.read() == ["rates"] * 2


def test_a_configured_initializer_runs_once_for_all_the_calls_of_a_parallel(trace):
    def set_up(desk):
        trace.note("set up")
        os.environ["DESK"] = desk

    tenure.init(num_cpus=1)
    with parallel_config("tenure", initializer=set_up, initargs=["rates"]), Parallel() as parallel:
        assert [parallel([delayed(os.getenv)("DESK")]) for _ in range(3)] == [["rates"]] * 3
    assert trace.count("set up") == 1


@pytest.mark.parametrize("size", [8, MIB])
@pytest.mark.parametrize("view", [lambda mapped: mapped, np.asarray])
def test_a_write_to_a_mapped_file_raises_rather_than_get_lost(local, tmp_path, size, view):
    mapped = view(np.memmap(tmp_path / "output", np.uint8, "w+", shape=size))
    mapped[0] = 7
    assert Parallel(backend="tenure")([delayed(np.sum)(mapped)]) == [7]
    with pytest.raises(ValueError, match="read-only"):
        Parallel(backend="tenure")([delayed(lambda output: output.fill(1))(mapped)])
