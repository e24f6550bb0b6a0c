"""Unusual programs give on a cluster what they give in one process, or raise, or meet a documented limit."""

import json
import subprocess
import sys
import textwrap

import pytest
from cluster import wait_until

from support.marks import REPRODUCTION
from support.processes import is_running
from support.remedies import as_set_up, cases, edit, send, setup
from support.trace import eventually

pytestmark = REPRODUCTION

ON_A_CLUSTER = """
def call(function, *args): return tenure.get(tenure.remote(function).remote(*args), timeout=60)
put, Pool = tenure.put, tenure.Executor
def compute(task):
    import tenure.dask
    return task.compute(scheduler=tenure.dask.get)
"""
IN_ONE_PROCESS = """
import os, sys
from concurrent.futures import ThreadPoolExecutor as Pool
def call(function, *args): return function(*args)
def put(value): return value
def compute(task): return task.compute(scheduler="synchronous")
"""

FRAME = """
    import pandas, warnings
    warnings.simplefilter("ignore")
    FRAME = pandas.DataFrame(dict(size=[1]))
    FRAME.scale = FRAME._scale = 3
    """

# Each has the source of a module `model`, and a script that sets `seen`.
PROGRAMS = {
    "last_cell_of_a_large_array": (
        "import numpy\nTABLE = numpy.zeros(10 << 20)\ndef read(): return TABLE[-1]",
        "model.TABLE[-1] = 5; seen = call(model.read)",
    ),
    "part_of_an_imported_object": (
        "CURVE = dict(points=[1])\ndef total(): return sum(CURVE['points'])",
        """
        from model import CURVE
        POINTS = CURVE["points"]
        seen = call(lambda: POINTS.append(10) or model.total())
        """,
    ),
    "query_in_a_global": (
        """
        import pandas
        LIMIT, QUERY = 1, "x > @LIMIT"
        def count(): return len(pandas.DataFrame(dict(x=range(10))).query(QUERY))
        """,
        "model.LIMIT = 7; seen = call(model.count)",
    ),
    "loop_of_graphs_that_draw": (
        "import random\nDICE = random.Random(1)\ndef draw(): return DICE.randrange(1000)",
        "import dask; seen = len({compute(dask.delayed(model.draw)()) for _ in range(3)})",
    ),
    "private_attribute_of_a_frame_in_a_pool": (
        "",
        FRAME + "with Pool(1) as pool: seen = pool.submit(lambda: getattr(FRAME, '_scale', 1)).result()",
    ),
    "attribute_of_a_frame_in_a_task": ("", FRAME + "seen = call(lambda: getattr(FRAME, 'scale', 1))"),
    "name_with_two_underscores": (
        "__rate__ = 1\ndef read(): return __rate__",
        "model.__rate__ = 5; seen = call(model.read)",
    ),
    "attribute_that_getstate_leaves_out": (
        """
        class Market:
            rate = 1
            def __getstate__(self): return {}
        MARKET = Market()
        def read(): return MARKET.rate
        """,
        "model.MARKET.rate = 5; seen = call(model.read)",
    ),
    "value_that_cannot_be_pickled_in_place_of_none": (
        """
        import threading
        class Feed:
            def __init__(self, rate): self.rate, self.lock = rate, threading.Lock()
        FEED = None
        def read(): return FEED.rate if FEED else -1
        """,
        "model.FEED = model.Feed(5); seen = call(model.read)",
    ),
    "global_that_a_module_looks_up_in_main": (
        "import sys\ndef read(): return getattr(sys.modules['__main__'], 'RATE', 1)",
        "RATE = 5; seen = call(model.read)",
    ),
    "registered_function_that_cannot_be_pickled": (
        "import functools\n@functools.singledispatch\ndef price(trade): return 1",
        """
        import threading
        model.price.register(object, lambda trade, lock=threading.Lock(): 5)
        seen = call(lambda: model.price("bond"))
        """,
    ),
    "new_code_of_a_helper_of_a_put": (
        "",
        """
        def rate(): return 1
        class Trade:
            def price(self): return rate()
        trade = put(Trade())
        rate.__code__ = (lambda: 5).__code__
        seen = call(lambda it: it.price(), trade)
        """,
    ),
    "late_value_of_a_very_large_module": (
        "import numpy\nfor n in range(8): globals()[f'T{n}'] = numpy.zeros(7 << 20)\ndef read(): return T7[-1]",
        "model.T7[-1] = 5; seen = call(model.read)",
    ),
    "generator_of_a_fitted_model": (
        """
        from sklearn.ensemble import GradientBoostingRegressor
        MODEL = GradientBoostingRegressor(n_estimators=1, random_state=0)
        def draw(): return int(MODEL._rng.randint(1 << 30))
        """,
        """
        model.MODEL.fit([[0], [1]], [0, 1])
        seen = [call(model.draw)]
        with Pool(1) as pool: seen.append(pool.submit(model.draw).result())
        seen = len(set(seen))
        """,
    ),
    "library_object_that_gets_a_freed_ones_id": (
        "import library\nRATE = library.Rate(1)\ndef read(): return RATE.value",
        """
        import library
        seen = []
        for value in range(2, 6):
            model.RATE = None
            model.RATE = library.Rate(value)
            seen.append(call(model.read))
        """,
    ),
    "count_after_a_new_attribute_of_its_function": (
        "",
        """
        COUNT = 0
        def step(): global COUNT; COUNT += 1; return COUNT
        task = lambda: step()
        if "tenure" in globals():
            tenure.local("__main__.COUNT")
            task = tenure.remote(task)
            call = lambda task: tenure.get(task.remote(), timeout=60)
        seen = [call(task), call(task)]
        step.note = "counts"
        seen.append(call(task))
        """,
    ),
    "registration_after_a_pool_has_begun": (
        "import functools\n@functools.singledispatch\ndef price(trade): return 1",
        """
        with Pool(1) as pool:
            pool.submit(model.price, 0).result()
            model.price.register(int, lambda trade: 5)
            seen = pool.submit(model.price, 0).result()
        """,
    ),
    "memory_error_before_os_error": (
        "class Full(MemoryError, OSError): pass\ndef fail(): raise Full()",
        """
        try: call(model.fail)
        except Exception as error:
            if "Full" not in repr(error) + str(error): raise
            seen = isinstance(error, model.Full)
        """,
    ),
    "late_import_beside_a_long_list": (
        "ROWS = list(range(20_000))",
        """
        open("reader.py", "w").write("import model\\nROWS = tuple(model.ROWS)")
        import reader
        with Pool(1) as pool:
            pool.submit(lambda: model.ROWS.append(0)).result()
            seen = pool.submit(lambda: len(reader.ROWS)).result()
        """,
    ),
    "late_import_after_an_option_of_a_library": (
        "import pandas\nROWS = pandas.get_option('display.max_rows')",
        """
        import pandas
        with Pool(1) as pool:
            pool.submit(lambda: pandas.set_option("display.max_rows", 5)).result()
            seen = pool.submit(lambda: model.ROWS).result()
        """,
    ),
    "defaultdict_with_a_constructor_of_its_own": (
        """
        import collections
        class Totals(collections.defaultdict):
            def __init__(self): super().__init__(int)
        TOTALS = Totals()
        def read(): return TOTALS["usd"]
        """,
        "model.TOTALS['usd'] = 5; seen = call(model.read)",
    ),
    "deque_of_connections": (
        """
        import collections, threading
        class Connection:
            def __init__(self): self.lock, self.rate = threading.Lock(), 5
        IDLE = collections.deque()
        def take(idle): return idle.pop() if idle else Connection()
        def read(): return take(IDLE).rate
        """,
        "model.IDLE.append(model.Connection()); seen = call(model.read)",
    ),
}

LIBRARY = """
    class Rate:
        __slots__ = ("value",)
        def __init__(self, value): self.value = value
    """


LIMITS = {
    "generator_of_a_fitted_model": 1,
    "global_that_a_module_looks_up_in_main": 1,  # A worker does not run the script.
}
"""What the programs give that meet a limit of running in several processes."""


def run_alone_and_on_a_cluster(site, name):
    """What the program gives in one process, and its driver."""
    module, script = PROGRAMS[name]
    site.write("home/job/model.py", module)
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/library.py", LIBRARY)
    script = f"import model\n{textwrap.dedent(script)}\n"
    alone = f"{IN_ONE_PROCESS}sys.path.append('../../driver/site-packages')\n{script}print(__import__('json').dumps(seen))"
    expected = json.loads(
        subprocess.check_output([sys.executable, "-B", "-c", alone], cwd=site.root / "home/job")
    )
    site.add_nodes()
    return expected, site.start(f"{ON_A_CLUSTER}{script}report(seen)")


@pytest.mark.parametrize("name", [it for it in PROGRAMS if it not in (*LIMITS, "loop_of_graphs_that_draw")])
def test_a_cluster_agrees_with_one_process_about(site, name):
    expected, driver = run_alone_and_on_a_cluster(site, name)
    assert driver.read() == expected, driver.output()


@pytest.mark.parametrize("name", LIMITS)
def test_several_processes_differ_from_one_about(site, name):
    alone, driver = run_alone_and_on_a_cluster(site, name)
    assert driver.read() == LIMITS[name] != alone, driver.output()


def test_graphs_that_would_repeat_each_others_draws_are_refused(site):
    _, driver = run_alone_and_on_a_cluster(site, "loop_of_graphs_that_draw")
    refusal = "StateError: This task has drawn from model.DICE"
    eventually(lambda: refusal in driver.output(), "the refusal")


# Each has its classes, an expression, that expression's value, and the error if the script has the classes.
CLASSES_THAT_CANNOT_BE_SENT = {
    "enum_whose_member_has_a_lock": (
        """
        class Desk(enum.Enum):
            RATES = 1
            def __init__(self, value): self.lock = threading.Lock()
        """,
        "Desk.RATES.value",
        1,
        "cannot pickle '_thread.lock'",
    ),
    "enum_with_equal_members": (
        """
        class Tenor(int, enum.Enum):
            SPOT, CASH = (0, "spot"), (0, "cash")
            def __new__(cls, days, code):
                member = int.__new__(cls, days)
                member._value_ = code
                return member
        """,
        "[it.value for it in Tenor]",
        ["spot", "cash"],
        "has members that are equal, so define it in a module",
    ),
    "subclass_that_cannot_be_pickled": (
        """
        class Shock: pass
        class Rates(Shock): lock = threading.Lock()
        """,
        "[it.__name__ for it in Shock.__subclasses__()]",
        ["Rates"],
        "cannot pickle '_thread.lock'",
    ),
}


@pytest.mark.parametrize("place", ["script", "module"])
@pytest.mark.parametrize("name", CLASSES_THAT_CANNOT_BE_SENT)
def test_a_class_that_cannot_be_sent_raises_unless_a_module_has_it(site, name, place):
    classes, expression, value, error = CLASSES_THAT_CANNOT_BE_SENT[name]
    classes = "import enum, threading" + textwrap.dedent(classes)
    site.write("home/job/model.py", classes)
    site.add_nodes()
    start = classes if place == "script" else "from model import *\n"
    driver = site.start(f"{start}report(run(lambda: {expression}))")
    assert driver.read() == ("error" if place == "script" else value), driver.output()
    assert (error in driver.output()) == (place == "script")


def test_a_task_that_appends_to_a_file_that_git_ignores_reads_the_drivers_rows_too(site):
    site.write("home/job/desk/.gitignore", "*.log")
    site.write("home/job/desk/trades.log", "driver ")
    source = """
        import pathlib
        FILE = pathlib.Path(__file__).with_name("trades.log")
        def add():
            with FILE.open("a") as file: file.write("task")
            return FILE.read_text()
        """
    site.write("home/job/desk/__init__.py", source)
    site.add_nodes()
    driver = site.start("import desk; tenure.get(tenure.remote(int).remote()); report(run(desk.add))")
    assert driver.read() in ("driver task", "error"), driver.output()


def test_a_backup_cannot_leave_short_a_file_that_its_straggler_has_written(site):
    site.add_nodes(2)
    driver = site.start("""
        import pathlib
        FOLDER = pathlib.Path(sys.argv[1])

        @tenure.remote(backup=True)
        def write(number):
            if is_backup := number == 20 and (FOLDER / "begun").exists():
                with open(FOLDER / "backup", "a") as note: print(os.getpid(), file=note)
            with open(FOLDER / f"rows{number}", "wb", buffering=0) as file:
                if is_backup:
                    (FOLDER / "reopened").touch()
                    time.sleep(600)
                file.write(b"rows")
            if number == 20:
                (note := FOLDER / "backup").touch()
                (FOLDER / "begun").touch()
                while not (pid := note.read_text().strip()): time.sleep(0.01)
                while os.path.exists(f"/proc/{pid}") and not (FOLDER / "reopened").exists(): time.sleep(0.01)

        tenure.get([write.remote(number) for number in range(21)], timeout=80)
        report((FOLDER / "rows20").read_text())
        """)
    assert driver.read() == "rows", driver.output()


def test_two_attempts_within_reach_do_not_append_to_one_file(site):
    """The node is back before its verdict, so its attempt goes on beside the second."""
    (node,) = site.add_nodes()
    driver = site.start("""
        import pathlib
        FOLDER = pathlib.Path(sys.argv[1])

        def wait_for(flag, seconds):
            for _ in range(seconds * 100):
                (FOLDER / flag).exists() or time.sleep(0.01)

        @tenure.remote
        def write():
            is_first = not (FOLDER / "first").exists()
            if not is_first:
                with open(FOLDER / "second_pid", "a") as file: print(os.getpid(), file=file)
            (FOLDER / "rows").write_text("head ")
            (FOLDER / ("first" if is_first else "second")).touch()
            wait_for("resumed", 60) if is_first else wait_for("appended", 10)
            with open(FOLDER / "rows", "a") as file: file.write("row ")
            (FOLDER / "appended").touch()
            return is_first

        report(tenure.get(write.remote(), timeout=80))
        report((FOLDER / "rows").read_text())
        """)
    wait_until((driver.folder / "first").exists, 60, "the first attempt")
    site.add_nodes()
    node.pause()
    pids, second = driver.folder / "second_pid", driver.folder / "second"
    wait_until(lambda: pids.exists() and pids.read_text(), 60, "the second attempt")
    pid = int(pids.read_text().split()[0])
    wait_until(lambda: second.exists() or not is_running(pid), 60, "the second attempt to open the file")
    node.resume()
    (driver.folder / "resumed").touch()
    assert driver.read() is True, f"the first attempt did not finish the task\n{driver.output()}"
    assert driver.read() == "head row ", driver.output()
    assert not second.exists()


def test_a_rebuilds_child_has_no_time_limit_though_the_owner_had_no_room_for_a_copy(site):
    (node,) = site.add_nodes()
    driver = site.start("""
        import resource, signal
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        tenure.init(object_store_memory=20_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)
        FOLDER = sys.argv[1]

        @tenure.remote(timeout=5)
        def desk():
            if os.path.exists(FOLDER + "/go"):
                os.symlink(str(os.getpid()), FOLDER + "/worker")
                while not os.path.exists(FOLDER + "/finish"): time.sleep(0.05)
            return 24_000_000

        result = tenure.remote(lambda: bytes(tenure.get(desk.remote()))).remote()
        length = tenure.remote(len)
        report(tenure.get(length.remote(result), timeout=60))
        pause()
        report(outcome(lambda: tenure.get(length.remote(result), timeout=60)))
        """)
    length = driver.read()
    node.kill()
    driver.go_on()
    site.add_nodes()
    wait_until((driver.folder / "worker").is_symlink, 60, "the rebuild's child")
    worker = int((driver.folder / "worker").readlink().name)
    assert not site.watch(lambda: not is_running(worker), 30), "it was killed at its time limit"
    (driver.folder / "finish").touch()
    assert driver.read() == length, driver.output()


REMEDIES = cases(
    test_a_cluster_agrees_with_one_process_about,
    {
        "last_cell_of_a_large_array": send("model.TABLE"),
        "late_value_of_a_very_large_module": send("model.T7"),
        "attribute_that_getstate_leaves_out": as_set_up("model.MARKET.rate = 5", "model", "model.MARKET"),
        "registered_function_that_cannot_be_pickled": as_set_up(
            "model.price.register(object, lambda trade, lock=threading.Lock(): 5)",
            "model, threading",
            "model.price",
        ),
        "defaultdict_with_a_constructor_of_its_own": send("model.TOTALS"),
        "count_after_a_new_attribute_of_its_function": edit('step.note = "counts"', "", "__main__.step"),
        "registration_after_a_pool_has_begun": edit(
            "    model.price.register(int, lambda trade: 5)",
            "tenure.setup(model.price.register, int, lambda trade: 5)\nwith Pool(1) as pool:",
            "model.price",
        ),
        "deque_of_connections": send("model.IDLE"),
        "late_import_beside_a_long_list": send("reader.ROWS"),
    },
) | cases(
    test_several_processes_differ_from_one_about,
    {
        "generator_of_a_fitted_model": setup("model.MODEL.fit([[0], [1]], [0, 1])", "model.MODEL")
        + send("model.MODEL")
    },
)
