"""Makes tenure known to joblib, now or whenever that is imported, without the cost of importing it."""

import importlib
import importlib.util
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType

from tenure._connectors import oldest_versions


class _JoblibWatcher:
    """A finder that leaves the finding to the others."""

    _is_looking = False

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name != "joblib" or self._is_looking:
            return None
        self._is_looking = True
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._is_looking = False
        if spec is not None and spec.loader is not None:
            execute = spec.loader.exec_module

            def execute_then_register(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name:  # An archive has one loader for all its modules.
                    _register()

            spec.loader.exec_module = execute_then_register  # type: ignore[method-assign]
        return spec


_watcher = _JoblibWatcher()


def introduce() -> None:
    if "joblib" in sys.modules:
        _register()
    elif _watcher not in sys.meta_path:
        sys.meta_path.insert(0, _watcher)


def _register() -> None:
    """A program need not use its old joblib with tenure, so only the choice of this backend raises."""
    joblib = sys.modules["joblib"]
    if oldest_versions.is_too_old(joblib):
        joblib.register_parallel_backend("tenure", lambda **_: oldest_versions.require(joblib))
    else:
        importlib.import_module("tenure._connectors.joblib_backend")
