"""The files that a command might destroy when a worker runs it again, in a cached function.

No hook sees what a command does. But the driver's own run has already destroyed whatever that command
destroys among older files. So only those that have been written since that run began are at risk.
"""

import contextlib
import glob
import itertools
import os
import stat
import sys
import time
import traceback
from collections.abc import Iterator
from typing import Any

from tenure._code import commands
from tenure._inspection.reach import Cached
from tenure._native import add_audit_hook, checksum

CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE
_MOST_COMMANDS = _MOST_FILES = 10_000
_LONGEST_TICK_NS = 20_000_000

_imported_ns = time.clock_gettime_ns(CLOCK_OF_FILES) - 1
_began_ns: dict[str, int] = {}
"""When this process first ran each command, by `name_of`."""


def watch() -> None:
    add_audit_hook(commands.EVENTS, _note)


def _note(event: str, args: tuple[Any, ...]) -> None:
    began = time.time_ns()
    if len(_began_ns) < _MOST_COMMANDS:
        with contextlib.suppress(TypeError, ValueError):  # The command itself reports that.
            _began_ns.setdefault(name_of(event, args), began)
    frames = (it for it, _ in traceback.walk_stack(sys._getframe()))
    if any(type(it.f_globals.get(it.f_code.co_name)) is Cached for it in frames):
        # Until that clock's next tick, a later write would look like an earlier one.
        while 0 <= began - time.clock_gettime_ns(CLOCK_OF_FILES) < _LONGEST_TICK_NS:
            time.sleep(0.001)


def name_of(event: str, args: tuple[Any, ...]) -> str:
    return checksum(os.fsencode(commands.text_of(event, args)))


def began_ns(name: str) -> int:
    """The driver's answer. It may be too early, which can only lead to an error."""
    return _began_ns.get(name, _imported_ns)


def files_written_since(time_ns: int, event: str, args: tuple[Any, ...]) -> Iterator[str]:
    """Among those that the command names, or that lie in a folder which it names.

    A folder that contains the current one does not count, since commands name it only to work there.
    """
    named = commands.paths_of(event, args)
    matches = (it for each in named if glob.has_magic(each) for it in glob.iglob(each))
    current = os.path.join(os.getcwd(), "")
    paths = sorted(set(map(os.path.realpath, (*named, *itertools.islice(matches, _MOST_FILES)))))
    for path in (it for it in paths if not current.startswith(os.path.join(it, ""))):
        inside = (os.path.join(folder, it) for folder, _, names in os.walk(path) for it in names)
        for file in (path, *itertools.islice(inside, _MOST_FILES)):
            try:
                status = os.lstat(file)
            except OSError:
                continue
            if stat.S_ISREG(status.st_mode) and status.st_ctime_ns > time_ns:
                yield file
