"""What a worker asks its driver about the driver's files, as they are now. No answer is kept."""

import contextlib
import functools
import json
import os
import stat
import sys
import time
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

from tenure._code import local
from tenure._native import Client, file_checksum, note_doubt

PREFIX = "question/"

_MOST_NAMES = 1000

_SAFE_SUBJECTS = {"age", "claim", "content", "has_imported", "imported", "shares", "stamp"}
"""Any other answer, such as a listing, changes when the driver writes a new file, so it causes doubt."""


def ask(client: Client, subject: str, *arguments: object) -> Any:
    """`None` if the driver cannot tell. Each key is unique, so that no old answer is given."""
    if not client.is_open:
        return None
    if subject not in _SAFE_SUBJECTS:
        note_doubt("its worker has looked at the driver's folders")
    return json.loads(client.want(PREFIX + json.dumps([os.urandom(8).hex(), subject, arguments])))


def answer(key: str, job_start: float) -> bytes:
    """The driver's side. `job_start` is a reading of `time.monotonic`."""
    subjects: dict[str, Callable[..., object]] = {
        "listing": lambda folder, pattern: list(islice(_data_in(folder, pattern), _MOST_NAMES)),
        "existing": lambda paths: list(filter(os.path.exists, paths)),
        "imported": _imported,
        "has_imported": lambda name: name in sys.modules,
        "claim": _claim,
        "shares": _shares,
        "size": os.path.getsize,
        "stamp": stamp_of,
        "age": lambda: time.monotonic() - job_start,
        "content": lambda path: (content_of(path), time.monotonic() - job_start),
    }
    with contextlib.suppress(Exception):
        _, subject, arguments = json.loads(key.removeprefix(PREFIX))
        return json.dumps(subjects[subject](*arguments)).encode()
    return b"null"


def _imported(module: str) -> object:
    from tenure._code import import_results  # That module needs this one.

    return import_results.of_the_driver(module)


def _claim(module: str, path: str, inode: int) -> object:
    from tenure import _import_reads, _modules, _open_files  # Those modules need this one.

    if (record := _modules.records.get(module)) is None:
        return None
    names = _import_reads.names_read_by(module)
    if b"partition_cols" in record.source():  # A keyword is not among the names.
        names.add("partition_cols")
    return _open_files.claim_on(path, inode, record.start_time, names)


def _shares(module: str, path: str, inode: int) -> bool:
    """Whether the driver has imported that module, and has that very file."""
    from tenure import _modules  # That module needs this one.

    return module in _modules.records and os.stat(path).st_ino == inode


def _data_in(folder: str, pattern: str) -> Iterator[str]:
    import glob

    for name in glob.iglob(pattern, root_dir=folder, recursive=True):
        if "__pycache__" not in name and (pattern.endswith(".py") or not name.endswith(local.CODE_SUFFIXES)):
            yield name


def stamp_of(path: str) -> list[int]:
    """A copy that has kept its file's time of change has the same."""
    status = os.stat(path)
    return [status.st_size, int(status.st_mtime)]


def content_of(path: str) -> str | None:
    """Equal for equal files, and `None` for anything else."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return _checksum(path, status.st_size, status.st_ctime_ns)
    return None


@functools.lru_cache(maxsize=4096)
def _checksum(path: str, size: int, change_time_ns: int) -> str | None:
    return file_checksum(path)
