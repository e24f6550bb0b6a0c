"""The processes that a test has started. All, orphans too, are known by a mark in their environment."""

import contextlib
import os
import secrets
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import psutil
from cluster import program

from support import PATIENCE_S, remedies
from support.trace import eventually

MARK = "STARTED_BY_TEST"


def started_by_this_test() -> list[psutil.Process]:
    mark = f"{MARK}={os.environ[MARK]}".encode()
    found = []
    for pid in psutil.pids():
        with contextlib.suppress(OSError, psutil.NoSuchProcess):  # it has ended, or is another user's
            if mark in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                found.append(psutil.Process(pid))
    return found


def memory_mib(pid: int, field: str) -> int:
    """A field of `/proc/PID/status`, such as `RssAnon` (private memory now) or `VmHWM` (the peak of all)."""
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith(field))


def new_mark() -> str:
    """It starts with this pytest process's id, since a cluster may serve several of its tests."""
    return f"{os.getpid()}-{secrets.token_hex(8)}"


def is_running(pid: int) -> bool:
    """Ids come round within a minute, so one that a thread or another pytest process's child has taken does not count."""
    try:
        process = psutil.Process(pid)
        is_thread = f"\nTgid:\t{pid}\n" not in Path(f"/proc/{pid}/status").read_text()
        if is_thread or process.status() == psutil.STATUS_ZOMBIE:
            return False
        marks = process.environ().get(MARK), os.environ.get(MARK)
    except (psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
        return False
    except psutil.AccessDenied:
        return True
    return len({mark.partition("-")[0] for mark in marks if mark}) <= 1


def command(*arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    """Run `tenure` to its end."""
    return subprocess.run(
        [program("tenure"), *arguments],
        env=os.environ | environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )


class Program:
    """A command in a process group of its own, as a shell would start it, with its output in files."""

    def __init__(self, argv: list, log: Path, **environment: str):
        self._stdout, self._stderr = log.with_suffix(".out"), log.with_suffix(".err")
        with self._stdout.open("wb") as stdout, self._stderr.open("wb") as stderr:
            self.process = subprocess.Popen(
                argv,
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )
        remedies.outputs.append(lambda: self.output)

    @classmethod
    def script(cls, path: Path, source: str, **environment: str) -> "Program":
        """A user's driver script."""
        path.write_text(remedies.applied(textwrap.dedent(source), path.parent))
        return cls([sys.executable, "-u", path], path, **environment)

    @property
    def stdout(self) -> str:
        return self._stdout.read_text()

    @property
    def stderr(self) -> str:
        return self._stderr.read_text()

    @property
    def output(self) -> str:
        return self.stdout + self.stderr

    def wait_for_output(self, text: str, within_s: float = PATIENCE_S) -> None:
        eventually(lambda: text in self.output or self.process.poll() is not None, repr(text), within_s)
        assert text in self.output

    def exit_code(self, within_s: float = PATIENCE_S) -> int:
        return self.process.wait(within_s)

    def succeed(self, within_s: float = PATIENCE_S) -> str:
        assert self.exit_code(within_s) == 0, self.output
        return self.stdout

    def press_ctrl_c(self) -> None:
        """A terminal signals the whole group."""
        os.killpg(self.process.pid, signal.SIGINT)


def kill_those_of_this_test(patience_s: float = 0) -> None:
    deadline = time.monotonic() + patience_s
    while processes := started_by_this_test():
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        if time.monotonic() >= deadline:
            return
