"""Keeps the driver's copy of an exit handler from replacing a file that a worker's copy has made.

That file has what tasks left for the handler to save, which the driver's copy lacks.
"""

import atexit
import os
import sys
import threading
from typing import Any

from tenure._native import NativeFiles, add_audit_hook, fail_at_exit, real_path
from tenure.exceptions import ExitHandlerError

_paths: set[str] = set()


def note(paths: list[str]) -> None:
    """A worker calls this, through `questions`."""
    if not _paths:
        _watch()
    _paths.update(paths)
    if threading.main_thread().is_alive():
        atexit.register(NativeFiles.keep, paths)  # The handler that was registered last runs first.
    else:
        NativeFiles.keep(paths)


def _watch() -> None:
    # The hook also runs for finalizers, when this module's variables may have been cleared.
    paths, main, is_finalizing, truncating = _paths, threading.main_thread(), sys.is_finalizing, os.O_TRUNC
    text_of, locate, fail, error = os.fspath, real_path, fail_at_exit, ExitHandlerError

    def check(event: str, args: tuple[Any, ...]) -> None:
        is_exiting = is_finalizing() or not main.is_alive()
        if not is_exiting or (event == "open" and (isinstance(args[0], int) or not args[2] & truncating)):
            return
        if isinstance(path := text_of(args[event == "os.rename"]), str) and locate(path) in paths:
            fail()
            raise error(
                f"An exit handler or finalizer has saved {path} in a worker, and the driver's would replace "
                "that. Let each process append or use a file of its own, or have tasks return their rows."
            )

    add_audit_hook(["open", "os.rename"], check)
