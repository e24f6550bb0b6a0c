"""Kept results beyond their driver's share of room outlast a long silence of that driver, or of their machines."""

import os
import subprocess
import time
import zlib

from cluster import pause_all

import tenure
from support import MIB
from support.scenes.small_fleets import Fleet, assert_unchanged, checksums, draw
from support.trace import eventually


def results_on_two_machines():
    """A fleet, its results, two of its three nodes, and the results that only those have."""
    fleet = Fleet(3, nodes_each=1, driver_disk_mib=64)
    refs = [draw(MIB) for _ in range(90)]
    tenure.wait(refs, num_returns=len(refs), fetch_local=False)
    places = fleet.places(refs)
    pair = max([{0, 1}, {0, 2}, {1, 2}], key=places.count)
    theirs = [ref for ref, place in zip(refs, places, strict=True) if place == pair]
    assert theirs
    return fleet, refs, [fleet.machines[machine][0] for machine in pair], theirs


# keeping-7


def kill_two_nodes_25_s_apart(is_driver_paused: bool):
    _fleet, refs, (one, other), _ = results_on_two_machines()
    before = checksums(refs)
    script = f"kill -KILL {one.process.pid}; sleep 25; kill -KILL {other.process.pid}"
    if is_driver_paused:
        script = f"kill -STOP {os.getpid()}; sleep 10; {script}; kill -CONT {os.getpid()}"
    subprocess.run(["sh", "-c", script], check=True)
    assert_unchanged(refs, before)


def test_a_silent_drivers_kept_results_outlive_two_deaths_25_s_apart(sandboxed):
    sandboxed(kill_two_nodes_25_s_apart, True)


def test_control_a_live_drivers_kept_results_outlive_two_deaths_25_s_apart(sandboxed):
    sandboxed(kill_two_nodes_25_s_apart, False)


# keeping-8


def submit_during_a_pause(seconds: int):
    fleet, _refs, nodes, [ref, *_] = results_on_two_machines()
    pause_all(nodes)
    reader = tenure.remote(lambda value: zlib.crc32(value)).remote(ref)
    time.sleep(seconds)
    assert not tenure.wait([reader], timeout=0)[0]
    for node in nodes:
        node.resume()
    eventually(lambda: fleet.places([ref])[0], "the copies to be reported")
    [checksum] = checksums([ref])
    assert isinstance(checksum, int)
    try:
        assert tenure.get(reader, timeout=60) == checksum
    except tenure.exceptions.NondeterministicTaskError:
        raise AssertionError("the task has failed for good, though its input is back") from None


def test_a_task_runs_once_its_kept_input_is_back_from_a_pause_of_a_minute(sandboxed):
    sandboxed(submit_during_a_pause, 60)


def test_control_a_task_runs_once_its_kept_input_is_back_from_a_pause_of_12_s(sandboxed):
    sandboxed(submit_during_a_pause, 12)
