"""Small programs of the kind that a risk team writes give on a cluster what they give in one process.

A program is a script and its modules. It calls `each(function, items)`, which is a loop in one process.
"""

import textwrap

import pytest

from support.remedies import as_set_up, cases, local, send, setup
from support.scenes.one_process import compare

BOOK = {
    "config": "RATE = 0",
    "products": """
        import config
        class Cash: pass
        class Bond:
            def __init__(self, size): self.size = size
            def price(self): return self.size / (1 + config.RATE)
    """,
}


def book_of(trades: str, trade: str) -> tuple[str, dict[str, str]]:
    script = f"""
        import book, config
        config.RATE = 0.25
        see(each(lambda number: {trade}.price(), [5]))
    """
    return script, BOOK | {"book": f"from products import Bond, Cash\nTRADES = {trades}"}


@pytest.mark.parametrize(
    ("trades", "trade"),
    [
        ("[Bond(it) for it in range(2000)]", "book.TRADES[number]"),
        ("{it: Bond(it) for it in range(2000)}", "book.TRADES[number]"),
        (
            "[[Cash()] * 1000, [Bond(it) for it in range(900)], [Cash()] * 1000]",
            "book.TRADES[1][number]",
        ),
    ],
    ids=["list", "dict", "by desk"],
)
def test_the_trades_of_a_large_book_see_the_drivers_settings(site, trades, trade):
    compare(site, "tasks", *book_of(trades, trade))


PRICERS = {
    "a class": "from products import Bond\ndef price(size): return Bond(size).price()",
    "a relative import": "def price(size):\n from .curve import rate as now\n return size * now()",
    "a constant": "from config import RATE\nFACTOR = 1 + RATE\ndef price(size): return size * FACTOR",
    "a registry": """
        import config
        PRICERS = []
        @PRICERS.append
        def bond(size): return size * config.RATE
        def price(size): return PRICERS[0](size)
    """,
}


@pytest.mark.parametrize("how", PRICERS)
def test_a_module_that_only_tasks_import_sees_the_drivers_settings(site, how):
    script = """
        import config, sys
        def run(size):
            from lib.pricer import price
            return price(size)
        config.RATE = 0.25
        see(each(run, [5]))
        assert ("lib" in sys.modules) == ("tenure" not in each.__code__.co_names)
    """
    curve = "import config\ndef rate(): return config.RATE"
    compare(site, "tasks", script, {"lib/pricer": PRICERS[how], "lib/curve": curve} | BOOK)


# Each has the ways in which it runs, its script and its modules. As with loky, joblib's workers do not get
# the script's changes to modules.
AGREEING = {
    "a portfolio that is changed between runs": (
        ["joblib", "dask", "rebuilt tasks"],
        """
        import dataclasses, functools, numpy as np
        @dataclasses.dataclass
        class Portfolio:
            weights: np.ndarray
            covariance: np.ndarray
            @functools.cached_property
            def factor(self): return np.linalg.cholesky(self.covariance)
            def at_risk(self, seed):
                returns = np.random.default_rng(seed).normal(size=(500, 2)) @ self.factor.T
                return round(float(np.quantile(returns @ self.weights, 0.01)), 9)
        portfolio = Portfolio(np.array([0.5, 0.5]), np.eye(2))
        see(each(portfolio.at_risk, range(3)))
        portfolio.weights[0] = 2
        see(each(portfolio.at_risk, range(3)))
        see(each(dataclasses.replace(portfolio, covariance=np.eye(2) * 4).at_risk, range(3)))
        """,
        {},
    ),
    "settings from the command line": (
        ["executor", "rebuilt tasks"],
        """
        import argparse, logging
        from risk import config, engine
        logging.basicConfig(level=logging.INFO)
        parser = argparse.ArgumentParser()
        parser.add_argument("--level", type=float)
        for level in ("0.975", "0.9"):
            parser.parse_args(["--level", level], config.settings)
            see(each(engine.at_risk, range(3)))
        """,
        {
            "risk/__init__": "",
            "risk/config": """
                import dataclasses
                @dataclasses.dataclass(slots=True)
                class Settings: level: float = 0.99
                settings = Settings()
            """,
            "risk/engine": """
                import logging, numpy as np
                from .config import settings
                def at_risk(seed):
                    logging.getLogger(__name__).info("seed %s", seed)
                    return float(np.quantile(np.random.default_rng(seed).normal(size=100), settings.level))
            """,
        },
    ),
    "shocks inside shocks": (
        ["tasks", "dask"],
        """
        import scenario
        def run(size):
            with scenario.Shock(size): return scenario.price()
        with scenario.Shock(0.05): see(each(run, [0, 0.01]))
        see(each(run, [0, 0.01]))
        """,
        {
            "scenario": """
                STACK = []
                class Shock:
                    def __init__(self, size): self.size = size
                    def __enter__(self): STACK.append(self)
                    def __exit__(self, *error): STACK.pop()
                def price(): return 100 / (1.02 + sum(it.size for it in STACK))
            """
        },
    ),
    "a backtest that clears a cache each day": (
        ["tasks", "executor"],
        """
        import market
        for day in (1, 2):
            market.roll_to(day)
            see(each(market.discount, [1, 2, 1]))
        """,
        {
            "market": """
                CACHE, DAY = {}, 0
                def roll_to(day):
                    global DAY
                    DAY = day
                    CACHE.clear()
                def discount(years):
                    if years not in CACHE: CACHE[years] = (1 + 0.01 * DAY) ** -years
                    return CACHE[years]
            """
        },
    ),
    "trades that look their curve up as they are loaded": (
        ["executor"],
        """
        import rates
        rates.CURVES["USD"].rate = 2
        see(each(lambda number: rates.BOOK[number].curve.rate, [0]))
        """,
        {
            "rates": """
                class Curve: rate = 1
                class Trade:
                    def __init__(self, key): self.key, self.curve = key, CURVES[key]
                    def __getstate__(self): return self.key
                    def __setstate__(self, key): self.__init__(key)
                CURVES = {"USD": Curve()}
                BOOK = [Trade("USD")]
            """
        },
    ),
    "members, factories and keys of each process": (
        ["tasks"],
        """
        import rates
        rates.STATE["rate"] = 2
        see([rates.IDS["first"], rates.Desk.RATES.folder == rates.own_name()])
        see(each(rates.look, ["second"]))
        """,
        {
            "rates": """
                import collections, enum, functools, os, threading
                def own_name(): return f"worker-{os.getpid()}"
                class Desk(enum.Enum):
                    RATES = 1
                    @functools.cached_property
                    def folder(self): return own_name()
                def counter(count=0):
                    def take():
                        nonlocal count
                        return (count := count + 1)
                    return take, lambda: count
                take, taken = counter()
                IDS = collections.defaultdict(take)
                STATE = {"lock": threading.Lock(), "rate": 1, own_name(): 5}
                def look(key):
                    before, _ = taken(), IDS[key]
                    return [Desk.RATES.folder == own_name(), taken() - before, STATE.get(own_name())]
            """
        },
    ),
    "mocks in a module": (
        ["tasks", "executor", "dask"],
        """
        import rates
        from unittest import mock
        with mock.patch("rates.rate", return_value=0.25): see(each(rates.price, [5]))
        with mock.patch("rates.rate", side_effect=lambda: 1): see(each(rates.price, [5]))
        see(each(rates.price, [5]))
        """,
        {
            "rates": """
                def rate(): return 0
                def price(size): return size / (1 + rate())
            """
        },
    ),
    "wrappers that a module or a library installs": (
        ["tasks", "executor"],
        """
        import numpy, rates
        rates.price(1)
        rates.price = numpy.errstate(all="ignore")(rates.price)
        see(each(rates.price, [5]))
        """,
        {
            "rates": """
                import functools
                def rate(): return 0
                @functools.cache
                def set_up():
                    global rate
                    rate = functools.wraps(real := rate)(lambda: real() + 1)
                def price(size): return set_up() or size / (1 + rate())
            """
        },
    ),
    "a spy that has recorded a lock": (
        ["tasks", "executor"],
        """
        import threading, rates
        from unittest import mock
        with mock.patch("rates.rate", autospec=True, side_effect=rates.rate):
            rates.rate(threading.Lock())
            see(each(rates.price, [5]))
        """,
        {"rates": "def rate(lock=None): return 1\ndef price(size): return size / (1 + rate())"},
    ),
    "positions that are shocked in place": (
        ["tasks"],
        """
        import data
        def exposure(desk): return float(data.POSITIONS.query("desk == @desk").eval("size * price").sum())
        data.POSITIONS.loc[data.POSITIONS.desk == "a", "price"] *= 0.8
        see(each(exposure, "ab"))
        """,
        {
            "data": """
                import pandas as pd
                POSITIONS = pd.DataFrame({"desk": list("aab"), "size": [1, 2, 3], "price": [10.0, 20, 40]})
            """
        },
    ),
}


@pytest.mark.parametrize(("name", "way"), [(name, way) for name in AGREEING for way in AGREEING[name][0]])
def test_a_risk_program_gives_what_it_gives_in_one_process(site, name, way):
    compare(site, way, *AGREEING[name][1:])


def lazy_market(part: str) -> tuple[str, dict[str, str]]:
    module = f"""
        import random, threading
        class Market:
            def __init__(self): self.rate, self.part = 0, {part}
        MARKET = None
        def current():
            global MARKET
            if MARKET is None: MARKET = Market()
            return MARKET
        def price(size): return size / (1 + current().rate)
    """
    return "import market; market.current().rate = 0.25; see(each(market.price, [5]))", {"market": module}


def with_rates(script: str, module: str) -> tuple[str, dict[str, str]]:
    return "import rates\n" + textwrap.dedent(script), {"rates": module}


def held_curve(code: str) -> tuple[str, dict[str, str]]:
    return with_rates(
        "rates.CURVE['rate'] = 0.25; see(each(lambda key: rates.look_up(key), ['rate']))",
        f"import functools, operator, types\nCURVE = {{'rate': 0}}\n{code}",
    )


HOLDERS = {
    "closure": "look_up = (lambda curve: lambda key: curve[key])(CURVE)",
    "partial": "look_up = functools.partial(operator.getitem, CURVE)",
    "view": "VIEW = types.MappingProxyType(CURVE)\ndef look_up(key): return VIEW[key]",
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_task_sees_a_change_to_a_variable_that_it_reads_through_a_holder(site, holder):
    compare(site, "tasks", *held_curve(HOLDERS[holder]))


@pytest.mark.parametrize("name", ['"models." + name', 'f"models.{name}"'])
def test_a_task_sees_a_change_to_the_module_that_it_chooses_from_a_package(site, name):
    script = f"""
        import importlib, models.merton
        models.merton.VOLATILITY = 0.5
        see(each(lambda name: importlib.import_module({name}).volatility(), ["merton"]))
    """
    model = "VOLATILITY = 0.2\ndef volatility(): return VOLATILITY"
    compare(site, "tasks", script, {"models/__init__": "", "models/merton": model})


def after_a_set_up(module: str) -> tuple[str, dict[str, str]]:
    script = f"""
        import formats, importlib, models.chosen
        formats.set_up()
        def run(name):
            {module}
            return model.kind()
        see(each(run, ["chosen"]))
    """
    formats = """
        import mimetypes
        STATE = {}
        def set_up():
            if not STATE.get("is_ready"): mimetypes.add_type("text/curve", ".curve"); STATE["is_ready"] = True
    """
    model = "import formats, mimetypes\ndef kind(): formats.set_up(); return mimetypes.guess_type('a.curve')"
    return script, {"formats": formats, "late": model, "models/__init__": "", "models/chosen": model}


def keyed_by(patch: str) -> tuple[str, dict[str, str]]:
    script = f"""
        import functools, rates
        rates.rate = {patch}
        import pricer
        see(each(lambda _: pricer.LABELS.get(rates.rate), [5]))
    """
    pricer = "from rates import rate\nLABELS = {rate: 'base'}"
    return script, {"rates": "def rate(): return 0", "pricer": pricer}


def cleared_cache(decorator: str) -> tuple[str, dict[str, str]]:
    script = f"""
        import functools
        CACHE, real = {{}}, rates.rate
        {decorator}
        def cached(year): return CACHE.setdefault(year, real(year))
        def run(shocks):
            for rates.SHOCK in shocks: CACHE.clear(); price = rates.price(1)
            return price
        rates.rate = cached
        see(each(run, [[1, 2]]))
    """
    module = "SHOCK = 0\ndef rate(year): return year * SHOCK\ndef price(year): return 100 + rate(year)"
    return with_rates(script, module)


WRAPPED = {
    "a cache that tasks clear": ("tasks", *cleared_cache("@functools.wraps(real)")),
    "a key": ("executor", *keyed_by("functools.wraps(rates.rate)(lambda: 0)")),
    "a cached set-up": (
        "executor",
        *with_rates(
            """
            import functools
            @functools.cache
            def set_up(): rates.rate = functools.wraps(real := rates.rate)(lambda: real() + 1)
            set_up()
            see(each(lambda _: set_up() or rates.rate(), [5]))
            """,
            "def rate(): return 0",
        ),
    ),
}


@pytest.mark.parametrize("use", WRAPPED)
def test_a_scripts_wrapper_of_a_modules_function_does_no_harm(site, use):
    compare(site, *WRAPPED[use])


DIFFERING = {
    "W258-statement": ("tasks", *after_a_set_up("import late as model")),
    "W258-package": ("tasks", *after_a_set_up("model = importlib.import_module('models.' + name)")),
    **{
        f"W256-{way}": (
            way,
            *with_rates(
                """
                from unittest import mock
                with mock.patch("rates.rate", autospec=True, return_value=0.25): see(each(rates.price, [5]))
                """,
                "def rate(): return 0\ndef price(size): return size / (1 + rate())",
            ),
        )
        for way in ("tasks", "executor")
    },
    "W256-script": (
        "tasks",
        *with_rates(
            """
            import functools
            rates.rate = functools.wraps(rates.rate)(lambda: 0.25)
            see(each(rates.price, [5]))
            """,
            "def rate(): return 0\ndef price(size): return size / (1 + rate())",
        ),
    ),
    "W256-ended": (
        "tasks",
        """
        import rates
        from unittest import mock
        with mock.patch("rates.rate", lambda: 3): import stressed
        see(each(lambda size: (stressed.price(size), rates.rate()), [5]))
        """,
        {
            "rates": "def rate(): return 0",
            "stressed": "from rates import rate\ndef price(size): return size * rate()",
        },
    ),
    "W256-module": (
        "tasks",
        "import rates, stress; see(each(rates.price, [5]))",
        {
            "rates": "def rate(): return 0\ndef price(size): return size / (1 + rate())",
            "stress": "import functools, rates\nrates.rate = functools.wraps(rates.rate)(lambda: 0.25)",
        },
    ),
    "W256-class": (
        "executor",
        """
        import rates
        from unittest import mock
        class Stressed:
            def price(self): return 1
        with mock.patch("rates.Bond", Stressed): import book
        see(each(lambda _: (book.Bond().price(), rates.Bond().price()), [5]))
        """,
        {"rates": "class Bond:\n    def price(self): return 5", "book": "from rates import Bond"},
    ),
    "W311-lambda": ("executor", *keyed_by("lambda: 2")),
    "W311-cache": ("tasks", *cleared_cache("")),
    "W240-records": (
        "tasks",
        *book_of("[{'trade': Bond(it)} for it in range(2000)]", "book.TRADES[number]['trade']"),
    ),
    "W240-array": (
        "tasks",
        *book_of("__import__('numpy').array([Bond(it) for it in range(9)])", "book.TRADES[number]"),
    ),
    "W241": (
        "tasks",
        *with_rates(
            "rates.Market().rate = 0.25; see(each(rates.price, [5]))",
            """
            class Singleton(type):
                instances = {}
                def __call__(cls):
                    if cls not in cls.instances: cls.instances[cls] = super().__call__()
                    return cls.instances[cls]
            class Market(metaclass=Singleton):
                def __init__(self): self.rate = 0
            def price(size): return size / (1 + Market().rate)
            """,
        ),
    ),
    "W242": (
        "tasks",
        """
        import config, importlib
        config.RATE = 0.25
        see(each(lambda name: importlib.import_module(name).Bond(5).price(), ["products"]))
        """,
        BOOK,
    ),
    "W243-module": (
        "tasks",
        """
        import importlib, models.merton
        models.merton.VOLATILITY = 0.5
        see(each(lambda name: importlib.import_module(name).volatility(), ["models.merton"]))
        """,
        {"models/__init__": "", "models/merton": "VOLATILITY = 0.2\ndef volatility(): return VOLATILITY"},
    ),
    "W243-attribute": (
        "tasks",
        *with_rates(
            """
            class Engine:
                def __init__(self, settings): self.settings = settings
                def spread(self, rating): return getattr(self.settings, rating + "_SPREAD")
            rates.AA_SPREAD = 0.25
            see(each(Engine(rates).spread, ["AA"]))
            """,
            "AA_SPREAD = 0",
        ),
    ),
    "W243-cache": (
        "tasks",
        *held_curve(
            "def make(curve, cache): return lambda key: cache.setdefault(key, curve[key])\n"
            "look_up = make(CURVE, {})"
        ),
    ),
    "W244-lock": ("tasks", *lazy_market("threading.Lock()")),
    "W244-generator": ("tasks", *lazy_market("random.Random(0)")),
    "W244-pool": ("executor", *lazy_market("threading.Lock()")),
    "W245": (
        "executor",
        *with_rates(
            """
            def sensitivity(number):
                base = rates.BOOK[number].price()
                rates.CURVES["USD"].rate += 0.25
                return rates.BOOK[number].price() - base
            rates.CURVES["USD"].rate = 1
            see(each(sensitivity, [0]))
            """,
            """
            class Curve: rate = 0.5
            class Bond:
                def __init__(self, curve): self.curve = curve
                def price(self): return 100 / (1 + self.curve.rate)
            CURVES = {"USD": Curve()}
            BOOK = [Bond(CURVES["USD"])]
            """,
        ),
    ),
    "W246": (
        "tasks",
        *with_rates(
            "rates.Rating.A.loss = 0.3; see(each(lambda size: size * rates.Rating.A.loss, [5]))",
            """
            import enum
            class Rating(enum.Enum):
                A = 1, 0.01
                def __init__(self, rank, loss): self.loss = loss
            """,
        ),
    ),
    "W248": (
        "tasks",
        *with_rates(
            """
            rates.LOSS["senior"], rates.LOSS.default_factory = 0.3, lambda: 0.9
            see(each(lambda key: rates.LOSS[key], ["junior"]))
            """,
            "import collections\nLOSS = collections.defaultdict(lambda: 0.45)",
        ),
    ),
    "W249": (
        "tasks",
        *with_rates(
            "del rates.STATE['shock']; see(each(lambda key: rates.STATE.get(key), ['shock']))",
            "import threading\nSTATE = {'shock': 1, 'lock': threading.Lock()}",
        ),
    ),
}


@pytest.mark.parametrize("bug", DIFFERING)
def test_a_known_difference_in_a_risk_program_is_gone(site, bug):
    compare(site, *DIFFERING[bug])


def test_a_module_that_only_tasks_import_has_the_settings_of_each_call(site):
    site.write("home/job/config.py", "RATE = 0")
    site.write("home/job/pricer.py", "from config import RATE\ndef price(size): return size * RATE")
    site.add_nodes()
    driver = site.start("""
        import config
        def price(size):
            from pricer import price
            return price(size)
        first = run(price, 5)
        config.RATE = 0.25
        report([first, run(price, 5)])
        tenure.local("pricer.RATE")
        report(run(price, 5))
        """)
    assert driver.read() == [0, 1.25], driver.output()
    assert driver.read() == 1.25, driver.output()


LIBRARY = """
    import sys, types
    class Number:
        def __init__(self, context): self.context, self.digits = context, context.digits
        def __reduce__(self): return Number, (self.context,)
    class Context:
        def __init__(self): self.digits = 15; self.one = Number(self)
        def wrap(self): return lambda: self.digits
    context = Context()
    digits = context.wrap()
    class Guarded(types.ModuleType): pass
    sys.modules[__name__].__class__ = Guarded
"""
"""It is built as mpmath is."""


@pytest.mark.parametrize(
    "call",
    [
        "exact.digits()",
        pytest.param(
            "digits()", id="W310", marks=pytest.mark.xfail(reason="W310", raises=AssertionError, strict=True)
        ),
    ],
)
def test_a_task_uses_a_library_whose_module_has_a_class_of_its_own(site, call):
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/exact.py", LIBRARY)
    site.add_nodes()
    script = f"import exact; from exact import digits; exact.context.digits = 50; report(run(lambda: {call}))"
    driver = site.start(script)
    assert driver.read() == 50, driver.output()


PROGRAM_REMEDIES = {
    "settings from the command line": send("risk.config.settings", "risk.engine.settings"),
    "shocks inside shocks": send("scenario.STACK"),
    "a backtest that clears a cache each day": setup("market.roll_to(day)", "market.DAY"),
    "trades that look their curve up as they are loaded": as_set_up(
        'rates.CURVES["USD"].rate = 2', "rates", "rates.BOOK rates.CURVES"
    ),
    "members, factories and keys of each process": local(
        "rates.IDS", "rates.STATE", "rates.take", "rates.taken"
    )
    + local("rates.Desk.RATES").naming(),
    "wrappers that a module or a library installs": setup("rates.price(1)", "rates.rate")
    + as_set_up('rates.price = numpy.errstate(all="ignore")(rates.price)', "numpy, rates", "rates.price"),
    "positions that are shocked in place": send("data.POSITIONS"),
}

REMEDIES = {
    **cases(
        test_a_risk_program_gives_what_it_gives_in_one_process,
        {f"{name}-{way}": it for name, it in PROGRAM_REMEDIES.items() for way in AGREEING[name][0]},
    ),
    **cases(
        test_a_task_sees_a_change_to_a_variable_that_it_reads_through_a_holder,
        {
            "closure": send("rates.CURVE", "rates.look_up"),
            "partial": send("rates.CURVE", "rates.look_up"),
            "view": send("rates.CURVE", "rates.VIEW"),
        },
    ),
    **cases(
        test_a_known_difference_in_a_risk_program_is_gone,
        {
            "W241": send("rates.Singleton.instances"),
            "W243-cache": send("rates.CURVE", "rates.look_up"),
            "W244-generator": send("market.MARKET"),
            "W244-lock": send("market.MARKET"),
            "W244-pool": send("market.MARKET"),
            "W245": send("rates.BOOK", "rates.CURVES"),
            "W246": send("rates.Rating.A.loss").naming("rates.Rating.A"),
            "W248": send("rates.LOSS"),
            "W249": send("rates.STATE"),
            "W258-package": local("formats.STATE"),
            "W258-statement": setup("formats.set_up()", "formats.STATE"),
        },
    ),
    "test_a_scripts_wrapper_of_a_modules_function_does_no_harm[a cached set-up]": local("rates.rate"),
    "test_a_task_uses_a_library_whose_module_has_a_class_of_its_own[exact.digits()]": send(
        "exact.context.digits"
    ),
}

EXPECTED_ERRORS = {
    "test_a_task_uses_a_library_whose_module_has_a_class_of_its_own": "has no attribute 'digits'",
}
