"""A worker that imports one of the caller's modules again must not empty a file that the caller is writing.

A forked worker would not run the module at all. So what the import writes to such a file is dropped, since
the caller has written it already, and later writes begin at the file's end.
"""

import builtins
import contextlib
import fcntl
import io
import os
import stat
import tempfile
import threading
from collections.abc import Iterator
from typing import Any

File = tuple[str, int]
"""Its name and inode. Machines that share a disk number its device differently."""


def being_written() -> set[File]:
    """The regular files that this process has open for writing, apart from its standard streams."""
    found = set()
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It has been closed.
            status, mode = os.fstat(number), fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE
            if number > 2 and mode == os.O_WRONLY and stat.S_ISREG(status.st_mode) and status.st_nlink:
                found.add((os.path.basename(os.readlink(f"/proc/self/fd/{number}")), status.st_ino))
    return found


@contextlib.contextmanager
def protecting(files: set[File]) -> Iterator[None]:
    stand_ins = {module: _Open(module.open, files) for module in (builtins, io)}
    for module, stand_in in stand_ins.items():
        vars(module)["open"] = stand_in
    try:
        yield
    finally:
        for module, stand_in in stand_ins.items():
            if module.open is stand_in:
                vars(module)["open"] = stand_in.__wrapped__
            stand_in.finish()


def _open_scratch_file(path: object, flags: int) -> int:
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


def _move_to(path: str, scratch: int) -> None:
    """It does not use `O_APPEND`, with which a write after a `seek` would go to the wrong place."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        end = file.seek(0, os.SEEK_END)
        # The caller may still have its heading in a buffer, and will write that over whatever is there.
        file.write(os.pread(scratch, max(os.fstat(scratch).st_size - end, 0), end))
        file.flush()
        os.dup2(file.fileno(), scratch, inheritable=False)


class _Open:
    """Stands for `open`. A module may keep it, so once it is finished it only passes calls on."""

    def __init__(self, real: Any, files: set[File]) -> None:
        self.__wrapped__, self._files, self._thread = real, files, threading.get_ident()
        self._held_back: list[tuple[Any, str]] = []

    def __call__(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if not self._would_empty(file, mode) or options.get("opener"):
            return self.__wrapped__(file, mode, *args, **options)
        options["opener"] = _open_scratch_file
        self._held_back.append(
            (opened := self.__wrapped__(file, mode, *args, **options), os.path.realpath(file))
        )
        return opened

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "__wrapped__"), name)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (builtins, "open")

    def finish(self) -> None:
        held_back, self._held_back, self._files = self._held_back, [], set()
        for opened, path in held_back:
            with contextlib.suppress(ValueError):  # It is closed.
                opened.flush()
                _move_to(path, opened.fileno())

    def _would_empty(self, file: Any, mode: str) -> bool:
        if not self._files or threading.get_ident() != self._thread or "w" not in mode or "+" in mode:
            return False
        with contextlib.suppress(OSError, TypeError, ValueError):
            return (
                os.path.basename(os.path.realpath(os.fsdecode(file))),
                os.stat(file).st_ino,
            ) in self._files
        return False
