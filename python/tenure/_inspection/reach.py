"""What a value or a function leads to. The walk uses what the collector sees, and runs no user code."""

import enum
import functools
import gc
import itertools
import sys
import types
from collections import Counter
from collections.abc import Callable, Container, Iterable
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _native
from tenure._code import local
from tenure._interpreter import lazy_annotations
from tenure._interpreter.bytecode import names_in
from tenure._interpreter.main_module import is_marker

Objects = dict[int, Any]
"""By `id`."""

REMOTE_MODULES = "tenure._api.remote", "tenure._decorator", "tenure._actors.classes"
"""They define the classes of what `remote` returns."""

Cached = functools._lru_cache_wrapper

ATOMS = frozenset({type(None), bool, bytes, complex, float, int, str})

PICKLING_METHODS = frozenset(
    {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"}
)
"""A class that has one of these has chosen what its copies are like."""

_CONSTANTS = {
    "_abc": "_abc_data",
    "builtins": "NoneType bool bytes code complex ellipsis float int object range str "
    "getset_descriptor member_descriptor method_descriptor wrapper_descriptor",
    "collections": "_tuplegetter",
    "dataclasses": "_FIELD_BASE _HAS_DEFAULT_FACTORY_CLASS _MISSING_TYPE",
    "datetime": "date timedelta timezone",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "numpy": "bool bool_ bytes_ complex64 complex128 datetime64 float16 float32 float64 int8 int16 int32 "
    "int64 str_ timedelta64 ufunc uint8 uint16 uint32 uint64",
    "pandas": "NAType NaTType Period Timedelta Timestamp",
    "pathlib": "PosixPath PurePosixPath",
    "re": "Pattern",
    "tenure": "ObjectRef",
    "uuid": "UUID",
    "zoneinfo": "ZoneInfo",
}
"""By package. A class is not one of these for being hashable or read-only, or for deriving from one."""

_TABLES: tuple[Any, ...] = dict, frozenset, set
_CONTAINERS: dict[type, bool] = dict.fromkeys((dict, list, set, tuple), True) | {_native.ObjectRef: False}
CLOSED_PACKAGES = {"logging", "pandas", "tenure"}
"""Loggers and remote functions lead to much of the process, and unrelated frames share inner parts."""
CLOSED_CLASSES = enum.Enum, types.FrameType, types.GeneratorType, types.TracebackType


def module_name_of(definition: object) -> Any:
    """A class that native code or `exec` has made may have no `__module__`."""
    return getattr(definition, "__module__", "")


def package_of(kind: type) -> str:
    return str(module_name_of(kind)).partition(".")[0]


def is_job_module(name: str) -> bool:
    return name in sys.modules and _has_local_file(name)


@functools.cache
def _has_local_file(name: str) -> bool:
    if not issubclass(type(module := sys.modules.get(name)), ModuleType):
        return False
    file = object.__getattribute__(module, "__dict__").get("__file__")  # `vars` would load a lazy module.
    return isinstance(file, str) and local.is_local(file)


def is_jobs(kind: type) -> bool:
    """Whether the script or one of the job's modules has defined the class."""
    return (module := str(module_name_of(kind))) == "__main__" or is_job_module(module)


def is_remote(kind: type) -> bool:
    return getattr(kind, "__module__", None) in REMOTE_MODULES


def is_code(kind: type) -> bool:
    """Whether its instances are classes, functions or modules."""
    return issubclass(kind, type | FunctionType | ModuleType | Cached) or is_remote(kind)


def is_native_function(value: Any) -> bool:
    """Not if it is bound to an object, as `RATES.get` is. Its pickle has that object."""
    is_native = type(value) is types.BuiltinFunctionType
    return is_native and issubclass(type(value.__self__), ModuleType | type | types.NoneType)


def is_constant(kind: type) -> bool:
    return kind.__qualname__ in _CONSTANTS.get(package_of(kind), "").split()


def is_hashed_by_value(kind: type) -> bool:
    return kind.__hash__ is not None and kind.__hash__ is not vars(object)["__hash__"]


class OpenClasses(dict[type, bool]):
    """Which classes' instances a walk enters. Many small walks are quicker if they share one."""

    def __missing__(self, kind: type) -> bool:
        is_closed = is_code(kind) or issubclass(kind, CLOSED_CLASSES) or package_of(kind) in CLOSED_PACKAGES
        return self.setdefault(kind, not is_closed)


def objects_in(
    values: Iterable[object], leaves: Container[int] = (), is_open: OpenClasses | None = None
) -> Objects:
    """The values and all their parts, but for numbers and strings. It enters neither code nor `leaves`."""
    is_open = OpenClasses(_CONTAINERS) if is_open is None else is_open
    return _native.objects_in(values, leaves or None, is_open, None)


def walk(
    values: Iterable[object],
    hidden_parts: Callable[[Objects], Iterable[object]],
    is_open: OpenClasses | None = None,
    found: Objects | None = None,
) -> Objects:
    """As `objects_in`, but it goes on with the `hidden_parts` of what it has just met. It adds to `found`."""
    found = Objects() if found is None else found
    while new := {key: it for key, it in objects_in(values, found, is_open).items() if key not in found}:
        found |= new
        values = [*hidden_parts(new)]
    return found


def with_closures(values: Iterable[object]) -> Objects:
    """It also enters the functions that are pickled by value, apart from their globals."""
    return walk(values, lambda new: (part for it in functions_among(new) for part in parts_of_function(it)))


def functions_among(objects: Objects) -> list[FunctionType]:
    """Those that are pickled by value."""
    return [it for it in objects.values() if type(it) is FunctionType and is_pickled_by_value(it)]


def parts_of_function(function: FunctionType) -> tuple[object, ...]:
    made_when_read = vars(function), lazy_annotations.of(function)
    return function.__closure__, function.__defaults__, function.__kwdefaults__, *made_when_read


def parts_of(*objects: Any) -> list[Any]:
    parts = gc.get_referents(*objects)
    if sys.version_info[:2] == (
        3,
        13,
    ):  # Its collector skips the values that an instance stores for its dict.
        parts += (value for it in objects if type(it) is dict for value in it.copy().values())
    return parts


def keys_of_tables_in(objects: Objects) -> list[object]:
    """The keys of the dicts and the members of the sets, but for numbers and strings."""
    kinds = set(map(type, objects.values()))
    readers = {kind: base.__iter__ for kind in kinds for base in _TABLES if issubclass(kind, base)}
    tables = (readers[type(it)](it) for it in objects.values() if type(it) in readers)
    return [it for it in list(itertools.chain.from_iterable(tables)) if type(it) not in ATOMS]


def with_parts_of_keys(keys: list[Any]) -> list[Any]:
    """It adds the items of each tuple and frozen set, on which that one's equality depends."""
    for key in keys:
        if issubclass(type(key), tuple | frozenset):
            keys += (it for it in gc.get_referents(key) if type(it) not in ATOMS)
    return keys


def mutable_among(objects: Objects) -> Objects:
    """Leaves out those that an equal copy could stand in for, such as dates, tuples and code."""
    kinds = set(filter(_is_mutable, set(map(type, objects.values()))))
    return {key: it for key, it in objects.items() if type(it) in kinds and not is_marker(it)}


def _is_mutable(kind: Any) -> bool:
    if is_code(kind) or issubclass(kind, enum.Enum) or hasattr(kind, "__get__"):
        return False
    if is_jobs(kind) and is_hashed_by_value(kind):
        is_frozen = getattr(getattr(kind, "__dataclass_params__", None), "frozen", False)
        return not is_frozen and all(is_jobs(it) or package_of(it) == "abc" for it in kind.__mro__[:-1])
    is_global = package_of(kind) == "logging" or (kind is not object and is_constant(kind))
    return not is_global and not is_hashed_by_value(kind)


def held_elsewhere(values: list[object]) -> list[object]:
    """The parts of these values that something outside them refers to, as reference counts show.

    Each value may have one owner, such as its variable, besides this list.
    """
    parts = list(objects_in(values).values())
    is_open = OpenClasses()
    known = Counter(map(id, gc.get_referents(*(it for it in parts if is_open[type(it)]))))
    known.update(map(id, values * 2))
    parts = [it for it in parts if _is_mutable(type(it)) or (type(it) is tuple and _has_mutable(it))]
    parts.append(object())  # It shows how many references the counting itself makes.
    *counts, own = map(sys.getrefcount, parts)
    return [
        it
        for it, count in zip(parts, counts, strict=False)
        if count - own > known[id(it)] and not is_marker(it)
    ]


def _has_mutable(value: object) -> bool:
    return bool(mutable_among(objects_in([value])))


def kept_by(definition: Any) -> list[object]:
    """A class's attributes, or a function's defaults, closure and attributes, but not its globals."""
    kept = [it for name, it in dict(vars(definition)).items() if name[:2] != "__"]
    if type(definition) is FunctionType:
        kept += *(definition.__defaults__ or ()), *(definition.__kwdefaults__ or {}).values()
        kept += gc.get_referents(*definition.__closure__ or ())
    return kept


def mentioned_by(*values: object, with_globals: bool = True, needs_instances: bool = False) -> Objects:
    """All that these functions can name: their variables, the attributes of the classes that they lead to,
    and so on through each function that is pickled by value.

    With `needs_instances`, it enters a method only once it has met an instance on which that could be called.
    """
    found, names, classes = Objects(), set[str](), list[type]()
    waiting, methods = list(values), list[FunctionType]()
    while new := [it for key, it in objects_in(waiting, found).items() if key not in found]:
        found.update(zip(map(id, new), new, strict=True))
        waiting = [it.__wrapped__ for it in new if type(it) is functools._lru_cache_wrapper]
        definitions = list(filter(is_pickled_by_value, new))
        classes += (
            it for each in definitions for it in getattr(each, "__mro__", ()) if is_pickled_by_value(it)
        )
        functions = methods + [it for it in definitions if type(it) is FunctionType]
        methods = [it for it in functions if needs_instances and _lacks_an_instance(it, found)]
        for function in (it for it in functions if it not in methods):
            waiting += kept_by(function)
            if with_globals:
                names |= names_in(function.__code__)
                waiting += map(function.__globals__.get, cloudpickle._extract_code_globals(function.__code__))
        waiting += (vars(cls)[name] for cls in classes for name in names & vars(cls).keys())
    return found


def _lacks_an_instance(function: FunctionType, objects: Objects) -> bool:
    if function.__code__.co_varnames[:1] != ("self",):
        return False
    owners = {it.__qualname__ for kind in set(map(type, objects.values())) for it in kind.__mro__}
    return function.__qualname__.rpartition(".")[0] not in owners


def is_pickled_by_value(value: Any) -> bool:
    """Whether it is a function or a class that another process could not import."""
    is_definition = type(value) is FunctionType or (issubclass(type(value), type) and is_jobs(value))
    return is_definition and not cloudpickle._should_pickle_by_reference(value)
