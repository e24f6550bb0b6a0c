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
        if name in ("sitecustomize", "usercustomize"):
            return self._staying_first(PathFinder.find_spec(name, path, target))
        if name.partition(".")[0] not in self._names:
            return None
        spec = PathFinder.find_spec(name, path, target)
        if path is None:
            return spec
        # Python prefers any regular package to a folder with no `__init__.py`, whichever comes first.
        portion = os.path.join(self._folder, *name.split(".")[:-1])
        own = PathFinder.find_spec(name, [portion], target)
        if not (own and own.origin) or (spec and spec.origin and not self._is_the_nodes(spec.origin)):
            return None
        if portion not in path and not any(map(self._is_the_nodes, path)):  # The job has sent its own.
            return None
        if portion not in path:
            raise ImportError(
                f"{', '.join(path)}, on {os.uname().nodename}, hides the package {name} that the job asks "
                "for. Remove it from that node.",
                name=name,
            )
        return own

    def _staying_first(self, spec: ModuleSpec | None) -> ModuleSpec | None:
        """Such a module runs after every `.pth` file, and may add a hook too."""
        if spec is not None and spec.loader is not None:
            execute = spec.loader.exec_module

            def execute_and_install(module: ModuleType) -> None:
                try:
                    execute(module)
                finally:
                    install(self._folder, self._names)

            vars(spec.loader)["exec_module"] = execute_and_install
        return spec

    def _is_the_nodes(self, file: str) -> bool:
        return file.startswith(self._behind) and not file.startswith(self._folder)
