"""Long silences, and loads that could be mistaken for them."""

import hashlib
import itertools
import math
import os
import time

import numpy as np
import pytest
from harness import sandbox

import tenure
from support import MIB
from support.tasks import finish, get

OUTAGE_S = 60
SATURATION_S = 300
TRANSFER_BYTES = 200_000_000


@pytest.mark.privileged
@pytest.mark.timeout(300)
def test_a_driver_cut_off_for_a_minute_finishes_its_job_with_the_right_answer():
    os.environ["ACCEPTANCE_ISOLATED"] = "1"  # the sandbox has a network of its own
    passed, detail = sandbox.run("support.cut_off:play", [OUTAGE_S], "tenure", seconds=270)
    assert passed, detail


@pytest.mark.saturation
@pytest.mark.timeout(SATURATION_S + 300)
def test_no_live_node_is_declared_dead_under_full_cores_and_large_transfers(cluster, trace):
    @tenure.remote(max_retries=0)
    def burn():
        trace.note("burn")
        while time.monotonic() < until:
            hashlib.sha256(bytes(MIB)).digest()

    @tenure.remote(num_cpus=0)
    def fill(number):
        return np.full(TRANSFER_BYTES // 8, number)

    @tenure.remote(num_cpus=0)
    def check(array, number):
        return bool((array == number).all())

    cpus = math.ceil(len(os.sched_getaffinity(0)) / 2)  # four nodes make two burners for each core
    nodes = cluster.start(4, cpus=cpus)
    before = {(member["id"], member["incarnation"], True) for member in cluster.members()}
    until = time.monotonic() + SATURATION_S
    burners = [burn.remote() for _ in range(4 * cpus)]
    trace.wait_for("burn", times=len(burners))

    for number in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count()):
        arrays = [fill.options(**node.pin).remote(number) for node in nodes]
        checks = [check.options(**node.pin).remote(array, number) for node in nodes for array in arrays]
        assert (get(arrays[number % 4]) == number).all()
        assert all(get(checks))
        assert {(m["id"], m["incarnation"], m["alive"]) for m in cluster.members()} == before

    finish(*burners)
    assert {(m["id"], m["incarnation"], m["alive"]) for m in cluster.members()} == before
    assert (trace.count("burn"), cluster.total("tasks_rebuilt_total")) == (len(burners), 0)
    print(f"{13 * (number + 1)} transfers of {TRANSFER_BYTES} bytes")
