"""Pickles for the arrays and frames whose own would be copied in, so that they are read in place instead.

NumPy's numbers, Arrow, and pandas columns made of either already hand their buffers to the pickler.
Masked text and one of SciPy's distributions are here too, since their own pickles are wrong.
"""

import sys
from collections.abc import Callable
from typing import Any

Reduced = tuple[Callable[..., object], tuple[object, ...]]


def _reduce_array(array: Any) -> Reduced | None:
    """Dates and durations export no buffer, but the integers that they are made of do."""
    if array.dtype.kind not in "mM" or not array.dtype.isnative:
        return None
    return _view, (array.view("int64"), array.dtype)


def _view(array: Any, dtype: Any) -> Any:
    return array.view(dtype)


def _reduce_masked(array: Any) -> Reduced | None:
    """Once the default fill value `N/A` has been read, NumPy pickles it, and loading cuts it short.

    Its width does not tell, because NumPy writes a new fill value into the array that held the default.
    """
    fill = array._fill_value
    if array.dtype.kind not in "SU" or fill is None or fill.item() not in ("N/A", b"N/A"):
        return None
    (unread := array.view())._fill_value = None
    reduced: Reduced = unread.__reduce__()
    return reduced


def _reduce_polars(value: Any) -> Reduced | None:
    """Polars serialises to one string of bytes. As Arrow arrays, its columns keep their own buffers."""
    polars = sys.modules["polars"]
    is_series = isinstance(value, polars.Series)
    columns = [value] if is_series else value.get_columns()
    if not columns or not all(_survives_arrow(column.dtype, polars) for column in columns):
        return None
    newest = polars.CompatLevel.newest()
    try:  # One chunk, so that the digest does not depend on how many threads made the column.
        arrays = {column.name: column.rechunk().to_arrow(compat_level=newest) for column in columns}
    except ImportError:  # It takes pyarrow.
        return None
    return _polars_from, (arrays, is_series)


def _survives_arrow(dtype: Any, polars: Any) -> bool:
    if isinstance(dtype, polars.List | polars.Array):
        return _survives_arrow(dtype.inner, polars)
    if isinstance(dtype, polars.Struct):
        return all(_survives_arrow(field.dtype, polars) for field in dtype.fields)
    return type(dtype).__name__ in _ARROW_TYPES


_ARROW_TYPES = {
    *("Binary", "Boolean", "Date", "Datetime", "Duration", "Float32", "Float64", "String", "Time"),
    *(f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)),
}


def _polars_from(arrays: dict[str, Any], is_series: bool) -> Any:
    import polars

    columns = {name: polars.Series(name, array) for name, array in arrays.items()}
    return columns.popitem()[1] if is_series else polars.DataFrame(columns)


def _reduce_normal(distribution: Any) -> Any:
    """SciPy's `Normal.__new__` makes a `StandardNormal` if it has no arguments, as when it is unpickled."""
    make, arguments, *state = distribution.__reduce_ex__(5)
    is_affected = make.__name__ == "__newobj__" and len(arguments) == 1
    return (object.__new__, arguments, *state) if is_affected else None


REDUCERS: dict[tuple[str, str], Callable[[Any], Reduced | None]] = {
    ("numpy", "ndarray"): _reduce_array,
    ("numpy.ma", "MaskedArray"): _reduce_masked,
    ("polars.dataframe.frame", "DataFrame"): _reduce_polars,
    ("polars.series.series", "Series"): _reduce_polars,
    ("scipy.stats._new_distributions", "Normal"): _reduce_normal,
}
"""By the module and the name of the exact class, so that none of those libraries need be imported."""
