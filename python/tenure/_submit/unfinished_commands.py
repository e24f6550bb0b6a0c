"""The commands that a script has left at work. From a shell they would go on, so its launch waits for them.

Whatever else is left in the script's process group is taken for a server, which has nothing to save.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path

PATIENCE_S = 300.0
_IDLE_S = 2.0
"""A command that has used no CPU for this long is idle."""


class UnfinishedCommands:
    def __init__(self, group: int, files: Path, output: str) -> None:
        """`files` is the folder whose files are saved, and `output` is the kernel's name for the script's."""
        self._group, self._files, self._output = group, f"{files}/", output
        self.deadline = time.monotonic() + PATIENCE_S
        self._ticks: dict[int, int] = {}
        self._active_at = time.monotonic()

    def names(self) -> list[str]:
        """Those that were fed through a pipe, and those with a file to save unless the group is idle."""
        if (ticks := dict(self._members())) != self._ticks:
            self._ticks, self._active_at = ticks, time.monotonic()
        is_active = time.monotonic() < self._active_at + _IDLE_S
        names = []
        for pid in ticks:
            with contextlib.suppress(OSError):  # It has just ended.
                if self._is_fed(pid) or (is_active and self._has_a_file_to_save(pid)):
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

    def _has_a_file_to_save(self, pid: int) -> bool:
        return any(
            _opened_as(pid, it).startswith(self._files) and _is_for_writing(pid, it)
            for it in os.listdir(f"/proc/{pid}/fd")
        )


def _opened_as(pid: int, descriptor: str) -> str:
    with contextlib.suppress(FileNotFoundError):
        return os.readlink(f"/proc/{pid}/fd/{descriptor}")
    return ""


def _is_for_writing(pid: int, descriptor: str) -> bool:
    """The link's own mode says how the file was opened."""
    return bool(os.lstat(f"/proc/{pid}/fd/{descriptor}").st_mode & stat.S_IWUSR)
