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
    "older holder of one class": "call(first, tenure.put(Bump()), tenure.put(Bump()))",
    "argument clears a cache": "call(ratio, Rebuild())",
    "result clears a cache": "call(ratio, made(Rebuild))",
    "argument assigns": "call(hiked, Hike())",
    "result assigns": "call(hiked, made(Hike))",
    "child": "call(fan_out, [tenure.put(Trade())], False)",
    "child beside a lock": "call(fan_out, [tenure.put(Trade())], True)",
}


@pytest.mark.parametrize("case", CALLS)
def test_a_shock_is_seen_or_refused(check, case):
    check(MARKET, f"report(2, lambda: {CALLS[case]})", may_refuse=case == "child beside a lock")


HOLDERS = {
    "beside an argument": "call(first, tenure.put(Bump()), Trade())",
    "before a put": "call(first, tenure.put(Bump()), tenure.put(Trade()))",
    "after a put": "call(lambda _, it: it.value(), tenure.put(Trade()), tenure.put(Bump()))",
    "older, but loaded last": "call(lambda *it: it[1].value(), *[tenure.put(Bump()), tenure.put(Trade())][::-1])",
    "fetched": "call(fetch, [tenure.put(Trade()), tenure.put(Bump())])",
    "identity": "call(first, tenure.put(Quote()), Trade())",
    "the newer of one class": "call(lambda _, it: it.value(), tenure.put(Bump()), tenure.put(Bump()))",
    "beside a direct holder": "call(first, Bump(), tenure.put(Quote()))",
    "beside a holder": "call(first, tenure.put(Bump()), tenure.put(Quote()))",
    "after a holder": "call(lambda _, it: it.value(), tenure.put(Quote()), tenure.put(Bump()))",
    "after a direct holder": "call(lambda _, it: it.value(), Quote(), tenure.put(Bump()))",
    "fetched after a bump": "call(fetch_after_a_bump, Trade(), [tenure.put(Quote())])",
}


@pytest.mark.parametrize("case", HOLDERS)
def test_a_put_value_stays_with_the_global_that_it_holds(check, case):
    check(MARKET, f"report(2, lambda: {HOLDERS[case]})", may_refuse=False)


BOOKS = """
    import dataclasses

    @dataclasses.dataclass(frozen=True)
    class Currency:
        code: str
        def is_home(self): return self is USD

    USD, CURVES, DESKS = Currency("USD"), {"EUR": [1], "GBP": [1]}, []

    class Swap:
        def __init__(self): self.ccy, self.curve = USD, CURVES["EUR"]
        def is_whole(self): return self.ccy.is_home() and self.curve is CURVES["EUR"]

    class Bond:
        def __init__(self): self.ccy, self.curve = USD, CURVES["GBP"]
        def is_whole(self): return self.ccy is USD and self.curve is CURVES["GBP"]

    class Desk:
        def is_whole(self): return self in DESKS

    class Firm:
        def is_whole(self): return len(DESKS) == 1

    DESKS.append(Desk())
    def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))
    def are_whole(*values): return all(it.is_whole() for each in values for it in each)
"""
WHOLE = {
    "two books": "call(are_whole, tenure.put([Swap(), Swap()]), tenure.put([Bond()]))",
    "three books": "call(are_whole, *(tenure.put([it()]) for it in (Swap, Bond, Swap)))",
    "fetched": "call(lambda it: are_whole(*tenure.get(it)), [tenure.put([Swap()]), tenure.put([Bond()])])",
    "a member": "call(lambda one, desk: one.is_whole() and desk.is_whole(), Firm(), tenure.put(DESKS[0]))",
    "in the driver": "tenure.get(tenure.put(Swap())).curve == [1]",
}


@pytest.mark.parametrize("case", WHOLE)
def test_put_values_still_have_the_very_parts_of_globals(check, case):
    check(BOOKS, f"report(True, lambda: {WHOLE[case]})", may_refuse=False)


def test_a_task_that_bumps_one_of_two_reads_of_a_holder_is_refused(check):
    source = """
        def delta(handles):
            base, bumped = tenure.get(handles[0]), tenure.get(handles[0])
            bumped.curve[0] += 1
            return bumped.curve[0] - base.curve[0]

        def delta_of_a_copy(handles):
            bumped = __import__("copy").deepcopy(base := tenure.get(handles[0]))
            bumped.curve[0] += 1
            return bumped.curve[0] - base.curve[0]

        for expected, read in ("StateError", delta), (1, delta_of_a_copy):
            report(expected, lambda: call(read, [tenure.put(Swap())]))
            report(expected, lambda: call(lambda _, it: read(it), Bond(), [tenure.put(Swap())]))
            report(expected, lambda: call(lambda _, it: read(it), tenure.put(Bond()), [tenure.put(Swap())]))
        report(True, lambda: call(lambda it: are_whole(tenure.get(it * 2)), [tenure.put(Swap())]))
    """
    check(BOOKS, source, may_refuse=False)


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


def test_a_lock_with_its_flag_and_its_count_needs_a_declaration(check):
    source = """
        report("StateError", lambda: call(fan_out, trades, {}, {}))
        tenure.local("__main__.STATE")
        report([1, 1], lambda: call(fan_out, trades, {}, {}))
    """
    check(BESIDE_A_LOCK, source, may_refuse=False)


def test_a_child_has_a_local_global_as_it_was_at_the_put(check):
    source = "tenure.local('__main__.STATE'); report([1], lambda: call(fan_out, trades, {'EUR': 2}))"
    check(BESIDE_A_LOCK, source, may_refuse=False)
