"""Tasks that differ from forks of their caller, since an undo has missed a change or repeated a set-up."""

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
    "a function that replaces itself": """
        def prepare(number):
            global prepare
            prepare = shift() or abs
        """,
}


@pytest.mark.parametrize("case", SET_UPS)
def test_a_set_up_that_runs_once_is_not_repeated_after_an_undo(count_workers, case):
    count_workers(SHIFT + textwrap.dedent(SET_UPS[case]))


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
    "a subclass": ("class Trade: pass", "len(Trade.__subclasses__())", "type('Swap', (Trade,), {})"),
}


@pytest.mark.parametrize("case", CHANGES)
def test_a_change_that_no_digest_shows_ends_with_its_task(count_workers, case):
    variables, read, change = CHANGES[case]
    count_workers(f"{variables}\ndef work(number):\n found = {read}\n {change}\n return found")


REPEATED = "test_a_set_up_that_runs_once_is_not_repeated_after_an_undo"
UNSEEN = "test_a_change_that_no_digest_shows_ends_with_its_task"
OPEN_CASES = {
    f"{test}[{place}-{case}]": bug
    for test, cases, bug in [(REPEATED, SET_UPS, "draws-2"), (UNSEEN, CHANGES, "draws-3")]
    for case in cases.keys() - {"control", "a registration"}
    for place in ("module", "script")
}
