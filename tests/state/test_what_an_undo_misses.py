"""An undo must neither repeat a set-up, nor miss a change that no digest shows."""

import textwrap

import pytest

SHIFT = """
import calendar, functools
def shift(): calendar.setfirstweekday((calendar.firstweekday() + 1) % 7)
def work(number): return prepare(number) and None, calendar.firstweekday()
"""
SET_UPS = {
    "control": """
        READY = False
        def prepare(number):
            global READY
            if not READY:
                READY = shift() or True
        """,
    "a cached function beside a log": """
        LOG = []
        load = functools.cache(lambda name: shift() or [name])
        def prepare(number): return LOG.append(number) or load("EUR")
        """,
    "a memo beside a log": """
        LOG, CURVES = [], {}
        def build(name): return shift() or [name]
        def load(name):
            if name not in CURVES:
                CURVES[name] = build(name)
            return CURVES[name]
        def prepare(number): return LOG.append(number) or load("EUR")
        """,
    "a count of calls": """
        CALLS = 0
        def prepare(number):
            global CALLS
            CALLS += 1
            if CALLS == 1:
                shift()
        """,
    "a list of pending steps": """
        PENDING = [shift]
        def prepare(number):
            for step in PENDING:
                step()
            PENDING.clear()
        """,
    "a step that the caller gives": """
        DONE = set()
        def once(name, step):
            if name not in DONE:
                DONE.add(name), step()
        def prepare(number): once("shift", shift)
        """,
    "an amount that is still due": """
        APPLIED = 0
        def prepare(number):
            global APPLIED
            calendar.setfirstweekday(calendar.firstweekday() + 1 - APPLIED)
            APPLIED = 1
        """,
    "a cached function whose entry is dropped": """
        RATE = 0
        load = functools.cache(lambda name: shift() or [RATE])
        def prepare(number):
            global RATE
            RATE = 1
            load("EUR")
        """,
    "a function that replaces itself": """
        def prepare(number):
            global prepare
            prepare = shift() or abs
        """,
}


@pytest.mark.parametrize("case", SET_UPS)
def test_a_set_up_that_runs_once_is_not_repeated_after_an_undo(count_workers, case):
    count_workers(SHIFT + textwrap.dedent(SET_UPS[case]))


@pytest.mark.parametrize(
    ("step", "read"),
    [("ROWS.append(1)", "len(ROWS)"), ("math.tau += 1", "math.tau")],
    ids=["a local variable", "a patch of a library"],
)
def test_a_flag_is_not_undone_if_what_it_guards_lasts(count_workers, step, read):
    source = f"""
        import math
        READY, ROWS = False, []
        def work(number):
            global READY
            if not READY:
                {step}
                READY = True
            return {read}
        """
    count_workers(source, "tenure.local('HOME.ROWS')" * ("ROWS" in step))


CHANGES = {
    "control": ("TABLE = {}", "len(TABLE)", "TABLE[number] = 1"),
    "a registration": (
        "import functools\n@functools.singledispatch\ndef price(trade): return 0",
        "price(1)",
        "price.register(int, abs), price(1)",
    ),
    "an array's flag": (
        "import numpy\nCURVE = numpy.ones(3)",
        "CURVE.flags.writeable",
        "CURVE.setflags(write=False)",
    ),
    "a virtual subclass": (
        "import abc\nclass Trade(abc.ABC): pass",
        "issubclass(int, Trade)",
        "Trade.register(int)",
    ),
    "a subclass": ("class Trade: pass", "len(Trade.__subclasses__())", "type('Swap', (Trade,), {})"),
}


@pytest.mark.parametrize("case", CHANGES)
def test_a_change_that_no_digest_shows_ends_with_its_task(count_workers, case):
    variables, read, change = CHANGES[case]
    count_workers(f"{variables}\ndef work(number):\n found = {read}\n {change}\n return found")


PASSED_ON = {
    "as an argument": ("False", "shift_unless(READY)"),
    "as a count": ("0", "shift_unless(is_done=READY > 0)"),
    "through two arguments": ("False", "pass_on(number, READY)"),
    "through two results": ("None", "shift_unless_ready()"),
    "as a text": ("''", "shift_unless(READY)"),
}


@pytest.mark.by_version
@pytest.mark.parametrize("case", PASSED_ON)
def test_a_set_up_is_not_repeated_if_its_guard_is_only_passed_on(count_workers, case):
    source = """
        READY = {}
        def mark():
            global READY
            READY = 1
        def shift_unless(is_done): return is_done or shift()
        def pass_on(number, flag): return shift_unless(flag)
        def state(): return READY
        def is_ready(): return state()
        def shift_unless_ready(): return is_ready() or shift()
        def work(number): return {}, mark(), calendar.firstweekday()
        """
    count_workers(SHIFT + textwrap.dedent(source).format(*PASSED_ON[case]))


@pytest.mark.parametrize("first", [2000, pytest.param(None, marks=pytest.mark.xfail(reason="state-84"))])
def test_a_number_that_a_task_sets_and_passes_to_a_library_costs_no_worker(count_workers, first):
    source = f"""
        import calendar
        YEAR = {first}
        def set_year(year):
            global YEAR
            YEAR = year
        def days_in(year): return 366 if calendar.isleap(year) else 365
        def work(number): return set_year(2001 + number), days_in(YEAR)
        """
    assert count_workers(source) == 1


@pytest.mark.xfail(strict=True, reason="known-25")
def test_a_tasks_setting_inside_a_library_ends_with_it(count_workers):
    count_workers(SHIFT + "def prepare(number): shift()")


OPEN_CASES = {
    f"test_a_set_up_is_not_repeated_if_its_guard_is_only_passed_on[{it}-as a text]": "draws-2"
    for it in ("module", "script")
}
