"""Programs that meet what later versions of Python have changed. A docstring says what went wrong there.

The head, the nodes and the driver all run on the version that a case names, with this build of tenure. A case
is skipped if that version cannot be found. Its control is the same program on 3.11, unless 3.11 lacks the
syntax or the method. The programs use only the standard library, since NumPy's wheels are for one version.
"""

import pytest

from support.marks import REPRODUCTION
from support.remedies import as_set_up, cases, local, send
from support.scenes.other_pythons import result_of
from support.scenes.other_pythons import site as site

pytestmark = REPRODUCTION

CONTROL = pytest.param("3.11", id="control")
on_both = pytest.mark.parametrize("version", ["3.12", "3.13", "3.14", CONTROL])
on_3_13 = pytest.mark.parametrize("version", ["3.13", "3.14", CONTROL])


# The frames of a task's exception


@pytest.mark.parametrize(
    ("version", "fails"),
    [
        pytest.param("3.12", True, id="3.12"),
        pytest.param("3.12", False, id="3.12-control"),
        pytest.param("3.11", True, id="control"),
    ],
)
def test_a_functions_results_are_freed_although_it_has_caught_a_tasks_error(site, fails):
    """They stay for as long as the driver is idle. The error's traceback leads to the frames of its reader, which
    makes a cycle that holds all their variables. The generator that is to prevent this does not on 3.12."""
    site.add_nodes()
    driver = site.start(f"""
        @tenure.remote
        def paths():
            return bytes(20 << 20)

        @tenure.remote
        def check():
            if {fails}:
                raise ValueError("a bad trade")

        def one_day():
            results = [paths.remote() for _ in range(5)]
            tenure.wait(results, num_returns=5)
            report("held")
            pause()
            try:
                tenure.get(check.remote())
            except ValueError:
                pass

        one_day()
        report("returned")
        time.sleep(80)
        """)
    assert driver.read() == "held"
    assert site.watch(lambda: site.cluster.usage().store_bytes >= 100 << 20, 10)
    driver.go_on()
    assert driver.read() == "returned"
    site.watch(lambda: site.cluster.usage().store_bytes < 1 << 20, 45)
    assert site.cluster.usage().store_bytes < 1 << 20


@pytest.mark.parametrize("version", ["3.12", CONTROL])
def test_a_file_that_a_task_drops_is_whole_although_it_has_caught_a_childs_error(site):
    """It is empty when `get` returns, since that cycle keeps it open."""
    script = """
        @tenure.remote
        def check():
            raise ValueError("a bad trade")

        def write(path):
            file = open(path, "w")
            file.write("rejected: ")
            try:
                tenure.get(check.remote())
            except ValueError:
                file.write("1")

        run(write, sys.argv[1] + "/report.txt")
        report(open(sys.argv[1] + "/report.txt").read())
        """
    assert result_of(site, script) == "rejected: 1"


# Values that are taken for constants, or whose parts the collector does not list


@on_both
@pytest.mark.parametrize(
    "view",
    [
        pytest.param("RATES = types.MappingProxyType(_RATES)", id="in_the_script"),
        pytest.param("from market import RATES, _RATES", id="from_a_module"),
    ],
)
def test_a_task_sees_the_change_behind_a_read_only_view(site, view):
    """Every task has the rates of the first call: 100, 100, 100. A `MappingProxyType` is hashable from 3.12 on,
    and is therefore taken for a constant."""
    market = "import types\n_RATES = {'usd': 1}\nRATES = types.MappingProxyType(_RATES)"
    script = f"""
        import types
        _RATES = {{"usd": 1}}
        {view}

        @tenure.remote
        def price():
            return 100 * RATES["usd"]

        prices = []
        for rate in (1, 2, 3):
            _RATES["usd"] = rate
            prices.append(tenure.get(price.remote()))
        report(prices)
        """
    assert result_of(site, script, market=market) == [100, 200, 300]


@on_3_13
def test_a_task_sees_the_change_to_what_a_book_of_partials_holds(site):
    """Every task has the curve of the first call. A `partial` has a `__get__` from 3.13 on, and is therefore
    taken for a constant."""
    script = """
        import functools
        def value(curve, notional):
            return curve["rate"] * notional

        CURVE = {"rate": 1}
        PRICERS = [functools.partial(value, CURVE, 100) for _ in range(2000)]

        @tenure.remote
        def price(number):
            return PRICERS[number]()

        prices = []
        for rate in (1, 2, 3):
            CURVE["rate"] = rate
            prices.append(tenure.get(price.remote(7)))
        report(prices)
        """
    assert result_of(site, script) == [100, 200, 300]


@on_3_13
def test_a_task_sees_the_change_to_rows_that_are_the_attributes_of_objects(site):
    """Every task has the rows of the first call. From 3.13 on, the collector lists no parts for `vars(obj)`."""
    script = """
        class Trade:
            def __init__(self):
                self.notional = 1

        TRADES = [Trade() for _ in range(2000)]
        ROWS = [vars(trade) for trade in TRADES]

        @tenure.remote
        def total():
            return sum(row["notional"] for row in ROWS)

        totals = []
        for notional in (1, 2, 3):
            for row in ROWS:
                row["notional"] = notional
            totals.append(tenure.get(total.remote()))
        report(totals)
        """
    assert result_of(site, script) == [2000, 4000, 6000]


# An assignment to a slice, which has an instruction of its own from 3.12 on


@on_both
def test_a_results_method_sees_what_the_task_assigns_to_a_slice(site):
    """The stressed price is the base price, 2, with no error."""
    script = """
        CURVE = [1, 1]
        class Trade:
            def price(self):
                return sum(CURVE)

        @tenure.remote
        def load():
            return Trade()

        @tenure.remote
        def stress(trade, shocked):
            CURVE[:] = shocked
            return trade.price()

        report(tenure.get(stress.remote(load.remote(), [5, 5])))
        """
    assert result_of(site, script) == 10


@on_both
def test_a_child_starts_from_the_totals_that_its_parent_has_reset_through_a_slice(site):
    """A child goes on from the totals of the last parent's child: 1, 2, 3, 4."""
    script = """
        TOTALS = [0, 0]

        @tenure.remote
        def child():
            TOTALS[0] += 1
            return TOTALS[0]

        @tenure.remote
        def parent():
            TOTALS[:] = [0, 0]
            return tenure.get(child.remote())

        report([tenure.get(parent.remote()) for _ in range(6)])
        """
    assert result_of(site, script, cpus=1) == [1] * 6


CURVES = """
    CURVE, IS_LOADED = [], False
    def fill():
        CURVE[:] = [1, 2]
    def load():
        global IS_LOADED
        if not IS_LOADED:
            fill()
            IS_LOADED = True
    def total():
        load()
        return sum(CURVE)
    """


@on_both
def test_a_task_sees_the_change_to_a_table_that_a_loader_fills_through_a_slice(site):
    """The flag stays behind, so the worker loads the table again over the driver's change: 3 for 102."""
    script = """
        import curves
        curves.total()
        curves.CURVE[0] = 100
        report([curves.total(), run(curves.total)])
        """
    assert result_of(site, script, curves=CURVES) == [102, 102]


# `self.name = local`, whose two loads are one instruction from 3.13 on


@on_3_13
def test_workers_draw_different_numbers_from_a_singleton_that_the_driver_has_used(site):
    """Every worker gets a copy of the driver's generator, so all four paths are the same."""
    engine = """
        import random
        class Engine:
            _instance = None
            def __init__(self):
                self.random = random.Random()
            @classmethod
            def instance(cls):
                if cls._instance is None:
                    engine = cls()
                    cls._instance = engine
                return cls._instance
        """
    script = """
        import pathlib
        from engine import Engine

        @tenure.remote
        def path(number, folder):
            (folder / f"{number}.started").touch()
            for _ in range(600):  # So each has a worker of its own.
                if len(list(folder.glob("*.started"))) < 4:
                    time.sleep(0.05)
            return Engine.instance().random.random()

        Engine.instance()
        report(tenure.get([path.remote(number, pathlib.Path(sys.argv[1])) for number in range(4)]))
        """
    assert len(set(result_of(site, script, cpus=4, engine=engine))) == 4


@on_3_13
def test_a_child_counts_each_trade_once_in_a_book_that_its_parent_has_loaded(site):
    """The child gets its parent's totals without the flag, and adds all the trades again: 6 for 3."""
    book = """
        class Book:
            def __init__(self):
                self.is_loaded, self.by_desk = False, {}
            def total(self):
                if not self.is_loaded:
                    for desk, profit in [("rates", 1), ("credit", 2)]:
                        total = self.by_desk.get(desk, 0) + profit
                        self.by_desk[desk] = total
                    self.is_loaded = True
                return sum(self.by_desk.values())
        BOOK = Book()
        """
    script = """
        import book
        @tenure.remote
        def child():
            return book.BOOK.total()

        report(run(lambda: [book.BOOK.total(), tenure.get(child.remote())]))
        """
    assert result_of(site, script, book=book) == [3, 3]


@on_3_13
def test_a_worker_makes_its_own_connection_although_the_driver_has_connected(site):
    """The flag travels without the connection, and the task raises `AttributeError` for a `None`."""
    store = """
        import sqlite3
        class Store:
            def __init__(self):
                self.is_connected, self.connection = False, None
            def read(self):
                if not self.is_connected:
                    connection = sqlite3.connect(":memory:")
                    self.connection = connection
                    self.is_connected = True
                return self.connection.execute("select 1").fetchone()[0]
        STORE = Store()
        """
    script = """
        import store
        store.STORE.read()
        report(run(lambda: store.STORE.read()))
        """
    assert result_of(site, script, store=store) == 1


@on_3_13
def test_a_worker_makes_its_own_scratch_path_although_the_driver_has_made_one(site):
    """Every worker has the driver's path, with the driver's process id in it."""
    scratch = """
        import os
        class Scratch:
            _path = None
            @classmethod
            def path(cls):
                if cls._path is None:
                    path = f"scratch-{os.getpid()}"
                    cls._path = path
                return cls._path
        """
    script = """
        from scratch import Scratch
        Scratch.path()
        report(run(lambda: [Scratch.path(), f"scratch-{os.getpid()}"]))
        """
    path, own = result_of(site, script, scratch=scratch)
    assert path == own


# `super().__new__(cls)`, which is one call and not two from 3.12 on


@on_both
def test_a_new_that_only_counts_does_not_run_again_for_a_tasks_arguments(site):
    """The next trade gets the number 7, since the three that arrive are counted again."""
    script = """
        class Trade:
            made = 0
            def __new__(cls):
                trade = super().__new__(cls)
                trade.number = Trade.made = Trade.made + 1
                return trade

        report(run(lambda trades: Trade().number, [Trade() for _ in range(3)]))
        """
    assert result_of(site, script) == 4


@on_both
def test_a_singleton_is_one_object_in_a_task(site):
    """Its `__new__` is skipped, so the argument and the global are two objects."""
    script = """
        class Missing:
            instances = {}
            def __new__(cls):
                return cls.instances.setdefault("only", super().__new__(cls))

        MISSING = Missing()
        report(run(lambda value: value is MISSING, MISSING))
        """
    assert result_of(site, script) is True


# Comprehensions, which are part of their function from 3.12 on


@on_both
def test_tasks_have_the_scenarios_that_the_driver_has_drawn_on_first_use(site):
    """Each worker draws a set of its own, with no error."""
    market = """
        import random
        RANDOM, SCENARIOS = random.Random(), None
        def scenarios():
            global SCENARIOS
            if SCENARIOS is None:
                SCENARIOS = [RANDOM.gauss(0, 1) for _ in range(3)]
            return SCENARIOS
        """
    script = """
        import market
        report([market.scenarios(), run(lambda: market.scenarios())])
        """
    in_the_driver, in_a_task = result_of(site, script, market=market)
    assert in_a_task == in_the_driver


# Methods, which are loaded as attributes from 3.12 on


@on_both
def test_a_results_method_has_the_tasks_global_or_the_task_raises(site):
    """It returns the base price, 2, with no error. `MARKET.values()` is taken for a read of that key alone."""
    script = """
        MARKET = {"values": 1, "rate": 1}
        class Trade:
            def price(self):
                return sum(MARKET.values())

        def stress(trade):
            global MARKET
            MARKET = {"values": 1, "rate": 5}
            return trade.price()

        report(run(stress, tenure.remote(lambda: Trade()).remote()))
        """
    assert result_of(site, script) in (6, "error")


# The syntax of 3.12


@pytest.mark.parametrize("version", ["3.12", "3.13", "3.14"])
@pytest.mark.parametrize(
    "definition",
    [
        pytest.param("def scaled[T](x: T) -> T: return x * config.CURVE[0]", id="function"),
        pytest.param(
            "T = typing.TypeVar('T')\ndef scaled(x: T) -> T: return x * config.CURVE[0]", id="control"
        ),
    ],
)
def test_an_import_that_calls_a_generic_function_sees_the_drivers_change(site, definition):
    """In tasks and in pools it computes with the module's default, 10, with no error."""
    script = """
        import config
        config.CURVE[0] = 5.0
        import model
        with tenure.Executor(1) as pool:
            report([model.base(), run(model.base), pool.submit(model.base).result()])
        """
    model = f"import typing, config\n{definition}\nBASE = scaled(10)\ndef base(): return BASE"
    assert result_of(site, script, config="CURVE = [1.0] * 100_000", model=model) == [50, 50, 50]


@pytest.mark.parametrize("version", ["3.12", "3.13", "3.14"])
@pytest.mark.parametrize("keyword", [pytest.param("type ", id="statement"), pytest.param("", id="control")])
def test_a_function_runs_if_its_annotation_is_an_alias_of_the_scripts(site, keyword):
    """It raises `AttributeError: Can't get attribute 'Vector' on <module 'tenure._worker.fork_server'>`."""
    script = f"""
        {keyword}Vector = list[float]
        def total(values: Vector) -> float:
            return sum(values)
        report(run(total, [1.0, 2.0]))
        """
    assert result_of(site, script) == 3


# Annotations, which are evaluated on first use from 3.14 on


CALLS = {"task": "run(look, Trade(5))", "executor": "tenure.Executor(1).submit(look, Trade(5)).result()"}


@pytest.mark.parametrize("version", ["3.14"])
@pytest.mark.parametrize("way", CALLS)
def test_the_scripts_classes_keep_their_annotations(site, way):
    script = f"""
        import typing
        class Trade:
            size: Lots
            def __init__(self, size: Lots): self.size = size
        class Lots(typing.NamedTuple): count: int
        class Row(typing.TypedDict): lots: Lots

        def look(trade: Trade):
            kinds = [(it.__name__, *it.__annotations__.items()) for it in (Trade, Lots, Row)]
            return [kinds == [("Trade", ("size", Lots)), ("Lots", ("count", int)), ("Row", ("lots", Lots))], trade.size]
        report({CALLS[way]})
        """
    assert result_of(site, script) == [True, 5]


@pytest.mark.parametrize("version", ["3.14"])
@pytest.mark.parametrize("way", CALLS)
def test_annotations_may_name_what_only_the_type_checker_has(site, way):
    model = """
        import dataclasses
        RATE: Decimal = 2
        @dataclasses.dataclass
        class Curve: points: Frame
        CURVE = Curve([1])
        def rate(curve: Frame = CURVE): return RATE * len(curve.points)
        """
    script = f"""
        import dataclasses, model
        @dataclasses.dataclass
        class Trade:
            size: Decimal
            def price(self) -> Decimal: return self.size * model.rate()

        def look(trade: Frame, *, scale: Frame = 3) -> Frame: return dataclasses.replace(trade).price() * scale
        report([{CALLS[way]} for _ in range(2)])
        """
    assert result_of(site, script, model=model) == [30, 30]


# The standard library's own changes


@pytest.mark.parametrize("version", ["3.14", CONTROL])
def test_a_task_goes_on_from_the_scripts_counters(site):
    script = """
        import itertools
        IDS, TIMES = itertools.count(1), itertools.count(0.5, -2)
        next(IDS), next(TIMES)
        report(run(lambda: [next(IDS), next(IDS), next(TIMES), next(TIMES)]))
        """
    assert result_of(site, script) == [2, 3, -1.5, -3.5]


@pytest.mark.parametrize("version", ["3.12"])
@pytest.mark.parametrize(
    "walk", [pytest.param("pathlib.Path.walk", id="pathlib"), pytest.param("os.walk", id="control")]
)
def test_a_task_that_walks_a_folder_that_was_not_sent_raises(site, walk):
    """`Path.walk` finds no files, with no error. On 3.13 it raises, as `os.walk` does."""
    site.write("home/job/data/trades.csv", "1")
    script = f"""
        import pathlib
        report(run(lambda: [name for _, _, names in {walk}(pathlib.Path("data")) for name in names]))
        """
    assert result_of(site, script) in (["trades.csv"], "error")


@on_3_13
def test_a_workers_import_may_not_remove_a_tree_of_the_drivers(site):
    """From 3.13 on, `shutil.rmtree` keeps a stack of its own, which an error must not upset."""
    output = site.root / "output"
    report = f"""
        import os, shutil
        shutil.rmtree({str(output)!r}, ignore_errors=True)
        os.makedirs({str(output)!r})
        def work(): return 1
        """
    script = f"""
        import pathlib, reports
        for desk in ("rates", "credit"):
            pathlib.Path({str(output)!r}, desk).mkdir()
            pathlib.Path({str(output)!r}, desk, "var.txt").write_text("1")
        report(run(reports.work))
        """
    assert result_of(site, script, reports=report) == "error"
    assert "StateError: The caller has imported reports" in site.drivers[0].output()
    assert len(list(output.glob("*/var.txt"))) == 2


@on_3_13
def test_a_workers_import_may_not_remove_the_drivers_later_files(site):
    output = site.root / "output"
    output.mkdir()
    progress = f"""
        import pathlib
        OUTPUT = pathlib.Path({str(output)!r})
        for path in OUTPUT.glob("*.txt"):
            path.unlink()
        DONE = [path.stem for path in OUTPUT.glob("*.txt")]
        def done(): return DONE
        """
    script = """
        import progress
        (progress.OUTPUT / "rates.txt").write_text("1")
        report([progress.done(), run(progress.done)])
        """
    assert result_of(site, script, progress=progress) == [[], "error"]
    assert "StateError: The caller has imported progress" in site.drivers[0].output()
    assert (output / "rates.txt").exists()


@on_3_13
def test_a_modules_functions_share_its_settings_if_those_have_a_path(site):
    """The task gets a copy of them, and the price is that of the old rate, with no error. A path's pickle shows
    how it was joined from 3.13 on, so the settings seem to have been changed."""
    site.write("home/job/desk/data/trades.csv", "1")
    site.write("home/job/desk/__init__.py")
    site.write(
        "home/job/desk/settings.py",
        """
        import pathlib
        SETTINGS = {"data": pathlib.Path(__file__).parent / "data", "rate": 1}
        def rate(): return SETTINGS["rate"]
        """,
    )
    site.write(
        "home/job/desk/tasks.py",
        """
        import tenure
        from desk.settings import SETTINGS, rate
        @tenure.remote
        def stress():
            SETTINGS["rate"] = 5
            return rate()
        """,
    )
    script = """
        from desk import tasks
        report(tenure.get(tasks.stress.remote()))
        """
    assert result_of(site, script) == 5


REMEDIES = {
    "test_a_task_goes_on_from_the_scripts_counters": send("__main__.IDS", "__main__.TIMES").naming(
        "__main__.IDS"
    ),
    **cases(
        test_a_task_sees_the_change_behind_a_read_only_view,
        {
            f"from_a_module-{it}": send("market.RATES", "market._RATES")
            for it in ("3.12", "3.13", "3.14", "control")
        },
    ),
    "test_a_task_sees_the_change_to_a_table_that_a_loader_fills_through_a_slice": send(
        "curves.CURVE", "curves.IS_LOADED"
    ),
    "test_workers_draw_different_numbers_from_a_singleton_that_the_driver_has_used": local(
        "engine.Engine._instance"
    ),
    "test_a_child_counts_each_trade_once_in_a_book_that_its_parent_has_loaded": local("book.BOOK"),
    "test_a_worker_makes_its_own_connection_although_the_driver_has_connected": local("store.STORE"),
    "test_a_worker_makes_its_own_scratch_path_although_the_driver_has_made_one": local(
        "scratch.Scratch._path"
    ),
    "test_tasks_have_the_scenarios_that_the_driver_has_drawn_on_first_use": send("market.SCENARIOS"),
    "test_an_import_that_calls_a_generic_function_sees_the_drivers_change": as_set_up(
        "config.CURVE[0] = 5.0", "config", "config.CURVE model.BASE"
    ),
}
