"""A task's copy of the script's globals is like the original, or the call raises `StateError`."""

import textwrap

import pytest

from support.remedies import edit, local

pytestmark = pytest.mark.by_version

PRELUDE = """
import collections, dataclasses, functools, threading, types, tenure
from tenure import get, put, remote
tenure.init(num_cpus=1, object_store_memory=64 << 20)
see = (seen := []).append

def call(function, *args): return tenure.get(tenure.remote(function).remote(*args), timeout=60)
def check(function): assert (found := call(function)) == function(), found
"""

PROGRAMS = {
    "a helper is defined again after a put": """
        def rate(): return 1
        class Trade:
            def price(self): return rate()
        trade = tenure.put(Trade())
        def rate(): return 5
        assert call(lambda it: it.price(), trade) == 5
        """,
    "a class counts its instances between puts": """
        class Trade:
            count = 0
            def __init__(self): Trade.count += 1
        assert [call(lambda it: it.count, it) for it in [tenure.put(Trade()) for _ in range(3)]] == [3] * 3
        """,
    "a constructor lists its instances between puts": """
        ALL = []
        class Trade:
            def __init__(self, size): self.size = size; ALL.append(self)
        assert [call(lambda it: it.size, it) for it in [tenure.put(Trade(n)) for n in range(3)]] == [0, 1, 2]
        """,
    "a put has the handle of another": """
        RATE = 1
        class Trade:
            def price(self): return RATE
        book = tenure.put([tenure.put(Trade())])
        for RATE in (2, 3):
            assert call(lambda book: tenure.get(book[0]).price(), book) == RATE
        """,
    "a value is added to a list after its put": """
        DESKS = []
        class Desk:
            def is_open(self): return self in DESKS
        handle = tenure.put(desk := Desk())
        DESKS.append(desk)
        assert call(lambda it: it.is_open(), handle)
        """,
    "a value is put again after a change": """
        MARKET = {"rate": 1}
        class Bond:
            def __init__(self, market): self.market = market
            def is_live(self): return self.market is MARKET
        is_live = tenure.remote(lambda it: it.is_live())
        apart = tenure.put(Bond({}))
        MARKET["rate"] = 2
        assert tenure.get([is_live.remote(apart), is_live.remote(tenure.put(Bond(MARKET)))]) == [False, True]
        """,
    "a class has a new flag after a put": """
        import mimetypes
        class Model:
            def kind(self):
                if not getattr(Model, "is_ready", False):
                    Model.is_ready = mimetypes.add_type("text/risk", ".risk") or True
                return mimetypes.guess_type("a.risk")[0]
        handle = tenure.put(model := Model())
        assert model.kind() == call(lambda it: it.kind(), handle) == "text/risk"
        """,
    "an argument is a key of a global": """
        class Desk: pass
        LIMITS = {(RATES := Desk()): 5}
        assert call(lambda desk: LIMITS.get(desk, 0), RATES) == 5
        """,
    "an argument is in a global list, or is an enum": """
        import enum
        class Desk: pass
        Side = enum.Enum("Side", "BUY")
        DESKS, SIGNS = [Desk()], {Side.BUY: 1}
        assert call(lambda desk, side: len(DESKS) * SIGNS[side], DESKS[0], Side.BUY) == 1
        """,
    "a frame is given attributes": """
        import pandas
        FRAME = pandas.DataFrame({"a": [1]})
        task = tenure.remote(lambda: (getattr(FRAME, "unit", None), getattr(FRAME, "_scale", None)))
        assert tenure.get(task.remote()) == (None, None)
        for FRAME.unit, FRAME._scale in ("bp", 1), ("%", 100):
            assert tenure.get(task.remote()) == (FRAME.unit, FRAME._scale)
        """,
    "an attribute that a pickle drops is changed in place": """
        class Rates(collections.defaultdict): pass
        (RATES := Rates()).bumps = [0]
        task = tenure.remote(lambda: RATES.bumps[0])
        assert [tenure.get(task.remote()) for RATES.bumps[0] in (1, 2)] == [1, 2]
        """,
    "an attribute that a pickle drops is a lock": """
        class Rates(collections.defaultdict): pass
        (RATES := Rates(int, usd=1)).lock = threading.Lock()
        check(lambda: RATES["usd"])
        """,
    "a class leaves out an attribute by choice": """
        class Rates(collections.defaultdict):
            def __reduce__(self): return Rates, (None, dict(self))
        (RATES := Rates()).lock, RATES.note = threading.Lock(), "mine"
        assert call(lambda: vars(RATES)) == {}
        """,
    "slices overlap inside a dict": """
        import numpy
        WINDOWS = (lambda it: {"front": it[2:7], "back": it[:4:-1]})(numpy.zeros(10))
        check(lambda: WINDOWS["front"].fill(1) or WINDOWS["back"].tolist())
        """,
    "a cached result is left as it was": """
        @dataclasses.dataclass
        class Settings: paths: int = 1
        @functools.cache
        def settings(desk): return Settings(), threading.Lock()
        @functools.cache
        def connection(): return __import__("sqlite3").connect(":memory:")
        settings("rates"), connection()
        check(lambda: (settings("rates")[0].paths, connection().execute("select 1").fetchone()))
        """,
    "a cached result is changed between calls": """
        @functools.lru_cache(typed=True)
        def settings(*, desk): return {"paths": 1}
        task = tenure.remote(lambda: settings(desk="rates")["paths"])
        assert tenure.get(task.remote()) == 1
        own = settings(desk="rates")
        assert tenure.get(task.remote()) == 1
        own.update(paths=2)
        assert tenure.get(task.remote()) == 2
        """,
    "a rate changes beside a list of the values": """
        RATE, DESKS = 0, []
        class Desk:
            def __init__(self): DESKS.append(self)
            def read(self): return [RATE, self in DESKS]
        desks = [put(Desk()), put(Desk())]
        RATE = 1
        see(call(lambda desks: get(desks[0]).read(), desks))
        assert seen == [[1, True]], seen
        """,
    "a class attribute changes": """
        class Bond: spread = 0
        book = put(Bond())
        Bond.spread = 1
        see(call(lambda bond: bond.spread, book))
        assert seen == [1], seen
        """,
    "the value is a key of a table that changes": """
        class Desk:
            def limit(self): return LIMITS[self]
        LIMITS = {(desk := Desk()): 1}
        handle = put(desk)
        LIMITS[desk] = 2
        see(call(lambda desk: desk.limit(), handle))
        assert seen == [2], seen
        """,
    "the value itself changes in a list": """
        DESKS = []
        class Desk:
            def is_open(self): return self in DESKS
        DESKS.append(Desk())
        desk = put(DESKS[0])
        DESKS[0].size = 2
        see(call(lambda desk: desk.is_open(), desk))
        assert seen == [True], seen
        """,
    "another global has the value too": """
        DESKS = []
        class Desk:
            def is_open(self): return self in DESKS
        DESKS.append(HOME := Desk())
        desk = put(HOME)
        DESKS.append(Desk())
        see(call(lambda desk: [desk.is_open(), HOME in DESKS], desk))
        assert seen == [[True, True]], seen
        """,
    "the task reads the handle itself": """
        DESKS = []
        class Desk:
            def is_open(self): return self in DESKS
        DESKS.append(Desk())
        DESK = put(DESKS[0])
        DESKS.append(Desk())
        see(call(lambda: get(DESK).is_open()))
        assert seen == [True], seen
        """,
    "the value keeps a global that changes": """
        MARKET = {"rate": 1}
        class Bond:
            def __init__(self): self.market = MARKET
            def stressed(self): return self.market.update(rate=5) or MARKET["rate"]
        bond = put(Bond())
        MARKET["name"] = "base"
        see(call(lambda bond: bond.stressed(), bond))
        assert seen == [5], seen
        """,
    "some variables cannot be sent apart from the value": """
        import threading
        RATE, LIMITS, LOCK, MISSING = 0, {}, None, object()
        CAPS = {"rates": MISSING}
        class Desk:
            def __init__(self, limit): LIMITS[self] = limit
            def read(self): return [RATE, LIMITS.get(self, 0), CAPS["rates"] is MISSING]
            def save(self): return LOCK
        desks, read = [put(Desk(limit)) for limit in (1, 2)], remote(lambda desk: desk.read())
        CAPS["credit"] = 5
        for RATE, LOCK in ((1, 0), (2, threading.Lock())):
            see(get([read.remote(it) for it in desks]))
        assert seen == [[[1, 1, True], [1, 2, True]], [[2, 1, True], [2, 2, True]]], seen
        """,
    "the value is in a list that has changed since": """
        DESKS = []
        class Desk:
            def __init__(self): DESKS.append(self)
            def is_open(self): return self in DESKS
        see([call(lambda desk: desk.is_open(), it) for it in [put(Desk()), put(Desk())]])
        assert seen == [[True, True]], seen
        """,
    "a method changes a cached result": """
        @functools.cache
        def settings(): return {"paths": 1}
        settings().update(paths=2)
        see(call(lambda: settings()["paths"]))
        assert seen == [2], seen
        """,
    "the entries of a table are put after the value": """
        CURVES = {"base": 2}
        class Bond:
            def price(self): return CURVES["base"] * 2
        bond = tenure.put(Bond())
        CURVES = {name: tenure.put(it) for name, it in CURVES.items()}
        try: raise AssertionError(call(lambda bond: bond.price(), bond))
        except TypeError: tenure.local("__main__.CURVES")  # A call in the driver would raise that too.
        assert call(lambda bond: bond.price(), bond) == 4
        """,
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_task_agrees_with_the_script_if(script, program):
    script(PRELUDE + textwrap.dedent(PROGRAMS[program])).succeed()


def test_an_argument_is_found_among_the_keys_of_a_modules_table(script, tmp_path):
    (tmp_path / "fx.py").write_text("class Currency: pass\nRATES = {(EUR := Currency()): 2}")
    program = """
        import fx
        assert call(lambda it: fx.RATES.get(it[0], 1), [fx.EUR]) == 2
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_a_fitted_model_whose_arrays_share_memory_can_be_sent(script, tmp_path):
    model = "from sklearn.linear_model import LogisticRegression\nMODEL = LogisticRegression()"
    (tmp_path / "scoring.py").write_text(model)
    program = """
        import scoring
        tenure.send("scoring.MODEL")
        for labels in [0, 1, 1], [0, 0, 1]:
            scoring.MODEL.fit([[0], [1], [2]], labels)
            check(lambda: scoring.MODEL.predict_proba([[1]]).tolist())
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


AGREES = "test_a_task_agrees_with_the_script_if"
REMEDIES = {
    "test_an_argument_is_found_among_the_keys_of_a_modules_table": edit(
        "it: fx.RATES.get(it[0], 1), [fx.EUR]",
        "it, rates: rates.get(it[0], 1), [fx.EUR], fx.RATES",
        names="fx.RATES",
    ),
    f"{AGREES}[an argument is a key of a global]": edit(
        "desk: LIMITS.get(desk, 0), RATES", "desk, limits: limits.get(desk, 0), RATES, LIMITS", names="LIMITS"
    ),
    f"{AGREES}[a rate changes beside a list of the values]": edit(
        "get(desks[0]).read(), desks", "desks[0].read(), DESKS", names="__main__.DESKS"
    ),
    f"{AGREES}[the value is a key of a table that changes]": edit(
        "limit(), handle", "limit(), put(desk)", names="__main__.LIMITS"
    ),
    f"{AGREES}[the value itself changes in a list]": edit(
        "is_open(), desk)", "is_open(), put(DESKS[0]))", names="__main__.DESKS"
    ),
    f"{AGREES}[another global has the value too]": edit(
        "lambda desk: [desk.is_open(), HOME in DESKS], desk",
        "lambda: [HOME.is_open(), HOME in DESKS]",
        names="__main__.DESKS",
    ),
    f"{AGREES}[the task reads the handle itself]": edit(
        "get(DESK).is_open()", "DESKS[0].is_open()", names="__main__.DESKS"
    ),
    f"{AGREES}[the value keeps a global that changes]": edit(
        "stressed(), bond)", "stressed(), put(Bond()))", names="__main__.MARKET"
    ),
    f"{AGREES}[the value is in a list that has changed since]": edit(
        "[put(Desk()), put(Desk())]", "[Desk(), Desk()]", names="__main__.DESKS"
    ),
    f"{AGREES}[some variables cannot be sent apart from the value]": local(
        "__main__.LIMITS", "__main__.LOCK"
    ).naming("__main__.LIMITS"),
    f"{AGREES}[a method changes a cached result]": edit(
        '@functools.cache\ndef settings(): return {"paths": 1}',
        'SETTINGS = {"paths": 1}\ndef settings(): return SETTINGS',
        names="settings",
    ),
    f"{AGREES}[a value is added to a list after its put]": edit(
        "(), handle)", "(), desk)", names="__main__.DESKS"
    ),
    f"{AGREES}[a class has a new flag after a put]": local("__main__.Model.is_ready"),
    f"{AGREES}[an attribute that a pickle drops is a lock]": local("__main__.Rates.lock"),
    f"{AGREES}[a cached result is changed between calls]": edit(
        '@functools.lru_cache(typed=True)\ndef settings(*, desk): return {"paths": 1}',
        'SETTINGS = {"paths": 1}\ndef settings(*, desk): return SETTINGS',
        names="settings",
    ),
}
