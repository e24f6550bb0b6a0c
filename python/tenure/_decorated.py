"""A function that `remote` has decorated in one of the job's modules goes by its name, as a plain one does.

So it has the worker's own generators, locks and defaults, and the caller's changes reach it as `_patches`.
A copy travels with it, for a worker whose import of that module fails, or lacks one of the driver's files.
"""

import contextlib
import functools
import importlib
import io
import sys
from types import FunctionType
from typing import Any

from tenure import _classes, _globals, _heap, _native
from tenure._reach import has_identity
from tenure._wrappers import Cached


def name_of(function: Any) -> tuple[str, str] | None:
    """`None` for others, and for one that has nothing but code, whose module a worker need not import."""
    if type(function) not in (FunctionType, Cached) or function.__module__ not in _heap.job_modules:
        return None
    module, name = function.__module__, getattr(function, "__qualname__", "")
    if not _classes.is_importable(sys.modules.get(module)):
        return None
    found = _read(sys.modules[module], name)
    if not _globals.is_remote(found) or found._function.function is not function:
        return None
    if type(function) is Cached or function.__closure__ or vars(function):
        return module, name
    defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    has_data = _globals.data_names(function) or any(type(it) is tuple or has_identity(it) for it in defaults)
    return (module, name) if has_data else None


def reduce(function: Any, name: tuple[str, str]) -> Any:
    from tenure import _pickling  # That module needs this one.

    if _pickling.reach is not None:
        _pickling.reach.note(function, is_by_value=False)
    return find, (*name, copy_of(function))


def copy_of(function: object) -> Any:
    """`None` if it uses a lock or a generator, which only an import can make."""
    from tenure import _pickling, _sending  # Those modules need this one.

    with contextlib.suppress(Exception):
        handles = _pickling.dump(_sending.CopyPickler(file := io.BytesIO(), protocol=5), function)
        return file.getvalue(), [], handles
    return None


def find(module: str, name: str, copy: Any) -> Any:
    from tenure._code import unsent  # That module needs this one.

    try:
        found = functools.reduce(getattr, name.split("."), importlib.import_module(module))
    except (Exception, SystemExit):
        if copy is None:
            raise
        return _native.unpickle(*copy)
    if copy is not None and unsent.has_any_import_missed_a_file():
        return _native.unpickle(*copy)
    return found._function.function if _globals.is_remote(found) else found


def _read(holder: Any, name: str) -> Any:
    for step in name.split("."):
        holder = getattr(holder, "__dict__", {}).get(step)
    return holder
