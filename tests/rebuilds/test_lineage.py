"""Finished results of deterministic tasks that are lost, or change, when the node that has them is killed."""

import os
import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import send

pytestmark = REPRODUCTION

PRELUDE = """
import numpy as np

def finish(handles):
    "They are ready, and their only copies are on the node."
    tenure.wait(handles, num_returns=len(handles), fetch_local=False)
    return handles

def look(handles, show, seconds=40):
    "What another task makes of each value, or else the class of the error."
    found = []
    for handle in handles:
        try:
            found.append(tenure.get(tenure.remote(show).remote(handle), timeout=seconds))
        except Exception as error:
            found.append(type(error).__name__)
    return found
"""


def start(site, *parts, **options):
    return site.start(PRELUDE + "".join(map(textwrap.dedent, parts)), **options)


def restart(site, node):
    node.kill()
    node.start()
    site.cluster.wait_for_nodes()


def assert_outlives(driver, fault):
    """The driver reports its results, pauses, and reports them again."""
    before = driver.read()
    assert "Error" not in str(before), driver.output()
    fault()
    driver.go_on()
    assert driver.read() == before


# What a recipe leaves to the present state of the job

SHOCKS = """
    import abc

    class Shock(abc.ABC):
        pass

    class Rates(Shock):
        size = 1.0

    def of_subclasses():
        return sum(kind.size for kind in Shock.__subclasses__())

    def of_overrides():
        try:
            import overrides
        except ImportError:
            return 1.0
        return overrides.SIZE

    def of_arguments():
        import options
        return options.SIZE
"""

SECOND_PHASES = {
    "subclass": ("shocks.of_subclasses()", "import more_shocks"),
    "registration": ("1.0 + Fx.size * issubclass(Fx, shocks.Shock)", "shocks.Shock.register(Fx)"),
    "folder": ("shocks.of_overrides()", "sys.path.append(os.path.abspath('stressed'))"),
    "command_line": ("shocks.of_arguments()", "sys.argv.append('--stressed'); import options"),
    "control": ("shocks.of_subclasses()", "shocks.Rates.size = 11.0"),
}
"""What a task computes, and what the driver does later."""

UNREAD_OR_READ = pytest.mark.parametrize("was_read", [False, True], ids=["unread", "read"])


@UNREAD_OR_READ
@pytest.mark.parametrize("change", SECOND_PHASES)
def test_rebuild_sees_the_program_as_it_was_at_the_call(site, change, was_read):
    """The driver goes on to a second phase, and the first phase's results are rebuilt with that phase's state.

    One that nobody has read comes back as 11.0 in place of 1.0, with no error. One that has been read is lost
    with `NondeterministicTaskError`. The control changes an attribute of a class, which a recipe does keep.
    """
    size, statement = SECOND_PHASES[change]
    site.write("home/job/shocks.py", SHOCKS)
    site.write("home/job/more_shocks.py", "import shocks\nclass Credit(shocks.Shock): size = 10.0")
    site.write("home/job/stressed/overrides.py", "SIZE = 11.0")
    site.write("home/job/options.py", "import sys\nSIZE = 11.0 if '--stressed' in sys.argv else 1.0")
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        import shocks

        class Fx:
            size = 10.0

        @tenure.remote
        def losses(book):
            return np.full(1000, {size})

        def first_element(value):
            return float(value[0])

        base = finish([losses.remote(book) for book in range(4)])
        assert look(base if {was_read} else [losses.remote(0)] * 4, first_element) == [1.0] * 4

        {statement}
        tenure.get(losses.remote(0))
        report("in the second phase")
        pause()
        tenure.get(losses.remote(1))
        report(look(base, first_element))
        """)  # fmt: skip
    driver.read()
    restart(site, node)
    driver.go_on()
    assert driver.read() == [1.0] * 4


@UNREAD_OR_READ
@pytest.mark.parametrize("first_line", ["", "import pricing"], ids=["only_tasks_import", "control"])
def test_rebuild_runs_the_first_version_of_a_module_in_a_folder_that_tasks_add(site, first_line, was_read):
    """Where the node sees the driver's folder, such a module is never frozen, and the rebuild runs the edit.

    A result that nobody has read comes back as 11.0 in place of 1.0, with no error or warning. One that has been
    read is lost with `NondeterministicTaskError`. In the control the driver imports the module too.
    """
    folder = "shared/job"
    site.write(f"{folder}/lib/curves.py", "def rate(): return 1.0")
    site.write(f"{folder}/pricing.py", """
        import os, sys
        sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
        from curves import rate
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        {first_line}

        @tenure.remote
        def losses(book):
            import pricing
            return np.full(1000, pricing.rate())

        def first_element(value):
            return float(value[0])

        base = finish([losses.remote(book) for book in range(4)])
        report(look(base if {was_read} else [losses.remote(0)] * 4, first_element))
        pause()
        report(look(base, first_element))
        """, folder=folder)  # fmt: skip
    assert driver.read() == [1.0] * 4
    site.write(f"{folder}/lib/curves.py", "def rate(): return 11.0")
    restart(site, node)
    driver.go_on()
    assert driver.read() == [1.0] * 4


@pytest.mark.parametrize("report", ["report.csv", "../report.csv"], ids=["beside_the_script", "control"])
def test_task_that_lists_a_folder_is_rebuilt_after_the_driver_has_written_its_report(site, report):
    """The task looks for JSON files, and there are never any. The worker asks what the driver's folder has now.

    So each try of the rebuild raises `UnsentDataError`, and the finished result cannot be read.
    """
    site.write("home/job/settings.py", """
        import os

        def overrides():
            return [name for name in os.listdir(os.path.dirname(__file__)) if name.endswith(".json")]
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        import settings
        results = finish([tenure.remote(lambda: np.full(1000, len(settings.overrides()))).remote()])
        report(look(results, lambda value: int(value[0])))
        open("{report}", "w").close()
        pause()
        report(look(results, lambda value: int(value[0])))
        """)  # fmt: skip
    assert_outlives(driver, lambda: restart(site, node))


# Recipes that cannot give their values again


@pytest.mark.parametrize("keeps_order", [False, True], ids=["unverified", "control"])
def test_deterministic_task_outlives_the_rebuild_of_an_unverified_input(site, keeps_order):
    """The guide gives a Polars `group_by` `verify=False`. Its rebuild has another order, and is accepted.

    Each finished result of a deterministic task that has read it is then lost with `NondeterministicTaskError`.
    """
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        import polars as pl

        @tenure.remote(verify=False)
        def by_book(seed):
            rng = np.random.default_rng(seed)
            trades = pl.DataFrame({{"book": rng.integers(0, 500, 50_000), "lots": rng.integers(0, 99, 50_000)}})
            return trades.group_by("book", maintain_order={keeps_order}).agg(pl.col("lots").sum())

        @tenure.remote
        def doubled(table):
            return table.with_columns(pl.col("lots") * 2)

        results = finish([doubled.remote(by_book.remote(seed)) for seed in range(4)])
        report(look(results, lambda table: table["lots"][:5].to_list()))
        pause()
        report(look(results, lambda table: table["lots"][:5].to_list()))
        """)  # fmt: skip
    assert_outlives(driver, lambda: restart(site, node))


LOADERS = {
    "cache": "@functools.cache\ndef curve(): return tenure.get(pickle.loads(NAME))",
    "import": "HANDLE = pickle.loads(NAME)\ndef curve(): return tenure.get(HANDLE)",
    "control": "def curve(): return tenure.get(pickle.loads(NAME))",
}


@pytest.mark.parametrize("loader", LOADERS)
def test_result_outlives_another_jobs_handle_that_its_worker_had_loaded_before(site, loader):
    """Each worker loads the other job's pickled handle once, so only its first task's result is kept.

    The later ones get recipes. Once that job has ended and the node has died, they raise `OwnerLostError`.
    """
    (node,) = site.add_nodes(1)
    lender = start(site, """
        import pickle
        curve = tenure.put(np.ones(1000))
        report(pickle.dumps(curve).hex())
        pause()
        """, folder="home/lender")  # fmt: skip
    header = f"import functools, pickle, tenure\nNAME = bytes.fromhex('{lender.read()}')\n"
    site.write("home/job/market.py", header + LOADERS[loader])
    driver = start(site, """
        @tenure.remote
        def priced(lots):
            import market
            return market.curve() * lots

        results = [finish([priced.remote(lots)])[0] for lots in range(6)]
        report(look(results, lambda value: float(value[0])))
        pause()
        report(look(results, lambda value: float(value[0])))
        """)  # fmt: skip

    def fault():
        lender.go_on()
        lender.finish()
        restart(site, node)
        site.add_nodes(1)  # Or the last try of each rebuild would wait for one.

    assert_outlives(driver, fault)


@pytest.mark.parametrize("limited", ["desk", "firm"], ids=["child", "control"])
def test_time_limit_does_not_lose_a_finished_result(site, limited):
    """A rebuild has no time limit, but the tasks that it submits have theirs, and time spent in `get` counts.

    On the smaller cluster that is left they run out of time on every try, and the read gets no answer.
    In the control the same limit is on the task that is rebuilt.
    """
    (node,) = site.add_nodes(1, cpus=8)
    driver = start(site, f"""
        def limit(name):
            return {{"timeout": 6}} if name == "{limited}" else {{}}

        @tenure.remote
        def trade(number):
            time.sleep(0.5)
            return number

        @tenure.remote(**limit("desk"))
        def desk():
            return sum(tenure.get([trade.remote(number) for number in range(16)]))

        @tenure.remote(**limit("firm"))
        def firm():
            return np.full(1000, tenure.get(desk.remote()))

        results = finish([firm.remote()])
        report(look(results, lambda value: int(value[0])))
        pause()
        report(look(results, lambda value: int(value[0]), seconds=60))
        """)  # fmt: skip
    assert_outlives(driver, lambda: (node.kill(), site.add_nodes(1, cpus=1)))


@pytest.mark.parametrize("cores", [1, 2], ids=["fewer_cores", "control"])
def test_parallel_sum_of_numba_is_rebuilt_where_machines_have_different_numbers_of_cores(site, cores):
    """Numba takes a thread for each core, which is no part of a node's platform.

    So a machine with fewer adds in another order, and the result is lost with `NondeterministicTaskError`.
    """
    pytest.importorskip("numba")

    def add_machine(count):
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:count]))
        node = site.cluster.add_node(store_bytes=256 << 20, prefix=["taskset", "-c", allowed])
        site.cluster.wait_for_nodes()
        return node

    node = add_machine(2)
    driver = start(site, """
        @tenure.remote
        def totals(seed):
            import numba

            @numba.njit(parallel=True)
            def total(draws):
                so_far = 0.0
                for at in numba.prange(len(draws)):
                    so_far += draws[at]
                return so_far

            return np.array([total(row) for row in np.random.default_rng(seed).random((200, 1000))])

        results = finish([totals.remote(1)])
        report(look(results, lambda value: value.tolist()))
        pause()
        report(look(results, lambda value: value.tolist()))
        """)  # fmt: skip
    assert_outlives(driver, lambda: (node.kill(), add_machine(cores)))


def test_a_sum_that_is_divided_by_the_cores_outlives_the_last_machine_of_its_kind(site):
    """Nothing in a plain array shows that it depends on the machine, so the program has to say so."""

    def add_machine(count):
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:count]))
        node = site.cluster.add_node(store_bytes=256 << 20, prefix=["taskset", "-c", allowed])
        site.cluster.wait_for_nodes()
        return node

    node = add_machine(2)
    driver = start(site, """
        @tenure.remote(keep=True)
        def totals(seed):
            draws = np.random.default_rng(seed).random((200, 1000))
            return sum(it.sum(axis=1) for it in np.array_split(draws, 3 * len(os.sched_getaffinity(0)), axis=1))

        results = finish([totals.remote(1)])
        report(look(results, lambda value: value.tolist()))
        pause()
        report(look(results, lambda value: value.tolist()))
        """)  # fmt: skip
    assert_outlives(driver, lambda: (node.kill(), add_machine(1)))


# Equal values that are refused

NOTES = {
    "traceback": "traceback.format_exc()",
    "path_of_a_data_file": "DATA",
    "control": "repr(error)",
}


@pytest.mark.parametrize("note", NOTES)
def test_result_does_not_depend_on_where_a_node_keeps_the_jobs_code(site, note):
    """A module's path is in each node's own folder, and so in its tracebacks and in `__file__`.

    A result that records either is refused with `NondeterministicTaskError` when another node rebuilds it.
    """
    site.write("home/job/pricing.py", f"""
        import pathlib, traceback
        import numpy as np

        DATA = pathlib.Path(__file__).parent / "curves.csv"

        def price(book):
            try:
                return {{"prices": np.full(1000, 1 / (book % 2))}}
            except ZeroDivisionError as error:
                return {{"prices": np.zeros(1000), "note": {NOTES[note]}}}
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = start(site, """
        import pricing
        results = finish([tenure.remote(pricing.price).remote(book) for book in range(4)])
        report(look(results, lambda value: float(value["prices"][0])))
        pause()
        report(look(results, lambda value: float(value["prices"][0])))
        """)  # fmt: skip
    assert_outlives(driver, lambda: (site.add_nodes(1), node.kill()))


CONSTANTS = {
    "sparse_matrix": ("scipy.sparse.csr_array(np.eye(9))", "CONSTANT.max()"),
    "fitted_model": ("KNeighborsRegressor().fit(POINTS, POINTS[:, 0])", "CONSTANT.predict(POINTS)[0]"),
    "interpolator": ("scipy.interpolate.LinearNDInterpolator(POINTS, POINTS[:, 0])", "CONSTANT(0, 0)"),
    "tenors": ("pd.Series(1.0, pd.timedelta_range('1D', periods=9))", "CONSTANT.index[-1].days"),
    "cached_property": ("Settings(0.05)", "CONSTANT.discount"),
    "control": ("Settings(0.05)", "CONSTANT.rate"),
}


@pytest.mark.parametrize("kind", CONSTANTS)
def test_result_that_has_a_modules_constant_is_rebuilt_after_a_task_has_read_that(site, kind):
    """A read fills a cache or a counter inside the constant, and its pickle has that.

    The rebuild's value is equal, and is refused with `NondeterministicTaskError`.
    """
    constant, read = CONSTANTS[kind]
    site.write("home/job/model.py", f"""
        import dataclasses, functools
        import numpy as np, pandas as pd, scipy.interpolate, scipy.sparse
        from sklearn.neighbors import KNeighborsRegressor

        @dataclasses.dataclass(frozen=True)
        class Settings:
            rate: float

            @functools.cached_property
            def discount(self):
                return 1 / (1 + self.rate)

        POINTS = np.random.default_rng(0).normal(size=(60, 2))
        CONSTANT = {constant}

        def read():
            return float({read})

        def simulate(seed):
            return {{"used": CONSTANT, "paths": np.random.default_rng(seed).random(1000)}}
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = start(site, """
        import model
        simulate, read = tenure.remote(model.simulate), tenure.remote(model.read)
        tenure.get([simulate.remote(0), read.remote()])
        tenure.get(read.remote())
        results = finish([simulate.remote(seed) for seed in range(3)])
        report(look(results, lambda value: float(value["paths"][0])))
        pause()
        report(look(results, lambda value: float(value["paths"][0])))
        """)  # fmt: skip
    assert_outlives(driver, lambda: restart(site, node))


GENERATORS = {
    "jumped": "np.random.Generator(np.random.PCG64(7).jumped(stream))",
    "restored": "restored(np.random.PCG64(stream).state)",
    "control": "np.random.default_rng([7, stream])",
}


@pytest.mark.parametrize("kind", GENERATORS)
def test_generator_whose_state_is_fixed_is_rebuilt(site, kind):
    """NumPy's pickle also has the entropy that the generator was made with, which decides none of its draws.

    So a chain that carries such a generator is refused with `NondeterministicTaskError`.
    """
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        def restored(state):
            rng = np.random.default_rng()
            rng.bit_generator.state = state
            return rng

        @tenure.remote
        def first_step(stream):
            rng = {GENERATORS[kind]}
            return rng.random(1024), rng

        def show(state):
            return float(state[0].sum()), float(state[1].random(1024).sum())

        results = finish([first_step.remote(stream) for stream in range(1, 4)])
        report(look(results, show))
        pause()
        report(look(results, show))
        """)  # fmt: skip
    assert_outlives(driver, lambda: restart(site, node))


@pytest.mark.parametrize("base", ["Product", "object"], ids=["subclass", "control"])
def test_instance_of_a_class_that_an_earlier_task_defined_is_rebuilt(site, base):
    """The class has one digest in the worker that defined it, and another in a worker that has loaded it.

    So a task that passes its instance on is refused with `NondeterministicTaskError`.
    """
    (node,) = site.add_nodes(1)
    driver = start(site, f"""
        class Product:
            pass

        @tenure.remote
        def define(strike):
            class Call({base}):
                def payoff(self, spot):
                    return np.maximum(spot - strike, 0)
            return Call()

        @tenure.remote
        def price(product):
            return product, product.payoff(np.arange(1000.0))

        products = [define.remote(strike) for strike in range(3)]
        results = finish([price.remote(product) for product in products])
        tenure.get(products)
        report(look(results, lambda value: float(value[1].sum())))
        pause()
        report(look(results, lambda value: float(value[1].sum())))
        """)  # fmt: skip
    assert_outlives(driver, lambda: restart(site, node))


@pytest.mark.parametrize("make", ["empty_like", "zeros_like"], ids=["empty_like", "control"])
def test_dask_array_that_is_filled_in_outlives_a_node(site, make):
    """Every element is assigned, but Dask makes the empty blocks in tasks of their own, which are verified.

    So `compute` raises `NondeterministicTaskError` if a node dies meanwhile.
    """
    (node,) = site.add_nodes(1)
    began, may_end = site.root / "began", site.root / "may_end"
    driver = start(site, f"""
        import dask, dask.array as da, tenure.dask

        def slow_sum(blocks):
            open("{began}", "w").close()
            while not os.path.exists("{may_end}"):
                time.sleep(0.05)
            return round(float(sum(block.sum() for block in blocks)), 3)

        draws = da.random.default_rng(0).random((3000, 60), chunks=(100, 60))
        paths = da.{make}(draws)
        for step in range(2):
            paths[:, 30 * step : 30 * step + 30] = draws[:, :30] * step
        report(round(float(paths.sum().compute(scheduler="synchronous")), 3))
        total = dask.delayed(slow_sum)(list(paths.to_delayed().ravel()))
        report(outcome(lambda: total.compute(scheduler=tenure.dask.get)))
        """)  # fmt: skip
    expected = driver.read()
    assert site.watch(began.exists, 60), driver.output()
    node.kill()
    may_end.touch()
    node.start()
    assert driver.read() == expected, driver.output()[-500:]


REMEDIES = {
    f"test_rebuild_sees_the_program_as_it_was_at_the_call[control-{it}]": send("shocks.Rates.size")
    for it in ("read", "unread")
}
