"""Polars columns, in a form that can be read in place. Those that it would change are left to Polars.

The form is Arrow's stream format, which Polars can also read without pyarrow, by copying it.
"""

import io
import pickle
import re
import sys
from typing import Any

_TEXT_TYPES = {"Binary", "String"}
_FLAT_TYPES = {
    *("Boolean", "Date", "Datetime", "Duration", "Float32", "Float64", "Time", *_TEXT_TYPES),
    *(f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)),
}
_NESTS_EXACTLY_FROM = (1, 44)
"""The oldest version whose lists and structs have passed the fuzzer. From Arrow's, 1.31 reads garbage."""
_VIEW_BYTES = 16
"""What each string takes besides its text."""


def reduce_frame(frame: Any) -> Any:
    """A frame with no columns may still have a height."""
    columns = {column.name: column for column in frame.get_columns()}
    return (type(frame), (columns,)) if columns else None


def reduce_series(series: Any) -> Any:
    if not hasattr(sys.modules["polars"], "CompatLevel") or not _leaves_of(series.dtype) <= _FLAT_TYPES:
        return None
    try:
        import pyarrow
    except ImportError:
        return None
    array = _to_arrow(series)
    if not _survives_arrow(array):
        return None
    batch, sink = pyarrow.record_batch([array], ["column"]), pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, batch.schema) as writer:  # It writes only a slice's own rows.
        writer.write_batch(batch)
    flags = series.flags
    stream = pickle.PickleBuffer(sink.getvalue())
    return load_series, (series.name, stream, flags["SORTED_ASC"], flags["SORTED_DESC"])


def load_series(name: str, stream: Any, is_ascending: bool, is_descending: bool) -> Any:
    import polars

    try:
        import pyarrow
    except ImportError:
        series = polars.read_ipc_stream(io.BytesIO(stream)).to_series()
    else:
        batch = pyarrow.ipc.open_stream(pyarrow.py_buffer(stream)).read_next_batch()
        series = polars.Series("column", batch.column(0))
    if is_ascending or is_descending:  # Polars breaks ties otherwise if it knows that.
        series = series.set_sorted(descending=is_descending)
    return series.alias(name)


def _leaves_of(dtype: Any) -> set[str]:
    """The names of the types that it is made of, as far as Arrow can be trusted with its nesting."""
    polars = sys.modules["polars"]
    if tuple(map(int, re.findall(r"\d+", polars.__version__))) < _NESTS_EXACTLY_FROM:
        return {type(dtype).__name__}
    if isinstance(dtype, polars.List | polars.Array):
        return _leaves_of(dtype.inner)
    # Arrow's interface for C ends a name at a NUL.
    if isinstance(dtype, polars.Struct) and dtype.fields and all("\0" not in it.name for it in dtype.fields):
        return set[str]().union(*(_leaves_of(field.dtype) for field in dtype.fields))
    return {type(dtype).__name__}


def _to_arrow(series: Any) -> Any:
    """Strings share their text with the column that they were taken from. Arrow's older layout copies it."""
    levels = sys.modules["polars"].CompatLevel
    # One chunk, so that a reader's sums do not depend on how many threads made the column.
    series = series.alias("column").rechunk()
    if type(series.dtype).__name__ in _TEXT_TYPES:
        array = series.to_arrow(compat_level=levels.newest())
        if array.get_total_buffer_size() <= 2 * (series.estimated_size() + _VIEW_BYTES * len(series)):
            return array
    return series.to_arrow(compat_level=levels.oldest())


def _survives_arrow(array: Any) -> bool:
    """Arrow keeps the elements of a list that was set to null, and Polars would take them for real ones.

    An empty array may start past the end of its buffer, and pyarrow then writes a damaged stream.
    """
    types = sys.modules["pyarrow"].types
    if not types.is_nested(array.type):
        return len(array) > 0
    parts = array.flatten() if types.is_struct(array.type) else [array.flatten()]
    return not array.null_count and all(map(_survives_arrow, parts))
