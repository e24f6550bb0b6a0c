"""Starts the `tenure` command without running `tenure/__init__.py`.

That file imports all that drivers and workers need, which would be three quarters of the command's start.
Python runs it before any module inside the package, so this module has to be outside.
"""

import importlib.util
import sys


def main() -> None:
    spec = importlib.util.find_spec("tenure")
    assert spec is not None, "One wheel installs both packages."
    sys.modules.setdefault("tenure", importlib.util.module_from_spec(spec))
    importlib.import_module("tenure.__main__").main()
