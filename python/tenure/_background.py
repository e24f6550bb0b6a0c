"""What a pool's worker does outside its calls: its threads, and the finalizers that run as it ends.

A checkpoint is taken as a call returns, and has neither. So it is complete only if they have no work of the
program's left to do, and no way to reach the program's code or variables.
"""

import gc
import sys
import threading
import weakref
from collections.abc import Callable, Container, Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any

from tenure import _modules

_PACKAGES_OF_POOLS = {"concurrent", "loky", "multiprocessing"}
"""Their own threads and finalizers only serve a pool or a queue, and may be left over from a finished one."""


def finalizers() -> dict[object, Any]:
    """Those that run when the process ends, by a key that is never used again."""
    registry = getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {})
    return {key: it for key, it in registry.copy().items() if key[0] is not None}


def is_workers_own(finalizer: Any, is_made_again: bool) -> bool:
    """Whether it only ends an object, of which each worker has its own. Any other must run exactly once."""
    is_method = not isinstance(getattr(finalizer._callback, "__self__", None), ModuleType | None)
    is_closing = is_method and not finalizer._args and not finalizer._kwargs
    return _serves_a_pool(finalizer._callback) or (is_made_again and is_closing)


def programs_thread(variables: Callable[[], set[int]]) -> str | None:
    """The name of one that the exit waits for, or that could change the objects with those ids."""
    frames = sys._current_frames()
    for thread in threading.enumerate():
        if thread is threading.main_thread() or thread.name.startswith("tenure-"):
            continue
        is_awaited = not thread.daemon and not _serves_a_pool(getattr(thread, "_target", None) or thread)
        if is_awaited or reaches([thread, frames.get(thread.ident or 0)], variables()):
            return thread.name
    return None


def reaches(roots: list[Any], ids: Container[int]) -> bool:
    """Whether they lead to one of those objects, or to the job's code, which can reach any."""
    waiting, seen = list(roots), dict[int, object]()
    while waiting:
        if id(obj := waiting.pop()) not in seen:
            seen[id(obj)] = obj
            if (
                id(obj) in ids
                or _module_of_code(obj) == "__main__"
                or _module_of_code(obj) in _modules.records
            ):
                return True
            waiting += _referents(obj)
    return False


def _serves_a_pool(obj: object) -> bool:
    return not _PACKAGES_OF_POOLS.isdisjoint(str(getattr(obj, "__module__", "")).split("."))


def _module_of_code(obj: Any) -> str | None:
    if type(obj) in (FunctionType, FrameType):
        return str((obj.__globals__ if type(obj) is FunctionType else obj.f_globals).get("__name__"))
    return str(vars(type)["__dict__"].__get__(obj).get("__module__")) if issubclass(type(obj), type) else None


def _referents(obj: Any) -> Iterator[object]:
    """Without a library's own variables, which lead to the whole process."""
    if type(obj) is FunctionType:
        yield from (obj.__closure__, obj.__defaults__, obj.__kwdefaults__)
    elif type(obj) is FrameType:
        yield obj.f_back
        yield from () if obj.f_code.co_name == "<module>" else list(obj.f_locals.values())
    elif type(obj) is weakref.ref:
        yield obj()
    elif not issubclass(type(obj), type | ModuleType):
        yield from gc.get_referents(obj)
