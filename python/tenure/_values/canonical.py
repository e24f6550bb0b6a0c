"""Canonical forms for the types whose pickles show more than their values: padding, what lies under a null,
chunks, slices, strides, caches, addresses and scratch space. A type that `trust.py` doubts needs one too,
because a result that has lost both its copies is still rebuilt.

Two objects of one type have equal forms exactly if they hold equal data. A form is only hashed, so it may
replace bulky data by its hash. No library is imported here before a value of its own has been met.
"""

import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from tenure._inspection.digests.libraries import contents_of_spline
from tenure._native import hash_pieces

Form = Callable[[Any], object]

_PICKLING_METHODS = ("__reduce_ex__", "__reduce__", "__getstate__")

_PLAIN_NUMBERS = "?bBhHiIlLqQefdFD"
"""NumPy's codes for the numbers that have no padding."""

_PIECE_BYTES = 1 << 20
"""A strided array is copied in pieces that stay in the cache."""

_PIECE_ROWS = 1 << 14
"""Polars strings are joined in pieces, so that a column is never copied whole."""

_X87_MANTISSA_BITS, _X87_BYTES = 63, 10
"""An x86 `long double` uses 10 of its 16 bytes."""


def form_for(cls: type) -> Form | None:
    """A subclass has its base's form in `_FORMS`, unless it pickles itself and so may have more to it."""
    if (of_data := PUBLIC_FORMS.get(name_of(cls))) is not None:
        return lambda array: (of_data(array), _public_attributes(array))
    for base in cls.__mro__:
        if (form := _FORMS.get(name_of(base))) is not None:
            return form
        if any(method in vars(base) for method in _PICKLING_METHODS):
            break
    return None


def full_name(cls: type) -> str:
    return f"{cls.__module__}.{cls.__qualname__}"


def name_of(cls: type) -> str:
    """The package and the class, without the modules between them, which libraries often rename."""
    return f"{str(getattr(cls, '__module__', '')).partition('.')[0]}.{cls.__name__}"


# NumPy


def is_dense(array: Any) -> bool:
    """Whether its memory holds its elements in C order and nothing else."""
    return bool(array.flags.c_contiguous) and not has_padding(array.dtype)


def has_padding(dtype: Any) -> bool:
    """Whether an element may have bytes that are no part of it."""
    if dtype.char in "gG":
        return bool(sys.modules["numpy"].finfo(dtype).nmant == _X87_MANTISSA_BITS)
    return dtype.names is not None


def c_order_pieces(array: Any) -> Iterator[Any]:
    """Contiguous arrays that together hold its elements in C order."""
    if array.flags.c_contiguous:
        yield array
    elif (rows := _PIECE_BYTES // (array.nbytes // len(array))) == 0 and array.ndim > 1:
        for row in array:
            yield from c_order_pieces(row)
    else:
        for start in range(0, len(array), rows := max(rows, 1)):
            yield array[start : start + rows].copy(order="C")


def _numpy_array(array: Any) -> object:
    """Also of a subclass, or a scalar."""
    numpy = sys.modules["numpy"]
    array = numpy.asarray(array)
    if not has_padding(array.dtype):
        return array
    if array.dtype.names is not None:
        # A field's description is its type, its offset, and then its title if it has one.
        fields = [(name, array.dtype.fields[name][2:], array[name]) for name in array.dtype.names]
        return array.shape, array.dtype.metadata, fields
    parts = numpy.ascontiguousarray(array, array.dtype.newbyteorder("=")).reshape(-1).view("uint8")
    return array.shape, array.dtype, parts.reshape(-1, numpy.longdouble().itemsize)[:, :_X87_BYTES]


def _masked_array(array: Any) -> object:
    """The default `fill_value` takes the array's type once it has been read, and any other has it already.

    Text is left alone, because that could cut it short.
    """
    fill = sys.modules["numpy"].asarray(array.fill_value)
    fill = fill[()] if array.dtype.kind in "SU" else fill.astype(array.dtype)
    return array.filled(), sys.modules["numpy.ma"].getmaskarray(array), fill


# pandas


def _pandas_blocks(manager: Any) -> object:
    """Which columns share a block depends on how the frame was put together."""
    numpy = sys.modules["numpy"]
    numeric: dict[str, list[Any]] = {}
    others: dict[int, object] = {}
    for block in manager.blocks:
        dtype = block.dtype
        if isinstance(dtype, numpy.dtype) and dtype.char in _PLAIN_NUMBERS and dtype.metadata is None:
            numeric.setdefault(dtype.str, []).append(block)
        else:
            others |= {int(column): manager.iget_values(column) for column in block.mgr_locs}
    numbers = [(dtype, _pandas_numbers(manager, numeric[dtype])) for dtype in sorted(numeric)]
    return manager.axes, numbers, [(column, others[column]) for column in sorted(others)]


def _pandas_numbers(manager: Any, blocks: list[Any]) -> object:
    """The columns of one type. A wide frame usually has them in one block, which is quicker to hash whole."""
    columns = sorted(column for block in blocks for column in block.mgr_locs.as_array.tolist())
    is_one_block = blocks[0].mgr_locs.as_array.tolist() == columns
    arrays = [blocks[0].values] if is_one_block else map(manager.iget_values, columns)
    return columns, hash_pieces(piece for array in arrays for piece in c_order_pieces(array))


def _public_attributes(array: Any) -> object:
    """Those that a program has set on it. pandas pickles them along with its own, which are private."""
    return {name: value for name, value in vars(array).items() if not name.startswith("_")}


def _pandas_nullable_array(array: Any) -> object:
    return array.dtype, array.isna(), array.to_numpy(array.dtype.numpy_dtype, na_value=0)


def _pandas_times(array: Any) -> object:
    """In newer versions of pandas, only an index has a frequency, and only NumPy's dtype has metadata."""
    return array.dtype, getattr(array, "freq", None), array._ndarray


def _pandas_objects(array: Any) -> object:
    return array.dtype, sys.modules["numpy"].asarray(array)


def _pandas_arrow(array: Any) -> object:
    return array.dtype, array.__arrow_array__()


def _pandas_sparse(array: Any) -> object:
    return array.dtype, len(array), array.kind, array.sp_index.indices, array.sp_values


def _pandas_dtype(dtype: Any) -> object:
    """Columns share one instance, which caches whatever any code in the process has asked of it."""
    return {name: value for name, value in vars(dtype).items() if name != "_cache"}


# Arrow


def _arrow_array(array: Any) -> object:
    return array.type, _arrow_column(array.type, getattr(array, "chunks", [array]))


def _arrow_column(kind: Any, chunks: list[Any]) -> object:
    """Which elements are null, and the others."""
    import pyarrow as pa
    import pyarrow.compute as pc

    types = pa.types
    with_categories = [chunk for chunk in chunks if types.is_dictionary(kind) and len(chunk.dictionary)]
    chunks = [chunk for chunk in chunks if len(chunk)] or with_categories
    if not chunks or types.is_null(kind):
        return sum(map(len, chunks))
    if isinstance(kind, pa.BaseExtensionType):
        return _arrow_column(kind.storage_type, [chunk.storage for chunk in chunks])
    if types.is_dictionary(kind):  # As in Arrow's own comparison, both parts count.
        if not any(chunk.dictionary.null_count for chunk in chunks):  # Arrow cannot merge those.
            chunks = [pa.concat_arrays(chunks)]
        return [(chunk.dictionary, chunk.indices) for chunk in chunks]
    if types.is_run_end_encoded(kind):
        return _arrow_column(kind.value_type, [pc.run_end_decode(chunk) for chunk in chunks])
    if types.is_union(kind) and "[ns" in str(kind):  # Python's times have only microseconds.
        values = ((element.type_code, element.value) for chunk in chunks for element in chunk)
        return [
            (code, None if it is None else _arrow_column(it.type, [pa.repeat(it, 1)])) for code, it in values
        ]
    if types.is_union(kind):
        return [(element.type_code, element.as_py()) for chunk in chunks for element in chunk]
    nulls = None
    if any(chunk.null_count for chunk in chunks):
        nulls = _hash_fixed_width(chunk.is_null() for chunk in chunks)
    return sum(map(len, chunks)), nulls, _arrow_elements(kind, chunks)


def _arrow_elements(kind: Any, chunks: list[Any]) -> object:
    import pyarrow as pa
    import pyarrow.compute as pc

    if pa.types.is_struct(kind):
        fields = zip(*(chunk.flatten() for chunk in chunks), strict=True)
        return [_arrow_column(field[0].type, list(field)) for field in fields]
    if pa.types.is_nested(kind):
        if pa.types.is_map(kind):
            chunks = [chunk.view(pa.list_(kind.field(0))) for chunk in chunks]
        lengths = _hash_fixed_width(pc.list_value_length(chunk).drop_null() for chunk in chunks)
        return lengths, _arrow_column(kind.field(0).type, [chunk.flatten() for chunk in chunks])
    if "string" in str(kind) or str(kind) in ("binary", "large_binary", "binary_view"):
        chunks = [chunk.cast(pa.large_binary()).drop_null() for chunk in chunks]
        return _hash_fixed_width(map(pc.binary_length, chunks)), hash_pieces(map(_binary_data, chunks))
    return _hash_fixed_width(chunk.drop_null() if chunk.null_count else chunk for chunk in chunks)


def _hash_fixed_width(chunks: Iterable[Any]) -> int:
    def data(chunk: Any) -> Any:
        if chunk.type.bit_width == 1:
            chunk = chunk.cast("uint8")
        width = chunk.type.bit_width // 8
        return chunk.buffers()[1].slice(chunk.offset * width, len(chunk) * width)

    return hash_pieces(data(chunk) for chunk in chunks if len(chunk))


def _binary_data(chunk: Any) -> Any:
    _, offsets, data = chunk.buffers()
    if not len(chunk) or data is None:
        return b""
    offsets = memoryview(offsets.slice(8 * chunk.offset, 8 * (len(chunk) + 1))).cast("B").cast("q")
    return data.slice(offsets[0], offsets[-1] - offsets[0])


# Polars, which may be installed without pyarrow


def _polars_frame(frame: Any) -> object:
    return frame.shape, frame.get_columns()


def _polars_series(series: Any) -> object:
    return series.name, repr(series.dtype), _polars_column(series)


def _polars_column(series: Any) -> object:
    """Which elements are null, and the others."""
    # Many methods select the column by its name, which may look like a pattern.
    series, length, nulls = series.alias("column"), len(series), None
    if series.null_count():
        nulls, series = hash_pieces([series.is_null().to_numpy()]), series.drop_nulls()
    return length, nulls, _polars_elements(series) if len(series) else None


def _polars_elements(series: Any) -> object:
    polars, kind = sys.modules["polars"], series.dtype
    if kind == polars.Struct:
        return [_polars_column(field) for field in series.struct.unnest()]
    if kind == polars.Array:
        return _polars_elements(series.arr.to_list())
    if kind == polars.List:
        lengths = series.list.len()
        return _polars_column(lengths), _polars_column(series.filter(lengths > 0).explode())
    if kind == polars.Binary:
        return _polars_elements(series.bin.encode("hex"))
    if kind == polars.String:
        pieces = (series.slice(start, _PIECE_ROWS) for start in range(0, len(series), _PIECE_ROWS))
        text = hash_pieces(piece.str.join("").cast(bytes).item() for piece in pieces)
        return _polars_column(series.str.len_bytes()), text
    # The codes of categories are handed out by each process, and NumPy has no integers of 128 bits.
    if kind in (polars.Categorical, polars.Decimal) or str(kind).endswith("Int128"):
        return _polars_elements(series.cast(polars.String))
    if (physical := series.to_physical()).dtype != kind:
        return _polars_elements(physical)
    return hash_pieces([series.to_numpy()])


# SciPy


def _kd_tree(tree: Any) -> object:
    """Its nodes hold addresses. They follow from the data and the order into which the tree sorted it."""
    return tree.data, tree.indices, tree.leafsize, tree.boxsize, tree.size


# scikit-learn


def _text_vectorizer(vectorizer: Any) -> object:
    """It notes the address of its stop words, to know whether it has checked them."""
    return {name: value for name, value in vectorizer.__getstate__().items() if name != "_stop_words_id"}


# The standard library


def _set(members: Any) -> object:
    """A subclass of `set` pickles its members as a list."""
    return frozenset(members), members.__getstate__()


PUBLIC_FORMS: dict[str, Form] = {
    "pandas.ArrowExtensionArray": _pandas_arrow,
    "pandas.ArrowStringArray": _pandas_arrow,
    "pandas.BooleanArray": _pandas_nullable_array,
    "pandas.Categorical": lambda array: (array.dtype, array.codes),
    "pandas.DatetimeArray": _pandas_times,
    "pandas.FloatingArray": _pandas_nullable_array,
    "pandas.IntegerArray": _pandas_nullable_array,
    "pandas.IntervalArray": lambda array: (array.dtype, array.left.array, array.right.array),
    "pandas.NumpyExtensionArray": _pandas_objects,
    "pandas.PeriodArray": _pandas_times,
    "pandas.SparseArray": _pandas_sparse,
    "pandas.StringArray": _pandas_objects,
    "pandas.TimedeltaArray": _pandas_times,
}
"""For the exact types whose pickles have their caches. A subclass may have private attributes that count."""

_FORMS: dict[str, Form] = {
    "builtins.frozenset": _set,
    "builtins.set": _set,
    "_weakrefset.WeakSet": frozenset,
    "pathlib.PurePath": str,  # From Python 3.13 on, its pickle shows how it was joined.
    "numpy.MaskedArray": _masked_array,
    "numpy.clongdouble": _numpy_array,
    "numpy.longdouble": _numpy_array,
    "numpy.ndarray": _numpy_array,
    "numpy.void": _numpy_array,
    "pandas.BlockManager": _pandas_blocks,
    "pandas.ExtensionDtype": _pandas_dtype,
    "polars.DataFrame": _polars_frame,
    "polars.Series": _polars_series,
    "pyarrow.Array": _arrow_array,
    "pyarrow.ChunkedArray": _arrow_array,
    "scipy.UnivariateSpline": contents_of_spline,
    "scipy.cKDTree": _kd_tree,
    "sklearn._VectorizerMixin": _text_vectorizer,
}
"""By `name_of`."""
