"""The manifest's entries for imports that the driver's own modules do not show.

A task may import a module only if it exists, or find one in a folder that it has put on its path.
"""

import contextlib
import os
import time
from importlib.machinery import PathFinder

from tenure._code import local
from tenure._code.sender import Sender
from tenure._native import file_checksum

KINDS = "existence", "file"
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
        for path in set(code.found_by_tasks.copy()) - self._files.keys():
            with contextlib.suppress(OSError):
                self._files[path] = file_checksum(path) if os.path.getctime(path) < self._began else None
        files = {path.removeprefix(f"{self._root}/"): it for path, it in self._files.items() if it}
        return {f"existence {name}": it for name, it in states.items()} | {
            f"file {path}": it for path, it in files.items()
        }

    def now(self, key: str, then: str) -> str | None:
        kind, _, name = key.partition(" ")
        if kind == "file":  # Another machine may lack one that is outside the script's folder.
            return file_checksum(os.path.join(self._root, name)) or (then if os.path.isabs(name) else None)
        if then == _PRESENT and name not in self._names:
            return None
        return _PRESENT if then == _ABSENT and name in self._names and _has_code(name) else then


def _has_code(name: str) -> bool:
    """A folder of the job's results may happen to have a module's name."""
    spec = PathFinder.find_spec(name)
    return spec is not None and bool(local.code_of(name, local.locations(spec)))
