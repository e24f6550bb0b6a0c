"""A program gives on a cluster what it gives in one process, also if a node dies under it.

Each runs on one worker, so that whatever a task leaves behind is there for the next. `fault()` marks where
the node is killed, and `large` keeps a result on its node, so that it has to be rebuilt.
"""

import json
import subprocess
import sys
import textwrap

import pytest

from support.remedies import edit, local, send, setup

pytestmark = pytest.mark.by_version

# Stands in for the package: a call runs at once, and a handle is its value.
IN_ONE_PROCESS = """
    import types

    def remote(function=None, num_returns=1, **options):
        if function is None:
            return lambda function: remote(function, num_returns)
        def call(*args, **kwargs):
            import copy
            value = function(*args, **kwargs)
            return value if num_returns == 1 else [copy.deepcopy(each) for each in value]
        return types.SimpleNamespace(remote=call)

    def local(*names): pass
    def put(value): return value
    def get(value, timeout=None): return value
"""

START = """
import dataclasses, enum, functools, json, random, tenure
from tenure import put, remote
def get(handles): return tenure.get(handles, timeout=60)
def call(function, *args): return get(remote(function).remote(*args))
def large(value): return value, bytes(100_000)
first = remote(lambda pair: pair[0])
seen = []
see = seen.append
"""

MODULES = {
    "constants": """
        import decimal, os, numpy as np
        VALUES = [str(decimal.Decimal(1) / 3), str(np.log(np.zeros(1))), os.environ.get("MODE")]
        def values(): return VALUES
    """,
    "flagged": """
        import os
        TABLE = None
        def table():
            global TABLE
            if "IS_LOADED" not in os.environ: TABLE, os.environ["IS_LOADED"] = [1, 2], "yes"
            return TABLE
    """,
    "once": """
        import decimal, functools, os
        @functools.cache
        def set_up():
            os.environ.setdefault("DESK", "rates")
            decimal.getcontext().prec = 5
        def read(): return set_up() or [os.environ["DESK"], str(decimal.Decimal(1) / 3)]
    """,
    "cached": """
        import abc, functools, os, pathlib, sys
        class Kind(abc.ABC): pass
        class Files:
            @staticmethod
            @functools.lru_cache
            def read(path): return pathlib.Path(path).read_text()
        def load(path): return Files.read(path)
        @functools.cache
        def set_up(): sys.set_ups = getattr(sys, "set_ups", 0) + 1
        PATHS = 1
        @functools.lru_cache
        def settings(): return {"paths": PATHS, "days": 1}
        @functools.cache
        def log(): return open(os.environ["LOG"], "w")
    """,
    "formats": """
        import pandas as pd
        def money(value): return f"{value:.2f}"
        pd.options.display.float_format = money
    """,
    "dispatch": """
        import functools
        @functools.singledispatch
        def value(of): return -1
    """,
    "objects": """
        import functools, operator, pathlib
        PATH, PARTIAL, GETTER = pathlib.PurePath("old"), functools.partial(int, 0), operator.itemgetter(0)
        class Model: rate = 0
    """,
    "market": """
        CURVE = {"rate": 0.0}
        def shift(rate): CURVE["rate"] = rate

        MISSING, VOLATILITY, PARAMETERS = object(), 0.1, {"paths": 1}
        def rate(): return CURVE["rate"]
        def volatility(): return VOLATILITY
        def find(default=MISSING): return default
        class Loan:
            def price(self): return 100 / (1 + CURVE["rate"])
    """,
    "config": """
        import functools, random, threading, numpy as np
        RATE, PARAMETERS, SUBMITTED, LOCK = 0.0, {"paths": 1}, [], None
        TABLE, IS_LOADED, IS_SET_UP, RNG, CURVE = np.zeros(200_000), False, False, None, None
        def set_rate(rate):
            global RATE
            RATE = rate
        def paths(parameters=PARAMETERS): return parameters["paths"]
        @functools.cache
        def discount(): return 1 / (1 + RATE)
        def curve():
            global CURVE
            CURVE = CURVE or [RATE]
            return CURVE
        def total():
            global IS_LOADED
            if not IS_LOADED:
                TABLE[:] += 1
                IS_LOADED = True
            return TABLE.sum()
        def set_up():
            global IS_SET_UP, LOCK
            if not IS_SET_UP:
                np.set_printoptions(precision=2)
                IS_SET_UP = True
            return str(np.array([1 / 3]))
        def lock():
            global LOCK
            LOCK = LOCK or threading.Lock()
            return LOCK
        def draw():
            global RNG
            RNG = RNG or random.Random()
            return RNG.random()
        def model(): return "flat"
        def named(): return model()
        @functools.singledispatch
        def fee(trade): return 0
        class Swap:
            spread, cap = 0, 1
            class Leg: days = 360
            def __float__(self): return RATE + self.spread
    """,
    "ids": """
        LAST, SURFACE = 0, None
        def take():
            global LAST
            LAST += 1
            return LAST
        def use(surface):
            global SURFACE
            SURFACE = surface
        def first():
            global SURFACE
            if SURFACE is None: SURFACE = [0.0]
            return SURFACE[0]
    """,
    "derived": """
        from config import RATE
        DOUBLE = 2 * RATE
        def double(): return DOUBLE
    """,
    "early": """
        from config import RATE
        def rate(): return RATE
    """,
    "engine": """
        import random, threading, types, tenure, uuid, numpy as np
        class Engine:
            def __init__(self): self.lock, self.rng, self.paths = threading.Lock(), random.Random(), 1
        ENGINE, SETTINGS, SHOCKS, MEMO = Engine(), types.SimpleNamespace(rate=0), [], {}
        rate = (lambda settings: lambda: settings.rate)(SETTINGS)
        def square(number):
            MEMO[number] = number * number
            return MEMO[number]

        RUN, TOTALS, LOADS = uuid.uuid4().hex, np.zeros(1), 0
        def load():
            global LOADS
            if not LOADS: TOTALS[0], LOADS = TOTALS[0] + 1, 1
            return TOTALS[0]
        one, other = (tenure.remote(lambda: RUN and load()) for _ in range(2))
    """,
    "plugin": """
        import engine
        engine.SHOCKS.append(0.1)
        def shocks(): return engine.SHOCKS
    """,
    "dice": """
        import random
        RNG = random.Random(0)
        def seed(number): RNG.seed(number)
    """,
    "book": """
        import tenure, uuid
        RUN, TRADES, IS_LOADED, SHOCK = uuid.uuid4().hex, [], False, 0
        def load():
            global IS_LOADED
            if not IS_LOADED:
                TRADES.append(7)
                IS_LOADED = True
            return TRADES

        @tenure.remote
        def total(): return [len(RUN), sum(load())]

        @tenure.remote
        def count(): return [len(RUN), len(load())]

        @tenure.remote
        def largest(): return load() and max(TRADES) * len(TRADES)

        @tenure.remote
        def shock(): return SHOCK

        @tenure.remote
        def stress(size):
            global SHOCK
            SHOCK = size
            return tenure.get(shock.remote())
    """,
    "pricing": """
        import collections, dataclasses, enum, functools, os, tenure
        from market import CURVE, shift

        Row = collections.namedtuple("Record", "trade price")
        Side = enum.Enum("Direction", "BUY SELL")
        Trade = dataclasses.make_dataclass("Trade", ["size"])
        def make_model(rate):
            class Priced:
                def rate(self): return rate
            return Priced
        Model = make_model(0.05)
        MODEL, HISTORY = make_model(0.05)(), tenure.put(0)
        MISSING, SPREAD, LIMITS, TABLE, IS_LOADED = object(), 0.0, {"desk": 1}, [], False
        DESK = os.path.basename(os.getcwd()) if os.path.exists("only-the-driver-has-this") else "unknown"

        def look_up(): return MISSING
        def spread(): return SPREAD
        def set_level(level):
            global LEVEL
            LEVEL = level
        def load():
            global IS_LOADED
            if not IS_LOADED:
                TABLE.append(7)
                IS_LOADED = True
        def logged(function):
            return functools.wraps(function)(lambda *args: function(*args))

        @tenure.remote
        def shifted(rate, curve=CURVE):
            shift(rate)
            return [CURVE["rate"], curve["rate"], look_up() is MISSING]

        @tenure.remote
        @logged
        def level(value):
            set_level(value)
            note(value)
            return [LEVEL, NOTES[-1]]

        @tenure.remote
        def settings(): return [SPREAD, spread(), dict(LIMITS), DESK]

        @tenure.remote
        def inputs(): return [MODEL.rate(), tenure.get(HISTORY)]

        @tenure.remote
        def through_a_child(): return tenure.get(settings.remote())

        @tenure.remote
        def total(): return load() or sum(TABLE)

        @tenure.remote
        def count(): return load() or len(TABLE)

        @tenure.remote
        def depth(left): return left and 1 + tenure.get(depth.remote(left - 1))

        def pricer(factor):
            return lambda rate: shift(rate) or note(rate) or factor * CURVE["rate"]

        NOTES = []
        def note(value): NOTES.append(value)
    """,
}

PROGRAMS = {
    "the driver seeds a module's generator": """
        import dice
        dice.seed(5)
        see(call(lambda: dice.RNG.random()))
    """,
    "a function extends a module's large table": """
        import config
        def stress(curve): curve.extend([0.5, bytes(17 << 20)])
        stress(config.curve())
        see(call(lambda: len(config.curve())))
    """,
    "a recursive task's child has its parent's variable": """
        import os
        @remote
        def node(is_root):
            if is_root: os.environ["MODE"] = "stress"
            return get(node.remote(False)) if is_root else os.getenv("MODE")
        see(get(node.remote(True)))
    """,
    "an import sets a variable": """
        import os, pathlib
        pathlib.Path("scenario.py").write_text("import os; os.environ['SCENARIO'] = 'up'")
        __import__("importlib").invalidate_caches(), __import__("scenario")
        see(call(lambda: os.environ.get("SCENARIO", "base")))
    """,
    "an option of pandas is a function that reads a global": """
        import pandas as pd
        pd.set_option("display.float_format", lambda it: f"{it:.{DIGITS}f}")
        task = remote(lambda: pd.Series([1 / 3]).to_string())
        for DIGITS in (2, 4): see(get(task.remote()))
    """,
    "the script changes the result of a module's cached function": """
        import cached
        child = remote(lambda: dict(cached.settings()))
        parent = remote(lambda: get(child.remote()))
        def main():
            cached.PATHS = 7
            settings = cached.settings()
            for settings["days"] in (2, 3, 2):
                see([get(child.remote()), get(parent.remote())])
            cached.settings.cache_clear()
            see(get(child.remote()))
            cached.settings()["days"] = 2
            see(get(child.remote()))
        main()
    """,
    "a large table that the script extends through its loader": """
        import config
        config.curve().extend([0.5, bytes(17 << 20)])
        see(call(lambda: len(config.curve())))
    """,
    "a child has its parent's options of pandas": """
        import pandas
        child = remote(lambda: pandas.get_option("display.precision"))
        parent = remote(lambda digits: pandas.set_option("display.precision", digits) or get(child.remote()))
        see([get(parent.remote(digits)) for digits in (2, 3)])
    """,
    "a type that the script registers between calls": """
        @functools.singledispatch
        def value(of): return -1
        task = remote(lambda: value(1))
        def register(number): value.register(int, lambda _: number)
        for number in range(4):
            see(get(task.remote()))
            register(number)
    """,
    "a child has its parent's environment variables": """
        import os
        read = remote(lambda: os.environ.get("RATE"))
        child = remote(lambda: [os.environ.get("RATE"), get(read.remote())])
        def parent(*rates):
            found = []
            for rate in rates:
                os.environ.update(RATE=rate) if rate else os.environ.pop("RATE", None)
                found.append(child.remote())
            return get(found)
        see([call(parent, *rates) for rates in ("2", "2", "34", ["5", None], "2")])
    """,
    "a task has its caller's decimal context and NumPy's settings": """
        import decimal, numpy as np
        child = remote(lambda: [str(decimal.Decimal(2) / 3), str(np.ones(1) / 3), np.geterr()["divide"]])
        def parent(digits):
            with decimal.localcontext(prec=digits), np.printoptions(digits), np.errstate(divide="raise"):
                inside = child.remote()
            return get([inside, child.remote()])
        see([call(parent, digits) for digits in (2, 3, 2)])
        for rounding in (decimal.ROUND_DOWN, decimal.ROUND_HALF_EVEN):
            decimal.getcontext().rounding = rounding
            see([get(child.remote()), call(parent, 4)])
        see([np.set_printoptions(digits) or get(child.remote()) for digits in (1, 5, 8)])
    """,
    "a set-up that ran once is not undone by a parent's settings": """
        import once
        leaf = remote(lambda: once.read())
        middle = remote(lambda: [once.read(), get(leaf.remote())])
        root = remote(lambda: get(middle.remote()))
        see([get(each.remote()) for each in (root, leaf, middle, root, leaf)])
    """,
    "a child has each new value of its parent's variable": """
        import os
        child = remote(lambda: os.environ.get("RATE"))
        parent = remote(lambda rate: os.environ.update(RATE=rate) or get(child.remote()))
        see([get(parent.remote(rate)) for rate in "234"])
    """,
    "a parent clears the attributes of its child's helper": """
        def count():
            count.calls = getattr(count, "calls", 0) + 1
            return count.calls
        child = remote(lambda: count())
        parent = remote(lambda: vars(count).clear() or get(child.remote()))
        see([get(parent.remote()) for _ in range(4)])
    """,
    "a module is not imported with the settings that its caller made later": """
        import constants, decimal, numpy as np
        decimal.getcontext().prec = 4
        np.seterr(all="raise")
        see([call(lambda: 1), call(constants.values), call(lambda: str(decimal.Decimal(1) / 3))])
    """,
    "a module is not imported with the variables that a parent set later": """
        import constants, os
        read = remote(lambda: os.environ["MODE"])
        middle = remote(lambda: [constants.values(), get(read.remote())])
        see(call(lambda: os.environ.update(MODE="stress") or [get(read.remote()), get(middle.remote())]))
    """,
    "a set-up that ran once overrules its caller's earlier setting": """
        import decimal, once
        decimal.getcontext().prec = 10
        child = remote(lambda: once.read())
        see([call(lambda: [get(child.remote()) for _ in range(3)]), get(child.remote()), call(once.read)])
    """,
    "a child does not take a set-up for done because its parent has its variable": """
        import flagged
        child = remote(lambda: flagged.table())
        see(call(lambda: [flagged.table(), get(child.remote())]))
    """,
    "a child does not take the script's set-up for done": """
        import mimetypes, os
        def kind():
            if "IS_READY" not in os.environ:
                os.environ["IS_READY"] = mimetypes.add_type("text/csv", ".trades") or "yes"
            return mimetypes.guess_type("a.trades")[0]
        child = remote(kind)
        see(call(lambda: [kind(), get(child.remote())]))
    """,
    "a child does not take the set-up of its argument for done": """
        import flagged
        child = remote(lambda function: function())
        see(call(lambda: [flagged.table(), get(child.remote(flagged.table))]))
    """,
    "an argument does not empty a file again if its variable says that it has": """
        import os, pathlib, tempfile
        class Report:
            def add(self, path, row):
                if "HAS_REPORT" not in os.environ:
                    open(path, "w").close()
                    os.environ["HAS_REPORT"] = "1"
                with open(path, "a") as file: file.write(row)
        with tempfile.NamedTemporaryFile() as file:
            Report().add(file.name, "a"), call(lambda it, path: it.add(path, "b"), Report(), file.name)
            see(pathlib.Path(file.name).read_text())
    """,
    "an argument whose method sets a variable has its caller's value": """
        import os, uuid
        class Scenario:
            def choose(self):
                if "MODE" not in os.environ: os.environ["MODE"] = "stress"
            def name(self):
                if "RUN" not in os.environ: os.environ["RUN"] = uuid.uuid4().hex
                return os.environ["RUN"]
            def is_wide(self, widen=False):
                if os.getenv("WIDE"): return True
                if widen: os.environ["WIDE"] = "1"
                return False
        (scenario := Scenario()).choose(), scenario.is_wide(True)
        see(scenario.name() == call(lambda it: it.name(), scenario))
        see(call(lambda it: [os.environ["MODE"], it.is_wide()], scenario))
    """,
    "a function that is still running keeps its children from nesting": """
        import os
        child = remote(lambda function: function(function))
        def spread(function):
            if "IS_NESTED" in os.environ: return "serial"
            os.environ["IS_NESTED"] = "1"
            return ["parallel", get(child.remote(function))]
        see(spread(spread))
    """,
    "a module that only a child imports is not imported with its parent's settings": """
        import constants, decimal
        def values():
            import constants
            return constants.values()
        child = remote(values)
        see(call(lambda: setattr(decimal.getcontext(), "prec", 4) or get(child.remote())))
    """,
    "nor with its parent's variables, unless that import is the first": """
        import decimal, importlib, os
        child = remote(lambda: importlib.import_module("constants").values())
        def parent(mode):
            os.environ["MODE"] = mode
            with decimal.localcontext(prec=4): return get(child.remote())
        decimal.getcontext().prec = 9
        import constants
        decimal.getcontext().prec = 6
        inner = remote(parent)
        see([call(lambda: get(inner.remote("flat"))), call(parent, "up"), call(parent, "down")])
    """,
    "a child's first import has its parent's settings": """
        import decimal, os
        child = remote(lambda: __import__("constants").values())
        def parent():
            os.environ["MODE"], decimal.getcontext().prec = "up", 4
            return get(child.remote())
        see(call(parent))
    """,
    "a child has its parent's directory": """
        import os
        child = remote(lambda: os.getcwd())
        parent = remote(lambda folder: os.chdir(folder) or get(child.remote()))
        see([get(parent.remote(folder)) for folder in ("/usr", "/etc")])
    """,
    "a task has the driver's directory, and a module that of its import": """
        import os, pathlib, shutil, tempfile
        home, start = pathlib.Path(tempfile.mkdtemp()), os.getcwd()
        call(int), os.chdir(home), pathlib.Path("rate").write_text("0")
        pathlib.Path(start, "rates.py").write_text("RATE = open('rate').read()")
        __import__("importlib").invalidate_caches(), __import__("sys").path.insert(0, start)
        import rates
        child = remote(lambda: [rates.RATE, open("rate").read()])
        for day, rate in ("a1", "b2", "a3"):
            os.mkdir(day), os.chdir(day), pathlib.Path("rate").write_text(rate)
            see([get(child.remote()), call(lambda: get(child.remote()))])
            os.chdir(home), shutil.rmtree(day)
        os.chdir(start), shutil.rmtree(home)
    """,
    "a task has the new directory at the path of one that was renamed": """
        import contextlib, os, pathlib, tempfile
        task = remote(lambda: open("rate").read())
        with tempfile.TemporaryDirectory() as home:
            for day in "123":
                os.mkdir(work := f"{home}/work"), pathlib.Path(work, "rate").write_text(day)
                call(int)
                with contextlib.chdir(work): see(get(task.remote()))
                os.rename(work, f"{home}/{day}")
    """,
    "the script clears a cache": """
        import pathlib, tempfile
        with tempfile.TemporaryDirectory() as folder:
            load = functools.cache(lambda: pathlib.Path(folder, "rate").read_text())
            task = remote(lambda: load())
            for rate in "12":
                pathlib.Path(folder, "rate").write_text(rate), load.cache_clear()
                see(get(task.remote()))
    """,
    "the script registers its class with an abstract one": """
        import numbers
        class Money: pass
        numbers.Number.register(Money)
        see(call(lambda: isinstance(Money(), numbers.Number)))
    """,
    "the script clears a module's cache, which needs no new worker and clears no other": """
        import cached, os, pathlib, sys, tempfile
        child = remote(lambda path: [cached.load(path), cached.set_up() or sys.set_ups, os.getpid()])
        parent = remote(lambda path: get(child.remote(path)))
        with tempfile.NamedTemporaryFile() as file:
            found = []
            for rate in "123":
                pathlib.Path(file.name).write_text(rate), cached.Files.read.cache_clear()
                found += [get(it.remote(file.name)) for it in (child, parent)]
        see([[it[:2] for it in found], len({it[2] for it in found}) <= 3])
    """,
    "the script registers classes between calls": """
        import cached, collections.abc, decimal, numbers
        class Money: pass
        def kinds(it):
            import cached
            return [isinstance(it, kind) for kind in (cached.Kind, numbers.Real, collections.abc.Sequence)]
        child = remote(kinds)
        parent = remote(lambda it: get(child.remote(it)))
        for kind, cls in (cached.Kind, Money), (numbers.Real, decimal.Decimal), (cached.Kind, list):
            kind.register(cls)
            see([get(task.remote(it)) for it in (Money(), decimal.Decimal(), []) for task in (child, parent)])
    """,
    "a hook registers each class with several abstract ones": """
        import numbers
        KINDS = [numbers.Number]
        class Amount:
            def __init_subclass__(cls):
                for kind in KINDS: kind.register(cls)
        class Euros(Amount): pass
        see(call(lambda it: isinstance(it, numbers.Number), Euros()))
    """,
    "the script changes the object that its cached function returns": """
        @functools.cache
        def settings(): return {"paths": 1}
        settings()["paths"] = 2
        see(call(lambda: settings()["paths"]))
    """,
    "a task that clears that cache is rid of the change": """
        @functools.cache
        def settings(): return {"paths": 1}
        settings()["paths"] = 2
        see(call(lambda: [settings.__name__, settings.cache_clear(), settings()]))
    """,
    "a worker does not call a module's cached function for the sake of such a change": """
        import cached, os, tempfile
        with tempfile.NamedTemporaryFile("r") as file:
            os.environ["LOG"] = file.name
            cached.log().is_verbose = True
            print("started", file=cached.log(), flush=True)
            see([call(lambda: cached.load and 1), file.read()])
    """,
    "the default decimal context does not replace the one that the script has": """
        import decimal
        decimal.getcontext()
        decimal.DefaultContext.prec = 4
        see(call(lambda: str(decimal.Decimal(1) / 3)))
    """,
    "a task has what the script has assigned in a library, and a module what it had at its import": """
        import calendar, pathlib, string
        for name in ("early", "middle", "late"):
            source = "import calendar, string; SEEN = calendar.monthrange(2021, 2)[1], string.digits"
            pathlib.Path(f"{name}.py").write_text(source)
        __import__("importlib").invalidate_caches()
        import early
        calendar.mdays[2] = 20
        import middle
        calendar.mdays[2], string.digits = 30, "01"
        import late
        child = remote(lambda: [middle.SEEN, late.SEEN, early.SEEN, calendar.mdays[2], string.digits])
        parent = remote(lambda: get(child.remote()))
        for calendar.mdays[2] in (30, 31, 28):
            see([get(child.remote()), get(parent.remote())])
    """,
    "a task has an option of pandas that is a function": """
        import pandas as pd
        pd.set_option("display.float_format", "{:.2f}".format)
        see(call(lambda: pd.Series([1 / 3]).to_string()))
    """,
    "a task may import the module that has set it": """
        import formats
        def show():
            import formats
            return formats.pd.Series([1 / 3]).to_string()
        see(call(show))
    """,
    "a task may use a module's function with the name of a result's method": """
        import statistics
        MARKET = {"rate": 0}
        class Book:
            sizes = [1, 2, 3]
            def mean(self): return MARKET["rate"]
            def sum(self): return MARKET["rate"]
        def total(book):
            MARKET["rate"] = 1
            return statistics.mean(book.sizes) + sum(book.sizes)
        see(call(total, remote(lambda: Book()).remote()))
    """,
    "a child keeps its table under parents that only read it": """
        import os, numpy as np
        TABLE = {}
        tenure.local("__main__.TABLE")
        child = remote(lambda: np.append([], TABLE.setdefault("loaded", int.from_bytes(os.urandom(4))))[0])
        parent = remote(lambda: len(TABLE) * 0 + np.append([], get(child.remote()))[0])
        see(len({get(parent.remote()) for _ in range(6)}) <= 2)
    """,
    "a task may change another entry than a result's method reads": """
        import types
        MARKET, RUN = {"rate": 0.25, "seed": 0}, types.SimpleNamespace(size=100, seed=0)
        class Bond:
            def price(self): return RUN.size / (1 + MARKET["rate"])
        def priced(bond, seed):
            MARKET["seed"] = RUN.seed = seed
            return bond.price()
        see(call(priced, remote(lambda: Bond()).remote(), 3))
    """,
    "a child has the changes of a module that its default argument names": """
        import importlib, market
        def rate(name="market"): return importlib.import_module(name).rate()
        child = remote(rate)
        def parent(shift):
            importlib.import_module("mar" + "ket"[:len(str(shift))]).shift(shift)
            return get(child.remote())
        see([call(parent, shift) for shift in (0.1, 0.2)])
    """,
    "a parent resets what earlier children have counted": """
        def count():
            global CALLS
            CALLS, count.calls = CALLS + 1, getattr(count, "calls", 0) + 1
            return CALLS, count.calls
        CALLS, child = 0, remote(lambda: count())
        def parent():
            global CALLS
            CALLS = 0
            vars(count).clear()
            return get(child.remote())
        clear = remote(lambda: vars(count).clear() or get(child.remote())[1])
        parent = remote(parent)
        see([get(each.remote()) for each in [parent] * 4 + [clear] * 4])
    """,
    "global generators, by any route": """
        import numpy as np, pandas as pd, scipy.stats, sklearn.utils
        from numpy.random import normal
        from random import random as uniform, shuffle

        frozen, state = scipy.stats.t(4), sklearn.utils.check_random_state(None)
        class Model:
            shock = scipy.stats.lognorm(0.2)
        def simulate(seed, draw, stored):
            random.seed(seed), np.random.seed(seed)
            shuffle(order := list(range(5)))
            draws = [normal(), uniform(), frozen.rvs(), state.rand(), Model.shock.rvs(), draw(), stored.rvs()]
            return large([*map(float, draws), order, pd.Series(range(99)).sample(3).tolist()])

        task, stored = remote(simulate), put(scipy.stats.gamma(2))
        results = [task.remote(seed, random.random, stored) for seed in (1, 2, 1)]
        see(get([first.remote(each) for each in results]))
        fault()
        see([value for value, _ in get(results)])
    """,
    "a generator of the program's own keeps its state": """
        import numpy as np, scipy.stats
        own, legacy, seeded = random.Random(3), np.random.RandomState(3), scipy.stats.norm()
        seeded.random_state = 5
        see(call(lambda: [own.random(), legacy.rand(), float(seeded.rvs())]))
    """,
    "equal functions have their own state": """
        import numpy as np
        def draw(rng): return float(rng.normal())
        def from_a_global(): return draw(RNG)
        def over(size):
            totals = np.zeros(size)
            def add():
                totals[0] += 1
                return totals[0]
            return add
        for _ in range(3):
            RNG = np.random.default_rng(1)
            see([call(from_a_global), call(functools.partial(draw, np.random.default_rng(2)))])
            see([call(random.Random(3).random), call(over(1)), call(over(100_000))])
            see(call(lambda: [call(over(1)), call(over(1))]))
    """,
    "one function keeps its globals and its classes": """
        CALLS = []
        tenure.local("__main__.CALLS", "__main__.Cache.table")
        class Cache: table = None
        def load():
            CALLS.append(1)
            if len(CALLS) == 1: Cache.table = [5]
            return [len(CALLS), Cache.table]
        task, other = remote(load), remote(lambda: Cache.__name__)
        for _ in range(3):
            see([get(task.remote()), get(other.remote())])
    """,
    "class attributes are those of the call": """
        class Market:
            rate = 0.05
            def level(self): return [self.rate, getattr(self, "shock", 0)]
        def stress():
            Market.shock = 1
            return Market().level()
        of_argument = remote(lambda market: [Market.rate, market.level()])
        base = remote(lambda: Market().level())
        old = put(Market())
        see(get(base.remote()))
        for Market.rate in (0.01, 0.02):
            see(get(of_argument.remote(Market())))
            see(get(of_argument.remote(put(Market()))))
            see(get(of_argument.remote(first.remote([Market()]))))
            see(call(lambda market: [Market.rate, market.level()], old))
            see(call(lambda *markets: markets[0].level(), old, put(Market()), old))
            see(call(lambda inside: [get(inside[0]).level(), Market.rate], [old]))
        Market.rate = 0.05
        see(call(stress))
        if hasattr(Market, "shock"): del Market.shock
        see([get(base.remote()), call(lambda: Market().level()), call(lambda market: market.level(), old)])
    """,
    "reading changes no class": """
        PRODUCTS, RATE = {}, 0.0
        class Product:
            def __init_subclass__(cls): PRODUCTS[cls.__name__] = cls
        @dataclasses.dataclass
        class Bond(Product):
            face: float = 100
            def price(self): return self.face / (1 + RATE)
        class Side(enum.Enum):
            BUY = 1
            def cost(self): return RATE
        class Breach(Exception):
            def limit(self): return RATE
        def breach(): raise Breach()

        results = [remote(lambda: (Bond(), Side.BUY)).remote(), put(Bond())]
        RATE = 0.25
        (bond, side), stored = get(results)
        try:
            call(breach)
        except Breach as error:
            RATE = 1.0
            see(error.limit())
        see([bond.price(), stored.price(), side.cost(), bond == Bond(), side is Side.BUY])
        see([PRODUCTS["Bond"] is Bond, len(Product.__subclasses__())])
    """,
    "a class with slots goes there and back": """
        import typing
        @dataclasses.dataclass(slots=True)
        class Trade: size: int = 1
        class Leg(typing.NamedTuple): trade: Trade
        def double(leg): return Leg(Trade(2 * leg.trade.size))
        see([call(double, Leg(Trade(size))).trade.size for size in (1, 2)])
    """,
    "a task's own class outlasts what it reads": """
        def parent():
            class Limit: size = 1
            child = remote(lambda: Limit()).remote()
            Limit.size = 2
            return [type(get(child)) is Limit, Limit.size]
        see([call(parent), call(parent)])
    """,
    "a module's functions share its globals": """
        import pricing
        see(get([pricing.shifted.remote(rate) for rate in (0.1, 0.2)]))
        see(get([pricing.level.remote(level) for level in (1, 2)]))
        see([get(task.remote()) for task in (pricing.total, pricing.count, pricing.total)])
        see([call(pricing.pricer(2), 0.3), get(pricing.depth.remote(3))])
        see(call(lambda task: get(task.remote(0.4)), pricing.shifted))
    """,
    "what the driver gave a module travels, and does not stay": """
        open("only-the-driver-has-this", "w").close()
        import pricing
        pricing.SPREAD, pricing.LIMITS["desk"] = 0.5, 9
        see([get(task.remote()) for task in (pricing.settings, pricing.through_a_child)])
        pricing.MODEL, pricing.HISTORY = pricing.make_model(0.09)(), put(1)
        see(get(pricing.inputs.remote()))
        pricing.SPREAD = 0.0
        see(call(pricing.spread))
    """,
    "each call has the script's variables as they are then": """
        import numpy as np, types
        LIMITS, WEIGHTS, OPTIONS = {"desks": [1]}, np.zeros(3), types.SimpleNamespace(paths=1)
        class Model: shocks = {}
        def main():
            def read():
                return [RATE, size, sum(LIMITS["desks"]), WEIGHTS[0], OPTIONS.paths, dict(Model.shocks)]
            task = remote(lambda: large(read()))
            named, results = task.options(name="named") if hasattr(task, "options") else task, []
            def submit(): results.extend([task.remote(), named.remote()])
            global RATE
            for RATE, size in [(1, 1), (2, 1), (2, 2), (2.0, 2)]: submit()
            LIMITS["desks"].append(2), submit()
            WEIGHTS.fill(1), submit()
            for OPTIONS.paths in (2, 3): submit()
            Model.shocks.update(crash=1), submit()
            see(repr(get([first.remote(each) for each in results])))
            fault()
            see([get(each)[0] for each in reversed(results)])
        main()
    """,
    "each call has the driver's modules as they are then": """
        import config
        apply = remote(lambda function, *args: large(function(*args)))
        results = [apply.remote(abs, -1)]
        for rate in (0.25, 1.0, 0.0):
            config.set_rate(rate)
            config.CURVE, config.Swap.spread = None, 2 * rate
            config.PARAMETERS["paths"] += 1
            config.discount.cache_clear()
            results += [apply.remote(each) for each in (config.discount, config.curve, config.paths)]
            results.append(apply.remote(float, config.Swap()))
        config.model, config.ADDED = lambda: "steep", 3
        results += [apply.remote(config.named), apply.remote(lambda name: getattr(config, name), "ADDED")]
        results.append(apply.remote(lambda: call(config.paths)))
        see(get([first.remote(each) for each in results]))
        fault()
        see([get(each)[0] for each in reversed(results)])
    """,
    "a module's nested class is changed, and an attribute is deleted": """
        import config
        config.Swap.Leg.days = 365
        del config.Swap.cap
        see(call(lambda: [config.Swap.Leg.days, hasattr(config.Swap, "cap")]))
    """,
    "a module has the script's object as it is then": """
        import config
        class Model:
            def __call__(self): return [self.kind, SHOCK]
        config.model, task = Model(), remote(config.named)
        for Model.kind, SHOCK in [("flat", 1), ("flat", 2), ("steep", 2)]:
            see(get(task.remote()))
    """,
    "a module's function has what the script has registered": """
        import config
        class Bond: pass
        task = remote(config.fee)
        see(get(task.remote(Bond())))
        config.fee.register(Bond, lambda bond: 5)
        see([get(task.remote(Bond())), get(task.remote(1))])
    """,
    "a module has what it copied from one that the driver had changed": """
        import config, early
        config.RATE = 0.25
        import derived, engine, plugin
        config.RATE = 1
        see([call(derived.double), call(lambda: [config.RATE, early.rate()]), call(plugin.shocks)])
    """,
    "what the driver loaded for itself does no harm": """
        import config
        config.total(), config.set_up(), config.lock(), config.draw()
        see([call(config.total), call(config.set_up), call(lambda: config.lock().locked())])
        see(len({call(config.draw) for _ in range(3)}))
        CALLS = []
        tenure.local("__main__.CALLS")
        count = remote(lambda: CALLS.append(config.RATE) or len(CALLS))
        config.SUBMITTED.append(put(0))
        for _ in range(3):
            config.SUBMITTED.append(count.remote())
        see(sorted(get(config.SUBMITTED)))
    """,
    "a module's object is changed in place, and keeps its lock and its generator": """
        import engine
        engine.ENGINE.rng.random()
        draws = set()
        for size in (2, 3):
            engine.ENGINE.paths = engine.SETTINGS.rate = size
            see([call(lambda: [engine.ENGINE.paths, engine.ENGINE.lock.locked()]), call(engine.rate)])
            draws.add(call(lambda: engine.ENGINE.rng.random()))
        see([len(draws), get(engine.one.remote()), get(engine.other.remote())])
    """,
    "a child has the modules that its parent has": """
        import config, engine, market
        config.RATE = 0.5
        child = remote(lambda: [market.rate(), config.discount(), engine.square(0)])
        @remote
        def scenario(rate):
            market.shift(rate), engine.square(rate)
            return large([get(child.remote()), call(lambda: get(child.remote()))])
        results = [scenario.remote(rate) for rate in (1, 2, 0.0)]
        see(get([first.remote(each) for each in results]))
        fault()
        see([get(each)[0] for each in reversed(results)])
    """,
    "a variable that is set again starts afresh": """
        import collections, numpy as np, pandas as pd
        @dataclasses.dataclass(slots=True)
        class Options: paths: int = 0
        options, order, frame = Options(), collections.OrderedDict(a=1, b=2), pd.DataFrame({"loss": [1.0]})
        task = remote(lambda: [rng.normal(), options.paths, list(order), frame.sum().sum()])
        for change in ("0", "0", "options.paths = 1", "order.move_to_end('a')", "frame['gain'] = 2"):
            rng = np.random.default_rng(1)
            exec(change)
            see(get(task.remote()))
        task = remote(lambda: [options.paths, list(order), frame.sum().sum()])
        for change in ("0", "options.paths = 2", "order.move_to_end('b')", "frame.iloc[0, 0] = 5"):
            exec(change)
            see(get(task.remote()))
    """,
    "each call has a large value as it is then": """
        import array, config, numpy as np, pandas as pd, polars as pl, scipy.sparse, sklearn.linear_model
        class Trade: size = 0
        class Book(list): pass
        shocks, rows, book, raw = np.zeros(100_000), [Trade() for _ in range(5000)], Book(), bytearray(1)
        table, pairs = dict.fromkeys(range(5000), 0), tuple([0] for _ in range(5000))
        frame, polar = pd.DataFrame({"loss": np.zeros(50_000)}), pl.DataFrame({"loss": np.zeros(50_000)})
        matrix, model, rng = scipy.sparse.eye(3).tocsr(), sklearn.linear_model.Ridge(), random.Random(0)
        column, find = np.zeros((50_000, 2))[:, 1], {}.get
        for read, change in [
            (lambda: shocks.sum(), "shocks[-1] += 1"),
            (lambda: column.sum(), "column.base[7] += 1"),
            (lambda: rows[-1].size, "rows[-1].size += 1"),
            (lambda: sum(table.values()), "table[77] += 1"),
            (lambda: pairs[9][0], "pairs[9][0] += 1"),
            (lambda: len(book), "book.append(1)"),
            (lambda: raw[0], "raw[0] += 1"),
            (lambda: find(0), "find.__self__[0] = len(seen)"),
            (lambda: frame.loss.sum(), "frame.iloc[5, 0] += 1"),
            (lambda: polar["loss"].sum(), "polar[5, 'loss'] += 1"),
            (lambda: matrix.sum(), "matrix.data *= 2"),
            (lambda: model.intercept_, "model.fit([[0], [1]], [0, len(seen)])"),
            (lambda: rng.random(), "rng.seed(len(seen))"),
            (lambda: config.TABLE.sum(), "config.TABLE[-1] += 1"),
        ]:
            task = remote(read)
            for _ in range(3):
                exec(change)
                see([change, get(task.remote())])
    """,
    "a function whose large values are only read is sent once": """
        import numpy as np, pandas as pd, polars as pl, scipy.stats, threading
        class Model:
            def __init__(self): self.lock, self.uses = threading.Lock(), list(range(5000))
            def __getstate__(self): return {}
        columns, days = {"loss": np.zeros(50_000)}, pd.date_range("2000", periods=50_000)
        frame = pd.DataFrame(columns | {"desk": "a"}, index=days)
        VALUES = [frame, pl.DataFrame(columns), scipy.stats.t(4), random.gauss, model := Model()]
        CALLS, VIEW = [], get(put(np.ones(100_000)))
        tenure.local("__main__.CALLS")
        task = remote(lambda: VALUES and CALLS.append(VIEW[0]) or len(CALLS))
        for _ in range(3):
            see(get(task.remote()))
            frame.describe(), frame.loc["2001"], VALUES[2].rvs(), random.random(), model.uses.append(0)
    """,
    "the script has set what the task's code would load or count": """
        import config, ids
        config.CURVE = [0.5, bytes(17 << 20)]
        see(call(lambda: config.curve()[0]))
        ids.LAST = 1000
        see(call(ids.take))
        ids.use([0.25, bytes(17 << 20)])
        see(call(ids.first))
    """,
    "a module's object is shared by any route": """
        from market import CURVE, shift
        def in_the_body():
            import market
            return market.shift(0.1) or CURVE["rate"]
        model = {"curve": CURVE}
        see(call(in_the_body))
        CURVE["rate"] = 0.0
        see(call(lambda: shift(0.2) or [CURVE["rate"], model["curve"]["rate"]]))
        CURVE["rate"] = 0.0
        see(call(lambda curve=CURVE: shift(0.3) or curve["rate"]))
    """,
    "a script's classes and wrappers are whole": """
        class Access(enum.IntFlag): READ, WRITE, BOTH, VIEW = 1, 2, 3, 1
        class Tenor(float, enum.Enum):
            def __new__(cls, days):
                member = float.__new__(cls, days / 360)
                member._value_ = days
                return member
            MONTH, YEAR = 30, 360
        @dataclasses.dataclass
        class Trade:
            size: int = 1
            legs: list = dataclasses.field(default_factory=list)
            @functools.cached_property
            def twice(self): return 2 * self.size
        class Swap(Trade): pass
        @functools.cache
        def fibonacci(n): return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)
        def extend():
            @dataclasses.dataclass
            class Priced(Trade): price: int = 2
            return large([dataclasses.asdict(Priced()), Trade(), Tenor.YEAR, Access.VIEW])

        see(call(lambda: [list(Access.__members__), Access(3).name]))
        see(call(lambda: [Tenor.YEAR * 100, Tenor.YEAR.value, Tenor(30).name]))
        see(call(lambda: [each.__name__ for each in Trade.__subclasses__()]))
        see(call(lambda trade: [trade.twice, fibonacci(10)], Trade(2)))
        result = remote(extend).remote()
        see(call(lambda pair: pair[0][0], result))
        fault()
        see(get(result)[0][1:] == [Trade(), Tenor.YEAR, Access.READ])
    """,
    "a script's estimator follows the script": """
        import numpy as np, sklearn.base, sklearn.linear_model, sklearn.pipeline
        class Scale(sklearn.base.BaseEstimator):
            def fit(self, x, y): return self
            def transform(self, x): return x * SCALE
        x, SCALE = np.random.default_rng(0).normal(size=(50, 3)), 1
        model = sklearn.pipeline.make_pipeline(Scale(), sklearn.linear_model.Ridge())
        fit = remote(lambda model: round(model.fit(x, x.sum(axis=1)).score(x, x.sum(axis=1)), 9))
        for SCALE in (1, 0.1):
            see(get(fit.remote(model)))
            x[:, 0] *= 2
            see(get(fit.remote(put(model))))
    """,
    "a task and what it is given have one script": """
        import math, numpy as np
        MARKET, SHOCK, FEE, TABLE, CURVE, KEPT = {"rate": 0.0}, 0, 1, [], np.zeros(100_000), None
        def fee(): return FEE
        class Bond:
            def price(self): return [MARKET["rate"], SHOCK, fee(), math.fsum(TABLE), CURVE[0]]
        def stress(size, bond):
            global SHOCK
            SHOCK = MARKET["rate"] = size
            TABLE or TABLE.append(7)
            return large([CURVE[0], bond.price()])
        task, old = remote(stress), put(Bond())
        results = [task.remote(1, Bond()), task.remote(2, old), task.remote(3, Bond())]
        FEE = 2
        results += [task.remote(4, Bond()), task.remote(5, put(Bond()))]
        CURVE[0] = 9
        results.append(task.remote(6, Bond()))
        see(call(lambda inside: MARKET.update(rate=7) or get(inside[0]).price()[0], [put(Bond())]))
        see(call(lambda read: MARKET.update(rate=8) or read(), lambda: MARKET["rate"]))
        def calibrate():
            global LEVEL
            LEVEL = 5
            return lambda: LEVEL
        LEVEL = 0
        see(call(lambda read: 0 * LEVEL + read(), call(calibrate)))
        @remote
        def keep(inside):
            global KEPT
            KEPT = KEPT or get(inside[0])
            return KEPT.price()[2]
        see([get(keep.remote([put(Bond())])) for _ in range(3)])
        see(get([first.remote(each) for each in results]))
        fault()
        see([get(each)[0] for each in reversed(results)])
    """,
    "a module's table is loaded once": """
        import book
        see([get(task.remote()) for task in (book.total, book.count, book.total)])
    """,
    "a table that the driver has loaded is not loaded again": """
        import book
        book.load()
        see(get(book.largest.remote()))
    """,
    "what a script takes from a module is the module's": """
        from dice import RNG, seed
        from market import CURVE, MISSING, PARAMETERS, Loan, find, rate, shift
        see(call(lambda loan: CURVE.update(rate=0.25) or loan.price(), Loan()))
        see(call(lambda: shift(0.3) or CURVE["rate"]))
        see(call(lambda: CURVE.update(rate=0.4) or rate()))
        see(call(lambda: find() is MISSING))
        model = {"parameters": PARAMETERS}
        see(call(lambda: model["parameters"] is PARAMETERS))
        PARAMETERS["paths"] = 2
        see(call(lambda: PARAMETERS["paths"]))
        draw = remote(lambda number: large(seed(number) or RNG.random()))
        results = [draw.remote(number) for number in (1, 2)]
        see(get([first.remote(each) for each in results]))
        fault()
        see([value for value, _ in get(results)])
    """,
    "a child gets the globals that its own parent has": """
        import book
        MARKET = {}
        price = remote(lambda: large(MARKET["rate"]))
        @remote
        def scenario(rate):
            MARKET["rate"] = rate
            return get(price.remote())
        results = [scenario.remote(rate) for rate in (1, 2, 3)]
        see([get(first.remote(each)) for each in results])
        see([get(book.stress.remote(size)) for size in (1, 2, 3)])
        fault()
        see([get(each)[0] for each in reversed(results)])
    """,
    "a child gets the defaults that its own parent has": """
        def rate(value=0): return value
        price = remote(lambda: rate())
        @remote
        def scenario(value):
            before = get(price.remote())
            rate.__defaults__ = (value,)
            after = get(price.remote())
            rate.__defaults__ = (0,)
            return before, after
        see([get(scenario.remote(value)) for value in (1, 2, 3)])
        fault()
        see(get(price.remote()))
        rate.__defaults__ = (4,)
        see(get(price.remote()))
    """,
    "a child sees its parent's change to a module that is sent by value": """
        import types
        settings = types.ModuleType("settings")
        settings.RATE = 0
        price = remote(lambda: settings.RATE)
        @remote
        def scenario(rate):
            settings.RATE = rate
            return get(price.remote())
        see([get(scenario.remote(rate)) for rate in (1, 2, 3)])
    """,
    "a child sees its parent's changes to a helper function": """
        def rate(value=1, *, shift=0): return value * getattr(rate, "scale", 1) + shift
        def plain(value=1): return value * getattr(plain, "scale", 1)
        price = remote(lambda *values: (rate(*values), plain(*values)))
        only_plain = remote(lambda *values: plain(*values))
        @remote
        def scenario(scale):
            if scale: plain.scale = scale
            scaled = get(only_plain.remote())
            vars(plain).clear()
            plain.__defaults__ = None
            given = get(only_plain.remote(5))
            plain.__defaults__ = (1,)
            return scaled, given, get(only_plain.remote())
        see([get(scenario.remote(scale)) for scale in (0, 2, 3)])
        see(get(price.remote()))
        rate.scale = 2
        see(get(price.remote()))
        rate.__kwdefaults__ = {"shift": 7}
        see(get(price.remote()))
        plain.__code__ = (lambda value: -value).__code__
        see(get(price.remote()))
    """,
    "a child sees its parent's changes to a helper's name and annotations": """
        def helper(size=1): return helper.__name__, helper.__annotations__["size"], getattr(helper, "rate", 0)
        child = remote(lambda: helper())
        @remote
        def parent(value):
            helper.__name__ = f"name {value}"
            helper.__annotations__["size"] = value
            helper.__dict__ = {"rate": value} if value else {}
            return get(child.remote())
        see([get(parent.remote(value)) for value in (0, 2, 3, 0, 4)])
    """,
    "a function keeps its process id, its lock or a setting in an attribute": """
        import os, threading
        CALLS = [0]
        tenure.local("__main__.CALLS")
        def pid():
            if not hasattr(pid, "kept"): pid.kept = os.getpid()
            return pid.kept
        def lock():
            if not hasattr(lock, "made"): lock.made = threading.Lock()
            return lock.made
        def rate(new=None):
            if new: rate.chosen = new
            return getattr(rate, "chosen", 0)
        def count(is_wanted):
            CALLS[0] += 1
            return is_wanted and [pid() == os.getpid(), lock().locked(), CALLS[0]]
        task, read = remote(count), remote(lambda: rate())
        see(get([task.remote(False), read.remote()]))
        pid(), lock(), rate(5)
        see(get([task.remote(True), read.remote()]))
    """,
    "a function keeps a folder or a name that its tasks must share": """
        import os, tempfile
        def folder():
            if not hasattr(folder, "made"): folder.made = tempfile.TemporaryDirectory().name
            return folder.made
        def name():
            if not hasattr(name, "made"): name.made = f"run-{os.getpid()}"
            return name.made
        tasks = [remote(lambda is_wanted, it=it: is_wanted and it()) for it in (folder, name)]
        see(get([it.remote(False) for it in tasks]))
        own = [folder(), name()]
        see(get([it.remote(True) for it in tasks]) == own)
    """,
    "the script's set-up counts its calls": """
        import csv
        CALLS = 0
        def step():
            global CALLS
            CALLS += 1
            csv.field_size_limit(1000 * CALLS)
        step(), step()
        see(call(lambda: step() or csv.field_size_limit()))
    """,
    "the script has undone a set-up of its own, or reads its flag": """
        import csv, decimal
        IS_EXACT = False
        IS_READY = False
        def be_exact():
            global IS_EXACT
            if not IS_EXACT: decimal.getcontext().prec = 50; IS_EXACT = True
        def set_up():
            global IS_READY
            if not IS_READY: csv.register_dialect("trades"); IS_READY = True
        be_exact(), set_up()
        decimal.getcontext().prec = 28
        see(call(lambda: [be_exact(), decimal.getcontext().prec, IS_READY, set_up()]))
    """,
    "a type is registered again with singledispatch": """
        import dispatch
        own = functools.singledispatch(lambda of: -1)
        task, of_script = remote(lambda: [dispatch.value(1), dispatch.value("")]), remote(lambda: own(1))
        def register(function, kind, number): function.register(kind, lambda _: number)
        for number in range(2, 6):
            for function, kind in (dispatch.value, int), (own, int), (dispatch.value, object):
                register(function, kind, 0), register(function, kind, number)
                see(get([task.remote(), of_script.remote()]))
    """,
    "a module's object is replaced by one that gets its id": """
        import gc, operator, pathlib, objects
        makers = {
            "PATH": lambda: pathlib.PurePath("new"),
            "PARTIAL": lambda: functools.partial(int, 1),
            "GETTER": lambda: operator.itemgetter(1),
            "Model": lambda: type("Model", (), {"rate": 1}),
        }
        for name, make in makers.items():
            old = id(vars(objects).pop(name))
            gc.collect()
            made = [make() for _ in range(2000)]
            setattr(objects, name, next((it for it in made if id(it) == old), made[0]))
        see(call(lambda: [str(objects.PATH), objects.PARTIAL(), objects.GETTER("ab"), objects.Model.rate]))
    """,
    "a module's function is replaced by one closure after another": """
        import config
        child = remote(lambda: config.paths())
        def replace(value): config.paths = lambda: value
        parent = remote(lambda value: replace(value) or get(child.remote()))
        see([get(parent.remote(value)) for value in range(2, 8)])
        for value in range(2, 8):
            replace(0), replace(value)
            see(get(child.remote()))
    """,
    "a module's cached function is replaced by one after another": """
        import config
        child = remote(lambda: config.discount())
        def replace(value): config.discount = functools.cache(lambda: value)
        parent = remote(lambda value: replace(value) or get(child.remote()))
        see([get(parent.remote(value)) for value in range(2, 8)])
        for value in range(2, 8):
            replace(0), replace(value)
            see(get(child.remote()))
    """,
    "a new text or annotation of a helper does not restart a worker's count": """
        CALLS = [0]
        tenure.local("__main__.CALLS")
        def note(): pass
        def count():
            note()
            CALLS[0] += 1
            return CALLS[0]
        task = remote(count)
        for number in range(3):
            note.__doc__, note.__annotations__ = f"text {number}", {"return": number}
            see(get(task.remote()))
    """,
    "the methods of an earlier put have the script's variables as they are at the call": """
        RATE, CURVE, FEE = 0, {"shift": 0}, put(0)
        def shift(): return CURVE["shift"]
        class Bond:
            def price(self): return [RATE, shift(), get(FEE)]
        BOOK = put([Bond()])
        price, fetch = remote(lambda book: large(book[0].price())), remote(lambda: get(BOOK)[0].price())
        results = []
        for RATE in (1, 2):
            results.append(price.remote(BOOK))
            CURVE["shift"], FEE = RATE * 10, put(RATE)
            results.append(price.remote(book=BOOK))
            see(get(fetch.remote()))
        see(get([first.remote(it) for it in results]))
        fault()
        see([it[0] for it in get(results)])
    """,
    "a put value still shares objects with the variables that the script has left alone": """
        RATE, MISSING, CURVE = 0, object(), {"shift": 0}
        class Desk:
            def __init__(self): self.cap, self.curve = MISSING, CURVE
            def read(self): return [RATE, self.cap is MISSING, self.curve is CURVE, LIMITS.get(self, 0)]
        LIMITS = {(desk := Desk()): 5}
        handle, read = put(desk), remote(lambda desk: desk.read())
        for RATE in (0, 1):
            see(get(read.remote(handle)))
    """,
    "a hook registers a class through a variable": """
        import numbers
        KINDS = [numbers.Number]
        class Amount:
            def __init_subclass__(cls):
                for kind in KINDS: kind.register(cls)
        class Euros(Amount): pass
        see(call(lambda it: isinstance(it, numbers.Number), Euros()))
    """,
    "a thread has the hook while another loads a class": """
        import csv, sys, threading
        class Meta(type):
            def __init__(cls, name, bases, body):  # It runs again, and has another thread act just then.
                csv.register_dialect(name)
                if name == "Bond":
                    thread = threading.Thread(target=lambda: setattr(sys, "other", Meta("Other", bases, {})))
                    thread.start(), thread.join()
        class Product:
            def __init_subclass__(cls): cls.is_known = True
        class Bond(Product, metaclass=Meta): pass
        see(call(lambda bond: hasattr(sys.other, "is_known"), Bond()))
    """,
    "a method leads to frozensets in a circle": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int
            def sizes(self): return [len(it.peers) for it in BANKS]
        BANKS = [Bank(number) for number in range(3)]
        for bank in BANKS:
            bank.peers = frozenset(BANKS) - {bank}
        see(call(lambda: Bank(1).sizes()))
    """,
    "a task pickles an instance of the script's class": """
        import pickle
        @dataclasses.dataclass
        class Result: loss: float
        see(call(lambda: pickle.loads(pickle.dumps(Result(1.0))).loss))
    """,
    "an enum that is also a date": """
        import datetime
        class Day(datetime.date, enum.Enum): END = 2021, 1, 1
        see(call(lambda: Day.END.year))
    """,
    "a dict's value drops its link to the dict": """
        class Book(dict):
            def __setitem__(self, name, trade):
                super().__setitem__(name, trade)
                trade.book = self
        class Trade:
            def __getstate__(self): return {"size": 1}
        book = Book()
        book["swap"] = Trade()
        see(call(lambda book: book["swap"].book is book, book))
    """,
    "a string like a query names a lock": """
        import threading, types
        desk, db = threading.Lock(), types.SimpleNamespace(query=len)
        see(call(lambda: db.query("@desk")))
    """,
    "a name that is looked up in globals()": """
        LIMIT = 2
        see(call(lambda: globals().get("LIMIT", 0)))
    """,
    "a frozenset has keys whose hash needs a special method": """
        class Pair:
            def __init__(self, *parts): self.parts = parts
            def __getitem__(self, index): return self.parts[index]
            def __hash__(self): return hash(self[0])
            def __eq__(self, other): return [*self] == [*other]
            def is_liquid(self): return self in LIQUID
        LIQUID = frozenset([Pair(1, 2)])
        see(call(lambda it: it.is_liquid(), Pair(1, 2)))
    """,
    "a global slice is a view of a global array": """
        import numpy as np
        CURVE = np.zeros(10)
        FRONT = CURVE[:5]
        see(call(lambda: CURVE.fill(1) or FRONT.sum()))
    """,
    "the handle of an earlier put is inside an argument": """
        RATE = 0
        class Bond:
            def price(self): return RATE
        book = put(Bond())
        RATE = 1
        see(call(lambda books: get(books[0]).price(), [book]))
    """,
    "a result's method sees a change that the task takes back": """
        MARKET = {"rate": 0.0}
        class Bond:
            def price(self): return 100 / (1 + MARKET["rate"])
        def stressed(bond):
            MARKET.update(rate=0.25)
            price = bond.price()
            MARKET.update(rate=0.0)
            return price
        see(call(stressed, remote(lambda: Bond()).remote()))
    """,
    "a result's method consults a cache that the task fills": """
        CACHE = {}
        class Bond:
            def price(self, size): return CACHE.get(size) or size * 2
        def priced(bond):
            CACHE[3] = 6
            return bond.price(3)
        see(call(priced, remote(lambda: Bond()).remote()))
    """,
    "a result has an unused method with the name of one that is called": """
        import numpy as np
        MARKET = {"rate": 0}
        class Book:
            sizes = [1, 2, 3]
            def mean(self): return MARKET["rate"]
        book = remote(lambda: Book()).remote()
        see(call(lambda it: MARKET.update(rate=1) or np.array(it.sizes).mean(), book))
    """,
    "a string that only looks like a query or a formula sends nothing": """
        import threading, types
        desk = log = threading.Lock()
        db = types.SimpleNamespace(query=len)
        see(call(lambda: [db.query("risk@desk.com"), db.query("select 1 where a = @desk"), "y ~ log(x)"]))
        see(call(lambda: db.query("owner == '@desk'")))
    """,
    "a dict's own __setitem__ does not run again": """
        class Percentages(dict):
            def __setitem__(self, key, value): super().__setitem__(key, value / 100)
        CURVE = Percentages()
        CURVE["year"], CURVE.name = 5, "base"
        see(call(lambda given: [CURVE["year"], given["year"], given.name], CURVE))
        result = remote(lambda: large(CURVE)).remote()
        see(call(lambda pair: pair[0]["year"], result))
        fault()
        see(get(result)[0]["year"])
    """,
    "a small array is given another shape in place": """
        import numpy as np
        GRID = np.arange(6)
        task = remote(lambda: GRID.sum(axis=0).tolist())
        for GRID.shape in ((2, 3), (3, 2)):
            see(get(task.remote()))
    """,
    "a normal distribution keeps its mean and its deviation": """
        from scipy import stats
        RETURNS = stats.Normal(mu=1, sigma=2)
        see(call(lambda given: [RETURNS.cdf(0).item(), given.cdf(0).item()], stats.Normal(mu=2, sigma=3)))
        result = remote(lambda: large([stats.Normal(mu=3, sigma=4), 2 * RETURNS, stats.Normal()])).remote()
        see(call(lambda pair: [it.cdf(0).item() for it in pair[0]], result))
        fault()
        see([it.cdf(0).item() for it in get(result)[0]])
    """,
    "a query and a formula name the script's globals": """
        import math, sys, threading, pandas as pd
        LOCK = threading.Lock()
        def breaches():
            "It takes ~1 s ~ LOCK.acquire(), or more."
            return len(pd.DataFrame({"loss": [1, 2, 3]}).query("loss > @LIMIT"))
        def fit(formula): return eval(formula.partition("~")[2].strip(), sys._getframe(1).f_globals)
        task = remote(breaches)
        parent = remote(lambda: get(task.remote()))
        for LIMIT in (1, 2):
            see([get(task.remote()), get(parent.remote()), call(lambda given: given(), breaches)])
        see(call(lambda: fit("y ~ math.log(2)")))
        see(call(lambda LOCK: len(pd.DataFrame({"loss": [1, 2]}).query("loss > @LOCK")), 1))
    """,
    "a stress run bumps a module and puts it back": """
        import market
        from unittest import mock
        task = remote(lambda: market.Loan().price())
        with mock.patch.dict(market.CURVE, rate=0.25):
            see(get(task.remote()))
        with mock.patch("market.Loan.price", lambda self: 7):
            see(get(task.remote()))
        see(get(task.remote()))
    """,
    "frozen distributions and samples follow the task's seed": """
        import numpy as np, pandas as pd
        from scipy import stats
        LAWS = [stats.t(4), stats.multivariate_normal([0]), stats.rv_discrete(values=([1, 2], [0.5, 0.5]))]
        def draw(seed, normal=np.random.normal):
            np.random.seed(seed)
            return [*(float(it.rvs()) for it in LAWS), normal(), *pd.Series(range(99)).sample(2)]
        see([call(draw, seed) for seed in (1, 2, 1)])
    """,
    "an abstract class's instance is rebuilt on a fresh worker": """
        import abc
        class Product(abc.ABC): pass
        class Bond(Product): face = 100
        for _ in range(2):
            see(call(lambda bond: bond.face, remote(lambda bond: bond).remote(Bond())))
        result = remote(lambda: large(Bond())).remote()
        see(call(lambda pair: pair[0].face, result))
        fault()
        see(get(result)[0].face)
    """,
    "an enum's members keep their attributes": """
        class Tenor(enum.Enum):
            MONTH, YEAR = (1, "m"), (12, "y")
            def __init__(self, months, label): self.months = months
            def years(self): return getattr(self, "months", 0) / 12
        class Access(enum.Flag): READ, WRITE = 1, 2
        see([call(lambda: Tenor.YEAR.years()), call(lambda tenor: tenor.years(), Tenor.MONTH)])
        see(call(lambda: Access.READ | Access.WRITE) is Access(3))
    """,
    "a module's class with another name is itself": """
        import pricing
        result = remote(lambda: large((pricing.Row(1, 2), pricing.Side.BUY))).remote()
        before = first.remote(result)
        see(call(lambda values: [type(values[0]) is pricing.Row, values[1] is pricing.Side.BUY], before))
        fault()
        (row, side), _ = get(result)
        see([type(row) is pricing.Row, side is pricing.Side.BUY, get(before)[1] is side])
        see(call(lambda: pricing.Trade(1)) == pricing.Trade(1))
        for rate in (0.01, 0.02):
            pricing.Model = pricing.make_model(rate)
            see(call(lambda model: model.rate(), pricing.Model()))
    """,
    "a generator's values are taken as it yields them": """
        import numpy as np, pandas as pd
        @remote(num_returns=3)
        def walk():
            frame, path, log = pd.DataFrame({"loss": np.zeros(50_000)}), np.zeros(50_000), []
            for step in range(3):
                frame.iloc[0, 0], path[0] = step, step
                log.append(step)
                yield frame, path, log
            log.clear()
        summary, steps = remote(lambda step: [step[0].loss.sum(), step[1].sum(), step[2]]), walk.remote()
        see(get([summary.remote(step) for step in steps]))
        fault()
        see(get([summary.remote(step) for step in steps]))
    """,
    "classes that tasks made outlast a rebuild": """
        def make():
            @dataclasses.dataclass
            class Trade:
                size: int = 1
                price: object = lambda: 0
            return [enum.Enum("Side", "BUY").BUY, enum.Enum("Side", "BUY").BUY, Trade(price=2)]
        makers = [
            lambda: large(make()),
            lambda: large(make()),
            lambda: large(call(make)),
            lambda: put(values := make()) and large(values),
        ]
        results = [remote(maker).remote() for maker in makers]
        before = [first.remote(result) for result in results]
        compare = remote(lambda old, new: [[a == b for a in old] for b in new])
        def see_all():
            see(get([compare.remote(old, first.remote(new)) for old in before for new in results]))
            see([old == new[0] for old, new in zip(get(before), get(results))])
        get(before)
        fault()
        see_all()
    """,
    "results do not depend on what was imported before": """
        import numpy as np
        def use_libraries(): import dask.bag, polars, scipy.stats, sklearn.ensemble
        def fit():
            import pandas as pd, polars as pl, sklearn.linear_model
            x = np.random.default_rng(1).normal(size=(200, 3))
            model = sklearn.linear_model.Ridge().fit(x, x.sum(axis=1))
            errors = [KeyError("desk"), OSError(2, "gone"), np.linalg.LinAlgError("singular")]
            return large([model, pd.DataFrame(x).cov(), pl.DataFrame(x).std(), errors])
        def describe(result):
            model, pandas, polars, errors = result[0]
            numbers = [*model.coef_, pandas.sum().sum(), *polars.row(0)]
            return [[round(float(number), 9) for number in numbers], repr(errors)]
        call(use_libraries)
        result = remote(fit).remote()
        see(call(describe, result))
        fault()
        see(describe(get(result)))
    """,
    "a result that is a function sees the task's change": """
        MARKET = {"rate": 0}
        rate = remote(lambda: lambda: MARKET["rate"]).remote()
        see(call(lambda rate: MARKET.update(rate=1) or rate(), rate))
    """,
    "a result has an unused method that reads what the task assigns": """
        import numpy as np
        RATE = 0
        class Book:
            def mean(self): return RATE
        def average(book):
            global RATE
            RATE = 1
            return np.ones(2).mean()
        see(call(average, remote(lambda: Book()).remote()))
    """,
    "a result's method sees what the task assigns": """
        RATE = 0
        class Bond:
            def price(self): return RATE
        def stressed(bond):
            global RATE
            RATE = 1
            return bond.price()
        see(call(stressed, remote(lambda: Bond()).remote()))
    """,
    "and so does its operator": """
        RATE = 0
        class Bond:
            def __mul__(self, size): return RATE * size
        def stressed(bond):
            global RATE
            RATE = 1
            return bond * 2
        see(call(stressed, remote(lambda: Bond()).remote()))
    """,
    "a task fetches a result after it has changed a global": """
        MARKET = {"rate": 0}
        class Bond:
            def price(self): return MARKET["rate"]
        made = remote(lambda: Bond()).remote()
        see(call(lambda bonds: MARKET.update(rate=1) or get(bonds[0]).price(), [made]))
    """,
    "a result keeps the global that the task changes": """
        MARKET = {"rate": 0}
        class Bond:
            def __init__(self): self.market = MARKET
            def price(self): return MARKET["rate"]
        see(call(lambda bond: MARKET.update(rate=1) or bond.price(), remote(lambda: Bond()).remote()))
    """,
    "a result's maker and its reader change one global": """
        MARKET = {"rate": 0}
        class Bond:
            def price(self): return MARKET["rate"]
        made = remote(lambda: MARKET.update(name="base") or Bond()).remote()
        see(call(lambda bond: MARKET.update(rate=1) or bond.price(), made))
    """,
    "a hook tells copyreg through a table": """
        import copyreg
        TABLES = [lambda cls: copyreg.pickle(cls, lambda it: (int, ()))]
        class Amount:
            def __init_subclass__(cls):
                for add in TABLES: add(cls)
        class Euros(Amount): pass
        see(call(lambda: Euros in copyreg.dispatch_table))
    """,
    "a parent resets a counter through its child's helper": """
        COUNT = 0
        def count(is_reset):
            global COUNT
            COUNT = 0 if is_reset else COUNT + 1
            return COUNT
        child = remote(lambda: count(False))
        parent = remote(lambda: count(True) or get(child.remote()))
        see([get(parent.remote()) for _ in range(4)])
    """,
    "a result's method sees an assignment that the task takes back": """
        RATE = 0.0
        class Bond:
            def price(self): return 100 / (1 + RATE)
        def stressed(bond):
            global RATE
            RATE = 0.25
            price, RATE = bond.price(), 0.0
            return price
        see(call(stressed, remote(lambda: Bond()).remote()))
    """,
}


def in_one_process(site, program: str) -> object:
    folder = site.write("alone/tenure.py", IN_ONE_PROCESS).parent / "job"
    for name, source in MODULES.items():
        site.write(f"alone/job/{name}.py", source)
    script = f"import sys; sys.path.insert(0, '..')\ndef fault(): pass\n{program}\nprint(json.dumps(seen))"
    return json.loads(subprocess.check_output([sys.executable, "-c", script], cwd=folder))


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_gives_what_it_gives_in_one_process(site, name):
    compare(site, PROGRAMS[name])


@pytest.mark.parametrize(
    "task", ["lambda: market.VOLATILITY", "market.volatility", "lambda: [CURVE['rate'], market.rate()]"]
)
def test_a_task_sees_what_the_driver_changed_in_a_module(site, task):
    program = f"""
        import market
        from market import CURVE
        market.VOLATILITY, CURVE["rate"] = 0.5, 0.25
        see(call({task}))
        """
    compare(site, program)


def test_the_methods_of_an_argument_share_the_scripts_globals_with_the_task(site):
    program = """
        MARKET = {"rate": 0.0}
        class Bond:
            def price(self): return 100 / (1 + MARKET["rate"])
        see(call(lambda bond: MARKET.update(rate=0.25) or bond.price(), Bond()))
        """
    compare(site, program)


def test_a_task_that_fetches_a_newer_instance_sees_its_class_attributes(site):
    program = """
        class Model: rate = 0
        task = remote(lambda inside: [Model.__name__, get(inside[0]).rate])
        for Model.rate in (1, 2):
            see(get(task.remote([put(Model())])))
        """
    compare(site, program)


# Ray and loky give these same answers, which are not those of one process.
LIMITS = {
    "a parent sets up a library": (
        """
        import calendar
        child = remote(lambda: calendar.firstweekday())
        see(call(lambda: calendar.setfirstweekday(6) or get(child.remote())))
    """,
        [0],
    ),
    "a global is named only by an argument": (
        """
        LIMIT = 2
        see(call(lambda name: globals().get(name, 0), "LIMIT"))
    """,
        [0],
    ),
    "a parent registers a class": (
        """
        import numbers
        child = remote(lambda: isinstance("1", numbers.Number))
        see(call(lambda: numbers.Number.register(str) and get(child.remote())))
    """,
        [False],
    ),
}


@pytest.mark.parametrize("name", LIMITS)
def test_a_limit_of_running_in_several_processes(site, name):
    body, expected = LIMITS[name]
    site.add_nodes()
    driver = site.start(f"{START}{textwrap.dedent(body)}\nreport(seen)")
    assert driver.read() == expected != in_one_process(site, START + textwrap.dedent(body)), driver.output()


STILL_DIFFERENT = {
    "W106-attribute": """
        import mimetypes
        def set_up():
            if not getattr(set_up, "is_done", False):
                mimetypes.add_type("text/csv", ".trades")
                set_up.is_done = True
        kind = remote(lambda is_wanted: is_wanted and (set_up() or mimetypes.guess_type("a.trades")[0]))
        see(get(kind.remote(False)))
        set_up()
        see(get(kind.remote(True)))
    """,
    "W106-global": """
        import mimetypes
        IS_DONE = False
        def set_up():
            global IS_DONE
            if not IS_DONE:
                mimetypes.add_type("text/csv", ".trades")
                IS_DONE = True
        kind = remote(lambda is_wanted: is_wanted and (set_up() or mimetypes.guess_type("a.trades")[0]))
        see(get(kind.remote(False)))
        set_up()
        see(get(kind.remote(True)))
    """,
    "W106-result": """
        import mimetypes
        TYPES = None
        def types():
            global TYPES
            if TYPES is None: TYPES = mimetypes.add_type("text/csv", ".trades") or [".trades"]
            return TYPES
        types()
        see(call(lambda: mimetypes.guess_type("a" + types()[0])[0]))
    """,
    "W112-again": """
        import decimal
        def widen():
            decimal.getcontext().prec += 2
            return decimal.getcontext().prec
        child = remote(widen)
        parent = remote(lambda: setattr(decimal.getcontext(), "prec", 10) or get(child.remote()))
        see([get(parent.remote()) for _ in range(3)])
    """,
    "W112-workers": """
        import os
        child = remote(lambda: os.getpid())
        parent = remote(lambda number: os.environ.update(RUN=str(number)) or get(child.remote()))
        see(len({get(parent.remote(number)) for number in range(4)}) <= 2)
    """,
    "W112-flag": """
        import mimetypes, os
        def kind():
            if "IS_READY" not in os.environ:
                os.environ["IS_READY"] = mimetypes.add_type("text/csv", ".trades") or "yes"
            return mimetypes.guess_type("a.trades")[0]
        child = remote(lambda function: function())
        see(call(lambda: [kind(), get(child.remote(kind))]))
    """,
    "W40": """
        import os
        open("override.csv", "w").close()
        see(call(lambda: os.path.exists("override.csv")))
    """,
}


OPEN = {"W112-workers", "W40"}


@pytest.mark.parametrize(
    "bug",
    [pytest.param(it, marks=[pytest.mark.xfail(reason=it)] * (it in OPEN)) for it in STILL_DIFFERENT],
)
def test_a_known_difference_from_one_process_is_gone(site, bug):
    compare(site, STILL_DIFFERENT[bug])


def test_an_installed_package_is_imported_with_the_settings_that_its_caller_had_then(site):
    third = "import decimal\nTHIRD = str(decimal.Decimal(1) / 3)\n"
    sources = {
        "early": third + "import numpy\nnumpy.log(numpy.zeros(1))",
        "wide/__init__": "import decimal; decimal.getcontext().prec = 30",
        "wide/table": third,
        "late": third,
    }
    for name, source in sources.items():
        for machine in ("driver", "node"):
            site.write(f"{machine}/site-packages/{name}.py", source)
    site.add_nodes()
    driver = site.start("""
        import decimal, early, numpy, wide.table
        numpy.seterr(all="raise")
        decimal.getcontext().prec = 4
        import late
        report(run(lambda: [early.THIRD, wide.table.THIRD, late.THIRD, str(decimal.Decimal(1) / 3)]))
        """)
    assert driver.read() == ["0." + "3" * digits for digits in (28, 30, 4, 4)], driver.output()


@pytest.mark.parametrize("setter", ["driver", "parent"])
def test_an_inner_module_that_only_a_task_imports_has_the_present_settings(site, setter):
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/wide/__init__.py", "")
        site.write(f"{machine}/site-packages/wide/table.py", "import decimal\nTHIRD = decimal.Decimal(1) / 3")
    site.add_nodes()
    driver = site.start(f"""
        import decimal, wide
        def third():
            import wide.table
            return str(wide.table.THIRD)
        def parent():
            decimal.getcontext().prec = wide and 4
            return tenure.get(tenure.remote(third).remote())
        report({"parent()" if setter == "driver" else "run(parent)"})
        """)
    assert driver.read() == "0.3333", driver.output()


def test_an_inner_module_that_only_tasks_import_has_the_settings_of_each_call(site):
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/wide/__init__.py", "")
        site.write(f"{machine}/site-packages/wide/table.py", "import decimal\nTHIRD = decimal.Decimal(1) / 3")
    site.add_nodes()
    driver = site.start("""
        import decimal, wide
        def third():
            import wide.table
            return str(wide.table.THIRD)
        first = run(third)
        decimal.getcontext().prec = 4
        report([first, run(third)])
        """)
    assert driver.read() == ["0." + "3" * 28, "0.3333"], driver.output()


WITH_A_SETTING = "import decimal, os; SEEN = [decimal.getcontext().prec, os.getenv('MODE')]"


def test_each_module_of_an_installed_package_is_imported_with_the_settings_of_its_time(site):
    for name in ("lib/__init__", "lib/early", "lib/late", "lib/last", "lazy", "named"):
        for machine in ("driver", "node"):
            site.write(f"{machine}/site-packages/{name}.py", WITH_A_SETTING)
    site.add_nodes()
    driver = site.start("""
        import decimal, lazy, lib.early, named, os
        def child():
            import lazy, lib.last
            return [lazy.SEEN, named.SEEN, lib.SEEN, lib.last.SEEN[1]]
        def parent():
            os.environ["MODE"], decimal.getcontext().prec = "up", 6
            return tenure.get(tenure.remote(child).remote())
        report(run(parent))
        decimal.getcontext().prec = 4
        import lib.late
        report(run(lambda: [lib.SEEN[0], lib.early.SEEN[0], lib.late.SEEN[0]]))
        """)
    assert driver.read() == [[28, None]] * 3 + ["up"], driver.output()
    assert driver.read() == [28, 28, 4], driver.output()


@pytest.mark.parametrize(
    "case",
    [
        "before tenure",
        "inner module",
    ],
)
def test_an_installed_module_misses_a_setting_that_came_after_its_import(site, case):
    for name in ("lib/__init__", "lib/early"):
        for machine in ("driver", "node"):
            site.write(f"{machine}/site-packages/{name}.py", WITH_A_SETTING)
    if case == "before tenure":
        early = "import decimal, lib.early; decimal.getcontext().prec = 4"
        site.write("driver/site-packages/sitecustomize.py", early)
    site.add_nodes()
    driver = site.start("""
        import lib.early, os
        child = tenure.remote(lambda: lib.early.SEEN)
        report(run(lambda: os.environ.update(MODE="up") or tenure.get(child.remote())))
        """)
    if case == "before tenure":
        assert driver.read() == "error" and "Import tenure first" in driver.output(), driver.output()
    else:
        assert driver.read() == [28, None], driver.output()


def test_a_script_may_set_the_default_decimal_context_after_an_import_of_tenure_and_a_call(site):
    site.write("driver/site-packages/sitecustomize.py", "import decimal")
    site.add_nodes()
    driver = site.start("""
        import decimal
        run(lambda: 1)
        decimal.DefaultContext.prec = 4
        report(str(decimal.Decimal(1) / 3))
        """)
    assert driver.read() == "0.3333", driver.output()


def test_a_node_needs_no_numpy_because_the_driver_has_changed_its_settings(site):
    site.write("node/site-packages/sitecustomize.py", "import sys; sys.modules['numpy'] = None")
    site.write("home/job/market.py", MODULES["market"])
    site.add_nodes()
    driver = site.start("import market, numpy; numpy.seterr(all='raise'); report(run(market.rate))")
    assert driver.read() == 0, driver.output()


def test_a_results_method_sees_its_readers_change(site):
    site.add_nodes()
    driver = site.start("""
        MARKET, SPREAD, TABLE = {"rate": 0.0}, 0, None
        def spread(): return SPREAD
        def table():
            global TABLE
            TABLE = TABLE or [os.urandom(4), 7]
            return TABLE[1]
        def widen():
            global SPREAD
            SPREAD = 2
        class Bond:
            def __init__(self): self.market, self.size = MARKET, 3
            def price(self): return 100 / (1 + MARKET["rate"])
            def looked_up(self): return table()
            @property
            def cost(self): return spread()
            def stressed(self):
                self.market["rate"] = 0.25
                return self.price()
        made = tenure.remote(lambda: Bond()).remote()
        report([
            run(lambda bond: MARKET.update(rate=0.25) or bond.price(), made),
            run(lambda bond: widen() or bond.cost, made),
            run(lambda refs: widen() or tenure.get(refs[0]).cost, [made]),
        ])
        report([
            run(lambda bond: MARKET and bond.stressed(), made),
            run(lambda bond: MARKET.update(rate=0.25) or bond.size, made),
            run(lambda bond: MARKET.update(rate=0.0) or bond.price(), made),
            run(lambda bond: widen() or bond.price(), made),
            run(lambda bond: table() + bond.looked_up(), made),
            run(lambda bond: MARKET.update(rate=0.25) or bond.price(), Bond()),
        ])
        """)
    assert [driver.read(), driver.read()] == [[80, 2, 2], [80, 3, 100, 100, 14, 80]], driver.output()


def test_a_put_value_inside_a_list_has_a_changed_table(site):
    program = """
        MARKET = {"rate": 0}
        class Bond:
            def price(self): return MARKET["rate"]
        book = put(Bond())
        MARKET["rate"] = 1
        see(call(lambda books: get(books[0]).price(), [book]))
    """
    compare(site, program)


NOT_SENT_WITH_A_CALL = {
    "W177": """
        ALIASES = {"a": "A"}
        def key(it): return it.label()
        class Currency:
            def __init__(self, code): self.code = code
            def label(self): return ALIASES[self.code]
            def __hash__(self): return hash(key(self))
            def is_liquid(self): return len(LIQUID)
        LIQUID = frozenset([Currency("a")])
        see(call(lambda it: it.is_liquid(), Currency("a")))
    """,
}


@pytest.mark.xfail(reason="open in the README, under the name of each case", strict=True)
@pytest.mark.parametrize("bug", NOT_SENT_WITH_A_CALL)
def test_a_task_has_the_rest_of_the_scripts_state(site, bug):
    compare(site, NOT_SENT_WITH_A_CALL[bug])


def test_a_task_does_not_use_a_modules_old_object_if_the_new_one_cannot_be_sent(site):
    site.write("home/job/engine.py", MODULES["engine"])
    site.add_nodes()
    driver = site.start("""
        import engine
        engine.ENGINE = engine.Engine()
        engine.ENGINE.paths, engine.ENGINE.socket = 9, __import__("socket").socket()
        report([run(lambda: engine.ENGINE.paths), run(engine.square, 2)])
        """)
    assert driver.read() == ["error", "error"] and "It cannot be sent (TypeError" in driver.finish()


COUNTING = """
    import os
    STATS = {"calls": 0}
    def count():
        STATS["calls"] += 1
        return os.getpid()
    """


def test_a_key_that_no_task_uses_needs_no_new_worker(site):
    site.write("home/job/stats.py", COUNTING)
    site.add_nodes()
    driver = site.start("""
        import stats
        report([stats.STATS.update({step: 0.5}) or run(stats.count) for step in range(4)])
        """)
    [worker] = set(driver.read())
    assert worker != "error", driver.output()


@pytest.mark.parametrize("holder", ["numpy.array", "pandas.Series"])
def test_an_array_in_a_modules_log_does_not_make_a_worker_import_its_classes(site, holder):
    site.write("home/job/stats.py", COUNTING)
    site.write("home/job/report.py", "class Row: pass")
    site.add_nodes()
    driver = site.start(f"""
        import numpy, pandas, report as rows, stats
        stats.STATS["rows"] = {holder}([rows.Row()])
        report(run(lambda: stats.count() and "rep" + sys.intern("ort") in sys.modules))
        """)
    assert driver.read() is False, driver.output()


def test_parents_that_fill_a_modules_caches_do_not_each_need_a_new_worker(site):
    source = """
        import os
        MEMO, CALLS = {}, 0
        class Pricer:
            count = 0
            def __init__(self): self.memo, self.rate = {}, 0
            def price(self, trade):
                global CALLS
                self.memo[trade] = MEMO[trade] = CALLS = CALLS + 1
                Pricer.count += 1
                return self.rate, os.getpid()
        PRICER = Pricer()
        """
    site.write("home/job/memo.py", source)
    site.add_nodes()
    driver = site.start("""
        import memo
        def parent(trade):
            memo.PRICER.rate = 5
            return memo.PRICER.price(trade) and tenure.get(tenure.remote(lambda: memo.PRICER.price(trade)).remote())
        rates, workers = zip(*(run(parent, trade) for trade in range(10)))
        report([rates, len(set(workers)) <= 3])
        """)
    assert driver.read() == [[5] * 10, True], driver.output()


def test_what_a_driver_drops_from_a_modules_registry_is_let_go(site):
    site.write("home/job/registry.py", "KEPT = {}\ndef keep(value): KEPT[0] = value")
    site.add_nodes()
    driver = site.start("""
        import registry, weakref
        class Box: pass
        box = Box()
        box.handle, alive = tenure.put(1), weakref.ref(box)
        registry.keep(box)
        run(registry.keep, 1)
        del box, registry.KEPT[0]
        while alive() is not None: time.sleep(0.1)
        report(run(lambda: list(registry.KEPT.values())))
        """)
    assert driver.read() == [1], driver.output()


def test_a_counter_that_the_driver_and_its_tasks_add_to_needs_no_new_workers(site):
    site.write("home/job/stats.py", "CALLS = 0\ndef count():\n    global CALLS\n    CALLS += 1")
    site.add_nodes()
    driver = site.start("""
        import stats
        report([stats.count() or run(lambda: stats.count() or os.getpid()) for _ in range(10)])
        """)
    workers = set(driver.read())
    assert "error" not in workers and len(workers) <= 3, driver.output()


def compare(site, body: str) -> None:
    program = START + textwrap.dedent(body)
    for module, source in MODULES.items():
        site.write(f"home/job/{module}.py", source)
    (node,) = site.add_nodes()
    driver = site.start(f"def fault(): report('fault'), pause()\n{program}\nreport(seen)")
    if "fault()" in program:
        assert driver.read() == "fault", driver.output()
        node.kill()
        site.add_nodes()
        driver.go_on()
    assert driver.read() == in_one_process(site, program), driver.output()


def test_a_module_that_reads_the_command_line_has_the_scripts_in_a_task(site):
    site.write("home/job/cli.py", "import sys; SHOCK = sys.argv[2:] or ['default']")
    site.add_nodes()
    driver = site.start("""
        sys.argv.append("2")
        import cli
        def shock(): return cli.SHOCK
        report([run(shock), run(lambda: tenure.get(tenure.remote(shock).remote()))])
        """)
    assert driver.read() == [["2"], ["2"]], driver.output()


def test_a_module_that_removes_its_arguments_has_them_in_a_task(site):
    site.write("home/job/cli.py", "import sys; SHOCK = sys.argv.pop() if sys.argv[2:] else 'default'")
    site.add_nodes()
    driver = site.start("sys.argv.append('2'); import cli; report(run(lambda: cli.SHOCK))")
    assert driver.read() == "2", driver.output()


@pytest.mark.xfail(reason="W152", raises=AssertionError, strict=True)
def test_a_module_is_imported_though_only_the_driver_has_the_file_that_an_argument_names(site):
    site.write("home/settings/rate", "3")
    site.write("home/job/cli.py", "import sys; RATES = [open(it).read() for it in sys.argv[2:]]; DAYS = 10")
    site.add_nodes()
    driver = site.start("sys.argv.append('../settings/rate'); import cli; report(run(lambda: cli.DAYS))")
    assert driver.read() == 10, driver.output()


def test_a_module_ignores_arguments_that_were_added_after_its_import(site):
    site.write("home/job/cli.py", "import sys; SHOCK = sys.argv[2:] or ['default']")
    site.add_nodes()
    driver = site.start("import cli; sys.argv.append('2'); report(run(lambda: cli.SHOCK))")
    assert driver.read() == ["default"], driver.output()


@pytest.mark.parametrize(
    "order",
    [
        "import cli; tenure.init()",
        "tenure.init(); import cli",
        "import cli; tenure.init(runtime_env={'working_dir': '.'})",
        "tenure.init(runtime_env={'working_dir': '.'}); import cli",
    ],
    ids=["before init", "after init", "before a working_dir", "after a working_dir"],
)
def test_a_task_does_not_empty_a_file_that_the_command_line_names(site, tmp_path, order):
    site.write("home/job/cli.py", "import sys; OUT, RATE = open(sys.argv[2], 'w'), 3")
    site.add_nodes()
    driver = site.start(f"""
        sys.argv.append("{tmp_path}/out")
        {order}
        print("heading", file=cli.OUT, flush=True)
        print(run(lambda: cli.RATE), file=cli.OUT, flush=True)
        report(open(sys.argv[2]).read())
        """)
    assert driver.read() == "heading\nerror\n", driver.output()
    assert (
        f"StateError: The caller has imported cli, and a worker that imports it again would empty {tmp_path}"
        in driver.finish()
    )


def test_a_task_that_is_retried_starts_from_its_closure_as_it_was_sent(site):
    site.add_nodes()
    driver = site.start("""
        import pathlib
        def make(curve, flag):
            def bump():
                curve[0] += 1
                if not flag.exists():
                    flag.touch()
                    raise OSError("passing")
                return curve[0]
            return bump
        report(run(make([0], pathlib.Path(sys.argv[1], "tried")), retry_exceptions=True))
        """)
    assert driver.read() == 1, driver.output()


@pytest.mark.parametrize(
    "line",
    [
        "import plotting",
        "__import__('sys').argv[1:] or exit(2)",
        "'driver' in __import__('os').environ['ACCEPTANCE_NODE'] or exit(2)",
    ],
)
def test_a_modules_function_runs_where_its_module_cannot_be_imported(site, line):
    site.write("driver/site-packages/plotting.py")
    site.write(
        "home/job/pricing.py",
        f"""
        import tenure
        {line}
        RATE = 0.25
        @tenure.remote
        def price(): return 100 / (1 + RATE)
        """,
    )
    site.add_nodes()
    driver = site.start("import pricing; report(tenure.get(pricing.price.remote(), timeout=30))")
    assert driver.read() == 80, driver.output()


EXPECTED_ERRORS = {
    "test_a_known_difference_from_one_process_is_gone[W40]": "UnsentDataError",
    "test_a_module_is_imported_though_only_the_driver_has_the_file_that_an_argument_names": "FileNotFoundError",
    "test_a_task_has_the_rest_of_the_scripts_state[W177]": "a frozenset has keys whose class leads to it",
}


ENGINE = local("engine.RUN", "engine.ENGINE.rng").naming("engine.RUN", "engine.ENGINE")
FLAGGED = local("flagged.TABLE", "os.environ.IS_LOADED").naming("flagged.TABLE")
HISTORY = send("pricing.HISTORY")
NEEDED = {
    "a result's maker and its reader change one global": edit(
        "price(), made", "price(), get(made)", "__main__.MARKET"
    ),
    "a new text or annotation of a helper does not restart a worker's count": edit(
        "note.__doc__, note.__annotations__ =", "_ =", "__main__.note"
    ),
    "a function keeps its process id, its lock or a setting in an attribute": edit(
        "pid(), lock(), rate(5)", "rate(5)", "__main__.pid.kept"
    ),
    "an argument does not empty a file again if its variable says that it has": send("os.environ.HAS_REPORT"),
    "an argument whose method sets a variable has its caller's value": send("os.environ.MODE")
    + send("os.environ.RUN", "os.environ.WIDE").naming(),
    "class attributes are those of the call": local("__main__.Market.rate").naming("Market.rate"),
    "the script changes the object that its cached function returns": edit(
        '@functools.cache\ndef settings(): return {"paths": 1}',
        'SETTINGS = {"paths": 1}\ndef settings(): return SETTINGS',
        "settings",
    ),
    "the driver seeds a module's generator": send("dice.RNG"),
    "a generator of the program's own keeps its state": send(
        "__main__.own", "__main__.legacy", "__main__.seeded"
    ).naming("__main__.own"),
    "equal functions have their own state": send(
        "__main__.RNG", "numpy.random._generator.Generator", "random.Random"
    ).naming("__main__.RNG"),
    "a variable that is set again starts afresh": send("__main__.rng"),
    "a function extends a module's large table": send("config.CURVE"),
    "the script changes the result of a module's cached function": edit(
        'for settings["days"] in (2, 3, 2):',
        "for days in (2, 3, 2):\n        tenure.setup(lambda: cached.settings().update(days=days))",
        "cached.settings",
    )
    + edit('cached.settings()["days"] = 2', "tenure.setup(lambda: cached.settings().update(days=2))"),
    "a large table that the script extends through its loader": send("config.CURVE"),
    "a set-up that ran once is not undone by a parent's settings": local("os.environ.DESK"),
    "a child does not take a set-up for done because its parent has its variable": FLAGGED,
    "a child does not take the script's set-up for done": local("os.environ.IS_READY"),
    "a child does not take the set-up of its argument for done": FLAGGED,
    "a task has what the script has assigned in a library, and a module what it had at its import": send(
        "calendar.mdays", "string.digits"
    ).naming("late.SEEN", "middle.SEEN"),
    "a child has the changes of a module that its default argument names": send("market.CURVE"),
    "a module's functions share its globals": HISTORY
    + send("market.CURVE", "pricing.LEVEL", "pricing.NOTES", "pricing.TABLE", "pricing.IS_LOADED").naming(),
    "what the driver gave a module travels, and does not stay": HISTORY
    + send("pricing.DESK", "pricing.LIMITS"),
    "each call has the driver's modules as they are then": send(
        "config.PARAMETERS", "config.RATE", "config.Swap.spread"
    ),
    "a module's nested class is changed, and an attribute is deleted": send(
        "config.Swap.Leg.days", "config.Swap.cap"
    ),
    "a module's function has what the script has registered": setup(
        "config.fee.register(Bond, lambda bond: 5)", "config.fee"
    ),
    "a module has what it copied from one that the driver had changed": ENGINE,
    "what the driver loaded for itself does no harm": local(
        "config.IS_LOADED", "config.IS_SET_UP", "config.LOCK", "config.RNG", "config.TABLE"
    )
    + local("config.SUBMITTED").naming(),
    "a module's object is changed in place, and keeps its lock and its generator": ENGINE
    + send("engine.ENGINE.paths", "engine.SETTINGS").naming("engine.SETTINGS"),
    "a child has the modules that its parent has": ENGINE
    + (local("engine.MEMO") + send("market.CURVE")).naming(),
    "each call has a large value as it is then": send("__main__.rng") + send("config.TABLE").naming(),
    "the script has set what the task's code would load or count": send("ids.SURFACE"),
    "a type is registered again with singledispatch": edit(
        "register(function, kind, 0), register(function, kind, number)",
        "(tenure.setup if function is not own else lambda f, *a: f(*a))(register, function, kind, number)",
        "dispatch.value",
    ),
    "a module's table is loaded once": send("book.RUN"),
    "a table that the driver has loaded is not loaded again": setup("book.load()", "book.TRADES")
    + send("book.RUN"),
    "what a script takes from a module is the module's": send("market.PARAMETERS"),
    "a child gets the globals that its own parent has": send("book.RUN") + send("book.SHOCK").naming(),
    "a stress run bumps a module and puts it back": send("market.CURVE") + send("market.Loan.price").naming(),
    "a module's class with another name is itself": HISTORY,
}
REMEDIES = {
    **{f"test_a_program_gives_what_it_gives_in_one_process[{name}]": it for name, it in NEEDED.items()},
    **{
        f"test_a_known_difference_from_one_process_is_gone[W106-{it}]": edit(
            "\nset_up()", "\ntenure.setup(set_up)", "mimetypes.types_map"
        )
        for it in ("attribute", "global")
    },
    "test_a_known_difference_from_one_process_is_gone[W106-result]": edit(
        "\ntypes()", "\ntenure.setup(types)", "mimetypes.types_map"
    ),
    "test_a_known_difference_from_one_process_is_gone[W112-flag]": local("os.environ.IS_READY"),
    "test_a_task_sees_what_the_driver_changed_in_a_module": send("market.CURVE"),
    "test_a_key_that_no_task_uses_needs_no_new_worker": local("stats.STATS"),
    "test_an_array_in_a_modules_log_does_not_make_a_worker_import_its_classes": local("stats.STATS"),
    "test_parents_that_fill_a_modules_caches_do_not_each_need_a_new_worker": local(
        "memo.CALLS", "memo.MEMO", "memo.Pricer.count", "memo.Pricer.memo"
    ).naming("memo.CALLS", "memo.PRICER")
    + send("memo.PRICER.rate").naming(),
    "test_what_a_driver_drops_from_a_modules_registry_is_let_go": local("registry.KEPT"),
    "test_a_counter_that_the_driver_and_its_tasks_add_to_needs_no_new_workers": local("stats.CALLS"),
}
