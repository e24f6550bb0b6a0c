"""A worker that imports one of the caller's modules again must not empty a file of the caller's.

That is one that the caller is writing, or that one of its imports has written. A forked worker would not run
the module at all. So what the import writes to such a file is dropped, since the caller has written it
already, and later writes begin at the file's end. Until then the import can read back what it wrote.
"""

import builtins
import contextlib
import fcntl
import io
import os
import re
import stat
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator
from typing import IO, Any

File = tuple[str, int]
"""Its name and inode. Machines that share a disk number its device differently."""
Files = dict[File, int]
"""Each with a time when it was modified. An older file with the same inode is another machine's own."""

MAY_EMPTY_A_FILE = re.compile(rb"""["'][bt]?w[bt+]?["']|\.(write_text|write_bytes|to_csv)\b""")
NATIVE_WRITERS = {
    "Popen",
    "check_call",
    "duckdb",
    "executescript",
    "popen",
    "sqlite3",
    "subprocess",
    "system",
}
"""With these an import may go on to fill the real file, which must then be empty, or it has all twice."""

_STILL_OPEN = 0
written_by_imports: set[str] = set()

of_driver: Files = {}
"""In a worker, the files that a driver with arguments had at `init`, or as it sent a module."""


def of_this_process() -> Files:
    """They are regular files, and none of its standard streams."""
    found = {}
    for path in written_by_imports.copy():
        with contextlib.suppress(OSError):  # It has been removed.
            if stat.S_ISREG((status := os.stat(path)).st_mode):
                found[os.path.basename(path), status.st_ino] = status.st_mtime_ns
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It has been closed.
            status, mode = os.fstat(number), fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE
            file = os.path.basename(os.readlink(_path_of(number))), status.st_ino
            is_written = mode == os.O_WRONLY or (mode == os.O_RDWR and file in found)
            if number > 2 and is_written and stat.S_ISREG(status.st_mode) and status.st_nlink:
                found[file] = _STILL_OPEN
    return found


def at_risk_from_arguments() -> list[tuple[str, int, int]]:
    """Workers have this process's command line, and a module may open a file that it names."""
    return [(*file, time) for file, time in of_this_process().items()] if sys.argv[1:] else []


def note_drivers(files: Iterable[tuple[str, int, int]]) -> None:
    of_driver.update(((name, inode), time) for name, inode, time in files)


def noting() -> contextlib.AbstractContextManager[None]:
    """For an import of the caller's."""
    return _standing_in(_Opened(written_by_imports, {}))


def protecting(files: Files) -> contextlib.AbstractContextManager[None]:
    return _standing_in(_Opened(set(), files))


@contextlib.contextmanager
def _standing_in(opened: "_Opened") -> Iterator[None]:
    stand_ins = {module: _Open(module.open, opened) for module in (builtins, io)}
    for module, stand_in in stand_ins.items():
        vars(module)["open"] = stand_in
    try:
        yield
    finally:
        for module, stand_in in stand_ins.items():
            if module.open is stand_in:
                vars(module)["open"] = stand_in.__wrapped__
        opened.finish()


def _move_to(path: str, scratch: int, is_readable: bool, is_still_open: bool) -> None:
    """It does not add `O_APPEND`, with which a write after a `seek` would go to the wrong place."""
    flags = os.O_CREAT | (os.O_RDWR if is_readable else os.O_WRONLY)
    with os.fdopen(os.open(path, flags, 0o666), "wb") as file, open(_path_of(scratch), "rb") as written:
        end, position = file.seek(0, os.SEEK_END), os.lseek(scratch, 0, os.SEEK_CUR)
        appends = fcntl.fcntl(scratch, fcntl.F_GETFL) & os.O_APPEND
        if is_still_open and not appends:
            # The caller may still have its heading in a buffer, and will write that over whatever is there.
            written.seek(end)
            file.write(written.read())
        if is_readable and position < os.fstat(scratch).st_size:  # The import has gone back, to read it.
            file.seek(position)
        file.flush()
        fcntl.fcntl(file, fcntl.F_SETFL, appends)
        os.dup2(file.fileno(), scratch, inheritable=False)


def _read_on_from(path: str, scratch: int) -> None:
    """A reader that the import keeps must see later writes, and its locks must be on the real file."""
    with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
        file.seek(os.lseek(scratch, 0, os.SEEK_CUR))
        os.dup2(file.fileno(), scratch, inheritable=False)


def _path_of(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


class _Opened:
    """The files that one import opens."""

    def __init__(self, emptied: set[str], protected: Files) -> None:
        self._emptied, self._protected = emptied, protected
        self.thread: int | None = threading.get_ident()
        self._scratch_files: dict[str, IO[bytes]] = {}
        self._held_back: list[tuple[Any, str]] = []

    def open(self, real: Any, file: Any, mode: str, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
        if "w" not in mode and not self._scratch_files:
            return real(file, mode, *args, **options)
        try:
            path = os.path.realpath(os.fsdecode(file))
        except (OSError, TypeError, ValueError):  # It is a descriptor, or `open` has a better error.
            return real(file, mode, *args, **options)
        if path in self._scratch_files and self._time_of(path) is None:  # The import has removed or moved it.
            self._scratch_files.pop(path).close()
        if {"b", "+"} <= set(mode):  # Processes may share that kind with `mmap`, so it must be the real file.
            if path in self._scratch_files:
                self._scratch_files.pop(path).close()
        elif "w" in mode:
            self._emptied.add(path)
            if path not in self._scratch_files and self._time_of(path) is not None:
                self._scratch_files[path] = tempfile.TemporaryFile()  # noqa: SIM115
        if (scratch := self._scratch_files.get(path)) is not None:
            options["opener"] = lambda _, flags: os.open(_path_of(scratch.fileno()), flags)
        opened = real(file, mode, *args, **options)
        self._held_back += [] if scratch is None else [(opened, path)]
        return opened

    def finish(self) -> None:
        held_back, self._held_back, self.thread = self._held_back, [], None
        for opened, path in held_back:
            with contextlib.suppress(ValueError):  # It is closed.
                opened.flush()
                if opened.writable():
                    _move_to(path, opened.fileno(), opened.readable(), self._time_of(path) == _STILL_OPEN)
                else:
                    _read_on_from(path, opened.fileno())
        for scratch in self._scratch_files.values():
            scratch.close()

    def _time_of(self, path: str) -> int | None:
        """`None` unless it is protected."""
        with contextlib.suppress(OSError, KeyError):
            status = os.stat(path)
            time = self._protected[os.path.basename(path), status.st_ino]
            return time if status.st_mtime_ns >= time else None
        return None


class _Open:
    """Stands for `open`. A module may keep it, so once the import has ended it only passes calls on."""

    def __init__(self, real: Any, opened: _Opened) -> None:
        self.__wrapped__, self._opened = real, opened

    def __call__(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if threading.get_ident() != self._opened.thread or options.get("opener"):
            return self.__wrapped__(file, mode, *args, **options)
        return self._opened.open(self.__wrapped__, file, mode, args, options)

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "__wrapped__"), name)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (builtins, "open")
