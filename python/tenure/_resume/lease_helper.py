"""A process that renews a driver's lease while the driver's own thread cannot.

One long native call, such as `sorted` or `pickle.loads`, stops every Python thread. The driver would then
look dead, and lose its run to a prune or to a second driver. One that has been stopped does lose it.
"""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys

from tenure._resume import processes
from tenure._resume.run import Run
from tenure._storage import open_address

_SILENCE_S = 2.0
_START = "import sys; from tenure._resume.lease_helper import main; main(*sys.argv[1:])"


class LeaseHelper:
    def __init__(self, address: str, folder: str, checkpoints: int) -> None:
        self._channel, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _START, address, folder, str(checkpoints), str(os.getpid())],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )

    def note_renewal(self, checkpoints: int) -> None:
        with contextlib.suppress(OSError):
            self._channel.send(b"%d" % checkpoints, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)

    def stop(self) -> None:
        self._channel.close()
        self._process.kill()
        self._process.wait()


def main(address: str, folder: str, checkpoints: str, driver: str) -> None:
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:  # The driver may outlive these.
        signal.signal(number, signal.SIG_IGN)
    while os.getppid() == int(driver):
        if select.select([0], [], [], _SILENCE_S)[0]:
            if not (checkpoints := os.read(0, 64).decode()):
                return
        elif (process := processes.find(int(driver))) and not process.is_stopped:
            with contextlib.suppress(OSError):
                # The folder is empty if it has been pruned, or is not mounted.
                if (run := Run(open_address(address))).storage.names(folder):
                    run.write_lease(folder, int(driver), int(checkpoints), is_released=False)
