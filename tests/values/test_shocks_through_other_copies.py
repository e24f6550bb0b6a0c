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
"""

CALLS = {
    "holder alone": "call(first, tenure.put(Bump()))",
    "holder beside a trade": "call(first, tenure.put(Bump()), Trade())",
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


OPEN_CASES = {
    "test_a_shock_is_seen_or_refused[holder beside a trade]": "shocks-8",
    "test_a_shock_is_seen_or_refused[child beside a lock]": "shocks-7",
}
