"""The `keep` option, and the native libraries whose results are kept without it."""

import importlib

import numpy as np
import pytest

import tenure
from support.clusters import ON_MODEL
from support.marks import REPRODUCTION
from support.tasks import get

pytestmark = REPRODUCTION


def runs_after_a_loss(cluster, trace, make, **options) -> int:
    """How often a task has run once its node has been lost, and its result read again."""
    task = tenure.remote(**ON_MODEL, **options)(lambda: trace.note("run") and (make(), np.zeros(20_000)))
    first = cluster.start_model(cpus=1)
    handle = task.remote()
    assert get(tenure.remote(**ON_MODEL)(len).remote(handle)) == 2
    cluster.replace_model(first)
    assert len(get(handle)) == 2
    return trace.count("run")


def importing(*modules):
    return lambda: [importlib.import_module(it).__name__ for it in modules]


class Instance:
    pass


@pytest.mark.parametrize(
    ("make", "options", "runs"),
    [
        pytest.param(int, {}, 2, id="plain data"),
        pytest.param(int, {"keep": True}, 1, id="keep"),
        pytest.param(int, {"keep": True, "verify": False}, 1, id="keep and unverified"),
        pytest.param(Instance, {}, 1, id="instance"),
        pytest.param(Instance, {"keep": False}, 2, id="instance that repeats"),
        pytest.param(importing("psutil", "sqlite3", "scipy.stats", "pandas", "pyarrow"), {}, 2, id="listed"),
        pytest.param(importing("QuantLib"), {}, 1, id="QuantLib"),
        pytest.param(importing("polars"), {}, 1, id="Polars"),
        pytest.param(importing("QuantLib"), {"keep": False}, 2, id="library that repeats"),
        pytest.param(importing("QuantLib"), {"verify": False}, 2, id="library and unverified"),
    ],
)
def test_what_is_kept(cluster, trace, make, options, runs):
    assert runs_after_a_loss(cluster, trace, make, **options) == runs


@pytest.mark.parametrize(
    ("of_job", "of_task", "is_kept"),
    [(True, None, True), (True, False, False), (False, None, False), (False, True, True)],
)
def test_init_sets_the_default_of_a_job_and_its_nested_tasks(site, of_job, of_task, is_kept):
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import collections
        tenure.init(keep={of_job})
        RUNS = sys.argv[1] + "/runs"

        def make():
            with open(RUNS, "a") as file:
                file.write("x")
            return ({"dict" if of_job else "collections.defaultdict"})(data=bytes(100_000))

        result = tenure.remote(make).options(keep={of_task}).remote()
        report(run(len, result))
        pause()
        report([run(len, result), len(open(RUNS).read())])
        """)
    assert driver.read() == 1
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == [1, 1 if is_kept else 2]


def test_keep_must_be_true_or_false():
    with pytest.raises(TypeError, match="keep must be a bool"):
        tenure.remote(keep="yes")
    with pytest.raises(TypeError, match="keep must be a bool"):
        tenure.init(keep=1)
    assert not tenure.is_initialized()


def test_a_library_that_was_loaded_before_its_worker_began_counts(site):
    site.write("node/site-packages/sitecustomize.py", "import QuantLib")
    (node,) = site.add_nodes(1)
    driver = site.start("""
        result = tenure.remote(os.urandom).remote(100_000)
        report(run(len, result))
        pause()
        report(run(len, result))
        """)
    assert driver.read() == 100_000
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == 100_000, driver.output()


@pytest.mark.parametrize("how", ["wait", "get"])
def test_a_value_that_a_task_has_found_ready_is_not_replaced(site, how):
    """The task that fetches it runs beside it, so both of its copies are on the node that dies."""
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        result = tenure.remote(os.urandom).remote(100_000)
        report(run(lambda results: bool(tenure.{how}(results)), [result]))
        pause()
        report(run(len, result))
        """)
    assert driver.read() is True
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == "error", driver.output()
    assert "NondeterministicTaskError" in driver.output()


PRICING = """
    import functools, time
    import numpy as np
    import QuantLib as ql

    TENORS = 1, 2, 3, 5, 7, 10, 15, 20, 30

    @functools.cache
    def market():
        ql.Settings.instance().evaluationDate = today = ql.Date(30, 6, 2020)
        quotes = [ql.SimpleQuote(0.02) for _ in TENORS]
        terms = ql.TARGET(), ql.Annual, ql.ModifiedFollowing, ql.Thirty360(ql.Thirty360.BondBasis)
        swaps = [
            ql.SwapRateHelper(ql.QuoteHandle(quote), ql.Period(years, ql.Years), *terms, ql.Euribor6M())
            for quote, years in zip(quotes, TENORS)
        ]
        return quotes, ql.PiecewiseLogLinearDiscount(today, swaps, ql.Actual365Fixed())

    def revalue(first):
        quotes, curve = market()
        rows = []
        for scenario in range(first, first + 10):
            for quote, move in zip(quotes, np.random.default_rng(scenario).normal(0, 5e-4, len(TENORS))):
                quote.setValue(0.02 + float(move))
            rows.append([curve.discount(month / 12) for month in range(360)])
        time.sleep(0.05)  # So that both nodes take a share.
        return np.array(rows)
    """


@pytest.mark.parametrize("case", ["unread", "read_by_a_task", "control"])
def test_quantlib_job_survives_a_killed_node(site, case):
    """A bootstrap starts from the last one's solution, so its last bits depend on what the worker did before.

    Control: the task has `verify=False`.
    """
    site.write("home/job/pricing.py", PRICING)
    doomed, _ = site.add_nodes(2)
    driver = site.start(f"""
        import numpy as np
        import pricing

        scenarios = range(0, 400, 10)
        expected = np.concatenate([pricing.revalue(first) for first in scenarios])
        backwards = np.concatenate([pricing.revalue(first) for first in scenarios[::-1]][::-1])
        assert 0 < abs(backwards - expected).max() < 1e-9, "this QuantLib does not differ in the last bits"

        tenure.local("pricing.market")  # The lines above have filled this cache in the driver.
        revalue = tenure.remote(pricing.revalue).options(verify={case != "control"})
        parts = [revalue.remote(first) for first in scenarios]
        tenure.wait(parts, num_returns=len(parts), fetch_local=False)
        if {case != "unread"}:
            is_finite = tenure.remote(lambda part: bool(np.isfinite(part).all()))
            assert all(tenure.get([is_finite.remote(part) for part in parts]))
        report("made")
        pause()
        joined = tenure.remote(lambda *parts: np.concatenate(parts)).remote(*parts)
        time.sleep(0.5)
        report("submitted")
        report(float(abs(tenure.get(joined, timeout=60) - expected).max()))
        """)
    driver.read()
    doomed.pause()  # The next task is submitted before the loss is known.
    driver.go_on()
    driver.read()
    doomed.kill()
    assert driver.read() < 1e-9
