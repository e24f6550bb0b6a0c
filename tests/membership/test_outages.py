"""Long silences, and loads that could be mistaken for them."""

import hashlib
import itertools
import math
import os
import threading
import time

import numpy as np
import pytest
from harness import sandbox

import tenure
from support import MIB, OWNER_LOST_LIMIT_S, RECLAIM_LIMIT_S
from support.tasks import digest, echo, finish, get, is_readable, lend, noise
from support.trace import eventually

SATURATION_S = 300
TRANSFER_BYTES = 200_000_000


@pytest.mark.privileged
@pytest.mark.timeout(300)
@pytest.mark.parametrize("outage_s", [1.5, 15, 60])
@pytest.mark.parametrize("how", ["unplugged", "resets_both"])
def test_a_driver_that_is_cut_off_gets_the_right_answer_and_repeats_no_finished_work(how, outage_s):
    os.environ["ACCEPTANCE_ISOLATED"] = "1"  # the sandbox has a network of its own
    passed, detail = sandbox.run("support.cut_off:play", [outage_s, how], "tenure", seconds=270)
    assert passed, detail


@pytest.mark.privileged
@pytest.mark.parametrize("how", ["unplugged", "drops_in", "drops_out", "resets_in", "resets_both"])
def test_a_get_of_a_workers_handle_gives_up_in_a_cut_of_fifteen_seconds_and_is_right_afterwards(how):
    os.environ["ACCEPTANCE_ISOLATED"] = "1"
    passed, detail = sandbox.run("support.cut_off:read_through", [how, 15], "tenure", seconds=100)
    assert passed, detail


@pytest.mark.parametrize("heads_fate", ["kill", "pause"])
@pytest.mark.parametrize("nodes_fate", ["kill", "pause"])
def test_a_driver_that_loses_its_head_and_its_only_node_gives_up_in_time(cluster, heads_fate, nodes_fate):
    [node] = cluster.start(1)
    _, lent = get(lend.remote())
    getattr(cluster.head, heads_fate)()
    getattr(node, nodes_fate)()
    with pytest.raises(tenure.exceptions.OwnerLostError):
        tenure.get(lent, timeout=OWNER_LOST_LIMIT_S)


@pytest.mark.parametrize("is_dead", [True, False])
def test_a_worker_that_has_no_head_gives_up_on_an_owner_and_only_a_verdict_makes_that_count(
    cluster, trace, is_dead
):
    @tenure.remote(max_retries=0)
    def read(handles):
        try:
            return digest(tenure.get(handles[0]))
        except tenure.exceptions.OwnerLostError:
            trace.note("gave up")
            return "lost"

    victim, reader = cluster.start(2, cpus=1)
    _, lent = get(lend.options(**victim.pin).remote(1))
    _, readers_own = get(lend.options(**reader.pin).remote(2))
    cluster.head.kill()
    victim.pause()
    outcome = read.options(**reader.pin).remote([lent])
    trace.wait_for("gave up")
    assert get(echo.options(**reader.pin).remote(3)) == 3
    with pytest.raises(tenure.exceptions.OwnerLostError, match="not confirmed"):
        tenure.get(outcome, timeout=2)

    if is_dead:
        cluster.head.start()
    else:
        victim.resume()
    eventually(lambda: is_readable(outcome), "the task to run again")
    assert get(outcome) == ("lost" if is_dead else digest(noise(1, MIB)))
    assert digest(get(readers_own)) == digest(noise(2, MIB))


def test_what_only_a_silent_majority_holds_moves_to_disk_and_is_there_when_it_returns(cluster, trace):
    @tenure.remote(max_retries=0)
    def keep(handles):
        def read():
            trace.stop_at("read")
            trace.note(digest(tenure.get(handles[0])))

        threading.Thread(target=read, daemon=True).start()

    def lives() -> set:
        return {(member["id"], member["incarnation"]) for member in cluster.members() if member["alive"]}

    nodes = cluster.start(3, cpus=1)
    finish(keep.options(**nodes[0].pin).remote([tenure.put(noise(1, 8 * MIB))]))
    cluster.wait_until_stored(8 * MIB)
    before = lives()
    for node in nodes:
        node.pause()
    eventually(lambda: cluster.total("store_bytes") < MIB, "the value to leave memory", RECLAIM_LIMIT_S)
    for node in nodes:
        node.resume()
    trace.open("read")
    trace.wait_for(digest(noise(1, 8 * MIB)))
    assert lives() == before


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


@pytest.mark.saturation
def test_a_driver_that_has_no_head_and_is_flooded_with_output_gives_up_on_an_owner_in_time(cluster):
    @tenure.remote(resources={"talker": 1})
    def talk():
        while True:
            print("x" * 50)

    [victim] = cluster.start(1)
    cluster.start(4, cpus=3, resources={"talker": 3})
    _, lent = get(lend.options(**victim.pin).remote())
    for _ in range(12):
        talk.remote()
    time.sleep(3)  # for the backlog to build up
    cluster.head.kill()
    victim.pause()
    with pytest.raises(tenure.exceptions.OwnerLostError):
        tenure.get(lent, timeout=OWNER_LOST_LIMIT_S)
