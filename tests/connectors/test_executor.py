"""`tenure.Executor` stands in for a process pool, by CPython's own tests and by ours."""

import os
import re
import sys
from concurrent.futures import BrokenExecutor
from concurrent.futures.process import BrokenProcessPool

import numpy as np
import pytest

import tenure
from support import PATIENCE_S, cpython
from support.trace import this_node

RUN_CPYTHON_TESTS = """
    import os, unittest, tenure
    from test import test_concurrent_futures as cpython
    from support.clusters import members
    from support.trace import eventually

    class Pool(cpython.ExecutorMixin):
        executor_type = tenure.Executor

    shared = cpython.ExecutorTest, cpython.ExecutorShutdownTest, cpython.WaitTests, cpython.AsCompletedTests
    shared += cpython.InitializerMixin, cpython.FailingInitializerMixin
    cases = [type(tests.__name__, (tests, Pool, cpython.BaseTestCase), {}) for tests in shared]
    of_process_pools = {"test_map_chunksize": cpython.ProcessPoolExecutorTest.test_map_chunksize}
    cases.append(type("ProcessPoolTest", (Pool, cpython.BaseTestCase), of_process_pools))
    # These start an interpreter that imports the executor from `concurrent.futures`. Ours are below.
    foreign = "test_interpreter_shutdown", "test_submit_after_interpreter_shutdown", "test_hang_gh83386"

    tenure.init()
    tests = [test for case in cases for test in unittest.defaultTestLoader.loadTestsFromTestCase(case)]
    suite = unittest.TestSuite(test for test in tests if not test.id().endswith(foreign))
    outcome = unittest.TextTestRunner(verbosity=2).run(suite)
    assert outcome.wasSuccessful() and not outcome.skipped
    print("passed", outcome.testsRun)
    finished = lambda: sum(member["tasks_finished_total"] for member in members(os.environ["TENURE_ADDRESS"]))
    eventually(lambda: finished() >= 100, "the cluster to count their tasks")
"""


def test_cpythons_own_tests_pass(cluster, script, tmp_path):
    cpython.borrow("test_concurrent_futures.py", tmp_path)
    cluster.add_nodes(2, cpus=4)
    output = script(RUN_CPYTHON_TESTS, TENURE_ADDRESS=cluster.address).succeed(within_s=170)
    assert int(re.search(r"passed (\d+)", output)[1]) >= 27


@pytest.mark.parametrize("ending", ["", "pool.shutdown(wait=False)"])
def test_the_interpreter_finishes_its_calls_before_it_exits_and_takes_no_more(script, ending):
    program = script(f"""
        import atexit, time
        atexit.register(lambda: pool.submit(int))
        import tenure
        pool = tenure.Executor(1)
        for fruit in ("apple", "pear"):
            pool.submit(lambda fruit: time.sleep(0.3) or print(fruit), fruit)
        {ending}
    """)
    assert [line.split()[-1] for line in program.succeed().splitlines()] == ["apple", "pear"]
    assert "cannot schedule new futures" in program.stderr


def test_calls_run_on_the_nodes_with_the_options_given(cluster, pair):
    with tenure.Executor(**pair[1].pin) as pool:
        assert set(pool.map(lambda _: this_node(), range(100))) == {"n1"}
        assert {it.result() for it in [pool.submit(this_node) for _ in range(100)]} == {"n1"}
    cluster.wait_until_finished(100)


def test_arguments_and_results_are_private_writable_copies(local):
    def double(array):
        array *= 2
        return array

    given = np.ones(1 << 20)
    with tenure.Executor() as pool:
        result = pool.submit(double, given).result(PATIENCE_S)
    result += 1
    assert (given == 1).all() and (result == 3).all()


def test_only_max_workers_calls_run_and_the_rest_can_be_cancelled(local, trace):
    with tenure.Executor(1) as pool:
        first, second, third = (pool.submit(trace.stop_at, "gate") for _ in range(3))
        trace.wait_for("gate")
        assert first.running() and not first.cancel() and second.cancel()
        trace.open("gate")
    assert third.done() and trace.count("gate") == 2


def test_a_call_that_cannot_be_pickled_or_that_crashes_fails_alone(local):
    with tenure.Executor(1, max_retries=0) as pool, open(__file__) as file:
        futures = pool.submit(id, file.buffer), pool.submit(os._exit, 1), pool.submit(abs, -1)
        assert isinstance(futures[0].exception(PATIENCE_S), TypeError)
        assert isinstance(futures[1].exception(PATIENCE_S), tenure.exceptions.WorkerCrashedError)
        assert futures[2].result(PATIENCE_S) == 1


def test_two_executors_that_share_a_worker_each_have_their_initializer():
    tenure.init(num_cpus=1)
    pools = {desk: tenure.Executor(1, lambda desk: os.environ.update(DESK=desk), [desk]) for desk in "ab"}
    assert [pools[desk].submit(os.getenv, "DESK").result(PATIENCE_S) for desk in "abab"] == list("abab")


def test_the_end_of_the_session_fails_every_call_and_starts_no_other(local, trace):
    pool = tenure.Executor(1)
    running, queued = (pool.submit(trace.stop_at, "gate") for _ in range(2))
    trace.wait_for("gate")
    tenure.shutdown()
    assert isinstance(running.exception(PATIENCE_S), tenure.exceptions.TenureError)
    assert isinstance(queued.exception(PATIENCE_S), BrokenExecutor)
    assert not tenure.is_initialized()


def test_executor_initializer_sets_the_scripts_globals_for_its_calls(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        MODEL = None
        def set_up():
            global MODEL
            MODEL = "curve"
        def price(trade): return MODEL
        with tenure.Executor(2, initializer=set_up) as pool:
            report(list(pool.map(price, range(3))))
        """)
    assert driver.read() == ["curve"] * 3


AS_A_PROCESS_POOL = """
    import concurrent.futures, dataclasses, enum, multiprocessing, sys, threading
    import numpy as np
    import tenure

    CACHE, CALLS, LOCK = {}, 0, None

    class Settings:
        desk = None

    class Side(enum.Enum):
        BUY = 1

    @dataclasses.dataclass
    class Trade:
        side: Side
        def price(self): return CACHE["curve"], LOCK is not None

    def set_up(curve):
        global LOCK
        curve += 1
        CACHE["curve"], LOCK, Settings.desk, count.step = int(curve[0]), threading.Lock(), "rates", 2

    def count():
        global CALLS
        CALLS += count.step
        return CALLS

    def look(trade): return trade, trade.price(), Settings.desk
    def fail(): raise KeyError("bad trade")
    def double(array):
        array *= 2
        return np.broadcast_to(array, array.shape)

    def observe(make):
        fork = multiprocessing.get_context("fork")
        with make(1, mp_context=fork, initializer=set_up, initargs=[np.zeros(1 << 18)]) as pool:
            seen = [pool.submit(count).result() for _ in range(3)]
            price = Trade.price
            for _ in range(2):
                seen.append(pool.submit(look, Trade(Side.BUY)).result())
                if tenure.is_initialized():  # An ordinary task is sent the same class.
                    tenure.get(tenure.remote(lambda: Settings.desk).remote())
            doubled = pool.submit(double, np.frombuffer(bytes(80))).result()
            error, leaving = pool.submit(fail).exception(), pool.submit(sys.exit, 3).exception()
        seen += Trade.price is price, doubled.flags.writeable, type(leaving), leaving.code
        return [*seen, type(error), str(error), "in fail" in str(error.__cause__)]

    expected = observe(concurrent.futures.ProcessPoolExecutor)
    tenure.init(num_cpus=1)
    assert (seen := observe(tenure.Executor)) == expected, (seen, expected)
"""


def test_a_script_sees_what_it_would_with_a_process_pool(script):
    script(AS_A_PROCESS_POOL).succeed()


def test_a_global_that_no_worker_has_set_follows_the_caller(script):
    script("""
        import tenure
        def set_up():
            global CURVE
            CURVE = "curve"
        def read(): return CURVE, DAY
        tenure.init(num_cpus=1)
        with tenure.Executor(1, set_up) as pool:
            for DAY in range(3):
                assert pool.submit(read).result() == ("curve", DAY)
    """).succeed()


def test_the_initializer_runs_before_a_call_is_unpickled(local):
    class Desk:
        def __reduce__(self):
            return os.getenv, ("DESK",)

    with tenure.Executor(1, lambda: os.environ.update(DESK="rates")) as pool:
        assert pool.submit(str, Desk()).result(PATIENCE_S) == "rates"


def test_a_bad_initializer_is_refused_or_breaks_the_pool(local):
    with pytest.raises(TypeError, match="callable"):
        tenure.Executor(1, "set_up")
    with tenure.Executor(1, sys.exit) as pool:
        assert isinstance(pool.submit(int).exception(PATIENCE_S), BrokenProcessPool)
