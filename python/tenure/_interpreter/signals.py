"""How nodes and workers take signals. Nothing here is for a driver, whose signals belong to its user."""

import signal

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


def survive_shutdown() -> None:
    """For the fork server, whose death would kill the workers. The node drains, and then ends it."""
    for number in shutdown_signals():
        survive(number)


def die_of_shutdown() -> None:
    """For a worker. A handler would make a native `poll` or `sleep` fail, and the task would go on with that.

    Its node runs the task again, and keeps the results that the worker owns.
    """
    for number in shutdown_signals():
        signal.signal(number, signal.SIG_DFL)


def shutdown_signals() -> list[int]:
    """The end of a login session sends both to every process."""
    is_under_nohup = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN
    return [signal.SIGTERM] if is_under_nohup else [signal.SIGTERM, signal.SIGHUP]


def survive(number: int) -> None:
    """The kernel restarts a read or a write that the signal meets. Native code may take EINTR for the end.

    Ignoring or blocking the signal would spare `poll` too, but a task's subprocesses would inherit that.
    """
    signal.signal(number, lambda number, frame: None)
    signal.siginterrupt(number, False)
