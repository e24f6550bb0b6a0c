"""What a worker changes about the subprocesses of its tasks."""

import functools
import os
import posix
import signal
import subprocess
from collections.abc import Callable
from typing import Any

from tenure._native import Worker, add_audit_hook
from tenure._worker import leftover_processes

_SHUTDOWN = (signal.SIGTERM, signal.SIGHUP)
_SIGNALLED_IN_A_SHELL = 128

_signalled_here: set[int] = set()


def watch() -> None:
    """Reports each subprocess that a shutdown may have ended, so that its task's outcome is held."""
    handle_status = vars(subprocess.Popen)["_handle_exitstatus"]

    def handle_and_report(process: subprocess.Popen[Any], status: int) -> None:
        handle_status(process, status)
        leftover_processes.fed.pop(process, None)
        _report(process.pid, status)

    subprocess.Popen._handle_exitstatus = handle_and_report  # type: ignore[attr-defined]
    add_audit_hook(["os.kill", "os.killpg"], _note_signal)
    _wrap("system", lambda status: _report(0, status))
    _wrap("waitpid", lambda outcome: _report(*outcome))
    for name in ("setpgid", "setpgrp", "setsid"):
        _replace(name, functools.partial(_until_uninterrupted, getattr(os, name)))


def _note_signal(_event: str, args: tuple[Any, ...]) -> None:
    if args[1] in _SHUTDOWN:
        _signalled_here.add(abs(args[0]))


def _report(pid: int, status: int) -> None:
    number = os.WTERMSIG(status) if os.WIFSIGNALED(status) else os.WEXITSTATUS(status) - _SIGNALLED_IN_A_SHELL
    if number in _SHUTDOWN and pid not in _signalled_here:
        Worker.note_terminated_subprocess()


def _until_uninterrupted(function: Callable[..., object], *args: object) -> object:
    """These calls wait for the fork server, and Python does not expect a signal to interrupt them."""
    while True:
        try:
            return function(*args)
        except InterruptedError:
            pass


def _wrap(name: str, look: Callable[[Any], None]) -> None:
    function = getattr(os, name)

    def call_and_look(*args: object, **kwargs: object) -> object:
        look(outcome := function(*args, **kwargs))
        return outcome

    _replace(name, call_and_look)


def _replace(name: str, replacement: Callable[..., object]) -> None:
    Worker.replace_built_in(posix, name, replacement)
    setattr(os, name, getattr(posix, name))
