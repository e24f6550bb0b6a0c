"""The ways in which a call may hand data to another, apart from its result and its variables.

Only a library that is known to do nothing but compute has none. A wrong guess has a name computed again.
"""

import functools
import io
import os
import re
import sys
import weakref
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from tenure._inspection import modules
from tenure._interpreter.bytecode import names_in, strings_in
from tenure._resume import paths
from tenure._resume.digests import UNREADABLE, is_own
from tenure._resume.inputs import Reach
from tenure._resume.readings import Reading
from tenure._resume.uses import uses_in

FILES, DATABASES = "files", "databases"
ALL = frozenset({FILES, DATABASES})
_ACTORS = "actors"
"""An actor may use any channel, but need not have done so before something has waited for it."""
_SYSTEM = "os"
"""That module reaches files only by `_FILE_CALLS`, some of which are also methods of strings and lists."""
_FILE_CALLS = {name for it in (os, os.path) for name in it.__all__ if callable(getattr(it, name))} - {
    *("basename", "cpu_count", "dirname", "fspath", "getenv", "getpid", "getppid", "getuid", "join"),
    *("sched_getaffinity", "split", "splitext", "times", "uname", "urandom"),
}
_WAITING = {"as_completed", "future", "get", "wait"}

_COMPUTING = (
    "QuantLib abc argparse array bisect builtins calendar cmath collections contextlib copy copyreg csv "
    "dataclasses datetime decimal enum fractions functools hashlib heapq io itertools json logging math "
    "numba numbers numpy operator pandas pathlib pickle polars pyarrow pydantic random "
    "re scipy secrets statistics string struct sys tenure thread threading time types typing uuid "
    "warnings zoneinfo "
)
"""What these can do beyond that has one of the names below."""
_NAMES = {
    re.compile(
        r"open|^Path$|^(read|write|scan|sink)_|^(load|save|dump)(txt|z.*)?$|^to_(csv|p)|file|memmap"
        r"|^(Excel|FileIO$|HDF|genfromtxt$|to_(excel|feather|hdf)$)"
    ): {FILES},
    re.compile(r"sql|database"): {DATABASES},
    re.compile(r"^(get_actor|popen|system)$"): {*ALL},
}
_WRITING = re.compile(r"^(commit|dump|output)$|^(insert|save|sink_|upload|write_)|^to_(csv|f|j|p|sql)|tofile")


class Survey(paths.Finder):
    """The paths in a value, and the channels of its objects."""

    def __init__(self) -> None:
        super().__init__()
        self.channels = set[str]()

    def _name_of(self, definition: Any) -> list[object]:
        is_module = issubclass(type(definition), ModuleType)
        self.channels |= _of_module(
            modules.namespace_of(definition).get("__name__") if is_module else definition.__module__
        )
        if type(definition) is FunctionType:
            self._note_function(definition)
        return super()._name_of(definition)

    def _note_function(self, function: Any) -> None:
        """The script may have imported it under another name."""
        if _SYSTEM in _of_module(function.__module__) and function.__name__ in _FILE_CALLS:
            self.channels.add(FILES)

    def _parts(self, value: Any) -> Iterable[object]:
        parts, module = list(super()._parts(value)), str(type(value).__module__)
        self.channels |= _of_module(value.__module__ if type(value) is type(len) else module)
        if type(value) is type(len):
            self._note_function(value)
        if parts and parts[0] is UNREADABLE and module.startswith("tenure"):
            self.channels.add(_ACTORS)
        elif issubclass(type(value), io.IOBase) and not value.closed and value.writable():
            self.channels.update([] if value is sys.stdout or value is sys.stderr else [FILES])
        return parts


_surveys = weakref.WeakKeyDictionary[Reading, tuple[set[str], set[str]]]()


def of(reach: Reach) -> set[str]:
    """Those of the call and its tasks."""
    found = _of(reach.functions + reach.variables.in_the_driver, reach.readings.values())
    texts = paths_of(reach)
    # A handle may have anything.
    if _ACTORS in found or reach.inputs.pending or any("://" in it for it in texts):
        return set(ALL)
    return found | ({FILES} if texts else set())


def of_the_driver(reach: Reach) -> set[str]:
    """Those that the call may have used by the time that it returns."""
    if any(map(_may_wait, functions := reach.variables.in_the_driver)):
        return of(reach)
    readings = (it for name, it in reach.readings.items() if name not in reach.variables.only_in_workers)
    return _of(functions, readings) & ALL if functions else set()


def _may_wait(function: FunctionType) -> bool:
    names, tenure = names_in(function.__code__), sys.modules["tenure"]
    ways = {id(it) for it in (tenure, tenure.as_completed, tenure.get, tenure.wait)}
    has_a_way = {"future", "tenure"} & names or any(id(function.__globals__.get(it)) in ways for it in names)
    return bool(has_a_way and names & _WAITING)


def may_write(reach: Reach) -> bool:
    """To append to a log does not count."""
    codes = [it.__code__ for it in reach.functions]
    names = set[str]().union(*map(names_in, codes))
    opens = "open" in names and any(
        strings_in(it) & {"r+", "r+b", "w", "w+", "wb", "wt", "x", "xb"} for it in codes
    )
    return opens or any(map(_WRITING.search, names))


def paths_of(reach: Reach) -> set[str]:
    texts = {it for function in reach.functions for it in strings_in(function.__code__)}
    texts |= {os.environ[it] for it in texts.intersection(os.environ)}
    return set(filter(paths.looks_like_one, texts)).union(*(_survey(it)[0] for it in reach.readings.values()))


def _of(functions: list[FunctionType], readings: Iterable[Reading]) -> set[str]:
    found = set[str]().union(*(_survey(it)[1] for it in readings))
    for function in functions:
        imported = uses_in(function.__code__).modules_imported_from(function.__globals__.get("__package__"))
        found.update(*map(_of_module, imported))
        found.update(
            *(it for name, it in _NAMES.items() if any(map(name.search, names_in(function.__code__))))
        )
    if _SYSTEM in found and any(_FILE_CALLS & names_in(it.__code__) for it in functions):
        found.add(FILES)
    return found - {_SYSTEM}


def _survey(reading: Reading) -> tuple[set[str], set[str]]:
    if reading not in _surveys:
        (survey := Survey()).digest([reading.value])
        _surveys[reading] = survey.found, survey.channels
    return _surveys[reading]


@functools.cache
def _of_module(name: object) -> frozenset[str]:
    package = str(name).partition(".")[0].lstrip("_")
    if package in ("os", "posix", "posixpath"):
        return frozenset({_SYSTEM})
    if name is None or package in _COMPUTING.split() or package.startswith("swig_") or is_own(name):
        return frozenset()
    return frozenset({DATABASES}) if package == "sqlite3" else ALL
