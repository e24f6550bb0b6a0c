"""Tells whether two pickles have brought a class the same attributes, and its methods the same globals."""

import contextlib
import io
import marshal
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _native
from tenure._inspection import reach


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Its pickles are only compared. They do not depend on which processes a class has come through."""

    def persistent_id(self, obj: Any) -> object:
        if isinstance(obj, type):  # Each class is compared by itself.
            return id(obj)
        if type(obj) is _native.ObjectRef:
            return obj.binary()
        if type(obj) in (str, bytes, tuple, set, frozenset, CodeType):
            with contextlib.suppress(ValueError):  # This version says nothing of which parts are shared.
                return marshal.dumps(obj, 2)
        return None

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is not FunctionType or not reach.is_pickled_by_value(obj):
            return super().reducer_override(obj)
        names = sorted(cloudpickle._extract_code_globals(obj.__code__))
        return list, (), None, iter([obj.__code__, *map(obj.__globals__.get, names), *reach.kept_by(obj)])


def of(compared: dict[str, Any]) -> str:
    pickler = _Pickler(file := io.BytesIO(), protocol=4)
    # A part that leads back to the class may be only half loaded. What comes before it still counts.
    for name, value in compared.items():
        if name[:2] != "__" or callable(value):
            with contextlib.suppress(Exception):
                pickler.dump((name, value))
    return _native.checksum(file.getvalue())
