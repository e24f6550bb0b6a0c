"""Uses of other tasks' results that one process allows, and that must not raise."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"


@pytest.mark.parametrize("second", ["Bond", "Swap"], ids=["control", "two classes"])
def test_results_may_each_set_a_local_global_before_they_read_it(check, second):
    source = f"""
        RATE = 1
        def set_rate(rate):
            global RATE
            RATE = rate
        class Bond:
            def __init__(self, rate): self.rate = rate
            def price(self): return set_rate(self.rate) or RATE
        class Swap:
            def __init__(self, rate): self.rate = rate
            def price(self): return set_rate(self.rate) or RATE + 0

        @tenure.remote
        def calibrate(kind, rate):
            trade = kind(rate)
            trade.price()
            return trade

        prices = tenure.remote(lambda *trades: [it.price() for it in trades])
        trades = calibrate.remote(Bond, 2), calibrate.remote({second}, 3)
        report("StateError", lambda: tenure.get(prices.remote(*trades)))
        tenure.local("__main__.RATE")
        report([2, 3], lambda: tenure.get(prices.remote(*trades)))
    """
    check(source, may_refuse=False)


@pytest.mark.parametrize("count", [10, 1000], ids=["control", "large"])
def test_a_column_that_is_returned_beside_a_row_may_be_sorted(script, count):
    script(f"""
        import numpy as np, tenure
        tenure.init(num_cpus=1)
        @tenure.remote
        def simulate():
            paths = np.ones(({count}, 500))
            return paths[0], paths[:, -1]
        first_path, last_prices = tenure.get(simulate.remote())
        last_prices.sort()
        """).succeed(120)


EXPECTED_ERRORS = {
    "test_a_column_that_is_returned_beside_a_row_may_be_sorted": "read-only",
}
OPEN_CASES = {
    "test_a_column_that_is_returned_beside_a_row_may_be_sorted[large]": "lastlook-4",
}
