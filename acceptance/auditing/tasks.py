"""The audit's tasks. Every byte of a value follows from its tag, and its tag from every byte of its inputs.

So a driver knows what a handle must read as without making the value.
"""

import functools
import hashlib
import os
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import tenure
from auditing.record import folder, note

GARBLED = -1


def tag_from(salt: int, *input_tags: int) -> int:
    return int(hashlib.sha256(repr((salt, input_tags)).encode()).hexdigest()[:12], 16)


def value(tag: int, size: int) -> np.ndarray:
    return np.arange(tag, tag + size // 8)


def tag_of(array: np.ndarray) -> int:
    """A value that was cut short is still told apart, since readers record its size too."""
    return int(array[0]) if np.array_equal(array, value(int(array[0]), array.nbytes)) else GARBLED


def outcome_of(read) -> dict:
    try:
        if isinstance(array := read(), Exception):
            raise array  # See `shrug`.
        return {"tag": tag_of(array), "size": array.nbytes}
    except Exception as error:
        return _failure(error)


def _failure(error: Exception) -> dict:
    return {"error": [each.__name__ for each in type(error).__mro__], "text": str(error)[-400:]}


def blend(salt, size, *inputs, seconds=0.0, ballast=None):
    time.sleep(seconds)
    return value(tag_from(salt, *map(tag_of, inputs)), size)


def split(salt, sizes, *inputs):
    return [blend(salt + index, size, *inputs) for index, size in enumerate(sizes)]


def delegate(salt, size, loan, depth):
    """Passes what it borrowed down through `depth` more tasks, each of which waits for the next."""
    if depth == 0:
        return blend(salt, size, *tenure.get(loan))
    return tenure.get(submit(delegate, salt, size, loan, depth - 1))


def shrug(job, salt, loan):
    """Turns an owner's loss into a value, which must not count unless there was a verdict."""
    start = time.monotonic()
    try:
        return blend(salt, 64, *tenure.get(loan))
    except tenure.exceptions.OwnerLostError as error:
        _note_read("worker", job, loan[0], start, _failure(error))
        return error


def carry(salt, size, _never_read):
    return blend(salt, size)


def sublet(salt, size, *inputs):
    """Returns a handle that its worker owns, and says who that is."""
    made = blend(salt, size, *inputs)
    handle = tenure.put(made) if salt % 2 else submit(value, tag_of(made), size)
    return handle, os.environ["ACCEPTANCE_NODE"], os.getpid(), time.monotonic()


def keep(reader, job, loan, seconds):
    """Reads a handle from a thread, well after the task and its submitter have let go of it."""

    def read_later():
        time.sleep(seconds)
        read(reader, job, loan.pop())

    threading.Thread(target=read_later).start()


def read(reader: str, job: str, handle, how=lambda handle: tenure.get(handle)) -> dict:
    start = time.monotonic()
    outcome = outcome_of(lambda: how(handle))
    _note_read(reader, job, handle, start, outcome)
    return outcome


def _note_read(reader: str, job: str, handle, start: float, outcome: dict) -> None:
    node = os.environ["ACCEPTANCE_NODE"]
    note("read", reader=reader, node=node, job=job, id=handle.hex(), start=start, **outcome)


def fail(salt):
    raise ZeroDivisionError(salt)


def gamble(size, seconds):
    time.sleep(seconds)
    return value(secrets.randbits(48), size)


def chatter(lines):
    for _ in range(lines):
        print("x" * 60_000)  # The driver only counts its repeats.


def brood(ballast):
    """Waits for a child that a thread submitted. It holds the ballast for ever, unless it is cancelled."""
    with ThreadPoolExecutor(1) as thread:
        child = thread.submit(submit, _linger, ballast[0], options={"num_cpus": 0})
    tenure.get(child.result())


def _linger(ballast):
    (folder() / f"lingering-{tag_of(ballast)}").touch()
    while True:
        time.sleep(1)


def stray(job, salt):
    """Leaves a thread that calls while later tasks of its worker are being cancelled."""

    def call():
        for turn in range(salt, salt + 10):
            start, handle = time.monotonic(), submit(blend, turn, 64, seconds=0.2, options={"num_cpus": 0})
            outcome = outcome_of(functools.partial(tenure.get, handle))
            note("strayed", job=job, start=start, is_right=outcome.get("tag") == tag_from(turn), **outcome)

    threading.Thread(target=call).start()


def mark(salt, *_inputs):
    print("for the logs")
    note("ran", salt=salt)


def submit(function, *args, options=None, **kwargs):
    """Workers are killed at random, so only the tasks that say otherwise have a limit on retries."""
    return tenure.remote(function).options(**{"max_retries": -1} | (options or {})).remote(*args, **kwargs)
