"""A shock reaches the code that reads it, though several values have each brought a copy of the global."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

MARKET = """
    import functools, threading

    FX, RATE = {"EUR": 1}, 1

    @functools.cache
    def curve(): return FX["EUR"]

    class Trade:
        def value(self): return FX["EUR"]

    class Bump:
        def __init__(self): self.market = FX
        def value(self):
            self.market["EUR"] += 1
            return FX["EUR"]

    class Quote:
        def __init__(self): self.market = FX
        def value(self): return 1 + (self.market is FX)

    class Rebuild:
        def value(self):
            FX["EUR"] += 1
            curve.cache_clear()
            return curve()

    class Hike:
        def apply(self):
            global RATE
            RATE += 1

    def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))
    def made(kind): return tenure.remote(lambda: kind()).remote()
    def first(*values): return values[0].value()
    def ratio(scenario): return 1 / curve() * scenario.value()
    def hiked(scenario): return scenario.apply() or RATE

    def fan_out(trades, has_lock):
        FX.update(EUR=2, lock=has_lock and threading.Lock())
        return call(first, trades[0])

    def fetch(handles):
        trade = tenure.get(handles[0])
        return trade.value() * tenure.get(handles[1]).value()

    def fetch_after_a_bump(trade, handles):
        FX["EUR"] += 1
        return tenure.get(handles[0]) and trade.value()
"""

CALLS = {
    "holder alone": "call(first, tenure.put(Bump()))",
    "holder beside a holder": "call(first, tenure.put(Bump()), tenure.put(Quote()))",
    "argument clears a cache": "call(ratio, Rebuild())",
    "result clears a cache": "call(ratio, made(Rebuild))",
    "argument assigns": "call(hiked, Hike())",
    "result assigns": "call(hiked, made(Hike))",
    "child": "call(fan_out, [tenure.put(Trade())], False)",
    "child beside a lock": "call(fan_out, [tenure.put(Trade())], True)",
}


@pytest.mark.parametrize("case", CALLS)
def test_a_shock_is_seen_or_refused(check, case):
    check(MARKET, f"report(2, lambda: {CALLS[case]})")


HOLDERS = {
    "beside an argument": "call(first, tenure.put(Bump()), Trade())",
    "before a put": "call(first, tenure.put(Bump()), tenure.put(Trade()))",
    "after a put": "call(lambda _, it: it.value(), tenure.put(Trade()), tenure.put(Bump()))",
    "older, but loaded last": "call(lambda *it: it[1].value(), *[tenure.put(Bump()), tenure.put(Trade())][::-1])",
    "fetched": "call(fetch, [tenure.put(Trade()), tenure.put(Bump())])",
    "identity": "call(first, tenure.put(Quote()), Trade())",
    "the newer of one class": "call(lambda _, it: it.value(), tenure.put(Bump()), tenure.put(Bump()))",
    "beside a direct holder": "call(first, Bump(), tenure.put(Quote()))",
    "fetched after a bump": "call(fetch_after_a_bump, Trade(), [tenure.put(Quote())])",
}


@pytest.mark.parametrize("case", HOLDERS)
def test_a_put_value_stays_with_the_global_that_it_holds(check, case):
    check(MARKET, f"report(2, lambda: {HOLDERS[case]})", may_refuse=False)


BESIDE_A_LOCK = """
    import threading
    STATE = {"rates": {"EUR": 1.0}, "lock": None, "is_open": False, "uses": 0}

    class Trade:
        def value(self): return STATE["rates"]["EUR"] + STATE["rates"].get("spread", 0)

    def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))
    price = tenure.remote(lambda trade: trade.value())

    def fan_out(trades, *shocks):
        STATE.update(lock=threading.Lock(), is_open=True, uses=1)
        return [STATE["rates"].update(it) or tenure.get(price.remote(trades[0])) for it in shocks]

    trades = [tenure.put(Trade())]
"""
SHOCKS = {
    "a later child's": "report([1, 2], lambda: call(fan_out, trades, {}, {'EUR': 2}))",
    "the driver's": "STATE['rates']['EUR'] = 2; report([2], lambda: call(fan_out, trades, {}))",
    "a new entry": "report([2], lambda: call(fan_out, trades, {'spread': 1}))",
}


@pytest.mark.parametrize("case", SHOCKS)
def test_a_shock_beside_a_lock_is_seen_or_refused(check, case):
    check(BESIDE_A_LOCK, SHOCKS[case])


def test_a_lock_with_its_flag_and_its_count_is_no_shock(check):
    check(BESIDE_A_LOCK, "report([1, 1], lambda: call(fan_out, trades, {}, {}))", may_refuse=False)


def test_a_child_has_a_local_global_as_it_was_at_the_put(check):
    source = "tenure.local('__main__.STATE'); report([1], lambda: call(fan_out, trades, {'EUR': 2}))"
    check(BESIDE_A_LOCK, source, may_refuse=False)


OPEN_CASES = {
    "test_a_shock_is_seen_or_refused[holder beside a holder]": "shocks-8",
    "test_a_shock_beside_a_lock_is_seen_or_refused[a new entry]": "shocks-7",
}
