"""A driver that is stopped in mid-job, or dies in silence. `test_outages.py` has one that is cut off."""

import os
import pickle
import signal
import time

import psutil
import pytest
from harness import sandbox

import tenure
from support import MIB, OWNER_LOST_LIMIT_S, RECLAIM_LIMIT_S
from support.processes import Program
from support.tasks import digest, digest_of, get, is_readable, noise
from support.trace import eventually
from tenure.exceptions import OwnerLostError

LONGEST_FREE_STALL_S = 15
RESULTS = 8

# At "ready" it has finished results, a handle that a worker owns, and tasks that are running and queued.
JOB = f"""
    import os, pathlib, pickle, tenure
    from support.tasks import digest, finish, get, lend, make, noise
    from support.trace import Trace
    trace = Trace(pathlib.Path(os.environ["TRACE"]))

    @tenure.remote
    def nested():
        return make.remote(trace, 100)

    @tenure.remote(max_retries=0)
    def read(handles):
        trace.stop_at("in flight")
        try:
            return digest(tenure.get(handles[0]))
        except tenure.exceptions.OwnerLostError:
            trace.note("gave up")
            return "lost"

    results = [make.options(scheduling_strategy="SPREAD").remote(trace, seed) for seed in range({RESULTS})]
    returned, curve = get(nested.remote()), tenure.put(noise(200))
    finish(returned, *results)
    readers = [read.remote([curve]) for _ in range(6)]
    print(pickle.dumps(curve).hex(), "is its name")
    trace.stop_at("ready")

    assert list(map(digest, get(results))) == [digest(noise(seed)) for seed in range({RESULTS})]
    assert get(readers) == [digest(noise(200))] * 6
    try:
        print("returned handle:", digest(get(returned)) == digest(noise(100)))
    except tenure.exceptions.OwnerLostError:
        print("returned handle: lost")
"""


@pytest.fixture
def nodes(cluster):
    return cluster.add_nodes(2, cpus=2)


@pytest.fixture
def driver(cluster, nodes, script, trace) -> Program:
    driver = script(JOB, TENURE_ADDRESS=cluster.address, TRACE=str(trace.folder))
    trace.wait_for("ready")
    trace.wait_for("in flight")
    return driver


def is_alive(cluster, driver: Program) -> bool:
    return any(member["alive"] for member in cluster.members() if member["pid"] == driver.process.pid)


def stop_until_out_of_memory(cluster, driver: Program) -> None:
    cluster.wait_until_stored(RESULTS * MIB)
    driver.process.send_signal(signal.SIGSTOP)
    eventually(lambda: cluster.total("store_bytes") == 0, "its results to leave memory", RECLAIM_LIMIT_S)


def finish_job(driver: Program, trace) -> str:
    trace.open("in flight")
    trace.open("ready")
    driver.process.send_signal(signal.SIGCONT)
    return driver.succeed()


@pytest.mark.parametrize("restarts_head", [False, True])
def test_two_stalls_of_fifteen_seconds_cost_no_finished_work_and_no_handle(
    cluster, driver, trace, restarts_head
):
    for _ in range(2):
        driver.process.send_signal(signal.SIGSTOP)
        ends = time.monotonic() + LONGEST_FREE_STALL_S
        trace.open("in flight")
        if restarts_head:
            cluster.head.kill()
            cluster.head.start()
        time.sleep(ends - time.monotonic())
        driver.process.send_signal(signal.SIGCONT)
        time.sleep(2)  # between the stalls
    assert "returned handle: True" in finish_job(driver, trace)
    assert trace.count("make") == RESULTS + 1
    # A reader that gives up on the driver is void, and runs again. That can happen to each once in a stall.
    assert trace.count("in flight") == 6 + trace.count("gave up") <= 3 * 6


def test_finished_results_wait_on_disk_through_two_verdicts(cluster, driver, trace):
    worker = psutil.Process(trace.wait_for("in flight").pid)
    stop_until_out_of_memory(cluster, driver)
    eventually(lambda: not worker.is_running(), "its workers to end")
    assert cluster.total("disk_bytes") >= RESULTS * MIB
    driver.process.send_signal(signal.SIGCONT)
    eventually(lambda: is_alive(cluster, driver), "the driver to rejoin")
    driver.process.send_signal(signal.SIGSTOP)
    eventually(lambda: not is_alive(cluster, driver), "the second verdict")

    assert "returned handle: True" in finish_job(driver, trace)
    assert trace.count("make") == RESULTS + 1
    eventually(lambda: cluster.total("disk_bytes") == 0, "the disks to empty")
    assert cluster.total("repairs_total") == 0


def test_only_the_results_of_a_node_that_died_during_the_stall_are_rebuilt(cluster, nodes, driver, trace):
    stop_until_out_of_memory(cluster, driver)
    nodes[0].kill()
    made_there = sum(note.node == nodes[0].name for note in trace.notes("make"))
    finish_job(driver, trace)
    # One of those may have been the worker's result, which is lost if its owner was there too.
    assert trace.count("make") - (RESULTS + 1) in (made_there - 1, made_there)


def stop(driver):
    """Its threads can still answer a read for a moment after the signal is sent."""
    driver.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, driver.process.pid, os.WSTOPPED | os.WNOWAIT)


def test_a_driver_that_is_killed_in_its_grace_period_is_cleaned_up_at_once(cluster, driver):
    cluster.connect()
    driver.wait_for_output("is its name")
    curve = pickle.loads(bytes.fromhex(driver.stdout.split()[0]))
    stop(driver)
    with pytest.raises(OwnerLostError):
        tenure.get(curve, timeout=OWNER_LOST_LIMIT_S)
    driver.process.kill()
    eventually(lambda: not is_alive(cluster, driver), "the verdict", within_s=5)
    cluster.wait_until_empty()
    assert cluster.total("disk_bytes") == 0


def test_other_jobs_are_told_in_time_and_can_read_once_the_driver_is_back(cluster, driver, trace):
    @tenure.remote(max_retries=0)
    def read(handles):
        return digest(tenure.get(handles[0]))

    trace.open("in flight")
    cluster.connect()
    driver.wait_for_output("is its name")
    name = bytes.fromhex(driver.stdout.split()[0])
    curve = pickle.loads(name)
    stop(driver)
    deadline = time.monotonic() + OWNER_LOST_LIMIT_S
    for handle in [digest_of.remote(curve), read.remote([curve]), curve]:
        with pytest.raises(OwnerLostError):
            tenure.get(handle, timeout=max(0, deadline - time.monotonic()))
    assert is_alive(cluster, driver)

    driver.process.send_signal(signal.SIGCONT)
    eventually(lambda: is_readable(curve), "the driver to answer")
    assert get(read.remote([curve])) == digest(noise(200))
    assert "returned handle: True" in finish_job(driver, trace)


@pytest.mark.privileged
@pytest.mark.parametrize(
    "scenario", ["its_borrowers_are_told", "its_results_leave_memory", "what_it_borrowed_is_freed"]
)
def test_the_limits_hold_when_a_drivers_machine_loses_power(scenario):
    os.environ["ACCEPTANCE_ISOLATED"] = "1"  # the sandbox has a network of its own
    passed, detail = sandbox.run(f"support.power_cuts:{scenario}", [], "tenure", seconds=100)
    assert passed, detail
    print(detail)


@pytest.mark.privileged
@pytest.mark.parametrize("scenario", ["it_is_killed", "its_cluster_is_killed"])
def test_a_killed_process_on_another_machine_is_not_taken_for_a_firewall(scenario):
    os.environ["ACCEPTANCE_ISOLATED"] = "1"
    passed, detail = sandbox.run(f"support.power_cuts:{scenario}", [], "tenure", seconds=100)
    assert passed, detail
