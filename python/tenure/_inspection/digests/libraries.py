"""The parts of objects that only their own library can read. Each call reads those again."""

import contextlib
import contextvars
import functools
import gc
import itertools
import pickle
import re
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from types import MappingProxyType
from typing import Any

from tenure._inspection.digests.layouts import is_written_in_python, name_of_class
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._inspection.mapped_files import check_readable
from tenure._interpreter.reducers import REGISTERED
from tenure._native import hash_pieces

_LARGEST_MAP_BYTES = 256 << 20
_PIECE_BYTES = 1 << 20
_DAY_COUNTERS_WITH_DATES = "30E/360 (ISDA)", "Actual/Actual (ISMA)"


class Memory:
    """Stands for the memory under an array, which views of it share."""

    def __init__(self, array: Any) -> None:
        numpy, base = sys.modules["numpy"], array
        self.owner = array
        # `as_strided` puts an object with an array's interface between a view and its array.
        while isinstance(base, numpy.ndarray | memoryview) or type(base).__name__ == "DummyArray":
            self.owner = base if isinstance(base, numpy.ndarray) else self.owner
            base = base.obj if isinstance(base, memoryview) else base.base

    @property
    def key(self) -> int:
        """No object has an odd address."""
        return id(self.owner) + 1


def reader_for(kind: type) -> Callable[[Any], list[object]] | None:
    """For the classes whose reducers are missing, or show how the data is laid out and not just the data."""
    if issubclass(kind, threading.local):
        return _parts_of_thread_local
    if any(
        peek(it, "__name__") in ("DataFrame", "Series") and module_of(it).startswith("pandas")
        for it in peek(kind, "__mro__")
    ):
        return _parts_of_frame
    if module_of(kind).startswith("pandas") and peek(kind, "__name__").endswith("Index"):
        return _parts_of_index
    if "QuantLib.QuantLib.Calendar" in map(name_of_class, peek(kind, "__mro__")):
        return _parts_of_calendar
    if module_of(kind).startswith("scipy.") and any(
        peek(it, "__name__") == "UnivariateSpline" for it in peek(kind, "__mro__")
    ):
        return _parts_of_spline
    return _READERS.get(name_of_class(kind))


def state_of_base(obj: Any, base: type) -> list[object]:
    """What its native base shows of it, if a subclass has another reducer. An array is read in any case."""
    kind, names = type(obj), ("__reduce_ex__", "__reduce__", "__getstate__")
    if base is object or is_array(base) or all(getattr(kind, it) is getattr(base, it) for it in names):
        return []
    if (read := reader_for(base)) is not None:
        return read(obj)
    parts: list[Any] = []
    for name in filter(namespace_of(base).__contains__, names):
        with contextlib.suppress(Exception):  # The base cannot be pickled, which is why it has a subclass.
            parts.append(getattr(base, name)(obj, *[4] * (name == "__reduce_ex__")))
    for part in parts:
        parts += part if type(part) is tuple else ()
    return [it for it in parts if type(it) in (bool, bytes, float, int, str)]


def has_registered_reducer(kind: type) -> bool:
    return type(kind).__hash__ is not None and kind in REGISTERED


def reduced(obj: Any) -> list[object]:
    reduce = REGISTERED.get(type(obj))
    recipe = obj.__reduce_ex__(4) if reduce is None else reduce(obj)
    if isinstance(recipe, str):
        return _parts_of_named(obj, recipe)
    return [*recipe[:3], *(None if items is None else list(items) for items in recipe[3:5])]


def _parts_of_named(obj: Any, name: str) -> list[object]:
    """A reducer's name stands for an object only if that is compiled code, or the name leads back to it."""
    if (kind := name_of_class(type(obj))) in ("numpy.ufunc", "numpy._ArrayFunctionDispatcher"):
        if not name.endswith(" (vectorized)"):
            return [name]
        # Only the collector is shown its function.
        return [name, obj.nin, obj.nout, *(it for it in gc.get_referents(obj) if type(it) is not dict)]
    if kind.endswith(("cython_function_or_method", "fused_cython_function")):
        return [name, *_closure_of_compiled(obj)]
    found = sys.modules.get(str(getattr(obj, "__module__", module_of(type(obj)))))
    for home in itertools.chain([found], sys.modules.copy().values()):
        if functools.reduce(lambda it, part: namespace_of(it).get(part), name.split("."), home) is obj:
            return [name]
    if all(map(is_written_in_python, peek(type(obj), "__mro__")[:-1])):  # As a sentinel of `mock` is.
        return [name, object.__getstate__(obj)]
    raise TypeError("its pickle is a name that does not lead to it")


def _closure_of_compiled(owner: object) -> Iterator[object]:
    """Cython keeps it in a structure, of which the collector sees only the fields that are objects."""
    for scope in filter(_is_a_scope, gc.get_referents(owner)):
        fields = [it for it in gc.get_referents(scope) if it is not type(scope)]
        if type(scope).__basicsize__ > object.__basicsize__ + len(fields) * tuple.__itemsize__:
            raise TypeError("its closure has native variables")
        yield from itertools.filterfalse(_is_a_scope, fields)
        yield from _closure_of_compiled(scope)


def _is_a_scope(obj: object) -> bool:
    return bool(peek(type(obj), "__name__").startswith("__pyx_scope_struct"))


def values_of(obj: Any, attributes: list[str]) -> dict[str, object]:
    """An attribute that ends in `()` is called."""
    values: dict[str, object] = {}
    for name in attributes:
        value: Any = obj
        for part in name.removesuffix("()").split("."):
            value = getattr(value, part, None)
        value = value() if value is not None and name.endswith("()") else value
        values[name] = tuple(value.items()) if isinstance(value, MappingProxyType | dict) else value
    if values.get("name()") in _DAY_COUNTERS_WITH_DATES:
        raise TypeError("its name does not show its dates")
    return values


def parts_of_scalar(scalar: Any) -> list[object]:
    """One of NumPy's. A long double has padding."""
    return [scalar.dtype.str, repr(scalar) if scalar.dtype.char in "gG" else scalar.tobytes()]


def memory_under_frame(frame: Any) -> list[Memory]:
    columns = [frame] if frame.ndim == 1 else [column for _, column in frame.items()]
    return [Memory(it.to_numpy()) for it in columns if isinstance(it.dtype, sys.modules["numpy"].dtype)]


def memory_under(obj: object) -> list[Memory]:
    """For an array of a subclass, whose reducer does not show what it shares."""
    if not issubclass(type(obj), getattr(sys.modules.get("numpy"), "ndarray", ())):
        return []
    check_readable(obj)
    return [Memory(obj)]


def size_in_bytes(obj: Any) -> int:
    """Roughly, and 0 unless it is an array or a frame."""
    if is_frame(type(obj)):
        return int(obj.size) * 8
    return int(obj.nbytes) if issubclass(type(obj), getattr(sys.modules.get("numpy"), "ndarray", ())) else 0


def is_read_only(obj: Any) -> bool:
    if not issubclass(type(obj), getattr(sys.modules.get("numpy"), "ndarray", ())):
        return False
    return not (obj.flags.writeable or Memory(obj).owner.flags.writeable or obj.dtype.hasobject)


def is_array(kind: type) -> bool:
    return kind is getattr(sys.modules.get("numpy"), "ndarray", None)


def is_frame(kind: type) -> bool:
    return reader_for(kind) is _parts_of_frame


def is_global_generator(obj: object) -> bool:
    """Every process seeds these for itself."""
    homes = ("random", "_inst"), ("numpy.random.mtrand", "_rand")
    return any(obj is getattr(sys.modules.get(module), name, None) for module, name in homes)


def _cells_of(array: Any) -> list[object]:
    """It leaves out strides and padding, which differ between equal arrays."""
    check_readable(array)
    dtype = array.dtype
    if dtype.names:
        return [array.shape, *(part for name in dtype.names for part in (name, *_cells_of(array[name])))]
    if dtype.hasobject:
        return [dtype.str, array.shape, *array.ravel().tolist()]
    if dtype.char in "gG":
        return [dtype.str, array.shape, *map(repr, array.ravel())]
    return [dtype.str, array.shape, hash_pieces(_pieces_of(array)) if array.nbytes else 0]


def _pieces_of(array: Any) -> Iterator[Any]:
    """Its bytes in the order of C. A copy of all of a sliding window could take far more than its memory."""
    if array.flags.c_contiguous or array.nbytes <= _PIECE_BYTES or array.size == 1:
        yield array.ravel().view("u1")
    elif len(array) == 1:
        yield from _pieces_of(array[0])
    else:
        rows = max(1, _PIECE_BYTES * len(array) // array.nbytes)
        for start in range(0, len(array), rows):
            yield from _pieces_of(array[start : start + rows])


def parts_of_array(array: Any) -> list[object]:
    return [Memory(array), *_cells_of(array)]


def _parts_of_masked_array(array: Any) -> list[object]:
    mask = sys.modules["numpy.ma"].getmaskarray(array)
    return [*parts_of_array(array.data), *_cells_of(mask), repr(array.fill_value), array.hardmask]


def _parts_of_mapped_array(array: Any) -> list[object]:
    """A very large one counts by its file, whose bytes all processes that map it see."""
    if array.filename is None or array.mode == "c" or array.nbytes <= _LARGEST_MAP_BYTES:
        return parts_of_array(array.view(sys.modules["numpy"].ndarray))
    start = array.offset + array.ctypes.data - Memory(array).owner.ctypes.data
    return [str(array.filename), start, array.dtype, array.shape, array.strides]


def _parts_of_column(column: Any) -> list[object]:
    dtype = column.dtype
    if isinstance(dtype, sys.modules["numpy"].dtype):
        return _cells_of(column.to_numpy())
    if dtype.name == "category":
        return [dtype.ordered, *_parts_of_index(dtype.categories), *_cells_of(column.array.codes)]
    if hasattr(column.array, "asi8"):
        return [str(dtype), *_cells_of(column.array.asi8)]
    return [str(dtype), getattr(dtype, "storage", None), *_cells_of(column.to_numpy(dtype=object))]


def _parts_of_index(index: Any) -> list[object]:
    parts: list[object] = [type(index).__name__, index.nlevels, *index.names, getattr(index, "freqstr", None)]
    for level in range(index.nlevels):
        parts += _parts_of_column(index.get_level_values(level))
    return parts


def _parts_of_frame(frame: Any) -> list[object]:
    """By column, since a pickle and many methods regroup a frame's blocks."""
    parts = [frame.attrs, frame.flags.allows_duplicate_labels, *_parts_of_index(frame.index)]
    if frame.ndim == 1:
        return [*parts, frame.name, *_parts_of_column(frame)]
    parts += _parts_of_index(frame.columns)
    for _, column in frame.items():
        parts += _parts_of_column(column)
    for name, (index, label, attrs) in edited_columns(frame).items():
        parts += [name, *_parts_of_index(index), label, attrs]
    return parts


def edited_columns(frame: Any) -> dict[object, tuple[Any, object, dict[Any, Any]]]:
    """Before pandas 3, `frame[name]` is one cached series, whose index, name and `attrs` can be changed."""
    found = {}
    for name, column in dict(namespace_of(frame).get("_item_cache", {})).items():
        if column.ndim == 1:
            has_index = column.index is frame.index or column.index.identical(frame.index)
            has_name = column.name is name or _is_equal(column.name, name)
            has_attrs = all(
                key in frame.attrs and _is_equal(it, frame.attrs[key]) for key, it in column.attrs.items()
            )
            if not (has_index and has_name and has_attrs):
                found[name] = column.index, column.name, column.attrs
    return found


def edit_columns(frame: Any, edits: Mapping[object, tuple[Any, object, dict[Any, Any]]]) -> None:
    for name, own in edits.items():
        column = frame[name]
        column.index, column.name, column.attrs = own


def copy_of_frame(frame: Any, *, deep: bool) -> Any:
    """pandas would forget the original's `edited_columns`, and would not give them to the copy."""
    cached, edits = dict(namespace_of(frame).get("_item_cache", {})), edited_columns(frame)
    edit_columns(copy := frame.copy(deep=deep), edits)
    if cached:
        frame._item_cache.update(cached)
    return copy


def _is_equal(one: object, other: object) -> bool:
    """pandas copies `attrs` deeply. What cannot be compared counts as such a copy."""
    with contextlib.suppress(Exception):
        return one is other or bool(one == other) or one != one
    return True


def are_columns_views() -> bool:
    """Whether pandas lets a write to a frame reach the frames and arrays with which it shares memory."""
    if not (0,) < version_of_pandas() < (3,):
        return False
    return getattr(sys.modules["pandas"].options.mode, "copy_on_write", False) is not True


def version_of_pandas() -> tuple[int, ...]:
    """It is empty until pandas has been imported."""
    return _numbers_in(str(namespace_of(sys.modules.get("pandas")).get("__version__", "")))


@functools.cache
def _numbers_in(version: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", version)[:2]))


def _settings_of_context(context: Any) -> list[object]:
    """It leaves out a decimal context's flags, which any inexact division sets."""
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
    return [*(getattr(context, it) for it in names), *context.traps.values()]


def _parts_of_context_variable(variable: contextvars.ContextVar[object]) -> list[object]:
    try:
        return [variable.name, variable.get()]
    except LookupError:
        return [variable.name]


def _parts_of_thread_local(local: threading.local) -> list[object]:
    return list(itertools.chain.from_iterable(local.__dict__.copy().items()))


def _parts_of_calendar(calendar: Any) -> list[object]:
    """One of QuantLib's. A market's added holidays belong to the process, and are compared apart."""
    library, name = sys.modules["QuantLib.QuantLib"], calendar.name()
    if isinstance(calendar, library.BespokeCalendar) or not _names_only_markets(name):
        raise TypeError("its name does not show its holidays")
    if name in edited_calendars and name.startswith("Join"):
        raise TypeError("this version of QuantLib cannot list the holidays that it has been given")
    if not name.startswith("Join") or not hasattr(calendar, "addedHolidays"):
        return [name]
    changes = calendar.addedHolidays(), calendar.removedHolidays()
    return [name, *(tuple(date.serialNumber() for date in dates) for dates in changes)]


edited_calendars = set[str]()
"""The names of those whose holidays have been changed, if QuantLib is too old to list such changes."""


@functools.cache
def _names_only_markets(name: str) -> bool:
    """A joint calendar's name lists those of its parts."""
    markets = sorted((calendar.name() for _, calendar in calendars_of_markets()), key=len, reverse=True)
    pieces = "|".join([*map(re.escape, markets), "JoinHolidays", "JoinBusinessDays", "[(), ]"])
    return bool(re.fullmatch(f"({pieces})+", name))


@functools.cache
def calendars_of_markets() -> list[tuple[str, Any]]:
    """QuantLib's, each with a label. All calendars of one market share their holidays."""
    found = []
    for kind in sys.modules["QuantLib.QuantLib"].Calendar.__subclasses__():
        if kind.__module__.startswith("QuantLib") and kind.__name__ not in (
            "BespokeCalendar",
            "JointCalendar",
        ):
            markets = {name: [it] for name, it in vars(kind).items() if type(it) is int and name[0] != "_"}
            for market, arguments in (markets or {"": []}).items():
                with contextlib.suppress(RuntimeError, TypeError):
                    found.append((f"{kind.__name__}({market})", kind(*arguments)))
    return found


def contents_of_spline(spline: Any) -> tuple[Any, ...]:
    """FITPACK's arrays are longer than what it writes into them, and the last two are scratch space."""
    x, y, weights, start, end, degree, smoothing, *_ = spline._data
    fit = spline.get_knots(), spline.get_coeffs(), spline.get_residual()
    others = {name: value for name, value in vars(spline).items() if name not in ("_data", "_eval_args")}
    return x, y, weights, start, end, degree, smoothing, fit, others


def _parts_of_spline(spline: Any) -> list[object]:
    *data, fit, others = contents_of_spline(spline)
    parts = *data, *fit, *itertools.chain(*others.items())
    return [each for it in parts for each in (_cells_of(it) if is_array(type(it)) else [it])]


def _parts_of_bit_generator(bits: Any) -> list[object]:
    """It leaves out a spare number that is not in use, since a worker marks that (`streams`)."""
    state = bits.state
    return [pickle.dumps(state | {"uinteger": state["has_uint32"] and state["uinteger"]}), bits._seed_seq]


_BIT_GENERATORS = "_pcg64.PCG64", "_pcg64.PCG64DXSM", "_philox.Philox", "_sfc64.SFC64"
_READERS: dict[str, Callable[[Any], list[object]]] = {
    "_contextvars.ContextVar": _parts_of_context_variable,
    "_ctypes.CThunkObject": gc.get_referents,
    "_hashlib.HASH": lambda it: [it.name, it.digest()],
    "builtins.bytearray": lambda it: [bytes(it)],
    "builtins.memoryview": lambda it: [it.format, it.shape, it.tobytes()],
    "decimal.Context": _settings_of_context,
    "itertools.count": lambda it: [repr(it)],
    "numpy.ma.MaskedArray": _parts_of_masked_array,
    "numpy.ma.core.MaskedArray": _parts_of_masked_array,
    "numpy.memmap": _parts_of_mapped_array,
    "numpy.ndarray": parts_of_array,
    **{f"numpy.random.{it}": _parts_of_bit_generator for it in _BIT_GENERATORS},
    # It never uses its seed sequence, which a worker replaces (`streams`).
    "numpy.random.mtrand.RandomState": lambda it: [pickle.dumps(it.get_state(legacy=False))],
}
