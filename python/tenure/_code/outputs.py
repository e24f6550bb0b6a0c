"""Which files in a node's own folders the job's tasks have written. Those need not equal the driver's.

**A file counts only if a worker has seen it being written.** Its times prove nothing: a node's clock may be
wrong, and unpacking an old image gives old files new times. The driver keeps the list, since one task may
write what a task on another node reads.
"""

import contextlib
import json
import os

from tenure._code import folders, packages, questions
from tenure._native import Client

PREFIX = packages.REPORT_PREFIX + "output/"

_reported: set[tuple[str | None, str]] = set()


class Outputs:
    """The driver's side."""

    def __init__(self) -> None:
        self._names: dict[str, set[str]] = {}
        """By the `folders.identity` of their folder."""

    def note(self, key: str) -> None:
        folder, name = json.loads(key.removeprefix(PREFIX))
        self._names.setdefault(folder, set()).add(name)

    def has(self, folder: str, name: str | None) -> bool:
        return folder in self._names and (name is None or name in self._names[folder])


def _key_of(path: str) -> tuple[str | None, str]:
    with contextlib.suppress(OSError):  # A link on the way is being replaced.
        path = os.path.realpath(path)
    folder, name = os.path.split(path)
    return folders.identity(folder), name


def report(client: Client, path: str) -> None:
    if client.is_open and (key := _key_of(path)) not in _reported and key[0] is not None:
        client.want(PREFIX + json.dumps(key))
        _reported.add(key)


def has(client: Client, path: str) -> bool:
    return (key := _key_of(path)) in _reported or bool(questions.ask(client, "is_output", *key))


def has_any_in(client: Client, folder: str) -> bool:
    return bool(questions.ask(client, "is_output", folders.identity(folder), None))


def stamp_of(path: str) -> object:
    """It changes when the file is written or replaced, and not with its permissions."""
    with contextlib.suppress(OSError, ValueError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None
