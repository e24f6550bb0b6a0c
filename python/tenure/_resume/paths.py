"""Looks for the paths of files in values, since a call that is made again may write those again."""

import contextlib
import itertools
import os
import pickletools
import re
import sys
from collections.abc import Iterable
from typing import Any

from tenure._resume.digests import Digester

_FILE_NAME = re.compile(r"\.[^\W\d]\w*$")


def looks_like_one(text: str) -> bool:
    is_file_name = _FILE_NAME.search(text) is not None and text.partition(".")[0] not in sys.modules
    return is_file_name or "/" in text or text.startswith("pathlib")


def are_in_pickle(data: bytes, most_opcodes: int) -> bool | None:
    """`None` if it is too long to tell."""
    opcodes = pickletools.genops(data)
    if any(
        map(looks_like_one, {it for _, it, _ in itertools.islice(opcodes, most_opcodes) if type(it) is str})
    ):
        return True
    return None if next(opcodes, None) else False


def among(value: object) -> set[str]:
    (finder := Finder()).digest([value])
    return finder.found


def was_written_since(began: float, path: str) -> bool:
    """For a folder, its own files count. Nothing shows when something at an address was written."""
    with contextlib.suppress(OSError, ValueError):
        files = [it.path for it in os.scandir(path)] if os.path.isdir(path) else [path]
        if any(os.path.isfile(it) and os.path.getmtime(it) >= began for it in files):
            return True
    return "://" in path


class Finder(Digester):
    def __init__(self) -> None:
        super().__init__("")
        self.found = set[str]()

    def _parts(self, value: Any) -> Iterable[object]:
        parts = list(super()._parts(value))
        if not callable(value):
            is_path = issubclass(type(value), os.PathLike)
            self.found.update(it for it in parts[1:] if type(it) is str and (is_path or looks_like_one(it)))
        return parts
