"""Programs that the fixes of R44, R47, R65 and R68 broke, or did not reach."""

import json

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit

pytestmark = REPRODUCTION

LONGER_THAN_A_CACHE_S = 11
"""An unused cache with handles lasts for 5 to 10 s, and an idle worker with its group's handles for 10 s."""


def cases(name):
    return pytest.mark.parametrize("is_triggered", [True, False], ids=[name, "control"])


@cases("handle")
def test_a_call_is_submitted_though_its_argument_is_slow_to_pickle(site, is_triggered):
    """The caller's changes expired meanwhile, so it started again, for ever."""
    site.write("home/job/market.py", "CURVE = None")
    site.add_nodes()
    driver = site.start(f"""
        import market

        class Book:
            def __getstate__(self):
                time.sleep(self.delays.pop() if self.delays else 0)
                return {{}}

        market.CURVE = tenure.put(1) if {is_triggered} else 1
        price, book = tenure.remote(lambda book: market.CURVE is not None), Book()
        book.delays = []
        tenure.get(price.remote(book))
        book.delays = [{LONGER_THAN_A_CACHE_S}] * 2
        report([tenure.get(price.remote(book)), len(book.delays)])
    """)
    assert driver.read() == [True, 1]


@pytest.mark.parametrize("work", ["callback", "subprocess"])
@cases("handle")
def test_a_worker_stays_for_what_a_task_has_left_running(site, is_triggered, work):
    site.write("home/job/market.py", "CURVE = None")
    site.add_nodes(cpus=4)
    gate, sign = site.root / "gate", site.root / "sign"
    driver = site.start(f"""
        import pathlib, subprocess
        import market

        WAIT = "until [ -e {gate} ]; do sleep 0.1; done"

        @tenure.remote
        def leave(handles):
            assert market.CURVE is not None
            if {work == "callback"}:
                handles[0].future().add_done_callback(lambda _: pathlib.Path("{sign}").touch())
            else:
                subprocess.Popen(WAIT + "; touch {sign}", shell=True)

        market.CURVE = tenure.put(1) if {is_triggered} else 1
        slow = tenure.remote(lambda: os.system(WAIT)).remote()
        tenure.get(leave.remote([slow]))
        time.sleep({LONGER_THAN_A_CACHE_S} + 2)
        report("idle")
        pause()
    """)
    driver.read()
    gate.touch()
    assert site.watch(sign.exists, 15)


def test_a_chain_keeps_its_count_after_a_pause_beside_a_reducer_that_needs_its_own_thread(site):
    site.add_nodes()
    driver = site.start(f"""
        import sqlite3

        class Curve:
            def __init__(self):
                self.database = sqlite3.connect(":memory:")

            def __reduce__(self):
                return int, self.database.execute("select 1").fetchone()

        CURVE, RATES = Curve(), tenure.put(1)

        class Trade:
            count = 0

            def __init__(self):
                self.number = Trade.count = Trade.count + 1

        step = tenure.remote(lambda last: CURVE and RATES and Trade())
        first = step.remote(None)
        tenure.get(first)
        time.sleep({LONGER_THAN_A_CACHE_S} + 2)
        report(tenure.get(step.remote(first)).number)
    """)
    assert driver.read() == 2


@cases("handle")
def test_a_chain_keeps_its_count_in_a_class_after_a_pause(site, is_triggered):
    """The function is pickled again, and so seems newer than its own earlier result."""
    site.add_nodes()
    driver = site.start(f"""
        CURVE = tenure.put(1) if {is_triggered} else 1

        class Trade:
            count = 0

            def __init__(self):
                self.number = Trade.count = Trade.count + 1

        step = tenure.remote(lambda last: CURVE and Trade())
        first = step.remote(None)
        tenure.get(first)
        time.sleep({LONGER_THAN_A_CACHE_S} + 2)
        report(tenure.get(step.remote(first)).number)
    """)
    assert driver.read() == 2


@cases("returns_a_put")
def test_an_old_groups_value_is_freed_though_its_worker_owns_a_small_one(site, is_triggered):
    site.write("home/job/market.py", "CURVE = None")
    site.add_nodes()
    driver = site.start(f"""
        import market

        @tenure.remote
        def summarise():
            size = len(tenure.get(market.CURVE))
            return [tenure.put(size) if {is_triggered} else size]

        market.CURVE = tenure.put(bytes(4 << 20))
        summary = tenure.get(summarise.remote())
        market.CURVE = None
        report("dropped")
        pause()
    """)

    def is_stored():
        nodes = json.loads(site.tenure("status", "--json").stdout)["nodes"]
        return sum(node["store_bytes"] for node in nodes if node["alive"]) >= 4 << 20

    driver.read()
    site.watch(is_stored, 10)  # The first reports may be from before it was stored.
    assert site.watch(lambda: not is_stored(), 30 + 8)


@cases("beside_a_task")
def test_a_finalizer_commits_what_a_task_has_written(site, is_triggered):
    """SQLite refuses the collector's thread."""
    site.add_nodes(cpus=1)
    driver = site.start(f"""
        import pathlib, sqlite3

        DATABASE, SIGN = "{site.root}/rows.db", pathlib.Path("{site.root}/finalized")

        class Writer:
            def __init__(self, handles):
                self.connection, self.handles, self.cycle = sqlite3.connect(DATABASE), handles, self
                self.connection.execute("create table rows(x)")
                self.connection.execute("insert into rows values (1)")

            def __del__(self):
                try:
                    self.connection.commit()
                finally:
                    SIGN.touch()

        def await_finalizer(seconds):
            for _ in range(seconds * 10):
                time.sleep(0 if SIGN.exists() else 0.1)

        write = tenure.remote(lambda handles: bool(Writer(handles)))
        tenure.get([write.remote([tenure.put(1)]), tenure.remote(time.sleep).remote({13 * is_triggered})])
        await_finalizer(30)
        report(sqlite3.connect(DATABASE).execute("select count(*) from rows").fetchone()[0])
    """)
    assert driver.read() == 1


@cases("mentions_the_class")
def test_a_task_has_the_coefficient_that_its_input_has_fitted(site, is_triggered):
    site.add_nodes()
    driver = site.start(f"""
        class Model:
            coefficient = None

        @tenure.remote
        def fit():
            Model.coefficient = 5
            return Model()

        @tenure.remote
        def price(model):
            assert isinstance(model, {"Model" if is_triggered else "object"})
            return model.coefficient

        report([tenure.get(price.remote(Model())), tenure.get(price.remote(fit.remote()))])
    """)
    assert driver.read() == [None, 5]


@cases("changed")
def test_a_value_inside_a_list_keeps_the_curve_that_its_method_bumps(site, is_triggered):
    site.add_nodes()
    driver = site.start(f"""
        CURVE = [1]

        class Trade:
            def __init__(self):
                self.curve = CURVE

            def delta(self):
                base = self.curve[0]
                CURVE[0] += 1
                return 100 * (self.curve[0] - base)

        trades = [tenure.put(Trade())]
        CURVE += [2] * {is_triggered}
        report(run(lambda trades: tenure.get(trades[0]).delta(), trades))
    """)
    assert driver.read() == 100


@pytest.mark.parametrize(
    "form", ["ParamSpec", "TypeVarTuple", "TypeVar"], ids=["ParamSpec", "TypeVarTuple", "control"]
)
def test_a_task_returns_an_instance_of_a_class_that_has_a_typing_form(site, form):
    """A `type` alias takes the same way, from Python 3.12 on."""
    site.add_nodes()
    driver = site.start(f"""
        import typing

        T = typing.{form}("T")

        class Job(typing.Generic[{"*T" if form == "TypeVarTuple" else "T"}]):
            pass

        report(outcome(lambda: type(run(lambda: Job())) is Job))
    """)
    assert driver.read() is True


IN_THE_OBJECT = edit("self.number = Trade.count = Trade.count + 1", "self.number = 1", "__main__.Trade.count")
IN_THE_OBJECT += edit(
    "and Trade())", "and (last and setattr(last, 'number', last.number + 1) or last or Trade()))"
)

REMEDIES = {
    "test_a_chain_keeps_its_count_after_a_pause_beside_a_reducer_that_needs_its_own_thread": IN_THE_OBJECT,
    "test_a_chain_keeps_its_count_in_a_class_after_a_pause": IN_THE_OBJECT,
    "test_a_task_has_the_coefficient_that_its_input_has_fitted": edit(
        "Model.coefficient = 5",
        "(model := Model()).coefficient = 5; return model",
        "__main__.Model.coefficient",
    ),
    "test_a_value_inside_a_list_keeps_the_curve_that_its_method_bumps[changed]": edit(
        "trades[0]).delta(), trades", "trades[0]).delta(), [tenure.put(Trade())]", names="__main__.CURVE"
    ),
}
