"""What is known of the classes of libraries, by their dotted names. It is data, and has no code.

Each entry stands for a declaration that every program with that library would need. Like any declaration it
is believed, so add one only if it holds for every use of the class.
"""

OF_EACH_PROCESS = {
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
    # Logs and metrics, which a program writes and does not compute with.
    "loguru._logger.Logger",
    "prometheus_client.metrics.MetricWrapperBase",
    "prometheus_client.registry.CollectorRegistry",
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

OF_ALL_FORKS = {
    "multiprocessing.synchronize.SemLock": "lock of multiprocessing",
    "tempfile._TemporaryFileWrapper": "temporary file",
}
"""Those of them that forked processes would share, each with what to call it."""

IMMUTABLE = {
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

DEFINING_ATTRIBUTES = {
    "QuantLib.QuantLib.Currency": "name() code() numericCode() symbol() fractionsPerUnit()",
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
    "pydantic.type_adapter.TypeAdapter": "_type _config",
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

SKIPPED = {
    "QuantLib.QuantLib.Calendar": ("this",),
    "numpy.memmap": ("filename", "mode", "offset"),
    "scipy.sparse._base._spbase": ("_has_canonical_format", "_has_sorted_indices"),
    # These are caches.
    "numpy.vectorize": ("_ufunc",),
    "pandas.core.groupby.groupby.BaseGroupBy": ("_cache",),
    "pandas.core.groupby.grouper.Grouping": ("_cache",),
    "pandas.core.groupby.ops.BaseGrouper": ("_cache",),
    "pandas.tseries.holiday.AbstractHolidayCalendar": ("_cache",),
    "pydantic.fields.ModelPrivateAttr": ("_default_factory_takes_validated_data",),
}
"""The attributes that a copy lacks, or that merely using an object adds."""

RANDOM_GENERATORS = {
    "random.Random",
    *(f"numpy.random.{it}" for it in ("_generator.Generator", "mtrand.RandomState", "_mt19937.MT19937")),
    *(f"numpy.random.{it}" for it in ("_pcg64.PCG64", "_pcg64.PCG64DXSM", "_philox.Philox", "_sfc64.SFC64")),
    "numpy.random.bit_generator.SeedSequence",
}
"""In a worker, `draws` watches their states and sets them back. The ledger sees only their identity."""

_STATELESS = """
    abc annotationlib argparse array base64 bisect cmath collections contextlib copy csv dataclasses datetime
    decimal enum fractions functools genericpath glob gzip hashlib heapq inspect io itertools json math
    numbers operator pathlib pickle posixpath queue random re reprlib shutil statistics string struct textwrap
    thread threading tomllib traceback types typing uuid warnings weakref zlib zoneinfo
    cachetools dateutil holidays numpy pandas polars scipy sklearn statsmodels tenure tqdm
"""
KEEP_NOTHING = {
    **dict.fromkeys(_STATELESS.split(), ""),
    **dict.fromkeys(("os", "posix"), "dup2 getpid nice register_at_fork setsid"),
    "builtins": "setattr",
    "logging": "addFilter addHandler",
    "pyarrow": "register_extension_type",
    "time": "tzset",
    "QuantLib": "setValue",
}
"""The packages for which a second call of a set-up does no harm, since they keep no state or only state that
is checked. Each has the names of its functions for which that does not hold. A process's id is such state:
with a count, it names files."""

_OF_OTHER_OBJECTS = "QuantLib contextlib io itertools os polars posix pyarrow tenure tqdm weakref"
OF_PLAIN_OBJECTS = KEEP_NOTHING.keys() - _OF_OTHER_OBJECTS.split()
"""Those of them whose objects stand for nothing outside Python, so that they can be put back."""
