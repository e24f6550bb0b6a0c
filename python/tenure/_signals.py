"""How nodes and workers take signals. Nothing here is for a driver, whose signals belong to its user."""

import signal
from collections.abc import Callable
from types import FrameType

# Python itself ignores the first two, and `nohup` is meant to cover all that a command starts.
_MAY_STAY_IGNORED = {signal.SIGPIPE, signal.SIGXFSZ, signal.SIGHUP}


def reset_inherited() -> None:
    """Ignored and blocked signals outlast an `exec`, so a launcher's would reach every task.

    With SIGCHLD ignored, for one, the kernel discards exit statuses, and `subprocess` reports success.
    """
    for number in signal.valid_signals() - _MAY_STAY_IGNORED:
        if signal.getsignal(number) is signal.SIG_IGN:
            signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])


def take_hangup_for_sigterm() -> None:
    """The end of a login session sends both to every process, and the node drains on either."""
    if signal.getsignal(signal.SIGHUP) is not signal.SIG_IGN:
        handle_quietly(signal.SIGHUP, lambda number, frame: signal.raise_signal(signal.SIGTERM))


def handle_quietly(number: int, handler: Callable[[int, FrameType | None], None]) -> None:
    """The kernel restarts a read or a write that the signal meets. Native code may take EINTR for the end.

    Ignoring or blocking the signal would spare `poll` too, but a task's subprocesses would inherit that.
    """
    signal.signal(number, handler)
    signal.siginterrupt(number, False)
