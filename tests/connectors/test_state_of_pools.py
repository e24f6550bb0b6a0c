"""All three connectors give each call its caller's state, and check it as tasks do."""

import os
import signal
import textwrap

import pytest

from support.trace import eventually

CONFIG = """
RATE, SHOCKS = 1, {"rate": 1}
def load(rate): SHOCKS["rate"] = rate
def read(): return RATE, SHOCKS["rate"]
"""

PRELUDE = """
import dask, joblib, os, pathlib, pytest, sys, tenure, tenure.dask, config
from tenure.exceptions import StateError
tenure.init(num_cpus=2)

def executor(function, initializer=None, workers=2):
    with tenure.Executor(workers, initializer) as pool:
        return pool.submit(function).result()

def executor_of_one(function, initializer=None):
    return executor(function, initializer, 1)

def parallel(function, initializer=None):
    return joblib.Parallel(2, backend="tenure", initializer=initializer)([joblib.delayed(function)()])[0]

def graph(function, initializer=None):
    return dask.delayed(function)().compute(scheduler=tenure.dask.get, initializer=initializer)

call = globals().get(os.environ["WAY"])
"""

in_every_way = pytest.mark.parametrize("way", ["executor", "executor_of_one", "parallel", "graph"])


@pytest.fixture
def run(script, tmp_path):
    def run(main, way=""):
        (tmp_path / "config.py").write_text(CONFIG)
        return script(PRELUDE + textwrap.dedent(main), WAY=way).succeed(within_s=90)

    return run


@in_every_way
def test_assignments_set_ups_and_sent_values_arrive_and_anything_else_raises(run, way):
    main = """
        assert call(config.read) == (1, 1)
        config.RATE = 2
        assert call(config.read) == (2, 1)
        tenure.setup(config.load, 3)
        assert call(config.read) == (2, 3)
        config.SHOCKS["rate"] = 4
        with pytest.raises(StateError, match=r'tenure.send\\("config.SHOCKS"\\)') as raised:
            call(config.read)
        assert type(raised.value) is StateError and raised.value.variables == ["config.SHOCKS"]
        tenure.send("config.SHOCKS")
        assert [call(config.read) for config.SHOCKS["rate"] in (5, 6, 5)] == [(2, 5), (2, 6), (2, 5)]
        """
    run(main, way)


@in_every_way
def test_the_check_comes_before_the_initializer_whose_changes_are_the_workers_own(run, way):
    main = """
        MARK = pathlib.Path(__file__ + ".ran")
        def begin(): config.load(7), MARK.touch()
        assert call(config.read, begin) == (1, 7)
        MARK.unlink()
        config.load(7)
        with pytest.raises(StateError, match="config.SHOCKS"):
            call(config.read, begin)
        assert not MARK.exists()
        """
    run(main, way)


@in_every_way
def test_a_refusal_stands_though_the_call_catches_it(run, way):
    main = """
        def read():
            try:
                return __import__("con" + "fig"[:]).read()
            except Exception:
                return "a fallback"
        config.load(2)
        with pytest.raises(StateError, match="config.SHOCKS"):
            call(read)
        assert call(int) == 0  # A module that no worker loads is not compared.
        """
    run(main, way)


@in_every_way
def test_a_changed_result_of_a_cache_raises(run, tmp_path, way):
    (tmp_path / "cached.py").write_text(
        "import functools\n@functools.cache\ndef settings(): return {'rate': 1}"
    )
    main = """
        import cached
        cached.settings()["rate"] = 2
        with pytest.raises(StateError, match="cached.settings"):
            call(lambda: cached.settings()["rate"])
        """
    run(main, way)


@in_every_way
def test_an_import_sees_the_initializers_environment_only_if_the_standard_pool_spawns(run, tmp_path, way):
    """A fork has the caller's import. A spawned worker makes its own, which then differs from the caller's."""
    (tmp_path / "mode.py").write_text("import os\nMODE = os.getenv('MODE')")
    main = """
        def begin(): os.environ["MODE"] = "fast"
        def read():
            import mode
            return mode.MODE
        assert read() is None
        if call in (executor, executor_of_one):
            assert call(read, begin) is None
        else:
            with pytest.raises(StateError, match="mode.MODE"):
                call(read, begin)
            tenure.local("mode.MODE")
            assert call(read, begin) == "fast"
        """
    run(main, way)


def test_a_call_that_is_tried_again_has_the_modules_of_its_submit(run):
    main = """
        def read_and_exit():
            if not (mark := pathlib.Path(__file__ + ".died")).exists():
                mark.touch(), os._exit(1)
            return config.read()
        with tenure.Executor(2) as pool:
            calls = [pool.submit(it) for config.RATE, it in enumerate([read_and_exit, config.read] * 2)]
        assert [it.result() for it in calls] == [(0, 1), (1, 1), (2, 1), (3, 1)]
        """
    run(main)


# Each has the change, what a call reads, and what an error must name.
CHANGES = {
    "assignment": ("config.RATE = number", "config.RATE", "config.RATE"),
    "sent value": ("config.SHOCKS['rate'] = number", "config.SHOCKS['rate']", "config.SHOCKS"),
    "set-up": ("tenure.setup(calendar.setfirstweekday, number)", "calendar.firstweekday()", "set-ups"),
    "environment": ("os.environ['DAY'] = str(number)", "int(os.environ['DAY'])", "os.environ.DAY"),
    "decimal": ("decimal.getcontext().prec = number", "decimal.getcontext().prec", "decimal"),
    "numpy": ("numpy.set_printoptions(number)", "numpy.get_printoptions()['precision']", "numpy"),
    "directory": (
        "os.makedirs(it := f'{__file__}.{number}', exist_ok=True), os.chdir(it)",
        "int(os.getcwd()[-1])",
        "directory",
    ),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_an_open_pool_follows_a_change_and_one_with_a_single_worker_raises(run, kind):
    change, read, name = CHANGES[kind]
    main = f"""
        import calendar, decimal, numpy
        tenure.send("config.SHOCKS")
        def begin(): sys.has_begun = True
        def read(): return sys.has_begun and {read}
        calls, batches, only = [], [], []
        with tenure.Executor(2, begin) as pool, tenure.Executor(1, begin) as one:
            with joblib.Parallel(2, backend="tenure", initializer=begin) as open_parallel:
                for number in (3, 4):
                    {change}
                    calls.append(pool.submit(read)), only.append(one.submit(read))
                    batches += open_parallel([joblib.delayed(read)()])
        assert [it.result() for it in calls] == batches == [3, 4]
        assert only[0].result() == 3
        assert type(error := only[1].exception()) is StateError and {name!r} in str(error), error
        """
    run(main)


def test_a_pools_only_worker_goes_on_once_the_change_is_undone(run):
    main = """
        tenure.local("pandas")
        with tenure.Executor(1) as pool:
            calls = [pool.submit(os.getpid) for config.RATE in (2, 3, 2)]
            import QuantLib, sklearn, sqlite3, pandas  # These set variables and options, which is no change.
            pandas.set_option("display.width", 200)
            assert calls[0].result() == calls[2].result() == pool.submit(os.getpid).result()
        assert calls[1].exception().variables == ["config.RATE"]
        """
    run(main)


@pytest.mark.parametrize("workers", [1, 2])
def test_an_open_pool_raises_after_a_change_that_does_not_travel(run, workers):
    main = f"""
        with tenure.Executor({workers}) as pool:
            assert pool.submit(config.read).result() == (1, 1)
            config.load(2)
            assert pool.submit(config.read).exception().variables == ["config.SHOCKS"]
        """
    run(main)


def test_the_workers_of_an_earlier_state_end_while_their_pool_is_open(run):
    main = """
        import time
        with tenure.Executor(2) as pool:
            first, _ = [pool.submit(os.getpid).result() for config.RATE in (2, 3)]
            while os.path.exists(f"/proc/{first}"): time.sleep(0.02)
        """
    run(main)


def test_a_call_from_a_callback_has_the_programs_decimal_context(run):
    main = """
        import decimal, queue, time
        decimal.getcontext().prec, later, gate = 5, queue.Queue(), pathlib.Path(__file__ + ".open")
        def wait():
            while not gate.exists(): time.sleep(0.02)
        with tenure.Executor(1) as pool:
            pool.submit(wait).add_done_callback(lambda _: later.put(pool.submit(decimal.getcontext)))
            gate.touch()
            assert later.get().result().prec == 5
        """
    run(main)


def test_each_call_of_an_open_parallel_has_the_state_of_its_time(run):
    main = """
        with joblib.Parallel(2, backend="tenure") as parallel:
            assert [parallel([joblib.delayed(config.read)()]) for config.RATE in (2, 3)] == [[(2, 1)], [(3, 1)]]
        """
    run(main)


def test_the_scripts_name_for_a_modules_object_raises_once_the_caller_has_changed_that(run):
    main = """
        from config import SHOCKS
        def read(): return SHOCKS["rate"], SHOCKS is config.SHOCKS
        with tenure.Executor(2) as used, tenure.Executor(1) as unused:
            assert used.submit(read).result() == (1, True)
            unused.submit(int).result()
            SHOCKS["rate"] = 2
            for pool in (used, unused):
                assert pool.submit(read).exception().variables == ["config.SHOCKS"]
            SHOCKS["rate"] = 1
            assert used.submit(read).result() == (1, True)
        """
    run(main)


def test_the_scripts_name_for_an_object_of_a_module_that_is_newer_than_the_pool_is_checked(run, tmp_path):
    for name in ("same", "changed"):
        (tmp_path / f"{name}.py").write_text("ROWS = [1]")
    main = """
        with tenure.Executor(1) as pool:
            pool.submit(int).result()
            from same import ROWS as SAME
            from changed import ROWS as CHANGED
            CHANGED.append(2)
            assert pool.submit(lambda: SAME is sys.modules["same"].ROWS and SAME).result() == [1]
            assert pool.submit(lambda: CHANGED).exception().variables == ["changed.ROWS"]
        """
    run(main)


def test_a_function_of_the_script_that_a_module_holds_is_the_one_that_the_calls_have(run):
    main = """
        def price(): pass
        def hook(): pass
        def named(): pass
        def read(): return config.PRICE is price, config.HOOKS.index(hook), config.BY_NAME["a"] is named
        config.PRICE, config.HOOKS, config.BY_NAME = price, [int, hook], {"a": named}
        assert executor(read) == (True, 1, True)
        """
    run(main)


def test_so_is_one_that_a_module_holds_inside_other_objects(run):
    main = """
        import functools, types
        @functools.cache
        def price(day): return day
        def hook(): pass
        def read():
            desk = config.DESK
            price(1), desk.pricers["bond"][0](1)
            return price.cache_info().hits, desk.hook is desk.bound.func is hook, desk.names[hook]
        pricers, bound = {"bond": (price,)}, functools.partial(hook)
        config.DESK = types.SimpleNamespace(pricers=pricers, hook=hook, bound=bound, names={hook: "a"})
        assert executor(read) == (1, True, "a")
        """
    run(main)


MODEL = """
    class Model:
        def __init__(self): self.rate, self.prices = 1, {}
    MODEL = Model()
    def price(day): return MODEL.prices.setdefault(day, MODEL.rate * day)
"""


def test_a_fresh_worker_runs_a_call_whose_global_both_sides_have_changed(run):
    """The worker's copy has prices at the old rate, and the change uses up no retry."""
    main = """
    with tenure.Executor(2, max_retries=0) as pool:
        assert [pool.submit(price, 10).result() for MODEL.rate in range(1, 6)] == [10, 20, 30, 40, 50]
    """
    run(MODEL + main)


def test_a_pools_only_worker_raises_for_such_a_global_and_goes_on_once_that_is_local(run):
    main = """
    with tenure.Executor(1) as pool:
        assert pool.submit(price, 10).result() == 10
        MODEL.rate = 2
        error = pool.submit(price, 10).exception()
        assert error.variables == ["__main__.MODEL"] and 'tenure.local("__main__.MODEL")' in str(error)
    tenure.local("__main__.MODEL")
    with tenure.Executor(1) as pool:
        assert [pool.submit(price, MODEL.rate).result() for MODEL.rate in (2, 3)] == [4, 6]
    """
    run(MODEL + main)


def test_each_call_after_the_only_workers_refusal_says_why(run):
    main = """
        config.load(2)
        with tenure.Executor(1) as pool:
            calls = [pool.submit(config.read) for _ in range(3)]
        assert type(calls[0].exception()) is StateError
        assert all("config.SHOCKS" in str(it.exception()) for it in calls)
        """
    run(main)


def test_busy_connectors_have_the_right_state_while_workers_and_a_node_die(site):
    site.write("home/job/config.py", CONFIG)
    first, _ = site.add_nodes(2, cpus=2)
    driver = site.start("""
        import config, dask, joblib, pathlib, tenure.dask
        tenure.init()
        tenure.send("config.SHOCKS")
        FOLDER = pathlib.Path(sys.argv[1])
        def read(number):
            (FOLDER / f"worker{os.getpid()}").touch()
            time.sleep(0.01)
            return [number, *config.read(), DAY]

        DAY, is_last = 0, False
        while not is_last:
            DAY, is_last = DAY + 1, (FOLDER / "go").exists()
            config.RATE, config.SHOCKS["rate"] = 10 * DAY, 100 * DAY
            with tenure.Executor(max_retries=-1) as pool:
                found = list(pool.map(read, range(40)))
            with joblib.parallel_config("tenure", max_retries=-1):
                found += joblib.Parallel()(map(joblib.delayed(read), range(40)))
            found += dask.compute(*map(dask.delayed(read), range(40)), scheduler=tenure.dask.get, max_retries=-1)
            report(found)
        """)

    def kill_a_worker():
        marks = sorted(driver.folder.glob("worker*"), key=lambda it: it.stat().st_mtime)
        own = {it.pid for node in site.cluster.nodes for it in node.processes()}
        workers = [pid for it in marks if (pid := int(it.name.removeprefix("worker"))) in own]
        try:
            return workers and (os.kill(workers[-1], signal.SIGKILL) or True)
        except ProcessLookupError:
            return False

    driver.read()
    for _ in range(3):
        eventually(kill_a_worker, "a worker to kill")
        driver.read()
    first.kill()
    driver.go_on()
    driver.finish()
    for day, found in enumerate(driver.reports(), 1):
        assert found == [[number, 10 * day, 100 * day, day] for number in range(40)] * 3


def test_an_executors_worker_keeps_the_scripts_count_and_a_chunk_undoes_a_modules(script, tmp_path):
    """With the script's count undone, two calls would have the same process id and number."""
    (tmp_path / "config.py").write_text(CONFIG)
    source = """
        import os, tenure, config
        COUNT = 0
        def shock():
            config.SHOCKS["rate"] += 1
            return config.SHOCKS["rate"]
        def name(_):
            global COUNT
            COUNT += 1
            return (os.getpid(), COUNT), shock()
        with tenure.Executor(2) as pool:
            names, rates = zip(*pool.map(name, range(300)), *pool.map(name, range(20), chunksize=5))
        assert len(set(names)) == 320 and set(rates) == {2}, (names, rates)
    """
    script(textwrap.dedent(source)).succeed()
