"""What a run tells its user while the job goes on."""

import contextlib
import sys


def warn(text: str) -> None:
    with contextlib.suppress(OSError, ValueError):  # A full disk or a closed stream must not end a thread.
        sys.stderr.write(f"tenure: {text}\n")


class Reasons:
    """Warns once of each reason, and of only a few, since a job may have a million names."""

    _MOST = 10

    def __init__(self, what_follows: str) -> None:
        self._what_follows, self._given = what_follows, set[str]()

    def warn(self, name: str, reason: str) -> None:
        if reason not in self._given and len(self._given) < self._MOST:
            self._given.add(reason)
            warn(f"The checkpoint {name.partition(chr(0))[0]!r} {self._what_follows}: {reason}.")
