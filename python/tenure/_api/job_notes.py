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

_CLOSE, _LEAVE, _UNCONFIRMED, _CONFIRM = True, False, "unconfirmed", "confirmed"
"""What a note says that the script's success is to do with a run."""
_WORD_OF_KILL, _SESSION_KILLED, _JOINED, _SAVED = "killed", "session-killed", "joined", "saved"
_POLL_S = 0.01
_path = os.environ.get(VARIABLE)
_launch: tuple[str, str] | None = None
_bytes_to_save = 0
"""The size of the notes once they had this process's launch."""


def lasting_address(address: str | os.PathLike[str]) -> str | os.PathLike[str]:
    """A submitted script's folder goes with its launch, so a run in it is moved to the job's own."""
    if _path and (run := os.environ.get("TENURE_RUN")) and "://" not in (text := os.fspath(address)):
        name = os.path.relpath(os.path.realpath(os.path.expanduser(text)), os.path.dirname(_path))
        if text and name.partition("/")[0] != "..":
            return f"{run}/{INNER_RUNS}/{name.replace('%', '%25').replace('/', '%2F')}"
    return address


def note_launch(address: str, folder: str) -> None:
    """This process has claimed the run, so the script's success closes it."""
    global _launch, _bytes_to_save
    is_a_subprocess = _path is not None and not _is_the_script()
    _append(_launch := (address, folder), _UNCONFIRMED if is_a_subprocess else _CLOSE)
    if _path and is_a_subprocess:
        # A script may succeed though this subprocess of its has failed. The C library's handler runs last.
        append_after_failure(_path, _line(_launch, _LEAVE))
        atexit.register(_note_exit, _launch, os.getpid())
        _note_a_direct_exit(_launch, os.getpid())
    with contextlib.suppress(OSError):
        _bytes_to_save = os.path.getsize(_path) if _path else 0


def _note_a_direct_exit(launch: tuple[str, str], pid: int) -> None:
    """A child of `multiprocessing` ends with `os._exit`, which runs no exit handler."""
    exit_now = os._exit

    def _exit(status: int) -> NoReturn:
        if os.getpid() == pid:
            with contextlib.suppress(OSError):
                _append(launch, _LEAVE if status else _CONFIRM)
        exit_now(status)

    os._exit = _exit


def _note_exit(launch: tuple[str, str], pid: int) -> None:
    """After Ctrl-C, Python ends by that signal, with no exit status."""
    if os.getpid() == pid:
        is_interrupted = isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
        _append(launch, _LEAVE if is_interrupted else _CONFIRM)


def leave_word_of_kill(folder_of_notes: os.PathLike[str]) -> None:
    """The supervisor calls it, since the head can tell only the drivers that have joined."""
    with contextlib.suppress(OSError):
        os.mkdir(os.path.join(folder_of_notes, _WORD_OF_KILL))


def note_start_of_session() -> None:
    _leave_mark(_JOINED)
    refuse_if_killed()  # From here on the head tells it.


def has_joined(folder_of_notes: Path) -> bool:
    return (folder_of_notes / _JOINED).exists()


def _leave_mark(name: str) -> None:
    if _path:
        with contextlib.suppress(OSError):
            os.mkdir(os.path.join(os.path.dirname(_path), name))


def refuse_if_killed() -> None:
    if _path and os.path.exists(os.path.join(os.path.dirname(_path), _WORD_OF_KILL)):
        raise JobKilledError("The job has been killed, so its run stays open.")


def leave_run_alone() -> None:
    """The supervisor is not to close this process's run: it is closed, or is not this launch's to finish."""
    if _launch is not None:
        _append(_launch, _LEAVE)


def note_end_of_session(is_killed: bool) -> None:
    global _launch
    if is_killed:
        if _is_the_script():
            _leave_mark(_SESSION_KILLED)
        leave_run_alone()
    _launch = None


def was_session_killed(folder_of_notes: Path) -> bool:
    """Whether the head has killed a job whose driver was the script's own process."""
    return (folder_of_notes / _SESSION_KILLED).exists()


def _is_the_script() -> bool:
    return os.environ.get(SUPERVISOR) == str(os.getppid())


def note_saved(folder_of_notes: Path, size: int) -> None:
    """The supervisor has stored so many bytes of the notes."""
    with contextlib.suppress(OSError), open(folder_of_notes / _SAVED, "ab") as file:
        file.truncate(size)


def is_launch_saved(within_s: float) -> bool:
    """If this machine died with a name saved but no note, a later launch's success would miss the run."""
    deadline = time.monotonic() + within_s
    with contextlib.suppress(OSError):  # A daemon has outlived the job and its folder.
        while _path and os.path.getsize(os.path.join(os.path.dirname(_path), _SAVED)) < _bytes_to_save:
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_S)
    return True


def runs_to_close(notes: bytes) -> tuple[dict[str, str], list[str]]:
    """By each run's address, the folder of the script's last launch there. Then the addresses of those whose
    drivers were subprocesses and did not exit by themselves: a signal may have meant a success or a failure.
    """
    runs, unconfirmed = dict[str, str](), set[str]()
    for address, folder, verdict in _read(notes):
        if verdict in (_CLOSE, _UNCONFIRMED):
            runs[address] = folder
            unconfirmed = unconfirmed - {address} | ({address} if verdict == _UNCONFIRMED else set())
        elif runs.get(address) == folder:
            unconfirmed.discard(address)
            if verdict == _LEAVE:
                del runs[address]
    return runs, sorted(unconfirmed)


def moved(notes: bytes, old: str, new: str) -> bytes:
    """The same notes, with `new` for `old` in each address that is at or below that."""
    lines = ""
    for address, folder, verdict in _read(notes):
        is_inside = f"{address}/".startswith(f"{old}/")
        lines += _line((new + address[len(old) :] if is_inside else address, folder), verdict)
    return lines.encode()


def _read(notes: bytes) -> Iterator[tuple[str, str, bool | str]]:
    for line in notes.splitlines():
        with contextlib.suppress(ValueError):  # A full disk has cut it short, and its writer has raised.
            address, folder, verdict = json.loads(line)
            yield address, folder, verdict


def _append(launch: tuple[str, str], verdict: bool | str) -> None:
    # A daemon may outlive the script and its folder, and a subprocess may be another user's.
    with contextlib.suppress(FileNotFoundError, PermissionError), open(_path or "", "a") as file:
        file.write(_line(launch, verdict))


def _line(launch: tuple[str, str], verdict: bool | str) -> str:
    return f"\n{json.dumps([*launch, verdict])}"
