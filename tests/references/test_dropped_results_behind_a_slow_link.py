"""Kept results that are dropped while they wait for their owner's link are reclaimed in time."""

import os
import time

import pytest
from harness.sandbox import scratch

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.scenes.small_fleets import Fleet
from support.trace import Trace


@tenure.remote(keep=True)
def draw(trace):
    trace.note("drawn")
    return os.urandom(MIB)


def drop_unread_results(mbits: int, cancels: bool = True):
    fleet, trace = Fleet(2, nodes_each=1, driver_mbits=mbits), Trace(scratch())
    handles = [draw.remote(trace) for _ in range(150)]
    trace.wait_for("drawn", 150)
    fleet.cluster.wait_until_stored(100 * MIB)
    while handles and cancels:
        tenure.cancel(handles.pop())
    handles.clear()
    deadline = time.monotonic() + RECLAIM_LIMIT_S + 5
    while (left := fleet.cluster.total("store_bytes")) and time.monotonic() < deadline:
        time.sleep(1)
    assert not left, f"{left // MIB} MiB are still in the stores"


@pytest.mark.parametrize("mbits", [0, 8], ids=["fast", "slow"])
def test_kept_results_that_are_dropped_unread_are_reclaimed(sandboxed, mbits):
    sandboxed(drop_unread_results, mbits)


def test_kept_results_that_are_dropped_without_being_cancelled_are_reclaimed(sandboxed):
    sandboxed(drop_unread_results, 8, False)
