"""`tenure.replay` runs one task in its caller's process."""

import textwrap

import pytest

PRELUDE = """
import gc, math, os, sys, time, traceback, warnings
import numpy as np, pytest, tenure

tenure.init(num_cpus=2)
warnings.simplefilter("error", RuntimeWarning)

@tenure.remote
def curve(level):
    return np.full(1000, level)

@tenure.remote
def price(rates, trade, *, scale=1):
    return float(rates.sum()) * scale / trade["notional"]

def wash_out():
    tenure.get([size.remote(b"x" * 10_000) for _ in range(500)])

size = tenure.remote(len)
"""

CASES = {
    "small_result_whose_input_was_dropped": """
        result = price.remote(curve.remote(2.0), {"notional": 4}, scale=3)
        assert tenure.get(result) == tenure.replay(result) == 1500
    """,
    "large_result_whose_put_was_dropped": """
        add_up = tenure.remote(np.cumsum)
        result = add_up.remote(tenure.put(np.ones(100_000)))
        tenure.wait([result]), wash_out()
        assert tenure.replay(result)[-1] == 100_000
    """,
    "inherited_failure_after_many_tasks": """
        total = size.remote(price.remote(curve.remote(tenure.put(2.0)), {"notional": 0}))
        tenure.wait([total]), wash_out()
        with pytest.raises(ZeroDivisionError) as caught:
            tenure.replay(total)
        assert type(caught.value) is ZeroDivisionError
        assert caught.traceback[-1].locals["rates"][0] == 2.0
    """,
    "nan_after_many_tasks": """
        result, sound = (price.remote(curve.remote(it), {"notional": 1}) for it in (math.nan, 1.0))
        tenure.get([result, sound]), wash_out()
        assert math.isnan(tenure.replay(result))
        with pytest.raises(LookupError, match="many tasks have ended since"):
            tenure.replay(sound)
    """,
    "another_value": """
        result = tenure.remote(os.getpid).remote()
        tenure.get(result)
        with pytest.warns(RuntimeWarning, match="getpid returned another value here"):
            assert tenure.replay(result) == os.getpid()
    """,
    "another_outcome": """
        def check(driver, in_driver):
            assert (os.getpid() == driver) == in_driver
        there, here = (tenure.remote(check).remote(os.getpid(), it) for it in (False, True))
        tenure.wait([there, here], num_returns=2)
        with pytest.warns(RuntimeWarning, match="raised on its worker"):
            tenure.replay(here)
        with pytest.warns(RuntimeWarning, match="returned on its worker"), pytest.raises(AssertionError):
            tenure.replay(there)
    """,
    "pending_task": """
        result = price.options(resources={"absent": 1}).remote(np.ones(2), {"notional": 1})
        assert tenure.replay(result) == 2
    """,
    "one_of_several_results": """
        results = tenure.remote(num_returns=2)(divmod).remote(17, 5)
        assert tenure.get(results) == [*map(tenure.replay, results)] == [3, 2]
    """,
    "long_chain_of_small_results": """
        step, result = tenure.remote(lambda x: x + 1), 0
        for _ in range(2000):
            result = step.remote(result)
        assert tenure.get(result) == tenure.replay(result) == 2000
    """,
    "per_worker_object": """
        model = tenure.per_worker(np.negative, curve.remote(1.0))
        result = price.remote(model, {"notional": 2})
        assert tenure.get(result) == tenure.replay(result) == -500
    """,
    "item_of_a_batch": """
        trades = [{"notional": it - 17} for it in range(300)]
        prices = price.map(curve.map(range(300)), trades, scale=2)
        list(prices.values(return_exceptions=True))
        assert tenure.replay(prices[267]) == 267_000 * 2 / 250
        with pytest.raises(ZeroDivisionError) as caught:
            tenure.replay(prices[17])
        assert caught.traceback[-1].locals["rates"][0] == 17
    """,
    "large_function": """
        table = os.urandom(300_000)
        look_up = tenure.remote(lambda at: table[at])
        result = look_up.remote(size.remote("abc"))
        assert tenure.get(result) == tenure.replay(result) == table[3]
    """,
    "what_cannot_be_replayed": """
        result = size.remote(np.ones(100_000))
        tenure.get(result)
        for handle in result, tenure.put(1):
            with pytest.raises(LookupError, match="hold the handle"):
                tenure.replay(handle)
        with pytest.raises(TypeError, match="one handle"):
            tenure.replay([result])
    """,
    "generators_and_actors_are_refused": """
        @tenure.remote
        def paths():
            yield from (np.full(100_000, it) for it in range(3))

        @tenure.remote
        class Book:
            def size(self):
                return 1

        for handle in list(paths.remote())[1], Book.remote().size.remote():
            tenure.get(handle)
            with pytest.raises(LookupError, match="Cannot replay"):
                tenure.replay(handle)
    """,
    "breakpoint": """
        stop = tenure.remote(lambda: breakpoint())
        with pytest.raises(RuntimeError, match="tenure.replay"):
            tenure.get(result := stop.remote())
        sys.breakpointhook = lambda: "stopped"
        with pytest.warns(RuntimeWarning):
            assert tenure.replay(result) == "stopped"
    """,
}


@pytest.mark.parametrize("case", CASES)
def test_replay(case, script):
    script(PRELUDE + textwrap.dedent(CASES[case])).succeed()
