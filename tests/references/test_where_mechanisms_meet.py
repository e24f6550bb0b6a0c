"""Hand-over and confined attempts keep the rules of the other mechanisms.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import contextlib
import os
import signal
import time

import numpy as np
import psutil
import pytest
from numpy._core import _multiarray_umath as umath

import tenure
from support import KIB, MIB
from support.clusters import ON_MODEL, SPOT
from support.processes import is_running
from support.tasks import digest, digest_of, finish, gated, get, noise
from support.trace import eventually
from tenure.exceptions import NondeterministicTaskError

HIDDEN = [name for name in umath.__cpu_dispatch__ if umath.__cpu_features__[name]]
OLDER = f"NPY_DISABLE_CPU_FEATURES={' '.join(HIDDEN)}"
__tenure_local__ = ["HIDDEN", "OLDER"]  # They describe the processor of whichever process imports this.

PLANS = {"resources": {"plans": 1}}
MODELS = {"resources": {"model": 100}}
PAST_A_LEASE_S = 33


def stall(node, seconds: float) -> None:
    node.pause()
    time.sleep(seconds)
    node.resume()


@tenure.remote(**ON_MODEL, backup=False)
def write(trace, value=1):
    """The kernel ends a confined attempt at the first line, so only ordinary attempts reach the gate."""
    (trace.folder / "report").write_text("begun")
    trace.stop_at("write")
    return value


def check_one_writer(trace, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        writers = [note for note in trace.notes("write") if is_running(note.pid)]
        assert len(writers) <= 1, f"two attempts are writing the report: {writers}"
        time.sleep(0.1)
    trace.open("write")


# seams-1: a race, and the rule that replaces a confined attempt


def lose_the_node_of_a_long_task(cluster, trace, stalls: int) -> None:
    @tenure.remote(backup=True)
    def price():
        trace.stop_at("price")
        time.sleep(2)
        return 1

    (first,) = cluster.start()
    result = price.remote()
    trace.wait_for("price")
    time.sleep(26)
    for _ in range(stalls):  # The job shuns a node that has fallen silent twice.
        stall(first, 2.5)
        time.sleep(1.5)
    cluster.start()
    if not stalls:
        first.pause()
    trace.wait_for("price", 2)
    first.kill()
    trace.open("price")
    assert tenure.get(result, timeout=35) == 1


def test_a_long_task_with_backups_ends_though_its_node_stalls_twice_and_dies(cluster, trace):
    lose_the_node_of_a_long_task(cluster, trace, stalls=2)


def test_control_a_long_task_with_backups_ends_though_its_node_dies(cluster, trace):
    lose_the_node_of_a_long_task(cluster, trace, stalls=0)


# seams-2: the children of an attempt that a confined one has beaten


def end_the_attempt_that_lost(cluster, trace, ending: str) -> None:
    @tenure.remote(**PLANS)
    def plan():
        child = write.remote(trace)
        if trace.note("plan") == 1:
            trace.stop_at("first try")
        return child

    (first,) = cluster.start(**PLANS)
    cluster.start(cpus=4, **MODELS)
    planned = plan.remote()
    pid = trace.wait_for("first try").pid
    trace.wait_for("write")
    cluster.start(**PLANS)
    first.pause()
    child = get(planned)  # A confined attempt gives this after about 1.5 s.
    first.resume()
    time.sleep(1)
    if ending == "crash":
        os.kill(pid, signal.SIGKILL)
    trace.open("first try")
    check_one_writer(trace, 8)
    assert get(child) == 1


def test_the_children_of_two_attempts_do_not_overlap_after_a_short_pause(cluster, trace):
    end_the_attempt_that_lost(cluster, trace, "return")


def test_control_the_children_do_not_overlap_if_the_attempt_that_lost_crashes(cluster, trace):
    end_the_attempt_that_lost(cluster, trace, "crash")


# seams-3: a twin, and an input with verify=False


def lose_a_result_and_its_unverified_input(cluster, trace, is_handed_over: bool) -> None:
    @tenure.remote(**ON_MODEL)
    def mirror(sample):
        trace.stop_at("mirror")
        return np.concatenate([sample, ~sample])

    node = cluster.start_model(**SPOT)
    sample = tenure.remote(verify=False, **ON_MODEL)(
        lambda: np.frombuffer(os.urandom(MIB), np.uint8)
    ).remote()
    finish(sample)
    if is_handed_over:
        mirrored = get(tenure.remote(**node.pin)(lambda handles: mirror.remote(handles[0])).remote([sample]))
    else:
        mirrored = mirror.remote(sample)
    trace.open("mirror")
    finish(mirrored)
    expected = get(digest_of.options(**node.pin).remote(mirrored))
    time.sleep(1)
    cluster.replace_model(node)
    assert digest(get(mirrored)) == expected


def test_a_handed_over_result_of_an_unverified_input_outlives_its_node(cluster, trace):
    lose_a_result_and_its_unverified_input(cluster, trace, is_handed_over=True)


def test_control_the_drivers_own_result_of_an_unverified_input_outlives_its_node(cluster, trace):
    lose_a_result_and_its_unverified_input(cluster, trace, is_handed_over=False)


# seams-4: a twin, and the kind of platform that made its value


@tenure.remote(**ON_MODEL)
def growth(seed, before=(0, None)):
    features = sorted(name for name, is_on in np._core._multiarray_umath.__cpu_features__.items() if is_on)
    return np.exp(np.random.default_rng(seed).normal(size=20_000) + before[0] / 100), features


@tenure.remote(num_cpus=0)
def fingerprint(value):
    return digest(value[0].tobytes() + repr(value[1]).encode())


def rebuild_chains_among_unlike_nodes(cluster, hand_over: bool) -> None:
    if not HIDDEN:
        pytest.skip("NumPy uses no optional feature of this processor")
    (planner,) = cluster.start()
    maker = cluster.start_model()

    @tenure.remote(hand_over=hand_over, **planner.pin)
    def plan():
        ends = [growth.remote(1, growth.remote(seed)) for seed in range(12)]
        finish(*ends)
        time.sleep(0.5)
        return ends

    ends = get(plan.remote())
    expected = get([fingerprint.options(**maker.pin).remote(end) for end in ends])
    cluster.start(2, prefix=["env", OLDER], **MODELS)
    cluster.replace_model(maker)
    assert get([fingerprint.remote(end) for end in ends]) == expected


def test_a_handed_over_chain_is_rebuilt_on_its_own_kind_of_node(cluster):
    rebuild_chains_among_unlike_nodes(cluster, hand_over=True)


def test_control_a_workers_own_chain_is_rebuilt_on_its_own_kind_of_node(cluster):
    rebuild_chains_among_unlike_nodes(cluster, hand_over=False)


# seams-5: a twin, and the orphans of its original


def lose_the_lender_of_a_parent(cluster, trace, has_parent_returned: bool) -> None:
    @tenure.remote(**ON_MODEL)
    def book():
        child = write.remote(trace)
        trace.stop_at("book")
        return child

    (lender,) = cluster.start(**SPOT)
    cluster.start(cpus=4, **MODELS, **SPOT)
    booked = get(tenure.remote(**lender.pin)(lambda: book.remote()).remote())
    trace.wait_for("write")
    lender.pause()
    if has_parent_returned:
        trace.open("book")
    time.sleep(8)
    lender.kill()
    trace.open("book")
    check_one_writer(trace, PAST_A_LEASE_S)
    assert get(get(booked)) == 1


def test_a_twins_child_does_not_run_beside_the_child_of_an_original_that_has_returned(cluster, trace):
    lose_the_lender_of_a_parent(cluster, trace, has_parent_returned=True)


def test_control_a_twins_child_does_not_run_beside_the_child_of_a_running_original(cluster, trace):
    lose_the_lender_of_a_parent(cluster, trace, has_parent_returned=False)


# seams-6: a twin, and a lender that comes back


def stall_a_lender_with_no_head(cluster, trace, seconds: float) -> None:
    (lender,) = cluster.start(**SPOT)
    cluster.start(cpus=4, **MODELS, **SPOT)

    @tenure.remote(**lender.pin)
    def plan():
        return write.remote(trace, gated.options(**ON_MODEL).remote(trace, "first", 1))

    last = get(plan.remote())
    trace.wait_for("first")
    cluster.head.pause()
    time.sleep(3)
    stall(lender, seconds)
    cluster.head.resume()
    time.sleep(2)
    trace.open("first")
    trace.wait_for("write")
    check_one_writer(trace, PAST_A_LEASE_S)
    assert get(last) == 1


def test_a_twin_does_not_run_beside_its_original_once_the_lender_is_back(cluster, trace):
    stall_a_lender_with_no_head(cluster, trace, 11)


def test_control_a_twin_does_not_run_after_a_short_stall_of_its_lender(cluster, trace):
    stall_a_lender_with_no_head(cluster, trace, 4)


# seams-7: a twin, and a generator's attempt that is given up


def disturb_a_generator_that_has_handed_over(cluster, trace, fault: str) -> None:
    @tenure.remote(**PLANS, timeout=5 if fault == "time limit" else None)
    def books():
        tries = trace.note("books")
        yield gated.options(**ON_MODEL).remote(trace, "child", 7)
        if tries == 1:
            trace.stop_at("first try")

    cluster.start(2, **PLANS, **SPOT)
    cluster.start_model(**SPOT)
    stream = books.remote()
    child = get(next(stream))
    pid = trace.wait_for("first try").pid
    trace.wait_for("child")
    if fault == "crash":
        os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(NondeterministicTaskError):  # Such a stream cannot be resumed.
        get(stream.completed())
    time.sleep(1)
    trace.open("child")
    assert get(child) == 7


def test_a_task_that_a_generator_has_handed_over_outlives_the_generators_time_limit(cluster, trace):
    disturb_a_generator_that_has_handed_over(cluster, trace, "time limit")


def test_control_a_task_that_a_generator_has_handed_over_outlives_the_generators_worker(cluster, trace):
    disturb_a_generator_that_has_handed_over(cluster, trace, "crash")


# seams-8: a twin, and the rule for replicas

DEPTH = 20


@tenure.remote(**ON_MODEL, backup=False)
def step(trace, state):
    trace.note("step")
    time.sleep(0.4)
    return noise(1, 64 * KIB) if state is None else ~state


def chain(trace):
    state = None
    for _ in range(DEPTH):
        state = step.remote(trace, state)
    return state


def lose_the_end_of_a_chain(cluster, trace, hand_over: bool) -> None:
    (planner,) = cluster.start(**SPOT)
    node = cluster.start_model(**SPOT)
    last = get(tenure.remote(hand_over=hand_over, **planner.pin)(chain).remote(trace))
    finish(last)
    time.sleep(2)
    cluster.replace_model(node)
    assert digest(get(last)) == digest(~noise(1, 64 * KIB))
    repeated = trace.count("step") - DEPTH
    assert repeated <= 3, f"{repeated} of {DEPTH} steps ran again"


def test_a_handed_over_chain_is_not_repeated_from_its_start(cluster, trace):
    lose_the_end_of_a_chain(cluster, trace, hand_over=True)


def test_control_a_workers_own_chain_is_not_repeated_from_its_start(cluster, trace):
    lose_the_end_of_a_chain(cluster, trace, hand_over=False)


# seams-9: a cancel, and a confined attempt. This is core-93 on real processes.


def cancel_a_running_task(cluster, trace, has_lost_a_node: bool) -> None:
    @tenure.remote
    def price():
        try:
            trace.stop_at("price")
        except KeyboardInterrupt:
            trace.note("interrupted")
            raise

    (first,) = cluster.start()
    result = price.remote()
    trace.wait_for("price")
    cluster.start()
    if has_lost_a_node:
        first.pause()
        trace.wait_for("price", 2)
        first.kill()
        time.sleep(3)  # The first attempt is known to be over by now.
    tenure.cancel(result)
    eventually(lambda: trace.count("interrupted"), "the task to be interrupted", 8)


def test_a_cancel_interrupts_a_task_that_has_moved_from_a_silent_node(cluster, trace):
    cancel_a_running_task(cluster, trace, has_lost_a_node=True)


def test_control_a_cancel_interrupts_a_task_that_has_not_moved(cluster, trace):
    cancel_a_running_task(cluster, trace, has_lost_a_node=False)


# seams-10: a generator that starts again while one of its items is being handed over

SHARD_BYTES = 400 * MIB


def lose_the_node_of_a_generator(cluster, trace, is_handing_over: bool) -> None:
    @tenure.remote(**PLANS)
    def shards():
        is_first = trace.note("shards") == 1
        shard = tenure.put(np.ones(SHARD_BYTES if is_first else 1, np.uint8))
        if is_first:
            trace.stop_at("made")
        yield shard

    (first,) = cluster.start(**PLANS, **SPOT)
    stream = shards.remote()
    trace.wait_for("made")
    cluster.start(**PLANS, **SPOT)
    cluster.head.pause()
    if is_handing_over:
        driver = psutil.Process()
        before, deadline = driver.memory_info().rss, time.monotonic() + 10
        trace.open("made")
        while driver.memory_info().rss < before + 16 * MIB and time.monotonic() < deadline:
            time.sleep(0.001)  # Until the driver has begun to fetch the shard.
    first.process.suspend()
    first.pause()
    time.sleep(11)
    cluster.head.resume()
    ready, _ = tenure.wait([stream], timeout=45)
    assert ready, f"the generator has started {trace.count('shards')} times, and has given no item"
    assert get(get(next(stream)))[0] == 1


def test_with_no_head_a_generator_runs_again_if_its_node_is_lost_as_it_hands_over(cluster, trace):
    lose_the_node_of_a_generator(cluster, trace, is_handing_over=True)


def test_control_with_no_head_a_generator_runs_again_if_its_node_is_lost_earlier(cluster, trace):
    lose_the_node_of_a_generator(cluster, trace, is_handing_over=False)
