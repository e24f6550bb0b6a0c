"""A worker fills an entry of a cached function in the directory in which the driver filled it.

Otherwise a loader of a relative path would read another file once the driver has moved. The function still
runs in the worker, since it may be a set-up. Only the driver's moves with `os.chdir` are seen.
"""

import contextlib
import dis
import functools
import gc
import os
import pathlib
import posix
import sys
import threading
import weakref
from types import CodeType, FunctionType, SimpleNamespace
from typing import Any, NamedTuple

from tenure import _caches, _modules, _open_files, _surroundings
from tenure._code import folders
from tenure._wrappers import Cached

Folder = folders.Current | str
Filled = dict[_caches.Name, dict[object, Folder]]
"""By cached function and `_key`, the directory of the call that made the entry."""

_MOST_ENTRIES = 1000
"""A larger cache holds computations, and would be slow to look at."""
_PLAIN = (bool, bytes, float, int, str, type(None), pathlib.PosixPath)
_WRITERS = {"remove", "rmtree", "to_csv", "unlink", "write_bytes", "write_text", *_open_files.NATIVE_WRITERS}
_MODES = {"w", "w+", "w+b", "wb", "wb+", "wt"}


# The driver's side


class _Entry(NamedTuple):
    id: int
    clearings: int | None
    """Those of its function, since a later entry may have the same `id`."""
    folder: folders.Current | None


_entries = weakref.WeakKeyDictionary[Any, dict[object, _Entry]]()
"""By cached function and its own key."""
version = 0
_arrived_at = _surroundings.current_path()
_is_driver = True


@functools.wraps(posix.chdir)
def _chdir(path: Any) -> None:
    global _arrived_at
    if _is_driver:
        with contextlib.suppress(Exception):  # Another thread is filling a cache.
            # After a move that nobody saw, an entry may be from either side of it.
            _note_entries(folders.current() if _surroundings.current_path() == _arrived_at else None)
    _real_chdir(path)
    _arrived_at = _surroundings.current_path()


_chdir.__module__ = "os"  # A pickle has its name.
_real_chdir, os.chdir = os.chdir, _chdir
os.supports_fd.add(_chdir)


def _note_entries(folder: folders.Current | None) -> None:
    global version
    for module in filter(_modules.is_loaded, ("__main__", *_modules.records.copy())):
        for cached in [it for it in _modules._namespace(sys.modules[module]).values() if type(it) is Cached]:
            if 0 < cached.cache_info().currsize <= _MOST_ENTRIES and _is_a_reader(cached):
                _caches.watch(cached)
                known, clearings = _current_entries(cached), _clearings_of(cached)
                table = _table_of(cached)
                keys = (it for it in table.keys() - known.keys() if _key(it) is not None)
                if new := {it: _Entry(id(table[it]), clearings, folder) for it in keys}:
                    _entries[cached], version = known | new, version + 1


def _clearings_of(cached: Any) -> int | None:
    return _caches.clearings.get(_caches._name_of(cached))


def _current_entries(cached: Any) -> dict[object, _Entry]:
    table, clearings = _table_of(cached), _clearings_of(cached)
    entries = _entries.get(cached, {}).items()
    return {key: it for key, it in entries if key in table and it[:2] == (id(table[key]), clearings)}


def _table_of(cached: Any) -> dict[object, object]:
    """The collector lists it after the entries' own parts."""
    return [it for it in gc.get_referents(cached) if type(it) is dict and it is not vars(cached)][-1].copy()


def _is_a_reader(cached: Any) -> bool:
    """One of the job's. One that writes could destroy what the driver has left in the old directory."""
    module, function = vars(cached).get("__module__"), vars(cached).get("__wrapped__")
    is_the_jobs = module == "__main__" or module in _modules.records
    if not is_the_jobs or type(function) is not FunctionType:
        return False
    return not _calls_itself(function.__code__) and not _may_write(function.__code__)


def _calls_itself(code: CodeType) -> bool:
    """A further frame for each call could overflow the stack."""
    return any(it.opname == "LOAD_GLOBAL" and it.argval == code.co_name for it in dis.get_instructions(code))


def _may_write(code: CodeType) -> bool:
    if not _WRITERS.isdisjoint(code.co_names) or any(
        it in _MODES for it in code.co_consts if type(it) is str
    ):
        return True
    return any(_may_write(it) for it in code.co_consts if type(it) is CodeType)


def filled_elsewhere() -> Filled:
    """A task passes on its driver's."""
    if not _is_driver:
        return _filled.copy()
    if not _entries or _surroundings._start.working_dir is not None:
        return {}
    here, found = folders.current(), Filled()
    for cached in list(_entries):
        for key, (_, _, folder) in _current_entries(cached).items():
            if folder not in (None, here) and (plain := _key(key)) is not None:
                found.setdefault(_caches._name_of(cached), {})[plain] = _surroundings.unless_at_start(folder)
    return found


def _key(own: object) -> tuple[object, ...] | None:
    """The same in every process. The cache's own has a bare object before the keywords, and maybe types."""
    parts = [it for it in (own if type(own) is tuple else (own,)) if type(it) is not type]
    plain = tuple(... if type(it) is object else it for it in parts)
    return plain if all(it is ... or _is_plain(it) for it in plain) else None


def _is_plain(value: Any) -> bool:
    return all(map(_is_plain, value)) if type(value) is tuple else type(value) in _PLAIN


# The worker's side

_filled: Filled = {}


def note_start_of_worker() -> None:
    global _is_driver
    _is_driver = False


def expect(filled: Filled) -> None:
    """It comes before the imports of a function's pickle. `lru_cache` looks this name up at each use."""
    _filled.update(filled)
    vars(functools)["_lru_cache_wrapper"] = _Maker


class _OfTheNativeType(type):
    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, Cached)


class _Maker(metaclass=_OfTheNativeType):
    def __new__(cls, function: Any, size: int | None, *parameters: Any) -> Any:
        make: Any = Cached
        inner = function.args[0] if type(function) is functools.partial and function.args else function
        name = _caches._name_of(SimpleNamespace(__wrapped__=inner, **_names_of(function)))
        if name not in _filled:
            return make(function, size, *parameters)
        filler = _Filler(function, name, size)
        cached = make(filler, size, *parameters)
        vars(cached)["cache_clear"] = functools.partial(filler.clear, cached)
        return cached


def _names_of(function: object) -> dict[str, object]:
    return {it: getattr(function, it, None) for it in ("__module__", "__qualname__")}


class _Filler:
    """Is called for the entries that the worker's cache lacks."""

    def __init__(self, function: Any, name: _caches.Name, size: int | None) -> None:
        self._function, self._name, self._size = function, name, size
        self._new_entries, self._is_cleared = 0, False

    def __call__(self, /, *args: Any, **kwargs: Any) -> object:
        drivers = {} if self._is_cleared else _filled.get(self._name, {})
        key = (*args, ..., *(it for pair in kwargs.items() for it in pair)) if kwargs else args
        folder = drivers.get(key) if all(it is ... or _is_plain(it) for it in key) else None
        self._new_entries += folder is None
        may_be_evicted = self._size is not None and self._new_entries + len(drivers) > self._size
        if folder is not None and not may_be_evicted and threading.active_count() == 1:  # All would move.
            # The program may have taken the file along.
            with contextlib.suppress(FileNotFoundError), _surroundings.visiting(folder):
                return self._function(*args, **kwargs)
        return self._function(*args, **kwargs)

    def clear(self, cached: Any) -> None:
        self._is_cleared = True
        _filled.pop(self._name, None)
        Cached.cache_clear(cached)
