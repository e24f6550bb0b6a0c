"""Programs that get a wrong answer and no error, and equal values that are refused."""

import hashlib
import os
import shutil

import pytest

from support.marks import REPRODUCTION
from support.remedies import send

pytestmark = REPRODUCTION

# Functions and classes of the script


def test_each_new_remote_function_starts_from_its_own_closure(site):
    """At d808c23 a worker gives all functions with equal pickles one shared closure. So the same seed gives
    three different prices, and each bump of a fresh curve is added to those before it. Ray gets both
    right."""
    site.add_nodes()
    driver = site.start("""
        import numpy as np

        def simulate(seed):
            rng = np.random.default_rng(seed)
            @tenure.remote
            def price(): return float(rng.normal(size=1000).mean())
            return tenure.get(price.remote(), timeout=30)

        def bumped(curve, index):
            @tenure.remote
            def value(index):
                curve[index] += 1
                return sum(curve)
            return tenure.get(value.remote(index), timeout=30)

        report([len({simulate(1) for _ in range(3)}), [bumped([0, 0, 0], index) for index in range(3)]])
        """)
    assert driver.read() == [1, [1, 1, 1]], driver.output()


@pytest.mark.parametrize("how", ["executor", "remote"])
@pytest.mark.parametrize(
    ("imports", "seed", "draw"),
    [
        ("import random; from random import gauss", "random.seed", "gauss(0, 1)"),
        ("import numpy as np; from scipy.stats import norm", "np.random.seed", "norm.rvs()"),
    ],
    ids=["random", "scipy"],
)
def test_task_that_seeds_the_global_generator_draws_from_it(site, how, imports, seed, draw):
    """At d808c23 a name such as `gauss` or `norm` takes a copy of the driver's global generator along. The
    task's seed is ignored, every worker draws the same numbers, and every call of an Executor does."""
    site.add_nodes(cpus=2)
    driver = site.start(f"""
        {imports}
        def simulate(seed):
            {seed}(seed)
            return float({draw})

        if "{how}" == "executor":
            report(list(tenure.Executor().map(simulate, range(4))))
        else:
            task = tenure.remote(simulate)
            report(tenure.get([task.remote(seed) for seed in range(4)], timeout=60))
        report([simulate(seed) for seed in range(4)])
        """)
    assert driver.read() == driver.read(), driver.output()


def test_task_sees_the_class_attributes_that_were_sent_with_it(site):
    """At d808c23 a worker has one copy of a script's class, which each function that it loads overwrites. So
    after the stressed run, the base function that was sent before it prices with the stressed rate."""
    site.add_nodes()
    driver = site.start("""
        class Market: rate = 0.05
        base = tenure.remote(lambda: ("base", Market.rate))
        stressed = tenure.remote(lambda: ("stressed", Market.rate))

        rates = [tenure.get(base.remote(), timeout=30)[1]]
        Market.rate = 0.09
        rates.append(tenure.get(stressed.remote(), timeout=30)[1])
        Market.rate = 0.05
        rates.append(tenure.get(base.remote(), timeout=30)[1])
        report(rates)
        """)
    assert driver.read() == [0.05, 0.09, 0.05], driver.output()


def test_reading_a_result_leaves_the_drivers_class_as_it_is(site):
    """At d808c23 `get` overwrites the script's class with the worker's copy. An attribute goes back to its
    old value, and the methods stop seeing the script's globals, so the driver's own arithmetic is wrong."""
    site.add_nodes()
    driver = site.start("""
        RATE = 0.0
        class Bond:
            currency = "USD"
            def price(self): return 100 / (1 + RATE)

        bond = tenure.remote(lambda: Bond()).remote()
        Bond.currency = "EUR"
        tenure.get(bond, timeout=30)
        RATE = 0.25
        report([Bond.currency, Bond().price()])
        """)
    assert driver.read() == ["EUR", 80.0], driver.output()


def test_generator_task_returns_each_value_as_it_was_when_yielded(site):
    """At d808c23 nothing is stored until the generator ends, so a state that is updated in place gives the
    last step three times. Ray gives the three steps."""
    site.add_nodes()
    driver = site.start("""
        import numpy as np
        @tenure.remote(num_returns=3)
        def walk():
            state = np.zeros(2)
            for _ in range(3):
                state += 1
                yield state
        report([step[0] for step in tenure.get(walk.remote(), timeout=30)])
        """)
    assert driver.read() == [1, 2, 3], driver.output()


def test_tasks_memory_error_is_a_memory_error(site):
    """At d808c23 it arrives as a bare TaskError, so `except MemoryError` around `get` does not catch it."""
    site.add_nodes()
    driver = site.start("""
        import numpy as np
        try:
            tenure.get(tenure.remote(lambda: np.zeros(1 << 50)).remote(), timeout=30)
        except tenure.exceptions.TaskError as error:
            report(isinstance(error, MemoryError))
        """)
    assert driver.read() is True, driver.output()


# Other libraries


@pytest.mark.parametrize(("name", "rows"), [("all.csv", 40_000), ("part-*.csv", 17_000)], ids=["one", "many"])
def test_dask_writes_each_row_once_when_one_partition_is_large(site, name, rows):
    """At d808c23, with nothing failing, the task that writes the large partition gets a backup attempt. Into
    one file both append, so rows are there twice. With a file each, the backup truncates the first attempt's
    file and is then killed, so rows are missing and zero bytes stand in their place.

    A fault repeats the append too, so one file is now refused before anything is written (R54)."""
    site.add_nodes(cpus=2)
    driver = site.start(f"""
        import pathlib, numpy as np, pandas as pd, dask.dataframe as dd, tenure.dask
        def part(size): return pd.DataFrame({{"row": np.arange(size, dtype=float)}})
        def slowly(number): return number % 10 or time.sleep(0.001) or number  # as slow on any machine

        frame = dd.from_map(part, [10] * 8 + [{rows}, 10], meta=part(0))
        paths = frame.to_csv(
            sys.argv[1] + "/{name}", single_file={"*" not in name}, header=False, chunksize=1000,
            float_format=slowly, compute_kwargs={{"scheduler": tenure.dask.get}},
        )
        report(sum(pathlib.Path(path).read_bytes().count(b"\\n") for path in paths))
        """)
    if "*" in name:
        assert driver.read() == rows + 90, driver.output()
    else:
        assert site.watch(driver.has_ended, 60)
        assert "ValueError: This graph's tasks append" in driver.output()
        assert not (driver.folder / name).exists()


def test_two_joblib_runs_under_one_configuration_keep_their_own_initializers(site):
    """At d808c23 the second `Parallel` takes over the backend's pool, so the rest of the first one's calls
    run under the second one's initializer."""
    site.add_nodes(cpus=2)
    driver = site.start("""
        import joblib
        def choose(name): os.environ["SCENARIO"] = name
        def price(): return time.sleep(0.02) or os.environ["SCENARIO"]
        def start(name):
            parallel = joblib.Parallel(2, return_as="generator", initializer=choose, initargs=(name,))
            return parallel(joblib.delayed(price)() for _ in range(20))
        tenure.init()
        with joblib.parallel_config("tenure"):
            report(outcome(lambda: [sorted(set(run)) for run in (start("base"), start("stressed"))]))
        """)
    assert driver.read() in ([["base"], ["stressed"]], "error"), driver.output()


# Rebuilds


def test_class_that_a_task_made_is_the_same_class_after_a_rebuild(site):
    """At d808c23 the rebuild passes verification, but its class has a new identity. Two values that came from
    the one result, before and after its node died, then compare unequal."""
    (first,) = site.add_nodes()
    driver = site.start("""
        import enum
        @tenure.remote
        def load():
            Side = enum.Enum("Side", "BUY SELL")
            return Side.BUY, bytes(100_000)
        side_of = tenure.remote(lambda book: book[0])

        book = load.remote()
        before = side_of.remote(book)
        report(run(lambda a, b: a == b, before, side_of.remote(book)))
        pause()
        report(run(lambda a, b: a == b, before, side_of.remote(book), timeout=60))
        """)
    assert driver.read() is True, driver.output()
    first.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize(("earlier", "make"), [("use_dask", "caught_error"), ("store_a_row", "row")])
def test_rebuild_does_not_depend_on_what_the_first_worker_had_run_before(site, earlier, make):
    """At d808c23 the rebuild raises NondeterministicTaskError. Once a worker has imported Dask, a returned
    exception is pickled in another form. And a module's class that cannot be found by its name counts as made
    by the task, unless the worker has pickled it before."""
    site.write(
        "home/job/model.py",
        """
        import collections, tenure
        Row = collections.namedtuple("Record", "trade price")

        def use_dask(): import dask.bag
        def store_a_row(): tenure.put(Row(1, 2))

        def row(): return Row(1, 2), bytes(100_000)
        def caught_error():
            try: return 1 / 0
            except ZeroDivisionError as error: return error, bytes(100_000)
        """,
    )
    (first,) = site.add_nodes()
    driver = site.start(f"""
        import model
        run(model.{earlier})
        result = tenure.remote(model.{make}).remote()
        report(run(len, result))  # once read, a value may not change
        pause()
        report(outcome(lambda: len(tenure.get(result, timeout=60))))
        """)
    assert driver.read() == 2, driver.output()
    first.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == 2, driver.output()[:500]


def test_polars_sum_is_rebuilt_where_machines_have_different_numbers_of_cores(site):
    """At d808c23 the rebuild raises NondeterministicTaskError, though a node like the first is there. Polars
    adds in an order that follows the machine's cores, which neither a worker limits nor a platform
    describes."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) < 2:
        pytest.skip("it takes two cores")

    def add_node(count):
        node = site.cluster.add_node(prefix=["taskset", "-c", ",".join(cores[:count])])
        site.cluster.wait_for_nodes()
        return node

    first = add_node(2)
    driver = site.start("""
        @tenure.remote
        def total(seed):
            import numpy as np, polars as pl
            losses = pl.DataFrame({"loss": np.random.default_rng(seed).normal(size=1_000_000)})
            return losses.select(pl.col("loss").sum()).item(), bytes(1_000_000)

        totals = [total.remote(seed) for seed in range(12)]
        report([run(lambda value: value[0], each, timeout=60) for each in totals])
        pause()
        tenure.wait(totals, num_returns=len(totals), timeout=60)
        report([outcome(lambda: tenure.get(each, timeout=60)[0]) for each in totals])
        """)
    before = driver.read()
    first.kill()
    add_node(1), add_node(2)
    driver.go_on()
    assert driver.read() == before and "error" not in before, driver.output()[:600]


# Stale code

OLD, NEW = (f"def version(): return '{name}'\n" for name in ("old", "new"))


def test_reload_is_reported_after_an_earlier_warning_has_been_heeded(site):
    """At d808c23 the first warning ("Reload it") is the last for that package. The user reloads, and later
    edits and reloads again, and tasks go on running the old code with no word of it."""
    site.write("home/job/model.py", "def version(): return 'first'")
    site.add_nodes()
    driver = site.start(f"""
        import importlib, pathlib, warnings, model
        pathlib.Path("model.py").write_text({OLD!r})
        run(model.version)
        importlib.reload(model)
        report(run(model.version))

        pathlib.Path("model.py").write_text({NEW!r} + "# of another size")
        importlib.reload(model)
        with warnings.catch_warnings(record=True) as told:
            report([run(model.version), len(told)])
        """)
    assert driver.read() == "old", driver.output()
    version, warnings = driver.read()
    assert version in ("new", "error") or warnings, driver.output()


def test_preloaded_package_that_was_reinstalled_is_not_run_in_its_old_form(site):
    """At d808c23 only a new version number counts as a change. After `pip install --force-reinstall`, or an
    install from a git branch, new jobs run the old code for as long as the node has any worker."""

    def install(source):
        shutil.rmtree(site.root / "node/site-packages/risklib-1.0.dist-info", ignore_errors=True)
        site.write(
            "node/site-packages/risklib/__init__.py", source + "\nimport os; _IMPORTED_BY = os.getpid()"
        )
        digest = hashlib.sha256(source.encode()).hexdigest()
        site.write("node/site-packages/risklib-1.0.dist-info/RECORD", f"risklib/__init__.py,sha256={digest},")

    def version_in_a_new_job():
        """And whether it was preloaded, which it is only for a job that imports it."""
        task = "lambda: [risklib.version(), risklib._IMPORTED_BY != os.getpid()]"
        return site.start(f"import risklib; report(run({task}))").read()

    site.write("driver/site-packages/risklib/__init__.py", OLD)
    install(OLD)
    prefix = [
        "env",
        f"PYTHONPATH={site.root}/node/site-packages",
        "sh",
        "-c",
        'exec "$@" --preload=risklib',
        "sh",
    ]
    site.cluster.add_node(prefix=prefix)
    site.cluster.wait_for_nodes()
    assert version_in_a_new_job() == ["old", True]
    install(NEW + "# of another size")
    assert version_in_a_new_job()[0] == "new"


@pytest.mark.parametrize("why", ["has no __init__.py", "is ignored by git", "is written after init"])
def test_module_in_the_working_dir_is_not_silently_replaced_by_the_nodes(site, why):
    """At d808c23 the driver runs its own package and tasks run the older one that the node has installed,
    with no warning. Without `working_dir`, the driver's is sent and wins."""
    site.write("node/site-packages/risklib/__init__.py")
    site.write("node/site-packages/risklib/model.py", OLD)
    site.write("home/job/.gitignore", "risklib/" * (why == "is ignored by git"))
    site.add_nodes()
    driver = site.start(f"""
        import importlib, pathlib
        def init(): tenure.init(runtime_env={{"working_dir": "."}}, ignore_reinit_error=True)
        if "{why}" == "is written after init": init()
        os.mkdir("risklib")
        if "{why}" != "has no __init__.py": pathlib.Path("risklib/__init__.py").touch()
        pathlib.Path("risklib/model.py").write_text({NEW!r})
        importlib.invalidate_caches()
        import risklib.model
        init()
        report(run(risklib.model.version))
        """)
    assert driver.read() in ("new", "error"), driver.output()


def test_subprocess_of_a_task_does_not_import_the_nodes_old_checkout(site):
    """At d808c23 a task starts in the node's folder at the driver's path, though that is another checkout.
    Its `python -m` and `python -c` look there first, so they run the old code while the task itself runs the
    new."""
    site.write("node/home/job/risklib.py", OLD)
    site.write("home/job/risklib.py", NEW)
    site.add_nodes()
    driver = site.start("""
        import subprocess, risklib
        def task():
            command = [sys.executable, "-c", "import risklib; print(risklib.version(), end='')"]
            return [risklib.version(), subprocess.check_output(command, text=True)]
        report(run(task))
        """)
    assert driver.read() == ["new", "new"], driver.output()


REMEDIES = {
    "test_each_new_remote_function_starts_from_its_own_closure": send("numpy.random._generator.Generator"),
}
