"""Signs that a builder has done more than make its object, so that it must not run twice in one process.

A second run would empty a file that has the process's id in its name, or add a log's handler again.
"""

import contextlib
import fcntl
import logging
import os

from tenure._native import open_files


def signs() -> set[object]:
    """A builder has had such an effect if there are new ones after it."""
    handlers = (it() for it in vars(logging)["_handlerList"].copy())
    found: set[object] = {id(it) for it in handlers if it is not None and type(it) is not logging.NullHandler}
    for number, *_ in open_files():
        with contextlib.suppress(OSError):  # It has been closed.
            is_written = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
            if is_written and (status := os.fstat(number)).st_nlink:
                found.add((number, status.st_ino))
    return found
