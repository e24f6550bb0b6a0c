"""A shock to one of the script's globals reaches a trade's method, however the trade and the shock arrive."""

import pytest

from support.scenes.one_process_values import check as check

MARKET = """
    import functools

    FX = {"EUR": 1}

    @functools.cache
    def market():
        return FX.copy()

    class Trade:
        def value(self): return FX["EUR"]

    class Cached:
        def value(self): return market()["EUR"]

    class Scenario:
        def __enter__(self): FX["EUR"] += 1
        def __exit__(self, *_): FX["EUR"] -= 1

    def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))
    def made(kind): return tenure.remote(lambda: kind()).remote()

    def revalue(trade, scenario):
        with scenario:
            return trade.value()

    def bump_cached(trade):
        market()["EUR"] += 1
        return trade.value()

    def fan_out(trades, scenario):
        with scenario:
            return call(lambda it: it.value(), trades[0])

    def bump_and_fan_out(trades):
        FX["EUR"] += 1
        return call(lambda it: it.value(), trades[0])

    @tenure.remote
    class Desk:
        def revalue(self, scenario): return revalue(Trade(), scenario)
"""

CALLS = {
    "put": "call(revalue, tenure.put(Trade()), Scenario())",
    "per worker": "call(revalue, tenure.per_worker(Trade), Scenario())",
    "cached argument": "call(bump_cached, Cached())",
}


@pytest.mark.parametrize("case", CALLS)
def test_a_trade_has_the_shock(check, case):
    check(MARKET, f"report(2, lambda: {CALLS[case]})", may_refuse=False)
