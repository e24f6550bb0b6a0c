"""The reducers that the script has given to `copyreg`, so that `copy` and `pickle` use them in tasks too."""

import contextlib
import copyreg
import pkgutil
from collections.abc import Callable
from typing import Any

from tenure._inspection import reach
from tenure._native import Parts
from tenure._values.builtin_values import DISPATCH_TABLE
from tenure._values.pickling import failure_to_pickle
from tenure._values.stand_ins import Loads

Reducers = dict[type, Callable[[Any], Any]]

_latest: tuple[Parts | None, Reducers] = None, {}


def current() -> Reducers:
    """The same object for as long as they are the same. Every call asks."""
    global _latest
    parts, reducers = _latest
    if parts is None or parts.have_changed():
        parts, table = Parts((copyreg.dispatch_table,)), copyreg.dispatch_table.copy()
        found: Reducers = {cls: it for cls, it in table.items() if _is_scripts(cls, it)}
        _latest = parts, (reducers := reducers if found == reducers else found)
    return reducers


def _is_scripts(cls: type, reducer: Any) -> bool:
    """An import may have registered any other, and a worker repeats that."""
    return reach.is_jobs(reducer) and "__main__" in (cls.__module__, reducer.__module__)


def to_send(reducers: Reducers) -> list[Loads]:
    steps = (
        Loads(
            _register, cls if reach.is_pickled_by_value(cls) else f"{cls.__module__}:{cls.__qualname__}", it
        )
        for cls, it in reducers.items()
    )
    return [it for it in steps if not failure_to_pickle(it)]


def _register(named: type | str, reducer: Callable[[Any], Any]) -> None:
    with contextlib.suppress(AttributeError, ImportError):  # Then no task can have an instance.
        cls = pkgutil.resolve_name(named) if isinstance(named, str) else named
        if cls not in copyreg.dispatch_table:
            DISPATCH_TABLE.parents.setdefault(cls, _reduce_result)
        copyreg.dispatch_table[cls] = reducer


def _reduce_result(obj: object) -> Any:
    """One process would not copy a result at all, so the reducer must not drop what a task has changed."""
    try:
        return obj.__reduce_ex__(5)
    except TypeError:
        return copyreg.dispatch_table[type(obj)](obj)
