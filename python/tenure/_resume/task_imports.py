"""The manifest's entries for imports that the driver's own modules do not show.

A task may import a module only if it exists, or find one in a folder that it has put on its path.
"""

import ast
import contextlib
import functools
import os
import time
from collections.abc import Mapping
from importlib.machinery import PathFinder

from tenure._code import local, questions
from tenure._code.sender import Sender
from tenure._native import checksum, file_checksum

LATE_FILE = "late_file"
"""The kind of one that was written after `init`, as a generated module is."""
KINDS = "existence", "file", "folder", LATE_FILE
_PRESENT, _ABSENT, _LATE = "present", "absent", "late"


class TaskImports:
    """It goes by what there is at `init`, since the job may make other modules as it runs."""

    def __init__(self, root: str) -> None:
        self._root, self._began = os.path.realpath(root), time.time()
        self._names = set[str]().union(*map(local.candidates_in, local.import_paths()))
        self._files: dict[str, str | None] = {}

    def entries(self, code: Sender) -> dict[str, str]:
        states = {it: _ABSENT for it in code.missed.copy() if it not in self._names}
        states |= {it: _PRESENT if it in self._names else _LATE for it in code.frozen.copy()}
        folders = {f"folder {self._key(it)}": local.candidates_in(it) for it in code.searched_by_tasks.copy()}
        entries = {key: "/".join(sorted(it)) for key, it in folders.items()} | self.files(code)
        return entries | {f"existence {name}": it for name, it in states.items()}

    def files(self, code: Sender) -> dict[str, str]:
        """One that a task has written is a result, which may differ from name to name."""
        for path in set(code.found_by_tasks.copy()) - self._files.keys():
            self._files[path] = None if code.outputs.has_file(path) else _checksum(path)
        return {
            f"{LATE_FILE if self.is_new(path) else 'file'} {self._key(path)}": it
            for path, it in self._files.copy().items()
            if it
        }

    def is_new(self, name: str) -> bool:
        with contextlib.suppress(OSError):
            return os.path.getctime(os.path.join(self._root, name)) >= self._began
        return False

    def now(self, key: str, old: Mapping[str, str]) -> str | None:
        kind, _, name = key.partition(" ")
        path, then = os.path.join(self._root, name), old[key]
        if kind == LATE_FILE:  # Until this launch writes it, it is what some other launch has left.
            return (_checksum(path) if self.is_new(name) else None) or then
        if kind == "file" and file_checksum(path) == then:  # The first runs of version 2 have these.
            return then
        if kind == "file":  # Another machine may lack one that is outside the script's folder.
            return _checksum(path) or (then if os.path.isabs(name) else None)
        if kind == "folder":
            new = local.candidates_in(path).difference(then.split("/"))
            return next((it for it in new if f"existence {it}" in old and _has_code(it, [path])), then)
        if then == _PRESENT and name not in self._names:
            return None
        return _PRESENT if then == _ABSENT and name in self._names and _has_code(name) else then

    def _key(self, path: str) -> str:
        return path.removeprefix(f"{self._root}/")


def _checksum(path: str) -> str | None:
    content = questions.content_of(path)
    return content and _without_comments(path, content)


@functools.lru_cache(maxsize=4096)
def _without_comments(path: str, content: str) -> str:
    """A generated module often says when it was generated."""
    with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError), open(path, "rb") as file:
        return checksum(ast.unparse(ast.parse(file.read())).encode()) if path.endswith(".py") else content
    return content


def _has_code(name: str, folders: list[str] | None = None) -> bool:
    """A folder of the job's results may happen to have a module's name."""
    spec = PathFinder.find_spec(name, folders)
    return spec is not None and bool(local.code_of(name, local.locations(spec)))
