"""Which files in a node's own folders the job's tasks have written. Those need not equal the driver's.

**A file counts only if a worker has seen it being written, or has made a folder that it is in.** Its times
prove nothing: a node's clock may be wrong, and unpacking an old image gives old files new times. The driver
keeps the list, since one task may write what a task on another node reads.
"""

import contextlib
import json
import os
from collections.abc import Iterator

from tenure._code import folders, packages, questions
from tenure._native import Client

PREFIX = packages.REPORT_PREFIX + "output/"

Key = tuple[str | None, str | None]
"""The identity of a folder, and a name in it."""

_reported: set[Key] = set()


class Outputs:
    """The driver's side."""

    def __init__(self) -> None:
        self._names: dict[str | None, set[str]] = {}
        """By the `folders.identity` of their folder. A folder that a worker has made has a slash."""

    def note(self, key: str) -> None:
        folder, name = json.loads(key.removeprefix(PREFIX))
        self._names.setdefault(folder, set()).add(name)

    def has(self, keys: list[Key]) -> bool:
        """Whether it has any of them. One with no name stands for all in its folder."""
        return any(it in self._names and (name is None or name in self._names[it]) for it, name in keys)

    def has_file(self, path: str) -> bool:
        return self.has(list(_keys_of(path)))


def _keys_of(path: str) -> Iterator[Key]:
    """Its own, and then those of the folders above it."""
    with contextlib.suppress(OSError):  # A link on the way is being replaced.
        path = os.path.realpath(path) + "/" * path.endswith("/")
    while name := os.path.basename(entry := path.rstrip("/")):
        yield folders.identity(folder := os.path.dirname(entry)), name + "/" * (entry != path)
        path = f"{folder}/"


def report(client: Client, path: str) -> None:
    """With a slash, it is a folder that this worker is about to make."""
    if client.is_open and (key := next(_keys_of(path), (None, None))) not in _reported and key[0] is not None:
        client.want(PREFIX + json.dumps(key))
        _reported.add(key)


def has(client: Client, path: str) -> bool:
    keys = list(_keys_of(path))
    return not _reported.isdisjoint(keys) or bool(questions.ask(client, "is_output", keys))


def has_any_in(client: Client, folder: str) -> bool:
    keys = [(folders.identity(folder), None), *_keys_of(f"{folder}/")]
    return bool(questions.ask(client, "is_output", keys))


def stamp_of(path: str) -> object:
    """It changes when the file is written or replaced, and not with its permissions."""
    with contextlib.suppress(OSError, ValueError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None
