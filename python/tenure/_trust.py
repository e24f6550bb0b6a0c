"""Whether a result's digest is known to depend on its value alone. If not, its owner keeps a copy.

Many objects fill a cache when they are read, and pickle it. A result may have such an object from a module,
where another task has read it, and its rebuild would then be refused. So an object is trusted only if its
exact type is listed here, or if its class has no code that could run on a finished instance.
"""

import copyreg
import enum
import inspect
import os
import pickle
import sys
from abc import ABC
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType, GetSetDescriptorType, MemberDescriptorType
from typing import Any, Generic, Protocol

from cloudpickle import cloudpickle

from tenure import _canonical, _classes
from tenure._native import add_audit_hook, note_doubt

Parts = Callable[[Any], object]
"""Gives the objects inside one that enter its digest."""

_WITHOUT_PARTS = {
    *("builtins.complex", "builtins.range", "builtins.ellipsis", "array.array", "re.Pattern"),
    *("datetime.date", "datetime.timedelta", "datetime.timezone", "zoneinfo.ZoneInfo"),
    *("decimal.Decimal", "fractions.Fraction", "uuid.UUID", "pathlib.PosixPath", "pathlib.PurePosixPath"),
    *("numpy.MaskedConstant", "polars.DataFrame", "polars.Series", "tenure.ObjectRef"),
    *("pandas.NAType", "pandas.NaTType"),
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

_PLAIN_BASES = {object, dict, float, int, list, str, tuple, ABC, Generic, Protocol}

_CONSTRUCTION = {
    "__new__",
    "__init__",
    "__post_init__",
    "__subclasshook__",
    "__annotate_func__",
    "__annotate__",
}
"""Functions that run before an instance is finished, or are about the class."""

_FIELDS = {"_tuplegetter", MemberDescriptorType.__name__, GetSetDescriptorType.__name__}

_GENERATED = ("__create_fn__.<locals>.", "namedtuple.<locals>.")
"""How the names start of the methods that `dataclass` and `namedtuple` write."""

_THREADS_OF_NUMBA = {f"numba.np.ufunc.{it}" for it in ("omppool", "tbbpool", "workqueue")}
"""It imports these only once a function is parallel."""


def untrusted_type(value: object) -> str | None:
    """The name of the first type in `value` that is not trusted."""
    try:
        _Inspector().dump(value)
    except _Untrusted as untrusted:
        return str(untrusted)
    except Exception:  # A library has changed, or the value is nested too deeply.
        return _canonical.full_name(type(value))
    return None


def watch_numba() -> None:
    """It starts a thread for each core unless it is given a number, and that decides the order of a sum."""

    def note(module: str) -> None:
        if module in _THREADS_OF_NUMBA and "NUMBA_NUM_THREADS" not in os.environ:
            note_doubt("its worker has started Numba's threads")

    add_audit_hook(["import"], lambda _, args: note(args[0]))
    for module in _THREADS_OF_NUMBA & sys.modules.keys():  # A preloaded module has started them.
        note(module)


class _Untrusted(Exception):
    def __init__(self, cls: type) -> None:
        super().__init__(_canonical.full_name(cls))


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
    name, family = _canonical.name_of(cls), _family_of(cls)
    if name in _WITHOUT_PARTS or ("numpy.generic" in family and "numpy.void" not in family):
        return lambda _: None
    if (of_bulk := next((_OF_BULK_DATA[it] for it in family if it in _OF_BULK_DATA), None)) is not None:
        return of_bulk
    if name in _WITH_PARTS or name in _canonical.PUBLIC_FORMS or not _FAMILIES.isdisjoint(family):
        return _canonical.form_for(cls) or _pickled_parts
    if cls not in copyreg.dispatch_table and all(map(_is_only_data, cls.__mro__)):
        return None
    raise _Untrusted(cls)


def _family_of(cls: type) -> list[str]:
    """The names of the class and of those of its bases that are of its package, the nearest first."""
    names = list(map(_canonical.name_of, cls.__mro__))
    return [name for name in names if name.partition(".")[0] == names[0].partition(".")[0]]


def _is_only_data(cls: type) -> bool:
    """A method or a property may fill a cache, and its code is not read to find out."""
    return cls in _PLAIN_BASES or all(
        name in _CONSTRUCTION or not _is_given_the_instance(it) for name, it in vars(cls).items()
    )


def _is_given_the_instance(attribute: Any) -> bool:
    kind = type(attribute)
    if kind is FunctionType:
        function = inspect.unwrap(attribute) if attribute.__name__ == "__repr__" else attribute
        is_generated = function.__code__.co_qualname.startswith(_GENERATED)
        return not is_generated and function.__module__ != "dataclasses"
    return (
        hasattr(kind, "__get__") and kind not in (classmethod, staticmethod) and kind.__name__ not in _FIELDS
    )


def _parts_of_code(code: Any) -> object:
    """A function that is pickled by value brings its globals, and so does a class that a task has made."""
    if type(code) is BuiltinFunctionType:
        return None if inspect.ismodule(code.__self__) else code.__self__
    if isinstance(code, type):
        if _classes.is_made_by_a_task(_classes._IDS.get(code, "")):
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
