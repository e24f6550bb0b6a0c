"""One task's evaluation date and fixings do not reach another."""

import textwrap

import pytest

# QuantLib's global state in a worker

PRICING = """
import functools, time
import QuantLib as ql

def timed(function):
    @functools.wraps(function)
    def wrapper(*args):
        return function(*args)
    return wrapper

def tomorrow(trade):
    ql.Settings.instance().evaluationDate = ql.Date(11, 1, 2027)
    time.sleep(0.02)

def today(trade):
    return ql.Settings.instance().evaluationDate.ISO()

@timed
def timed_tomorrow(trade):
    return tomorrow(trade)

@timed
def timed_today(trade):
    return today(trade)
"""

TASKS = """
first, second = tenure.remote(pricing.{0}tomorrow), tenure.remote(pricing.{0}today)
tenure.get([first.remote(it) for it in range(10)])
dates = tenure.get([second.remote(it) for it in range(10)])
"""
CALLS = {
    "decorated": TASKS.format("timed_"),
    "joblib": """
        import joblib
        calls = [joblib.delayed(it)(0) for it in [pricing.tomorrow] * 10 + [pricing.today] * 10]
        dates = joblib.Parallel(2, "tenure")(calls)[10:]
        """,
    "dask": """
        import dask, tenure.dask
        first = [dask.delayed(pricing.tomorrow)(it) for it in range(10)]
        dates = dask.compute(dask.delayed(pricing.today)(first), scheduler=tenure.dask.get)
        """,
    "control": TASKS.format(""),
}


@pytest.mark.parametrize("case", CALLS)
def test_a_function_does_not_price_at_the_date_that_another_has_left(script, tmp_path, case):
    (tmp_path / "pricing.py").write_text(PRICING)
    start = """
        import tenure, pricing, QuantLib as ql
        tenure.init(num_cpus=2)
        ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2027)
        """
    program = script(textwrap.dedent(start) + textwrap.dedent(CALLS[case]) + "print(*set(dates))")
    assert program.succeed().strip() == "2027-01-08"


@pytest.mark.parametrize("tenor", [6, 3], ids=["same_index", "control"])
def test_a_per_worker_market_keeps_its_fixing_after_another_is_built(script, tenor):
    program = script(f"""
        import tenure, QuantLib as ql
        tenure.init(num_cpus=1)
        ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2027)

        def build(months, rate):
            index = ql.Euribor(ql.Period(months, ql.Months))
            index.addFixing(ql.Date(7, 1, 2027), rate, True)
            return index

        @tenure.remote
        def price(index):
            return index.fixing(ql.Date(7, 1, 2027))

        base, stressed = tenure.per_worker(build, 6, 0.01), tenure.per_worker(build, {tenor}, 0.05)
        try:
            print([tenure.get(price.remote(it)) for it in (base, stressed, base)])
        except tenure.exceptions.StateError:
            print("refused")
        """)
    assert program.succeed().strip() in ("[0.01, 0.05, 0.01]", "refused")
