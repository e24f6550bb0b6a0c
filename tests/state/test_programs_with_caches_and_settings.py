"""Ordinary programs whose tasks fill a memo or change a setting. Each is right, and needs only one worker.

In a case, `#--- path` begins another file.
"""

import re

import pytest

START = "ray.init(num_cpus=1); first_worker = ray.get(ray.remote(os.getpid).remote())"
STOP = "assert ray.get(ray.remote(os.getpid).remote()) == first_worker, 'A worker has been replaced.'"

CASES = {}

CASES["logging flag"] = """
from firm import log, pricing
log.get("main").info("starting")
price = ray.remote(pricing.price)
START
got = ray.get([price.remote(i) for i in range(100)])
STOP
assert got == [pricing.price(i) for i in range(100)]
#--- firm/__init__.py
#--- firm/log.py
import logging
_ready = False
def get(name):
    global _ready
    if not _ready:
        logging.basicConfig(level=logging.WARNING)
        _ready = True
    return logging.getLogger(name)
#--- firm/pricing.py
from . import log
def price(years):
    log.get(__name__).debug("pricing %s", years)
    return 100 / 1.03 ** years
"""

CASES["lazy singleton"] = """
import calendars
days = [d for d in range(200) if calendars.default().is_open(d)]
roll = ray.remote(lambda d: calendars.default().following(d + 2))
START
got = ray.get([roll.remote(d) for d in days])
STOP
assert got == [calendars.default().following(d + 2) for d in days]
#--- calendars.py
class Calendar:
    def __init__(self):
        self.closed = {d for d in range(400) if d % 7 in (5, 6)}
    def is_open(self, day):
        return day not in self.closed
    def following(self, day):
        return day if self.is_open(day) else self.following(day + 1)
_default = None
def default():
    global _default
    if _default is None:
        _default = Calendar()
    return _default
"""

CASES["curve cache filled by tasks"] = """
import curves
@ray.remote
def value(ccy, years):
    return float(curves.get(ccy)(years))
work = [(c, y / 4) for y in range(1, 21) for c in ("EUR", "USD", "GBP")]
START
got = ray.get([value.remote(*w) for w in work])
STOP
assert got == [float(curves.get(c)(y)) for c, y in work]
#--- curves.py
import numpy as np
from scipy.interpolate import CubicSpline
_CACHE = {}
def get(ccy):
    if ccy not in _CACHE:
        times = np.arange(31.0)
        _CACHE[ccy] = CubicSpline(times, np.exp(-{"EUR": .02, "USD": .04, "GBP": .03}[ccy] * times))
    return _CACHE[ccy]
"""

CASES["quantlib date set in task"] = """
import QuantLib as ql
def npv(spot):
    today = ql.Date(8, 1, 2027)
    ql.Settings.instance().evaluationDate = today
    count = ql.Actual365Fixed()
    process = ql.BlackScholesProcess(ql.QuoteHandle(ql.SimpleQuote(spot)),
        ql.YieldTermStructureHandle(ql.FlatForward(today, .03, count)),
        ql.BlackVolTermStructureHandle(ql.BlackConstantVol(today, ql.TARGET(), .2, count)))
    option = ql.VanillaOption(ql.PlainVanillaPayoff(ql.Option.Put, 100), ql.AmericanExercise(today, today + 365))
    option.setPricingEngine(ql.BinomialVanillaEngine(process, "crr", 400))
    return option.NPV()
task, spots = ray.remote(npv), [60 + i / 2 for i in range(100)]
START
got = ray.get([task.remote(s) for s in spots])
STOP
assert got == [npv(s) for s in spots]
"""

CASES["timing decorator"] = """
import analytics
task = ray.remote(analytics.volatility)
START
got = ray.get([task.remote(s) for s in range(60)])
STOP
assert got == [analytics.volatility(s) for s in range(60)]
#--- timing.py
import collections, functools, time
SPENT = collections.defaultdict(float)
def timed(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        start = time.perf_counter()
        try:
            return function(*args, **kwargs)
        finally:
            SPENT[function.__name__] += time.perf_counter() - start
    return wrapper
#--- analytics.py
import numpy as np, pandas as pd
from timing import timed
@timed
def volatility(seed):
    return float(pd.Series(np.random.default_rng(seed).normal(size=5000)).rolling(20).std().mean())
"""

CASES["decimal precision in task"] = """
import decimal
import pandas as pd
def accrue(days):
    decimal.getcontext().prec = 40
    return pd.Series([str(decimal.Decimal("1.0001") ** d) for d in range(days, days + 5)]).iloc[-1]
task = ray.remote(accrue)
START
got = ray.get([task.remote(d) for d in range(60)])
STOP
assert got == [accrue(d) for d in range(60)]
"""

CASES["warnings and seterr in task"] = """
import warnings
import numpy as np
from scipy import optimize
def implied(target):
    warnings.filterwarnings("ignore")
    np.seterr(all="ignore")
    return optimize.brentq(lambda y: np.sum(5 / (1 + y) ** np.arange(1, 11)) + 100 / (1 + y) ** 10 - target, -.5, 1)
task = ray.remote(implied)
START
got = ray.get([task.remote(80 + i) for i in range(60)])
STOP
assert got == [implied(80 + i) for i in range(60)]
"""

CASES["lazy property on module object"] = """
import config
print(config.CONFIG.limits["rates"])
task = ray.remote(lambda desk, x: min(x, config.CONFIG.limits[desk]))
START
got = ray.get([task.remote("fx", x) for x in range(100)])
STOP
assert got == [min(x, 30) for x in range(100)]
#--- config/__init__.py
import json, pathlib
class Config:
    def __init__(self):
        self._limits = None
    @property
    def limits(self):
        if self._limits is None:
            self._limits = json.loads(pathlib.Path(__file__).with_name("limits.json").read_text())
        return self._limits
CONFIG = Config()
#--- config/limits.json
{"rates": 50, "fx": 30}
"""

CASES["cachetools style memo"] = """
import lattice
task = ray.remote(lattice.ways)
assert lattice.ways(4, 2) == 6
START
got = ray.get([task.remote(60, k) for k in range(60)])
STOP
import math
assert got == [math.comb(60, k) for k in range(60)]
#--- lattice.py
import functools
def memoize(function):
    seen = {}
    @functools.wraps(function)
    def wrapper(*args):
        if args not in seen:
            seen[args] = function(*args)
        return seen[args]
    return wrapper
@memoize
def ways(steps, ups):
    return 1 if ups in (0, steps) else ways(steps - 1, ups - 1) + ways(steps - 1, ups)
"""

CASES["env var set in task"] = """
import os
import numpy as np
from sklearn.linear_model import Ridge
def fit(seed):
    os.environ["OMP_NUM_THREADS"] = "1"
    os.environ["MKL_NUM_THREADS"] = "1"
    x = np.random.default_rng(seed).normal(size=(500, 5))
    return round(float(Ridge().fit(x, x[:, 0] * 2).coef_[0]), 9)
task = ray.remote(fit)
START
got = ray.get([task.remote(s) for s in range(32)])
STOP
assert got == [fit(s) for s in range(32)]
"""


@pytest.mark.parametrize("case", CASES)
def test_it_runs_unchanged_in_one_worker(script, tmp_path, case):
    main, *files = re.split(r"^#--- (\S+)\n", CASES[case], flags=re.MULTILINE)
    for name, text in zip(files[::2], files[1::2], strict=True):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    script("import os, tenure as ray" + main.replace("START", START).replace("STOP", STOP)).succeed()
