"""The commands that a script has left at work. From a shell they would go on, so its launch waits for them.

A command that uses no CPU may be waiting for an answer, so idleness alone does not end that wait.
It does for a server, which listens on a socket, for the files and pipes of one, and for a log.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

PATIENCE_S = 300.0
_IDLE_S = 2.0
"""A command that has used no CPU for this long is idle."""
_SOCKET_TABLES = {"tcp": (3, b"0A", 9), "tcp6": (3, b"0A", 9), "unix": (3, b"00010000", 6)}
"""For each file of /proc/net, the column and value that mark a listener, and the column of its inode."""


class UnfinishedCommands:
    def __init__(self, group: int, files: Path, output: str) -> None:
        """`files` is the folder whose files are saved, and `output` is the kernel's name for the script's."""
        self._group, self._files, self._output = group, f"{files}/", output
        self.deadline = time.monotonic() + PATIENCE_S
        self._ticks: dict[int, int] = {}
        self._active_at = time.monotonic()

    def names(self) -> list[str]:
        """Those that were fed through a pipe or have a file to save, but for an idle group's servers."""
        if (ticks := dict(self._members())) != self._ticks:
            self._ticks, self._active_at = ticks, time.monotonic()
        is_idle = time.monotonic() >= self._active_at + _IDLE_S
        of_servers = _opened_by_servers(ticks) if is_idle else set()
        names = []
        for pid in ticks:
            with contextlib.suppress(OSError):  # It has just ended.
                files = {it for it in self._files_to_save(pid) if not (is_idle and it.endswith(".log"))}
                if ({_opened_as(pid, "0")} if self._is_fed(pid) else files) - of_servers:
                    words = Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b" ")
                    names.append(os.fsdecode(words).strip())
        return names

    def _members(self) -> Iterator[tuple[int, int]]:
        """Each with the CPU time that it has used."""
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if os.getpgid(pid) == self._group:
                    fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
                    if fields[0] != b"Z":
                        # One that waits for a disk is not idle.
                        yield pid, time.monotonic_ns() if fields[0] in b"RD" else sum(map(int, fields[11:15]))

    def _is_fed(self, pid: int) -> bool:
        """The script's own input is no pipe. One that answers on a pipe of its own has lost its reader."""
        source, target = _opened_as(pid, "0"), _opened_as(pid, "1")
        return source.startswith("pipe:") and (target == self._output or not target.startswith("pipe:"))

    def _files_to_save(self, pid: int) -> Iterator[str]:
        for descriptor, name in _opened_by(pid).items():
            with contextlib.suppress(FileNotFoundError):  # It has just been closed.
                if name.startswith(self._files) and _is_for_writing(pid, descriptor):
                    yield name


def _opened_by_servers(pids: Iterable[int]) -> set[str]:
    """The kernel's names for all that is open in those of the processes that listen on a socket."""
    opened = [set(_opened_by(it).values()) for it in pids]
    has_sockets = any(name.startswith("socket:") for names in opened for name in names)
    listening = set(_listening_sockets() if has_sockets else ())
    return {name for names in opened if names & listening for name in names}


def _listening_sockets() -> Iterator[str]:
    for table, (column, listens, inode) in _SOCKET_TABLES.items():
        with contextlib.suppress(OSError):
            rows = map(bytes.split, Path("/proc/net", table).read_bytes().splitlines())
            yield from (f"socket:[{int(it[inode])}]" for it in rows if it[column : column + 1] == [listens])


def _opened_by(pid: int) -> dict[str, str]:
    with contextlib.suppress(OSError):  # It has just ended.
        return {it: _opened_as(pid, it) for it in os.listdir(f"/proc/{pid}/fd")}
    return {}


def _opened_as(pid: int, descriptor: str) -> str:
    with contextlib.suppress(FileNotFoundError):
        return os.readlink(f"/proc/{pid}/fd/{descriptor}")
    return ""


def _is_for_writing(pid: int, descriptor: str) -> bool:
    """The link's own mode says how the file was opened."""
    return bool(os.lstat(f"/proc/{pid}/fd/{descriptor}").st_mode & stat.S_IWUSR)
