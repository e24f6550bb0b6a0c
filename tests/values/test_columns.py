"""pandas, Arrow and Polars values are read where they lie, in shared memory."""

import datetime
import decimal
import pickle
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from polars.testing import assert_frame_equal, assert_series_equal

import tenure
from support.clusters import ON_MODEL
from support.tasks import echo, finish, get
from tenure._values import pickling

ROWS = 100_000


def pandas_frame() -> pd.DataFrame:
    numbers = np.arange(ROWS)
    return pd.DataFrame(
        {
            "float": numbers / 7,
            "other float": numbers / 9,
            "int": numbers,
            "time": numbers.astype("datetime64[s]"),
            "span": numbers.astype("timedelta64[ms]"),
            "text": pd.array([f"trade number {number}" for number in numbers], "string[pyarrow]"),
        }
    )


def arrow_table() -> pa.Table:
    return pa.Table.from_pandas(pandas_frame())


def polars_frame() -> pl.DataFrame:
    return pl.from_arrow(arrow_table())


def addresses(value) -> list[int]:
    """Where the data of each column is."""
    if isinstance(value, pl.DataFrame):
        value = value.to_arrow(compat_level=pl.CompatLevel.newest())
    if isinstance(value, pa.Table):
        return [column.chunk(0).buffers()[-1].address for column in value.columns]
    plain = [value[name].values.ctypes.data for name in value.columns.drop("text")]
    return [*plain, pa.chunked_array(value["text"].array.__arrow_array__()).chunk(0).buffers()[-1].address]


def columns_in_the_store(value) -> list[bool]:
    lines = [line for line in Path("/proc/self/maps").read_text().splitlines() if "tenure-store" in line]
    stores = [range(*(int(end, 16) for end in line.split()[0].split("-"))) for line in lines]
    return [any(address in store for store in stores) for address in addresses(value)]


@pytest.mark.parametrize("make", [pandas_frame, arrow_table, polars_frame])
def test_columns_are_read_in_place_by_tasks_and_drivers(cluster, pair, make):
    made = tenure.remote(make).options(**pair[0].pin).remote()
    assert get(tenure.remote(columns_in_the_store).options(**pair[1].pin).remote(made)) == [True] * 6
    assert columns_in_the_store(get(made)) == [True] * 6
    assert get(made).equals(make())
    cluster.wait_until_finished(2)


def test_a_polars_frame_is_rebuilt_with_no_false_alarm(cluster):
    first = cluster.start_model()
    made = tenure.remote(**ON_MODEL)(lambda: polars_frame().filter(pl.col("int") % 3 == 0)).remote()
    finish(made)
    cluster.replace_model(first)
    assert len(get(made)) == 33_334


def test_every_kind_of_polars_column_arrives_as_it_was(local):
    columns = [
        pl.Series("", [1, None], pl.Int8),
        pl.Series("wide", [1, None], pl.Int128),
        pl.Series("flag", [True, None]),
        pl.Series("bytes", [b"a" * 40, None]),
        pl.Series("nested", [[{"a": 1, "b": "x"}], None]),
        pl.Series("fixed", [[1, 2], [3, 4]], pl.Array(pl.UInt16, 2)),
        pl.Series("day", [datetime.date(2020, 1, 1), None]),
        pl.Series("time", [datetime.time(9, 30), None]),
        pl.Series("zoned", [0, 1], pl.Datetime("ms", "Europe/London")),
        pl.Series("money", [decimal.Decimal("1.50"), None]),
        pl.Series("enum", ["buy", None], pl.Enum(["sell", "buy"])),
        pl.Series("category", ["a", "b"], pl.Categorical),
        pl.Series("nothing", [None, None]),
    ]
    for column in columns:
        for value in (column, column[1:], column[:0], pl.concat([column, column], rechunk=False)):
            assert_series_equal(get(echo.remote(value)), value)
            assert_frame_equal(get(echo.remote(value.to_frame())), value.to_frame())
    assert get(echo.remote(pl.DataFrame())).shape == (0, 0)


def test_every_layout_of_dates_arrives_as_it_was(local):
    days = np.arange(12).astype("datetime64[D]").reshape(3, 4)
    for value in (
        days,
        days.T,
        days[:, ::2],
        days[:0],
        np.array(days[0, 0]),
        days.astype(">M8[D]"),
        days - days,
    ):
        arrived = get(echo.remote(value))
        assert arrived.dtype.name == value.dtype.name and np.array_equal(arrived, value)


def test_a_slice_of_arrow_data_is_sent_without_its_parent():
    numbers = list(range(100_000))
    table = pa.table(
        {
            "numbers": [None, *numbers[1:]],
            "text": [*map(str, numbers)],
            "lists": [[it] for it in numbers],
            "structs": [{"a": it} for it in numbers],
            "categories": pa.array(["a", "b"] * 50_000).dictionary_encode(),
        }
    )
    frame = table.select(["numbers", "text"]).to_pandas(types_mapper=pd.ArrowDtype)
    for part in table[:10], table[50_001:50_011], table.to_batches()[0][3:9], table["text"][7:9], frame[5:9]:
        data, buffers, _ = pickling.dump_value(part)
        assert len(data) + sum(map(len, buffers)) < 5_000
        assert pickle.loads(data, buffers=buffers).equals(part)
