"""What a worker asks its driver about the driver's files, as they are now. No answer is kept."""

import contextlib
import functools
import json
import os
import pkgutil
import stat
import sys
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

from tenure._code import left_out, local
from tenure._native import Client, file_checksum, note_doubt

PREFIX = "question/"

Subjects = dict[str, Callable[..., object]]
"""The function that answers each."""

_MOST_NAMES = 1000

_SAFE_SUBJECTS = {
    "cleared",
    "first_draw",
    "has_data",
    "has_imported",
    "import_variables",
    "is_on_path",
    "is_only_advanced",
    "is_unseeded",
    "left_changed",
    "left_out",
    "loss_of_files",
    "outputs",
    "saved_at_exit",
    "value_of_import",
}
"""Any other answer, such as a listing or a checksum, changes with the driver's files, so it causes doubt."""


def ask(client: Client, subject: str, *arguments: object) -> Any:
    """`None` if the driver cannot tell."""
    if not client.is_open:
        return None
    if subject not in _SAFE_SUBJECTS:
        note_doubt("its worker has looked at the driver's folders")
    return json.loads(client.want(key_of(subject, *arguments)))


def key_of(subject: str, *arguments: object) -> str:
    """Each is unique, so that no old answer is given."""
    return PREFIX + json.dumps([os.urandom(8).hex(), subject, arguments])


def answer(key: str, others: Subjects) -> bytes:
    """The driver's side. `others` are the subjects that other modules know about."""
    subjects: Subjects = {
        "listing": lambda folder, pattern: list(islice(_data_in(folder, pattern), _MOST_NAMES)),
        "modules": lambda folder: [(it.name, it.ispkg) for it in pkgutil.iter_modules([folder])],
        "existing": lambda paths: list(filter(_is_data, paths)),
        "files": lambda paths: list(filter(os.path.isfile, paths)),
        "has_data": _is_data,
        "has_imported": lambda name: name in sys.modules,
        "left_out": left_out.matching,
        "size": os.path.getsize,
        "content": content_of,
        **others,
    }
    with contextlib.suppress(Exception):
        _, subject, arguments = json.loads(key.removeprefix(PREFIX))
        return json.dumps(subjects[subject](*arguments)).encode()
    return b"null"


def _is_data(path: str) -> bool:
    """A hidden folder is a tool's, or each machine's own."""
    return os.path.exists(path) and not (os.path.basename(path).startswith(".") and os.path.isdir(path))


def _data_in(folder: str, pattern: str) -> Iterator[str]:
    import glob

    for name in glob.iglob(pattern, root_dir=folder, recursive=True):
        if "__pycache__" not in name and (pattern.endswith(".py") or not name.endswith(local.CODE_SUFFIXES)):
            yield name


def content_of(path: str) -> str | None:
    """Equal for equal files, and `None` for anything else."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return _checksum(path, status.st_size, status.st_ctime_ns)
    return None


@functools.lru_cache(maxsize=4096)
def _checksum(path: str, size: int, change_time_ns: int) -> str | None:
    return file_checksum(path)
