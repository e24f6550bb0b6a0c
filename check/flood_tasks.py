"""The tasks that `flood_load.py` calls. They are short, so that their owner merges them."""

import os
import time
from array import array
from collections import Counter
from hashlib import sha1

from load import Flaky, claim
from record import file_of


def note_run(trace: str | None, number: int) -> None:
    """Appends the number of a call that is about to return. With no trace, the task only computes."""
    if trace:
        with open(trace, "ab", buffering=0) as file:
            file.write(array("I", [number]).tobytes())


def runs_of(key: str) -> Counter[int]:
    return Counter(array("I", file_of(key).read_bytes()))


def content(key: str, number: int, size: int, *inputs: bytes) -> bytes:
    """A value that changes with any byte of any input."""
    word = sha1(b"".join([f"{key}:{number}".encode(), *inputs])).hexdigest().encode()
    return word * (size // len(word))


def call(key: str, number: int, size: int, fate: float | str, trace: str | None, *inputs: bytes) -> bytes:
    """The fate is a time to sleep, or a way to fail."""
    if fate == "raises":
        raise Flaky(f"<{key}:{number}>")
    if fate == "crashes" and claim(f"{key.replace('/', '-')}.{number}"):
        os._exit(1)
    if fate and not isinstance(fate, str):
        time.sleep(fate)
    note_run(trace, number)
    return content(key, number, size, *inputs)


def step(key: str, number: int, size: int, fate: float | str, trace: str | None, *inputs: bytes) -> bytes:
    """A function of its own, so that slow steps do not keep the calls of `call` out of bundles."""
    return call(key, number, size, fate, trace, *inputs)
