"""Guesses whether tasks that came out the same as before may still have written other files.

A result that cannot be saved is computed in every launch. If it has its old digest, that run counts as a
rebuild, and later names keep their values. A guess here can only have those computed again.
"""

import contextlib
import os
import re
from collections.abc import Iterable
from types import FunctionType
from typing import Any

from tenure._interpreter.bytecode import names_in, strings_in
from tenure._resume.digests import Digester

_WRITING = re.compile(r"^(commit|dump|output)$|^(insert|save|sink_|upload|write_)|^to_(csv|f|j|p|sql)|tofile")
_REPLACING_MODES = {"r+", "r+b", "w", "w+", "wb", "wt", "x", "xb"}
_LONGEST_PATH = 4096


def may_write(functions: Iterable[FunctionType]) -> bool:
    """To append to a log does not count."""
    codes = [it.__code__ for it in functions]
    names = set[str]().union(*map(names_in, codes))
    opens = "open" in names and any(strings_in(it) & _REPLACING_MODES for it in codes)
    return opens or any(map(_WRITING.search, names))


def names_a_new_file(value: object, began: float) -> bool:
    """Whether it has the path of something that has been written since then, or an address."""
    (finder := _Texts()).digest([value])
    return any("://" in it or _was_written_since(began, it) for it in finder.found)


def _was_written_since(began: float, path: str) -> bool:
    """For a folder, its own files count."""
    with contextlib.suppress(OSError, ValueError):
        files = [it.path for it in os.scandir(path)] if os.path.isdir(path) else [path]
        return any(os.path.isfile(it) and os.path.getmtime(it) >= began for it in files)
    return False


class _Texts(Digester):
    def __init__(self) -> None:
        super().__init__("")
        self.found = set[str]()

    def _parts(self, value: Any) -> Iterable[object]:
        parts = list(super()._parts(value))
        texts = (
            it for it in parts[1:] if type(it) is str and len(it) < _LONGEST_PATH and not callable(value)
        )
        self.found.update(
            it for it in texts if "/" in it or "." in it or issubclass(type(value), os.PathLike)
        )
        return parts
