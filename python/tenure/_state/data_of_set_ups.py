"""A set-up that reads a file or asks a server may find other data when a later worker repeats it.

That worker refuses the task, so a lost result could not be rebuilt. The results of a worker whose set-up has
read such data are therefore kept.
"""

import contextlib
import functools
import os
from collections.abc import Iterator
from typing import Any

from tenure._native import add_audit_hook, note_native_library

_CODE = ".py", ".pyc", ".so"

_running: list[str] = []


@contextlib.contextmanager
def watching(set_up: str) -> Iterator[None]:
    _add_hook()
    _running.append(set_up)
    try:
        yield
    finally:
        _running.pop()


@functools.cache
def _add_hook() -> None:
    add_audit_hook(["open", "socket.connect", "sqlite3.connect", "subprocess.Popen"], _note)


def _note(event: str, args: tuple[Any, ...]) -> None:
    if _running and (event != "open" or _reads_data(args[0], args[2])):
        note_native_library(f"data in tenure.setup({_running[-1]}, ...)")


def _reads_data(path: Any, flags: int) -> bool:
    is_read = flags & os.O_ACCMODE != os.O_WRONLY
    return is_read and not isinstance(path, int) and not os.fsdecode(path).endswith(_CODE)
