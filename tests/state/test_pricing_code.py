"""Caches, seeds and shared objects, as pricing code uses them.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import sqlite3
import textwrap

import pytest

import tenure


@pytest.fixture
def run(script, tmp_path, monkeypatch):
    """Runs a driver beside its modules. It returns the output, or `None` after a `StateError` if that is allowed."""
    monkeypatch.chdir(tmp_path)

    def play(source, *, may_refuse=False, cpus=1, **modules):
        for name, text in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(text))
        program = script(f"import tenure\ntenure.init(num_cpus={cpus})\n{textwrap.dedent(source)}")
        code = program.exit_code(80)
        if code and may_refuse and "StateError" in program.stderr:
            return None
        assert code == 0, program.stderr[-1500:]
        return program.stdout.strip()

    return play


# pricer-1: a worker runs a cached function again that the driver has run, and empties what it had prepared.

REPORTS = {
    "function": """
        @functools.cache
        def path(): return begin()
        def add(row): append(path(), row)
    """,
    "property": """
        class Report:
            @functools.cached_property
            def path(self): return begin()
        REPORT = Report()
        def add(row): append(REPORT.path, row)
    """,
    "logger": """
        @functools.cache
        def logger():
            log = logging.getLogger("report")
            log.addHandler(logging.FileHandler("report.txt", "w"))
            return log
        def add(row): logger().warning(row)
    """,
    "no cache": """
        def add(row): append("report.txt", row)
    """,
}
WRITING = """
import functools, logging
def begin():
    open("report.txt", "w").close()
    return "report.txt"
def append(path, row):
    with open(path, "a") as file:
        file.write(row + "\\n")
"""
REPORTING = """
    import lib
    lib.add("base")
    tenure.get(tenure.remote(lib.add).remote("up"))
"""


@pytest.mark.parametrize("kind", ["function", "property", "logger"])
def test_1_a_cached_function_that_the_driver_has_run_does_not_empty_the_report(run, tmp_path, kind):
    run(REPORTING, may_refuse=True, lib=WRITING + textwrap.dedent(REPORTS[kind]))
    assert "base" in (tmp_path / "report.txt").read_text().split()


def test_control_1_a_report_with_no_cache(run, tmp_path):
    run(REPORTING, lib=WRITING + textwrap.dedent(REPORTS["no cache"]))
    assert (tmp_path / "report.txt").read_text().split() == ["base", "up"]


# pricer-2: a worker repeats the call that filled the driver's memo, with its side effect, for an unrelated task.

RUNS = """
    import sqlite3
    _IDS = {}
    def insert(name):
        with sqlite3.connect("runs.db") as database:
            database.execute("create table if not exists runs (name)")
            database.execute("insert into runs values (?)", [name])
        return name.upper()
    def run_id(name):
        if name not in _IDS:
            _IDS[name] = insert(name)
        return _IDS[name]
    def double(x): return 2 * x
"""


def rows_after(run, tmp_path, call, **options):
    run(
        f"import lib\nlib.{call}('night')\ntenure.get(tenure.remote(lib.double).remote(2))",
        lib=RUNS,
        **options,
    )
    return sqlite3.connect(tmp_path / "runs.db").execute("select name from runs").fetchall()


def test_2_a_row_that_the_drivers_memo_has_inserted_is_not_inserted_again(run, tmp_path):
    assert rows_after(run, tmp_path, "run_id", may_refuse=True) == [("night",)]


def test_control_2_a_row_inserted_with_no_memo(run, tmp_path):
    assert rows_after(run, tmp_path, "insert") == [("night",)]


# pricer-3: a cache lasts though its function has used the task's own random stream.

SHOCKS = """
    import functools, numpy as np
    DECORATOR
    def loadings():
        SEEDING
        return np.random.normal(size=3)
    def losses(number):
        return loadings() @ np.random.normal(size=(3, 100_000))
"""


def rebuild(cluster, project, decorator, seeding):
    model = project.load(
        "shocks", {"shocks.py": SHOCKS.replace("DECORATOR", decorator).replace("SEEDING", seeding)}
    )
    [first] = cluster.start(1, cpus=1)
    losses = tenure.remote(model.losses)
    handles = [losses.remote(it) for it in range(6)]
    sums = tenure.get([tenure.remote(lambda it: float(it.sum())).remote(it) for it in handles])
    cluster.add_node(cpus=1)
    cluster.wait_for_nodes()
    first.kill()
    assert [float(tenure.get(it, timeout=60).sum()) for it in reversed(handles)] == sums[::-1]


@pytest.mark.parametrize("seeding", ["pass", "np.random.seed(0)"], ids=["unseeded", "seeded"])
def test_3_results_that_follow_a_cached_draw_outlive_their_node(cluster, project, seeding):
    rebuild(cluster, project, "@functools.cache", seeding)


@pytest.mark.parametrize("seeding", ["pass", "np.random.seed(0)"], ids=["unseeded", "seeded"])
def test_control_3_draws_with_no_cache_outlive_their_node(cluster, project, seeding):
    rebuild(cluster, project, "", seeding)


def distinct_tables(run, draw, **options):
    source = """
        import time, lib
        task = tenure.remote(lambda: (time.sleep(0.5), lib.shocks().sum())[1])
        print(len(set(tenure.get([task.remote() for _ in range(9)]))))
    """
    lib = f"import functools, numpy as np\n@functools.cache\ndef shocks(): return {draw}.normal(size=100)"
    return run(source, cpus=3, lib=lib, **options)


def test_3_all_tasks_have_one_cached_table_of_shocks(run):
    assert distinct_tables(run, "np.random", may_refuse=True) in (None, "1")


def test_control_3_a_cached_table_from_a_generator_of_its_own(run):
    assert distinct_tables(run, "np.random.default_rng(1)") == "1"


# pricer-4: an undo puts back a variable that records QuantLib's state, and leaves that state.

MARKET = """
    import functools, QuantLib as ql
    def flat(rate): return ql.FlatForward(ql.Date(4, 1, 2027), rate, ql.Actual365Fixed())
    class Market:
        def __init__(self):
            self.quote, self.rate = ql.SimpleQuote(0.03), 0.03
            curve = ql.FlatForward(ql.Date(4, 1, 2027), ql.QuoteHandle(self.quote), ql.Actual365Fixed())
            self.handle = ql.RelinkableYieldTermStructureHandle(curve)
        def discount(self, rate):
            if rate != self.rate:
                MOVE
                self.rate = rate
            return round(self.handle.discount(5.0), 4)
    @functools.cache
    def market(): return Market()
"""
USES = {
    "per worker": "task, given = tenure.remote(lambda it, rate: it.discount(rate)), tenure.per_worker(lib.Market)",
    "cached": "task, given = tenure.remote(lambda _, rate: lib.market().discount(rate)), None",
}
DISCOUNTS = "[0.8607, 0.8187, 0.8607, 0.9048, 0.8607]"


def discounts(run, use, move, **options):
    source = f"import lib\n{USES[use]}\n"
    source += "print([tenure.get(task.remote(given, it)) for it in (0.03, 0.04, 0.03, 0.02, 0.03)])"
    return run(source, lib=MARKET.replace("MOVE", move), **options)


@pytest.mark.parametrize("use", USES)
def test_4_a_market_that_relinks_only_for_another_rate_prices_with_that_rate(run, use):
    assert discounts(run, use, "self.handle.linkTo(flat(rate))", may_refuse=True) in (None, DISCOUNTS)


@pytest.mark.parametrize("use", USES)
def test_control_4_a_market_that_sets_a_quote(run, use):
    assert discounts(run, use, "self.quote.setValue(rate)") == DISCOUNTS


# pricer-5: each worker spawns the same children from a module's seed sequence.


def distinct_streams(run, seed, **options):
    source = """
        import time, lib
        task = tenure.remote(lambda number: (time.sleep(0.2), lib.draw(number))[1])
        print(len(set(tenure.get([task.remote(it) for it in range(18)]))))
    """
    lib = "import numpy as np\nROOT = np.random.SeedSequence(42)\n"
    return run(
        source, cpus=3, lib=f"{lib}def draw(number): return np.random.default_rng({seed}).normal()", **options
    )


def test_5_tasks_that_spawn_from_a_modules_seed_sequence_do_not_repeat_each_other(run):
    assert distinct_streams(run, "ROOT.spawn(1)[0]", may_refuse=True) in (None, "18")


def test_control_5_tasks_with_seeds_of_their_own(run):
    assert distinct_streams(run, "[42, number]") == "18"


# pricer-6: the program clears a cache, and workers keep their entries.

FEED = """
    import functools, pathlib
    def read(): return int(pathlib.Path("spot.txt").read_text())
    def publish(day): pathlib.Path("spot.txt").write_text(str(day))

    @functools.lru_cache
    def direct(): return read()
    ON_ROLL = [direct.cache_clear]
    def publish_and_clear(day):
        publish(day)
        direct.cache_clear()

    def cached(function):
        inner = functools.lru_cache(function)
        @functools.wraps(function)
        def wrapper(*args): return inner(*args)
        wrapper.cache_clear = inner.cache_clear
        return wrapper
    @cached
    def wrapped(): return read()

    class Market:
        @functools.cached_property
        def spot(self): return read()
        def refresh(self): self.__dict__.pop("spot", None)
    MARKET = Market()

    SPOTS = {}
    def memo(name):
        if name not in SPOTS:
            SPOTS[name] = read()
        return SPOTS[name]
"""
CLEARINGS = {
    "through a decorator": ("feed.wrapped()", "feed.publish(day); feed.wrapped.cache_clear()"),
    "through a list of hooks": ("feed.direct()", "feed.publish(day); [it() for it in feed.ON_ROLL]"),
    "of a property": ("feed.MARKET.spot", "feed.publish(day); feed.MARKET.refresh()"),
    "by a module that no task loads": ("feed.memo('EUR')", "admin.roll(day)"),
}


def spots(run, look, roll, **options):
    source = f"""
        import admin, feed
        task, seen = tenure.remote(lambda: {look}), []
        for day in 1, 2, 3:
            {roll}
            seen.append(tenure.get(task.remote()))
        print(seen)
    """
    admin = "import feed\ndef roll(day):\n    feed.publish(day)\n    feed.SPOTS.clear()"
    return run(source, feed=FEED, admin=admin, **options)


@pytest.mark.parametrize("how", CLEARINGS)
def test_6_tasks_follow_the_drivers_clearing(run, how):
    assert spots(run, *CLEARINGS[how], may_refuse=True) in (None, "[1, 2, 3]")


def test_6_children_follow_their_parents_clearing(run):
    source = """
        import feed
        child = tenure.remote(lambda: feed.direct())
        parent = tenure.remote(lambda day: (feed.publish_and_clear(day), tenure.get(child.remote()))[1])
        print([tenure.get(parent.remote(it)) for it in (1, 2, 3)])
    """
    assert run(source, feed=FEED, may_refuse=True) in (None, "[1, 2, 3]")


@pytest.mark.parametrize(
    "look, clear", [("direct()", "direct.cache_clear()"), ("memo('EUR')", "SPOTS.clear()")]
)
def test_control_6_the_script_clears_the_cache_itself(run, look, clear):
    assert spots(run, f"feed.{look}", f"feed.publish(day); feed.{clear}") == "[1, 2, 3]"


# pricer-7: a task computes another value for a key that its caller has cached, and nothing compares the two.

BASE = """
import functools
MARKET = {"shift": 0.0}
def value(): return 100 + MARKET["shift"]
@functools.cache
def base(): return value()
def profit(shift, clears=False):
    MARKET["shift"] = shift
    result = value() - base()
    if clears:
        base.cache_clear()
    return result
"""


def test_7_a_number_that_the_script_has_cached_is_the_tasks_too(run):
    assert run(BASE + "base()\nprint(tenure.get(tenure.remote(profit).remote(1.0)))", may_refuse=True) in (
        None,
        "1.0",
    )


def test_7_a_modules_cached_number_is_compared_before_the_task_clears_it(run):
    source = "import lib\nlib.base()\nprint(tenure.get(tenure.remote(lib.profit).remote(1.0, True)))"
    assert run(source, lib=BASE, may_refuse=True) in (None, "1.0")


def test_control_7_a_cache_that_a_set_up_has_filled(run):
    source = "import lib\ntenure.setup(lib.base)\nprint(tenure.get(tenure.remote(lib.profit).remote(1.0)))"
    assert run(source, lib=BASE) == "1.0"


# pricer-8: an argument has a copy of a global that the task's own function bumps.

BOOK = """
class Curve:
    rate = 2
CURVE = Curve()
class Bond:
    def __init__(self, curve=None): self.curve = CHOICE
    def value(self): return 100 - 5 * self.curve.rate
def delta(bond):
    base = bond.value()
    CURVE.rate += 1
    bumped = bond.value()
    CURVE.rate -= 1
    return bumped - base
"""


def delta(run, home, choice, **options):
    book, call = BOOK.replace("CHOICE", choice), "print(tenure.get(tenure.remote(delta).remote(Bond(CURVE))))"
    return run((book if home == "script" else "from lib import *\n") + call, lib=book, **options)


@pytest.mark.parametrize("home", ["script", "module"])
def test_8_bumping_a_global_curve_moves_the_argument_that_holds_it(run, home):
    assert delta(run, home, "curve", may_refuse=True) in (None, "-5")


@pytest.mark.parametrize("home", ["script", "module"])
def test_control_8_the_arguments_class_names_the_curve(run, home):
    assert delta(run, home, "CURVE") == "-5"


# pricer-9: a cache lasts while the counter that makes its keys distinct is undone.

SCENARIOS = """
    import dataclasses, functools
    @dataclasses.dataclass(frozen=True)
    class Scenario:
        number: int
        shifts: dict = dataclasses.field(compare=False)
    _count = 0
    def new_scenario(shift):
        global _count
        _count += 1
        return Scenario(NUMBER, {"EUR": shift})
    @functools.cache
    def rate(scenario): return 200 + scenario.shifts["EUR"]
    def price(shift): return rate(new_scenario(shift))
"""
PRICING = (
    "import lib\ntask = tenure.remote(lib.price)\nprint(tenure.get([task.remote(it) for it in range(4)]))"
)


def test_9_scenarios_that_a_counter_numbers_do_not_share_an_entry(run):
    assert run(PRICING, lib=SCENARIOS.replace("NUMBER", "_count"), may_refuse=True) in (
        None,
        "[200, 201, 202, 203]",
    )


def test_control_9_scenarios_that_their_shifts_number(run):
    assert run(PRICING, lib=SCENARIOS.replace("NUMBER", "shift")) == "[200, 201, 202, 203]"


# pricer-10: a module's object that forked processes share is each worker's own.

SHARING = {
    "lock": (
        """
        import multiprocessing, pathlib, time
        LOCK, PATH = multiprocessing.Lock(), pathlib.Path("count.txt")
        def start(): PATH.write_text("0")
        def work(_):
            with LOCK:
                count = int(PATH.read_text() or 0)
                time.sleep(0.02)
                PATH.write_text(str(count + 1))
        def finish(_): return PATH.read_text()
        """
    ),
    "array": (
        """
        import multiprocessing, numpy as np
        OUT = np.frombuffer(multiprocessing.RawArray("d", 60))
        def start(): pass
        def work(at): OUT[at] = 1
        def finish(_): return int(OUT.sum())
        """
    ),
    "temporary file": (
        """
        import pathlib, tempfile
        SPOOL = tempfile.NamedTemporaryFile("w")
        def start(): print("x", file=SPOOL, end="", flush=True)
        def work(_): return len(pathlib.Path(SPOOL.name).read_text())
        def finish(results): return sum(results)
        """
    ),
}


def shared_count(run, kind, home, **options):
    source = f"""
        import lib
        from {home} import Pool
        lib.start()
        with Pool(3) as pool:
            print(lib.finish(pool.map(lib.work, range(60), 1)))
    """
    return run(source, cpus=3, lib=SHARING[kind], **options)


@pytest.mark.parametrize("kind", SHARING)
def test_10_a_pools_calls_share_what_forks_share(run, kind):
    assert shared_count(run, kind, "tenure.util.multiprocessing", may_refuse=True) in (None, "60")


@pytest.mark.parametrize("kind", SHARING)
def test_control_10_the_standard_pool(run, kind):
    assert shared_count(run, kind, "multiprocessing") == "60"


# pricer-11: the driver seeds before each call, to give the calls common random numbers.


def is_common(run, inside, **options):
    source = f"""
        import numpy as np
        draw, handles = tenure.remote(lambda: ({inside}, np.random.normal())[1]), []
        for _ in "up", "down":
            np.random.seed(7)
            handles.append(draw.remote())
        print(len(set(tenure.get(handles))) == 1)
    """
    return run(source, **options)


def test_11_calls_that_each_follow_the_same_seed_draw_alike(run):
    assert is_common(run, "None", may_refuse=True) in (None, "True")


def test_control_11_tasks_that_seed_for_themselves(run):
    assert is_common(run, "np.random.seed(7)") == "True"


# pricer-12: two common options neither travel nor end with their task.

OPTIONS = {
    "max_columns": ("pd.set_option('display.max_columns', None)", "pd.get_option('display.max_columns')"),
    "formatter": (
        "np.set_printoptions(formatter={'float': '{:,.2f}'.format})",
        "str(np.array([1234567.891]))",
    ),
    "max_rows": ("pd.set_option('display.max_rows', None)", "pd.get_option('display.max_rows')"),
}


def option_is_kept(run, name, setter, **options):
    change, look = OPTIONS[name]
    source = f"""
        import numpy as np, pandas as pd
        task = tenure.remote(lambda acts: ({look}, acts and {change})[0])
        before = tenure.get(task.remote({setter == "task"}))
        if {setter == "driver"}:
            {change}
            before = {look}
        print(tenure.get(task.remote(False)) == before)
    """
    return run(source, **options)


@pytest.mark.parametrize("setter", ["driver", "task"])
@pytest.mark.parametrize("name", ["max_columns", "formatter"])
def test_12_a_task_has_its_callers_option(run, name, setter):
    assert option_is_kept(run, name, setter, may_refuse=True) in (None, "True")


@pytest.mark.parametrize("setter", ["driver", "task"])
def test_control_12_another_option(run, setter):
    assert option_is_kept(run, "max_rows", setter) == "True"


# pricer-13: a change to the type of a frame's index or strings is not seen.

FRAME_CHANGES = {
    "index": "FRAME.index = [0, 1]",
    "strings": "FRAME['s'] = FRAME['s'].astype(pd.StringDtype('python', na_value=float('nan')))",
    "labels": "FRAME.index = [5, 6]",
}


def frame_is_kept(run, name):
    lib = f"""
        import pandas as pd
        FRAME = pd.DataFrame({{"s": ["a", "b"]}})
        def work(acts):
            seen = repr(FRAME.index), FRAME["s"].dtype.storage
            if acts:
                {FRAME_CHANGES[name]}
            return seen
    """
    source = "import lib\ntask = tenure.remote(lib.work)\n"
    return run(source + "print(tenure.get(task.remote(True)) == tenure.get(task.remote(False)))", lib=lib)


@pytest.mark.parametrize("name", ["index", "strings"])
def test_13_a_tasks_change_to_a_frames_types_ends_with_it(run, name):
    assert frame_is_kept(run, name) == "True"


def test_control_13_a_change_to_a_frames_labels(run):
    assert frame_is_kept(run, "labels") == "True"


# pricer-14 to pricer-16: errors in sound programs.

CURVES = """
    import functools, QuantLib as ql
    @functools.cache
    def curve(): return ql.FlatForward(ql.Date(4, 1, 2027), 0.03, ql.Actual365Fixed())
    def discount(years): return round(curve().discount(years), 4)
"""


def discount_of_a_child(run, first):
    source = f"""
        import lib
        child = tenure.remote(lib.discount)
        print(tenure.get(tenure.remote(lambda: ({first}, tenure.get(child.remote(5.0)))[1]).remote()))
    """
    return run(source, lib=CURVES)


def test_14_a_caller_may_have_used_a_cached_quantlib_curve(run):
    assert discount_of_a_child(run, "lib.discount(1.0)") == "0.8607"


def test_control_14_only_the_child_uses_the_curve(run):
    assert discount_of_a_child(run, "None") == "0.8607"


def field_of_a_model(run, line):
    lib = f"import pydantic\nclass Trade(pydantic.BaseModel):\n    size: int = 5\n    {line}"
    return run(
        "import lib\nprint(tenure.get(tenure.remote(lambda it: it.size).remote(lib.Trade())))", lib=lib
    )


def test_15_a_model_of_pydantic_may_have_a_private_attribute(run):
    assert field_of_a_model(run, "_price: int = pydantic.PrivateAttr(1)") == "5"


def test_control_15_a_model_with_only_fields(run):
    assert field_of_a_model(run, "price: int = 1") == "5"


def floored_sum(run, copy):
    source = f"""
        import pandas as pd
        frame = tenure.get(tenure.remote(lambda: pd.DataFrame({{"delta": [-1.0, 2.0]}})).remote()){copy}
        frame.loc[frame.delta < 0, "delta"] = 0.0
        print(frame.delta.sum())
    """
    return run(source)


def test_16_a_small_frame_from_get_may_be_edited(run):
    assert floored_sum(run, "") == "2.0"


def test_control_16_a_copy_of_the_frame(run):
    assert floored_sum(run, ".copy()") == "2.0"


# pricer-17 and pricer-18: each task costs a worker.


def workers_for(run, tmp_path, setting, body, before="pass"):
    lib = f"""
        import os, pandas as pd
        with open("imports.txt", "a") as file:
            file.write("x")
        VALUE = {setting}
        def work(number):
            {body}
    """
    source = f"""
        import lib
        {before}
        task = tenure.remote(lib.work)
        tenure.wait([task.remote(it) for it in range(20)], num_returns=20)
    """
    run(source, lib=lib)
    return len((tmp_path / "imports.txt").read_text()) - 1


def test_17_tasks_that_raise_the_same_state_error_share_workers(run, tmp_path):
    assert workers_for(run, tmp_path, "{}", "pass", before="lib.VALUE['a'] = 1") <= 4


def test_control_17_tasks_that_raise_their_own_error(run, tmp_path):
    assert workers_for(run, tmp_path, "{}", "raise ValueError") <= 4


def test_18_bumping_a_modules_small_series_costs_no_worker(run, tmp_path):
    assert workers_for(run, tmp_path, "pd.Series([0.01, 0.02])", "VALUE.iloc[1] += 1e-4") <= 4


def test_control_18_bumping_a_frame(run, tmp_path):
    assert workers_for(run, tmp_path, "pd.DataFrame([0.01, 0.02])", "VALUE.iloc[1, 0] += 1e-4") <= 4


OPEN_CASES = {
    "test_3_all_tasks_have_one_cached_table_of_shocks": "pricer-3",
    "test_14_a_caller_may_have_used_a_cached_quantlib_curve": "pricer-14",
    "test_16_a_small_frame_from_get_may_be_edited": "pricer-16",
}
