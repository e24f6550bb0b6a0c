"""The life of a task: attempts that are interrupted, repeated or given up, and what they leave behind."""

import time
from collections import Counter

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

RATES = """
        RATES = {}

        def rates(half_way=lambda: None):
            if not RATES:
                for year in range(100):
                    time.sleep(0.04)
                    RATES[year] = 1
                    if year == 20:
                        half_way()
            return RATES
"""


def named(nodes, name):
    return next(node for node in nodes if node.name == name)


@pytest.mark.parametrize(
    ("home", "kills"),
    [("module", True), ("script", True), ("module", False)],
    ids=["in_a_module", "in_the_script", "control"],
)
def test_a_killed_node_does_not_change_what_tasks_on_other_nodes_return(site, home, kills):
    """The total is about 24 and not 100, with no error.

    The parent's node is killed while its child, on a sound node, loads a table on first use. The orphan gets a
    `KeyboardInterrupt`, and its worker goes on to the next task with the part of the table that it had loaded.
    """
    site.write("home/job/curves.py", "\n        import time\n" + RATES)
    fronts = site.add_nodes(2, resources={"front": 1})
    site.add_nodes(1, resources={"model": 1})
    driver = site.start(f"""{RATES if home == "script" else "        from curves import rates"}

        @tenure.remote(resources={{"model": 1}})
        def price(parents_node):
            return sum(rates(lambda: report(parents_node)).values())

        @tenure.remote(resources={{"front": 1}})
        def book():
            return tenure.get(price.remote(os.environ["ACCEPTANCE_NODE"]))

        report({{"total": tenure.get(book.remote(), timeout=60)}})
        """)
    parents_node = named(fronts, driver.read())
    if kills:
        parents_node.kill()
    driver.finish()
    assert driver.reports()[-1] == {"total": 100}


@pytest.mark.parametrize("backend", ["tenure", "loky"], ids=["tenure", "control"])
def test_a_failed_joblib_run_does_not_change_what_the_next_one_returns(site, backend):
    """Some totals are about 22 and not 100, with no error and no fault.

    One call raises, so the backend interrupts the other as it loads a table. The next `Parallel` gets that worker.
    """
    site.write("home/job/curves.py", "\n        import time\n" + RATES)
    site.add_nodes(1, cpus=2)
    driver = site.start(f"""
        import pathlib, joblib, curves

        def price(trade):
            mark = pathlib.Path("{site.root}/half_way")
            if trade is None:
                for _ in range(2000):
                    if not mark.exists():
                        time.sleep(0.01)
                raise ValueError("no such trade")
            return sum(curves.rates(mark.touch).values())

        if __name__ == "__main__":
            tenure.init()
            with joblib.parallel_config("{backend}", n_jobs=2):
                outcome(lambda: joblib.Parallel()(map(joblib.delayed(price), [1, None])))
                report(joblib.Parallel()(map(joblib.delayed(price), range(4))))
        """)
    assert driver.read() == [100] * 4


@pytest.mark.parametrize(
    "market",
    ["split.remote()", "[archive.remote()]", "tenure.put([tenure.put(1)])"],
    ids=["input_with_a_tasks_handle_inside", "carried_handle_that_is_pending", "control"],
)
def test_each_step_of_a_chain_runs_once_with_no_fault(site, market):
    """The 30 steps run about 175 times in all, and some of them 8 times.

    Each step's output must be kept by the driver's node, so it is not ready when its attempt ends. The steps that
    were sent to follow it have begun by then. They are void, but run on, and are all sent again.
    """
    site.add_nodes(2, cpus=2)
    ledger, done = site.write("ledger"), site.root / "done"
    driver = site.start(f"""
        @tenure.remote
        def split():
            return [tenure.put(1)]

        @tenure.remote
        def archive():
            for _ in range(600):
                if not os.path.exists("{done}"):
                    time.sleep(0.1)

        @tenure.remote
        def step(day, state, market):
            with open("{ledger}", "a") as ledger:
                print(day, file=ledger)
            time.sleep(0.01)
            return [state[0] + 1] * 5000

        market, state = {market}, [0]
        for day in range(30):
            state = step.remote(day, state, market)
        report(tenure.get(state, timeout=60)[0])
        open("{done}", "w").close()
        """)
    assert driver.read() == 30
    driver.finish()
    runs = Counter(ledger.read_text().split())
    assert (runs.total(), max(runs.values())) == (30, 1)


@pytest.mark.parametrize("by_child", [True, False], ids=["by_a_child", "control"])
def test_a_late_attempt_leaves_a_finished_file_whole(site, by_child):
    """The job ends well, and its file has a few of its 100 rows.

    A node is paused for about 4 s, and its task succeeds elsewhere. The first attempt wakes, is told that it is
    obsolete, and still submits its child. That child empties the file, and the end of the job does not wait for it.
    In the control the task writes the file itself, and is stopped before it does.
    """
    nodes, prices = site.add_nodes(3), site.write("prices.csv")
    driver = site.start(f"""
        def write(path):
            with open(path, "w") as file:
                for row in range(100):
                    print(row, file=file, flush=True)
                    time.sleep(0.015)
            return path

        @tenure.remote
        def plan(path):
            report(os.environ["ACCEPTANCE_NODE"])
            for _ in range(30):
                time.sleep(0.02)
            return [tenure.remote(write).remote(path) if {by_child} else tenure.put(write(path))]

        [path] = tenure.get(tenure.get(plan.remote("{prices}")))
        report(len(open(path).readlines()))
        pause()
        """)

    def rows():
        return len(prices.read_text().splitlines())

    node = named(nodes, driver.read())
    node.pause()
    assert site.watch(lambda: 100 in driver.reports(), 30), driver.output()
    node.resume()
    site.watch(lambda: rows() < 100, 5)  # The script does other work, and happens to end then.
    driver.go_on()
    driver.finish()
    time.sleep(5)
    assert rows() == 100


@pytest.mark.parametrize("decorator", ["@functools.cache", ""], ids=["cached", "control"])
def test_results_outlast_a_pickled_handle_that_their_worker_had_cached(site, decorator):
    """All results but the first fail with `ObjectFreedError`, though they had been ready and read.

    Only the task that itself calls `pickle.loads` has its value kept. Those that find the cache filled are left to
    recipes, and their rebuilds load the name after its result has gone.
    """
    site.write(
        "home/job/market.py",
        f"""
        import functools, pickle, tenure

        {decorator}
        def load(name):
            return tenure.get(pickle.loads(name))
        """,
    )
    (node,) = site.add_nodes(1)
    driver = site.start("""
        import pickle, market

        @tenure.remote
        def price(name, trade):
            return [market.load(name) * trade] * 2000

        first = tenure.remote(lambda values: values[0])
        rate = tenure.put(5)
        prices = [price.remote(pickle.dumps(rate), trade) for trade in range(1, 4)]
        totals = tenure.get([first.remote(it) for it in prices])
        del rate
        report(totals)
        pause()
        report([outcome(lambda: tenure.get(it, timeout=25)[0]) for it in reversed(prices)][::-1])
        """)
    assert driver.read() == [5, 10, 15]
    time.sleep(1)
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == [5, 10, 15], driver.output()[-600:]


@pytest.mark.parametrize("kills", [True, False], ids=["killed", "control"])
def test_a_lost_node_does_not_use_up_the_retries_of_a_task_with_a_time_limit(site, kills):
    """A task that takes milliseconds fails for good with `TaskTimeoutError`.

    It reads a finished result through a handle in a list. That result's node has been killed, and each of its four
    tries is spent in waiting for the rebuild.
    """
    (node,) = site.add_nodes(1, cpus=2)
    driver = site.start("""
        @tenure.remote
        def simulate():
            for _ in range(150):
                time.sleep(0.1)
            return [1] * 1_000_000

        @tenure.remote(timeout=2)
        def total(parts):
            return sum(map(sum, tenure.get(parts)))

        paths = simulate.remote()
        tenure.wait([paths], fetch_local=False)
        report("ready")
        pause()
        report(outcome(lambda: tenure.get(total.remote([paths]), timeout=60)))
        """)
    assert driver.read() == "ready"
    if kills:
        node.kill()
        node.start()
    driver.go_on()
    assert driver.read() == 1_000_000, driver.output()[-600:]


@pytest.mark.parametrize("variable", ["config.MARKET", "MARKET"], ids=["in_a_module", "control"])
def test_handles_that_a_variable_no_longer_has_are_reclaimed(site, variable):
    """All 20 values are still in shared memory after 40 s, and so are 20 idle workers on a node with one CPU.

    Each new value of a module's variable gets a worker of its own, whose copy of the variable holds the handle. No
    task will use that worker again, but one that holds a handle is never retired.
    """
    site.write("home/job/config.py", "MARKET = None")
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import gc, config

        @tenure.remote
        def price():
            return 0 if {variable} is None else len(tenure.get({variable}))

        for day in range(20):
            {variable} = tenure.put(bytes(1 << 20))
            assert tenure.get(price.remote()) == 1 << 20
        {variable} = None
        assert tenure.get(price.remote()) == 0
        del price
        gc.collect()
        report("dropped")
        pause()
        """)
    assert driver.read() == "dropped"
    time.sleep(3)
    is_reclaimed = site.watch(lambda: site.cluster.usage().store_bytes == 0, 37)
    assert is_reclaimed, (site.cluster.usage(), f"{len(node.processes())} processes")


@pytest.mark.parametrize("how", ["earlier_try", "returned_handle", "control"])
def test_cancel_stops_all_the_tasks_that_descend_from_the_cancelled_one(site, how):
    """A descendant runs on to its end.

    Only the children of the attempt that is running are cancelled. So those of the task's earlier try are not, and
    nor is the task that it is waiting for, if a child that has finished returned that one's handle.
    """
    site.add_nodes(1, cpus=4)
    beats, tried = site.write("beats"), site.root / "tried"
    driver = site.start(f"""
        @tenure.remote
        def work():
            for _ in range(400):
                with open("{beats}", "a") as beats:
                    beats.write("x")
                time.sleep(0.1)

        @tenure.remote
        def plan():
            return [work.remote()]

        @tenure.remote(retry_exceptions=True)
        def parent(how):
            children = tenure.get(plan.remote()) if how == "returned_handle" else [work.remote()]
            if how == "earlier_try" and not os.path.exists("{tried}"):
                open("{tried}", "w").close()
                raise ConnectionError
            tenure.get(children)

        job = parent.remote("{how}")
        pause()
        tenure.cancel(job)
        report("cancelled")
        time.sleep(60)
        """)
    assert site.watch(lambda: len(beats.read_text()) >= 20, 30)
    driver.go_on()
    assert driver.read() == "cancelled"
    time.sleep(5)
    before = beats.read_text()
    time.sleep(2)
    assert len(beats.read_text()) == len(before)


@pytest.mark.parametrize("seed", [None, 1], ids=["input_that_may_differ", "control"])
def test_a_deterministic_tasks_result_outlasts_an_input_with_verify_off(site, seed):
    """The result had been read, and now fails with a `NondeterministicTaskError` that blames the deterministic task.

    Its recipe leads to a task with `verify=False`, which gives another value when it runs again.
    """
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np

        @tenure.remote(verify=False)
        def draw():
            return np.random.default_rng({seed}).random(1000)

        doubled = tenure.remote(lambda values: 2 * values).remote(draw.remote())
        report(tenure.get(tenure.remote(lambda values: values[0]).remote(doubled)))
        pause()
        report(outcome(lambda: tenure.get(doubled, timeout=60)[0]))
        """)
    expected = driver.read()
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == expected, driver.output()[-600:]


@pytest.mark.parametrize("codes", ["tenure.put({})", "{}"], ids=["class_that_uses_a_handle", "control"])
def test_retry_exceptions_covers_the_class_that_it_names(site, codes):
    """The task runs once and not four times, with no warning.

    A method of the script's exception class mentions a global handle. The worker loads the list of classes without
    its handles, and takes the failure of that for "no match".
    """
    site.add_nodes(1)
    runs = site.write("runs")
    driver = site.start(f"""
        CODES = {codes}

        class Flaky(Exception):
            def codes(self):
                return CODES

        def call():
            with open("{runs}", "a") as runs:
                runs.write("x")
            raise Flaky

        report(run(call, retry_exceptions=[Flaky]))
        """)
    assert driver.read() == "error"
    assert len(runs.read_text()) == 4
