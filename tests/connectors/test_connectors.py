"""Where the Executor, the joblib backend and the Dask scheduler differ from what they stand in for."""

import contextlib
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import cloudpickle
import pytest
import tblib

import tenure
from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

# Dask: a task's inputs are loaded before its worker has been set up

MODEL = """
    import decimal, os, time
    from config import RATE

    SHOCK = float(os.environ.get("SHOCK", "0"))
    THIRD = str(decimal.Decimal(1) / 3)

    class Trade:
        pass

    def price(trade):
        time.sleep(0.3)
        return [RATE, SHOCK, THIRD]
    """


@pytest.mark.parametrize(
    "trade",
    [
        pytest.param("dask.delayed(model.Trade)()", id="result_of_a_task"),
        pytest.param("dask.delayed(model.Trade())", id="delayed_object"),
        pytest.param("dask.delayed(dict)()", id="control"),
    ],
)
def test_a_dask_task_has_the_scripts_settings_whatever_the_class_of_its_input(site, trade):
    """A worker whose first task has an input of the module's class imports that module before the graph's
    environment, settings and changes are in place. All its tasks then compute with the defaults, with no
    error, so equal calls in one graph give two answers. Dask's own schedulers give one."""
    site.write("home/job/config.py", "RATE = 1")
    site.write("home/job/model.py", MODEL)
    site.add_nodes(2)
    driver = site.start(f"""
        import decimal, dask, tenure.dask
        os.environ["SHOCK"] = "0.25"
        decimal.getcontext().prec = 5
        import config
        config.RATE = 5
        import model

        if __name__ == "__main__":
            trade = {trade}
            prices = [dask.delayed(model.price)(trade) for _ in range(16)]
            for scheduler in ("processes", tenure.dask.get):
                report(dask.compute(*prices, scheduler=scheduler, num_workers=2))
        """)
    expected = [[5, 0.25, "0.33333"]] * 16
    assert driver.read() == expected
    assert driver.read() == expected


# The Executor at the interpreter's exit


def python_3_12(folder):
    """A new environment of that version, with this build of tenure."""
    beside = sorted(Path(sys.base_prefix).parent.glob("3.12*/bin/python3"))
    for python in filter(None, [sys.executable, *beside, shutil.which("python3.12")]):
        if subprocess.run([python, "-V"], capture_output=True, text=True).stdout.startswith("Python 3.12."):
            subprocess.run([python, "-m", "venv", "--without-pip", folder], check=True, timeout=60)
            for package in (tenure, cloudpickle, tblib):
                copy = folder / "lib/python3.12/site-packages" / package.__name__
                shutil.copytree(Path(package.__file__).parent, copy)
            return folder / "bin/python"
    pytest.skip("It needs Python 3.12.")


@pytest.mark.parametrize(
    "ending",
    [
        pytest.param("", id="no_shutdown"),
        pytest.param("pool.shutdown(wait=False)", id="shutdown_without_waiting"),
        pytest.param("pool.shutdown()", id="control"),
    ],
)
def test_python_3_12_finishes_an_executors_calls_before_it_exits(tmp_path, ending):
    """The calls never run, nothing is printed, and the exit status is 0. Python 3.12 starts no thread in an
    `atexit` handler, and the Executor needs one to follow a call. `ProcessPoolExecutor` runs them all."""
    python = python_3_12(tmp_path / "venv")
    (tmp_path / "job").mkdir()
    (script := tmp_path / "job/save.py").write_text(
        textwrap.dedent(f"""
        import concurrent.futures, pathlib, sys, time
        import tenure

        def save(path):
            time.sleep(0.2)
            path.touch()

        pool = (tenure.Executor if sys.argv[1] == "tenure" else concurrent.futures.ProcessPoolExecutor)(1)
        for number in range(12):
            pool.submit(save, pathlib.Path(sys.argv[2], str(number)))
        {ending}
        """)
    )
    for pool in ("standard", "tenure"):
        (folder := tmp_path / pool).mkdir()
        subprocess.run([python, script, pool, folder], check=True, timeout=60)
        assert len(list(folder.iterdir())) == 12, pool


@pytest.mark.parametrize(
    "inner",
    [
        pytest.param("tenure.Executor", id="executor"),
        pytest.param("concurrent.futures.ThreadPoolExecutor", id="control"),
    ],
)
def test_a_pools_worker_finishes_the_calls_of_its_own_executor_before_it_exits(site, inner):
    """A call gives work to an Executor that its worker keeps, and returns. When the outer pool shuts down,
    what is still queued in the inner one is dropped with no error: 1 of 12 files is written."""
    site.add_nodes(2)
    driver = site.start(f"""
        import concurrent.futures, pathlib
        def start_saver():
            global SAVER
            SAVER = {inner}(1)
        def save(path):
            time.sleep(0.2)
            path.touch()
        def work(folder):
            for number in range(12):
                SAVER.submit(save, pathlib.Path(folder, f"{{number}}.saved"))

        with tenure.Executor(2, initializer=start_saver) as pool:
            pool.submit(work, sys.argv[1]).result()
        report("shut down")
        pause()
        """)
    driver.read()
    site.watch(lambda: len(list(driver.folder.glob("*.saved"))) == 12, 20)
    assert len(list(driver.folder.glob("*.saved"))) == 12


# Executor(1): what a new worker is given

STATE = """
    import collections, dataclasses, functools, itertools
    import numpy as np

    WEIGHTS = np.zeros(6)
    LAYER = WEIGHTS[:3]
    def view():
        LAYER[0] += 1
        return int(WEIGHTS.sum())

    CURVE, PRICERS = {"rate": 1}, []
    def shared_object():
        PRICERS.append({"curve": CURVE})
        if len(PRICERS) > 3:
            CURVE["rate"] += 1
        return PRICERS[0]["curve"]["rate"]

    class Desk:
        pass
    DESK, PROFIT = Desk(), collections.Counter()
    def key():
        PROFIT[DESK] += 1
        return PROFIT[DESK]

    def make_counter():
        count = 0
        def next_number():
            nonlocal count
            count += 1
            return count
        return next_number
    next_number = make_counter()
    def closure():
        return next_number()

    def default_argument(seen=[]):
        seen.append(None)
        return len(seen)

    @functools.cache
    def ledger():
        return []
    def cached_object():
        ledger().append(None)
        return len(ledger())

    @dataclasses.dataclass
    class Trade:
        number: int = dataclasses.field(default_factory=itertools.count(1).__next__)
    def default_factory():
        return Trade().number
    """


def six_calls(site, function, event):
    """What a pool of one worker returns, the standard one and tenure's. The event follows the third call."""
    site.write("home/job/state.py", STATE)
    nodes = site.add_nodes(2)
    driver = site.start(f"""
        import concurrent.futures, state
        def three(pool): return [pool.submit(state.{function}).result() for _ in range(3)]

        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            report(three(pool) + three(pool))
        with tenure.Executor(1) as pool:
            first = three(pool)
            report(node := pool.submit(os.getenv, "ACCEPTANCE_NODE").result())
            pause()
            if {event == "busy"}:
                other_work = tenure.remote(time.sleep).options(resources={{node: 1}}).remote(30)
                time.sleep(2)
            try:
                report(first + three(pool))
            except concurrent.futures.process.BrokenProcessPool:
                report("broken")
        """)
    expected, name = driver.read(), driver.read()
    if event == "killed":
        next(node for node in nodes if node.name == name).kill()
    driver.go_on()
    return expected, driver.read()


@pytest.mark.parametrize("event", ["killed", "busy", "control"])
@pytest.mark.parametrize("function", ["view", "shared_object", "key"])
def test_a_pool_of_one_worker_keeps_shared_objects_shared_unless_its_node_is_killed(site, function, event):
    expected, got = six_calls(site, function, event)
    assert got == ("broken" if event == "killed" else expected)


@pytest.mark.parametrize("event", ["killed", "control"])
@pytest.mark.parametrize("function", ["closure", "default_argument", "cached_object", "default_factory"])
def test_a_pool_of_one_worker_keeps_what_a_modules_functions_hold_unless_its_node_is_killed(
    site, function, event
):
    expected, got = six_calls(site, function, event)
    assert got == ("broken" if event == "killed" else expected)


@pytest.mark.parametrize("assigns", [pytest.param(True, id="assigned"), pytest.param(False, id="control")])
def test_a_pool_of_one_worker_goes_on_with_a_global_that_the_script_has_assigned_again(site, assigns):
    site.add_nodes(2)
    driver = site.start(f"""
        HISTORY, SCENARIO = [], {{"number": 0}}
        def record():
            HISTORY.append(SCENARIO)
            return len(HISTORY)

        with tenure.Executor(1) as pool:
            for number in range(3):
                if {assigns}:
                    SCENARIO = {{"number": number}}
                pool.submit(record).result()
            node = pool.submit(os.getenv, "ACCEPTANCE_NODE").result()
            other_work = tenure.remote(time.sleep).options(resources={{node: 1}}).remote(30)
            time.sleep(2)
            SCENARIO = {{"number": 3}} if {assigns} else SCENARIO
            report(outcome(pool.submit(record).result))
        """)
    assert driver.read() == 4


@pytest.mark.parametrize(
    "kept", [pytest.param("error", id="error"), pytest.param("str(error)", id="control")]
)
def test_a_pool_of_one_worker_stays_small_when_its_calls_keep_their_exceptions(site, kept):
    site.add_nodes()
    driver = site.start(f"""
        import resource
        FAILURES = []
        def parse(text):
            try:
                return int(text)
            except ValueError as error:
                FAILURES.append({kept})
                raise
        def peak_mib(): return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10

        with tenure.Executor(1) as pool:
            before = pool.submit(peak_mib).result()
            for _ in range(16):
                pool.submit(parse, "n/a").exception()
            report(pool.submit(peak_mib).result() - before)
        """)
    assert driver.read() < 50


@pytest.mark.parametrize("has_head", [pytest.param(False, id="no_head"), pytest.param(True, id="control")])
def test_shutdown_does_not_wait_for_a_killed_node_while_there_is_no_head(site, has_head):
    """A call has left a thread on that node. `shutdown` blocks for as long as the head is away."""
    nodes = site.add_nodes(2)
    driver = site.start("""
        import threading
        def leave_a_thread():
            threading.Timer(5, int).start()
            return os.environ["ACCEPTANCE_NODE"]

        with tenure.Executor(2) as pool:
            report(pool.submit(leave_a_thread).result())
            pause()
        """)
    name = driver.read()
    if not has_head:
        site.cluster.head.kill()
    next(node for node in nodes if node.name == name).kill()
    driver.go_on()
    assert site.watch(driver.has_ended, 45)


# joblib


@pytest.mark.parametrize("backend", ["tenure", pytest.param("loky", id="control")])
def test_a_parallel_runs_after_an_earlier_one_has_timed_out_in_native_code(site, backend):
    """The fits that timed out go on, and keep the cluster's CPUs. So the next `Parallel` does not start."""
    site.add_nodes(2)
    driver = site.start(f"""
        import joblib, numpy as np
        from joblib import Parallel, delayed
        from sklearn.svm import SVC

        random = np.random.default_rng(0)
        X, y = random.normal(size=(3000, 5)) * 100, random.integers(0, 2, 3000)
        def fit(C): return SVC(kernel="linear", C=C).fit(X, y).score(X, y)  # It does not converge.

        tenure.init()
        with joblib.parallel_config("{backend}", n_jobs=2):
            report(outcome(lambda: Parallel(timeout=15)(delayed(fit)(C) for C in (1e5, 1e6))))
            report(outcome(lambda: Parallel(timeout=40)(delayed(abs)(-n) for n in (1, 2))))
        """)
    assert driver.read() == "error"
    assert driver.read() == [1, 2]


@pytest.mark.parametrize("size", [pytest.param("auto", id="default"), pytest.param(1, id="control")])
def test_each_of_joblibs_calls_has_its_own_copy_of_a_large_array(site, size):
    """The calls that joblib has happened to batch share one copy, so most see the shocks of others. How many
    depends on timing. Under loky that write raises."""
    site.add_nodes(2)
    driver = site.start(f"""
        import joblib, numpy as np
        def shocked(curve, shock):
            curve += shock
            return float(curve[0])

        tenure.init()
        curve = np.zeros(200_000)
        parallel = joblib.Parallel(backend="tenure", batch_size={size!r})
        report(sorted(set(parallel(joblib.delayed(shocked)(curve, 1) for _ in range(400)))))
        """)
    assert driver.read() == [1]


@pytest.mark.parametrize("rows", [pytest.param(140_000, id="large"), pytest.param(120_000, id="control")])
def test_joblibs_calls_may_write_to_the_arrays_in_a_large_column(site, rows):
    """From 131,072 rows on, they raise "output array is read-only". Under loky they may write."""
    site.add_nodes(2)
    driver = site.start(f"""
        import joblib, numpy as np, pandas as pd
        def halve(frame, row):
            vector = frame["vector"].iloc[row]
            vector /= 2
            return float(vector.sum())

        tenure.init()
        frame = pd.DataFrame({{"vector": [np.ones(2) for _ in range({rows})]}})
        for backend in ("loky", "tenure"):
            report(outcome(lambda: joblib.Parallel(2, backend)(joblib.delayed(halve)(frame, n) for n in (0, 1))))
        """)
    assert driver.read() == [1, 1]
    assert driver.read() == [1, 1]


# Dask's own operations


@pytest.mark.parametrize(
    "target",
    [
        pytest.param("dask.delayed(np.load)(path, mmap_mode='r+')", id="opened_by_a_task"),
        pytest.param("dask.delayed(Sink(np.load(path, mmap_mode='r+')))", id="inside_an_object"),
        pytest.param("np.load(path, mmap_mode='r+')", id="control"),
    ],
)
def test_dask_fills_a_mapped_file_or_raises(site, target):
    """`store` returns, and the file is still empty. Only a map that is itself an input arrives read-only."""
    site.add_nodes(2)
    driver = site.start(f"""
        import dask, dask.array as da, numpy as np, tenure.dask
        class Sink:
            def __init__(self, array): self.array = array
            def __setitem__(self, where, values): self.array[where] = values

        def store(scheduler):
            np.save(path, np.zeros(400))
            da.store(da.ones(400, chunks=100), {target}, lock=False, scheduler=scheduler)
            return float(np.load(path).sum())

        path = sys.argv[1] + "/losses.npy"
        report(store("threads"))
        report(outcome(lambda: store(tenure.dask.get)))
        """)
    assert driver.read() == 400
    assert driver.read() in (400, "error")


@pytest.mark.parametrize("is_killed", [pytest.param(True, id="killed"), pytest.param(False, id="control")])
def test_a_sample_of_a_bag_is_computed_while_a_node_dies(site, is_killed):
    """It raises `NondeterministicTaskError`, and says to seed a task that is Dask's own and takes no seed."""
    (node,) = site.add_nodes()
    driver = site.start("""
        import dask, dask.bag.random, tenure.dask
        def count(lines):
            if not os.path.exists(sys.argv[1] + "/go"):
                report("counting")
                pause()
            return len(list(lines))

        lines = dask.bag.range(100_000, npartitions=4).map(lambda number: str(number) * 20)
        sample = dask.bag.random.sample(lines, 5000)
        report(outcome(lambda: dask.compute(sample.map_partitions(lambda it: [count(it)]), sample.count(),
                                            scheduler=tenure.dask.get)))
        """)
    assert driver.read() == "counting"
    if is_killed:
        node.kill()
        node.start()
    driver.go_on()
    assert driver.read() == [[5000], 5000]


@pytest.mark.parametrize("fault", ["killed", "paused", "control"])
def test_dask_writes_each_row_of_a_single_file_once_or_raises(site, fault):
    """`to_csv(single_file=True)` returns as usual, and rows are in the file twice. Its tasks append, and one
    is run again."""
    nodes = site.add_nodes(2)
    driver = site.start("""
        import dask.dataframe as dd, numpy as np, pandas as pd, tenure.dask
        frame = pd.DataFrame({"row": np.arange(1_200_000), "loss": np.random.default_rng(0).normal(size=1_200_000)})
        def write():
            path = sys.argv[1] + "/losses.csv"
            dd.from_pandas(frame, npartitions=2).to_csv(
                path, single_file=True, index=False, compute_kwargs={"scheduler": tenure.dask.get}
            )
            pause()
            return len(open(path).readlines()) - 1
        rows = outcome(write)
        open(sys.argv[1] + "/ended", "w").close()
        report(rows)
        """)
    file, ended = driver.folder / "losses.csv", driver.folder / "ended"
    # The second part has begun, or the graph was refused.
    assert site.watch(lambda: ended.exists() or (file.exists() and file.stat().st_size > 18e6), 60)
    if ended.exists():
        assert driver.read() == "error"
        assert not file.exists() or not file.stat().st_size
        return

    def is_writing(node):
        with contextlib.suppress(Exception):
            return any(it.path == str(file) for process in node.processes() for it in process.open_files())

    writer = next(filter(is_writing, nodes))
    if fault == "killed":
        writer.kill()
    elif fault == "paused":
        writer.pause()
        site.watch(lambda: False, 3)
        writer.resume()
    driver.go_on()
    assert driver.read() in (1_200_000, "error")


@pytest.mark.parametrize("kind", ["SystemExit", pytest.param("ValueError", id="control")])
def test_a_dask_task_that_exits_runs_once_and_its_caller_gets_that(site, kind):
    """It runs four times, and the caller gets `WorkerCrashedError`. Dask's own schedulers raise `SystemExit`."""
    site.add_nodes()
    driver = site.start(f"""
        import dask, tenure.dask
        def check():
            report("ran")
            raise {kind}(3)
        try:
            dask.delayed(check)().compute(scheduler=tenure.dask.get)
        except BaseException as error:
            report(type(error).__name__)
        """)
    driver.finish()
    assert driver.reports() == ["ran", kind]
