"""A node that is merely slow. These say where tasks ran, and acceptance/laggards.py how long they took."""

import json
import subprocess
import sys
import time

import laggards
import pytest

import tenure
from support.tasks import finish, get
from support.trace import this_node

FAIR_SHARE = laggards.WIDTH * laggards.ROUNDS / laggards.NODES


@pytest.mark.parametrize("cpus", [1, 2])
def test_what_a_slow_node_has_started_is_done_again_once_others_are_free(cluster, trace, cpus):
    @tenure.remote(backup=True)
    def work(number):
        if this_node() != "n0":
            time.sleep(0.02)
        elif (runs := trace.note("slow")) <= cpus:
            time.sleep(0.2)  # a worker's first run may have imports to do, so it is never held against it
        elif runs <= cpus + 2:
            time.sleep(3)
        else:
            trace.stop_at("never")
        return number

    nodes = cluster.start(1, cpus=cpus) + cluster.start(2)
    warm = tenure.remote(lambda: time.sleep(0.2))
    finish(*(warm.options(**node.pin).remote() for node in nodes for _ in range(2)))
    assert get([work.remote(number) for number in range(1600)]) == list(range(1600))
    assert trace.count("never") >= 1


def test_by_default_a_job_leaves_behind_a_node_on_which_no_task_ends(cluster, trace):
    @tenure.remote
    def work(number):
        if this_node() == "n0":
            trace.stop_at("slow")
        time.sleep(0.02)
        return number

    cluster.start(3, cpus=2)
    handles = [work.remote(number) for number in range(200)]
    # The other nodes must go on showing what is usual, however long the workers take to start.
    while tenure.wait(handles, num_returns=200, timeout=0.2)[1]:
        tenure.wait([work.remote(0) for _ in range(4)], timeout=0.2)
    assert get(handles) == list(range(200))
    assert trace.count("slow") >= 2
    trace.open("slow")


@pytest.mark.parametrize(("backup", "most_runs"), [(False, 1), (None, 1), (True, 2)])
def test_one_long_task_among_short_ones_runs_once_besides_its_backup(cluster, trace, backup, most_runs):
    @tenure.remote(backup=backup)
    def work(seconds):
        trace.note(f"slept {seconds}")
        time.sleep(seconds)

    cluster.start(3)
    get([work.remote(seconds) for seconds in [0.02] * 100 + [3] + [0.02] * 100])
    assert 1 <= trace.count("slept 3") <= most_runs


@pytest.mark.privileged
@pytest.mark.timeout(300)
@pytest.mark.parametrize("ailment", ["cpu", "stutter", "link"])
def test_a_slow_node_is_given_little_and_little_runs_twice(ailment):
    command = [sys.executable, laggards.__file__, ailment, "--shape=stencil", "--backup"]
    figures = json.loads(subprocess.check_output(command))
    assert figures["ran_there"] < FAIR_SHARE / 2
    assert figures["extra_runs"] < FAIR_SHARE / 4
