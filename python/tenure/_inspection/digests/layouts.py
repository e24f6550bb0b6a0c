"""Where the instances of a class keep their state, and the fixed lists of the libraries' special classes."""

import copyreg
import enum
import functools
import io
import types
from typing import Any, NamedTuple

from tenure._inspection.digests.scope import Exemptions, Scope, module_of, namespace_of, peek

_OF_EACH_PROCESS = {
    "_abc._abc_data",
    "_io._IOBase",
    "_json.Scanner",
    "_thread.RLock",
    "_thread.lock",
    "asyncio.events.AbstractEventLoop",
    "concurrent.futures._base.Executor",
    "_frozen_importlib.ModuleSpec",
    "importlib._bootstrap.ModuleSpec",
    "logging.Handler",
    "logging.Manager",
    "multiprocessing.pool.Pool",
    "multiprocessing.synchronize.SemLock",
    "os._Environ",
    "pyarrow.lib.OSFile",
    "random.SystemRandom",
    "socket.socket",
    "subprocess.Popen",
    "tempfile._TemporaryFileWrapper",
    "threading.Condition",
    "threading.Thread",
    # These are made from a model's fields, which are compared, and contain addresses.
    "pydantic._internal._model_construction._PydanticWeakRef",
    "pydantic_core._pydantic_core.SchemaSerializer",
    "pydantic_core._pydantic_core.SchemaValidator",
    # pytest's marks have the arguments of earlier tests, and the rest lead to its whole session.
    "_pytest.config.Config",
    "_pytest.fixtures.FixtureFunctionDefinition",
    "_pytest.fixtures.FixtureFunctionMarker",
    "_pytest.fixtures.FixtureRequest",
    "_pytest.mark.structures.Mark",
    "_pytest.mark.structures.MarkGenerator",
    "_pytest.mark.structures.ParameterSet",
    "_pytest.nodes.Node",
    "sqlalchemy.orm.state.InstanceState",
}
"""The instances of these classes and their subclasses count as equal."""

_IMMUTABLE = {
    *("__future__", "_operator", "datetime", "fractions", "operator", "pathlib", "pathlib._local"),
    *(
        "typing",
        "typing_extensions",
        "uuid",
        "zoneinfo",
        "numpy.dtypes",
        "pandas._libs.tslibs.offsets",
        "pandas.tseries.offsets",
    ),
    *("builtins.range", "builtins.slice", "builtins.NotImplementedType", "builtins.method_descriptor"),
    *("builtins.wrapper_descriptor", "builtins.getset_descriptor", "builtins.member_descriptor"),
    *("collections._tuplegetter", "_collections._tuplegetter", "decimal.Decimal", "re.Pattern"),
    *("types.GenericAlias", "types.UnionType", "dataclasses._MISSING_TYPE", "dataclasses._FIELD_BASE"),
    *("ipaddress", "collections.abc._CallableGenericAlias"),
    *("numpy.ufunc", "numpy._ArrayFunctionDispatcher"),
    *(
        "pandas.Interval",
        "pandas._libs.interval.Interval",
        "pandas.Period",
        "pandas.Timedelta",
        "pandas.Timestamp",
    ),
    *("pandas.api.typing.NAType", "pandas.api.typing.NaTType"),
    *("pandas._libs.missing.NAType", "pandas._libs.tslibs.nattype.NaTType"),
}
"""Modules and classes. No call reads their instances again, and two equal ones count as one."""

_DEFINING_ATTRIBUTES = {
    "QuantLib.QuantLib.Date": "serialNumber() __repr__()",
    "QuantLib.QuantLib.DayCounter": "name()",
    "QuantLib.QuantLib.Period": "length() units()",
    "_ctypes.CFuncPtr": "__name__ restype argtypes errcheck _objects",
    "_ctypes.PyCFuncPtr": "__name__ restype argtypes errcheck _objects",
    "_struct.Struct": "format",
    "annotationlib.ForwardRef": "__forward_arg__",
    "ctypes.CDLL": "_name",
    "dask.delayed.DelayedLeaf": "_obj _pure _nout",
    "dataclasses.Field": "name type default default_factory init repr hash compare kw_only metadata",
    "joblib.memory.MemorizedFunc": "func ignore store_backend.location mmap_mode cache_validation_callback",
    "joblib.memory.Memory": "location mmap_mode",
    "msgspec._core.Factory": "factory",
    "msgspec.structs.StructConfig": "array_like eq forbid_unknown_fields frozen omit_defaults order "
    "repr_omit_defaults tag tag_field",
    "numba.core.dispatcher.Dispatcher": "py_func targetoptions locals",
    "numba.np.ufunc.dufunc.DUFunc": "_dispatcher",
    "numba.np.ufunc.gufunc.GUFunc": "__wrapped__ signature",
    "numba.np.ufunc.ufuncbuilder.UFuncDispatcher": "py_func targetoptions locals",
    "numpy.busdaycalendar": "weekmask holidays",
    "sqlalchemy.engine.interfaces.Dialect": "paramstyle native_datetime _on_connect_isolation_level "
    "_json_serializer _json_deserializer",
    "sqlalchemy.engine.url.URL": "drivername username password host port database query",
    # These are made from the models and their tables, which are compared.
    "sqlalchemy.orm.attributes.QueryableAttribute": "class_ key",
    "sqlalchemy.orm.decl_api.registry": "metadata",
    "sqlalchemy.orm.instrumentation.ClassManager": "class_",
    "sqlalchemy.orm.interfaces.MapperProperty": "parent key",
    "sqlalchemy.orm.mapper.Mapper": "class_ local_table",
    "sqlalchemy.orm.path_registry.PathRegistry": "path",
    "sqlalchemy.orm.util.AliasedClass": "_aliased_insp",
    "sqlalchemy.orm.util.AliasedInsp": "mapper selectable name",
    "typing.ForwardRef": "__forward_arg__",
    "typing.NewType": "__name__ __supertype__",
    "typing.ParamSpec": "__name__",
    "typing.TypeAliasType": "__name__",
    "typing.TypeVar": "__name__",
    "typing.TypeVarTuple": "__name__",
    "typing_extensions.TypeAliasType": "__name__",
}
"""An instance counts as these attributes. Its others are addresses, ids, times or compiled code, and its
identity does not matter."""

_READ_BY_ATTRIBUTES = {
    "__main__",
    "_weakrefset",
    "collections",
    "enum",
    "inspect",
    "pydantic.main",
    "weakref",
}
"""The reducers of these modules' classes show no more than the attributes do, and are slower."""

_REDUCERS = ("__getstate__", "__reduce__", "__reduce_ex__")
_CACHES_OF_AN_ENUM = frozenset({"_inverted_", "_value2member_map_"})
_SKIPPED = {
    "numpy.memmap": ("filename", "mode", "offset"),
    "scipy.sparse._base._spbase": ("_has_canonical_format", "_has_sorted_indices"),
}
"""The attributes that a copy lacks, or that merely reading adds."""
_FILLED_BY_USE = {
    "numpy.vectorize": ("_ufunc",),
    "pandas.core.groupby.groupby.BaseGroupBy": ("_cache",),
    "pandas.core.groupby.grouper.Grouping": ("_cache",),
    "pandas.core.groupby.ops.BaseGrouper": ("_cache",),
    "pandas.tseries.holiday.AbstractHolidayCalendar": ("_cache",),
}
"""Libraries' caches. Like those of `functools`, a task may leave them filled."""
_HEAP_TYPE = 1 << 9


class Layout(NamedTuple):
    is_of_each_process: bool
    is_immutable: bool
    defining_attributes: list[str]
    native_base: type
    """The first class in the order of resolution that is not written in Python."""
    has_a_library_reducer: bool
    is_hashed_by_identity: bool
    slots: list[tuple[str, Any]]
    cached_properties: frozenset[str]
    skipped: frozenset[str]
    """The attributes that are not compared."""


def layout_of(kind: type, scope: Scope, exemptions: Exemptions) -> Layout:
    bases, name = peek(kind, "__mro__"), name_of_class(kind)
    module, is_job = module_of(kind), scope.is_job
    is_local = not exemptions.classes.isdisjoint(map(id, bases))
    is_immutable = module in _IMMUTABLE or name in _IMMUTABLE
    is_immutable |= (
        module == "numpy" and name != "numpy.void" and "numpy.generic" in map(name_of_class, bases)
    )

    written_in_python = [it for it in bases if is_written_in_python(it)]
    members = [member for it in written_in_python for member in namespace_of(it).items()]
    libraries = [
        it
        for it in written_in_python
        if module_of(it) not in _READ_BY_ATTRIBUTES and not is_job(module_of(it))
    ]
    cached = frozenset(name for name, it in members if issubclass(type(it), functools.cached_property))
    skipped = cached.union(exemptions.names_in(bases), *(_SKIPPED.get(name_of_class(it), ()) for it in bases))
    if not scope.is_for_calls:
        skipped = skipped.union(*(_FILLED_BY_USE.get(name_of_class(it), ()) for it in bases))
    defining = (_DEFINING_ATTRIBUTES.get(name_of_class(it), "") for it in bases)
    return Layout(
        is_local or _is_of_each_process(kind),
        is_immutable,
        defining_attributes=[] if is_local else " ".join(defining).split(),
        native_base=next(it for it in bases if not is_written_in_python(it)),
        has_a_library_reducer=any(name in namespace_of(it) for it in libraries for name in _REDUCERS)
        or (not is_job(module) and any(it is kind for it in copyreg.dispatch_table)),
        is_hashed_by_identity=not any("__hash__" in namespace_of(it) for it in bases[:-1]),
        slots=[(name, it) for name, it in members if type(it) is types.MemberDescriptorType],
        cached_properties=cached,
        skipped=skipped | _CACHES_OF_AN_ENUM if issubclass(kind, enum.Enum | enum.EnumMeta) else skipped,
    )


def _is_of_each_process(kind: type) -> bool:
    if issubclass(kind, io.StringIO | io.BytesIO):
        return False
    if peek(kind, "__name__").lower() == "swigvarlink":  # SWIG's `cvar` is the library's own state.
        return True
    return not _OF_EACH_PROCESS.isdisjoint(map(name_of_class, peek(kind, "__mro__")))


def name_of_class(kind: type) -> str:
    return f"{module_of(kind)}.{peek(kind, '__qualname__')}"


def package_of(kind: type) -> str:
    return module_of(kind).partition(".")[0]


def is_written_in_python(cls: type) -> bool:
    """A `class` statement adds only slots, a `__dict__` and a weak list to its base's memory."""
    if not peek(cls, "__flags__") & _HEAP_TYPE or (base := peek(cls, "__base__")) is None:
        return False
    members = namespace_of(cls).values()
    if type(new := namespace_of(cls).get("__new__")) is types.BuiltinFunctionType and new.__self__ is cls:
        return False
    native_methods = types.WrapperDescriptorType, types.MethodDescriptorType
    if any(type(it) in native_methods and it.__objclass__ is cls for it in members):
        return False
    slots = sum(type(it) is types.MemberDescriptorType for it in members)
    added = {
        it: peek(cls, it) - peek(base, it) for it in ("__basicsize__", "__dictoffset__", "__weakrefoffset__")
    }
    words = slots + bool(added["__dictoffset__"]) + (added["__weakrefoffset__"] > 0)
    return bool(added["__basicsize__"] <= words * tuple.__itemsize__)
