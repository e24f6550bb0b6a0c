"""The same program prints the same with a standard pool and with tenure's.

Each program runs twice, in processes of its own. `Pool`, `parallel` and `scheduler` are the standard ones in
the first run, and tenure's in the second.
"""

import multiprocessing.util
import os
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tenure
from support import PATIENCE_S
from support.remedies import edit, local, send
from support.trace import eventually

PRELUDE = """
import abc, concurrent.futures, dataclasses, enum, functools, multiprocessing, os, random, sys, time, typing
import numpy as np
import tenure

IS_STANDARD = os.environ["POOLS"] == "standard"
FOLDER = os.environ["FOLDER"]
sys.path.insert(0, FOLDER)
BACKEND = "loky" if IS_STANDARD else "tenure"
SCHEDULER = "processes" if IS_STANDARD else lambda *args, **options: tenure.dask.get(*args, **options)

def Pool(workers=1, **options):
    make = concurrent.futures.ProcessPoolExecutor if IS_STANDARD else tenure.Executor
    return make(workers, mp_context=multiprocessing.get_context("fork"), **options)

def start():
    if not IS_STANDARD:
        tenure.init(**{} if "TENURE_ADDRESS" in os.environ else {"num_cpus": 1})
"""

MARKET = """
import collections, functools, pathlib
from scipy.stats import norm
Row = collections.namedtuple("Record", "rate")
RATES, LIMITS = {}, {"desk": 5}
def load(rate): RATES["USD"] = rate
def limit(): return LIMITS["desk"]
@functools.cache
def positions(): return pathlib.Path("positions").read_text()
"""

CONFIG = """
import numpy as np
RATE, SHOCKS, PRICERS, GENERATOR = 1, {"rate": [1]}, [], np.random.default_rng(5)
class Model:
    volatility = 1
def read(shocks=SHOCKS): return RATE, shocks, Model.volatility, len(PRICERS)
def shift(by):
    global RATE
    RATE += by
"""

PRICER = """
import config
from config import RATE
config.PRICERS.append(__name__)
def read(): return RATE, config.RATE
"""

PROGRAMS = {
    "what the script has changed in a module is there in the workers": """
        import config, early
        config.RATE, config.Model.volatility = 2, 3
        config.SHOCKS["rate"].append(4)
        import late
        from config import SHOCKS
        def read(): return config.read(), early.read(), late.read(), SHOCKS is config.SHOCKS
        def nested():
            config.shift(100)
            with Pool() as pool:
                return pool.submit(config.read).result()
        start()
        for _ in range(2):
            with Pool(2) as pool:
                print(pool.submit(read).result(), pool.submit(nested).result())
            config.shift(10)
        """,
    "a module does not import what the initializer has set": """
        import pathlib
        pathlib.Path(FOLDER, "reader.py").write_text("from config import RATE\\ndef read(): return RATE")
        import config, reader
        start()
        print(Pool(initializer=config.shift, initargs=[1]).submit(reader.read).result())
        """,
    "nor does it for Dask, unless only a function imports it": """
        import pathlib
        for name in ("eager", "lazy") if __name__ == "__main__" else ():
            pathlib.Path(FOLDER, f"{name}.py").write_text("from config import RATE")
        import config, dask, eager
        def read():
            import eager, lazy
            return eager.RATE, lazy.RATE, config.RATE
        if __name__ == "__main__":
            start(), read()
            shift = functools.partial(config.shift, 1)
            print(dask.delayed(read)().compute(scheduler=SCHEDULER, initializer=shift))
        """,
    "so are the plain values that it has assigned in installed packages": """
        import calendar, csv as tables, dask, http.client, string
        from email.charset import CHARSETS
        string.digits, tables.excel.delimiter, calendar.mdays[2] = "01", ";", 29
        CHARSETS["desk"], http.client._MAXLINE = (1, 1, None), 5
        def read():
            import calendar, csv, email.charset, http.client, string
            found = string.digits, csv.excel.delimiter, calendar.mdays, http.client._MAXLINE
            return found, email.charset.CHARSETS.get("desk")
        def set_up(): string.digits, string.never = "012", 1
        if __name__ == "__main__":
            start()
            print(Pool().submit(read).result(), Pool(initializer=set_up).submit(read).result())
            print(dask.delayed(read)().compute(scheduler=SCHEDULER))
        """,
    "the script's registrations with abstract classes hold in the workers": """
        import decimal, numbers
        class Money: pass
        numbers.Real.register(Money), numbers.Real.register(decimal.Decimal)
        def read(): return [isinstance(it(), numbers.Real) for it in (Money, decimal.Decimal, list)]
        start()
        print(Pool().submit(read).result())
        """,
    "the script's settings of libraries hold in the workers": """
        import decimal, sklearn
        decimal.getcontext().prec = 4
        np.seterr(divide="raise")
        sklearn.set_config(transform_output="pandas")
        def read(): return decimal.Decimal(1) / 3, np.geterr(), sklearn.get_config()
        start()
        with Pool() as pool:
            print(pool.submit(read).result())
        """,
    "a generator that the script has seeded in its module goes on from there": """
        import config
        config.GENERATOR.bit_generator.state = np.random.default_rng(9).bit_generator.state
        def draw(): return config.GENERATOR.random()
        start()
        print(Pool().submit(draw).result())
        """,
    "warnings are errors in the workers too, except while they import": """
        import pathlib, warnings
        pathlib.Path(FOLDER, "noisy.py").write_text("import warnings; warnings.warn('old'); abs = int")
        import noisy
        warnings.simplefilter("error")
        warnings.filterwarnings("ignore", "harmless")
        def use_noisy(): return noisy.abs()
        start()
        with Pool() as pool:
            for call in ([np.log, 0], [warnings.warn, "harmless"], [use_noisy]):
                print(repr(pool.submit(*call).exception()))
        """,
    "so are the seed of NumPy and the options of pandas and SciPy": """
        import pandas as pd, scipy.special
        np.random.seed(4), np.set_printoptions(precision=2), scipy.special.seterr(singular="raise")
        pd.set_option("display.precision", 1, "future.infer_string", False)
        def read(): return np.random.random(), str(np.ones(1) / 3), str(pd.Series([1 / 3]))
        def kinds(): return str(pd.Series(["x"]).dtype), scipy.special.geterr()
        start()
        with Pool() as pool:
            print(pool.submit(read).result(), pool.submit(kinds).result())
        """,
    "a module that reads the command line gets the script's": """
        import dask, joblib, pathlib
        def read(): return __import__("cli").ARGS
        if __name__ == "__main__":
            pathlib.Path(FOLDER, "cli.py").write_text("import sys; ARGS = sys.argv[1:]")
            sys.argv += ["--shock", "2"]
            start()
            print(Pool().submit(read).result(), dask.delayed(read)().compute(scheduler=SCHEDULER))
            print(joblib.Parallel(2, backend=BACKEND)([joblib.delayed(read)()]))
        """,
    "the decorators of functools work, and a cache lasts from call to call": """
        @functools.lru_cache(maxsize=50)
        def fibonacci(n): return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)
        def misses(): return tuple(fibonacci.cache_info())
        class Swap:
            @functools.cached_property
            def price(self): return fibonacci(10)
            @functools.cache
            def scaled(self, by): return self.price * by
            @functools.singledispatchmethod
            def add(self, other): return "anything"
            @add.register
            def _(self, other: int): return "a number"
        @functools.singledispatch
        def value(trade): return 0
        @value.register
        def _(trade: Swap): return trade.scaled(2), trade.add(1), trade.add("")
        @value.register
        def _(trades: list): return [value(trade) for trade in trades]
        start()
        with Pool() as pool:
            print(list(pool.map(fibonacci, [20, 21])), pool.submit(misses).result())
            print(list(pool.map(value, [1, [Swap(), 2]])))
        import joblib
        parallel = joblib.Parallel(backend="sequential" if IS_STANDARD else BACKEND)  # loky cannot send them.
        print(parallel([joblib.delayed(value)([Swap()])]))
        """,
    "a call looks up globals that it does not mention": """
        SHOCK = 2
        class Product: pass
        class Swap(Product): pass
        def price_swap(): return 5
        def price(kind): return globals().get(f"price_{kind}", int)() * eval("SHOCK")
        def shock(): return getattr(sys.modules[__name__], "SHOCK", 0)
        def products(): return [kind.__name__ for kind in Product.__subclasses__()]
        start()
        with Pool() as pool:
            print(pool.submit(shock).result())
        with Pool() as pool:
            print(pool.submit(products).result(), list(pool.map(price, ["swap", "bond"])))
        """,
    "a call reaches the script's globals in other ways": """
        import importlib, pandas as pd
        SHOCK = 2
        def by_frame(): return sys._getframe().f_globals.get("SHOCK")
        def by_vars(): return vars(sys.modules[__name__]).get("SHOCK")
        def by_import(): return getattr(importlib.import_module(__name__), "SHOCK", None)
        def by_query(): return pd.DataFrame({"loss": [1, 3]}).query("loss > @SHOCK").loss.tolist()
        def assign(): return setattr(sys.modules[__name__], "SHOCK", 9), SHOCK
        start()
        for call in (by_frame, by_vars, by_import, by_query, assign):
            with Pool() as pool:
                print(pool.submit(call).result())
        """,
    "an initializer sets an attribute and an entry to what they were": """
        SHOCKS = {"rate": 0}
        class Model:
            shock = 0
        def set_up(shock): SHOCKS["rate"] = Model.shock = shock
        def read(): return SHOCKS, Model.shock
        start()
        with Pool(initializer=set_up, initargs=[0]) as pool:
            print(pool.submit(read).result(), set_up(5), pool.submit(read).result())
        """,
    "an initializer assigns the value that a global had already": """
        SHOCK = 0
        def set_up(shock):
            global SHOCK
            SHOCK = shock
        def read(): return SHOCK
        start()
        with Pool(initializer=set_up, initargs=[0]) as pool:
            print(pool.submit(read).result(), set_up(5), pool.submit(read).result())
        """,
    "a global generator goes on from call to call": """
        GENERATOR = np.random.default_rng(7)
        def draw(_): return GENERATOR.normal()
        def skip(_): return GENERATOR.uniform()
        start()
        with Pool() as pool:
            print([list(pool.map(function, range(3))) for function in (draw, skip, draw)])
        """,
    "two pools seed their generators once": """
        def draw(): return random.random(), np.random.random()
        def seed(number): random.seed(number), np.random.seed(number)
        start()
        with Pool(initializer=seed, initargs=[1]) as one, Pool(initializer=seed, initargs=[2]) as other:
            print([pool.submit(draw).result() for pool in (one, other) * 3])
        """,
    "what a call leaves does not reach the next pool": """
        import decimal
        def stress(): decimal.getcontext().prec, os.environ["SHOCK"] = 2, "1"
        def price(): return decimal.Decimal("100.5") * 1, os.getenv("SHOCK")
        start()
        for first in (stress, price):
            with Pool() as pool:
                print(pool.submit(first).result(), pool.submit(price).result())
        """,
    "each pool has the directory and the variables of its first call": """
        import market
        def read(): return market.positions(), os.getenv("DAY"), os.getenv("EARLY"), "GIVEN" in os.environ
        os.environ["EARLY"] = "set before the session"
        start()
        for day in ("monday", "tuesday"):
            with Pool() as pool:
                os.makedirs(f"{FOLDER}/{day}", exist_ok=True)
                os.chdir(f"{FOLDER}/{day}")
                with open("positions", "w") as file: file.write(day)
                os.environ["DAY"] = day
                print(pool.submit(read).result())
            del os.environ["EARLY" if day == "monday" else "DAY"]
            os.environ.pop("GIVEN", None)
        """,
    "an object is one, by whichever name and however late it is reached": """
        CURVE = np.zeros(50_000)
        BOOK = {"curves": [CURVE], "trades": []}
        class Desk:
            book = BOOK
        def make_reader(trades): return lambda: list(trades)
        read_trades = make_reader(BOOK["trades"])
        def set_up(curve): curve += 1
        def trade(): Desk.book["trades"].append("swap")
        def total(*, curves=BOOK["curves"]): return curves[0].sum(), read_trades()
        start()
        with Pool(initializer=set_up, initargs=[CURVE]) as pool:
            print(pool.submit(trade).result(), pool.submit(total).result(), CURVE.sum())
        """,
    "a slice is a view, but a frame's shallow copy is not": """
        import pandas as pd
        GRID = np.arange(12.0).reshape(3, 4)
        COLUMN, PARTS = GRID[::-1, 1], {"row": GRID[2]}
        BASE = pd.DataFrame({"loss": [1.0, 2], "desk": ["a", "b"]})
        STRESSED, LOSSES = BASE.copy(deep=False), BASE["loss"]
        def set_up(): COLUMN[:], STRESSED.iloc[0, 0] = [-1, -2, -3], 100
        def read(): return GRID.tolist(), PARTS, BASE.loss.sum(), STRESSED.loss.sum(), LOSSES.sum()
        start()
        with Pool(initializer=set_up) as pool:
            print(pool.submit(read).result())
        """,
    "so is a slice inside another value, which is used before its array": """
        GRID = np.zeros((2, 2))
        ROWS = {"first": GRID[0], "second": GRID[1]}
        def shock(row): ROWS[row][:] += 1
        def total(): return GRID.sum()
        start()
        with Pool(initializer=shock, initargs=["first"]) as pool:
            print(pool.submit(shock, "second").result(), pool.submit(total).result())
        """,
    "and one of a large array that the same call uses": """
        GRID = np.zeros((3, 1 << 20))
        CORNER = GRID[0, :2]
        EDGES = {"corner": CORNER, "last": GRID[2, :1]}
        def shock():
            CORNER[:] += 1; EDGES["last"][:] += 1
            return GRID.sum(), EDGES["corner"] is CORNER
        start()
        with Pool() as pool:
            print(pool.submit(shock).result(), pool.submit(shock).result())
        """,
    "slices that overlap are views of one array, though no call uses that": """
        GRID = np.zeros((3, 1 << 20))
        CORNER, COLUMN = GRID[0, :2], GRID[:, 0]
        def shock(): CORNER[:] = 1; return COLUMN.sum()
        start()
        print(Pool().submit(shock).result())
        """,
    "also if each comes with a call of its own": """
        GRID = np.zeros((3, 1 << 20))
        CORNER, COLUMN = GRID[0, :2], GRID[:, 0]
        def corner(): return CORNER.sum()
        def shock(): COLUMN[:] = 1
        start()
        with Pool() as pool:
            print([pool.submit(it).result() for it in (corner, shock, corner)])
        """,
    "dates are globals like any others": """
        import pandas as pd
        DAYS = np.arange("2024-01-01", "2024-01-05", dtype="datetime64[D]")
        LATER, PRICES = DAYS[2:], pd.Series(1.0, pd.date_range("2024", periods=2, tz="UTC"))
        def shift(): DAYS[:] += 1
        def read(): return LATER.tolist(), PRICES.to_dict()
        start()
        with Pool(initializer=shift) as pool:
            print(pool.submit(read).result())
        """,
    "a global array or frame has the attributes that the script gave it": """
        import pandas as pd
        class Amounts(np.ndarray):
            scale = 1
        AMOUNTS, BOOK = np.ones(2).view(Amounts), pd.DataFrame({"loss": [1]})
        AMOUNTS.scale, BOOK.desk, BOOK._unit = 1000, "rates", "EUR"
        def read(): return AMOUNTS.scale * AMOUNTS.sum(), getattr(BOOK, "desk", None), getattr(BOOK, "_unit", None)
        start()
        with Pool() as pool:
            print(pool.submit(read).result())
        """,
    "a global frame may be of the script's own class": """
        import pandas as pd
        class Book(pd.DataFrame):
            _metadata = ["_unit"]
        BOOK = Book({"loss": [1]})
        BOOK._unit, BOOK.desk = "EUR", "rates"
        def read(): return type(BOOK).__name__, int(BOOK.loss.sum()), BOOK._unit, BOOK.desk
        start()
        with Pool() as pool:
            print(pool.submit(read).result())
        """,
    "a plugin does not empty a file that the script has closed": """
        import pathlib
        plugin = "import config\\nconfig.PRICERS.append(1)\\nopen(%r, 'w').close()" % f"{FOLDER}/losses"
        pathlib.Path(FOLDER, "report.py").write_text(plugin)
        import config, report
        with open(f"{FOLDER}/losses", "a") as file: file.write("1")
        start()
        print(Pool().submit(config.read).result(), pathlib.Path(FOLDER, "losses").read_text())
        """,
    "a late import does not see what a call has changed in a large table": """
        import pathlib
        pathlib.Path(FOLDER, "rates.py").write_text("RATES = dict.fromkeys(range(50_000), 1)")
        pathlib.Path(FOLDER, "reader.py").write_text("from rates import RATES\\nFIRST = RATES[0]")
        import rates, reader
        def shock(): rates.RATES[0] = 2
        def read(): return reader.FIRST
        start()
        with Pool() as pool:
            print(pool.submit(shock).result(), pool.submit(read).result())
        """,
    "nor what a call has changed in a frame": """
        import pathlib
        pathlib.Path(FOLDER, "rates.py").write_text("import pandas\\nRATES = pandas.Series([1])")
        pathlib.Path(FOLDER, "reader.py").write_text("from rates import RATES\\nFIRST = RATES[0]")
        import rates, reader
        def shock(): rates.RATES[0] = 2
        def read(): return reader.FIRST
        start()
        with Pool() as pool:
            print(pool.submit(shock).result(), pool.submit(read).result())
        """,
    "a plugin that no call needs does not run its command again": """
        import pathlib
        plugin = "import config, os\\nconfig.PRICERS.append(1)\\nos.system(': > %s/losses')" % FOLDER
        pathlib.Path(FOLDER, "report.py").write_text(plugin)
        import config, report
        with open(f"{FOLDER}/losses", "a") as file: file.write("1")
        start()
        print(Pool().submit(config.read).result(), pathlib.Path(FOLDER, "losses").read_text())
        """,
    "a new worker does not go on with an empty compressor": """
        import signal, zlib
        def set_up():
            global PACKER
            PACKER = zlib.compressobj()
        def add(): return PACKER.compress(b"trade"), os.getpid()
        def finish(): return PACKER.flush()
        start()
        with Pool(initializer=set_up) as pool:
            _, worker = pool.submit(add).result()
            if not IS_STANDARD: os.kill(worker, signal.SIGKILL)
            rest = pool.submit(finish)
            print(rest.exception() is not None or rest.result() == zlib.compress(b"trade")[2:])
        """,
    "the script and the calls each load other parts of one object on first use": """
        class Market:
            vols = None
            @functools.cached_property
            def rates(self): return [1]
            @functools.cached_property
            def spots(self): return [2]
            def load(self): self.vols = [3]
        MARKET = Market()
        def vols(): return MARKET.vols or MARKET.load() or MARKET.vols
        def read(day): return MARKET.rates if day else (MARKET.spots, vols())
        start()
        with Pool(2) as pool:
            print(pool.submit(read, 1).result(), read(0), pool.submit(read, 0).result())
        """,
    "the script keeps results in an object in which the calls keep a cache": """
        import dataclasses
        @dataclasses.dataclass
        class Engine:
            cache: dict
            results: dict
            def price(self, day): return self.cache.setdefault(day, day * day)
            def total(self): return sum(self.results.values())
        ENGINE = Engine({}, {})
        def price(day): return ENGINE.price(**{"day": day})
        start()
        with Pool(2) as pool:
            for day in range(4): ENGINE.results[day] = pool.submit(price, day).result()
        print(ENGINE.total())
        """,
    "the script and the calls each set the rate of a model that has a cache": """
        class Model:
            def __init__(self): self.rate, self.cache = 1, {}
            def set(self, rate): self.rate = rate
            def price(self): return self.cache.setdefault(self.rate, self.rate * 2)
        MODEL = Model()
        def price(rate): return MODEL.set(rate) or MODEL.price()
        start()
        with Pool(2) as pool:
            print([(pool.submit(price, 1).result(), price(rate)) for rate in range(2, 6)])
        """,
    "a slice that comes before its array in one value is a view of it": """
        BOOK = dict(corner=None, grid=np.zeros(3))
        BOOK["corner"] = BOOK["grid"][:2]
        def shock(): BOOK["corner"][:] += 1; return BOOK["grid"].sum()
        start()
        with Pool() as pool:
            print(pool.submit(shock).result(), pool.submit(shock).result())
        """,
    "a call makes a pool of its own": """
        SEEN = []
        def set_up(desk): os.environ["DESK"] = desk
        def inner(trade):
            SEEN.append(trade)
            return os.environ["DESK"], list(SEEN)
        def outer(book):
            SEEN.append(book)
            with Pool() as pool:
                return list(pool.map(inner, range(2))), SEEN
        start()
        with Pool(initializer=set_up, initargs=["rates"]) as pool:
            print(list(pool.map(outer, "ab")))
        """,
    "an argument is a copy, though it is a global too": """
        MARKET = {"rate": 0}
        def set_up(): MARKET["rate"] = 1
        def bump(market):
            market["rate"] += 10
            return market, MARKET
        start()
        with Pool(initializer=set_up) as pool:
            print(list(pool.map(bump, [MARKET] * 2)))
        """,
    "the caller fills its own cache meanwhile": """
        CACHE, MISSES = {}, 0
        def square(x):
            global MISSES
            if x not in CACHE:
                CACHE[x], MISSES = x * x, MISSES + 1
            return CACHE[x], len(CACHE), MISSES
        start()
        with Pool() as pool:
            print([(pool.submit(square, x % 3).result(), square(10 + x)) for x in range(6)])
        """,
    "a name that the script imported is the module's object": """
        import market
        from market import LIMITS, RATES, Row, norm
        def rate(): return Row(RATES.get("USD")).rate, Row is market.Row
        def tighten():
            LIMITS["desk"] -= 1
            return market.limit(), norm.cdf(0)
        start()
        with Pool(initializer=market.load, initargs=[0.05]) as pool:
            print(pool.submit(rate).result(), pool.submit(tighten).result())
        LIMITS["desk"] = 50
        with Pool() as pool:
            print(pool.submit(tighten).result(), pool.submit(tighten).result())
        """,
    "the script and the calls both fill a cache, and keep counts": """
        class Pricer:
            def __init__(self): self.cache, self.log, self.calls = {}, [], 0
        PRICER, COUNTS = Pricer(), {"hit": 0, "miss": 0}
        def price(day):
            COUNTS["hit" if day in PRICER.cache else "miss"] += 1
            PRICER.calls += 1; PRICER.log.append(day)
            return PRICER.cache.setdefault(day, day * day)
        def price_later(day): return price(day) if day > 1 else 0
        start()
        with Pool() as pool:
            print([(price(-day), price(-day), pool.submit(price_later, day).result()) for day in range(5)])
        """,
    "a call uses the script's name for what earlier calls have filled in a module": """
        import market
        from market import RATES
        def rate(): return RATES["USD"]
        start()
        with Pool() as pool:
            print(pool.submit(market.load, 2).result(), pool.submit(rate).result())
        """,
    "classes of every kind keep their state": """
        REGISTRY = {}
        class Product(abc.ABC):
            made = 0
            def __init_subclass__(cls): REGISTRY[cls.__name__] = cls
            def __init__(self): Product.made += 1
            @abc.abstractmethod
            def price(self): ...
            @classmethod
            def named(cls, name): return REGISTRY[name]()
        class Swap(Product):
            def __init__(self): super().__init__()
            @property
            def price(self): return PRICES[Key("swap")] * Tenor(Period(3)).value.months
        @dataclasses.dataclass(frozen=True)
        class Key:
            name: str
        class Period(typing.NamedTuple):
            months: int
        class Tenor(enum.Enum):
            SHORT = Period(3)
            def describe(self): return self.name.lower()
        class Refused(Exception): pass
        PRICES = {Key("swap"): 2}
        def price(tenor):
            product = Product.named("Swap")
            return product.price, Product.made, list(REGISTRY), tenor.describe(), tenor, Key("a"), Period(1)
        def refuse(): raise Refused(Key("b"))
        start()
        with Pool() as pool:
            print(list(pool.map(price, [Tenor.SHORT] * 2)), Product.made)
            print(isinstance(error := pool.submit(refuse).exception(), Refused), error.args == (Key("b"),))
        """,
    "decorated functions keep their state": """
        def counted(function):
            calls = 0
            @functools.wraps(function)
            def wrapper(*args):
                nonlocal calls
                calls += 1
                return calls, function(*args)
            return wrapper
        @counted
        def remember(item, seen=[]):
            seen.append(item)
            return list(seen)
        start()
        with Pool() as pool:
            print(list(pool.map(remember, "abc")), list(pool.map(remember, "def", chunksize=2)))
        """,
    "an initializer opens a database and fits a model": """
        import sqlite3, pandas as pd
        from sklearn.linear_model import LinearRegression
        TRADES, MODEL = pd.DataFrame({"size": [1.0, 2, 3], "loss": [2.0, 4, 6]}), LinearRegression()
        def set_up():
            global DATABASE
            TRADES["loss"] *= 10
            MODEL.fit(TRADES[["size"]], TRADES["loss"])
            TRADES.to_sql("trades", DATABASE := sqlite3.connect(":memory:"))
        def loss(size):
            [[total]] = DATABASE.execute("select sum(loss) from trades")
            return total, TRADES.loss.max(), MODEL.predict(pd.DataFrame({"size": [size]})).round(6)
        start()
        with Pool(2, initializer=set_up) as pool:
            print(list(pool.map(loss, range(4))))
        """,
    "a function that is defined again, or handed on, is the same function": """
        T = typing.TypeVar("T")
        @dataclasses.dataclass(slots=True)
        class Box(typing.Generic[T]):
            items: list[T] = dataclasses.field(default_factory=list)
            count: typing.ClassVar[int] = 0
            def add(self, item):
                Box.count += 1
                return self.items.append(item) or (len(self.items), Box.count)
        BOX = Box()
        ADD, HANDLERS = BOX.add, {"add": functools.partial(Box.add, BOX)}
        def even(n): return n == 0 or odd(n - 1)
        def odd(n): return n != 0 and even(n - 1)
        def apply(function, x): return function is even, function(x), ADD(x), HANDLERS["add"](x), BOX
        start()
        with Pool() as pool:
            print(list(pool.map(apply, [even, odd], [4, 4])), pool.submit(BOX.add, 9).result())
        def even(n): return "new"
        with Pool() as pool:
            print(pool.submit(apply, odd, 3).result())
        """,
    "without an initializer, joblib and Dask bring the globals afresh": """
        import dask, joblib
        SEEN = []
        class Model:
            rate = 1
        def see(item):
            SEEN.append(item)
            return list(SEEN), Model.rate
        if __name__ == "__main__":
            start()
            for Model.rate in (1, 2):
                print(joblib.Parallel(2, backend=BACKEND, batch_size=1)(map(joblib.delayed(see), "abc")))
                print(dask.compute(*map(dask.delayed(see), "abc"), scheduler=SCHEDULER))
        """,
    "Dask's tasks have what the top of the script has set in modules and libraries": """
        import config, dask, decimal
        config.RATE, decimal.getcontext().prec = 2, 4
        def read(): return config.read(), decimal.Decimal(1) / 3
        if __name__ == "__main__":
            start()
            print(dask.delayed(read)().compute(scheduler=SCHEDULER))
        """,
    "a Dask graph does not see what an earlier one set in a library": """
        import dask, decimal, random
        def stress(): decimal.getcontext().prec, os.environ["DESK"] = 3, "rates"; random.seed(1)
        def read(): return decimal.Decimal(1) / 3, os.getenv("DESK"), random.random() == 0.13436424411240122
        if __name__ == "__main__":
            start()
            dask.compute(*(dask.delayed(stress)() for _ in range(8)), scheduler=SCHEDULER)
            print(dask.delayed(read)().compute(scheduler=SCHEDULER))
        """,
    "joblib and Dask start where the script is": """
        import dask, joblib, pathlib
        def read(): return pathlib.Path("positions").read_text(), os.getenv("DAY")
        def choose(day): os.environ["CHOSEN"] = day
        if __name__ == "__main__":
            start()
            for day in ("monday", "tuesday"):
                os.makedirs(f"{FOLDER}/{day}", exist_ok=True)
                os.chdir(f"{FOLDER}/{day}")
                pathlib.Path("positions").write_text(os.environ.update(DAY=day) or day)
                print(dask.delayed(read)().compute(scheduler=SCHEDULER))
                parallel = joblib.Parallel(2, backend=BACKEND, initializer=choose, initargs=(day,))
                print(parallel([joblib.delayed(read)(), joblib.delayed(os.getenv)("CHOSEN")]))
            chosen = dask.delayed(os.getenv)("CHOSEN")
            print(chosen.compute(scheduler=SCHEDULER, initializer=functools.partial(choose, "friday")))
            print(chosen.compute(scheduler=SCHEDULER))
        """,
}

# `stop` is where the test kills a node.
THROUGH_A_FAULT = """
    import dask.array as da, joblib, pathlib
    from scipy.stats import norm
    TABLE, IS_LOADED = {}, False
    def set_up(shock): os.environ["SHOCK"] = str(shock)
    def stop(index):
        if index == 5 and not IS_STANDARD:
            pathlib.Path(FOLDER, "stopped").write_text(os.environ["SHOCK"])
            while not os.path.exists(f"{FOLDER}/go"): time.sleep(0.02)
    def loss(index):
        global IS_LOADED
        if not IS_LOADED:
            TABLE["rate"], IS_LOADED = float(os.environ["SHOCK"]), True
        stop(index)
        return float(norm.rvs(size=10, random_state=index).sum() * TABLE["rate"])
    def losses(block): return np.array([loss(int(index)) for index in block])

    def executor(shock):
        with Pool(4, initializer=set_up, initargs=[shock]) as pool:
            return list(pool.map(loss, range(12)))
    def parallel(shock):
        calls = (joblib.delayed(loss)(index) for index in range(12))
        return joblib.Parallel(2, backend=BACKEND, initializer=set_up, initargs=(shock,))(calls)
    def graph(shock):
        array = da.arange(12, chunks=2).map_blocks(losses, meta=np.empty(0)).cumsum(0)
        return array.compute(scheduler=SCHEDULER, initializer=functools.partial(set_up, shock)).tolist()
    def search(shock):
        from sklearn.linear_model import Ridge
        from sklearn.model_selection import GridSearchCV
        x = np.random.default_rng(0).normal(size=(20_000, 8))
        score = lambda model, x, y: loss(model.alpha) + model.score(x, y)
        with joblib.parallel_config(BACKEND, n_jobs=2, initializer=set_up, initargs=(shock,)):
            grid = GridSearchCV(Ridge(), {"alpha": range(8)}, scoring=score, cv=2)
            return grid.fit(x, np.sin(x[:, 0])).cv_results_["mean_test_score"].round(6).tolist()
    def tables(shock):
        import dask, dask.bag as db, dask.dataframe as dd
        dask.config.set({"dataframe.shuffle.method": "tasks"})
        trades = dd.from_dict({"id": range(12), "desk": list("abc") * 4}, npartitions=3).shuffle("desk")
        totals = trades.assign(loss=trades.id.map(loss, meta=("id", float))).groupby("desk").loss.sum()
        groups = db.range(12, npartitions=3).groupby(lambda id: "abc"[id % 3], shuffle="tasks")
        worst = groups.starmap(lambda desk, ids: (desk, max(map(loss, ids))))
        options = {"scheduler": SCHEDULER, "initializer": functools.partial(set_up, shock)}
        return sorted(totals.compute(**options).round(6).items()), sorted(worst.compute(**options))

    if __name__ == "__main__":
        start()
        print([globals()[os.environ["LIBRARY"]](shock) for shock in (2, 3)])
    """


@pytest.fixture
def run(script, tmp_path):
    """Starts a program with the "standard" pools or with those of "tenure"."""
    for name, source in {"market": MARKET, "config": CONFIG, "early": PRICER, "late": PRICER}.items():
        (tmp_path / f"{name}.py").write_text(source)

    def start(program: str, pools: str, **environment: str):
        environment |= {"POOLS": pools, "FOLDER": str(tmp_path), "GIVEN": "1", "DASK_NUM_WORKERS": "2"}
        return script(PRELUDE + textwrap.dedent(program), **environment)

    return start


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_prints_what_it_does_with_the_standard_pools(run, name):
    expected = run(PROGRAMS[name], "standard").succeed(within_s=90)
    assert run(PROGRAMS[name], "tenure").succeed(within_s=90) == expected != ""


@pytest.mark.parametrize("library", ["executor", "parallel", "graph", "search", "tables"])
def test_it_does_so_too_if_a_node_is_killed(cluster, run, tmp_path, library):
    [first] = cluster.add_nodes(1, cpus=2)
    expected = run(THROUGH_A_FAULT, "standard", LIBRARY=library).succeed(within_s=90)
    program = run(THROUGH_A_FAULT, "tenure", LIBRARY=library, TENURE_ADDRESS=cluster.address)
    eventually((tmp_path / "stopped").exists, "the job to be under way")
    first.kill()
    cluster.add_nodes(1, cpus=2)
    (tmp_path / "go").touch()
    assert program.succeed(within_s=90) == expected


WITH_ONE_WORKER = """
    import config, signal, threading
    BOOK, TABLE = {"trades": [], "limits": {"desk": 1}}, None
    TRADES, LIMITS = BOOK["trades"], BOOK["limits"]
    @dataclasses.dataclass
    class Trade:
        size: float
        made: typing.ClassVar[int] = 0
    def set_up():
        global GENERATOR, LOCK
        GENERATOR, LOCK = np.random.default_rng(1), threading.Lock()
        random.seed(2), np.random.seed(3)
    def trade():
        global TABLE
        TABLE = np.arange(100_000) if TABLE is None else TABLE
        Trade.made += 1
        BOOK["trades"].append(Trade(GENERATOR.normal() + TABLE[1]))
        config.shift(1)
        os.environ["TRADES"] = os.getenv("TRADES", "") + "x"
    def draw(): return random.random(), np.random.random(), config.GENERATOR.random(), config.RATE
    def desk(): return os.environ["TRADES"]
    def report(): return TRADES, TRADES[0] == Trade(TRADES[0].size), Trade.made, LIMITS is BOOK["limits"]
    start()
    with Pool(initializer=set_up) as pool:
        for call in (trade, draw, draw, trade, report, trade, report, draw, desk):
            print(pool.submit(call).result())
        os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
        try:
            pool.submit(draw).result()
        except concurrent.futures.BrokenExecutor as error:
            print(type(error).__name__)
    """


def test_a_pool_of_one_worker_goes_on_and_breaks_as_the_standard_one_does(run):
    assert run(WITH_ONE_WORKER, "tenure").succeed(within_s=90) == run(WITH_ONE_WORKER, "standard").succeed()


def test_a_pool_of_one_worker_breaks_if_what_its_calls_made_cannot_move(run):
    program = """
        import signal, sqlite3
        def connect():
            global DATABASE
            DATABASE = sqlite3.connect(":memory:")
            return os.getpid()
        start()
        with Pool() as pool:
            os.kill(pool.submit(connect).result(), signal.SIGKILL)
            assert isinstance(pool.submit(int).exception(), concurrent.futures.BrokenExecutor)
        """
    run(program, "tenure").succeed()


def test_a_pool_of_one_worker_does_not_lose_the_rows_of_a_database_in_memory(run):
    program = """
        import signal, sqlite3
        def connect():
            global DATABASE
            DATABASE = sqlite3.connect(":memory:")
            DATABASE.execute("create table trades (size)")
        def trade():
            DATABASE.execute("insert into trades values (1)")
            return os.getpid()
        def count(): return len(DATABASE.execute("select * from trades").fetchall())
        start()
        with Pool(initializer=connect) as pool:
            worker = pool.submit(trade).result()
            if not IS_STANDARD: os.kill(worker, signal.SIGKILL)
            read = pool.submit(count)
            print(read.exception() is not None or read.result() == 1)
        """
    assert run(program, "tenure").succeed() == run(program, "standard").succeed()


WITH_AN_UNPICKLABLE = """
    import hashlib, signal, sqlite3, types, zlib
    def database(name, rows=0):
        connection = sqlite3.connect(name)
        connection.row_factory = lambda cursor, row: row[0]
        connection.executescript(f"drop table if exists t; create table t as select zeroblob({rows}) as size")
        return connection
    def on_disk():
        connection = sqlite3.connect(f"{FOLDER}/{IS_STANDARD}.db")
        return connection.execute("create table if not exists t (size)").connection
    def count(it): return it.execute("select count(*) from t").fetchall()
    def insert(it): return it.execute("insert into t values (1)") and count(it)
    def commit(it): return insert(it), it.commit()
    def set_up():
        global STATE
        STATE = types.SimpleNamespace(parts={"it": %s})
    def use():
        it = STATE.parts["it"]
        return %s
    start()
    with Pool(initializer=set_up) as pool:
        for _ in range(3):
            print(pool.submit(use).result())
        os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
        try:
            pool.submit(use).result()
        except concurrent.futures.BrokenExecutor as error:
            print(type(error).__name__)
    """


@pytest.mark.parametrize(
    "parts",
    [
        ("database(':memory:')", "commit(it)"),
        ("database(':memory:', 20 << 20)", "count(it)"),
        ("on_disk()", "commit(it)"),
        ("database(':memory:')", "insert(it)"),
        ("open(f'{FOLDER}/config.py', 'rb')", "it.read(9)"),
        ("(day for day in range(9))", "bool(it)"),
        ("(lambda days: (yield))(globals().setdefault('DAYS', []))", "DAYS.append(1) or len(DAYS)"),
        ("on_disk()", "(it.in_transaction or it.execute('begin')) and count(it)"),
        ("on_disk()", "insert(it)"),
        ("database(':memory:', 20 << 20)", "commit(it)"),
        ("(0 for _ in range(9))", "next(it)"),
        ("hashlib.sha256()", "it.update(b'1')"),
        ("database(':memory:')", "insert(it) == [3] and it.rollback()"),
    ],
    ids=" ".join,
)
def test_a_pool_of_one_worker_goes_on_and_breaks_with_an_object_that_cannot_be_pickled(run, parts):
    program = WITH_AN_UNPICKLABLE % parts
    assert run(program, "tenure").succeed() == run(program, "standard").succeed()


def test_a_pool_of_one_worker_does_not_go_on_with_an_empty_compressor_of_bz2(run):
    program = """
        import bz2, signal
        def set_up():
            global PACKER
            PACKER = bz2.BZ2Compressor()
        def add(): return PACKER.compress(b"trade"), os.getpid()
        def finish(): return PACKER.flush()
        start()
        with Pool(initializer=set_up) as pool:
            _, worker = pool.submit(add).result()
            if not IS_STANDARD: os.kill(worker, signal.SIGKILL)
            rest = pool.submit(finish)
            print(rest.exception() is not None or rest.result() == bz2.compress(b"trade"))
        """
    assert run(program, "tenure").succeed() == run(program, "standard").succeed()


def test_a_pool_of_one_worker_keeps_moves_deletions_and_what_a_failed_call_changed(run):
    program = """
        SHOCK, CALLS = 1, []
        def move(): os.chdir("/usr")
        def tune():
            import config
            config.RATE, config.ADDED = 5, 6
        def delete():
            global SHOCK
            del SHOCK, sys.modules["config"].Model.volatility
        def fail():
            CALLS.append(random.seed(1))
            raise OSError(2, "refused")
        def shock(): return SHOCK
        def read():
            import config
            return os.getcwd(), config.RATE, config.ADDED, hasattr(config.Model, "volatility")
        def draw(): return CALLS, random.random()
        start()
        with Pool() as pool:
            errors = [pool.submit(call).exception() for call in (move, tune, delete, fail)]
            print(pool.submit(draw).result(), pool.submit(read).result())
            print(repr(pool.submit(shock).exception()), errors, vars(errors[-1]))
        """
    assert run(program, "tenure").succeed() == run(program, "standard").succeed()


def test_a_call_raises_rather_than_see_only_some_of_the_callers_changes_to_an_object(run):
    program = """
        class Model:
            rate, table = 1, None
        MODEL = Model()
        def price(day):
            if day: MODEL.table = [1]
            return MODEL.rate
        start()
        with Pool() as pool:
            futures = [pool.submit(price, MODEL.rate) for MODEL.rate in range(4)]
        assert [future.result() for future in futures[:2]] == [0, 1]
        assert all("have changed" in str(future.exception()) for future in futures[2:])
        """
    run(program, "tenure").succeed()


@pytest.mark.parametrize(
    "values",
    [
        "GRID = np.zeros((3, 1 << 20)); CORNER = GRID[0, :2]; slice_, array = lambda: CORNER, lambda: GRID",
        "A = [np.zeros(3)]; B = [A[0][:2]]; slice_, array = lambda: B[0], lambda: A[0]",
    ],
    ids=["a large array", "inside other values"],
)
def test_a_write_to_a_slice_that_came_before_its_array_is_not_missed(run, values):
    program = f"""
        {values}
        def look(): return slice_().sum()
        def shock(): slice_()[:] = 1
        def total(): return array().sum()
        start()
        with Pool() as pool:
            shocked, read = pool.submit(shock).result(), pool.submit(total)
            assert "written to a slice" in str(read.exception())
        with Pool() as pool:
            assert [pool.submit(it).result() for it in (look, total, shock, total)] == [0, 0, None, 2]
        """
    run(program, "tenure").succeed()


def test_what_an_installed_library_keeps_inside_itself_reaches_a_pool_only_through_a_set_up(run):
    """It is a limit of any pool that does not fork, so loky's worker misses it too."""
    program = """
        import joblib, mimetypes
        def guess(): return mimetypes.guess_type("monday.trades")[0]
        start()
        mimetypes.add_type("text/csv", ".trades")
        print(Pool().submit(guess).result(), *joblib.Parallel(2, backend="loky")([joblib.delayed(guess)()]))
        tenure.setup(mimetypes.add_type, "text/csv", ".trades")
        print(Pool().submit(guess).result())
        """
    assert run(program, "tenure").succeed().split() == ["None", "None", "text/csv"]


def test_a_call_raises_rather_than_open_a_file_again_that_the_caller_writes(run, tmp_path):
    program = """
        import pathlib
        source = "FILE = open(%r, 'w')\\ndef write(row): print(row, file=FILE, flush=True)"
        pathlib.Path(FOLDER, "report.py").write_text(source % f"{FOLDER}/losses")
        import report
        start()
        Pool().submit(report.write, "worker").result(), report.write("caller")
        print(pathlib.Path(FOLDER, "losses").read_text())
        """
    program = run(program, "tenure")
    assert program.exit_code() == 1 and "a worker that imports it again would empty" in program.stderr


def test_a_call_has_the_globals_that_the_caller_had_when_it_was_submitted(run):
    program = """
        import pandas as pd
        SHOCKS = {"rate": 0}
        def read(padding): return DAY, SHOCKS["rate"], int(FRAME.groupby("desk").loss.sum().max())
        start()
        with Pool() as pool:
            futures = []
            for DAY in range(6):
                SHOCKS["rate"], FRAME = DAY, pd.DataFrame({"desk": ["a", "b"], "loss": [DAY, 0]})
                futures.append(pool.submit(read, bytes(DAY % 2 << 20)))
        assert [future.result() for future in futures] == [(day, day, day) for day in range(6)]
        """
    run(program, "tenure").succeed()


def test_reading_a_frame_does_not_count_as_changing_it(run):
    program = """
        import pandas as pd
        FRAME = pd.DataFrame({"day": pd.date_range("2024", periods=2), "lots": pd.array([1, 2]), "loss": 0})
        def read(): return int(FRAME.groupby("lots").loss.sum().max() + 0 * len(str(FRAME.loc[1])))
        start()
        with Pool() as pool:
            assert [pool.submit(read).result() for FRAME.loc[0, "loss"] in range(3)] == [0, 1, 2]
            FRAME = FRAME.assign(loss=7)
            assert pool.submit(read).result() == 7
        """
    run(program, "tenure").succeed()


def test_dask_tasks_keep_what_the_initializer_did_to_a_class_that_their_inputs_bring(run):
    program = """
        import dask
        class Trade:
            rate = 0
            def price(self): return Trade.rate * SCALE
        def set_up():
            global SCALE
            Trade.rate, SCALE = 2, 10
        start()
        trades = [dask.delayed(Trade(), traverse=False), dask.delayed(Trade)()] * 2
        prices = [dask.delayed(Trade.price)(trade) for trade in trades] + [trade.price() for trade in trades]
        assert dask.compute(*prices, scheduler=SCHEDULER, initializer=set_up) == (20,) * 8
        assert Trade.rate == 0
        """
    run(program, "tenure").succeed()


def test_a_closure_shares_its_cells_with_the_initializer(local):
    rates = {}
    with tenure.Executor(1, lambda: rates.update(USD=0.05)) as pool:
        assert pool.submit(lambda: rates).result(PATIENCE_S) == {"USD": 0.05}


@pytest.mark.parametrize("change", ["MARKET = {}; later = read", "MARKET['day'] = 2; later = read_today"])
def test_a_call_raises_if_neither_its_workers_value_nor_its_callers_is_right(run, change):
    program = f"""
        MARKET = TODAY = {{}}
        def read(): return MARKET
        def read_today(): return TODAY
        start()
        with Pool(initializer=lambda: MARKET.update(rate=1)) as pool:
            assert pool.submit(read).result() == {{"rate": 1}}
            {change}
            assert "have changed" in str(pool.submit(later).exception())
        """
    run(program, "tenure").succeed()


def test_a_directory_that_a_node_lacks_fails_the_call(site):
    site.write("home/monday/positions")
    site.add_nodes()
    driver = site.start("""
        tenure.init()
        os.chdir("../monday")
        report(str(tenure.Executor().submit(os.path.exists, "positions").exception()))
        """)
    assert "does not have that directory" in driver.read()


def test_a_pool_follows_the_script_into_a_folder_of_the_working_dir(site):
    site.write("home/job/monday/positions", "swap")
    site.add_nodes()
    driver = site.start("""
        tenure.init(runtime_env={"working_dir": "."})
        os.chdir("monday")
        report(tenure.Executor().submit(lambda: open("positions").read()).result())
        """)
    assert driver.read() == "swap"


def test_a_pools_workers_run_no_other_task(local):
    desk = tenure.remote(os.getenv)
    with tenure.Executor(2, lambda: os.environ.update(DESK="rates")) as pool:
        mixed = [(pool.submit(os.getenv, "DESK"), desk.remote("DESK")) for _ in range(500)]
        assert {(own.result(PATIENCE_S), tenure.get(other)) for own, other in mixed} == {("rates", None)}


def test_a_pools_worker_ends_with_it_after_its_threads_and_leaves_its_results(local, trace):
    def leave_things_behind():
        global KEPT
        KEPT = ThreadPoolExecutor(1), tenure.put("held")
        KEPT[0].submit(lambda: (trace.stop_at("gate"), trace.note("written")))
        threading._register_atexit(trace.note, "dismissed")
        return os.getpid(), tenure.put(np.ones(1 << 18)), tenure.remote(abs).remote(-7)

    with tenure.Executor(1) as pool:
        pid, stored, computed = pool.submit(leave_things_behind).result(PATIENCE_S)
        pool.shutdown(wait=False)
        # If the gate opened sooner, a worker that does not wait for its threads could pass.
        eventually(lambda: trace.count("dismissed"), "the worker to begin its exit")
        trace.open("gate")
    eventually(lambda: not os.path.exists(f"/proc/{pid}"), "the worker to exit")
    assert trace.count("written") == 1
    assert (tenure.get(stored).sum(), tenure.get(computed)) == (1 << 18, 7)


def test_shutdown_waits_for_the_thread_of_a_call_that_raised_and_for_finalizers(local, trace):
    def fail():
        threading.Timer(0.5, trace.note, ["written"]).start()
        raise ValueError

    def set_up():
        multiprocessing.util.Finalize(None, lambda: (time.sleep(0.5), trace.note("closed")), exitpriority=0)

    with tenure.Executor(2) as pool:
        assert vars(pool.submit(fail).exception(PATIENCE_S)) == {}
    assert trace.count("written") == 1
    with tenure.Executor(1, set_up) as pool:
        pool.submit(int)
    assert trace.count("closed") == 1


def test_shutdown_does_not_wait_for_the_idle_processes_of_a_pool_that_a_call_left_open(run):
    program = """
        def leave_a_pool():
            import joblib
            return joblib.Parallel(2)(joblib.delayed(abs)(it) for it in [1, 2])
        start()
        with Pool(2) as pool:
            assert pool.submit(leave_a_pool).result() == [1, 2]
        """
    run(program, "tenure").succeed()


def test_a_task_that_waits_in_shutdown_lends_its_cpu_to_the_tasks_of_a_thread(run):
    program = """
        import threading
        def leave_a_thread(): threading.Timer(0.5, lambda: tenure.get(tenure.remote(abs).remote(1))).start()
        def use_a_pool():
            with Pool(2) as pool:
                pool.submit(leave_a_thread).result()
        start()
        tenure.get(tenure.remote(use_a_pool).remote())
        """
    run(program, "tenure").succeed()


def test_a_program_whose_shutdown_is_interrupted_does_not_wait_again_as_it_exits(run):
    program = """
        import contextlib, signal, threading
        def leave_a_thread(caller):
            threading._register_atexit(os.kill, caller, signal.SIGINT)
            threading.Timer(1000, int).start()
        signal.signal(signal.SIGINT, signal.default_int_handler)
        start()
        with contextlib.suppress(KeyboardInterrupt), Pool(2) as pool:
            pool.submit(leave_a_thread, os.getpid()).result()
        """
    run(program, "tenure").succeed()


def test_shutdown_does_not_wait_for_the_threads_of_a_dead_node(cluster, run, tmp_path):
    [node] = cluster.add_nodes(1, cpus=1)
    program = """
        import pathlib, threading
        start()
        with Pool(2) as pool:
            pool.submit(lambda: threading.Timer(1000, int).start()).result()
            pathlib.Path(FOLDER, "stopped").touch()
        """
    driver = run(program, "tenure", TENURE_ADDRESS=cluster.address)
    eventually((tmp_path / "stopped").exists, "the call to end")
    node.kill()
    driver.succeed()


SHARED_MEMORY = {
    "a file": "np.memmap(FOLDER + '/losses', float, 'w+', shape=4)",
    "a ctypes array": "np.frombuffer(multiprocessing.RawArray('d', 4))",
    "a mapping": "np.ndarray(4, buffer=memoryview(__import__('mmap').mmap(-1, 32)))",
}


@pytest.mark.parametrize("memory", SHARED_MEMORY)
def test_a_write_to_shared_memory_raises_rather_than_get_lost(run, memory):
    program = f"""
        import dask, dask.array as da, joblib, pytest
        LOSSES = {SHARED_MEMORY[memory]}
        def fill(losses=None): (LOSSES if losses is None else losses)[:] = 1
        start()
        for write in (
            lambda: Pool().submit(fill).result(),
            lambda: joblib.Parallel(backend=BACKEND)([joblib.delayed(fill)()]),
            lambda: da.store(da.ones(4, chunks=2), LOSSES, lock=False, scheduler=SCHEDULER),
            lambda: dask.delayed(fill)(dask.delayed(LOSSES)).compute(scheduler=SCHEDULER),
        ):
            with pytest.raises(ValueError, match="read-only"):
                write()
        """
    run(program, "tenure").succeed()


def test_dask_refuses_a_lock_only_for_writing(local, tmp_path):
    import dask.array as da

    class Files:
        def __setitem__(self, where, values):
            (tmp_path / f"from {where[0].start}").write_bytes(values.tobytes())

    source = da.from_array(np.ones(4), chunks=2, lock=True) + 1
    for optimize in (True, False):
        with pytest.raises(ValueError, match="lock=False"):
            da.store(source, Files(), scheduler=tenure.dask.get, optimize_graph=optimize)
    assert not list(tmp_path.glob("from *"))
    da.store(source, Files(), lock=False, scheduler=tenure.dask.get)
    assert len(list(tmp_path.glob("from *"))) == 2


def test_dask_refuses_to_hdf_before_it_writes(local, tmp_path):
    import dask.dataframe as dd

    frame = dd.from_dict({"loss": [1, 2]}, npartitions=2)
    with pytest.raises(ValueError, match="lock=False"):
        frame.to_hdf(tmp_path / "losses.h5", "/part-*", scheduler=tenure.dask.get)


def test_a_callback_that_blocks_holds_up_no_other_future(local, trace):
    with tenure.Executor(1) as blocked, tenure.Executor(1) as other:
        blocked.submit(trace.stop_at, "call").add_done_callback(lambda _: trace.stop_at("callback"))
        trace.open("call")
        trace.wait_for("callback")
        assert other.submit(abs, -1).result(PATIENCE_S) == tenure.put(1).future().result(PATIENCE_S)
        trace.open("callback")


def test_a_failure_is_warned_of_only_if_its_future_is_dropped_unread(run):
    program = """
        import io
        start()
        sys.stderr = io.StringIO()
        tenure.remote(int).remote("was read").future().exception()
        tenure.remote(int).remote("was dropped").future()
        while "was dropped" not in sys.stderr.getvalue(): time.sleep(0.02)
        assert "was read" not in sys.stderr.getvalue()
        def drop(): concurrent.futures.wait([tenure.remote(int).remote("in a task").future()])
        tenure.get(tenure.remote(drop).remote())
        while "in a task" not in sys.stderr.getvalue(): time.sleep(0.02)
        """
    run(program, "tenure").succeed()


SAME = "test_a_program_prints_what_it_does_with_the_standard_pools"
IMPORTED_FIRST = edit("\nstart()", "\ntenure.setup(__import__, 'reader'), start()", "reader.FIRST")
REMEDIES = {
    f"{SAME}[nor does it for Dask, unless only a function imports it]": local("lazy.RATE").naming(
        "eager.RATE"
    )
    + edit("start(), read()", "start(), IS_STANDARD or tenure.setup(__import__, 'eager'), read()"),
    f"{SAME}[a late import does not see what a call has changed in a large table]": IMPORTED_FIRST,
    f"{SAME}[nor what a call has changed in a frame]": IMPORTED_FIRST,
    f"{SAME}[a plugin that no call needs does not run its command again]": send("config.PRICERS"),
    f"{SAME}[what the script has changed in a module is there in the workers]": send(
        "config.Model.volatility", "config.SHOCKS", "config.RATE", "config.PRICERS", "late.RATE"
    ).naming("config.Model.volatility", "config.SHOCKS"),
    f"{SAME}[so are the plain values that it has assigned in installed packages]": send(
        "string.digits",
        "csv.excel.delimiter",
        "calendar.mdays",
        "email.charset.CHARSETS",
        "http.client._MAXLINE",
    ).naming("string.digits"),
    f"{SAME}[a generator that the script has seeded in its module goes on from there]": send(
        "config.GENERATOR"
    ),
    f"{SAME}[a name that the script imported is the module's object]": send("market.LIMITS"),
    f"{SAME}[the script and the calls both fill a cache, and keep counts]": local(
        "__main__.COUNTS", "__main__.PRICER"
    ).naming("__main__.COUNTS"),
    f"{SAME}[the caller fills its own cache meanwhile]": local("__main__.CACHE", "__main__.MISSES").naming(
        "__main__.CACHE"
    ),
    f"{SAME}[a plugin does not empty a file that the script has closed]": send("config.PRICERS"),
}
