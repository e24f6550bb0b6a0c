"""What a call leaves in its worker reaches no later call, whichever interface either comes through."""

import pytest

MODEL = """
import decimal, os, random, sys
import numpy as np

RATE, TABLE, CURVE, _memo = 1, {"usd": [1]}, np.ones(1000), {}
__tenure_local__ = ["_memo"]

class Desk:
    limit = 1

def run(statement):
    exec(statement, globals(), {})
    late = sys.modules.get("late")
    settings = decimal.getcontext().prec, np.geterr()["over"], os.environ.get("SCENARIO"), len(sys.argv)
    return (RATE, repr(TABLE), CURVE.sum(), Desk.limit, late.RATE if late else 1, *settings), os.getpid()
"""

CHANGES = [
    "global RATE; RATE = 2",
    "TABLE['usd'][0] = 2",
    "TABLE['eur'] = 2",
    "CURVE[500] = 2",
    "Desk.limit = 2",
    "import late; late.RATE = 2",
    "TABLE.clear(); import late",
    "decimal.getcontext().prec = 4",
    "np.seterr(over='ignore')",
    "os.environ['SCENARIO'] = 'up'",
    "sys.argv.append('--up')",
    "TABLE.clear(); raise KeyError",
]

INTERFACES = {
    "task": "tenure.get(task.remote(it))",
    "batch": "tenure.get(task.map([it]))[0]",
    "executor": "pool.submit(model.run, it).result()",
}


@pytest.mark.by_version
@pytest.mark.parametrize("interface", INTERFACES)
def test_no_change_reaches_a_later_call_and_only_a_change_costs_a_worker(script, tmp_path, interface):
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "late.py").write_text("RATE = 1")
    script(f"""
        import contextlib, tenure, model
        tenure.init(num_cpus=1)
        task, pool = tenure.remote(model.run), tenure.Executor(2)
        call = lambda it: {INTERFACES[interface]}
        first = call("")
        for harmless in "_memo[1] = 2", "TABLE['eur'] = 2; del TABLE['eur']", "random.seed(1)", "import late":
            call(harmless)
            assert call("") == first, harmless
        for change in {CHANGES}:
            for _ in range(3):  # The quick form of the check begins after a few calls.
                call("")
            with contextlib.suppress(KeyError):
                assert call(change)[0] != first[0], change
            assert call("")[0] == first[0], change
        """).succeed()


def test_calls_may_build_on_a_variable_that_their_initializer_has_set(script, tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    script("""
        import tenure, model
        tenure.init(num_cpus=1)
        with tenure.Executor(2, initializer=model.run, initargs=["TABLE.clear()"]) as pool:
            assert len({pool.submit(model.run, f"TABLE[{it}] = 1").result()[1] for it in range(3)}) == 1
        """).succeed()


def test_a_per_worker_object_is_as_it_was_built_and_its_builders_changes_are_only_for_its_tasks(
    script, tmp_path
):
    (tmp_path / "model.py").write_text(MODEL)
    script("""
        import os, tenure, model
        tenure.init(num_cpus=1)

        def build(rate):
            model.TABLE.setdefault("rate", rate)
            return {"rates": [rate], "build": os.urandom(8)}

        @tenure.remote
        def price(market, bump):
            market["rates"][0] += bump
            return market["rates"][0], model.TABLE["rate"], market["build"]

        base, up = tenure.per_worker(build, 1), tenure.per_worker(build, 2)
        assert len({tenure.get(price.remote(base, 0)) for _ in range(3)}) == 1
        assert [tenure.get(price.remote(base, it))[:2] for it in (10, 10, 0)] == [(11, 1), (11, 1), (1, 1)]
        assert tenure.get(price.remote(up, 0))[:2] == (2, 2)
        assert tenure.get(tenure.remote(lambda: model.TABLE).remote()) == model.TABLE
        """).succeed()


def test_a_caught_timeout_leaves_no_half_filled_global_of_the_script(script):
    script("""
        import contextlib, tenure
        tenure.init(num_cpus=1)
        TABLE = []

        @tenure.remote
        def total(handles, timeout):
            with contextlib.suppress(tenure.exceptions.GetTimeoutError):
                if not TABLE:
                    TABLE.append(1)
                    TABLE.extend(tenure.get(handles, timeout=timeout))
                return sum(TABLE)

        never = tenure.remote(resources={"absent": 1})(lambda: 1).remote()
        assert tenure.get(total.remote([never], 0.01)) is None
        assert tenure.get(total.remote([tenure.put(1)], None)) == 2
        """).succeed()


def test_the_driver_names_a_variable_that_keeps_costing_workers(script, tmp_path):
    (tmp_path / "rates.py").write_text(
        "import calendar\n_memo = []\n"
        "def rate(day):\n    if day not in _memo: _memo.append(day)\n    return calendar.firstweekday() + 1"
    )
    program = script("""
        import tenure, rates
        tenure.init(num_cpus=2)
        rate = tenure.remote(max_retries=0)(rates.rate)
        assert sum(tenure.get([rate.remote(it) for it in range(40)])) == 40
        """)
    program.succeed()
    assert program.stderr.count('tenure.local("rates._memo")') == 1


FILTERS = """
import os, warnings, tenure
tenure.init(num_cpus=1)
warnings.simplefilter("error", RuntimeWarning)

@tenure.remote
def run(statement):
    exec(statement, {"warnings": warnings})
    try:
        warnings.warn("overflow", RuntimeWarning)
    except RuntimeWarning:
        return os.getpid()

call = lambda it: tenure.get(run.remote(it))
first = call("")
for harmless in "import scipy.special", "with warnings.catch_warnings(action='ignore'): pass":
    assert call(harmless) == call("") == first, harmless
for change in "warnings.simplefilter('ignore')", "warnings.resetwarnings()":
    assert all(call("") for _ in range(5))  # The quick form of the check begins after a few calls.
    assert not call(change) and call(""), change
"""


@pytest.mark.by_version
def test_a_tasks_filter_does_not_disarm_the_callers_for_later_tasks(script):
    script(FILTERS).succeed()


def test_a_tasks_umask_reaches_no_later_task(script):
    script("""
        import os, tenure
        tenure.init(num_cpus=1)

        @tenure.remote
        def run(mask, is_undone=False):
            found = os.umask(0o777)
            os.umask(found if is_undone else mask)
            return found, os.getpid()

        first = tenure.get(run.remote(0, True))
        assert {tenure.get(run.remote(0, True)) for _ in range(5)} == {first}
        assert [tenure.get(run.remote(0o707))[0] for _ in range(3)] == [first[0]] * 3
        tenure.local("os.umask")
        assert len({tenure.get(run.remote(0o707))[1] for _ in range(3)}) == 1
        """).succeed()


OPEN = pytest.mark.xfail(strict=True, reason="quants-14")
USED = """
import collections, datetime, decimal, os, numpy as np, pandas as pd
from dateutil import rrule
from pandas.tseries import holiday

VALUES = {values}

def use(statement):
    exec(statement, dict(VALUES))
    return os.getpid()
"""
LIBRARIES = """dict(
    payoff=np.vectorize(abs, otypes=[float]),
    money=decimal.Context(prec=9),
    calendar=holiday.USFederalHolidayCalendar(),
    desks=pd.DataFrame(dict(desk=[1, 2], size=[3, 4])).groupby("desk"),
)"""
USES = "payoff([1]), money.divide(1, 3), calendar.holidays('2020', '2021'), desks.sum()"


@pytest.mark.parametrize(
    ("values", "use", "change"),
    [
        pytest.param(LIBRARIES, USES, "money.prec = 3", id="libraries"),
        pytest.param(
            "dict(days=rrule.rrule(rrule.DAILY, datetime.datetime(2020, 6, 1), count=3))",
            "list(days)",
            "days._count = 2",
            id="rule",
            marks=OPEN,
        ),
        pytest.param(
            "dict(fx=collections.defaultdict(int))", "fx[1]", "import os; os.umask(0)", id="defaults"
        ),
    ],
)
def test_a_task_that_only_uses_an_object_costs_no_worker(script, tmp_path, values, use, change):
    (tmp_path / "model.py").write_text(USED.format(values=values))
    script(f"""
        import tenure, model
        tenure.init(num_cpus=1)
        task = tenure.remote(model.use)
        pids = [tenure.get(task.remote(it)) for it in {[use, use, change, ""]}]
        assert pids[0] == pids[1] == pids[2] != pids[3], pids
        """).succeed()


def test_an_initializer_may_set_a_variable_to_an_equal_value(script, tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    script("""
        import tenure, model
        tenure.init(num_cpus=1)
        with tenure.Executor(2, initializer=model.run, initargs=["global TABLE; TABLE = {**TABLE}"]) as pool:
            assert len({pool.submit(model.run, f"TABLE[{it}] = 1").result()[1] for it in range(3)}) == 1
        """).succeed()


@pytest.mark.parametrize(
    "bumped",
    [
        "model.RATE",
        "model.TABLE['usd'][0]",
        "built[at][0]",
        "model.CURVE",
    ],
)
def test_an_undone_bump_costs_no_digest_of_all_the_objects(script, tmp_path, bumped):
    (tmp_path / "model.py").write_text(MODEL + "RATE = TABLE['usd'][0] = 1.0; CURVE = np.ones(1)")
    script(f"""
        import sys, tenure, model
        tenure.init(num_cpus=1)

        @tenure.remote
        def price(at, built, undone=1):
            from tenure._inspection.digests.objects import Objects
            if not hasattr(sys, "passes"):  # Each pass ends with `keep`.
                sys.passes, keep = [], Objects.keep
                Objects.keep = lambda *args: (sys.passes.append(0), keep(*args))
            found = {bumped}
            {bumped} = {bumped} + 1000
            {bumped} = {bumped} - 1000 * undone
            return found, len(sys.passes)

        built = tenure.per_worker(lambda: [[1.0] for _ in range(20)])
        counts = [tenure.get(price.remote(at, built))[1] for at in range(20)]
        assert counts[3] == counts[-1], counts
        assert [tenure.get(price.remote(0, built, 0))[0] for _ in range(2)] == [1, 1]
        """).succeed()
