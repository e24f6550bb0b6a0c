"""The `tenure` command, which is written in Rust."""

import contextlib
import os
import signal
import sys
from typing import NoReturn

from tenure import _native
from tenure._interpreter import signals


def main() -> None:
    signals.reset_inherited()
    if sys.argv[1:2] == ["up"]:
        _keep_descriptors_from_children()
    if os.getpid() == 1 and sys.argv[1:2] == ["node"]:
        if node := os.fork():
            _reap_orphans(node)
        os.setsid()  # Otherwise a signal to the group would reach the node twice, and end its draining.
    # Python's own handler would put off Ctrl-C until the command had returned.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.run_command(["tenure", *sys.argv[1:]]))


def _keep_descriptors_from_children() -> None:
    """The cluster outlives the command, and would hold its caller's locks and pipes open."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        if descriptor > 2:
            with contextlib.suppress(OSError):  # That of the listing is closed by now.
                os.set_inheritable(descriptor, False)


def _reap_orphans(node: int) -> NoReturn:
    """A container's first process inherits what tasks leave, and the node waits only for its own children."""
    with contextlib.suppress(OSError):
        os.close(0)  # It may have the node's key, and tasks can look into this process.
    # The node drains on SIGUSR1, and does not count it as a SIGTERM. It stops at once on SIGINT.
    for_sigterm = iter([signal.SIGUSR1])
    signal.signal(signal.SIGTERM, lambda number, frame: os.kill(node, next(for_sigterm, signal.SIGINT)))
    signal.signal(signal.SIGINT, lambda number, frame: os.kill(node, number))
    while (ended := os.wait())[0] != node:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    os._exit(code if code >= 0 else 128 - code)


if __name__ == "__main__":
    main()
