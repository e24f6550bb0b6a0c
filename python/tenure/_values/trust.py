"""Whether a result is known to come out the same in a rebuild. If not, it gets a second copy.

Many objects fill a cache when they are read, and pickle it. A result may have such an object from a module,
where another task has read it, and its rebuild would then be refused. So an object is trusted only if its
exact type is listed here, or if it has nowhere to put a cache.

Native code may have state that changes the last bits of a plain number. QuantLib starts each bootstrap from
its last solution, and Numba divides a sum by the cores. So a native library too is trusted only if listed.
"""

import enum
import inspect
import pickle
import sys
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from types import BuiltinFunctionType, FrameType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._interpreter.reducers import REGISTERED
from tenure._native import add_audit_hook, keep_by_default, note_native_library
from tenure._values import canonical, classes

Parts = Callable[[Any], object]
"""Gives the objects inside one that enter its digest."""

_WITHOUT_PARTS = {
    *("builtins.complex", "builtins.range", "builtins.ellipsis", "array.array", "re.Pattern"),
    *("datetime.date", "datetime.timedelta", "datetime.timezone", "zoneinfo.ZoneInfo"),
    *("decimal.Decimal", "fractions.Fraction", "uuid.UUID", "pathlib.PosixPath", "pathlib.PurePosixPath"),
    *("numpy.MaskedConstant", "polars.DataFrame", "polars.Series", "tenure.ObjectRef"),
    *("pandas.NAType", "pandas.NaTType", "tenure.Timing"),
}

_WITH_PARTS = {
    *("builtins.slice", "types.SimpleNamespace", "datetime.datetime", "datetime.time"),
    *("collections.Counter", "collections.OrderedDict", "collections.deque", "dask.ShuffleGroupResult"),
    *("pandas.DataFrame", "pandas.Series", "pandas.Interval", "pandas.Period"),
    *("pandas.Timedelta", "pandas.Timestamp"),
    *(f"pandas.{it}Index" for it in ("", "Categorical", "Datetime", "Interval", "Multi", "Period", "Range")),
    *("pandas.TimedeltaIndex", "dateutil.relativedelta", "polars.Schema"),
    *("pyarrow.Field", "pyarrow.RecordBatch", "pyarrow.Schema", "pyarrow.Table"),
}
"""`defaultdict` is not here, because reading a missing key adds it."""

_FAMILIES = {
    "numpy.dtype",
    "pandas.BaseOffset",
    "pandas.ExtensionDtype",
    "polars.DataType",
    "pyarrow.DataType",
}
"""The subclasses that each of these has in its own package are trusted as those above are."""

LIBRARIES = {
    *sys.stdlib_module_names,
    *("tenure", "numpy", "scipy", "pandas", "pyarrow", "psutil", "threadpoolctl"),
    # These only parse, hash, compress or regroup data. Dask, pandas and requests load them if they are there.
    *(
        "yaml",
        "markupsafe",
        "msgpack",
        "tornado",
        "charset_normalizer",
        "cytoolz",
        "xxhash",
        "lz4",
        "zstandard",
    ),
}
"""The packages whose extension modules are trusted."""


def untrusted_type(value: object) -> str | None:
    """The name of the first type in `value` that is not trusted."""
    try:
        _Inspector().dump(value)
    except _Untrusted as untrusted:
        return str(untrusted)
    except Exception:  # A library has changed, or the value is nested too deeply.
        return canonical.full_name(type(value))
    return None


def watch_libraries(keep: bool | None) -> None:
    """Prepares a worker. `keep` is its job's default for the option of that name."""
    if keep is not None:
        keep_by_default(keep)
    # This event names a file only as an extension module is loaded.
    add_audit_hook(["import"], lambda _, args: _note_extension(args[0]) if args[1] else None)
    add_audit_hook(["ctypes.dlsym"], lambda _, args: _note_foreign_function(args[0], sys._getframe().f_back))
    # The fork server may have imported some. A module that loads lazily must not be woken by this.
    for module in [it for it in sys.modules.values() if issubclass(type(it), ModuleType)]:
        spec = object.__getattribute__(module, "__dict__").get("__spec__")
        if isinstance(spec, ModuleSpec) and isinstance(spec.loader, ExtensionFileLoader):
            _note_extension(spec.name)


def _note_extension(module: str) -> None:
    if module.partition(".")[0] not in LIBRARIES:
        note_native_library(module)


def _note_foreign_function(library: object, frame: FrameType | None) -> None:
    """Nothing is known of a function that `ctypes` has looked up, unless a trusted package asked for it."""
    if library is getattr(sys.modules.get("ctypes"), "pythonapi", None):  # fsspec's import looks there.
        return
    while frame is not None:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package != "ctypes":
            if package not in LIBRARIES:
                note_native_library("ctypes")
            return
        frame = frame.f_back


class _Untrusted(Exception):
    def __init__(self, cls: type) -> None:
        super().__init__(canonical.full_name(cls))


class _Nowhere:
    write = staticmethod(id)


class _Inspector(pickle.Pickler):
    """Only walks the value. `pickle` asks it about each object but the built-in scalars and containers."""

    def __init__(self) -> None:
        super().__init__(_Nowhere(), protocol=5)
        # For one value only, since a task may change a class.
        self._parts: dict[type, Parts | None] = {}

    def reducer_override(self, obj: Any) -> Any:
        if obj is tuple:  # The stand-in below.
            return NotImplemented
        if (cls := type(obj)) not in self._parts:
            self._parts[cls] = _choose_parts(cls)
        parts = self._parts[cls]
        # As a state rather than as arguments, so that they may refer back to the object.
        return NotImplemented if parts is None else (tuple, (), parts(obj))


def _choose_parts(cls: type) -> Parts | None:
    """`None` if `pickle` finds them by itself. Raises if the class is not trusted."""
    if issubclass(cls, type) or cls in (FunctionType, BuiltinFunctionType):
        return _parts_of_code
    if issubclass(cls, enum.Enum):
        return lambda member: (cls, member.value)
    name, family = canonical.name_of(cls), _family_of(cls)
    if name in _WITHOUT_PARTS or ("numpy.generic" in family and "numpy.void" not in family):
        return lambda _: None
    if (of_bulk := next((_OF_BULK_DATA[it] for it in family if it in _OF_BULK_DATA), None)) is not None:
        return of_bulk
    if name in _WITH_PARTS or name in canonical.PUBLIC_FORMS or not _FAMILIES.isdisjoint(family):
        return canonical.form_for(cls) or _pickled_parts
    if _is_bare_tuple(cls):
        return None
    raise _Untrusted(cls)


def _family_of(cls: type) -> list[str]:
    """The names of the class and of those of its bases that are of its package, the nearest first."""
    names = list(map(canonical.name_of, cls.__mro__))
    return [name for name in names if name.partition(".")[0] == names[0].partition(".")[0]]


def _is_bare_tuple(cls: type) -> bool:
    """Whether it is like a named tuple, whose instances cannot change, and are pickled as their items.

    Any function may add a cache to an instance that has attributes, even if its class has no methods.
    """
    return (
        issubclass(cls, tuple)
        and not cls.__dictoffset__
        and cls not in REGISTERED
        and all(
            getattr(cls, it) is getattr(tuple, it) for it in ("__reduce_ex__", "__reduce__", "__getstate__")
        )
    )


def _parts_of_code(code: Any) -> object:
    """A function that is pickled by value brings its globals, and so does a class that a task has made."""
    if type(code) is BuiltinFunctionType:
        return None if inspect.ismodule(code.__self__) else code.__self__
    if isinstance(code, type):
        if classes.is_made_by_a_task(classes._IDS.get(code, "")):
            raise _Untrusted(code)
    elif not cloudpickle._should_pickle_by_reference(code):
        raise _Untrusted(FunctionType)
    return None


def _pickled_parts(obj: Any) -> object:
    _, arguments, *rest = obj.__reduce_ex__(5)
    return arguments, rest[:1], [list(items or ()) for items in rest[1:3]]


def _parts_of_array(array: Any) -> object:
    has_objects = array.dtype.hasobject and array.dtype.kind != "T"
    return array.dtype, sys.modules["numpy"].asarray(array).tolist() if has_objects else None


_OF_BULK_DATA: dict[str, Parts] = {
    "numpy.MaskedArray": lambda array: (array.data, array._fill_value),
    "numpy.ndarray": _parts_of_array,
    "numpy.void": _parts_of_array,
    "pandas.BaseBlockManager": lambda manager: (manager.axes, [block.values for block in manager.blocks]),
    "pyarrow.Array": lambda array: array.type,
    "pyarrow.ChunkedArray": lambda array: array.type,
}
"""Their canonical forms would hash the data, which this has no need to read."""
