"""A saved name is used only if what it stems from is as it was, and is otherwise computed again."""

import pytest

from support.scenes.nights import kill_once_saved

NAMES = [
    'by_value = tenure.checkpoint("by value", square.remote, tenure.get(first))',
    'by_handle = tenure.checkpoint("by handle", square.remote, first)',
]


@pytest.mark.parametrize("names", [NAMES, NAMES[::-1]], ids=["value_first", "handle_first"])
def test_an_input_that_cannot_be_read_is_named_at_once_and_costs_only_what_stems_from_it(night, trace, names):
    night.write(f"""
        import sqlite3
        db = sqlite3.connect(":memory:")
        db.execute(f"create table t as select {{env('N')}} as n")
        init()
        first = tenure.checkpoint("first", lambda: tenure.put(db.execute("select n from t").fetchone()[0]))
        {"; ".join(names)}
        by_task = tenure.checkpoint("by task", square.remote, tenure.remote(abs).remote(by_handle))
        print(tenure.get([by_handle, by_value, by_task, tenure.checkpoint("apart", square.remote, 5)]))
    """)
    first = night.start(N="2")
    assert first.succeed() == "[4, 4, 16, 25]\n"
    assert "__main__.db has an object of the class Connection, which cannot be compared" in first.stderr
    assert (night.succeed(N="3"), trace.count("square")) == ("[9, 9, 81, 25]", 7)
    assert (night.succeed(N="3", DESPITE="__main__.db"), trace.count("square")) == ("[9, 9, 81, 25]", 7)


@pytest.mark.parametrize("value", ["lambda: 3", "1 / 0"], ids=["function", "error"])
def test_a_name_is_kept_if_an_unsaved_one_comes_out_the_same(night, trace, value):
    night.write(f"""
        init()
        odd = tenure.checkpoint("odd", tenure.remote(lambda: {value}).remote)
        tenure.wait([odd])
        print(tenure.get(tenure.checkpoint("later", lambda _: square.remote(3), odd)))
    """)
    assert ([night.succeed() for _ in range(3)], trace.count("square")) == (["9"] * 3, 1)


def test_a_name_does_not_outlive_its_source_across_a_launch_that_never_reached_it(night):
    night.write("""
        quote = tenure.remote(lambda: int(os.environ["QUOTE"]))
        def or_zero(handles):
            try:
                return tenure.put(tenure.get(handles[0]))
            except ValueError:
                return tenure.put(0)
        init()
        tenure.wait(quotes := [tenure.checkpoint("quote", quote.remote)])
        if not env("STOP"):
            print(tenure.get(tenure.checkpoint("total", or_zero, quotes)))
    """)
    assert [night.succeed(QUOTE="none"), night.succeed(QUOTE="7", STOP="1"), night.succeed()] == [
        "0",
        "",
        "7",
    ]


def test_a_digest_that_is_ready_only_after_its_name_was_saved_still_counts(night, trace):
    night.write("""
        init()
        slow = tenure.remote(lambda: trace.stop_at("slow") and None).remote()
        print(tenure.get([tenure.checkpoint("a", lambda _: square.remote(3), slow), slow])[0])
    """)
    first = night.start()
    night.wait_until_saved(1)
    trace.open("slow")
    assert (first.succeed(), night.succeed(), trace.count("square")) == ("9\n", "9", 1)


def test_a_batch_that_was_computed_again_replaces_all_its_old_parts(night, trace):
    night.write("""
        @tenure.remote
        def loss(trade, scenario):
            if trace.note("loss") > 4:
                trace.stop_at("gate")
            return scenario
        init()
        losses = tenure.checkpoint("losses", lambda: loss.map(range(8), scenario=os.getpid(), chunksize=1))
        print(*set(tenure.get(losses)))
    """)
    kill_once_saved(night, 3)
    second = night.start()
    assert second.succeed().strip() == night.succeed() == str(second.process.pid)


def test_saved_names_that_come_in_another_order_leave_no_draw_to_a_new_one(night):
    night.write("""
        import random
        random.seed(1)
        init()
        print(len({*tenure.get([tenure.checkpoint(it, lambda: tenure.put(random.random())) for it in env("NAMES")])}))
    """)
    assert (night.succeed(NAMES="abc"), night.succeed(NAMES="cabd")) == ("3", "4")


@pytest.mark.parametrize("read", ["list(DESKS)", "next(iter(DESKS))"], ids=["list", "first"])
def test_a_value_that_follows_the_order_of_a_set_has_this_launchs_order(night, read):
    night.write(f"""
        DESKS = {{"rates", "fx", "credit", "equities", "commodities", "munis"}}
        init()
        print(tenure.get(tenure.checkpoint("desks", lambda: tenure.put({read}))) == {read})
    """)
    assert [night.succeed(PYTHONHASHSEED=it) for it in "123"] == ["True"] * 3


def test_an_equal_frame_whose_column_was_added_later_resumes(night, trace):
    night.write("""
        import pandas as pd
        frame = pd.DataFrame({"a": [1.0]} if env("LATER") else {"a": [1.0], "b": [2.0]})
        if env("LATER"):
            frame["b"] = [2.0]
        init()
        print(tenure.get(tenure.checkpoint("a", lambda it: square.remote(it.size), frame)))
    """)
    assert (night.succeed(), night.succeed(LATER="1"), trace.count("square")) == ("4", "4", 1)


def test_ordinary_definitions_and_libraries_are_read_alike_in_each_launch(night, trace):
    night.write("""
        import abc, argparse, contextlib, dataclasses, datetime, enum, functools, logging, re, typing, zoneinfo
        import numpy as np, pandas as pd, polars as pl, pyarrow as pa, pydantic, QuantLib as ql
        from numpy import exp
        from scipy import interpolate, optimize, sparse, stats
        from scipy.stats import norm, skew
        from pandas import concat

        class Side(enum.Flag):
            BUY, SELL = 1, 2
        class Row(typing.NamedTuple):
            size: int = 1
        class Priced(typing.Protocol):
            def price(self): ...
        class Base(abc.ABC, typing.Generic[typing.AnyStr]):
            @abc.abstractmethod
            def price(self): ...
        @dataclasses.dataclass(frozen=True, order=True)
        class Trade(Base):
            legs: list = dataclasses.field(default_factory=list)
            def price(self): return super().price()
        class Settings(pydantic.BaseModel):
            bump: float = 0.1
        class Failed(Exception): pass
        @contextlib.contextmanager
        def timed(): yield
        @functools.lru_cache
        def cached(): return 1
        @np.errstate(all="ignore")
        def quiet(): return 1

        things = [
            Side.BUY | Side.SELL, Row(), Priced, Trade(), Settings(), Failed, timed, cached, quiet, exp, norm, skew,
            concat, optimize.brentq, stats.norm(0, 1), interpolate.CubicSpline([0, 1], [0, 1]), sparse.eye(2),
            argparse.Namespace(a=1), logging.getLogger("a"), re.compile("a"), ql.Date(1, 1, 2027), np.vectorize(quiet),
            datetime.datetime(2027, 1, 1, tzinfo=zoneinfo.ZoneInfo("UTC")), pl.DataFrame({"a": ["x"]}), pa.table({"a": [1]}),
            pd.DataFrame({"a": pd.Categorical(["x"]), "b": ["y"]}, index=pd.date_range("2027", periods=1)),
        ]
        init()
        print(sum(tenure.get([tenure.checkpoint(str(at), lambda _: square.remote(0), it) for at, it in enumerate(things)])))
    """)
    for _ in range(2):
        launch = night.start()
        assert (launch.succeed(), launch.stderr) == ("0\n", ""), launch.stderr
    assert trace.count("square") == 26


def test_a_name_is_kept_after_the_script_has_read_an_unrelated_one_that_writes_a_file(night, trace):
    night.write("""
        import random
        rng = random.Random()
        init()
        tenure.get(tenure.checkpoint("first", lambda: square.remote(rng.random())))
        tenure.get(tenure.checkpoint("apart", square.remote, 5))
    """)
    assert (night.succeed(), night.succeed(), trace.count("square")) == ("", "", 3)


OPEN_CASES = {"test_a_name_is_kept_after_the_script_has_read_an_unrelated_one_that_writes_a_file": "stems-1"}
