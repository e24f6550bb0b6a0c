"""What a run tells its user while the job goes on."""

import contextlib
import sys


def warn(text: str) -> None:
    with contextlib.suppress(OSError, ValueError):  # A full disk or a closed stream must not end a thread.
        sys.stderr.write(f"tenure: {text}\n")
