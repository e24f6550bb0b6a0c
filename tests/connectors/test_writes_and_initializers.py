"""More programs that get a wrong answer or lose their output, and see no error."""

import time

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

# Files that tasks write

WRITER = """
        import pathlib
        def write(path, rows):
            with open(path + ".runs", "a") as runs: print(os.environ["ACCEPTANCE_NODE"], file=runs)
            with open(path, "w") as file:
                for row in range(rows):
                    print(f"{row:99}", file=file)
                    if row % 100 == 99: time.sleep(0.01)  # as slow on any machine
"""


def rows_in(path):
    return path.read_bytes().count(b"\n")


def test_file_that_a_long_task_wrote_is_whole_when_get_returns(site):
    """At d808c23, with nothing failing, the call that is far longer than its siblings gets a backup attempt.
    That opens the file anew and is killed when the first returns, which leaves zero bytes in place of many
    rows."""
    site.add_nodes(cpus=2)
    driver = site.start(
        WRITER
        + """
        task, sizes = tenure.remote(write), [10] * 9 + [20_000]
        tenure.get([task.remote(f"{sys.argv[1]}/{rows}-{n}", rows) for n, rows in enumerate(sizes)], timeout=60)
        report("written")
        pause()
        """
    )
    assert driver.read() == "written", driver.output()
    at_once = rows_in(driver.folder / "20000-9")
    time.sleep(4)
    assert [at_once, rows_in(driver.folder / "20000-9")] == [20_000, 20_000]


def test_file_of_a_job_that_succeeded_is_whole_though_a_node_paused_briefly(site):
    """At d808c23 the call starts again on the other node, and opens the file anew. The first attempt returns,
    the script ends well, and that kills the second, so rows are missing for good. `backup=False` does not
    help."""
    nodes = {node.name: node for node in site.add_nodes(2)}
    driver = site.start(
        WRITER
        + """
        with tenure.Executor() as pool:
            pool.submit(write, sys.argv[1] + "/out", 60_000).result()
        """
    )
    runs = driver.folder / "out.runs"
    assert site.watch(lambda: runs.exists() and runs.read_text(), 60), driver.output()
    node = nodes[runs.read_text().split()[0]]
    time.sleep(4.5)
    node.pause()
    time.sleep(2)
    node.resume()
    driver.finish()
    site.watch(lambda: rows_in(driver.folder / "out") == 60_000, 10)
    assert rows_in(driver.folder / "out") == 60_000


def test_dask_store_with_a_lock_loses_no_chunk(site):
    """At d808c23 `lock=True` locks nothing between workers, so chunks that share a file overwrite each other.
    Dask's threads and processes both get it right. Refusing the graph will do."""
    site.add_nodes(cpus=3)
    driver = site.start("""
        import numpy as np, dask.array as da, tenure.dask
        path = sys.argv[1] + "/losses"

        class OneBlock:  # As in HDF5 or Zarr, a write reads and rewrites the whole block that it falls in.
            def __setitem__(self, where, values):
                block = np.fromfile(path)
                time.sleep(0.05)
                block[where] = values
                with open(path, "r+b") as file: file.write(block.tobytes())

        def store():
            np.zeros(40).tofile(path)
            da.store(da.ones(40, chunks=1), OneBlock(), lock=True, scheduler=tenure.dask.get)
            return np.fromfile(path).sum()
        report(outcome(store))
        """)
    assert driver.read() in (40, "error"), driver.output()


def test_executor_does_not_silently_drop_writes_to_a_mapped_file(site):
    """At d808c23 each call fills in a copy, and the file stays empty. With `ProcessPoolExecutor` it is
    filled, and with the joblib backend the write raises."""
    site.add_nodes(cpus=2)
    driver = site.start("""
        import numpy as np
        LOSSES = np.memmap(sys.argv[1] + "/losses", float, "w+", shape=4)
        def fill(index):
            LOSSES[index] = 1
            LOSSES.flush()

        report(outcome(lambda: list(tenure.Executor().map(fill, range(4))) and LOSSES.tolist()))
        """)
    assert driver.read() in ([1, 1, 1, 1], "error"), driver.output()


# What a pool's workers keep between calls. `ProcessPoolExecutor` gets all of these right.


def test_call_that_loads_a_table_once_finds_it_in_later_calls(site):
    """At d808c23, if the executor has an initializer, a worker keeps the flag that a call assigned, but
    replaces the dict that it filled with the driver's empty one. So every call but the first prices with no
    rate."""
    site.add_nodes()
    driver = site.start("""
        RATES, IS_LOADED = {}, False
        def rate(currency):
            global IS_LOADED
            if not IS_LOADED:
                RATES.update(USD=0.05)
                IS_LOADED = True
            return RATES.get(currency, 0)

        def quiet(): os.environ["LOG_LEVEL"] = "error"
        report(list(tenure.Executor(initializer=quiet).map(rate, ["USD"] * 3)))
        """)
    assert driver.read() == [0.05] * 3, driver.output()


def test_calls_see_what_the_initializer_changed_by_whichever_name(site):
    """At d808c23 a call sees the change only through the very global that the initializer used. Through an
    object, a default argument or a second name it gets the driver's unchanged dict."""
    site.add_nodes()
    driver = site.start("""
        MARKET = {"rate": 0}
        def configure(rate): MARKET["rate"] = rate

        class Pricer:
            def __init__(self, market): self.market = market
        PRICER, TODAY = Pricer(MARKET), MARKET
        def rates(market=MARKET): return [each["rate"] for each in (MARKET, PRICER.market, market, TODAY)]

        report(tenure.Executor(initializer=configure, initargs=(0.05,)).submit(rates).result())
        """)
    assert driver.read() == [0.05] * 4, driver.output()


@pytest.mark.parametrize("library", ["executor", "joblib"])
def test_pool_is_not_affected_by_the_initializer_of_one_that_has_ended(site, library):
    """At d808c23 the base run, which comes second and has no initializer, runs in workers that are still set
    up for the stressed one. loky gets it right too."""
    site.add_nodes()
    driver = site.start(f"""
        import decimal, joblib
        def stress():
            os.environ["SCENARIO"] = "stressed"
            decimal.getcontext().prec = 2
        def price(): return [os.environ.get("SCENARIO", "base"), float(decimal.Decimal("100.5") * 1)]

        def run_pool(**options):
            if "{library}" == "joblib":
                return joblib.Parallel(2, backend="tenure", **options)([joblib.delayed(price)()])[0]
            with tenure.Executor(**options) as pool:
                return pool.submit(price).result()
        tenure.init()
        report([run_pool(initializer=stress), run_pool()])
        """)
    assert driver.read() == [["stressed", 100], ["base", 100.5]], driver.output()


def test_initializer_runs_once_in_a_worker_though_two_executors_take_turns(site):
    """At d808c23 it runs again whenever the other executor's has run. That seeds the generator again, so
    every simulated path is the same. An initializer that opens a file for its worker's output empties it."""
    site.add_nodes()
    driver = site.start("""
        import random
        def seed():
            global GENERATOR
            GENERATOR = random.Random(os.getpid())
        def simulate(): return GENERATOR.random()
        def quiet(): os.environ["LOG_LEVEL"] = "error"

        def count_distinct_paths():
            with tenure.Executor(initializer=seed) as paths, tenure.Executor(initializer=quiet) as payoffs:
                return len({payoffs.submit(abs, paths.submit(simulate).result()).result() for _ in range(10)})
        report(outcome(count_distinct_paths))
        """)
    assert driver.read() in (10, "error"), driver.output()


def test_new_executor_works_in_the_directory_that_the_script_has_moved_to(site):
    """At d808c23 every executor works where the script was at `init`, which the first one calls. So each
    day's run reads the first day's file."""
    days = [site.write(f"{day}/positions", day).parent for day in ("monday", "tuesday")]
    site.add_nodes()
    driver = site.start(f"""
        import pathlib
        def read(): return pathlib.Path("positions").read_text()
        def run_day(folder):
            os.chdir(folder)
            with tenure.Executor() as pool: return pool.submit(read).result()

        report([outcome(lambda: run_day(day)) for day in {list(map(str, days))}])
        """)
    assert driver.read() in (["monday", "tuesday"], ["monday", "error"]), driver.output()


# The job's modules


def test_remote_function_of_a_module_shares_that_modules_globals(site):
    """At d808c23 a function that is decorated in a module runs with a copy of the driver's globals, while the
    functions beside it use the worker's module. So it does not see what one of them has just set.
    Undecorated, it does."""
    site.write(
        "home/job/pricing.py",
        """
        import tenure
        MARKET = {"rate": 0}
        def apply_scenario(rate): MARKET["rate"] = rate

        @tenure.remote
        def price(rate):
            apply_scenario(rate)
            return 100 / (1 + MARKET["rate"])
        """,
    )
    site.add_nodes()
    driver = site.start("""
        import pricing
        report(tenure.get([pricing.price.remote(rate) for rate in (0.25, 1)], timeout=30))
        """)
    assert driver.read() == [80, 50], driver.output()


def test_small_files_of_a_package_do_not_silently_vanish_beside_a_large_one(site):
    """At d808c23, once a package's data passes 16 MiB, none of it is sent and nothing is said. A task that
    lists the scenarios finds none, and reports no loss. With `importlib.resources` that happens on one
    machine too."""
    site.write(
        "home/job/risk/__init__.py",
        """
        import importlib.resources
        def total_loss():
            files = importlib.resources.files("risk").iterdir()
            return sum(int(file.read_text()) for file in files if file.suffix == ".scenario")
        """,
    )
    site.write("home/job/risk/crash.scenario", "40")
    site.write("home/job/risk/history.csv", "0" * (17 << 20))
    site.add_nodes()
    driver = site.start("import risk; report(run(risk.total_loss))")
    assert driver.read() in (40, "error"), driver.output()


def test_module_that_the_node_imports_at_startup_does_not_replace_the_drivers(site):
    """At d808c23 a module that `sitecustomize` or a `.pth` file has imported stays loaded. Tasks run the
    node's old copy with no warning, though the guide says that the driver's version wins."""
    site.write("node/site-packages/sitecustomize.py", "import risklib")
    site.write("node/site-packages/risklib.py", "def version(): return 'old'")
    site.write("home/job/risklib.py", "def version(): return 'new'")
    site.add_nodes()
    driver = site.start("import risklib; report(run(risklib.version))")
    assert driver.read() in ("new", "error"), driver.output()


# Rebuilds


def test_task_that_walks_a_set_with_none_in_it_is_rebuilt(site):
    """At d808c23 the rebuild raises NondeterministicTaskError. Before Python 3.12 the hash of None is its
    address, which differs from node to node, so `PYTHONHASHSEED=0` does not fix the order."""
    (first,) = site.add_nodes()
    driver = site.start("""
        @tenure.remote
        def netting_sets(): return list({(desk, None) for desk in range(100)}), bytes(100_000)
        result = netting_sets.remote()
        report(run(len, result))  # once read, a value may not change
        pause()
        report(outcome(lambda: len(tenure.get(result, timeout=60))))
        """)
    assert driver.read() == 2, driver.output()
    first.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == 2, driver.output()[:500]
