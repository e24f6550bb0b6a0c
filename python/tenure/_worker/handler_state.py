"""A digest of the data that an exit handler refers to, which shows whether tasks have given it work."""

import contextlib
import copyreg
import functools
import hashlib
import io
import logging
import os
import pickle
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tenure._worker.unclosed import is_appending


def is_installed(file: str) -> bool:
    return "-packages/" in file or file.startswith((os.path.dirname(os.__file__), "<frozen"))


def state_of(call: functools.partial[object]) -> bytes | None:
    """`None` for a method of a library's object that hides its state, such as a writer's `close`."""
    digest = hashlib.sha256()
    pickler = _StatePickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL)
    try:
        pickler.dump(call)
    except Exception:
        return None
    owner = getattr(call.func, "__self__", None)
    is_a_librarys = not isinstance(owner, ModuleType | None) and not _is_of_job(type(owner))
    return None if is_a_librarys and pickler.has_met_hidden_state else digest.digest()


def _is_of_job(holder: type | ModuleType) -> bool:
    module = sys.modules.get(holder.__module__) if isinstance(holder, type) else holder
    file = getattr(module, "__file__", None)
    return isinstance(file, str) and not is_installed(file)


class _StatePickler(pickle.Pickler):
    has_met_hidden_state = False

    def persistent_id(self, value: Any) -> int | None:
        if isinstance(value, io.IOBase) and not isinstance(value, io.StringIO | io.BytesIO):
            with contextlib.suppress(OSError, ValueError):
                # A log that all append to is flushed anyway, and its last line is the caller's to write.
                return 0 if is_appending(value.fileno()) else os.lseek(value.fileno(), 0, os.SEEK_CUR)
            return 0
        if issubclass(type(value), getattr(sys.modules.get("sqlite3"), "Connection", ())):
            with contextlib.suppress(Exception):
                return int(value.in_transaction)
            return 0
        # To pickle a handle would give it a name.
        is_own = str(type(value).__module__).partition(".")[0] == "tenure"
        return 0 if is_own or isinstance(value, type | ModuleType | logging.Logger) else None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, MethodType | classmethod | staticmethod):
            return list, (), [getattr(value, "__self__", None), value.__func__]
        if isinstance(value, FunctionType):
            cells = [it.cell_contents for it in value.__closure__ or ()]
            return list, (), [cells, _named_by(value), value.__defaults__]
        try:
            if type(value) in copyreg.dispatch_table:
                return NotImplemented
            return value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        except Exception:
            self.has_met_hidden_state = True
            return list, ()


def _named_by(function: FunctionType) -> list[object]:
    """Its globals, and the attributes that it may take from the job's modules and classes among them."""
    names = [] if is_installed(function.__code__.co_filename) else list(_names_in(function.__code__))
    found: list[object] = [function.__globals__.get(it) for it in names]
    searched: set[int] = set()
    for value in found:
        holder = value if isinstance(value, type | ModuleType) else type(value)
        if id(holder) not in searched and _is_of_job(holder):
            found.extend(vars(holder).get(it) for it in names)
        searched.add(id(holder))
    return found


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names_in(constant)
