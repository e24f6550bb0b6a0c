"""The command line that each of the driver's imports had, and what the import did to the files that it names.

A worker imports the module with that command line, since a module may remove its arguments from `sys.argv`,
and a script may add some later. `_open_files` keeps the import's Python code from emptying such a file again.
Nothing can do so for native code, so a worker that shares the file refuses that import.
"""

import contextlib
import fcntl
import functools
import json
import os
import re
import stat
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from tenure._code import folders, pins
from tenure._native import add_audit_hook

_CLOCK_REALTIME_COARSE = 5
_MOST_ARGUMENTS = 100
"""From each end. Only those are taken for paths, since every import looks at them."""
_READS_IT = re.compile(rb"argv|parse_(known_)?args|docopt|\b(absl|click|typer)\b")
_REMOVES_FROM_IT = re.compile(rb"argv\.(pop|remove)\(|del sys\.argv|sys\.argv(\[[^]]*\])? *=[^=]")
_CLEARS_A_FILE = re.compile(rb"(?i)\b(drop +table|delete +from|os\.remove\(|unlink\()")
_MAY_WRITE = re.compile(
    rb"(?i)(system|popen|subprocess\.|write|save|sink|output_|osfile|\.to_(feather|hdf|parquet))\w*\("
)
"""Without this, it is another program that has changed the file."""
_LOOKS_FOR_A_FILE = re.compile(rb"\b(exists|is_?file|getmtime|st_mtime|FileNotFoundError)\b")
_WRITES_HARMLESSLY = re.compile(rb"""["'][aw][bt]?["']|\b(write_text|write_bytes|to_csv|sqlite3)\b""")
_OF_PYTHON = ["open", "os.rename", "os.utime"]
_EVENTS = [*_OF_PYTHON, "os.system", "sqlite3.connect", "subprocess.Popen"]


class _Import(NamedTuple):
    arguments: list[str]
    inner: list[tuple[str, list[str]]]
    """The imports within it that changed the command line, each with what it left."""
    written_natively: list["_Written"]


class _Written(NamedTuple):
    path: str
    folder: str | None
    """Its `folders.identity`."""
    size: int
    """A worker refuses the import if the file is larger. The import may only be making a saved result."""

    @classmethod
    def of(cls, path: str, size: int = -1) -> "_Written":
        return cls(path, folders.identity(os.path.dirname(path)), size)


_imports: dict[str, _Import] = {}
_under_way: list[str] = []


def named_paths() -> set[str]:
    """Those that any argument may stand for, now or during an import."""
    lines = {id(it): it for it in (sys.argv, *(each.arguments for each in list(_imports.values())))}
    return set().union(*map(_paths_in, lines.values()))


def _paths_in(line: list[str]) -> set[str]:
    words = map(str, line[1:][:_MOST_ARGUMENTS] + line[1:][-_MOST_ARGUMENTS:])
    found = set()
    for text in {it for word in words for it in (word, word.partition("=")[2]) if it and it[0] != "-"}:
        with contextlib.suppress(OSError, ValueError):
            found.add(os.path.abspath(os.path.expanduser(text)))
    return found


def file_time() -> float:
    """What a file would be stamped with now. That clock lags behind `time.time`."""
    return time.clock_gettime(_CLOCK_REALTIME_COARSE)


# The driver's side

_events: list[tuple[str, str]] = []
"""Those of the imports that are under way, each with its path or its command."""
_given_to_native_code: set[str] = set()
_latest: list[str] = []
"""Imports share one list until the command line changes."""


def _now() -> list[str]:
    global _latest
    if (line := getattr(sys, "argv", [])) != _latest:
        _latest = list(map(str, line))
    return _latest


def note_earlier_import(name: str, source: Callable[[], bytes]) -> None:
    """It came before tenure's, and may have removed arguments that the interpreter was given."""
    if _is_worker:
        return
    now, given = _now(), sys.orig_argv
    script = next((at for at, word in enumerate(given) if word in now[:1] or given[at - 1] == "-m"), None)
    first = now if script is None else now[:1] + given[script + 1 :]
    it = _imports[name] = _Import(
        first if first != now and _REMOVES_FROM_IT.search(source()) else now, [], []
    )
    for path in _paths_in(it.arguments) - _being_written().keys() if it.arguments[1:] else ():
        status = _status_of(path)
        is_file = status is not None and stat.S_ISREG(status.st_mode)
        is_its_own = is_file and _READS_IT.search(source()) and _MAY_WRITE.search(source())
        if status and is_its_own and not _WRITES_HARMLESSLY.search(source()):
            it.written_natively.append(_Written.of(path, status.st_size))


@contextlib.contextmanager
def _noting(name: str, sources: Callable[[], Iterable[bytes]]) -> Iterator[None]:
    it = _imports[name] = _Import(_now(), [], [])
    named, first_event = _paths_in(it.arguments), len(_events)
    in_use = _being_written() if named else {}
    inodes = {status.st_ino for status in map(_status_of, in_use) if status}
    before = {path: old for path in named if not (old := _status_of(path)) or old.st_ino not in inodes}
    if named:
        _watch_events()
    _under_way.append(name)
    try:
        yield
    finally:
        _under_way.remove(name)
        for outer in _under_way if _now() != it.arguments else ():
            _imports[outer].inner.append((name, _now()))
        events = _events[first_event:]
        it.written_natively.extend(_written_natively(before, events, sources))
        it.written_natively.extend(map(_Written.of, _kept_natively(named, in_use, events)))
        if not _under_way:
            _given_to_native_code.update(it for event, it in _events if event not in _OF_PYTHON)
            _events.clear()


def was_given_to_native_code(path: str) -> bool:
    """Whether an import has opened it as a database, or has run a command that names it or its folder."""
    folder, name = os.path.split(path)
    return any(name in it or folder in it for it in _given_to_native_code.copy())


@functools.cache
def _watch_events() -> None:
    def note(event: str, args: tuple[Any, ...]) -> None:
        if _under_way and (event != "open" or args[2] & os.O_ACCMODE != os.O_RDONLY):
            subject = args[event in ("os.rename", "subprocess.Popen")]
            is_command = event in ("os.system", "subprocess.Popen")
            with contextlib.suppress(OSError, TypeError, ValueError):
                _events.append(
                    (event, str(subject) if is_command else os.path.realpath(os.fsdecode(subject)))
                )

    add_audit_hook(_EVENTS, note)


def _being_written() -> dict[str, int]:
    """Each path with the flags of its descriptor."""
    found = {}
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):  # It has been closed.
            if (flags := fcntl.fcntl(int(number), fcntl.F_GETFL)) & os.O_ACCMODE != os.O_RDONLY:
                found[os.readlink(f"/proc/self/fd/{number}")] = flags
    return found


def _kept_natively(named: set[str], in_use: dict[str, int], events: list[tuple[str, str]]) -> Iterator[str]:
    """What native code has opened and goes on writing, if its path begins with an argument."""
    for path, flags in _being_written().items() if named else ():
        is_new = path not in in_use and ("open", path) not in events
        is_emptied = flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY and os.path.isfile(path)
        if is_new and is_emptied and path.startswith(tuple(named)):
            yield path


def _status_of(path: str) -> os.stat_result | None:
    with contextlib.suppress(OSError, ValueError):
        return os.stat(path)
    return None


def _written_natively(
    before: dict[str, os.stat_result | None],
    events: list[tuple[str, str]],
    sources: Callable[[], Iterable[bytes]],
) -> Iterator[_Written]:
    for path, old in before.items():
        if (new := _status_of(path)) is None or not stat.S_ISREG(new.st_mode):
            continue
        real = os.path.realpath(path)
        kinds = {event for event, subject in events if subject == real}
        if old is not None and old.st_ino == new.st_ino:
            is_added_to = not kinds and 0 < old.st_size < new.st_size  # Perhaps by another program.
            if is_added_to or old.st_mtime_ns == new.st_mtime_ns:
                continue
        commands = [subject for event, subject in events if event in ("os.system", "subprocess.Popen")]
        own = next(iter(sources()))
        is_native = "sqlite3.connect" in kinds or any(os.path.basename(path) in it for it in commands)
        is_native = is_native or (not kinds and _MAY_WRITE.search(own) is not None)
        if not is_native or not any(map(_READS_IT.search, sources())):
            continue
        # A worker finds a database or a saved result there, and so does not make it again.
        if _CLEARS_A_FILE.search(own) or not ("sqlite3.connect" in kinds or _LOOKS_FOR_A_FILE.search(own)):
            yield _Written.of(path)
        elif "sqlite3.connect" not in kinds:
            yield _Written.of(path, new.st_size)


def for_workers(at_start: list[str]) -> str:
    """It is empty unless an import needs more than the job's command line."""
    is_unchanged = _now()[1:] == at_start[1:]  # A pool's worker has the present one.
    imports = {
        name: it
        for name, it in _imports.copy().items()
        if it.arguments[1:] != at_start[1:] or any(it[1:]) or not is_unchanged
    }
    lines = {id(it.arguments): it.arguments for it in imports.values()}
    numbers = {key: number for number, key in enumerate(lines)}
    entries = {name: (numbers[id(it.arguments)], *it[1:]) for name, it in imports.items()}
    return json.dumps([list(lines.values()), entries]) if entries else ""


# The worker's side

_is_worker = False
_known = ""
_of_the_job: list[str] = []


def follow_driver() -> None:
    global _is_worker
    _is_worker = True
    _of_the_job[:] = sys.argv
    _imports.clear()


def _learn(of_the_driver: str) -> None:
    global _known
    if of_the_driver and of_the_driver != _known:
        lines, entries = json.loads(_known := of_the_driver)
        _imports.update((name, _Import(lines[number], *rest)) for name, (number, *rest) in entries.items())


@contextlib.contextmanager
def _repeating(name: str, it: _Import) -> Iterator[None]:
    for path, folder, size in it.written_natively:
        is_named = path.startswith(tuple(_paths_in(it.arguments)))
        has_grown = (status := _status_of(path)) is not None and status.st_size > size
        if is_named and has_grown and folders.is_same(os.path.dirname(path), folder):
            raise ImportError(
                f"As it is imported, {name} writes to {path} in native code or a subprocess. A worker that "
                "imported it again could empty that file. Write the file in a function, and not at import."
            )
    # An inner import that this worker has made already will not remove its arguments again.
    arguments = next((left for inner, left in reversed(it.inner) if inner in sys.modules), it.arguments)
    is_inner = any(name == inner for outer in _under_way for inner, _ in _imports[outer].inner)
    line, before = sys.argv, sys.argv[:]
    sys.argv[:] = arguments
    _under_way.append(name)
    try:
        yield
    finally:
        _under_way.remove(name)
        if not is_inner and before != arguments:  # Otherwise its changes last, as they did in the driver.
            sys.argv, line[:] = line, before


def around_import(
    name: str, sources: Callable[[], Iterable[bytes]], *, is_first: bool
) -> contextlib.AbstractContextManager[None]:
    """`sources` gives what the import may run of the module's own, and then the modules that it uses."""
    if not _is_worker:
        return _noting(name, sources)
    _learn(pins.now().command_lines)
    if is_first and _under_way:  # The driver lists no import that had the job's command line.
        _imports.setdefault(name, _Import(_of_the_job, [], []))
    return _repeating(name, _imports[name]) if is_first and name in _imports else contextlib.nullcontext()
