"""The JSON files of a run. Each starts with a line that has the format's version and a checksum."""

import json
from typing import Any

from tenure._native import checksum
from tenure._storage import Storage
from tenure.exceptions import ResumeError

VERSION = 6


class DamagedError(Exception):
    """A file is not as it was written."""


def encode(path: str, fields: object) -> bytes:
    body = json.dumps(fields, separators=(",", ":")).encode() + b"\n"
    return _first_line(b"%d" % VERSION, path, body) + b"\n" + body


def read(storage: Storage, path: str) -> Any:
    first_line, _, body = (data := storage.read(path)).partition(b"\n")
    version = first_line.partition(b" ")[2].partition(b" ")[0]
    if first_line != _first_line(version, path, body):
        raise DamagedError(f"{storage.address}/{path} is damaged{_cause_of_damage(path, data)}")
    if int(version) > VERSION:
        raise ResumeError(
            f"The run at {storage.address} has format {int(version)}, and this release of tenure reads "
            f"formats up to {VERSION}. Upgrade tenure."
        )
    return json.loads(body)


def _cause_of_damage(path: str, data: bytes) -> str:
    lines = [line for it in data.splitlines() if (line := it.strip())]
    if len(lines) == 2 and lines[0] == _first_line(b"".join(lines[0].split()[1:2]), path, lines[1] + b"\n"):
        return " (a copy in text mode or an editor has changed its line ends; copy the run byte for byte)"
    return ""


def write(storage: Storage, path: str, fields: object) -> None:
    storage.write(path, encode(path, fields))


def create(storage: Storage, path: str, fields: object) -> bool:
    """Whether the file now has these fields. An earlier try may have succeeded, and lost only its answer."""
    try:
        storage.create(path, data := encode(path, fields))
    except FileExistsError:
        return storage.read(path) == data
    return True


def _first_line(version: bytes, path: str, body: bytes) -> bytes:
    """The checksum covers the path, so that a whole file in the wrong place counts as damaged too."""
    return b"tenure-run %s %s" % (version, checksum(b"%s %s\n%s" % (version, path.encode(), body)).encode())
