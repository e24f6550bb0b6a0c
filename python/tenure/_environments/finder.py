"""Finds a job's packages before the hooks of the node's editable ones, which take no notice of `sys.path`.

Each environment has a copy of this file, for tasks' subprocesses. So it imports nothing of tenure's.
"""

import os
import sys
from collections.abc import Collection, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType


def install(folder: str, names: Collection[str]) -> None:
    """It replaces any earlier one, which knew another `sys.path`."""
    others = (it for it in sys.meta_path if type(it).__name__ != JobsPackages.__name__)
    sys.meta_path[:] = [JobsPackages(folder, names), *others]


class JobsPackages:
    def __init__(self, folder: str, names: Collection[str]) -> None:
        self._folder, self._names = folder, names
        self._behind = tuple(os.path.join(it, "") for it in sys.path[sys.path.index(folder) + 1 :] if it)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name.partition(".")[0] not in self._names:
            return None
        spec = PathFinder.find_spec(name, path, target)
        origin = (spec and spec.origin) or ""
        # Python prefers any regular package to a folder with no `__init__.py`, whichever comes first.
        is_anothers = origin.startswith(self._behind) and not origin.startswith(self._folder)
        if is_anothers and os.path.isdir(os.path.join(self._folder, *name.split("."))):
            raise ImportError(
                f"{origin}, on {os.uname().nodename}, hides the package {name} that the job asks for. "
                "Remove it from that node.",
                name=name,
            )
        return spec if path is None else None
