"""Makes tenure known to joblib, now or whenever that is imported, without the cost of importing it."""

import importlib
import sys

from tenure._connectors import oldest_versions
from tenure._interpreter import import_hooks


def introduce() -> None:
    import_hooks.after_import("joblib", _register)


def _register() -> None:
    """A program need not use its old joblib with tenure, so only the choice of this backend raises."""
    joblib = sys.modules["joblib"]
    if oldest_versions.is_too_old(joblib):
        joblib.register_parallel_backend("tenure", lambda **_: oldest_versions.require(joblib))
    else:
        importlib.import_module("tenure._connectors.joblib_backend")
