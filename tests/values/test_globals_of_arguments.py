"""Programs that were right until a fix of globals was tried, and rebuilds of what those fixes pickle."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local
from support.scenes.identity import PRELUDE
from support.scenes.lost_nodes import assert_outlives, replace

pytestmark = REPRODUCTION


@pytest.fixture
def run(script):
    """Returns the words that the program prints."""

    def run(source: str) -> list[str]:
        (program := script(PRELUDE + textwrap.dedent(source), CPUS="1")).succeed()
        return program.stdout.split()

    return run


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("MARKET = dict(MARKET)", id="copied"),
        pytest.param('MARKET["curves"].reverse()', id="reordered"),
        pytest.param("pass", id="control"),
    ],
)
def test_a_put_is_refused_after_the_script_has_moved_an_object_that_it_shares(run, change):
    answers = run(f"""
        MARKET = {{"curves": [first := {{"rate": 1}}, {{"rate": 1}}]}}

        def bump(read):
            for curve in MARKET["curves"]:
                curve["rate"] += 1
            return read()

        call(bump, int)
        reads = [lambda market=MARKET: market["curves"][0]["rate"], lambda curve=first: curve["rate"]]
        stored = [*map(tenure.put, reads)]
        {change}
        for handle in stored:
            try:
                print(call(bump, handle))
            except tenure.exceptions.StateError as error:
                print("refused" if "__main__.MARKET" in str(error) else error)
        print(*(call(bump, tenure.put(it)) for it in reads))
    """)
    assert answers == (["2", "2"] if change == "pass" else ["refused"] * 2) + ["2", "2"]


@pytest.mark.parametrize("change", ["reset()", "pass"], ids=["reset", "control"])
def test_the_method_of_a_put_sees_a_bump_after_the_script_has_made_its_market_again(run, change):
    answers = run(f"""
        MISSING = object()

        def reset():
            global CURVE, MARKET
            CURVE = {{"rate": 1}}
            MARKET = {{"curve": CURVE, "volatility": MISSING}}

        class Bond:
            def rate(self):
                return MARKET["curve"]["rate"]

        def bump(bond):
            CURVE["rate"] += 1
            return bond.rate()

        reset()
        (bond := Bond()).spread = MISSING
        stored = tenure.put(bond)
        {change}
        print(call(bump, stored))
    """)
    assert answers == ["2"]


@pytest.mark.parametrize(
    "load", ["numpy.memmap(name, kind)", "numpy.fromfile(name, kind)"], ids=["map", "control"]
)
def test_a_task_can_filter_and_sum_what_the_script_has_in_mapped_files(run, load):
    answers = run(f"""
        import numpy
        from scipy import signal, sparse

        def stored(name, values, kind):
            numpy.array(values, kind).tofile(name)
            return {load}

        SECTIONS = stored("sections", [2, 0, 0, 1, 0, 0], float).reshape(1, 6)
        parts = stored("data", [1, 2], float), stored("columns", [1, 0], "i4"), stored("rows", [0, 2], "i4")
        EXPOSURES = sparse.csr_matrix(parts)
        try:
            print(*call(lambda: [signal.sosfilt(SECTIONS, [1.0])[0], EXPOSURES.sum()]))
        except ValueError:
            print("refused")
    """)
    assert answers == ["2.0", "3.0"]


def install(site, pricing):
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/pricing.py", pricing)


DEFAULTS = pytest.mark.parametrize("default", ["MODEL", "Model()"], ids=["global", "control"])


@DEFAULTS
def test_an_installed_tasks_helper_draws_from_each_workers_own_generator(site, default):
    pricing = f"""
        import random, tenure
        class Model:
            def __init__(self): self.paths, self.generator = 1, random.Random()
        MODEL = Model()
        def draw(): return MODEL.generator.random()
        @tenure.remote
        def simulate(model={default}): return sum(draw() for _ in range(model.paths))
    """
    install(site, pricing)
    (node,) = site.add_nodes()
    driver = site.start("""
        import pricing
        report(tenure.get(pricing.simulate.remote()))
        pause()
        report(tenure.get(pricing.simulate.remote()))
        """)
    first = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() != first, driver.output()


@DEFAULTS
def test_an_installed_tasks_helper_finds_the_folder_that_its_package_has_on_the_node(site, default):
    pricing = f"""
        import os, tenure
        class Model:
            def __init__(self): self.paths, self.folder = 1, os.path.dirname(__file__)
        MODEL = Model()
        def is_here(): return MODEL.folder == os.path.dirname(__file__)
        @tenure.remote
        def check(model={default}): return is_here()
    """
    install(site, pricing)
    site.add_nodes()
    driver = site.start("import pricing; report(tenure.get(pricing.check.remote()))")
    assert driver.read() is True, driver.output()


def test_a_matrix_over_its_tasks_arguments_outlives_its_node(site):
    (node,) = site.add_nodes()
    driver = site.start("""
        import numpy as np
        from scipy import sparse

        MISSING = [np.nan]

        class Base: pass
        class Book(Base): pass

        def build(data, grid):
            matrix = sparse.csr_array((data, np.arange(len(data)), [0, len(data)]))
            return matrix, grid, grid.T, grid[::2], Book(), MISSING

        data = tenure.remote(np.ones).remote(50_000)
        result = tenure.remote(build).remote(data, np.ones((300, 200)))
        report([run(lambda it: float(it[0].sum() + it[2].sum()), result)])
        pause()
        report([run(lambda it: float(it[0].sum() + it[2].sum()), result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


@pytest.mark.parametrize("rows", ['books["rows"]', "rows"], ids=["nested", "control"])
def test_a_call_can_use_a_proxy_that_a_managers_dict_holds(run, rows):
    answers = run(f"""
        import multiprocessing, tempfile

        def add(books, rows):
            try:
                {rows}.append(1)
            except multiprocessing.AuthenticationError:
                pass

        tenure.local("tempfile.tempdir")
        tempfile.tempdir = "/tmp"  # The test's own is too long for a socket's path.
        with multiprocessing.Manager() as manager:
            books = manager.dict(rows=(rows := manager.list()))
            in_a_pool(add, books, rows)
            print(len(rows))
    """)
    assert answers == ["1"]


@pytest.mark.parametrize("between", ["gc.collect", "int"], ids=["collection", "control"])
def test_an_arguments_global_is_current_after_a_task_has_collected_an_earlier_argument(run, between):
    answers = run(f"""
        import gc

        def reader():
            def read():
                return read and RATE  # It is part of a cycle, and so outlives its task.
            return read

        call = tenure.remote(lambda function: function())
        tenure.get(call.remote(gc.disable))
        for RATE in 1, 2, 3:
            print(tenure.get(call.remote(reader())))
            tenure.get(call.remote({between}))
    """)
    assert answers == ["1", "2", "3"]


OPEN_CASES = {
    "test_a_call_can_use_a_proxy_that_a_managers_dict_holds[nested]": "R102",
    "test_a_task_can_filter_and_sum_what_the_script_has_in_mapped_files[map]": "R190",
}


REMEDIES = {
    "test_an_installed_tasks_helper_draws_from_each_workers_own_generator": local(
        "pricing.Model.generator"
    ).naming("pricing.MODEL"),
}
