"""Ordinary programs that a new user has written, each compared with a fork of its caller."""

import textwrap

import pytest

CONSTANTS = {
    "a parser of arguments": ("import argparse\nPARSER = argparse.ArgumentParser()", "PARSER.prog"),
    "the script's name": ("import sys\nNAME = os.path.basename(sys.argv[0])", "NAME"),
    "an adapter of pydantic": (
        "import pydantic\nclass Leg(pydantic.BaseModel): size: int\nLEGS = pydantic.TypeAdapter(list[Leg])",
        "LEGS.validate_python([{'size': number}])[0].size",
    ),
    "a currency of QuantLib": ("import QuantLib\nEURO = QuantLib.EURCurrency()", "EURO.code()"),
}


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", CONSTANTS)
def test_a_modules_constant_needs_no_declaration(count_workers, case):
    variables, read = CONSTANTS[case]
    assert count_workers(f"{variables}\ndef work(number): return {read}") == 1


KEYED = """
    CURVES = {}
    def curve(name, bump=0.0):
        key = f"{name}:{bump}"
        if key not in CURVES:
            CURVES[key] = [name + bump]
        return CURVES[key]
    def work(number): return curve(number % 2)
    """
SOUND = {
    "a memo with a computed key that the driver has used": (KEYED, "work(0)"),
    "a list that only the driver uses": (
        "RESULTS = []\ndef work(number): return number",
        "RESULTS.append(1)",
    ),
    "a model of pydantic that the driver has completed": (
        """
        import pydantic
        class Trade(pydantic.BaseModel): legs: list["Leg"]
        class Leg(pydantic.BaseModel): size: int
        def work(number): return Trade(legs=[{"size": number}]).legs[0].size
        """,
        "work(0)",
    ),
    "a timed import": (
        """
        import time
        _began = time.perf_counter()
        LOAD_S = time.perf_counter() - _began
        def work(number): return number
        """,
        "",
    ),
    "an unseeded generator in an object": (
        """
        import types, numpy
        ENGINE = types.SimpleNamespace(rng=numpy.random.default_rng())
        def work(number): return ENGINE.rng.random() < 1
        """,
        "",
    ),
}


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", SOUND)
def test_a_sound_program_runs_unchanged(count_workers, case):
    count_workers(*SOUND[case])


STALE = {
    "a variable that a query names": """
        import functools, pandas
        LIMIT, FRAME = 0, pandas.DataFrame({"size": range(9)})
        @functools.cache
        def count(): return len(FRAME.query("size > @LIMIT"))
        def work(number):
            global LIMIT
            LIMIT = 0 if number else 5
            return count()
        """,
    "a setting that is made behind a local variable": """
        import decimal
        CONFIG, __tenure_local__ = None, ["CONFIG"]
        def configure():
            decimal.getcontext().prec = 5
            return {}
        def work(number):
            global CONFIG
            if CONFIG is None:
                CONFIG = configure()
            return str(decimal.Decimal(number) / 7)
        """,
    "a handler of a log": """
        import logging
        def work(number):
            logging.getLogger("risk").addHandler(logging.NullHandler())
            return len(logging.getLogger("risk").handlers)
        """,
}


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", STALE)
def test_a_task_is_not_misled_by_an_earlier_ones_change(count_workers, case):
    count_workers(STALE[case])


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
def test_a_set_gives_up_the_member_that_it_would_in_the_caller(count_workers):
    source = "FREE = set(range(8))\ndef work(number): return FREE.add(slot := FREE.pop()) or slot"
    count_workers(source, "work(0), work(0)")


COSTLY = {
    "a memo of curves beside QuantLib's date": """
        import QuantLib as ql
        CURVES = {}
        def curve(rate):
            if rate not in CURVES:
                CURVES[rate] = ql.FlatForward(ql.Date(8, 1, 2020), rate, ql.Actual360())
            return CURVES[rate]
        def work(number):
            ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2020)
            return curve(0.03).discount(1.0 + number)
        """,
    "a queue of events": """
        import queue
        EVENTS = queue.Queue()
        def work(number):
            EVENTS.put(number)
            return EVENTS.get()
        """,
}


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", COSTLY)
def test_an_everyday_change_costs_no_worker(count_workers, case):
    assert count_workers(COSTLY[case]) == 1


def test_a_call_does_not_read_the_whole_of_a_cache_that_the_driver_is_filling(script, tmp_path):
    (tmp_path / "rates.py").write_text(
        "import functools\n@functools.cache\ndef fx(day): return [day]\ndef price(day): return day"
    )
    source = """
        import sys, tenure, rates
        tenure.init(num_cpus=1)
        task = tenure.remote(rates.price)
        def count_calls(days):
            for day in range(days): rates.fx(day)
            tenure.get(task.remote(0))
            rates.fx(days)
            calls = []
            sys.setprofile(lambda *_: calls.append(1))
            handle = task.remote(0)
            sys.setprofile(None)
            return len(calls)
        few, many = count_calls(10), count_calls(2000)
        assert many < 3 * few, (few, many)
        """
    script(textwrap.dedent(source)).succeed()


OPEN_CASES = {
    "test_a_set_gives_up_the_member_that_it_would_in_the_caller[module]": "caller-71",
    "test_a_sound_program_runs_unchanged[a memo with a computed key that the driver has used-module]": "desk-53",
    "test_a_sound_program_runs_unchanged[a list that only the driver uses-module]": "desk-54",
    "test_a_sound_program_runs_unchanged[a timed import-module]": "desk-54",
    "test_a_sound_program_runs_unchanged[a model of pydantic that the driver has completed-module]": "desk-55",
    "test_a_sound_program_runs_unchanged[an unseeded generator in an object-module]": "desk-56",
    "test_a_call_does_not_read_the_whole_of_a_cache_that_the_driver_is_filling": "desk-59",
}
EXPECTED_ERRORS = {"test_a_sound_program_runs_unchanged": "own import does not give"}
