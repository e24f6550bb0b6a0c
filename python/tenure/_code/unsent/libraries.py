"""Native code lists folders with no audit event, and may take one that lacks its files for an empty table.

**Such a listing is judged as `os.listdir` is.** The readers of Arrow and Polars show their patterns, so those
may list a folder in which the driver has only other files.
"""

import contextlib
import functools
import os
import posix
import re
import sys
from collections.abc import Iterator
from typing import Any

from tenure._code.stand_ins import StandIn
from tenure._code.unsent import callers, missing, places
from tenure._native import NativeFiles, Signs

_READERS = {
    "polars": [f"{verb}_{it}" for verb in ("read", "scan") for it in ("csv", "ipc", "ndjson", "parquet")],
    "pyarrow.dataset": ["dataset"],  # pandas reads a folder through this.
}
_PATH = re.compile(rb"\x81\xa5inner([\xa0-\xbf]|\xd9.|\xda..)", re.DOTALL)
"""In the MessagePack of a Polars plan, the start of a path, with its length."""
_is_watching = False
_of_readers: set[str] = set()
"""The folders whose listings, and those below them, are judged by a reader's pattern."""


def watch() -> None:
    global _is_watching
    _is_watching = True
    NativeFiles.take_listings()
    for name in _READERS:
        note_import(name)


def check_listings() -> None:
    """Raises if the driver would find more in a folder that native code has listed since the last call."""
    for path in NativeFiles.take_listings() if _is_watching else ():
        folder, pattern = _split(path)
        with contextlib.suppress(OSError):  # The worker's directory has been removed.
            if not any(places.is_within(os.path.abspath(folder), it) for it in _of_readers):
                here = posix.getcwd()  # A folder that was listed by its descriptor has a full path.
                is_below = here != "/" and places.is_within(folder, here)
                missing.check_listing(os.path.relpath(folder, here) if is_below else folder, pattern)


def note_signs(signs: Signs) -> None:
    """While those hold, `check_listings` has nothing to do."""
    if signs.add_variables(globals(), "_is_watching") == [True]:
        signs.add_call(False, NativeFiles.has_notes)


def _split(path: str) -> tuple[str, str]:
    """A folder, and the pattern within it."""
    if os.path.isdir(path) or not set(path) & set("*?["):
        return path, "*"
    folder, pattern = callers.pattern_of("glob.glob/2", (path, True, None, None))
    return str(folder), pattern


def note_import(name: str) -> None:
    if not _is_watching or name not in _READERS or (module := sys.modules.get(name)) is None:
        return
    if name == "polars" and hasattr(module, "LazyFrame"):
        _watch_lazy_frames(module.LazyFrame)
    for reader in filter(None, map(vars(module).get, _READERS[name])):
        if not isinstance(reader, _Reader):
            checked = _Reader(reader, reader.__module__)
            for home in module, sys.modules[reader.__module__]:
                vars(home)[reader.__name__] = checked


class _Reader(StandIn):
    def __call__(self, *args: Any, **options: Any) -> object:
        source = args[0] if args else options.get("source")
        is_local = type(options.get("filesystem")).__name__ in ("LocalFileSystem", "NoneType")
        for path in map(places.text_of, source if isinstance(source, list | tuple) else [source]):
            if is_local and path:
                _check(path)
        return self.__wrapped__(*args, **options)


def _check(path: str) -> None:
    if (is_a_folder := os.path.isdir(path)) or (set(path) & set("*?[") and "://" not in path):
        folder, pattern = _split(path)
        _of_readers.add(os.path.abspath(folder))
        missing.check_listing(folder, "**/[!_]*" if is_a_folder else pattern)


@functools.cache
def _watch_lazy_frames(kind: Any) -> None:
    """One that the caller has made passes no reader here. A task may still add to it, and return it."""
    load, collect, lacking = kind.__setstate__, kind.collect, set[str]()

    @functools.wraps(load)
    def load_and_note(frame: Any, plan: bytes) -> None:
        load(frame, plan)
        for path in _paths_in(plan):
            try:
                _check(path)
            except places.UnsentDataError:
                lacking.add(path)

    @functools.wraps(collect)
    def check_and_collect(frame: Any, *args: Any, **options: Any) -> object:
        plan = b""
        with contextlib.suppress(Exception):  # Then it has a function that cannot be pickled.
            plan = frame.__getstate__() if lacking else b""
        for path in lacking.intersection(_paths_in(plan)):
            _check(path)
        return collect(frame, *args, **options)

    kind.__setstate__, kind.collect = load_and_note, check_and_collect


def _paths_in(plan: bytes) -> Iterator[str]:
    """Polars has no way to ask for them without listing their folders."""
    for found in _PATH.finditer(plan):
        length = found[1][0] & 0x1F if len(found[1]) == 1 else int.from_bytes(found[1][1:])
        yield os.fsdecode(plan[found.end() : found.end() + length])
