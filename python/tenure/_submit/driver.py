"""The process of one launch of a submitted script, and what it prints."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tenure._api import job_notes
from tenure._native import Fence, register_script
from tenure._submit import exit_note
from tenure._submit.unfinished_commands import UnfinishedCommands

_MOST_UNSAVED_BYTES = 64 << 20
_LAST_OUTPUT_S = 2.0
_POLL_S = 0.05
_ROOM_PATIENCE_S = 30.0
_LAST_BYTES = 2 << 20
"""More than a pipe holds. So much is taken beyond the limit once the script has ended."""


class Output:
    """A burst waits for storage that works. What does not fit while that fails is dropped, and counted."""

    def __init__(self, write: Callable[[int, bytes], None]) -> None:
        self._write, self._lock = write, threading.Condition()
        self._new, self._dropped_bytes = bytearray(), 0
        self._unconfirmed, self._pieces = b"", 0
        self._limit_bytes, self._is_failing = _MOST_UNSAVED_BYTES, False

    def add(self, data: bytes) -> None:
        with self._lock:
            self._lock.wait_for(
                lambda: self._is_failing or len(self._new) < self._limit_bytes, _ROOM_PATIENCE_S
            )
            if len(self._new) < self._limit_bytes:
                self._new += data
            else:
                self._is_failing = True
                self._dropped_bytes += len(data)

    def make_room_for_the_end(self) -> None:
        with self._lock:
            self._limit_bytes = _MOST_UNSAVED_BYTES + _LAST_BYTES
            self._lock.notify()

    def say(self, text: str) -> None:
        with self._lock:
            self._new += os.fsencode(f"tenure: {text}\n")

    def save(self) -> None:
        """A piece whose write failed is written again unchanged, since somebody may have read it."""
        self._confirm()
        with self._lock:
            if self._dropped_bytes:
                self._new += b"\ntenure: %d bytes of output were dropped.\n" % self._dropped_bytes
            self._unconfirmed, self._new, self._dropped_bytes = bytes(self._new), bytearray(), 0
            self._lock.notify()
        self._confirm()

    def _confirm(self) -> None:
        if self._unconfirmed:
            try:
                self._write(self._pieces, self._unconfirmed)
            except Exception:
                with self._lock:
                    self._is_failing = True
                    self._lock.notify()
                raise
            self._unconfirmed, self._pieces, self._is_failing = b"", self._pieces + 1, False


class Driver:
    """The kernel kills it if the thread that made it ends.

    It also dies, with all that it has started, if this process does, or is paused for `longest_pause_s`.
    """

    def __init__(
        self,
        argv: list[str],
        folder: Path,
        scratch: Path,
        environment: dict[str, str],
        output: Output,
        longest_pause_s: float | None,
    ) -> None:
        self._fence, self._output = Fence(), output
        self._files, self._is_killed = folder.parents[1], False
        self._ending = threading.RLock()
        self._commands: UnfinishedCommands | None = None
        self.cut_short: list[str] = []
        """The commands that were still at work as the group of a script that had succeeded was killed."""
        self._note_file, self._runs_file = scratch / "exit-note", scratch / "runs"
        notes = {exit_note.VARIABLE: str(self._note_file), job_notes.VARIABLE: str(self._runs_file)}
        notes[job_notes.SUPERVISOR] = str(os.getpid())
        self._process = subprocess.Popen(
            [sys.executable, "-u", folder / argv[0], *argv[1:]],
            cwd=folder,
            env=os.environ | environment | notes | {"PWD": str(folder)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            preexec_fn=self._fence.enter,
        )
        assert self._process.stdout is not None
        self._pipe = f"pipe:[{os.fstat(self._process.stdout.fileno()).st_ino}]"
        try:
            self._fence.watch(self._process.pid, longest_pause_s)
            register_script(self._process.pid, environment.get("TENURE_USER", ""))
        except OSError:
            self.kill()
            raise
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def status(self, within_s: float) -> int | None:
        """`None` while it runs. Once it has ended, so have its processes, but for a success's daemons."""
        deadline = time.monotonic() + within_s
        while not self._has_ended():
            if time.monotonic() > deadline:
                return None
            time.sleep(_POLL_S)
        with self._ending:
            self._kill_group()
            status = self._process.wait()
        if self.cut_short and self._is_killed:
            status = -signal.SIGKILL
        self._fence.close(has_succeeded=status == 0)
        self._output.make_room_for_the_end()
        self._reader.join(_LAST_OUTPUT_S)  # A daemon may keep the pipe open.
        return status

    def _has_ended(self) -> bool:
        """The script is not reaped yet, so no other group can take its id."""
        with self._ending:
            end = os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            if end is None or end.si_status != 0 or self._is_killed:
                return end is not None
            self._commands = self._commands or UnfinishedCommands(self._process.pid, self._files, self._pipe)
            self.cut_short = self._commands.names()
            return not self.cut_short or time.monotonic() > self._commands.deadline

    def note(self, status: int) -> exit_note.ExitNote:
        """A script that has succeeded has handled whatever error the note is about."""
        note = exit_note.ExitNote.read(self._note_file)
        was_killed = note.was_killed or job_notes.was_session_killed(self._runs_file.parent)
        return exit_note.ExitNote(was_killed, may_pass=note.may_pass and status != 0)

    def has_failed_as_a_job(self) -> bool:
        """Whether the script has joined the cluster and then failed, so that the history has a job of it."""
        return self._process.returncode != 0 and job_notes.has_joined(self._runs_file.parent)

    def notes_of_runs(self) -> bytes:
        with contextlib.suppress(FileNotFoundError):
            return self._runs_file.read_bytes()
        return b""

    def kill(self) -> None:
        with self._ending:
            if self._process.returncode is None:
                self._has_ended()  # It notes the commands that this is about to cut short.
                self._is_killed = True
                self._kill_group()

    def _kill_group(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)

    def _read(self) -> None:
        assert self._process.stdout is not None
        with self._process.stdout as pipe:
            while data := os.read(pipe.fileno(), 1 << 16):
                self._output.add(data)
