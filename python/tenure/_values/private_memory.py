"""Which values are read from private, writable memory rather than from read-only views of the store.

A library may ask for writable arrays, or tidy them up in place, in a call that changes no value: SciPy's
sparse matrices do so in `sum`. Its user cannot know that, so only what is known to cope is read-only.
"""

import sys
from typing import Any

from tenure._inspection import reach
from tenure._inspection.digests.libraries import version_of_pandas
from tenure._native import Buffer

MARK = b"private"
"""Follows the pickle of such a value. `value/decode.rs` looks for it."""

_READ_ONLY_PACKAGES = {
    *(
        "__main__",
        "cloudpickle",
        "dask",
        "dateutil",
        "numpy",
        "pandas",
        "polars",
        "pyarrow",
        "pytz",
        "tenure",
    ),
    *sys.stdlib_module_names,
}
_WRITING_ARRAYS_OF_PANDAS = {"BooleanArray", "FloatingArray", "IntegerArray", "SparseArray"}
_PANDAS_THAT_COPES = 2, 2


def is_wanted_by(cls: type) -> bool:
    """The job's own code can copy an array before it writes, but not that of a library's base class."""
    return any(map(_may_write, cls.__mro__))


def is_view_of_the_store(value: Any) -> bool:
    """Whether it is a dense array that is read-only for no other reason."""
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    if type(value) is not array or value.flags.writeable or not value.flags.forc:
        return False
    while type(value) in (array, memoryview):
        value = value.obj if type(value) is memoryview else value.base
    return type(value) is Buffer


def _may_write(cls: type) -> bool:
    package = (module := str(getattr(cls, "__module__", "builtins"))).partition(".")[0]
    if package == "pandas":
        return cls.__name__ in _WRITING_ARRAYS_OF_PANDAS or version_of_pandas() < _PANDAS_THAT_COPES
    return package not in _READ_ONLY_PACKAGES and not reach.is_job_module(module)
