"""The objects and the memory of an array, a frame or the like, so that `Parts` can watch it natively.

**If its footprint is unchanged, so is the value.** A value with any part that is not known here has none.
"""

import datetime
import decimal
import gc
import sys
import weakref
from typing import Any

from tenure._inspection import reach
from tenure._inspection.digests.layouts import name_of_class, package_of
from tenure._inspection.digests.libraries import is_array, version_of_pandas
from tenure._inspection.digests.scope import module_of, peek
from tenure._native import Parts

_CELLS = reach.ATOMS | {datetime.date, datetime.timedelta, decimal.Decimal}
_CACHES = {"_cache", "_cacher", "_is_copy", "_id", "_references"}
"""The attributes of pandas that are no part of a value."""
_UNKNOWN_PANDAS = (4,)
"""From this version on, those attributes may be anything."""
_ARROW_TEXTS = "string", "large_string"
"""Any other column of Arrow may lie in the memory of a writable array."""
_OF_NUMPY_RANDOM = {
    *("_generator.Generator", "mtrand.RandomState", "bit_generator.SeedSequence"),
    *("_mt19937.MT19937", "_pcg64.PCG64", "_pcg64.PCG64DXSM", "_philox.Philox", "_sfc64.SFC64"),
}
_WITH_OWN_FIELDS = {"decimal.Context", "itertools.count", "random.Random"}
"""The native classes whose state is in their own fields, and in the objects that those refer to."""
_WITH_OWN_FIELDS |= {f"numpy.random.{it}" for it in _OF_NUMPY_RANDOM}
_WITH_OWN_ARRAYS = {"sklearn.tree._tree.Tree"}
"""The native classes whose state is their fields, and the memory that their state's arrays view."""
_LOGGERS = {"logging.Logger", "logging.RootLogger"}
"""They are pickled by their names."""
_BOOKKEEPING = {"BlockValuesRefs", "PyCapsule", "RLock", "lock", "SignalDict", "cython_function_or_method"}


def may_have_one(kind: type) -> bool:
    if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
        return True
    if package_of(kind) == "pandas":
        return version_of_pandas() < _UNKNOWN_PANDAS
    return (name := name_of_class(kind)) in _WITH_OWN_FIELDS or name in _WITH_OWN_ARRAYS or name in _LOGGERS


def add(parts: Parts, tag: int, value: object) -> bool:
    """Returns whether the value has a footprint. If not, some of its parts may still have been added."""
    if not may_have_one(type(value)):
        return False
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    pending: list[Any] = [value]
    seen = set[int]()
    for it in pending:
        if id(it) in seen or _is_fixed(it):
            continue
        seen.add(id(it))
        if (kind := type(it)) is array:
            if not _add_array(parts, tag, it):
                return False
        elif kind is dict or kind is list or kind is tuple:
            parts.add(tag, it)
            pending += [*it, *it.values()] if kind is dict else it
        elif name_of_class(kind) in _WITH_OWN_ARRAYS:
            if not _add_with_own_arrays(parts, tag, it):
                return False
        elif may_have_one(kind):
            own = vars(it) if kind.__dictoffset__ else {}
            parts.add(tag, it)
            parts.add(tag, own)
            if name_of_class(kind) in _LOGGERS:
                continue
            if name_of_class(kind) in _WITH_OWN_FIELDS:
                parts.add_fields(tag, it)
            pending += (part for name, part in own.copy().items() if name not in _CACHES)
            inline = set(map(id, own.copy().values()))
            cache = getattr(it, "_cache", None) if hasattr(kind, "_cache") else None
            pending += (
                part
                for part in gc.get_referents(it)
                if part is not own and part is not cache and id(part) not in inline
            )
        else:
            return False
    return True


def _is_fixed(part: Any) -> bool:
    """Whether it never changes, or is only a library's bookkeeping."""
    kind = type(part)
    if issubclass(kind, type | slice | weakref.ref) or reach.is_constant(kind):
        return True
    if module_of(kind) == "pyarrow.lib":
        is_column = peek(kind, "__name__") == "ChunkedArray"
        return is_column and str(part.type) in _ARROW_TEXTS
    return peek(kind, "__name__") in _BOOKKEEPING or (module_of(kind) == "numpy.dtypes" and not part.names)


def _add_array(parts: Parts, tag: int, array: Any) -> bool:
    if array.dtype.kind not in "biufcmMSUO" or array.dtype.metadata or not has_ordinary_memory(array):
        return False
    parts.add_array(tag, array)
    kinds = set(map(type, array.ravel("K").tolist())) - _CELLS if array.dtype.hasobject else ()
    return all(map(reach.is_constant, kinds))


def _add_with_own_arrays(parts: Parts, tag: int, owner: Any) -> bool:
    views = [it for it in owner.__getstate__().values() if is_array(type(it))]
    if not views or any(it.base is not owner for it in views):
        return False
    parts.add_fields(tag, owner, *views)
    return True


def has_ordinary_memory(array: Any) -> bool:
    """A mapped file may be cut short, and to read it then would kill the process."""
    owner = array
    while type(owner) is type(array) or type(owner) is memoryview:
        owner = owner.obj if type(owner) is memoryview else owner.base
    kind = type(owner)
    return owner is None or kind is bytes or kind is bytearray or peek(kind, "__name__") == "PyCapsule"
