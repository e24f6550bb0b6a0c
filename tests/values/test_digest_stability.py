"""Looking at an object must not cost a result that holds it, or a copy of it.

Libraries fill caches when an object is read, and many pickle them. The probe takes a value's digest, uses every public
property and every method without arguments that is not meant to change it, and takes the digest again.

A value whose digest moves is safe only if its owner keeps it. So each is also put to a real cluster. It is made by a
fresh worker, whose node is killed, and the only other worker has looked at everything. That runs once for all values.
Run this file as a script to see the probe alone.
"""

import array
import collections
import contextlib
import copy
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import inspect
import io
import ipaddress
import itertools
import pathlib
import re
import statistics
import string
import types
import typing
import urllib.parse
import uuid
import warnings
import zoneinfo

import dateutil.relativedelta
import dateutil.rrule
import dateutil.tz
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from scipy import interpolate, optimize, signal, sparse, stats
from sklearn import gaussian_process, linear_model, model_selection, preprocessing, utils

from support import corpus, marks
from tenure._native import digest
from tenure._script_globals.arguments import dump_result

pytestmark = [*marks.REPRODUCTION, pytest.mark.own_process]

# The values

N = 12


def numbers(count=N):
    return np.random.default_rng(0).random(count)


def days(**options):
    return pd.date_range("2024-01-01", periods=N, **options)


def letters():
    return list(string.ascii_lowercase[:N])


INDEXES = {
    "range": lambda: pd.RangeIndex(N, name="row"),
    "integers": lambda: pd.Index(np.arange(N) ** 2),
    "floats": lambda: pd.Index(numbers()),
    "strings": lambda: pd.Index(letters()),
    "objects": lambda: pd.Index([*letters()[1:], 1], object),
    "dates": lambda: pd.Index(days().date),
    "nullable": lambda: pd.Index([*range(N - 1), None], "Int64"),
    "arrow": lambda: pd.Index(range(N), "int64[pyarrow]"),
    "days": days,
    "days without a frequency": lambda: pd.to_datetime([f"2024-01-{day + 1:02}" for day in range(N)]),
    "business days": lambda: days(freq="B"),
    "custom days": lambda: days(freq=pd.offsets.CustomBusinessDay(holidays=["2024-01-02"])),
    "business hours": lambda: days(freq="bh"),
    "month ends": lambda: days(freq="ME"),
    "offsets": lambda: days(freq=pd.DateOffset(months=1)),
    "UTC": lambda: days(tz="UTC"),
    "London": lambda: days(tz="Europe/London"),
    "dateutil's London": lambda: days(tz="dateutil/Europe/London"),
    "durations": lambda: pd.timedelta_range("1D", periods=N),
    "periods": lambda: pd.period_range("2024-01", periods=N, freq="M"),
    "intervals": lambda: pd.interval_range(0, N),
    "intervals of days": lambda: pd.interval_range(pd.Timestamp("2024-01-01"), periods=N),
    "categories": lambda: pd.CategoricalIndex(letters()),
    "categories of days": lambda: pd.CategoricalIndex(days()),
    "two levels": lambda: pd.MultiIndex.from_product([range(N // 2), ["a", "b"]], names=["x", "y"]),
    "two levels with days": lambda: pd.MultiIndex.from_arrays([days(), letters()]),
}

COLUMNS = {
    **{kind: lambda kind=kind: np.arange(N).astype(kind) for kind in ("f4", "f8", "i1", "u8", "?", "c16")},
    **{kind: lambda kind=kind: pd.array([1, None] * 6, kind) for kind in ("Int64", "Float64", "boolean")},
    **{
        kind: lambda kind=kind: pd.array([*letters()[1:], None], kind)
        for kind in ("str", "string[python]", "string[pyarrow]", "object", "category")
    },
    **{
        kind: lambda kind=kind: pd.array([1, None] * 6, kind)
        for kind in ("int64[pyarrow]", "double[pyarrow]")
    },
    "arrow times": lambda: pd.array(days(), "timestamp[us][pyarrow]"),
    "arrow lists": lambda: pd.array([[1], None] * 6, pd.ArrowDtype(pa.list_(pa.int8()))),
    "days": lambda: days().array,
    "zoned days": lambda: days(tz="Asia/Tokyo").array,
    "durations": lambda: (days() - days()[0]).array,
    "periods": lambda: days().to_period("D").array,
    "intervals": lambda: pd.interval_range(0, N).array,
    "bins": lambda: pd.cut(numbers(), 3),
    "sparse": lambda: pd.arrays.SparseArray([0.0, 1.0] * 6, fill_value=0.0),
    "decimals": lambda: [decimal.Decimal(it) / 4 for it in range(N)],
    "lists": lambda: [[it] for it in range(N)],
}


def with_attributes():
    frame = pd.DataFrame({"a": numbers()})
    frame.attrs["as of"] = datetime.date(2024, 1, 1)
    return frame


PANDAS = {
    **{f"index of {name}": make for name, make in INDEXES.items()},
    **{
        f"frame by {name}": lambda it=it: pd.DataFrame({"a": numbers()}, it()) for name, it in INDEXES.items()
    },
    **{f"series of {name}": lambda it=it: pd.Series(it(), name="a") for name, it in COLUMNS.items()},
    **{f"array of {name}": COLUMNS[name] for name in ("days", "durations", "periods", "intervals", "bins")},
    "frame of every type": lambda: pd.DataFrame({name: make() for name, make in COLUMNS.items()}),
    "frame with days for columns": lambda: pd.DataFrame([numbers()], columns=days()),
    "frame with attributes": with_attributes,
    "timestamp": lambda: pd.Timestamp("2024-01-01", tz="Europe/London"),
    "duration": lambda: pd.Timedelta("1D"),
    "period": lambda: pd.Period("2024Q1"),
    "interval": lambda: pd.Interval(0, 1),
    "offset": lambda: pd.offsets.BMonthEnd(2),
    "relative offset": lambda: pd.DateOffset(years=1),
    "type of categories": lambda: pd.CategoricalDtype(letters()),
    "window": lambda: pd.Series(numbers()).rolling(3),
    "weighted window": lambda: pd.Series(numbers()).ewm(3),
    "calendar": lambda: __import__("pandas.tseries.holiday").tseries.holiday.USFederalHolidayCalendar(),
}


def unsorted_matrix():
    return sparse.csr_array(([1.0, 2.0, 3.0], [2, 0, 1], [0, 2, 3]), (2, 3))


def searched():
    search = model_selection.GridSearchCV(linear_model.Ridge(), {"alpha": [1, 2]}, cv=2)
    return search.fit(numbers(40).reshape(20, 2), numbers(20))


SCIENCE = {
    "numpy: matrix": lambda: np.eye(3).view(np.matrix),
    "numpy: scalars": lambda: [np.float32(1), np.int64(2), np.datetime64("2024-01-01"), np.str_("a")],
    "numpy: arrays by name": lambda: {name: numbers() for name in letters()},
    "numpy: old polynomial": lambda: np.poly1d([1, 2, 3]),
    "numpy: masked singles": lambda: np.ma.masked_less(numbers().astype("f4"), 0.5),
    "numpy: seed sequence": lambda: np.random.SeedSequence(1),
    "numpy: vectorized": lambda: np.vectorize(abs),
    "scipy: unsorted sparse": unsorted_matrix,
    "scipy: sparse matrix": lambda: sparse.csr_matrix(np.eye(4)),
    "scipy: sparse diagonals": lambda: sparse.eye_array(4),
    "scipy: new normal": lambda: stats.Normal(mu=1.0, sigma=2.0),
    "scipy: new uniform": lambda: stats.Uniform(a=0.0, b=2.0),
    "scipy: student": lambda: stats.t(4),
    "scipy: covariance": lambda: stats.Covariance.from_cholesky(np.eye(3)),
    "scipy: empirical": lambda: stats.ecdf(numbers()),
    "scipy: correlation": lambda: stats.pearsonr(numbers(), numbers() ** 2),
    "scipy: akima": lambda: interpolate.Akima1DInterpolator(np.arange(N), numbers()),
    "scipy: root": lambda: optimize.root_scalar(np.sin, bracket=(3, 4)),
    "scipy: state space": lambda: signal.StateSpace([[0.5]], [[1]], [[1]], [[0]]),
    "scipy: short-time transform": lambda: signal.ShortTimeFFT(np.hanning(8), 2, 1.0),
    "sklearn: grid search": searched,
    "sklearn: kernel": lambda: gaussian_process.kernels.RBF(2.0),
    "sklearn: labels": lambda: preprocessing.LabelEncoder().fit(letters()),
    "sklearn: folds": lambda: model_selection.KFold(3),
    "sklearn: bunch": lambda: utils.Bunch(data=numbers()),
    "polars: lazy frame": lambda: pl.LazyFrame({"a": numbers()}).filter(pl.col("a") > 0.5),
    "polars: days": lambda: pl.DataFrame({"day": days(tz="UTC").to_pydatetime().tolist()}),
    "arrow: schema": lambda: pa.schema({"a": pa.int8()}),
    "arrow: days": lambda: pa.table({"day": days(tz="UTC")}),
}

STANDARD = {
    "records": lambda: [{"name": name, "day": datetime.date(2024, 1, 1)} for name in letters()],
    "ordered dict": lambda: collections.OrderedDict(a=1),
    "chain of dicts": lambda: collections.ChainMap({"a": 1}, {"b": 2}),
    "lists by key": lambda: collections.defaultdict(list, a=[1]),
    "namespace": lambda: types.SimpleNamespace(a=numbers()),
    "array": lambda: array.array("d", numbers()),
    "bytes": lambda: [b"a", bytearray(b"b"), range(3), slice(1, 2)],
    "zoned time": lambda: datetime.datetime(2024, 1, 1, tzinfo=zoneinfo.ZoneInfo("Europe/London")),
    "dateutil's zone": lambda: datetime.datetime(2024, 1, 1, tzinfo=dateutil.tz.gettz("Europe/London")),
    "relative delta": lambda: dateutil.relativedelta.relativedelta(months=3),
    "recurrence": lambda: dateutil.rrule.rrule(dateutil.rrule.DAILY, datetime.datetime(2024, 1, 1), count=5),
    "fraction": lambda: fractions.Fraction(1, 3),
    "uuid": lambda: uuid.UUID(int=1),
    "path": lambda: pathlib.PurePosixPath("a/b.csv"),
    "network": lambda: ipaddress.ip_network("10.0.0.0/30"),
    "address": lambda: urllib.parse.urlparse("s3://bucket/key"),
    "normal": lambda: statistics.NormalDist(1, 2),
    "template": lambda: string.Template("$a"),
}


class Side(enum.Enum):
    BUY = 1


class Point(typing.NamedTuple):
    x: float
    path: np.ndarray


@dataclasses.dataclass
class Priced:
    name: str
    value: object


@dataclasses.dataclass(slots=True)
class Slotted:
    paths: np.ndarray


@dataclasses.dataclass(frozen=True)
class Currency:
    code: str


USD = Currency("USD")


class Plain:
    def __init__(self):
        self._paths, self.side = numbers(), Side.BUY


class Node:
    def __init__(self, parent=None):
        self.parent, self.children = parent, [] if parent else [Node(self)]


class Curve:
    def __init__(self):
        self.rates = numbers()

    @functools.cached_property
    def discounts(self):
        return np.exp(-self.rates)


@dataclasses.dataclass(frozen=True)
class FrozenCurve:
    rate: float

    @functools.cached_property
    def discount(self):
        return 1 / (1 + self.rate)


class Memo:
    def __init__(self):
        self.rates, self.memo = numbers(), {}

    def mean(self):
        return self.memo.setdefault("mean", float(self.rates.mean()))


@dataclasses.dataclass(frozen=True)
class FrozenMemo:
    rate: float
    memo: dict = dataclasses.field(default_factory=dict, compare=False)

    def discount(self):
        return self.memo.setdefault("discount", 1 / (1 + self.rate))


class Lazy:
    __slots__ = ("_table",)

    def __init__(self):
        self._table = None

    @property
    def table(self):
        if self._table is None:
            self._table = numbers()
        return self._table


class Late:
    def size(self):
        return vars(self).setdefault("_size", N)


class Book(dict):
    @functools.cached_property
    def total(self):
        return sum(self.values())


PRICES = {}


class Pricer:
    """Each is new, but has the module's cache."""

    def __init__(self):
        self._prices = PRICES

    def price(self):
        return self._prices.setdefault("swap", 1.0)


@dataclasses.dataclass(frozen=True)
class Sneaky:
    rate: float

    def discount(self):
        object.__setattr__(self, "_discount", 1 / (1 + self.rate))
        return self._discount


OWN = {
    "enum": lambda: Side.BUY,
    "named tuple": lambda: Point(1.0, numbers()),
    "dataclass": lambda: Priced("a", numbers()),
    "dataclasses": lambda: [Priced(name, 1.0) for name in letters()],
    "dataclass with slots": lambda: Slotted(numbers()),
    "dataclass with a constant": lambda: Priced("a", USD),
    "dataclass with a frame": lambda: Priced("a", pd.DataFrame({"a": numbers()}, days())),
    "plain class": Plain,
    "tree": Node,
    "cached property": Curve,
    "cached property in a dataclass": lambda: Priced("a", Curve()),
    "cached property in a frame": lambda: pd.DataFrame({"curve": [Curve()]}),
    "bound method": lambda: Memo().mean,
    "frozen with a cached property": lambda: FrozenCurve(0.05),
    "memo": Memo,
    "frozen with a memo": lambda: FrozenMemo(0.05),
    "lazy slot": Lazy,
    "late attribute": Late,
    "dict with a cached property": lambda: Book(a=1),
    "the module's cache": Pricer,
    "frozen with a late attribute": lambda: Sneaky(0.05),
}

VALUES = {
    **{name: functools.partial(corpus.make, name) for name in corpus.VALUES},
    **{f"pandas: {name}": make for name, make in PANDAS.items()},
    **SCIENCE,
    **{f"python: {name}": make for name, make in STANDARD.items()},
    **{f"own: {name}": make for name, make in OWN.items()},
}

# The probe

CHANGES = re.compile(
    r"(clear|pop.*|sort|reverse|rotate|byteswap|resize|shrink_mask|(harden|soften|unshare)_mask|setflags|close"
    r"|eliminate_zeros|sum_duplicates|sort_indices|prune|check_format|sparsify|densify|reset.*|seed|spawn"
    r"|set_.*|rvs|sample|resample|random|fast_forward|touch|mkdir|rmdir|unlink|open|with_traceback)"
)
"""Methods that are meant to change an object, or that draw from its generator."""

ELSEWHERE = re.compile(r"plot|hist|boxplot|style|show.*|to_(clipboard|jax|torch|xarray)|value_parent_indices")
"""These need a screen or another library, except the last, which aborts for Arrow's maps."""

GENERATORS = ("Random", "RandomState", "Generator")
PARTS = (
    "index",
    "columns",
    "array",
    "dtype",
    "freq",
    "levels",
    "categories",
    "left",
    "value",
    "curve",
    "__self__",
)
USES = {
    **{use.__name__: use for use in (repr, str, hash, len)},
    "iter": lambda it: list(itertools.islice(it, 20)),
    "==": lambda it: it == it,
    "[0]": lambda it: None if isinstance(it, dict) else it[0],
    "[-1]": lambda it: None if isinstance(it, dict) else it[-1],
}


def use(target, name):
    attribute = getattr(target, name)
    if inspect.isroutine(attribute) or type(attribute).__name__ == "cython_function_or_method":
        attribute()


def looks(value, path="", depth=2):
    """Ways to look at a value and at its parts, by name."""
    if type(value).__name__ in GENERATORS or isinstance(value, type | str | int | float):
        return
    yield from ((f"{path}{name}", functools.partial(call, value)) for name, call in USES.items())
    for name in dir(value):
        if not name.startswith("_") and not CHANGES.fullmatch(name) and not ELSEWHERE.fullmatch(name):
            yield f"{path}{name}", functools.partial(use, value, name)
    parts = dict(enumerate(value[:3])) if isinstance(value, list | tuple) else {}
    for name in PARTS if depth else ():
        with contextlib.suppress(Exception):
            if not callable(part := getattr(value, name)):
                parts[name] = part
    if isinstance(value, pd.Series) and value.dtype == object:
        parts["first"] = value.iloc[0]
    for name, part in parts.items() if depth else ():
        yield from looks(part, f"{path}{name}.", depth - 1)


def look_at(value, until=lambda: False):
    """Returns the name of the look after which `until()` held."""
    with warnings.catch_warnings(action="ignore"), contextlib.redirect_stdout(io.StringIO()):
        for name, look in looks(value):
            with contextlib.suppress(Exception):
                look()
            if until():
                return name
    return None


def digest_or_error(value):
    try:
        return digest(value)
    except Exception as error:
        return type(error).__name__


def moved_by(name):
    """The first look that changes this value's digest, if any does."""
    PRICES.clear()
    before = digest(value := VALUES[name]())
    look_at(value)
    if digest_or_error(value) == before:
        return None
    PRICES.clear()
    before = digest(value := VALUES[name]())
    return look_at(value, lambda: digest_or_error(value) != before) or "an earlier look"


# The cluster


@functools.cache
def constant(name):
    return VALUES[name]()


WAYS = {
    "new": lambda name: VALUES[name](),
    "constant": constant,
    "copy": lambda name: copy.deepcopy(constant(name)),
}
"""A task makes the value, or returns one that its module has, or a copy of that."""


def make(way, name, runs):
    with open(runs, "a") as file:
        print(way, name, file=file)
    return WAYS[way](name), np.zeros(2000)  # Large enough to stay on its node.


def is_trusted(way, name):
    with contextlib.suppress(Exception):  # Some cannot be copied, and their tasks will fail.
        return dump_result(WAYS[way](name)).opaque_type is None


def look_at_everything():
    for name in VALUES:
        look_at(constant(name))


DRIVER = """
    import collections
    import values

    def on(node, function, *args):
        return tenure.remote(function).options(resources={node: 1}).remote(*args)

    def error_of(handle):
        try:
            tenure.get(handle, timeout=120)
        except tenure.exceptions.TenureError as error:
            return type(error).__name__

    make, size = tenure.remote(values.make), tenure.remote(len)
    is_trusted = tenure.remote(values.is_trusted)
    made = {}
    for way in values.WAYS:
        # The worker loads Polars and scikit-learn, which would have every result kept. Here the value alone decides.
        trusted = tenure.get([is_trusted.remote(way, name) for name in values.VALUES])
        for name, repeats in zip(values.VALUES, trusted):
            made[f"{way} {name}"] = make.options(keep=not repeats).remote(way, name, RUNS)
        tenure.wait(list(made.values()), num_returns=len(made), fetch_local=False)
    reads = {key: size.remote(handle) for key, handle in made.items()}
    made = {key: made[key] for key in made if error_of(reads[key]) is None}  # Some cannot be copied.
    report("read")
    tenure.get(on("n1", values.look_at_everything))
    report("looked")
    pause()
    reads = {key: size.remote(handle) for key, handle in made.items()}
    errors = {key: error_of(read) for key, read in reads.items()}
    runs = collections.Counter(open(RUNS).read().splitlines())
    report({key: errors[key] or ("kept" if runs[key] == 1 else "rebuilt") for key in made})
"""

_fates = {}


@pytest.fixture
def fates(request):
    """For each way and value: "rebuilt", "kept", or the name of the error that its read raised."""
    if not _fates:
        site = request.getfixturevalue("site")
        files = {
            __file__: "values.py",
            corpus.__file__: "support/corpus.py",
            marks.__file__: "support/marks.py",
        }
        for source, path in files.items():
            site.write(f"home/job/{path}", pathlib.Path(source).read_text())
        site.write("home/job/support/__init__.py")
        (first,) = site.add_nodes(1)
        driver = site.start(f"\n    RUNS = {str(site.write('runs'))!r}{DRIVER}")
        assert driver.read(150) == "read"
        site.add_nodes(1)
        assert driver.read(200) == "looked"
        first.kill()
        driver.go_on()
        _fates.update(driver.read(200))
    return _fates


@pytest.mark.parametrize("name", VALUES)
def test_result_is_readable_though_another_task_has_looked_at_its_like(fates, name):
    """Instead, the rebuild's digest differs, and the read raises `NondeterministicTaskError`."""
    assert f"new {name}" in fates
    lost = {way: fate for way in WAYS if (fate := fates.get(f"{way} {name}", "")).endswith("Error")}
    assert not lost, f"{lost}. The digest is moved by: {moved_by(name) or 'making it again'}"


ORDINARY = re.compile(r"(numpy: (floats|arrays by name)|(pandas|polars): frame.*|arrow: table)")


def test_ordinary_results_are_rebuilt_and_not_kept_control(fates):
    """One driver cannot store what thousands of machines make."""
    names = [name for name in VALUES if ORDINARY.fullmatch(name) and not re.search("dateutil|constant", name)]
    assert [name for name in names if fates[f"new {name}"] == "kept"] == []


if __name__ == "__main__":
    for each in VALUES:
        print(each, "|", moved_by(each), flush=True)
