"""A stream never mixes two attempts, and no optional kill fails it."""

import os
import signal
import time

import numpy as np

import tenure
from support import PATIENCE_S
from support.tasks import finish, gated, get

# 1. A generator whose items are handles is resumed by an attempt that differs.


@tenure.remote
def in_order_of_completion(trace, handles, as_handles):
    trace.note("relay")
    for handle in tenure.as_completed(handles):
        yield handle if as_handles else tenure.get(handle)


def relay_through_a_crash(cluster, trace, as_handles):
    """The last three are ready first. The worker then dies, and its retry finds all six ready."""
    cluster.start(cpus=8)
    numbers = [gated.remote(trace, "early" if number >= 3 else "late", number) for number in range(6)]
    trace.open("early")
    finish(*numbers[3:])
    stream, seen = in_order_of_completion.remote(trace, numbers, as_handles), []
    try:
        for item in stream:
            seen.append(get(get(item)) if as_handles else get(item))
            if len(seen) == 3:
                worker = trace.wait_for("relay").pid
                os.kill(worker, signal.SIGSTOP)
                trace.open("late")
                finish(*numbers)
                os.kill(worker, signal.SIGKILL)
    except tenure.exceptions.NondeterministicTaskError:
        return
    assert sorted(seen) == [*range(6)]


def test_a_stream_of_handles_does_not_mix_two_attempts(cluster, trace):
    relay_through_a_crash(cluster, trace, as_handles=True)


def test_control_a_stream_of_values_does_not_mix_two_attempts(cluster, trace):
    relay_through_a_crash(cluster, trace, as_handles=False)


@tenure.remote(backpressure=1)
def draws_of_one_run(trace, as_handles):
    is_first = trace.note("drawing") == 1
    for number in range(6):
        if is_first and number == 3:
            time.sleep(PATIENCE_S)  # It is killed here, so it leaves no item unread.
        yield tenure.put(os.getpid()) if as_handles else os.getpid()


def draw_through_a_crash(cluster, trace, as_handles):
    """The second attempt differs from the first, so the stream must end with that error and no other."""
    cluster.start()
    seen = []
    try:
        for item in draws_of_one_run.remote(trace, as_handles):
            seen.append(get(get(item)) if as_handles else get(item))
            if len(seen) == 3:
                os.kill(seen[0], signal.SIGKILL)
    except tenure.exceptions.NondeterministicTaskError:
        seen.append("differs")
    assert seen == [trace.wait_for("drawing").pid] * 3 + ["differs"]


def test_a_stream_of_its_own_puts_does_not_mix_two_attempts(cluster, trace):
    draw_through_a_crash(cluster, trace, as_handles=True)


def test_control_a_stream_of_its_own_values_does_not_mix_two_attempts(cluster, trace):
    draw_through_a_crash(cluster, trace, as_handles=False)


# 9. With no fault, the runtime kills a generator that cannot be resumed.

URGENT = """
    import tenure

    tenure.init(priority=5)
    print(tenure.get(tenure.remote(resources={"licence": 1})(lambda: "done").remote()))
"""


def draws(trace):
    trace.note("began")
    for _ in range(30):
        time.sleep(0.3)
        yield np.random.default_rng().random(1000)


def preempt(cluster, script, trace, function):
    cluster.start(resources={"licence": 1})
    call = tenure.remote(keep=True, resources={"licence": 1})(function).remote(trace)
    trace.wait_for("began")
    script(URGENT, TENURE_ADDRESS=cluster.address).succeed()
    return call


def test_preemption_does_not_fail_a_generator_whose_items_are_kept(cluster, script, trace):
    assert len([get(item) for item in preempt(cluster, script, trace, draws)]) == 30


def test_control_preemption_does_not_fail_a_task_whose_result_is_kept(cluster, script, trace):
    assert len(get(preempt(cluster, script, trace, lambda trace: list(draws(trace))))) == 30


def feed(gap_s):
    yield time.time()
    time.sleep(gap_s)
    yield time.time()


def call_with_a_long_gap(cluster, function, read):
    cluster.start(2)
    task = tenure.remote(keep=True)(function)
    for _ in range(4):
        read(task.remote(0))
    assert len(read(task.remote(28))) == 2


def test_a_long_sleep_does_not_fail_a_generator_whose_items_are_kept(cluster):
    call_with_a_long_gap(cluster, feed, lambda stream: get(list(stream)))


def test_control_a_long_sleep_does_not_fail_a_task_whose_result_is_kept(cluster):
    call_with_a_long_gap(cluster, lambda gap_s: list(feed(gap_s)), lambda it: tenure.get(it, timeout=90))
