"""Everyday results of NumPy, pandas, Polars, Arrow, SciPy and scikit-learn, for the tests of digests.

Each maker in `VALUES` is deterministic, given a seeded generator. Each pair in `SAME` is one value laid out
in two ways. Each group in `NEAR_MISSES` holds values that differ, but only slightly.
"""

import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import itertools
import pathlib
import random
import re
import typing
import weakref

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
from scipy import integrate, interpolate, linalg, optimize, signal, sparse, spatial, stats
from sklearn import (
    cluster,
    compose,
    decomposition,
    ensemble,
    feature_extraction,
    gaussian_process,
    impute,
    isotonic,
    linear_model,
    mixture,
    naive_bayes,
    neighbors,
    neural_network,
    pipeline,
    preprocessing,
    svm,
    tree,
)

ROWS = 600
RECORD = np.dtype([("flag", "i1"), ("price", "f8"), ("lots", "i2")], align=True)
GRID = np.linspace(0, 1, 40)


def filled(dtype, value, shape=50):
    """Only the elements are written, so their padding is whatever the heap held."""
    array = np.empty(shape, dtype)
    for name in array.dtype.names:
        array[name] = value
    return array


def with_padding(array, byte):
    """An equal array, with this in each byte that is no part of an element."""
    padded = np.full(array.nbytes, byte, "u1").view(array.dtype)
    for name in array.dtype.names:
        padded[name] = array[name]
    return padded


def half_masked(rng):
    array = np.ma.masked_all(ROWS)
    array[::2] = rng.random(ROWS // 2)
    return array


def columns(rng):
    return {
        "desk": [f"the desk with the number {number}" for number in rng.integers(0, 40, ROWS)],
        "book": rng.integers(0, 300, ROWS),
        "price": rng.integers(0, 4000, ROWS) / 4,  # Sums of these are exact, in any order.
        "lots": [int(lots) if lots % 3 else None for lots in rng.integers(0, 99, ROWS)],
        "day": np.datetime64("2024-01-01", "us") + np.arange(ROWS).astype("m8[h]"),
    }


def frame(rng):
    return pd.DataFrame(columns(rng)).astype({"lots": "Int64"})


def polars(rng):
    return pl.DataFrame(columns(rng))


def table(rng):
    return pa.table(columns(rng))


def points(rng, count=60, dimensions=2):
    return rng.normal(size=(count, dimensions))


def matrix(rng):
    return sparse.random_array((40, 40), density=0.1, rng=rng) + sparse.eye_array(40)


def fitted(make):
    def fit(rng):
        features = points(rng, 80, 4)
        model = make()
        if "random_state" in model.get_params():
            model.set_params(random_state=0)
        return model.fit(features, (features[:, 0] > 0).astype(int))

    return fit


def words():
    return [f"word{number}" for number in range(200)]


class Party:
    def __init__(self, name):
        self.name, self.peers = name, set()


def parties(links, count=30):
    everyone = [Party(name) for name in range(count)]
    for first, second in links:
        everyone[first].peers.add(everyone[second])
    return everyone


class Tags(set):
    pass


def scaled_by(factor):
    return lambda x: x * factor


def with_global(rate):
    return eval("lambda: rate", {"rate": rate})


def local_dataclass(rng):
    @dataclasses.dataclass(frozen=True)
    class Quote:
        price: float
        tags: frozenset

    return [Quote(price, frozenset(words())) for price in rng.random(5)]


def local_generic(rng):
    class Box(typing.Generic[typing.TypeVar("T")]):
        size = rng.random()

    return Box()


def weak_set(rng):
    everyone = parties([])
    return everyone, weakref.WeakSet(everyone)


PYTHON = {
    "set": lambda rng: set(words()),
    "frozenset with None": lambda rng: frozenset([None, *words()]),
    "subclass of set": lambda rng: Tags(words()),
    "sets of sets": lambda rng: {frozenset(words()[:length]) for length in range(20)},
    "objects in sets": lambda rng: parties(rng.integers(0, 30, (90, 2)).tolist()),
    "set of objects": lambda rng: set(parties(rng.integers(0, 30, (90, 2)).tolist())),
    "weak set": weak_set,
    "counter": lambda rng: collections.Counter(columns(rng)["desk"]),
    "defaultdict": lambda rng: collections.defaultdict(lambda: 0.0, enumerate(rng.random(9).tolist())),
    "deque": lambda rng: collections.deque(words(), 50),
    "local named tuple": lambda rng: collections.namedtuple("Pair", "a b")(1, {"x", "y"}),
    "local dataclass": local_dataclass,
    "local enum": lambda rng: enum.Enum("Side", "BUY SELL").BUY,
    "local generic": local_generic,
    "closure": lambda rng: scaled_by(rng.random(100)),
    "closure with globals": lambda rng: lambda x: np.interp(x, GRID, GRID) in {"a", "b", "c"},
    "closure that draws": lambda rng: functools.partial(np.random.normal, random.random),
    "generators": lambda rng: (rng, random.Random(1), np.random.RandomState(1)),
    "numbers": lambda rng: (decimal.Decimal("1.5"), fractions.Fraction(1, 3), 2**200, 1j),
    "times and paths": lambda rng: (datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC), pathlib.Path("a")),
    "pattern": lambda rng: re.compile("a+"),
    "exception": lambda rng: KeyError(set(words())),
}

NUMPY = {
    "floats": lambda rng: rng.random(ROWS),
    "transposed": lambda rng: points(rng).T,
    "strided": lambda rng: points(rng)[::3, 0],
    "broadcast": lambda rng: np.broadcast_to(GRID, (9, 40)),
    "big-endian": lambda rng: rng.random(9).astype(">f8"),
    "half": lambda rng: rng.random(9).astype("f2"),
    "complex": lambda rng: np.fft.fft(GRID),
    "longdouble": lambda rng: rng.random(ROWS).astype("g") / 3,
    "longdouble scalar": lambda rng: rng.random(ROWS).astype("g").sum(),
    "longdouble without dimensions": lambda rng: np.array(np.longdouble(1) / 3),
    "clongdouble": lambda rng: np.sqrt(-rng.random(ROWS).astype("G")),
    "aligned records": lambda rng: filled(RECORD, 1),
    "one record": lambda rng: filled(RECORD, 1)[3],
    "nested records": lambda rng: filled(np.dtype([("a", "i1"), ("b", RECORD, 2), ("c", "g")], True), 1),
    "records with objects": lambda rng: filled(np.dtype([("a", "i1"), ("b", "O")], True), 1),
    "some fields": lambda rng: filled(RECORD, 1)[["flag", "lots"]],
    "sorted records": lambda rng: np.sort(filled(RECORD, rng.integers(0, 9, 50)), order="price"),
    "recarray": lambda rng: filled(RECORD, 1).view(np.recarray),
    "masked": half_masked,
    "masked arithmetic": lambda rng: np.ma.log(half_masked(rng) - 0.5),
    "masked records": lambda rng: np.ma.masked_all(20, RECORD),
    "masked longdouble": lambda rng: np.ma.masked_less(rng.random(50).astype("g") / 3, 0.1),
    "masked constant": lambda rng: np.ma.masked,
    "text": lambda rng: np.strings.upper(np.array(words())),
    "text of any length": lambda rng: np.array(words(), "T") + " and enough to be kept elsewhere",
    "objects": lambda rng: np.array([set(words()), None]),
    "dates": lambda rng: columns(rng)["day"].reshape(20, -1).T,
    "polynomial": lambda rng: np.polynomial.Chebyshev.fit(GRID, rng.random(40), 3),
    "decomposition": lambda rng: np.linalg.svd(points(rng)),
    "histogram": lambda rng: np.histogram2d(*points(rng).T),
}

PANDAS = {
    "frame": frame,
    "sum by group": lambda rng: frame(rng).groupby("desk")[["price", "lots"]].sum(),
    "quantile by group": lambda rng: frame(rng).groupby("book").lots.quantile(0.9),
    **{
        f"{how} by group": lambda rng, how=how: frame(rng).groupby("book").lots.agg(how)
        for how in ("min", "first", "mean", "median", "std", "cumsum", "cummax", "rank", "shift", "ohlc")
    },
    "two keys": lambda rng: frame(rng).groupby(["desk", "book"]).agg({"price": ["min", "max"]}),
    "group-by object": lambda rng: frame(rng).groupby("desk"),
    "pivot": lambda rng: frame(rng).pivot_table("lots", "book", "desk"),
    "unstacked": lambda rng: frame(rng).groupby(["book", "desk"]).lots.max().unstack(),
    "merge": lambda rng: frame(rng).merge(frame(rng)[:50], "outer", "book"),
    "reindexed": lambda rng: frame(rng).reindex(range(-50, 50)),
    "rolling": lambda rng: frame(rng).price.rolling(5).mean(),
    "resampled": lambda rng: frame(rng).resample("D", on="day").lots.sum(),
    "categories": lambda rng: frame(rng).astype({"desk": "category"}),
    "intervals": lambda rng: pd.cut(frame(rng).price, 7).value_counts(),
    "periods": lambda rng: frame(rng).day.dt.to_period("M"),
    "time zone": lambda rng: frame(rng).set_index("day").tz_localize("Asia/Tokyo"),
    "business days": lambda rng: pd.bdate_range("2024-01-01", periods=50, freq="C", holidays=["2024-01-02"]),
    "strings": lambda rng: frame(rng).desk.where(rng.random(ROWS) < 0.5).str.upper(),
    "split strings": lambda rng: frame(rng).desk.str.split(),
    "nullable flags": lambda rng: frame(rng).lots > 50,
    "arrow columns": lambda rng: frame(rng).convert_dtypes(dtype_backend="pyarrow").groupby("book").max(),
    "sparse": lambda rng: frame(rng).price.astype(pd.SparseDtype(float, 0.0)),
    "slice": lambda rng: frame(rng)[5:400:3],
    "described": lambda rng: frame(rng).describe(),
    "dummies": lambda rng: pd.get_dummies(frame(rng).desk),
}

POLARS = {
    "frame": polars,
    "series": lambda rng: polars(rng)["desk"].sort(),
    "sum by group": lambda rng: polars(rng).group_by("desk").agg(pl.col("price").sum()).sort("desk"),
    "lists by group": lambda rng: polars(rng).group_by("book").agg("desk", "lots").sort("book"),
    "nulls by group": lambda rng: polars(rng).group_by("book").agg(pl.col("lots").max()).sort("book"),
    "unique": lambda rng: polars(rng).select("desk").unique().sort("desk"),
    "counts": lambda rng: polars(rng)["desk"].value_counts().sort("desk"),
    "join": lambda rng: polars(rng).join(polars(rng)[:50], "book", "left").sort("day", "day_right"),
    "window": lambda rng: polars(rng).with_columns(pl.col("lots").shift().over("desk")),
    "pivot": lambda rng: polars(rng).pivot("desk", index="book", values="lots", aggregate_function="max"),
    "filtered": lambda rng: polars(rng).filter(pl.col("lots") > 50)[3:],
    "when": lambda rng: polars(rng).select(pl.when(pl.col("lots") > 50).then("desk")),
    "chunks": lambda rng: pl.concat([polars(rng), polars(rng)], rechunk=False),
    "categories": lambda rng: polars(rng).cast({"desk": pl.Categorical}).group_by("desk").len().sort("desk"),
    "enum": lambda rng: pl.Series(words()).cast(pl.Enum(words())),
    "decimals": lambda rng: polars(rng).cast({"lots": pl.Decimal(20, 2), "book": pl.Int128}),
    "structs": lambda rng: polars(rng).select(pl.when(pl.col("lots") > 50).then(pl.struct("desk", "lots"))),
    "arrays": lambda rng: pl.Series(points(rng)).shift(),
    "bytes": lambda rng: polars(rng)["desk"].cast(pl.Binary).shift(),
    "times": lambda rng: polars(rng).select(pl.col("day").dt.time(), span=pl.col("day").diff()),
    "nulls": lambda rng: pl.DataFrame({"nothing": [None] * 9, "empty": [[]] * 9}),
    "schema": lambda rng: polars(rng).schema,
    "expression": lambda rng: pl.col("price").sum().over("desk"),
}

ARROW = {
    "table": table,
    "batch": lambda rng: table(rng).to_batches()[0],
    "slice": lambda rng: table(rng).slice(3, 77),
    "filtered": lambda rng: table(rng).filter(pc.field("lots") > 50),
    "taken": lambda rng: table(rng).take([1, None, 5] * 33),
    "by group": lambda rng: table(rng).group_by("book").aggregate([("lots", "max")]).sort_by("book"),
    "lists by group": lambda rng: table(rng).group_by("book", False).aggregate([("desk", "list")]),
    "join": lambda rng: (
        table(rng).join(table(rng).select([1, 3])[:9], "book", right_suffix="2").sort_by("day")
    ),
    "arithmetic": lambda rng: pc.divide(1000, table(rng)["lots"]),
    "flags": lambda rng: pc.greater(table(rng)["lots"][:77], 50),
    "strings": lambda rng: pc.split_pattern(table(rng)["desk"], " "),
    "string views": lambda rng: table(rng)["desk"].cast(pa.string_view()),
    "null in a dictionary": lambda rng: pa.chunked_array(
        [pa.array([text, None]).dictionary_encode("encode") for text in "ab"]
    ),
    "dictionary": lambda rng: table(rng)["lots"].dictionary_encode(),
    "decimals": lambda rng: table(rng)["lots"].cast(pa.decimal128(25, 2)),
    "structs": lambda rng: table(rng).to_struct_array().take([1, None]),
    "maps": lambda rng: pa.array([[("a", 1)], None, []], pa.map_(pa.string(), pa.int8()))[1:],
    "fixed lists": lambda rng: pa.array([[1, 2], None], pa.list_(pa.int8(), 2)),
    "list views": lambda rng: pa.array([[1, 2], None], pa.list_view(pa.int8())),
    "runs": lambda rng: pc.run_end_encode(table(rng)["lots"]),
    "union": lambda rng: pa.UnionArray.from_sparse(pa.array([0, 1], "int8"), [pa.array([1, 2])] * 2),
    "tensors": lambda rng: pa.FixedShapeTensorArray.from_numpy_ndarray(points(rng)),
    "nulls": lambda rng: pa.nulls(9),
    "scalar": lambda rng: pc.min_max(table(rng)["lots"]),
    "from pandas": lambda rng: pa.Table.from_pandas(frame(rng)),
}

SCIPY = {
    "normal": lambda rng: stats.norm(rng.random(), 1),
    "binomial": lambda rng: stats.binom(9, rng.random()),
    "multivariate normal": lambda rng: stats.multivariate_normal(rng.random(3)),
    "histogram distribution": lambda rng: stats.rv_histogram(np.histogram(rng.random(99))),
    "density": lambda rng: stats.gaussian_kde(rng.random(99)),
    "test": lambda rng: stats.ttest_ind(*points(rng).T),
    "regression": lambda rng: stats.linregress(*points(rng).T),
    "sobol": lambda rng: stats.qmc.Sobol(3, rng=rng),
    "smoothing spline": lambda rng: interpolate.UnivariateSpline(np.arange(ROWS), rng.normal(size=ROWS)),
    "interpolating spline": lambda rng: interpolate.InterpolatedUnivariateSpline(GRID, rng.random(40)),
    "least-squares spline": lambda rng: interpolate.LSQUnivariateSpline(GRID, rng.random(40), [0.3, 0.6]),
    "derivative of a spline": lambda rng: interpolate.UnivariateSpline(GRID, rng.random(40)).derivative(),
    "knots": lambda rng: interpolate.splrep(GRID, rng.random(40), s=2),
    "surface": lambda rng: interpolate.RectBivariateSpline(GRID, GRID, points(rng, 40, 40), s=1500),
    "smooth surface": lambda rng: interpolate.SmoothBivariateSpline(*points(rng, 99, 3).T, s=200),
    "cubic spline": lambda rng: interpolate.CubicSpline(GRID, rng.random(40)),
    "b-spline": lambda rng: interpolate.make_interp_spline(GRID, rng.random(40)),
    "pchip": lambda rng: interpolate.PchipInterpolator(GRID, rng.random(40)),
    "interp1d": lambda rng: interpolate.interp1d(GRID, rng.random(40), "cubic"),
    "grid": lambda rng: interpolate.RegularGridInterpolator((GRID, GRID), points(rng, 40, 40)),
    "radial basis": lambda rng: interpolate.RBFInterpolator(points(rng), rng.random(60)),
    "linear in triangles": lambda rng: interpolate.LinearNDInterpolator(points(rng), rng.random(60)),
    "nearest": lambda rng: interpolate.NearestNDInterpolator(points(rng), rng.random(60)),
    "k-d tree": lambda rng: spatial.KDTree(points(rng, ROWS)),
    "native k-d tree": lambda rng: spatial.cKDTree(points(rng, ROWS)),
    "triangles": lambda rng: spatial.Delaunay(points(rng)),
    "hull": lambda rng: spatial.ConvexHull(points(rng)),
    "voronoi": lambda rng: spatial.Voronoi(points(rng)),
    "rotations": lambda rng: spatial.transform.Rotation.random(5, rng=rng),
    **{
        f"sparse {form}": lambda rng, form=form: (matrix(rng) @ matrix(rng)).asformat(form)
        for form in ("csr", "csc", "coo", "lil", "dok", "bsr")
    },
    "minimum": lambda rng: optimize.minimize(optimize.rosen, rng.random(3)),
    "bounded minimum": lambda rng: optimize.minimize(optimize.rosen, rng.random(3), method="L-BFGS-B"),
    "least squares": lambda rng: optimize.least_squares(np.sin, rng.random(3)),
    "linear program": lambda rng: optimize.linprog(rng.random(3), bounds=(1, 2)),
    "trajectory": lambda rng: integrate.solve_ivp(lambda t, y: -y, (0, 1), [1], dense_output=True),
    "factors": lambda rng: (linalg.lu_factor(points(rng, 9, 9)), linalg.qr(points(rng))),
    "filter": lambda rng: signal.TransferFunction(*signal.butter(4, 0.2)),
}

MODELS = {
    "linear": linear_model.LinearRegression,
    "logistic": linear_model.LogisticRegression,
    "lasso": linear_model.LassoCV,
    "gradient descent": linear_model.SGDClassifier,
    "tree": tree.DecisionTreeClassifier,
    "forest": lambda: ensemble.RandomForestRegressor(3),
    "isolation forest": lambda: ensemble.IsolationForest(n_estimators=3),
    "boosting": lambda: ensemble.GradientBoostingClassifier(n_estimators=3),
    "histogram boosting": lambda: ensemble.HistGradientBoostingClassifier(max_iter=3),
    "support vectors": svm.SVC,
    "neighbours": neighbors.KNeighborsClassifier,
    "ball tree": lambda: neighbors.NearestNeighbors(algorithm="ball_tree"),
    "k-means": lambda: cluster.KMeans(3),
    "density clusters": cluster.DBSCAN,
    "mixture": lambda: mixture.GaussianMixture(2),
    "components": decomposition.PCA,
    "bayes": naive_bayes.GaussianNB,
    "gaussian process": gaussian_process.GaussianProcessRegressor,
    "network": lambda: neural_network.MLPClassifier(4, tol=1),
    "splines": preprocessing.SplineTransformer,
    "pipeline": lambda: pipeline.make_pipeline(impute.SimpleImputer(), preprocessing.StandardScaler()),
}

SKLEARN = {
    **{name: fitted(make) for name, make in MODELS.items()},
    "isotonic": lambda rng: isotonic.IsotonicRegression().fit(GRID, rng.random(40)),
    "columns": lambda rng: compose.make_column_transformer((preprocessing.OneHotEncoder(), ["desk"])).fit(
        frame(rng)
    ),
    "word counts": lambda rng: feature_extraction.text.CountVectorizer().fit(words()),
    "word weights": lambda rng: feature_extraction.text.TfidfVectorizer(stop_words="english").fit(words()),
}

LIBRARIES = {
    "python": PYTHON,
    "numpy": NUMPY,
    "pandas": PANDAS,
    "polars": POLARS,
    "arrow": ARROW,
    "scipy": SCIPY,
    "sklearn": SKLEARN,
}
VALUES = {
    f"{library}: {name}": make for library, makers in LIBRARIES.items() for name, make in makers.items()
}

KEPT = {
    *(name for name in VALUES if name.startswith(("scipy", "sklearn", "python: local", "python: closure"))),
    *("python: subclass of set", "python: weak set", "python: defaultdict", "python: generators"),
    *(
        "python: exception",
        "numpy: polynomial",
        "pandas: group-by object",
        "polars: expression",
        "arrow: scalar",
    ),
} - {"scipy: factors", "scipy: knots"}
"""Those that their owner keeps. All others can rely on their recipes."""

INSTANCES = {"python: objects in sets", "python: set of objects"}
"""These are kept too by default, but a rebuild of them must still match."""


def make(name, seed=0):
    return VALUES[name](np.random.default_rng(seed))


def arrow_with_hidden(value):
    """`[1, null]`, with this value under the null."""
    return pa.array(np.array([1, value]), mask=np.array([False, True]))


SQUARE = np.arange(16.0).reshape(4, 4)
LONG = "a string too long to be kept inside a view"

SAME = {
    "order of axes": lambda: (SQUARE, np.asfortranarray(SQUARE)),
    "order of axes, nested": lambda: ([SQUARE, "x"], [np.asfortranarray(SQUARE), "x"]),
    "strides": lambda: (SQUARE[::2, ::2], SQUARE[::2, ::2].copy()),
    "strides, nested": lambda: ({"a": SQUARE[:, 1]}, {"a": SQUARE[:, 1].copy()}),
    "strides of dates": lambda: (SQUARE.astype("M8[D]").T, SQUARE.T.copy().astype("M8[D]")),
    "strides of objects": lambda: (SQUARE.astype(object).T, SQUARE.T.copy().astype(object)),
    "padding": lambda: (with_padding(filled(RECORD, 1), 0), with_padding(filled(RECORD, 1), 9)),
    "under a mask": lambda: (np.ma.array([1, 2], mask=[0, 1]), np.ma.array([1, 3], mask=[0, 1])),
    "no mask": lambda: (np.ma.array([1, 2]), np.ma.array([1, 2], mask=[0, 0])),
    "pandas blocks": lambda: (
        pd.DataFrame({"a": [1.0], "b": [2.0]}),
        pd.DataFrame({"a": [1.0]}).assign(b=2.0),
    ),
    "order of a pandas block": lambda: (
        pd.DataFrame(SQUARE, columns=list("abcd"))[list("dcba")],
        pd.DataFrame(dict(zip("dcba", SQUARE.T[::-1], strict=True))),
    ),
    "under a pandas null": lambda: tuple(
        pd.Series(pd.arrays.IntegerArray(np.array([1, hidden]), np.array([False, True]))) for hidden in (2, 3)
    ),
    "under an arrow null": lambda: (arrow_with_hidden(2), arrow_with_hidden(3)),
    "arrow slice": lambda: (pa.array(["a", None, "c"])[1:], pa.array([None, "c"])),
    "arrow chunks": lambda: (pa.table({"a": pa.chunked_array([[1], [2]])}), pa.table({"a": [1, 2]})),
    "under a polars null": lambda: (pl.Series(arrow_with_hidden(2)), pl.Series(arrow_with_hidden(3))),
    "polars slice": lambda: (pl.Series([LONG + "!", LONG])[1:], pl.Series([LONG])),
    "order of a set": lambda: ({0, 8}, {8, 0}),
}


def ring(*order):
    """Parties that all have one name, each linked to the next."""
    everyone = parties(zip(order, order[1:] + order[:1], strict=True), len(order))
    for party in everyone:
        party.name = ""
    return everyone


def spline(**options):
    return interpolate.UnivariateSpline(GRID, np.sin(9 * GRID), **options)


def nudged(array):
    """The last element is the next number up."""
    array = array.copy(order="K")
    array.flat[-1] = np.nextafter(array.flat[-1], np.inf)
    return array


def seeded_normal(seed):
    distribution = stats.norm()
    distribution.random_state = seed
    return distribution


def in_arrow_and_polars(name, *lists):
    return {
        f"arrow {name}": lambda: [pa.array(each) for each in lists],
        f"polars {name}": lambda: [pl.Series(each) for each in lists],
    }


NEAR_MISSES = {
    "order of a dict": lambda: [{"a": 1, "b": 2}, {"b": 2, "a": 1}],
    "order of a dict beside a frame": lambda: [
        (pl.Series([1]), dict.fromkeys(keys)) for keys in ("ab", "ba")
    ],
    "order of a counter": lambda: [collections.Counter("ab"), collections.Counter("ba")],
    "keys that cloudpickle uses": lambda: [{"__globals__": 1}, {"__globals__": 2}],
    "zeros": lambda: [[0], [0.0], [-0.0], [False], [np.float64(0)], [np.float32(0)]],
    "sets": lambda: [{1, 2}, {1, 3}, frozenset({1, 2}), Tags({1, 2}), Tags({1, 3}), {(1, 2)}, {(2, 1)}],
    "links": lambda: [parties(links) for links in ([(0, 1), (1, 0)], [(0, 0), (1, 1)], [(0, 1), (1, 1)])],
    "rings": lambda: [ring(0, 1, 2, 3), ring(0, 2, 1, 3), ring(3, 2, 1, 0)],
    "functions": lambda: [scaled_by(1), scaled_by(2), with_global(1), with_global(2)],
    "class attributes": lambda: [type("Model", (), {"rate": rate})() for rate in (1, 2)],
    "enum members": lambda: [enum.Enum("Side", {"BUY": 1, "SELL": sell}).BUY for sell in (2, 3)],
    "generators": lambda: [random.Random(1), random.Random(2), *map(np.random.RandomState, (1, 2))],
    "axes": lambda: [
        SQUARE,
        SQUARE.T,
        nudged(SQUARE.T),
        SQUARE.reshape(2, 8),
        SQUARE[::-1],
        SQUARE.view(int),
    ],
    "axes, nested": lambda: [[SQUARE], [SQUARE.T], [nudged(SQUARE.T)], [SQUARE.T.view(int)]],
    "longdouble": lambda: [GRID.astype("g"), nudged(GRID.astype("g")), -GRID.astype("g"), GRID.astype("G")],
    "longdouble scalars": lambda: [np.longdouble(1), np.nextafter(np.longdouble(1), 2), np.array(1, "g")],
    "records": lambda: [
        *(filled(RECORD, 1), filled(RECORD, 2), filled(RECORD, 1)[["flag", "lots"]]),
        *(filled([("a", "i1")], 1), filled([("b", "i1")], 1), filled([("a", "u1")], 1)),
        *(filled([(("title", "a"), "i1")], 1), filled(RECORD, 1).view(np.recarray)),
    ],
    "masks": lambda: [
        *(np.ma.array([1, 2], mask=mask) for mask in ([0, 0], [0, 1], [1, 0])),
        *(np.ma.array([1, 999999]), np.ma.array([1, 2], fill_value=7), np.array([1, 2])),
    ],
    "pandas nulls": lambda: [
        *(pd.Series(each, dtype="Int64") for each in ([1, None], [1, 0], [None, 1])),
        *(pd.Series([1, None], dtype=dtype) for dtype in ("Int32", "Float64", "float64", "int64[pyarrow]")),
    ],
    "pandas labels": lambda: [
        *(pd.DataFrame({"a": [1, 2], "b": [3, 4]}), pd.DataFrame({"b": [3, 4], "a": [1, 2]})),
        *(pd.DataFrame({"a": [3, 4], "b": [1, 2]}), pd.DataFrame({"a": [1, 2], "b": [3, 4]}, [1, 0])),
        *(pd.Series([1, 2], name=name) for name in "ab"),
    ],
    "pandas columns": lambda: [
        pd.DataFrame(dict(zip("abc", row, strict=True)), [0]) for row in itertools.permutations([0, 0.0, "0"])
    ],
    "pandas blocks": lambda: [pd.DataFrame(each) for each in (SQUARE, SQUARE.T, nudged(SQUARE))],
    "pandas categories": lambda: [
        pd.Categorical(["a"], list(names), ordered) for names in ("a", "ab") for ordered in (False, True)
    ],
    "pandas times": lambda: [pd.date_range(0, periods=2, tz=zone) for zone in (None, "UTC", "Europe/London")],
    **in_arrow_and_polars("nulls", [1, None], [1, 0], [None, 1], [1], [1.0, None], [1.0, np.nan], [None] * 2),
    **in_arrow_and_polars("flags", [True, False], [True, True], [True, None]),
    **in_arrow_and_polars("strings", ["ab", "c"], ["a", "bc"], ["abc", ""], ["abc", None], [b"ab", b"c"]),
    **in_arrow_and_polars("long strings", [LONG + "a"], [LONG + "b"]),
    **in_arrow_and_polars("lists", [[1], [2]], [[1, 2], []], [[1, 2], None], [[1, 2], [None]], [[], [1, 2]]),
    **in_arrow_and_polars("structs", *([{"a": 1}, last] for last in (None, {"a": None}, {"a": 0}))),
    **in_arrow_and_polars("decimals", *([decimal.Decimal(text)] for text in ("1.5", "1.6", "15"))),
    "arrow schemas": lambda: [
        *(pa.table({"a": [1]}), pa.table({"b": [1]}), pa.table({"a": [1]}, metadata={"k": "v"})),
        *(pa.array([1], pa.timestamp(unit, zone)) for unit in ("s", "ms") for zone in (None, "UTC")),
    ],
    "arrow dictionaries": lambda: [
        pa.array(list(text)).dictionary_encode() for text in ("aba", "abb", "aca")
    ],
    "polars types": lambda: [
        *(pl.Series(name, [1], dtype) for name in "ab" for dtype in (pl.Int64, pl.Int128, pl.Date)),
        *(pl.Series([1], dtype=pl.Datetime("ms", zone)) for zone in (None, "UTC")),
        *(pl.Series([text], dtype=pl.Categorical) for text in "ab"),
        *(pl.Series(["0"], dtype=pl.Enum([*map(str, range(99)), last, "end"])) for last in "ab"),
    ],
    "polars frames": lambda: [
        pl.DataFrame({"a": [1, 2]}),
        pl.DataFrame({"a": [2, 1]}),
        pl.Series("a", [1, 2]),
    ],
    "distributions": lambda: [stats.norm(), stats.norm(0, 2), stats.cauchy(), *map(seeded_normal, (1, 2))],
    "splines": lambda: [spline(), spline(s=0), spline(k=2), spline(ext=1), spline().derivative()],
    "k-d trees": lambda: [spatial.KDTree(SQUARE), spatial.KDTree(nudged(SQUARE)), spatial.KDTree(SQUARE, 2)],
    "sparse": lambda: [sparse.csr_array(SQUARE), sparse.csr_array(SQUARE.T), sparse.csc_array(SQUARE.T)],
    "models": lambda: [make(f"sklearn: {name}", seed) for name in ("tree", "neighbours") for seed in (0, 1)],
}
