"""A task's wait for its threads ends, however those share the CPUs."""

import hashlib
import os
import threading
import time

import pytest

import tenure
from support import MIB
from tenure.exceptions import GetTimeoutError, StateError


@tenure.remote(max_retries=0)
def leave_threads(computes: bool, cpu: int) -> None:
    data = bytes(16 * MIB)

    def run_for_ever():
        os.sched_setaffinity(0, {cpu})
        while True:
            hashlib.sha256(data).digest() if computes else time.sleep(1)

    for _ in range(16):
        threading.Thread(target=run_for_ever).start()


@pytest.mark.parametrize(
    "computes", [False, pytest.param(True, marks=pytest.mark.alone)], ids=["sleeping", "computing"]
)
def test_endless_threads_that_compete_with_each_other_are_reported(local, computes):
    """The limit is 60 s. The rest is for the time that other processes take from that CPU."""
    with pytest.raises((StateError, GetTimeoutError)) as raised:
        tenure.get(leave_threads.remote(computes, max(os.sched_getaffinity(0))), timeout=120)
    assert isinstance(raised.value, StateError)
