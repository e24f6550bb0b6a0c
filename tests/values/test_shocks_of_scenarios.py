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

    loaded = None

    def load():
        global loaded
        return (loaded := loaded or {"EUR": 1})

    class Loading:
        def value(self): return load()["EUR"]

    def bump_loaded(trade):
        trade.value()
        load()["EUR"] += 1
        return trade.value()
"""

CALLS = {
    "put": "call(revalue, tenure.put(Trade()), Scenario())",
    "per worker": "call(revalue, tenure.per_worker(Trade), Scenario())",
    "cached argument": "call(bump_cached, Cached())",
    "cached result": "call(bump_cached, made(Cached))",
    "loaded by a result": "call(bump_loaded, made(Loading))",
    "child": "call(fan_out, [tenure.put(Trade())], Scenario())",
    "child of a bump": "call(bump_and_fan_out, [tenure.put(Trade())])",
    "two results": "call(revalue, made(Trade), made(Scenario))",
}


@pytest.mark.parametrize("case", CALLS)
def test_a_trade_has_the_shock(check, case):
    check(MARKET, f"report(2, lambda: {CALLS[case]})", may_refuse=False)


def test_a_parent_may_fill_a_local_global_of_a_put_value_with_what_cannot_be_sent(check):
    source = """
        import threading
        LOCKS = {}

        class Trade:
            def value(self):
                with LOCKS.setdefault("book", threading.Lock()):
                    return 1

        @tenure.remote
        def parent(trades):
            LOCKS["book"] = threading.Lock()
            return tenure.get(tenure.remote(lambda it: it.value()).remote(trades[0]))

        report("StateError", lambda: tenure.get(parent.remote([tenure.put(Trade())])))
        tenure.local("__main__.LOCKS")
        report(1, lambda: tenure.get(parent.remote([tenure.put(Trade())])))
    """
    check(source, may_refuse=False)
