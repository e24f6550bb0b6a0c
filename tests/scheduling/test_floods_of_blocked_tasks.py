"""Blocked tasks do not hold up one that is ready."""

import time

import tenure


def test_a_task_runs_behind_a_flood_of_blocked_ones_at_its_own_depth():
    tenure.init(num_cpus=1)
    gate = tenure.remote(num_cpus=0)(time.sleep).remote(3600)
    read = tenure.remote(lambda handles: tenure.get(handles))
    _flood = [read.remote([gate]) for _ in range(80)]
    ready, _ = tenure.wait([read.remote([])], timeout=15)
    assert ready


OPEN_CASES = {"test_a_task_runs_behind_a_flood_of_blocked_ones_at_its_own_depth": "known-51"}
