"""Makes a long list quick to read, since the digester takes each item apart in Python."""

import contextlib
import datetime
import decimal
import functools
import io
import pickle
from typing import Any

from tenure._inspection.reach import module_name_of
from tenure._native import checksum
from tenure._resume.digests import is_own, without_root

_MANY_ITEMS = 1000
_WRITTEN_BY_PICKLE = type(None), bool, int, float, dict, list, tuple, datetime.date, decimal.Decimal


def shortened(column: Any, root: str) -> object:
    """A checksum of the plain data in a long list, with its other parts."""
    if type(column) not in (list, tuple) or len(column) < _MANY_ITEMS:
        return column
    others, texts = dict[int, tuple[int, object]](), dict[str, str]()

    @functools.cache
    def is_written(kind: type) -> bool:
        is_a_record = all(is_own(module_name_of(it)) or it is tuple for it in kind.__mro__[:-1])
        return kind in _WRITTEN_BY_PICKLE or (is_a_record and kind is not object)

    class Pickler(pickle.Pickler):
        def persistent_id(self, obj: Any) -> object:
            kind: Any = type(obj)
            if kind is str:  # Equal ones must be one object, since a pickle shows that.
                return texts.get(obj) or texts.setdefault(obj, without_root(obj, root) if root[1:] else obj)
            return None if is_written(kind) else others.setdefault(id(obj), (len(others), obj))[0]

    with contextlib.suppress(Exception):  # Whatever a reducer raises. The digester says what that means.
        Pickler(file := io.BytesIO(), 5).dump(column)
        column = checksum(file.getvalue()), [it for _, it in others.values()]
    others.clear()  # Only the cycle collector frees the class above, and these may be handles.
    return column
