"""Chains whose handles are dropped before they start, which their owner sends as stretches. Each step stays a task."""

import os
import time

import pytest

import tenure
from support.clusters import ON_MODEL
from support.tasks import digest, finish, gated, get, noise
from support.trace import eventually
from tenure.exceptions import TaskCancelledError, TaskError, TaskTimeoutError, WorkerCrashedError

DEPTH, STATE_BYTES = 20, 8 << 10


@tenure.remote(max_retries=1)
def step(trace, state, number: int, mishap: str | None = None):
    runs = trace.note(f"step{number}")
    if mishap == "raises":
        raise ValueError(f"step {number}")
    if mishap == "crashes" or (mishap == "crashes once" and runs == 1):
        os._exit(1)
    if mishap == "stops":
        trace.stop_at("middle")
    if mishap == "hangs":
        time.sleep(600)
    return state + 1


def held_up(trace, value) -> tenure.ObjectRef:
    """Nothing can follow it, as it needs other resources. So the steps behind it are merged however quick the machine is."""
    return gated.options(num_cpus=0.5).remote(trace, "start", value)


def open_start(trace) -> None:
    get(tenure.put("The owner has had every earlier call."))
    trace.open("start")


def chain(trace, mishaps=None, function=step, size=STATE_BYTES) -> tenure.ObjectRef:
    state = held_up(trace, noise(1, size))
    for number in range(DEPTH):
        state = function.remote(trace, state, number, (mishaps or {}).get(number))
    open_start(trace)
    return state


def runs(trace) -> list[int]:
    return [trace.count(f"step{number}") for number in range(DEPTH)]


def is_right(value) -> bool:
    return digest(value) == digest(noise(1, STATE_BYTES) + DEPTH)


def test_a_chain_costs_its_owner_far_fewer_messages_than_it_has_steps(cluster, trace):
    cluster.start(cpus=1)
    add, chains, depth = tenure.remote(lambda state, one: state + one), 100, 50
    start, one = held_up(trace, noise(1, STATE_BYTES)), tenure.put(1)
    ends = []
    for _ in range(chains):
        state = start
        for _ in range(depth):
            state = add.remote(state, one)
        ends.append(state)
    open_start(trace)
    assert {digest(it) for it in get(ends)} == {digest(noise(1, STATE_BYTES) + depth)}
    cluster.wait_until_finished(chains * depth)
    # Without stretches, each step has three, and both ends count them.
    assert cluster.total("messages_total") < 2 * chains * depth


@pytest.mark.parametrize("place", [0, 7, DEPTH - 1])
def test_an_error_names_its_step_and_no_step_runs_twice(pair, trace, place):
    with pytest.raises(TaskError, match=f"step {place}"):
        get(chain(trace, {place: "raises"}))
    assert runs(trace) == [1] * (place + 1) + [0] * (DEPTH - place - 1)


def test_each_step_has_its_own_retries_and_a_crash_repeats_no_other(pair, trace):
    assert is_right(get(chain(trace, {3: "crashes once", 9: "crashes once", 15: "crashes once"})))
    assert runs(trace) == [2 if number in (3, 9, 15) else 1 for number in range(DEPTH)]


def test_a_step_that_keeps_crashing_fails_the_steps_after_it(pair, trace):
    with pytest.raises(WorkerCrashedError):
        get(chain(trace, {5: "crashes"}))
    assert runs(trace)[:5] == [1] * 5
    assert runs(trace)[6:] == [0] * (DEPTH - 6)


def test_a_step_that_hangs_meets_its_own_time_limit_and_repeats_no_other(pair, trace):
    with pytest.raises(TaskTimeoutError):
        get(chain(trace, {12: "hangs"}, step.options(timeout=3, max_retries=0)))
    assert runs(trace) == [1] * 13 + [0] * (DEPTH - 13)


@pytest.mark.parametrize("mishap", [None, "crashes once", "raises"])
def test_steps_with_large_values_leave_no_spare_room_behind(cluster, trace, mishap):
    cluster.start(cpus=1)
    size = 100 << 10
    last = chain(trace, {9: mishap}, size=size)
    if mishap == "raises":
        with pytest.raises(TaskError, match="step 9"):
            get(last)
    else:
        assert digest(get(last)) == digest(noise(1, size) + DEPTH)
    assert runs(trace)[:9] == [1] * 9
    del last
    cluster.wait_until_empty()


def test_steps_that_the_node_hears_of_together_keep_their_own_times(cluster, trace):
    @tenure.remote
    def nap(state):
        time.sleep(0.002)
        return state

    cluster.start(cpus=1)
    state, depth = held_up(trace, 0), 200
    for _ in range(depth):
        state = nap.remote(state)
    open_start(trace)
    get(state)
    took_us = sorted(it["dur"] for it in tenure.timeline() if it["name"].endswith("nap"))
    assert len(took_us) == depth
    # Timed by their arrival, most would seem to have taken no time. Load can only lengthen them.
    assert took_us[depth // 2] >= 2_000


def test_cancelling_the_last_step_leaves_the_others_to_run(pair, trace):
    last = chain(trace, {5: "stops"})
    trace.wait_for("middle")
    tenure.cancel(last, force=True)
    with pytest.raises(TaskCancelledError):
        get(last)
    trace.open("middle")
    trace.wait_for(f"step{DEPTH - 2}")
    assert runs(trace)[:-1] == [1] * (DEPTH - 1)


def test_the_steps_before_a_long_one_are_counted_while_it_runs(cluster, trace):
    cluster.start()
    last = chain(trace, {10: "stops"})
    trace.wait_for("middle")
    eventually(
        lambda: cluster.total("tasks_finished_total") == 11, "the first input and ten steps to be counted"
    )
    trace.open("middle")
    assert is_right(get(last))


def test_a_step_does_not_wait_for_a_later_steps_input(local, trace):
    late = gated.remote(trace, "late", 1)
    state = step.remote(trace, step.remote(trace, 0, 0), 1)
    state = tenure.remote(lambda one, other: one + other).remote(state, late)
    trace.wait_for("step1")
    trace.open("late")
    assert get(state) == 3


def test_a_lost_chain_is_rebuilt_and_leaves_nothing_behind(cluster, trace):
    cluster.start()
    model = cluster.start_model()
    last = chain(trace, function=step.options(**ON_MODEL))
    finish(last)
    cluster.replace_model(model)
    assert is_right(get(last))
    del last
    cluster.wait_until_empty()


def test_a_small_value_in_the_middle_is_kept_though_its_task_would_not_repeat_it(cluster, trace):
    model = cluster.start_model()
    on_model = tenure.remote(**ON_MODEL)
    draw, expand = on_model(lambda _: os.getpid()), on_model(lambda seed: noise(seed, STATE_BYTES))
    invert = on_model(lambda state: ~state)
    last = invert.remote(expand.remote(draw.remote(invert.remote(held_up(trace, 1)))))
    open_start(trace)
    first = get(tenure.remote(**ON_MODEL)(digest).remote(last))
    cluster.replace_model(model)
    assert digest(get(last)) == first


def test_the_last_step_is_replayed_on_its_real_input(local, trace):
    last = chain(trace)
    finish(last)
    assert is_right(tenure.replay(last))
