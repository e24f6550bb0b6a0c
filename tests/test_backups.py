"""A task that runs far longer than others of its function gets a backup attempt."""

import os
import signal
import time

import psutil
import pytest

import tenure
from support.tasks import digest, get, noise
from support.trace import eventually


@pytest.fixture(params=["one machine", "one node", "three nodes"])
def anywhere(request):
    if request.param == "one machine":
        request.addfinalizer(tenure.shutdown)
        tenure.init(num_cpus=2)
    else:
        request.getfixturevalue("cluster").start(1 if request.param == "one node" else 3)


@tenure.remote
def work(trace, value, mishap=None):
    """Takes 50 ms. The mishap, which is given the number of the run, comes first."""
    if mishap:
        mishap(trace.note("odd"))
    time.sleep(0.05)
    return value + 1


def stall(run):
    if run == 1:
        time.sleep(1000)


def freeze(run):
    if run == 1:
        os.kill(os.getpid(), signal.SIGSTOP)


@pytest.mark.parametrize("mishap", [stall, freeze])
def test_a_backup_finishes_the_job_and_the_loser_is_killed(anywhere, trace, mishap):
    handles = [work.remote(trace, number, mishap if number == 20 else None) for number in range(60)]
    assert get(handles) == list(range(1, 61))
    assert trace.count("odd") == 2
    eventually(lambda: not psutil.pid_exists(trace.notes("odd")[0].pid), "the loser's worker to end")


def test_the_chain_behind_a_frozen_task_goes_on(anywhere, trace):
    value = 0
    for step in range(30):
        value = work.remote(trace, value, freeze if step == 10 else None)
    assert get(value) == 30


@pytest.mark.parametrize("seconds", [0, 0.05])
def test_a_worker_that_froze_between_tasks_holds_nothing_up(anywhere, trace, seconds):
    @tenure.remote(backup=False)
    def process():
        time.sleep(seconds)
        return os.getpid()

    pid = get([process.remote() for _ in range(40)])[-1]
    os.kill(pid, signal.SIGSTOP)
    try:
        for _ in range(3):
            assert pid not in get([process.remote() for _ in range(40)])
    finally:
        os.kill(pid, signal.SIGCONT)


def test_the_results_that_the_losers_earlier_tasks_own_survive_it(cluster, trace):
    @tenure.remote
    def lend(is_odd=False):
        if is_odd:
            freeze(trace.note("odd"))
        time.sleep(0.05)
        return os.getpid(), tenure.put(noise(0))

    cluster.start(1)
    earlier = get([lend.remote() for _ in range(20)])
    get(lend.remote(True))
    loser = trace.notes("odd")[0].pid
    eventually(lambda: not psutil.pid_exists(loser), "the loser's worker to end")
    assert {digest(get(handle)) for pid, handle in earlier if pid == loser} == {digest(noise(0))}


def test_a_backup_that_fails_does_not_fail_its_task(cluster, trace):
    def crash_if_second(run):
        if run > 1:
            os._exit(1)
        trace.wait_for("odd", 2)
        time.sleep(1)

    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.options(max_retries=0).remote(trace, 1, crash_if_second)) == 2


def test_a_task_with_backups_turned_off_runs_once(cluster, trace):
    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.options(backup=False).remote(trace, 1, lambda _: time.sleep(4))) == 2
    assert trace.count("odd") == 1


def test_so_does_one_that_is_blocked_in_get(cluster, trace):
    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.remote(trace, 1, lambda _: tenure.get(tenure.remote(time.sleep).remote(4)))) == 2
    assert trace.count("odd") == 1


def test_long_tasks_among_short_ones_get_one_backup_between_them(cluster, trace):
    cluster.start(2, cpus=4)
    get([work.remote(trace, 0) for _ in range(40)])
    get([work.remote(trace, 1, lambda _: time.sleep(4)) for _ in range(4)])
    assert trace.count("odd") <= 4 + 1
