"""The code in other tasks' results changes the script's globals. Each case has one process's value."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

MARKET = """
    import functools

    FX, RATE, MEMO, TABLE, is_ready = {"EUR": 1}, 1, {}, [], False

    @functools.cache
    def curve(): return FX["EUR"]

    class Trade:
        def value(self): return RATE * FX["EUR"]

    class Cached:
        def value(self): return curve()

    class Hike:
        def __enter__(self):
            global RATE
            self.old, RATE = RATE, 2
        def __exit__(self, *_):
            global RATE
            RATE = self.old

    class Parent(Hike):
        def read(self): return call(lambda: RATE)

    class Replace:
        def apply(self):
            global FX
            FX = {"EUR": 2}

    class Bump:
        def __enter__(self): self.move(1)
        def __exit__(self, *_): self.move(-1)
        def move(self, by):
            FX["EUR"] += by
            curve.cache_clear()

    class Holder:
        def __init__(self): self.market = FX
        def value(self):
            self.market["EUR"] += 1
            return curve()

    def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))
    def made(kind): return tenure.remote(lambda: kind()).remote()

    def around(read, scenario):
        before = read()
        with scenario:
            during = read()
        return [before, during, read()]

    def revalue(trade, scenario): return around(trade.value, scenario)
    def fetch(handles): return revalue(*map(tenure.get, handles))
    def replaced(trade, scenario): return scenario.apply() or trade.value()
"""

AROUND = {
    "the task reads": "call(lambda it: around(lambda: RATE, it), made(Hike))",
    "the task's cache reads": "call(lambda it: around(curve, it), made(Bump))",
    "an argument reads": "call(revalue, Trade(), made(Hike))",
    "a put value reads": "call(revalue, tenure.put(Trade()), made(Hike))",
    "a result reads": "call(revalue, made(Trade), made(Hike))",
    "a result reads a table": "call(revalue, made(Trade), made(Bump))",
    "a result's cache reads": "call(revalue, made(Cached), made(Bump))",
    "a result and the task read": "call(lambda *it: RATE and revalue(*it), made(Trade), made(Hike))",
    "they are fetched": "call(fetch, [made(Trade), made(Hike)])",
    "its own child reads": "call(lambda it: around(lambda: min(it.read(), RATE), it), made(Parent))",
    "a child reads": "call(lambda it: around(lambda: call(lambda: RATE), it), made(Hike))",
}


@pytest.mark.parametrize("case", AROUND)
def test_a_results_shock_lasts_until_it_is_undone(check, case):
    check(MARKET, f"report([1, 2, 1], lambda: {AROUND[case]})", may_refuse=False)


ONCE = {
    "first use": "call(lambda it: it.apply() or FX['EUR'], made(Replace))",
    "first use beside a result": "call(replaced, made(Trade), made(Replace))",
    "through another name": "call(lambda it: it.value() * FX['EUR'] // curve(), made(Holder))",
    "it is returned": "call(lambda it: it.__enter__() or (it, RATE), made(Hike))[1]",
}


@pytest.mark.parametrize("case", ONCE)
def test_a_results_change_is_seen(check, case):
    check(MARKET, f"report(2, lambda: {ONCE[case]})", may_refuse=False)


def test_an_assignment_to_a_global_that_has_changed_since_the_result_is_seen_or_refused(check):
    source = """
        tenure.get(scenario := made(Hike))
        RATE = 3
        report([3, 2, 3], lambda: call(lambda it: around(lambda: RATE, it), scenario))
    """
    check(MARKET, source)


SOUND = {
    "a flag stays with its table": """
        def table():
            global is_ready
            if not is_ready:
                is_ready = TABLE.append(2) or True
            return TABLE[-1]
        class Reader:
            def __init__(self): self.table = TABLE
            def value(self): return table()
        report(2, lambda: call(lambda it: it.value() and table(), made(Reader)))
    """,
    "results with their own settings are for the driver alone": """
        def make(rate):
            global RATE
            RATE = rate
            return lambda: MEMO.setdefault(0, RATE)
        readers = [tenure.remote(make).remote(it) for it in (1, 2)]
        report("StateError", lambda: call(lambda *them: [it() for it in them], *readers))
        report([1, 2], lambda: [tenure.get(it)() for it in readers])
    """,
    "a text and a class read what is assigned": """
        class Formula:
            def value(self):
                global RATE
                RATE = 2
                class Inner: rate = RATE
                return [eval("RATE"), Inner.rate]
        report([2, 2], lambda: call(lambda it: RATE and it.value(), made(Formula)))
    """,
    "a local connection stays the result's": """
        import threading
        tenure.local("__main__.lock")
        lock = None
        def connect():
            global lock
            return bool(lock := lock or threading.Lock())
        report(True, lambda: call(lambda it: it() and call(connect), made(lambda: lambda: connect())))
    """,
    "a scenario is not applied": """
        tenure.get(scenario := made(Bump))
        FX["EUR"] = 2
        report(2, lambda: call(lambda trade, _: trade.value(), made(Cached), scenario))
    """,
}


@pytest.mark.parametrize("case", SOUND)
def test_sharing_spares_a_sound_program(check, case):
    check(MARKET, SOUND[case], may_refuse=False)


KEPT = {
    "beside eval": """
        class Formula:
            def apply(self):
                global RATE
                RATE = eval("2")
        report(2, lambda: call(lambda it: it.apply() or RATE, made(Formula)))
    """,
    "in a pool": """
        def hiked(handles): return tenure.get(handles[0]).__enter__() or RATE
        report(2, lambda: tenure.Executor(1).submit(hiked, [made(Hike)]).result())
    """,
    "loaded before": """
        loaded = None
        def load():
            global loaded
            return (loaded := loaded or {"EUR": 1})
        class Loading:
            def __init__(self): load()
            def value(self): return load()["EUR"]
        report(2, lambda: call(lambda it: load().update(EUR=2) or it.value(), made(Loading)))
    """,
    "through a local name": """
        class Shift:
            def apply(self):
                market = FX
                market["EUR"] += 1
        report(2, lambda: call(replaced, made(Trade), made(Shift)))
    """,
}


@pytest.mark.parametrize("case", KEPT)
def test_a_change_that_a_result_keeps_is_seen_or_refused(check, case):
    check(MARKET, KEPT[case], may_refuse=case == "loaded before")
