"""`tenure.per_worker`: when the object is built, when it is not used again, and when it is dropped."""

import decimal
import os
import threading
import time

import numpy as np
import pytest

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.trace import eventually
from tenure.exceptions import StateError, TaskCancelledError

pytestmark = pytest.mark.usefixtures("only_own_module_checked")


class Model:
    """It cannot be pickled."""

    def __init__(self, trace, curve, seconds=0):
        self.trace, self.curve, self.lock = trace, curve, threading.Lock()
        trace.note("built")
        time.sleep(seconds)

    def __del__(self):
        self.trace.note("dropped")


@tenure.remote
def price(trade, model, seconds=0):
    time.sleep(seconds)
    return float(np.sum(model.curve)) * trade


def test_each_worker_builds_it_once_for_all_functions(local, trace):
    model = tenure.per_worker(Model, trace, curve=tenure.remote(lambda: 2).remote())
    assert tenure.get([price.remote(it, model) for it in range(50)]) == list(range(0, 100, 2))
    assert tenure.get(price.map(range(1_000), model=model)) == list(range(0, 2_000, 2))
    assert tenure.get(price.map(range(1_000), [model] * 1_000)) == list(range(0, 2_000, 2))
    wrapped = tenure.per_worker(lambda inner: [inner], model)
    assert tenure.get(tenure.remote(lambda a, b: a[0] is b).remote(wrapped, b=model))
    builders = [it.pid for it in trace.notes("built")]
    assert len(builders) == len(set(builders))


def test_it_is_dropped_with_its_handle_and_so_are_its_inputs(cluster, trace):
    cluster.start(2)
    model = tenure.per_worker(Model, trace, tenure.put(np.ones(MIB)))
    assert tenure.get(price.map([1] * 20, model=model, seconds=0.05)) == [MIB] * 20
    assert trace.count("dropped") == 0
    del model
    eventually(lambda: trace.count("dropped") == trace.count("built"), "it to be dropped", RECLAIM_LIMIT_S)
    cluster.wait_until_empty()


def test_a_worker_keeps_only_the_latest_objects(trace):
    tenure.init(num_cpus=1)
    models = [tenure.per_worker(Model, trace, it) for it in range(40)]
    assert [tenure.get(price.remote(1, it)) for it in [*models, models[-1], models[0]]] == [*range(40), 39, 0]
    assert (trace.count("built"), trace.count("dropped")) == (41, 41 - 16)


def test_a_result_is_rebuilt_after_the_handle_has_been_freed(cluster, trace):
    [node] = cluster.start(1)
    model = tenure.per_worker(Model, trace, tenure.remote(np.ones).remote(MIB))
    result = tenure.remote(lambda it: it.curve * 2).options(keep=False).remote(model)
    del model
    trace.wait_for("dropped")
    cluster.add_nodes(1, cpus=2)
    node.kill()
    assert (tenure.get(result).sum(), trace.count("built")) == (2 * MIB, 2)


@pytest.mark.cores(2)
@pytest.mark.parametrize(("nodes", "cpus"), [(1, 4), (2, 2), (4, 1)])
def test_tasks_go_to_the_workers_that_have_their_objects(cluster, trace, nodes, cpus):
    """In order of submission, each of the four workers would build all twelve."""
    cluster.start(nodes, cpus=cpus)
    models = [tenure.per_worker(Model, trace, it, seconds=0.5) for it in range(12)]
    gate = tenure.remote(lambda: trace.stop_at("gate") or 0.005).remote()
    totals = [price.map(range(40), model=it, seconds=gate).reduce(max) for it in models]
    trace.open("gate")
    assert tenure.get(totals) == [39 * it for it in range(12)]
    assert trace.count("built") <= 24


def test_idle_cpus_build_copies_of_an_object_that_has_much_work(cluster, trace):
    cluster.start(2)
    model = tenure.per_worker(Model, trace, 1, seconds=0.2)
    assert tenure.get(price.remote(1, model)) == 1
    batch = tenure.remote(lambda _, model: trace.stop_at("gate")).map(range(8), model=model)
    trace.wait_for("gate", times=4)
    trace.open("gate")
    assert tenure.get(batch) == [None] * 8


def test_a_task_can_wait_for_a_later_one_that_has_the_same_object(trace):
    tenure.init(num_cpus=1)
    model, other = tenure.per_worker(Model, trace, 2), tenure.per_worker(Model, trace, 3)
    gate = tenure.remote(num_cpus=0)(lambda: trace.stop_at("gate") or 5).remote()
    later = [price.remote(gate, model), price.remote(gate, other)]
    first = tenure.remote(lambda _, handles: trace.note("first") and tenure.get(handles)).remote(model, later)
    trace.wait_for("first")
    trace.open("gate")
    assert tenure.get(first) == [10, 15]


def test_its_tasks_wait_for_a_node_that_fits_and_can_be_cancelled(cluster, trace):
    cluster.start(1)
    model, rare = tenure.per_worker(Model, trace, 2), price.options(resources={"licence": 1})
    waiting, cancelled = rare.remote(1, model), rare.remote(2, model)
    assert tenure.get(price.remote(3, model)) == 6
    tenure.cancel([cancelled])
    cluster.add_nodes(1, cpus=1, resources={"licence": 1})
    assert tenure.get(waiting) == 2
    with pytest.raises(TaskCancelledError):
        tenure.get(cancelled)


def test_mistakes_are_explained(local, trace):
    with pytest.raises(TypeError, match="cannot be called like this"):
        tenure.per_worker(Model)
    with pytest.raises(TypeError, match="ordinary function"):
        tenure.per_worker(price)
    with pytest.raises(FileNotFoundError):
        tenure.get(price.map(range(1_000), model=tenure.per_worker(os.stat, "/no/such/model")))
    with pytest.raises(AttributeError, match="given the handle itself"):
        _ = tenure.get(tenure.per_worker(Model, trace, 1)).curve
    with pytest.raises(StateError, match="changed a library's settings"):
        tenure.get(price.remote(1, tenure.per_worker(lambda: setattr(decimal.getcontext(), "prec", 5))))


def test_it_is_never_used_under_other_state_than_it_was_built_with(script, project):
    project.write({"config.py": "RATE = 1\nTABLE = {'x': 1}\ndef load(x):\n    TABLE['x'] = x\n"})
    source = """
        import os, config, tenure, QuantLib as ql

        def state():
            day = ql.Settings.instance().evaluationDate.ISO()
            return day, config.RATE, config.TABLE["x"], os.environ.get("DESK"), SCALE, Model.paths

        class Model:
            paths = 1
            def __init__(self):
                self.state = state()

        tenure.init(num_cpus=1)
        SCALE = 1
        models = tenure.per_worker(Model), tenure.per_worker(lambda: Model())
        read = tenure.remote(lambda model: Model and model.state)
        for change in [
            "ql.Settings.instance().evaluationDate = ql.Date(4, 1, 2027)",
            "ql.Settings.instance().evaluationDate = ql.Date(5, 1, 2027)",
            "config.RATE = 2",
            "tenure.setup(config.load, 2)",
            "os.environ['DESK'] = 'rates'",
            "SCALE = 2",
            "Model.paths = 2",
            "SCALE = 1",
        ]:
            exec(change)
            for model in models:
                assert tenure.get(read.remote(model)) == state(), change

        scaled, same = tenure.per_worker(lambda: SCALE), tenure.remote(lambda it: it)
        for SCALE in 1, 3, 1:
            assert tenure.get([same.remote(scaled), same.map([scaled] * 2, chunksize=2)]) == [SCALE, [SCALE] * 2]
    """
    script(source, PYTHONPATH=str(project.folder)).succeed()


def test_no_object_lives_through_the_other_date_of_a_late_import(script, project):
    project.write({"reports.py": "import QuantLib\n"})
    source = """
        import importlib, pyarrow, reports, tenure, QuantLib as ql

        def build():
            notices = []
            curve, observer = ql.FlatForward(0, ql.TARGET(), 0.01, ql.Actual360()), ql.Observer(lambda: notices.append(1))
            curve.discount(1.0)
            observer.registerWith(curve)
            return notices, curve, observer

        tenure.init(num_cpus=1)
        ql.Settings.instance().evaluationDate = ql.Date(4, 1, 2021)
        model = tenure.per_worker(build)
        notices = tenure.remote(lambda model, module: importlib.import_module(module) and model[0])
        assert tenure.get(notices.remote(model, "pyarrow")) == []
        tenure.get(tenure.remote(lambda: reports.__name__).remote())
        assert tenure.get(notices.remote(model, "math")) == []
    """
    script(source, PYTHONPATH=str(project.folder)).succeed()
