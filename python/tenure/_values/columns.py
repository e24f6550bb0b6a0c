"""Pickles for the arrays and frames whose own would be copied in, so that they are read in place instead.

NumPy's numbers, Arrow, and pandas columns made of either already hand their buffers to the pickler.
Masked text and one of SciPy's distributions are here too, since their own pickles are wrong.
"""

import contextlib
import copyreg
import sys
from collections.abc import Callable
from typing import Any

from tenure._values import polars_columns

Reduced = tuple[Callable[..., object], tuple[object, ...]]

_ARROW_PADDING_BYTES = 256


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


def _reduce_normal(distribution: Any) -> Any:
    """SciPy's `Normal.__new__` makes a `StandardNormal` if it has no arguments, as when it is unpickled."""
    make, arguments, *state = distribution.__reduce_ex__(5)
    is_affected = make.__name__ == "__newobj__" and len(arguments) == 1
    return (object.__new__, arguments, *state) if is_affected else None


def reduce_arrow_array(array: Any) -> Any:
    """Arrow pickles a slice with the whole of its parent's buffers."""
    with contextlib.suppress(sys.modules["pyarrow"].ArrowException):  # Some types cannot be measured.
        if array.get_total_buffer_size() > array.nbytes * 9 // 8 + _ARROW_PADDING_BYTES:
            return sys.modules["pyarrow"].concat_arrays([array]).__reduce__()
    return None


def _reduce_arrow_column(column: Any) -> Any:
    """pandas would copy even a column that is in one piece, in case it is a slice."""
    chunks: Any = getattr(vars(column).get("_pa_array"), "chunks", ())
    if len(chunks) != 1:
        return None
    return vars(copyreg)["__newobj__"], (type(column),), vars(column) | {"_pa_array": chunks[0]}


def reduce_manager(manager: Any, seen: set[int]) -> Any:
    """Two columns may share an array until either is written to, and loaded ones would not know that.

    `seen` has the ids of pandas' records of such sharing, for the columns that are in the pickle already.
    """
    shared = []
    for at, block in enumerate(manager.blocks):
        if (record := id(getattr(block, "refs", block))) in seen:
            shared.append(at)
        seen.add(record)
    if not shared:
        return NotImplemented
    copy = manager.copy(deep=False)  # It has new views of NumPy's arrays, and each view is pickled whole.
    for block in (copy.blocks[at] for at in shared):
        if type(block.values).__module__ != "numpy":
            block.values = block.values.copy()
    return copy.__reduce_ex__(5)


MANAGERS = {"BlockManager", "SingleBlockManager"}

REDUCERS: dict[tuple[str, str], Callable[[Any], Reduced | None]] = {
    ("numpy", "ndarray"): _reduce_array,
    ("numpy.ma", "MaskedArray"): _reduce_masked,
    ("pandas.arrays", "ArrowExtensionArray"): _reduce_arrow_column,
    ("pandas.arrays", "ArrowStringArray"): _reduce_arrow_column,
    ("polars.dataframe.frame", "DataFrame"): polars_columns.reduce_frame,
    ("polars.series.series", "Series"): polars_columns.reduce_series,
    ("scipy.stats._new_distributions", "Normal"): _reduce_normal,
}
"""By the module and the name of the exact class, so that none of those libraries need be imported."""
