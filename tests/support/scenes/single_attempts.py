"""What the tests of workers, their files and their places share."""

import time


def first_or_instant(trace, event, seconds):
    """Only the first attempt to get here waits."""
    if trace.note(event) == 1:
        time.sleep(seconds)
    return "done"
