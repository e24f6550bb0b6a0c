"""Random values of each kind that the runtime has a reducer for, with fixed seeds.

What arrives must behave as the original does in every respect in which pickle's copy does.
"""

import builtins
import collections
import datetime
import gc
import io
import logging
import pickle
import random
import sys
import threading
import types
import weakref

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from scipy import sparse, stats

import tenure
from support.scenes.stores import permissions
from support.tasks import get
from tenure import _native
from tenure._values import builtin_values as _builtin_values
from tenure._values import columns as _columns
from tenure._values import digests as _digests
from tenure._values import pickling as _pickling
from tenure._values import task_errors as _task_errors

PICKLERS = {
    "value": _pickling.dump_value,
    "function": lambda value: _pickling.dump_value(value, _pickling.FunctionPickler),
    "result": lambda value: _digests.dump_result(value).pickled,
}


def delivered(value, route="value"):
    data, buffers, handles = PICKLERS[route](value)
    return _native.unpickle(data, [memoryview(bytes(it)) for it in buffers], handles)


def outcomes(value, looks):
    def outcome(look):
        try:
            return repr(look(value))
        except (Exception, pl.exceptions.PanicException) as error:
            return type(error).__name__

    return [outcome(look) for look in looks]


def check(value, looks, is_exact=True):
    """Unless `is_exact`, a look may also give what it gives for pickle's copy."""
    expected = outcomes(value, looks)
    of_pickle = expected if is_exact else outcomes(pickle.loads(pickle.dumps(value)), looks)
    for route in PICKLERS:
        arrived = outcomes(delivered(value, route), looks)
        for index, seen in enumerate(arrived):
            assert seen in (expected[index], of_pickle[index]), (route, index, expected[index], value)


# Polars

LEAVES = {
    pl.Int8: lambda rng: rng.randrange(3),
    pl.UInt64: lambda rng: rng.randrange(2**64),
    pl.Float64: lambda rng: rng.choice([rng.random(), -0.0, float("nan")]),
    pl.Boolean: lambda rng: rng.random() < 0.5,
    pl.String: lambda rng: rng.choice("aé€") * rng.choice([0, 1, 30]),
    pl.Binary: lambda rng: b"\0" * rng.choice([0, 1, 30]),
    pl.Date: lambda rng: datetime.date(2020, 1, rng.randint(1, 3)),
    pl.Time: lambda rng: datetime.time(rng.randrange(3)),
    pl.Duration("ms"): lambda rng: datetime.timedelta(rng.randrange(3)),
    pl.Datetime("us", "UTC"): lambda rng: datetime.datetime(2020, 1, rng.randint(1, 3), tzinfo=datetime.UTC),
    pl.Enum(["sell", "buy"]): lambda rng: rng.choice(["sell", "buy"]),
}


def random_column(rng, rows, depth=0):
    kind = rng.choice(["leaf", "leaf", "list", "array", "struct"]) if depth < 2 else "leaf"
    if kind == "leaf":
        dtype = rng.choice(list(LEAVES))
        column = pl.Series("a", [LEAVES[dtype](rng) for _ in range(rows)], dtype)
    elif kind == "struct":
        column = pl.DataFrame({name: random_column(rng, rows, depth + 1) for name in "xy"}).to_struct("a")
    else:
        inner = random_column(rng, 2 * rows, depth + 1)
        lengths = [2 if kind == "array" else rng.randrange(3) for _ in range(rows)]
        column = pl.concat([inner.slice(2 * row, it).implode() for row, it in enumerate(lengths)])
        column = column.list.to_array(2) if kind == "array" else column
    if rng.random() < 0.3:  # This leaves the elements in place, under the nulls.
        column = column.to_frame().select(pl.when(random_mask(rng, rows)).then("a")).to_series()
    return column


def random_mask(rng, rows):
    return pl.Series([rng.random() < 0.7 for _ in range(rows)], dtype=pl.Boolean)


def random_frame(rng):
    rows = rng.randint(2, 12)
    frame = pl.DataFrame({"a": random_column(rng, rows), "b": random_column(rng, rows)})
    steps = [
        lambda it: it.slice(rng.randrange(3), rng.randrange(12)),
        lambda it: it.filter(random_mask(rng, it.height)),
        lambda it: pl.concat([it, it], rechunk=False),
        lambda it: it.gather_every(2),
        lambda it: it.shift(),
    ]
    for step in rng.sample(steps, rng.randrange(3)):
        frame = step(frame)
    if not frame["a"].dtype.is_nested() and rng.random() < 0.5:
        frame = frame.sort("a", descending=rng.random() < 0.5, nulls_last=rng.random() < 0.5)
    return frame.rename({"b": rng.choice(["b", "", "^.*$", "a\0b"])})


POLARS_LOOKS = [
    lambda it: (it.schema, [column.to_list() for column in it]),
    lambda it: [(column.flags["SORTED_ASC"], column.flags["SORTED_DESC"]) for column in it],
    lambda it: it["a"].explode().to_list(),
    lambda it: it["a"].explode(keep_nulls=False).to_list(),
    lambda it: it["a"].explode(keep_nulls=False).explode(keep_nulls=False).to_list(),
    lambda it: it["a"].struct.unnest().to_dicts(),
    lambda it: it["a"].list.len().to_list(),
    lambda it: (it["a"].arg_max(), it["a"].arg_min(), it["a"].max(), it["a"].null_count()),
    lambda it: it["a"].sort(nulls_last=True).to_list(),
]


@pytest.mark.parametrize("has_pyarrow", [True, False])
def test_polars_frames(monkeypatch, has_pyarrow):
    for seed in range(250):
        frame = random_frame(random.Random(seed))
        if has_pyarrow:
            check(frame, POLARS_LOOKS, is_exact=False)
            continue
        data, buffers, handles = _pickling.dump_value(frame)
        with monkeypatch.context() as reader:
            reader.setitem(sys.modules, "pyarrow", None)
            arrived = _native.unpickle(data, buffers, handles)
        assert outcomes(arrived, POLARS_LOOKS) == outcomes(delivered(frame), POLARS_LOOKS), seed


def test_arrow_tables_and_the_pandas_columns_over_them():
    cells = {
        **{it: [1, 0] for it in (pa.int8(), pa.timestamp("s", "UTC"), pa.decimal128(9, 2))},
        **{it: ["", "long enough to be outside a view"] for it in (pa.string(), pa.string_view())},
        **{it: [[1, None], [2, 3]] for it in (pa.list_(pa.int64()), pa.list_(pa.int64(), 2))},
        pa.bool_(): [True, False],
        pa.null(): [],
        pa.dictionary(pa.int8(), pa.string()): ["a", "b"],
        pa.run_end_encoded(pa.int32(), pa.int64()): [1, 1, 1],
        pa.map_(pa.string(), pa.int64()): [[], [("a", 1)]],
        pa.struct({"a": pa.list_(pa.string())}): [{"a": None}, {"a": ["x"]}],
    }
    for seed in range(150):
        rng = random.Random(seed)
        kind = rng.choice(list(cells))
        whole = pa.table({"a": pa.array(rng.choices([None, *cells[kind]], k=900), kind)})
        table = whole.slice(rng.randrange(20), rng.choice([0, 1, 9, 1_000]))
        check(table, [lambda it: (it.schema, it.to_pydict())])
        frame = table.to_pandas(types_mapper=pd.ArrowDtype)
        frame["text"] = pd.array([None, *map(str, range(999))], "string[pyarrow]")[seed % 2 :][: len(frame)]
        check(frame, [lambda it: (it.dtypes, [column.tolist() for _, column in it.items()])])


def test_a_few_polars_rows_leave_their_parent_behind():
    text = pl.format("{} of a long list of names", "id")
    frame = pl.select(id=pl.int_range(50_000)).with_columns(
        name=text, names=pl.concat_list(text), both=pl.struct("id", name=text), ids=pl.concat_list("id")
    )
    for rows in (frame[:10], frame[30_000:30_010], frame.filter(pl.col("id") % 5000 == 0)):
        data, buffers, _ = _pickling.dump_value(rows)
        assert len(data) + sum(map(len, buffers)) < 10_000
        assert delivered(rows).equals(rows)


def test_a_long_polars_column_arrives_in_one_chunk():
    """Polars's own pickle splits it, and then its floats add up to another sum."""
    column = pl.Series(np.random.default_rng(0).random(1_000_000))
    check(column, [pl.Series.n_chunks, pl.Series.sum])


# NumPy and SciPy


class Curve(np.ndarray):
    def __array_finalize__(self, other):
        self.unit = getattr(other, "unit", "percent")


def random_layout(rng, array):
    return rng.choice([array, array.T, array[::2], array[:, ::-1], array[:0], array[0, 0, ...]])


def test_arrays():
    looks = [type, np.shape, lambda it: (it.dtype.name, it.dtype.metadata, it.tolist())]
    for seed in range(150):
        rng, numbers = random.Random(seed), np.arange(12).reshape(3, 4)
        dtype = np.dtype(rng.choice(["M8[D]", "m8[5ms]", ">M8[s]"]), **rng.choice([{}, {"metadata": {1: 2}}]))
        check(random_layout(rng, numbers.astype(dtype)), looks, is_exact=False)

        text = np.ma.array(numbers.astype(rng.choice(["U1", "S2", "U5"])), mask=numbers % 3 == 0)
        if rng.random() < 0.5:
            text.fill_value = rng.choice([None, "x"])
        check(random_layout(rng, text), [*looks, lambda it: it.filled().tolist()], is_exact=False)

        curve = random_layout(rng, numbers.view(Curve))
        curve.unit, curve.itself = rng.choice(["points", [1, 2]]), curve
        check(curve, [*looks, vars, lambda it: it.itself is it])


def test_the_attributes_of_an_array_are_in_its_digest():
    curves = [np.ones(3).view(Curve) for _ in range(3)]
    curves[2].unit = "points"
    first, same, other = map(_native.digest, curves)
    assert first == same != other


def test_normal_distributions():
    for mean in range(3):
        check(stats.Normal(mu=mean, sigma=2), [type, lambda it: it.cdf(0)])


# Dicts of the job's classes


class Converting:
    def __setitem__(self, key, value):
        super().__setitem__(key, value / 100)


class Summing:
    total = 0

    def __setitem__(self, key, value):
        self.total += value - self.get(key, 0)
        super().__setitem__(key, value)


class Boxing:
    def __setitem__(self, key, value):
        super().__setitem__(id(key), (key, value))

    def items(self):
        return iter(super().values())

    def finds_its_keys(self):
        return all(id(key) in self for key, _ in self.items())


class Folding:
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.spellings = {}

    def __setitem__(self, key, value):
        self.spellings[key.lower()] = key
        super().__setitem__(key.lower(), value)

    def items(self):
        return ((self.spellings[key], value) for key, value in super().items())


class Sorting(Converting):
    def items(self):
        return iter(sorted(super().items()))


DICTS = [
    type(f"{mixin.__name__}{base.__name__}", (mixin, base), {})
    for mixin in (Converting, Summing, Boxing, Folding, Sorting)
    for base in (dict, collections.OrderedDict, collections.defaultdict)
]
globals().update({it.__name__: it for it in DICTS})


@pytest.mark.parametrize("kind", DICTS)
def test_dicts(kind):
    looks = [type, vars, len, lambda it: list(it.items()), lambda it: it.finds_its_keys()]
    for seed in range(20):
        rng, mapping = random.Random(seed), kind()
        for _ in range(rng.randrange(6)):
            mapping[f"Desk {rng.randrange(4)}"] = rng.randrange(1000)
        mapping.name = rng.random()
        check(mapping, looks)


# The standard library


class Member:
    pass


def test_views_and_proxies():
    looks = [type, list, len, lambda it: it["missing"], lambda it: "a" in it, lambda it: it & {"a"}]
    for seed in range(30):
        rng = random.Random(seed)
        entries = {key: rng.randrange(3) for key in rng.sample("abcdef", rng.randrange(6))}
        for kind in (dict, collections.OrderedDict, collections.Counter):
            mapping = kind(entries)
            check(types.MappingProxyType(mapping), looks)
            for view in (mapping.keys(), mapping.values(), mapping.items()):
                check(view, looks)
    mapping, proxy = delivered((entries, types.MappingProxyType(entries)))
    mapping["new"] = 1
    assert proxy["new"] == 1


def test_a_weak_set_has_its_members():
    members = [Member(), Member()]
    arrived = delivered(weakref.WeakSet(members))
    gc.collect()
    assert len(arrived) == 2


@pytest.mark.parametrize("route", PICKLERS)
def test_what_no_copy_could_stand_for_is_refused(route):
    with open(__file__) as file:
        for value in (file, memoryview(b"ab"), io.TextIOWrapper(io.BytesIO())):
            with pytest.raises(TypeError):
                delivered(value, route)
    assert delivered(logging.getLogger("risk"), route) is logging.getLogger("risk")


def test_every_reducer_of_data_is_fuzzed_here():
    """Add a case above for a new one."""
    of_data = _builtin_values._REDUCERS.keys() - _builtin_values._PARTS_OF_CODE - _builtin_values.VIEWS
    assert of_data == {io.TextIOWrapper, types.MappingProxyType, weakref.WeakSet}
    assert {name for _, name in _columns.REDUCERS} == {
        "ndarray",
        "MaskedArray",
        "DataFrame",
        "Series",
        "Normal",
        "ArrowExtensionArray",
        "ArrowStringArray",
    }


# Exceptions


class WordyError(Exception):
    def __init__(self, trade):
        super().__init__(f"trade {trade} failed")


class MissingError(FileNotFoundError):
    def __init__(self, trade):
        super().__init__(2, "no such curve", trade)


class BothError(ValueError, OSError):
    pass


class SlottedError(KeyError):
    __slots__ = ("desk", "unset")

    def __init__(self, trade, *, desk=None):
        self.desk = desk


class PrivateError(Exception):
    def __init__(self, trade):
        self._message = trade

    def detail(self):
        return self._message


class LimitsError(ExceptionGroup):
    def __new__(cls, errors):
        return super().__new__(cls, "limits", errors)

    def __init__(self, errors):
        super().__init__("limits", errors)


def random_error(rng, depth=0):
    makers = [WordyError, MissingError, BothError, SlottedError, PrivateError, KeyError, StopIteration]
    makers += [
        lambda it: SlottedError(it, desk=it),
        lambda it: BlockingIOError(11, it, 3),
        lambda it: ImportError(it, name=it),
        lambda it: UnicodeDecodeError("ascii", b"ab", 0, 1, it),
        lambda it: SyntaxError(it, ("file", 1, 2, "text")),
        lambda it: pd.errors.UndefinedVariableError(it),
    ]
    if depth < 2 and rng.random() < 0.3:
        members = [random_error(rng, depth + 1) for _ in range(rng.randint(1, 3))]
        error = rng.choice([LimitsError, lambda it: ExceptionGroup("all", it)])(members)
    else:
        error = rng.choice(makers)(str(rng.randrange(9)))
    if rng.random() < 0.5:
        error.status = rng.random()
        error.add_note("while pricing")
    return error


def facts(error):
    names = "errno", "filename", "characters_written", "name", "value", "start", "lineno", "desk", "unset"
    fields = [getattr(error, name, "none") for name in (*names, "status", "__notes__", "_message")]
    members = [(type(it), str(it), facts(it)) for it in getattr(error, "exceptions", ())]
    return repr((error.args, fields, members))


def raised(error):
    summary, report = _task_errors.pack(error)
    return _task_errors.unpack(report or summary, "task", "result", "node")


def test_exceptions():
    for seed in range(300):
        rng = random.Random(seed)
        check(error := random_error(rng), [type, str, facts])
        rng.choice([error, *getattr(error, "exceptions", ())]).lock = rng.choice([None, threading.Lock()])
        first = raised(error)
        assert isinstance(first, type(error)) and facts(first) == facts(error), seed
        first.status = "seen"
        first.add_note("passed on")
        for second in (raised(first), delivered(first)):
            assert isinstance(second, type(error)) and facts(second) == facts(first), seed


def test_a_subclass_of_each_built_in_exception():
    for base in vars(builtins).values():
        if isinstance(base, type) and issubclass(base, Exception) and base is not ExceptionGroup:
            for bases in {(base,), (PrivateError, base), (base, OSError), (base, MemoryError)}:
                try:
                    kind = type("Derived", bases, {"__init__": PrivateError.__init__})
                except TypeError:  # Their layouts or their orders conflict.
                    continue
                check(error := kind("7"), [type, str, facts])
                assert isinstance(first := raised(error), kind) and facts(first) == facts(error), bases


def test_an_error_says_which_of_its_parts_were_left_out():
    error = WordyError("7")
    error.connection = threading.Lock()
    assert "left out: connection" in str(raised(error))


# Private memory


@pytest.mark.parametrize("length", [10, 1_000_000])
def test_a_write_to_a_librarys_arrays_changes_no_other_read(local, length):
    def double(matrix):
        matrix.data *= 2
        return matrix.sum()

    for handle in (tenure.put(sparse.eye_array(length)), tenure.remote(sparse.eye_array).remote(length)):
        first, second = get(handle), get(handle)
        assert [double(first), second.sum(), get(handle).sum()] == [2 * length, length, length]
        assert [get(tenure.remote(double).remote(handle)) for _ in range(3)] == [2 * length] * 3
        assert first.data.ctypes.data % 64 == 0


def test_large_private_values_are_still_read_in_place(local):
    address = (matrix := get(tenure.put(sparse.eye_array(1_000_000)))).data.ctypes.data
    with open("/proc/self/maps") as maps:
        stores = [line.split()[0].split("-") for line in maps if "tenure-store" in line]
    assert permissions(address) == "rw-p"
    assert any(int(start, 16) <= address < int(end, 16) for start, end in stores)
    assert matrix.sum() == 1_000_000
