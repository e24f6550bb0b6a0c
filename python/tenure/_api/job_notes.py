"""What the processes of a submitted script tell its supervisor about their runs, as it happens.

Each note is a line that is added to one file. So it outlasts `os._exit`, and a subprocess can leave one.
"""

import atexit
import contextlib
import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

from tenure._native import append_after_failure
from tenure.exceptions import JobKilledError

VARIABLE = "TENURE_RUN_NOTES"
SUPERVISOR = "TENURE_SUPERVISOR"
INNER_RUNS = "runs-of-the-script"
"""The folder of a job's run that has the runs whose addresses were in its script's folder."""

was_killed = False
"""Whether `tenure kill` has ended a session of this process."""

_WORD_OF_KILL = "killed"
_POLL_S, _RECENT_S = 0.01, 2.0
_path = os.environ.get(VARIABLE)
_launch: tuple[str, str] | None = None


def lasting_address(address: str | os.PathLike[str]) -> str | os.PathLike[str]:
    """A submitted script's folder goes with its launch, so a run in it is moved to the job's own."""
    if _path and (run := os.environ.get("TENURE_RUN")) and "://" not in (text := os.fspath(address)):
        name = os.path.relpath(os.path.realpath(os.path.expanduser(text)), os.path.dirname(_path))
        if text and name.partition("/")[0] != "..":
            return f"{run}/{INNER_RUNS}/{name.replace('%', '%25').replace('/', '%2F')}"
    return address


def note_launch(address: str, folder: str) -> None:
    """This process has claimed the run, so the script's success closes it."""
    global _launch
    _append(_launch := (address, folder), is_to_be_closed=True)
    if _path and os.environ.get(SUPERVISOR) != str(os.getppid()):
        # A script may succeed though this subprocess of its has failed.
        append_after_failure(_path, _line(_launch, is_to_be_closed=False))
        atexit.register(_leave_alone_after_ctrl_c, _launch, os.getpid())
        _leave_alone_after_a_direct_exit(_launch, os.getpid())


def _leave_alone_after_a_direct_exit(launch: tuple[str, str], pid: int) -> None:
    """A child of `multiprocessing` ends with `os._exit`, which runs no exit handler."""
    exit_now = os._exit

    def _exit(status: int) -> NoReturn:
        if status and os.getpid() == pid:
            with contextlib.suppress(OSError):
                _append(launch, is_to_be_closed=False)
        exit_now(status)

    os._exit = _exit


def _leave_alone_after_ctrl_c(launch: tuple[str, str], pid: int) -> None:
    """Python then ends by that signal, with no exit status."""
    if isinstance(getattr(sys, "last_value", None), KeyboardInterrupt) and os.getpid() == pid:
        _append(launch, is_to_be_closed=False)


def leave_word_of_kill(folder_of_notes: os.PathLike[str]) -> None:
    """The supervisor calls it, since the head can tell only the drivers that have joined."""
    with contextlib.suppress(OSError):
        os.mkdir(os.path.join(folder_of_notes, _WORD_OF_KILL))


def refuse_if_killed() -> None:
    if _path and os.path.exists(os.path.join(os.path.dirname(_path), _WORD_OF_KILL)):
        raise JobKilledError("The job has been killed, so its run stays open.")


def leave_run_alone() -> None:
    """The supervisor is not to close this process's run: it is closed, or is not this launch's to finish."""
    if _launch is not None:
        _append(_launch, is_to_be_closed=False)


def note_end_of_session(is_killed: bool) -> None:
    global _launch, was_killed
    if is_killed:
        was_killed = True
        leave_run_alone()
    _launch = None


class SaveRequests:
    """A driver asks its supervisor to save the notes and the script's files before it saves a name.

    A later launch skips the function of a saved name, so it would not write those files again.
    The sizes of two files count the requests and the answers.
    """

    def __init__(self, folder_of_notes: Path) -> None:
        self.folder = folder_of_notes
        self._asked, self._answered = folder_of_notes / "asked", folder_of_notes / "answered"

    @classmethod
    def of_this_script(cls) -> "SaveRequests | None":
        return cls(Path(_path).parent) if _path else None

    def ask(self) -> int:
        with contextlib.suppress(OSError), self._asked.open("ab", buffering=0) as file:
            file.write(b".")
            return file.tell()
        return 0  # The folder has gone, is full, or is another user's, so this process cannot write there.

    def is_answered(self, request: int, within_s: float) -> bool:
        deadline = time.monotonic() + within_s
        with contextlib.suppress(FileNotFoundError, PermissionError):
            while self._answered.stat().st_size < request:
                if time.monotonic() > deadline:
                    return False
                time.sleep(_POLL_S)
        return True

    def is_being_served(self) -> bool:
        """Whether the supervisor has just saved a file."""
        with contextlib.suppress(OSError):
            return abs(time.time() - self._answered.stat().st_mtime) < _RECENT_S
        return False

    def note_progress(self) -> None:
        with contextlib.suppress(OSError):
            os.utime(self._answered)

    def open(self) -> None:
        for path in self._asked, self._answered:
            path.touch()

    def latest_unanswered(self) -> int | None:
        return asked if (asked := self._asked.stat().st_size) > self._answered.stat().st_size else None

    def answer(self, request: int) -> None:
        os.truncate(self._answered, request)

    def close(self) -> None:
        """A daemon that outlives the script waits for no more answers."""
        with contextlib.suppress(OSError):
            self._answered.unlink()


def runs_to_close(notes: bytes) -> dict[str, str]:
    """By each run's address, the folder of the script's last launch there."""
    runs: dict[str, str] = {}
    for address, folder, is_to_be_closed in _read(notes):
        if is_to_be_closed:
            runs[address] = folder
        elif runs.get(address) == folder:
            del runs[address]
    return runs


def moved(notes: bytes, old: str, new: str) -> bytes:
    """The same notes, with `new` for `old` in each address that is at or below that."""
    lines = ""
    for address, folder, is_to_be_closed in _read(notes):
        is_inside = f"{address}/".startswith(f"{old}/")
        lines += _line((new + address[len(old) :] if is_inside else address, folder), is_to_be_closed)
    return lines.encode()


def _read(notes: bytes) -> Iterator[tuple[str, str, bool]]:
    for line in notes.splitlines():
        with contextlib.suppress(ValueError):  # A full disk has cut it short, and its writer has raised.
            address, folder, is_to_be_closed = json.loads(line)
            yield address, folder, is_to_be_closed


def _append(launch: tuple[str, str], is_to_be_closed: bool) -> None:
    # A daemon may outlive the script and its folder, and a subprocess may be another user's.
    with contextlib.suppress(FileNotFoundError, PermissionError), open(_path or "", "a") as file:
        file.write(_line(launch, is_to_be_closed))


def _line(launch: tuple[str, str], is_to_be_closed: bool) -> str:
    return f"\n{json.dumps([*launch, is_to_be_closed])}"
