"""Waits for what must happen within a promised time."""

import contextlib

import numpy as np
from cluster import wait_until
from harness import MIB, RECLAIM_LIMIT_S, puppet, require
from harness.sandbox import scratch
from harness.stage import shared_memory_bytes

import tenure


def comes_true(condition, seconds) -> bool:
    with contextlib.suppress(TimeoutError):
        return wait_until(condition, seconds, "") is not None
    return False


def note(event):
    with open(scratch() / event, "a") as file:
        file.write("x")


def count(event) -> int:
    return len((scratch() / event).read_text()) if (scratch() / event).exists() else 0


def await_note(event, times=1):
    wait_until(lambda: count(event) >= times, 120, event)


def require_reclaimed(nodes):
    def stored():
        return sum(map(shared_memory_bytes, nodes)) // MIB

    require(comes_true(lambda: stored() < 16, RECLAIM_LIMIT_S + 2), f"{stored()} MiB are still in memory")


def wrap(handles):
    return [tenure.put(handles)]


def keep(handles):
    puppet.held["kept"] = handles


def make_large():
    return np.ones(64 * MIB, np.uint8)
