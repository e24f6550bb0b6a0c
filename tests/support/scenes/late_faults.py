"""What the tests of faults that strike finished work share."""

import time

REFUSED = "refused"


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return bool(outcome)


def answer(program, error):
    """What a script prints, or that it was refused with this error."""
    if program.exit_code() == 0:
        return program.stdout.strip()
    assert error in program.stderr, program.stderr
    return REFUSED
