"""A digest of the data that an exit handler refers to, which shows whether tasks have given it work."""

import collections
import contextlib
import contextvars
import copyreg
import csv
import datetime
import functools
import gc
import hashlib
import inspect
import io
import logging
import numbers
import os
import pathlib
import pickle
import queue
import sys
import threading
import weakref
from collections.abc import Iterator
from types import CodeType, FunctionType, MappingProxyType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tenure._interpreter import bytecode
from tenure._worker.unclosed import is_appending

_WITHOUT_DATA = ("_thread", "_abc", "_struct", "socket", "ssl", "select", "weakref")
"""The modules whose objects hold no rows though they cannot be pickled, such as locks."""

_READ_IN_LIBRARIES = (FunctionType, list, collections.deque, queue.Queue, queue.SimpleQueue)
"""Of the globals that a library's function names. The rest are mostly caches, which any task changes."""

_OWN_FOLDER = os.path.dirname(os.path.dirname(__file__)) + "/"
_CSV_WRITER = type(csv.writer(io.StringIO()))

_CONSTANTS = (str, bytes, numbers.Number, pathlib.PurePath, datetime.date, type, logging.Logger, type(None))


def is_installed(file: str) -> bool:
    return "-packages/" in file or _is_standard(file)


def _is_standard(file: str) -> bool:
    return "-packages/" not in file and file.startswith((os.path.dirname(os.__file__), "<frozen"))


def state_of(call: functools.partial[object]) -> bytes | None:
    """`None` if any of it cannot be read, since tasks may have changed that part."""
    digest = hashlib.sha256()
    pickler = _StatePickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL)
    try:
        pickler.dump(call)
    except Exception:
        return None
    owner = getattr(call.func, "__self__", None)
    is_a_librarys = not isinstance(owner, ModuleType | None) and not _is_of_job(type(owner))
    return None if is_a_librarys and pickler.has_met_hidden_state else digest.digest()


def used_by(method: FunctionType, value: object) -> list[object]:
    """The attributes that it and the methods which it calls use, or the whole object if that is unclear."""
    methods, found = [method], list[object]()
    for each in methods:
        if (names := bytecode.attributes_of_self(each.__code__)) is None:
            return [value]
        for name in sorted(names):
            attribute = inspect.getattr_static(value, name, value)
            if isinstance(attribute, FunctionType):
                methods += [] if attribute in methods else [attribute]
            elif hasattr(type(attribute), "__get__"):
                return [value]
            found.append(attribute)
    return found


def _is_of_job(holder: object) -> bool:
    module = holder if isinstance(holder, ModuleType) else sys.modules.get(holder.__module__)
    file = getattr(module, "__file__", None)
    return isinstance(file, str) and not is_installed(file)


class _StatePickler(pickle.Pickler):
    has_met_hidden_state = False

    def persistent_id(self, value: Any) -> int | None:
        if isinstance(value, io.IOBase) and not isinstance(value, io.StringIO | io.BytesIO):
            with contextlib.suppress(OSError, ValueError):
                # A log that all append to is flushed anyway, and its last line is the caller's to write.
                has_pid = str(os.getpid()) in os.path.basename(str(getattr(value, "name", "")))
                is_common = is_appending(value.fileno()) and not has_pid
                return 0 if is_common else os.lseek(value.fileno(), 0, os.SEEK_CUR)
            return 0
        if issubclass(type(value), getattr(sys.modules.get("sqlite3"), "Connection", ())):
            with contextlib.suppress(Exception):  # It is closed.
                return hash((value.in_transaction, _changes_in_memory(value)))
            return 0
        # To pickle a handle would give it a name.
        is_own = str(type(value).__module__).partition(".")[0] == "tenure"
        return 0 if is_own or isinstance(value, type | ModuleType) else None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, MethodType | classmethod | staticmethod):
            return list, (), [getattr(value, "__self__", None), value.__func__]
        if isinstance(value, FunctionType):
            cells = [it.cell_contents for it in value.__closure__ or ()]
            own = None if is_installed(value.__code__.co_filename) else [vars(value), value.__kwdefaults__]
            return list, (), [cells, _named_by(value), value.__defaults__, own]
        if isinstance(value, weakref.finalize):
            return list, (), [(value.peek() or ())[1:]]
        if isinstance(value, logging.Logger):
            return list, (), [[it for it in value.handlers if _is_of_job(type(it))]]
        if isinstance(value, functools._lru_cache_wrapper) and _is_of_job(value):
            return list, (), [vars(value), _mutable_entries(value)]
        try:
            if type(value) in copyreg.dispatch_table:
                return NotImplemented
            return value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        except Exception:
            self.has_met_hidden_state = True
            return list, (), [_contents_of(value)]


def _contents_of(value: Any) -> object:
    """For what cannot be pickled. It raises if there is no other way to read it."""
    if isinstance(value, queue.SimpleQueue):
        return value.qsize()
    if isinstance(value, threading.local):
        by_thread = [it for it in gc.get_referents(value) if isinstance(it, dict)]
        return [it for each in by_thread for it in each.values() if it != {}]
    if isinstance(value, MappingProxyType | contextvars.Context):
        return list(value.values())
    if isinstance(value, property):
        return value.fget
    if isinstance(value, weakref.ref):
        return value()
    if isinstance(value, _CSV_WRITER):
        return [it.__self__ for it in gc.get_referents(value) if hasattr(it, "__self__")]
    if type(value).__module__ in _WITHOUT_DATA:
        return None
    with memoryview(value) as view:
        return None if view.readonly else hashlib.sha256(view).digest()


def _mutable_entries(cached: object) -> list[object]:
    """A task that only fills a cache with a constant, such as a log's path, leaves nothing to save."""
    held = gc.get_referents(cached)  # A bounded cache gives its entries, and any other only its table.
    table = [it for it in held if isinstance(it, dict) and it is not vars(cached)][-1]
    entries = [it for it in [*held, *table.values()] if type(it).__name__ != "_lru_list_elem"]
    return [it for it in entries if it is not table and not _is_constant(it)]


def _is_constant(value: object) -> bool:
    if isinstance(value, io.TextIOWrapper | io.BufferedWriter):
        return value.closed or is_appending(value.fileno())
    return all(map(_is_constant, value)) if isinstance(value, tuple) else isinstance(value, _CONSTANTS)


def _changes_in_memory(connection: Any) -> int:
    """What an SQLite connection has committed to a file needs no handler."""
    with contextlib.suppress(Exception):  # Another thread has made it.
        cursor = sys.modules["sqlite3"].Cursor(connection)
        if all(file for _, _, file in cursor.execute("pragma database_list").fetchall()):
            return 0
        return int(connection.total_changes + cursor.execute("pragma schema_version").fetchall()[0][0])
    return int(connection.total_changes)


def _named_by(function: FunctionType) -> list[object]:
    """Its globals, and the attributes that it may take from the modules and the job's classes among them."""
    if _is_standard(file := function.__code__.co_filename) or file.startswith(_OWN_FOLDER):
        return []
    names = list(_names_in(function.__code__))
    found: list[object] = [function.__globals__.get(it) for it in names]
    searched: set[int] = set()
    for value in found:
        holder = value if isinstance(value, type | ModuleType) else type(value)
        for place in holder.__mro__ if isinstance(holder, type) else [holder]:
            if id(place) not in searched and (_is_of_job(place) or _is_a_librarys_module(place)):
                found.extend(vars(place).get(it) for it in names)
            searched.add(id(place))
    return [it for it in found if not is_installed(file) or isinstance(it, _READ_IN_LIBRARIES)]


def _is_a_librarys_module(holder: object) -> bool:
    return isinstance(holder, ModuleType) and "-packages/" in str(vars(holder).get("__file__"))


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names_in(constant)
