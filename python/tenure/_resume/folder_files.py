"""The files that a checkpoint's call changes in a submitted script's folder, which goes with its launch.

A launch that skips the call makes the same changes, from the copies that the supervisor has saved. It does so
only if each file is as it was before that call, and its copy has the very bytes that the call left.
"""

import base64
import contextlib
import logging
import os
import stat
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from tenure._api import job_notes
from tenure._native import checksum, file_checksum
from tenure._resume import channels
from tenure._resume.comparison import OutdatedError
from tenure._resume.inputs import Reach
from tenure._storage import open_address

State = list[Any] | None
"""`["file", mode, size, checksum]`, `["link", target]` or `["folder"]`. What is absent has `None`."""
Listing = dict[str, State]
Plan = list[tuple[Path, State, bytes]]

_MOST_BYTES = 100 << 20
_SMALL_BYTES = 1 << 10
"""So much of a call's files is also kept in its entry, since later calls may replace them."""
_SETTLED_NS = 50_000_000
"""The times of files are coarse, so one that has just changed can change again and keep them."""


class FolderFiles:
    def __init__(self) -> None:
        self._folder = job_notes.own_folder()
        self._place = os.environ.get(job_notes.FILES)
        self._run = os.environ.get("TENURE_RUN")
        self._known: dict[str, tuple[tuple[int, ...], State]] = {}
        self._lock = threading.Lock()

    def before(self, reach: Reach) -> Listing | None:
        """`None` if the call cannot change a file there."""
        if self._folder is None or not reach.variables.in_the_driver:
            return None
        may_write = channels.of_the_driver(reach) or channels.may_write(reach) or channels.paths_of(reach)
        return self._list(self._folder) if may_write else None

    def since(self, before: Listing | None, is_alone: bool) -> list[Any] | None:
        """Where the copies are, if they can stand for the call, each name's two states, and small copies."""
        if before is None or self._folder is None:
            return None
        after = self._list(self._folder)
        paths = {it for it in before.keys() | after.keys() if before.get(it) != after.get(it)}
        if not paths or not (paths := paths - _logs()):
            return None
        states = {os.path.relpath(it, self._folder): [before.get(it), after.get(it)] for it in paths}
        small, room = {}, _SMALL_BYTES
        for name, (_, state) in sorted(states.items()):
            if state and state[0] == "file" and state[2] <= room:
                with contextlib.suppress(OSError):
                    small[name] = base64.b64encode((self._folder / name).read_bytes()).decode()
                room -= state[2]
        # A file that stays open has a buffer and a position, which a copy does not restore.
        return [self._place if is_alone and paths.isdisjoint(_open_files()) else None, states, small]

    def plan(self, record: Sequence[Any] | None) -> Plan:
        """It changes nothing, and raises unless `restore` can do all that the call did."""
        place, states, small = record or (None, {}, {})
        plan, room = Plan(), _MOST_BYTES
        for name, (before, after) in sorted(states.items()):
            error = OutdatedError("its call changed a file in the script's folder, which cannot be restored")
            if not (place and self._folder and self._run):
                raise error
            now = self._state(str(path := Path(os.path.normpath(self._folder / name))))
            if now != before and not now == after == ["folder"]:
                raise error
            data = b""
            if after and after[0] == "file":
                if (room := room - after[2]) < 0:
                    raise error
                if name in small:
                    data = base64.b64decode(small[name])
                else:
                    with contextlib.suppress(OSError):  # A later call may have added to it.
                        copy = f"{place}/{job_notes.stored_name(name)}"
                        data = open_address(self._run).read(copy, 0, after[2])
                if checksum(data) != after[3]:
                    raise error
            if now == ["folder"] != after and any(
                os.path.relpath(it, self._folder) not in states for it in path.iterdir()
            ):
                raise error
            plan += [(path, after, data)] if now != after else []
        return plan

    def _list(self, folder: Path) -> Listing:
        with self._lock:
            return {it: self._state(it) for it in _paths_in(str(folder.parents[1]))}

    def _state(self, path: str) -> State:
        try:
            status = os.lstat(path)
            if stat.S_ISDIR(status.st_mode):
                return ["folder"]
            if stat.S_ISLNK(status.st_mode):
                return ["link", os.readlink(path)]
        except OSError:
            return None
        if not stat.S_ISREG(status.st_mode):
            return None
        stamp = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
        if (known := self._known.get(path)) is None or known[0] != stamp:
            is_settled = time.time_ns() - status.st_ctime_ns > _SETTLED_NS
            state = ["file", stat.S_IMODE(status.st_mode), status.st_size, file_checksum(path)]
            self._known[path] = known = (stamp if is_settled else (), state)
        return known[1]


def restore(plan: Plan) -> None:
    """A file is written in place if it can be, since it may have other names."""
    for path, state, _ in reversed(plan):
        if path.is_dir() and not path.is_symlink():
            path.rmdir()
        elif path.is_symlink() or not (state and state[0] == "file" and os.access(path, os.W_OK)):
            path.unlink(missing_ok=True)
    for path, state, data in plan:
        if state:
            path.parent.mkdir(parents=True, exist_ok=True)
        match state:
            case ["folder"]:
                path.mkdir()
            case ["link", target]:
                path.symlink_to(target)
            case ["file", mode, *_]:
                path.write_bytes(data)
                path.chmod(mode)


def _paths_in(folder: str) -> Iterator[str]:
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        for it in (it for it in entries if it.name != "__pycache__"):
            yield it.path
            if it.is_dir(follow_symlinks=False):
                yield from _paths_in(it.path)


def _logs() -> set[str]:
    """A log shows the calls that were really made."""
    loggers = logging.root, *logging.root.manager.loggerDict.copy().values()
    handlers = (it for logger in loggers if isinstance(logger, logging.Logger) for it in logger.handlers)
    return {os.path.realpath(it.baseFilename) for it in handlers if isinstance(it, logging.FileHandler)}


def _open_files() -> Iterator[str]:
    for it in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            yield os.readlink(f"/proc/self/fd/{it}")
