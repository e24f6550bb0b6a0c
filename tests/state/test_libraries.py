"""What a task has of the state that its caller has given to QuantLib and to other installed packages."""

import textwrap

import pytest

from support.remedies import send

pytestmark = pytest.mark.by_version

START = """
import QuantLib as ql
def refusal(function, *args):
    try: return tenure.get(tenure.remote(function).remote(*args), timeout=60)
    except tenure.exceptions.StateError as error: return error.variables
def date(): return ql.Settings.instance().evaluationDate.ISO()
def set_date(day): ql.Settings.instance().evaluationDate = ql.Date(day, 6, 2020)
def pooled(function):
    with tenure.Executor(2) as pool: return pool.submit(function).result(60)
"""

MARKET = """
import functools
import QuantLib as ql
def add_holiday(): ql.UnitedStates(ql.UnitedStates.NYSE).addHoliday(ql.Date(15, 7, 2020))
def holiday(): return ql.UnitedStates(ql.UnitedStates.NYSE).isHoliday(ql.Date(15, 7, 2020))
def add_fixing(rate=0.021): ql.Euribor6M().addFixing(ql.Date(26, 6, 2020), rate, True)
def fixing(): return list(ql.Euribor6M().timeSeries().values()) == [0.021]
@functools.cache
def begin(): ql.Settings.instance().evaluationDate = ql.Date(1, 6, 2020)
"""


@pytest.fixture
def seen(site):
    """Runs a program whose last line is an expression, and returns that."""

    def run(program: str, start: str = START, **modules: str):
        for name, source in {"market": MARKET, **modules}.items():
            site.write(f"home/job/{name}.py", source)
        site.add_nodes()
        *lines, last = textwrap.dedent(program).strip().splitlines()
        driver = site.start("\n".join([start, *lines, f"report({last})"]))
        found = driver.read()
        print(driver.output())
        return found

    return run


def test_tasks_children_and_pools_have_quantlibs_settings_as_they_are_at_the_call(seen):
    assert seen("""
        def flags():
            it = ql.Settings.instance()
            return [it.includeTodaysCashFlows, it.includeReferenceDateEvents, ql.IborCoupon.usingAtParCoupons()]
        task = tenure.remote(date)
        handles = [set_date(day) or task.remote() for day in (29, 30, 29)]
        ql.Settings.instance().includeTodaysCashFlows = ql.Settings.instance().includeReferenceDateEvents = True
        ql.IborCoupon.createIndexedCoupons()
        [tenure.get(handles), run(lambda: run(date)), run(lambda: set_date(2) or run(date)), pooled(date), run(flags)]
        """) == [
        ["2020-06-29", "2020-06-30", "2020-06-29"],
        "2020-06-29",
        "2020-06-02",
        "2020-06-29",
        [True, True, False],
    ]


def test_a_task_that_imports_quantlib_itself_has_the_date(seen):
    assert seen("""
        set_date(30)
        def late(): return ["QuantLib" in sys.modules, __import__("QuantLib").Settings.instance().evaluationDate.ISO()]
        run(late)
        """) == [False, "2020-06-30"]


def test_the_date_is_the_drivers_on_a_node_whose_clock_shows_another_day(site):
    site.write(
        "node/site-packages/sitecustomize.py", "import os, time; os.environ['TZ'] = 'A-14'; time.tzset()"
    )
    site.write(
        "driver/site-packages/sitecustomize.py", "import ctypes; ctypes.CDLL(None).setenv(b'TZ', b'B+12', 1)"
    )
    site.add_nodes()
    driver = site.start(START + "before = date(); report([run(date), before, date()])")
    tasks, *drivers = driver.read()
    assert tasks in drivers, driver.output()


def test_a_task_does_not_have_the_date_that_another_function_has_left(seen):
    assert seen("""
        set_date(30)
        [run(date), run(set_date, 1), run(date)]
        """) == ["2020-06-30", None, "2020-06-30"]


def test_nor_does_it_if_the_driver_has_set_no_date(seen):
    before, _, after = seen("[run(date), run(set_date, 1), run(date)]")
    assert after != "2020-06-01" and after >= before


def test_functions_that_share_a_set_up_which_sets_the_date_once_all_have_it(seen):
    assert (
        seen("""
        import market
        def first(): return market.begin() or date()
        def second(): return market.begin() or date()
        [run(it) for it in (first, first, second, first)]
        """)
        == ["2020-06-01"] * 4
    )


def test_a_function_that_sets_the_date_in_each_task_keeps_its_worker(seen):
    assert seen("""
        tenure.local("QuantLib.Settings")
        task = tenure.remote(lambda day: set_date(day) or os.getpid())
        len({tenure.get(task.remote(day)) for day in range(1, 9)})
        """) == 1  # fmt: skip


@pytest.mark.parametrize("kind", ["holiday", "fixing"])
def test_an_addition_raises_until_a_set_up_makes_it(seen, kind):
    assert seen(f"""
        import market
        before = run(market.{kind})
        market.add_{kind}()
        refused = refusal(market.{kind})
        tenure.setup(market.add_{kind})
        [before, refused, run(market.{kind}), run(lambda: run(market.{kind})), pooled(market.{kind})]
        """) == [False, [f"QuantLib.{kind}s"], True, True, True]


@pytest.mark.parametrize("kind", ["holiday", "fixing"])
def test_an_addition_that_an_import_makes_needs_no_declaration(seen, kind):
    program = f"import adds; run(lambda: adds.market.{kind}())"
    assert seen(program.replace("; ", "\n"), adds=f"import market; market.add_{kind}()") is True


def test_a_late_import_may_make_an_addition_after_another_has_brought_quantlib(seen):
    program = """
        import adds
        run(lambda: __import__("adds").holiday())
        """
    assert seen(program, adds="from market import add_holiday, holiday; add_holiday()") is True


def test_a_thread_keeps_the_date_while_another_imports_an_older_module(seen):
    program = """
        import concurrent.futures, waits
        set_date(30)
        def beside_an_import():
            with concurrent.futures.ThreadPoolExecutor(1) as thread:
                found = [thread.submit(date).result()]
                sys.during_import = lambda: found.append(thread.submit(date).result())
                return __import__("waits") and found
        run(beside_an_import)
        """
    assert seen(program, waits="import sys; getattr(sys, 'during_import', int)()") == ["2020-06-30"] * 2


def test_a_fixing_that_is_overwritten_after_its_set_up_raises(seen):
    assert seen("""
        import market
        tenure.setup(market.add_fixing)
        before = run(market.fixing)
        market.add_fixing(0.03)
        [before, refusal(market.fixing)]
        """) == [True, ["QuantLib.fixings"]]


OLD = "import QuantLib as ql; del ql.Calendar.addedHolidays, ql.Calendar.removedHolidays"
"""It makes QuantLib as it was before version 1.43."""


def test_holidays_are_compared_though_quantlib_cannot_list_their_changes(seen):
    program = """
        import old, market
        def holiday(): return old and market.holiday()
        before = run(holiday)
        market.add_holiday()
        refused = refusal(holiday)
        ql.UnitedStates(ql.UnitedStates.NYSE).resetAddedAndRemovedHolidays()
        after_reset = run(holiday)
        tenure.setup(lambda: old and market.add_holiday())
        [before, refused, after_reset, run(holiday)]
        """
    assert seen(program, old=OLD) == [False, ["QuantLib.holidays"], False, True]


@pytest.mark.xfail(strict=True, reason="state-82")
def test_an_addition_to_an_old_quantlib_before_the_import_of_tenure_is_seen(script, tmp_path):
    (tmp_path / "old.py").write_text(OLD)
    script("""
        import old
        old.ql.TARGET().addHoliday(old.ql.Date(15, 7, 2020))
        import contextlib, tenure
        task = tenure.remote(lambda: old.ql.TARGET().isHoliday(old.ql.Date(15, 7, 2020)))
        with contextlib.suppress(tenure.exceptions.StateError):
            assert tenure.get(task.remote())
        """).succeed()


def test_an_addition_before_the_import_of_tenure_raises(script):
    program = script("""
        import QuantLib as ql
        ql.TARGET().addHoliday(ql.Date(15, 7, 2020))
        import tenure
        tenure.init(num_cpus=1)
        try:
            tenure.get(tenure.remote(lambda: ql.TARGET().isHoliday(ql.Date(15, 7, 2020))).remote())
        except tenure.exceptions.StateError as error:
            print(error)
        """)
    assert "QuantLib's holidays differ between the caller and the worker, for TARGET()" in program.succeed()


def test_an_addition_concerns_no_task_that_lacks_quantlib_or_may_do_without_it(seen):
    assert seen("""
        import market
        market.add_fixing()
        without = run(int)
        tenure.local("QuantLib.fixings")
        [without, run(market.fixing)]
        """) == [0, False]


DIGITS = """
import mpmath
def refusal(function):
    try: return tenure.get(tenure.remote(function).remote(), timeout=60)
    except tenure.exceptions.StateError as error: return error.variables
def digits(): return mpmath.mp.dps
def late(): return __import__("mpmath").mp.dps
def be_precise(): mpmath.mp.dps = 50
"""


@pytest.mark.parametrize("function", ["digits", "late", "lambda: tenure.get(tenure.remote(late).remote())"])
@pytest.mark.parametrize(
    ("remedy", "expected"),
    [("tenure.send('mpmath.mp.dps')", 50), ("tenure.setup(be_precise)", 50), ("tenure.local('mpmath')", 15)],
    ids=["send", "setup", "local"],
)
def test_a_value_that_the_script_assigns_in_a_library_raises_until_it_is_declared(
    seen, function, remedy, expected
):
    program = f"""
        mpmath.mp.dps = 50
        refused = refusal({function})
        {remedy}
        [refused, run(int), run({function})]
        """
    assert seen(program, DIGITS) == [["mpmath.mp.dps"], 0, expected]


def test_a_sent_value_is_as_it_was_at_each_call_and_at_each_import(seen):
    table = "import mpmath\nDIGITS = mpmath.mp.dps\ndef digits(): return [DIGITS, mpmath.mp.dps]"
    program = """
        import early
        mpmath.mp.dps = 30
        import later
        tenure.send("mpmath.mp.dps")
        found = []
        for mpmath.mp.dps in (40, 50):
            found.append(run(lambda: early.digits() + later.digits()))
        found
        """
    assert seen(program, DIGITS, early=table, later=table) == [[15, 40, 30, 40], [15, 50, 30, 50]]


def test_a_function_that_the_script_replaces_in_a_library_raises_until_it_is_sent(seen):
    program = """
        mpmath.sqrt = lambda number: -1
        def root(): return int(mpmath.sqrt(4))
        refused = refusal(root)
        tenure.send("mpmath.sqrt")
        [refused, run(root)]
        """
    assert seen(program, DIGITS) == [["mpmath.sqrt"], -1]


@pytest.mark.cores(3)
def test_rebuilds_on_another_node_have_the_surroundings_of_their_calls(site):
    """Results of 100 KB stay on their nodes, so half of them are lost with the first."""
    doomed, _ = site.add_nodes(2)
    driver = site.start(
        START
        + textwrap.dedent("""
        import decimal, itertools, mpmath
        tenure.send("mpmath.mp.dps")
        def look(number):
            time.sleep(0.002)
            found = [number, date(), os.environ["SCENARIO"], str(decimal.Decimal(1) / 3), mpmath.mp.dps]
            return json.dumps(found).ljust(100_000)
        task, handles, expected = tenure.remote(look), [], []
        for day, os.environ["SCENARIO"], digits in itertools.product((29, 30), ("up", "down"), (5, 9)):
            set_date(day)
            decimal.getcontext().prec = mpmath.mp.dps = digits
            handles += [task.remote(it) for it in range(50)]
            expected += map(look, range(50))
        tenure.wait(handles, num_returns=len(handles) // 2, fetch_local=False)
        report("half")
        pause()
        report(tenure.get(handles, timeout=80) == expected)
        """)
    )
    assert driver.read() == "half"
    doomed.kill()
    driver.go_on()
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize("library", ["random", "numpy.random"])
@pytest.mark.parametrize("task", ["draws.draw", "lambda: __import__('draws').draw()"], ids=["early", "late"])
def test_a_modules_seed_stands_for_a_task_that_has_not_touched_the_generator(seen, library, task):
    module = f"import {library} as it\nit.seed(42)\ndef draw(): return it.random()"
    tasks, drivers = seen(f"import draws\n[run({task}), draws.draw()]", "", draws=module)
    assert tasks == drivers


def test_a_set_ups_seed_outlasts_the_import_of_a_module_that_seeds(seen):
    module = "import random\nrandom.seed(42)\ndef draw(): return random.random()"
    program = "import draws, random\ntenure.setup(lambda: random.seed(1))\n[run(draws.draw), draws.draw()]"
    tasks, drivers = seen(program, "", draws=module)
    assert tasks == drivers


def test_a_method_that_the_script_gives_to_frames_raises_until_it_is_sent(seen):
    program = """
        import pandas as pd
        pd.DataFrame.sum = lambda frame: 7
        pd.options.display.precision = 2
        def total(): return pd.DataFrame().sum()
        [refusal(total), tenure.send("pandas.DataFrame.sum") or run(total)]
        """
    assert seen(program, DIGITS) == [["pandas.DataFrame.sum"], 7]


def test_a_value_that_a_modules_import_assigns_in_a_library_raises_in_a_task_that_lacks_the_module(seen):
    program = """
        import house
        found = [refusal(digits), run(lambda: house and digits()), run(int)]
        tenure.setup(__import__, "house")
        [*found, run(digits)]
        """
    assert seen(program, DIGITS, house="import mpmath\nmpmath.mp.dps = 50") == [["mpmath.mp.dps"], 50, 0, 50]


def test_an_exchange_rate_raises_until_a_set_up_adds_it(seen):
    assert seen("""
        def add(): ql.ExchangeRateManager.instance().add(ql.ExchangeRate(ql.EURCurrency(), ql.USDCurrency(), 1.25))
        def rate(): return ql.ExchangeRateManager.instance().lookup(ql.EURCurrency(), ql.USDCurrency(), ql.Date()).rate()
        add()
        refused = refusal(rate)
        ql.ExchangeRateManager.instance().clear(), tenure.setup(add)
        [refused, run(rate)]
        """) == [["QuantLib.exchange_rates"], 1.25]


def test_an_object_that_the_script_assigns_in_a_library_is_compared_by_its_contents(seen):
    program = """
        import calendar
        calendar.c = calendar.TextCalendar(6)
        def first_day(): return calendar.c.firstweekday
        [refusal(first_day), tenure.send("calendar.c") or run(first_day)]
        """
    assert seen(program, DIGITS) == [["calendar.c"], 6]


def test_a_sent_table_of_a_library_has_the_changes_that_the_source_does_not_show(seen):
    program = """
        import calendar
        tenure.send("calendar.mdays")
        calendar.mdays[1] = 1
        def shorten(days): days[2] = 2
        shorten(calendar.mdays)
        run(lambda: calendar.mdays[1:3])
        """
    assert seen(program, DIGITS) == [1, 2]


DATED_REPORT = "import QuantLib as ql\nTITLE = ql.Settings.instance().evaluationDate.ISO()"


@pytest.mark.parametrize(
    ("module", "outcome"), [("TITLE = 'risk'", "0"), (DATED_REPORT, "report")], ids=["plain", "dated"]
)
def test_a_tasks_late_import_does_not_notify_its_quantlib_curves(script, tmp_path, module, outcome):
    pytest.importorskip("QuantLib")
    (tmp_path / "report.py").write_text(module)
    program = script("""
        import QuantLib as ql, tenure
        ql.Settings.instance().evaluationDate = ql.Date(2, 1, 2024)
        import report
        ql.Settings.instance().evaluationDate = ql.Date(3, 6, 2024)
        def count_notices():
            curve, notices = ql.FlatForward(0, ql.NullCalendar(), 0.05, ql.Actual360()), []
            observer = ql.Observer(lambda: notices.append(1))
            observer.registerWith(curve)
            __import__("rep" + "ort".lower())
            return len(notices)
        def import_first():
            __import__("rep" + "ort".lower())
            return count_notices()
        try:
            print(tenure.get(tenure.remote(max_calls=1)(count_notices).remote()))
        except tenure.exceptions.StateError as error:
            print(*error.variables)
        print(tenure.get(tenure.remote(import_first).remote()))
        """)
    assert program.succeed().split() == [outcome, "0"]


REMEDIES = {
    **{
        f"test_a_modules_seed_stands_for_a_task_that_has_not_touched_the_generator[{task}-{library}]": send(
            library
        )
        for task in ("early", "late")
        for library in ("random", "numpy.random")
    },
    "test_a_set_ups_seed_outlasts_the_import_of_a_module_that_seeds": send("random"),
}
