"""`remote`, `put`, `get` and `wait`, in drivers, in tasks and on threads."""

import functools
import operator
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tenure
from support import KIB, MIB, PATIENCE_S
from support.tasks import add, digest, digest_of, echo, finish, gated, get, noise, process_id
from tenure.exceptions import GetTimeoutError

pytestmark = pytest.mark.usefixtures("pair")


class Scale:
    def __init__(self, factor):
        self.factor = factor

    def __call__(self, x):
        return self.factor * x

    def apply(self, x):
        return self(x)


def triple(x):
    return 3 * x


def multiplier(factor):
    return lambda x: factor * x


CALLABLES = {
    "function": triple,
    "lambda": lambda x: 3 * x,
    "closure": multiplier(3),
    "partial": functools.partial(operator.mul, 3),
    "instance": Scale(3),
    "method": Scale(3).apply,
}


@pytest.mark.parametrize("kind", CALLABLES)
def test_any_picklable_callable_runs(kind):
    assert get(tenure.remote(CALLABLES[kind]).remote(14)) == 42


def test_a_builtin_with_no_signature_runs():
    assert get(tenure.remote(max).remote(1, 3, 2)) == 3


def test_a_task_runs_in_another_process():
    assert get(process_id.remote()) != os.getpid()


def test_arguments_arrive_by_position_keyword_and_default():
    @tenure.remote
    def describe(a, /, b, c=3, *rest, d, e=5, **others):
        return a, b, c, rest, d, e, others

    assert get(describe.remote(1, b=2, d=4)) == (1, 2, 3, (), 4, 5, {})
    assert get(describe.remote(1, 2, 0, 9, d=4, self=6, name=7)) == (
        1,
        2,
        0,
        (9,),
        4,
        5,
        {"self": 6, "name": 7},
    )


def test_remote_returns_before_the_task_or_its_input_is_done(trace):
    total = add.remote(gated.remote(trace, "gate", 1), 2)
    assert isinstance(total, tenure.ObjectRef)
    trace.open("gate")
    assert get(total) == 3


def test_top_level_handles_arrive_as_values():
    one, two = tenure.put(1), echo.remote(2)
    assert get([add.remote(one, two), add.remote(one, b=two), add.remote(two, two)]) == [3, 3, 4]


def test_arguments_are_captured_at_the_call(trace):
    values = [1]
    total = add.remote(gated.remote(trace, "gate", []), values)
    values.append(2)
    trace.open("gate")
    assert get(total) == [1]


def test_a_task_that_changes_its_input_does_not_change_the_result():
    @tenure.remote
    def append(values):
        values.append(0)
        return len(values)

    shared = tenure.put([1, 2])
    assert [get(append.remote(shared)) for _ in range(8)] == [3] * 8


@pytest.mark.parametrize("size", [0, 1000, KIB, 64 * KIB - 100, 64 * KIB, MIB, 20 * MIB])
def test_values_of_every_size_survive_each_route(pair, size):
    a, b = pair
    value = noise(size, size).tobytes()
    assert get(tenure.put(value)) == value
    assert get(digest_of.remote(value)) == digest(value)
    assert get(echo.options(**b.pin).remote(echo.options(**a.pin).remote(tenure.put(value)))) == value


def test_put_takes_a_snapshot():
    array = np.zeros(MIB)
    handle = tenure.put(array)
    array[:] = 1
    assert not get(handle).any()


def test_get_keeps_the_order_and_the_repeats_of_its_list():
    handles = [echo.remote(number) for number in range(2000)]
    assert get([*reversed(handles), handles[7], handles[7]]) == [*reversed(range(2000)), 7, 7]
    assert get([]) == []


@pytest.mark.parametrize("timeout", [0, 0.1])
def test_get_times_out_and_the_task_carries_on(trace, timeout):
    handle = gated.remote(trace, "gate", "late")
    with pytest.raises(GetTimeoutError):
        tenure.get(handle, timeout=timeout)
    with pytest.raises(TimeoutError):
        tenure.get([tenure.put(1), handle], timeout=timeout)
    trace.open("gate")
    assert tenure.get(handle) == "late"
    assert tenure.get(handle, timeout=0) == "late"


def test_a_long_chain_and_a_wide_fan_in():
    link = tenure.put(0)
    for _ in range(2000):
        link = add.remote(link, 1)
    total = tenure.remote(lambda *parts: sum(parts))
    assert get(total.remote(link, *map(echo.remote, range(2000)))) == 2000 + sum(range(2000))


def test_a_task_runs_though_its_handle_is_dropped(trace):
    tenure.remote(lambda _: trace.note("ran")).remote(gated.remote(trace, "gate"))
    trace.open("gate")
    trace.wait_for("ran")


def test_wait_splits_the_ready_from_the_rest_in_order(trace):
    slow, first, second = gated.remote(trace, "gate"), echo.remote(1), echo.remote(2)
    assert tenure.wait([second, slow, first], num_returns=2) == ([second, first], [slow])


def test_wait_returns_no_more_than_it_was_asked_for():
    handles = [echo.remote(number) for number in range(5)]
    get(handles)
    assert tenure.wait(handles) == (handles[:1], handles[1:])
    assert tenure.wait([]) == ([], [])


@pytest.mark.parametrize("timeout", [0, 0.1])
def test_wait_returns_what_it_has_at_the_timeout(trace, timeout):
    slow, quick = gated.remote(trace, "gate"), echo.remote(1)
    get(quick)
    assert tenure.wait([slow, quick], num_returns=2, timeout=timeout) == ([quick], [slow])


def test_a_failed_task_is_ready():
    handle = add.remote(1, "one")
    assert tenure.wait([handle], timeout=PATIENCE_S) == ([handle], [])


def test_wait_brings_a_copy_only_with_fetch_local(cluster):
    left, fetched = tenure.remote(noise).remote(1, 4 * MIB), tenure.remote(noise).remote(2, MIB)
    finish(left, fetched)
    tenure.wait([fetched])
    cluster.wait_until_stored(6 * MIB)
    [driver] = [member for member in cluster.members() if member["cpus"] == 0]
    assert MIB <= driver["store_bytes"] < 4 * MIB


def test_tasks_make_every_call_themselves():
    @tenure.remote
    def parent():
        shared = tenure.put(noise(1))
        children = [digest_of.remote(shared) for _ in range(3)]
        ready, rest = tenure.wait(children, num_returns=3)
        return tenure.get(ready), rest

    assert get(parent.remote()) == ([digest(noise(1))] * 3, [])


def test_a_task_calls_itself():
    @tenure.remote
    def fibonacci(n):
        return n if n < 2 else sum(tenure.get([fibonacci.remote(n - 1), fibonacci.remote(n - 2)]))

    assert get(fibonacci.remote(7)) == 13


@pytest.mark.parametrize("block", ["get", "wait"])
def test_a_blocked_task_gives_its_cpus_back(pair, block):
    whole_node = {"num_cpus": 2, **pair[0].pin}

    @tenure.remote(**whole_node)
    def parent():
        child = echo.options(**whole_node).remote("child")
        if block == "wait":
            tenure.wait([child])
        return tenure.get(child)

    assert get(parent.remote()) == "child"


def every_call(number: int) -> int:
    handle = add.remote(tenure.put(number), 1)
    tenure.wait([handle])
    return get(handle)


def on_many_threads() -> list[int]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(every_call, range(400)))


def test_calls_work_from_many_threads_of_a_driver():
    assert on_many_threads() == list(range(1, 401))


def test_calls_work_from_many_threads_of_a_task():
    assert get(tenure.remote(on_many_threads).remote()) == list(range(1, 401))


def test_calls_work_from_a_thread_that_outlives_its_task(trace):
    def later(handles):
        trace.stop_at("gate")
        trace.note(f"answer-{every_call(len(get(handles[0])))}")

    @tenure.remote
    def start(handles):
        threading.Thread(target=later, args=[handles], daemon=True).start()

    get(start.remote([tenure.put(noise(0))]))
    trace.open("gate")
    trace.wait_for(f"answer-{MIB + 1}")


def test_a_blocked_thread_does_not_hold_up_the_others(trace):
    with ThreadPoolExecutor(1) as pool:
        blocked = pool.submit(get, gated.remote(trace, "gate", "late"))
        trace.wait_for("gate")
        assert every_call(1) == 2
        trace.open("gate")
        assert blocked.result() == "late"
