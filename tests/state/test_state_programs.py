"""Ordinary programs are right as tasks, or raise `StateError` naming a variable and are right with one line."""

import os
import secrets
import signal
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path
from typing import NamedTuple

import pytest

# The module `runner`, which every program imports first.
IN_ONE_PROCESS = """
from concurrent.futures import ThreadPoolExecutor as Pool
BACKEND, SCHEDULER = "sequential", "synchronous"
def submit(f, *args): return f(*args)
def get(values): return values
def run(f, items): return [f(it) for it in items]
"""
AS_TASKS = """
import tenure
Pool, BACKEND, get = tenure.Executor, "tenure", tenure.get
def SCHEDULER(*args, **options): return __import__("tenure.dask").dask.get(*args, **options)
def submit(f, *args): return tenure.remote(f).remote(*args)
def run(f, items):
    task = tenure.remote(f)
    return tenure.get([task.remote(it) for it in items], timeout=60)
if not tenure.is_initialized(): tenure.init(num_cpus=2, object_store_memory=256 << 20)
"""


class Program(NamedTuple):
    name: str
    files: dict[str, str]
    """`job.py` is the script. It prints a line that starts with OUT."""
    names: str = ""
    """The variable that StateError must name. With none, the program must be right undeclared."""
    remedy: tuple[str, str] = ("", "")
    """A text of the program, and what replaces it."""


def declare(line: str) -> tuple[str, str]:
    return "import runner\n", f"import runner, tenure; {line}\n"


def with_setup(call: str) -> tuple[str, str]:
    function, _, arguments = call.partition("(")
    return call, f"__import__('tenure').setup({function}, {arguments}"


PROGRAMS: list[Program] = []


def program(name, job, names="", remedy=("", ""), **modules):
    files = {
        f"{path.replace('__', '/').replace('/init', '/__init__')}.py": it for path, it in modules.items()
    }
    files = {path: textwrap.dedent(it) for path, it in files.items()}
    PROGRAMS.append(
        Program(name, files | {"job.py": "import runner\n" + textwrap.dedent(job)}, names, remedy)
    )


# fmt: off
program("library with a logger, enums and dataclasses", """
    import logging
    from quant import Bond, Basis, price
    logging.basicConfig(level=logging.INFO)
    book = [Bond(100, n / 100, n, Basis.ACT365) for n in range(1, 5)]
    print("OUT", price(book[0]), runner.run(price, book))
    """, quant__init="from .bonds import Basis, Bond, price\n__version__ = '1.2'", quant__bonds="""
    import dataclasses, enum, logging, re, threading
    from pathlib import Path
    log, _lock, DATA = logging.getLogger(__name__), threading.Lock(), Path(__file__).parent / "data"
    TENOR = re.compile(r"(\\d+)([DWMY])")
    class Basis(enum.Enum):
        ACT360, ACT365 = 360, 365
    @dataclasses.dataclass(frozen=True)
    class Bond:
        face: float
        coupon: float
        years: int
        basis: Basis = Basis.ACT360
    def price(bond):
        with _lock: log.debug("pricing %s", bond)
        return round(bond.face * (1 + bond.coupon * bond.years) / 1.03 ** bond.years, 6)
    """)
program("calendars made at import", """
    import datetime, calendars
    days = [datetime.date(2024, 12, n) for n in range(23, 28)]
    print("OUT", calendars.roll(days[2]), runner.run(calendars.roll, days))
    """, calendars="""
    import datetime, zoneinfo, numpy, pandas
    ZONE = zoneinfo.ZoneInfo("Europe/London")
    HOLIDAYS = {datetime.date(y, 12, d) for y in range(2000, 2060) for d in (25, 26)}
    CENTRES, GRID = {"LON", "NYC", "TKY"}, numpy.linspace(0, 30, 361)
    BUSINESS_DAY = pandas.offsets.CustomBusinessDay(holidays=sorted(HOLIDAYS))
    def roll(day): return str(BUSINESS_DAY.rollforward(pandas.Timestamp(day)).date())
    """)
program("table read at import", """
    import ratings
    print("OUT", ratings.spread("A"), runner.run(ratings.spread, ["A", "BB"]))
    """, ratings="""
    import io, pandas
    TABLE = pandas.read_csv(io.StringIO("rating,spread\\nA,40\\nBB,210"), index_col="rating")
    def spread(rating): return int(TABLE.loc[rating, "spread"])
    """)
program("functools caches that the driver has filled", """
    import curves
    print("OUT", curves.discount(3), runner.run(curves.discount, range(5)))
    """, curves="""
    import functools, math
    class Curve:
        @functools.cached_property
        def knots(self): return [0.01 * n for n in range(9)]
    USD = Curve()
    @functools.lru_cache(maxsize=128)
    def discount(t): return math.exp(-USD.knots[t] * t)
    """)
SINGLETON = """
    _market = None
    class Market:
        def __init__(self): self.spots = {"EUR": 1.1, "GBP": 1.3}
    def market():
        global _market
        if _market is None: _market = Market()
        return _market
    def convert(code): return market().spots[code] * 100
    """
program("lazy singleton that only tasks use", 'import fx\nprint("OUT", runner.run(fx.convert, ["EUR", "GBP"]))', fx=SINGLETON)
program("lazy singleton that the driver uses too", 'import fx\nprint("OUT", runner.run(fx.convert, list(fx.market().spots)))',
    fx=SINGLETON)
MEMO = """
    _memo = {}
    def annuity(n):
        if n not in _memo: _memo[n] = sum(1.03 ** -k for k in range(1, n + 1))
        return _memo[n]
    """
program("hand-written cache that only tasks fill", 'import rates\nprint("OUT", runner.run(rates.annuity, [5, 5, 9]), runner.run(rates.annuity, [5]))', rates=MEMO)
program("hand-written cache that the driver fills too", 'import rates\nprint("OUT", rates.annuity(5), runner.run(rates.annuity, [5, 9]))',
    rates=MEMO)
PRICER = "import config\ndef value(n): return round(n * (1 + config.RATE), 6), config.PATHS"
program("argparse assigns to a config module", """
    import argparse, config, pricer
    def main():
        parser = argparse.ArgumentParser()
        parser.add_argument("--rate", type=float)
        parser.add_argument("--paths", type=int)
        for name, value in vars(parser.parse_args(["--rate=0.05", "--paths=9"])).items(): setattr(config, name.upper(), value)
        print("OUT", runner.run(pricer.value, [1, 2]))
    main()
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER)
program("click entry point in a module", 'import cli\ncli.main(["--rate", "0.07"], standalone_mode=False)', cli="""
    import click, config, pricer, runner
    @click.command()
    @click.option("--rate", type=float)
    def main(rate):
        config.RATE = rate
        print("OUT", runner.run(pricer.value, [1, 2]))
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER)
program("scenarios assign a module's rate, with one get", """
    import config, pricer, report
    handles = []
    for config.RATE in (0.01, 0.02, 0.03, 0.01): handles.append(runner.submit(report.line, 100))
    print("OUT", runner.get(handles))
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER,
    report="import pricer\nfrom config import RATE as BASE\ndef line(n): return BASE, pricer.value(n)")
program("settings dict changed in place", """
    import config, pricer
    config.SETTINGS["paths"] = 500
    print("OUT", runner.run(pricer.paths, [1, 2]))
    """, "config.SETTINGS", declare('tenure.send("config.SETTINGS")'), config='SETTINGS = {"paths": 100, "seed": 1}',
    pricer='from config import SETTINGS\ndef paths(n): return n * SETTINGS["paths"]')
program("dataclass settings changed in place", """
    from conf import settings
    import pricer
    settings.rate = 0.05
    print("OUT", runner.run(pricer.value, [1, 2]))
    """, "conf.settings", declare('tenure.send("conf.settings")'),
    conf="import dataclasses\n@dataclasses.dataclass\nclass Settings:\n    rate: float = 0.01\nsettings = Settings()",
    pricer="from conf import settings\ndef value(n): return n * settings.rate")
PYDANTIC = """
    import functools, os, pydantic
    class Settings(pydantic.BaseModel):
        rate: float = pydantic.Field(0.01, ge=0)
        desks: list[str] = ["rates"]
    class Trade(pydantic.BaseModel):
        size: int
        @pydantic.field_validator("size")
        @classmethod
        def positive(cls, it): return abs(it)
    @functools.cache
    def get_settings(): return Settings(rate=os.environ.get("RISK_RATE", 0.01))
    def value(trade): return trade.size * get_settings().rate
    """
program("pydantic settings from the environment", """
    import os
    os.environ["RISK_RATE"] = "0.04"
    import conf
    print("OUT", conf.get_settings().rate, runner.run(conf.value, [conf.Trade(size=-3)]))
    """, conf=PYDANTIC)
program("cached pydantic settings changed in place", """
    import conf
    def stress(rate): conf.get_settings().rate = rate
    stress(0.09)
    print("OUT", runner.run(conf.value, [conf.Trade(size=3)]))
    """, "conf.get_settings", with_setup("stress(0.09)"), conf=PYDANTIC)
program("configuration loaded from a file", """
    import config, pathlib
    pathlib.Path("night.json").write_text('{"rate": 0.06}')
    config.load("night.json")
    print("OUT", runner.run(config.grow, [1, 2]))
    """, "config._values", with_setup('config.load("night.json")'), config="""
    import json
    _values = {"rate": 0.01}
    def load(path):
        with open(path) as file: _values.update(json.load(file))
    def grow(n): return n * (1 + _values["rate"])
    """)
program("environment read at import", """
    import os
    os.environ["REGION"] = "emea"
    import region
    print("OUT", runner.run(region.book, ["fx"]))
    """, region='import os\nREGION = os.environ.get("REGION", "us")\ndef book(name): return f"{REGION}/{name}"')
program("plugins that a decorator registers", """
    import models.swaps, models.bonds, engine
    print("OUT", runner.run(engine.price, ["swap", "bond"]), runner.run(engine.kinds, [0]))
    """, engine="""
    PRICERS = {}
    def register(kind): return lambda f: PRICERS.setdefault(kind, f)
    def price(kind): return PRICERS[kind](100)
    def kinds(_): return list(PRICERS)
    """, models__init="", models__swaps='import engine\n@engine.register("swap")\ndef price(n): return n * 0.1',
    models__bonds='import engine\n@engine.register("bond")\ndef price(n): return n * 0.9')
program("plugins found by pkgutil, as subclasses", """
    import importlib, pkgutil, products, base
    for found in pkgutil.iter_modules(products.__path__): importlib.import_module(f"products.{found.name}")
    print("OUT", runner.run(base.make, ["Cap", "Floor"]))
    """, base="""
    import abc
    class Product(abc.ABC):
        @abc.abstractmethod
        def payoff(self): ...
    def make(name): return {it.__name__: it for it in Product.__subclasses__()}[name]().payoff()
    """, products__init="", products__cap="import base\nclass Cap(base.Product):\n    def payoff(self): return 1",
    products__floor="import base\nclass Floor(base.Product):\n    def payoff(self): return -1")
program("the script registers a model", """
    import engine
    @engine.register
    def jump(n): return n * 3
    print("OUT", runner.run(engine.price, ["jump", "flat"]))
    """, "engine.MODELS", declare('tenure.send("engine.MODELS")'), engine="""
    MODELS = {}
    def register(f): return MODELS.setdefault(f.__name__, f)
    @register
    def flat(n): return n
    def price(name): return MODELS[name](10)
    """)
program("singledispatch and decorators", """
    import payoff
    print("OUT", payoff.size(2), runner.run(payoff.size, [2, "abc"]))
    """, payoff="""
    import contextlib, functools, time
    @contextlib.contextmanager
    def timer(): yield time.monotonic()
    def timed(f):
        @functools.wraps(f)
        def wrapper(*args):
            with timer(): return f(*args)
        return wrapper
    @functools.singledispatch
    def size(it): return it
    @size.register(str)
    @timed
    def _(it): return len(it)
    """)
program("pytest is the driver", """
    import pytest
    print("OUT", pytest.main(["-q", "-p", "no:cacheprovider", "test_pricer.py"]))
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER, test_pricer="""
    import pytest, config, pricer, runner
    from unittest import mock
    def doubled(n):
        assert n > 0
        return 2 * pricer.value(n)[0]
    @pytest.fixture
    def stressed(monkeypatch): monkeypatch.setattr(config, "RATE", 0.5)
    def test_stressed(stressed): assert runner.run(doubled, [2]) == [6]
    @pytest.mark.parametrize("n", [1, 2])
    def test_plain(n): assert runner.run(lambda it: pricer.value(it), [n]) == [pricer.value(n)]
    def test_mocked():
        with mock.patch("pricer.value", lambda n: (7, 0)): assert runner.run(doubled, [1]) == [14]
    def test_after(): assert runner.run(doubled, [1]) == [2.02]
    """)
program("notebook-style reassignments", """
    import numpy, maths
    SHOCK, GRID, out = 1, numpy.arange(3.0), []
    def scenario(n): return maths.total(GRID) * SHOCK + n
    out += runner.run(scenario, [0])
    SHOCK = 2; GRID[0] = 10
    out += runner.run(scenario, [0])
    def scenario(n): return -maths.total(GRID)
    maths.total = lambda it: float(it.max())
    print("OUT", out, runner.run(scenario, [0]))
    """, maths="def total(it): return float(it.sum())")
program("decimal, NumPy and pandas options", """
    import decimal, numpy, pandas, money
    decimal.getcontext().prec = 6
    numpy.set_printoptions(precision=2)
    pandas.set_option("display.precision", 1)
    print("OUT", runner.run(money.show, [3]))
    """, money="""
    import decimal, numpy, pandas
    THIRD = decimal.Decimal(1) / 3
    def show(n): return str(THIRD), str(1 / decimal.Decimal(n)), str(numpy.ones(1) / n), str(pandas.Series([1 / n]))
    """)
program("an unseeded generator in a module", 'import paths\nprint("OUT", runner.run(paths.mean, [10**5]))',
    paths="import numpy\nrng = numpy.random.default_rng()\ndef mean(n): return round(float(rng.random(n).mean()), 1)")
program("a start time taken at import", 'import audit\nprint("OUT", runner.run(audit.work, [1]))',
    "audit.STARTED", declare('tenure.send("audit.STARTED")'), audit="""
    import datetime, logging
    STARTED = datetime.datetime.now()
    def work(n):
        logging.getLogger(__name__).info("run of %s", STARTED)
        return n + 1
    """)
program("a class that counts its instances", """
    import trades
    print("OUT", runner.run(trades.Trade.label, [trades.Trade(5), trades.Trade(7)]))
    """, trades="""
    import itertools
    class Trade:
        _ids = itertools.count(1)
        def __init__(self, size): self.id, self.size = next(self._ids), size
        def label(self): return f"{self.id}:{self.size}"
    """)
program("progress kept in a module that only the driver uses", """
    import progress, maths
    for n in range(3): progress.DONE.append(runner.run(maths.square, [n]))
    print("OUT", progress.DONE)
    """, progress="import time\nSTART, DONE = time.time(), []", maths="def square(n): return n * n")
program("a connection that each process opens", """
    import store
    print("OUT", store.double(1), runner.run(store.double, [2]))
    """, "store._connection", declare('tenure.local("store._connection")'), store="""
    import sqlite3
    _connection = None
    def double(n):
        global _connection
        if _connection is None: _connection = sqlite3.connect(":memory:")
        return _connection.execute("select 2 * ?", (n,)).fetchone()
    """)
program("SQLAlchemy models and an engine", """
    import db
    print("OUT", runner.run(db.double, [db.double(1)]))
    """, db="""
    import sqlalchemy as sql
    from sqlalchemy import orm
    engine = sql.create_engine("sqlite://")
    class Base(orm.DeclarativeBase): pass
    class Trade(Base):
        __tablename__ = "trades"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    def double(n):
        with engine.connect() as link: return link.scalar(sql.select(sql.literal(n) * 2))
    """)
program("bump, submit and revert, with one get", """
    import market
    handles = [runner.submit(market.value)]
    for tenor in market.CURVE:
        market.CURVE[tenor] += 1
        handles.append(runner.submit(market.value))
        market.CURVE[tenor] -= 1
    print("OUT", runner.get(handles))
    """, "market.CURVE", declare('tenure.send("market.CURVE")'),
    market="CURVE = {1: 100, 5: 150, 10: 200}\ndef value(): return sum(t * r for t, r in CURVE.items())")
program("an Executor's initializer loads a model", """
    import model
    with runner.Pool(2, initializer=model.load, initargs=(3,)) as pool: print("OUT", list(pool.map(model.score, range(4))))
    """, model="WEIGHT = None\ndef load(it):\n    global WEIGHT\n    WEIGHT = it\ndef score(n): return n * WEIGHT")
program("joblib and Dask", """
    import dask, joblib, config, pricer
    config.RATE = 0.2
    first = joblib.Parallel(2, backend=runner.BACKEND)(joblib.delayed(pricer.value)(n) for n in range(3))
    print("OUT", first, dask.compute(*map(dask.delayed(pricer.value), range(3)), scheduler=runner.SCHEDULER))
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER)
program("tasks that a module declares, and that make tasks", """
    import config, tree
    config.RATE = 0.5
    print("OUT", runner.run(tree.desk, [2, 3]))
    """, config="RATE, PATHS = 0.01, 100", pricer=PRICER,
    tree="import pricer, runner\ndef desk(n): return runner.run(pricer.value, range(n))")
QUANTLIB = """
    import QuantLib as ql
    _is_ready = False
    def set_date(day): ql.Settings.instance().evaluationDate = ql.Date(day, 1, 2024)
    def prepare():
        global _is_ready
        if not _is_ready: set_date(15); _is_ready = True
    def settle(days): return ql.TARGET().advance(ql.Settings.instance().evaluationDate, days, ql.Days).ISO()
    def settle_prepared(days): return prepare() or settle(days)
    """
program("a QuantLib calendar made at import", 'import dates\nprint("OUT", runner.run(dates.is_open, [1, 2]))',
    dates="import QuantLib as ql\nCALENDAR = ql.TARGET()\ndef is_open(day): return CALENDAR.isBusinessDay(ql.Date(day, 1, 2024))")
program("QuantLib set up once behind a flag", 'import dates\nprint("OUT", dates.settle_prepared(1), runner.run(dates.settle_prepared, [2]))',
    "dates._is_ready", declare('tenure.local("dates._is_ready")'), dates=QUANTLIB)
program("QuantLib's date set by the driver", 'import dates\ndates.set_date(10)\nprint("OUT", runner.run(dates.settle, [2]))',
    dates=QUANTLIB)
# fmt: on


def run(program: Program, runner: str, remedy: tuple[str, str] = ("", "")) -> tuple[str | None, str]:
    """The line that it prints, if it gets so far, and all its output."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        for path, text in (program.files | {"runner.py": runner}).items():
            Path(folder, path).parent.mkdir(exist_ok=True)
            Path(folder, path).write_text((text.replace(*remedy) if remedy[0] else text) + "\n")
        own = {
            "HOME": folder,
            "TMPDIR": folder,
            "TENURE_TOKEN": secrets.token_hex(32),
            "OPENBLAS_NUM_THREADS": "1",
        }
        environment = {name: it for name, it in os.environ.items() if name != "TENURE_ADDRESS"} | own
        job = subprocess.Popen(
            [sys.executable, "job.py"], cwd=folder, env=environment, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True,
        )  # fmt: skip
        try:
            output, _ = job.communicate(timeout=120)
        except subprocess.TimeoutExpired:
            os.killpg(job.pid, signal.SIGKILL)
            return None, "It timed out."
    return next((line for line in output.splitlines() if line.startswith("OUT")), None), output


@pytest.mark.parametrize("program", PROGRAMS, ids=[it.name for it in PROGRAMS])
def test_an_ordinary_program_is_right_or_needs_one_line(program):
    expected, output = run(program, IN_ONE_PROCESS)
    assert expected is not None, output
    if program.names:
        answer, output = run(program, AS_TASKS)
        assert answer is None, output
        assert program.names in output.rpartition("StateError: ")[2].partition("\n")[0], output
    answer, output = run(program, AS_TASKS, program.remedy)
    assert answer == expected, output
