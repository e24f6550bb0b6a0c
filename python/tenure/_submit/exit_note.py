"""What a submitted script's exit status does not show. It leaves that in a file for its supervisor."""

import atexit
import json
import os
import sys
from typing import NamedTuple

from tenure.exceptions import ClusterConnectionError, JobKilledError, ResumeError

VARIABLE = "TENURE_EXIT_NOTE"


class ExitNote(NamedTuple):
    was_killed: bool = False
    may_pass: bool = False
    """Whether it has ended with an error of the cluster or the storage, and not with one of its own."""

    @classmethod
    def read(cls, path: os.PathLike[str]) -> "ExitNote":
        try:
            with open(path, "rb") as file:
                return cls(*json.load(file))
        except (OSError, ValueError):  # It has died first, or has never imported tenure.
            return cls()


def leave_at_exit() -> None:
    """Does nothing unless a supervisor has started this very process."""
    if path := os.environ.pop(VARIABLE, None):
        atexit.register(_write, path, os.getpid())


def _write(path: str, pid: int) -> None:
    error = getattr(sys, "last_value", None)
    is_of_the_storage = isinstance(error, ResumeError) and not error.differences
    may_pass = is_of_the_storage or isinstance(error, ClusterConnectionError)
    if os.getpid() == pid:
        with open(path, "w") as file:
            json.dump(ExitNote(isinstance(error, JobKilledError), may_pass), file)
