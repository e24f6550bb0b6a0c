"""Pickles a ufunc by the module that defines it.

SciPy's ufuncs have no `__module__`, so pickle names the first module in which it finds one. That may be the
driver's script under its alias `__mp_main__`, which no worker has.
"""

import functools
import gc
import importlib
import sys
from types import ModuleType
from typing import Any


def reduce(ufunc: Any) -> tuple[Any, ...] | None:
    if type(ufunc).__module__ != "numpy" or getattr(ufunc, "__module__", None):
        return None
    module = _defining_module(ufunc)
    if module is None and ufunc.__name__.endswith(" (vectorized)"):
        return _reduce_vectorized(ufunc)
    return None if module is None else (load, (module, ufunc.__name__))


def _reduce_vectorized(ufunc: Any) -> tuple[Any, ...] | None:
    """One of `numpy.frompyfunc`. Only the garbage collector is shown its function, and any identity."""
    function, *others = gc.get_referents(ufunc) or [None]
    options = {"identity": ufunc.identity} if any(it is ufunc.identity for it in others) else {}
    return (_vectorize, (function, ufunc.nin, ufunc.nout, options)) if callable(function) else None


def _vectorize(function: object, inputs: int, outputs: int, options: dict[str, object]) -> object:
    return importlib.import_module("numpy").frompyfunc(function, inputs, outputs, **options)


def load(module: str, name: str) -> object:
    return getattr(importlib.import_module(module), name)


@functools.lru_cache(maxsize=1024)
def _defining_module(ufunc: Any) -> str | None:
    """Extension modules come first. The order of imports plays no part, or it would change digests."""
    holders = [
        (not str(vars(module).get("__file__")).endswith(".so"), name)
        for name, module in sys.modules.copy().items()
        if type(module) is ModuleType
        and name not in ("__main__", "__mp_main__")
        and vars(module).get("__name__") == name
        and vars(module).get(ufunc.__name__) is ufunc
    ]
    return min(holders)[1] if holders else None
