"""A dormant task runs only if its group is woken or used, and may be given another recipe until then."""

import contextlib

import pytest

import tenure
from tenure._api import session


@tenure.remote
def add(trace, *numbers):
    trace.note("add")
    return sum(numbers)


@contextlib.contextmanager
def dormant(group):
    session.current.submit_to(group)
    try:
        yield
    finally:
        session.current.submit_to(None)


def chain(trace, length):
    value = tenure.put(0)
    for _ in range(length):
        value = add.remote(trace, value, 1)
    return value


def test_a_replaced_group_runs_only_its_loads(local, trace):
    with dormant(1):
        last, load = chain(trace, 50), tenure.remote(abs).remote(-7)
    assert tenure.get(tenure.remote(abs).remote(-1)) == 1
    assert session.current.replace(1, [(last, load)])
    assert (tenure.get(add.remote(trace, last, 1)), tenure.get(last), trace.count("add")) == (8, 7, 1)


def test_a_woken_group_runs_all_its_tasks_though_their_handles_are_gone(local, trace):
    with dormant(1):
        add.remote(trace)
        last = chain(trace, 3)
    session.current.wake(1)
    assert tenure.get(last) == 3
    trace.wait_for("add", 4)


USES = {
    "get": tenure.get,
    "wait": lambda handle: tenure.wait([handle], timeout=0.1),
    "future": lambda handle: handle.future().result(),
    "argument": lambda handle: tenure.remote(abs).remote(handle),
    "inside_an_argument": lambda handle: tenure.remote(len).remote([handle]),
}


@pytest.mark.parametrize("use", USES)
def test_a_group_that_has_been_used_keeps_its_own_values(local, trace, use):
    with dormant(1):
        first = chain(trace, 2)
        last = add.remote(trace, first, 1)
    USES[use](first)
    with dormant(1):
        load = tenure.remote(abs).remote(-7)
    assert not session.current.replace(1, [(last, load)])
    assert tenure.get([first, last]) == [2, 3]


def test_a_task_that_joins_a_group_after_its_use_is_not_replaced_either(local, trace):
    with dormant(1):
        first = chain(trace, 2)
    assert tenure.get(first) == 2
    with dormant(1):
        last, load = add.remote(trace, first, 1), tenure.remote(abs).remote(-7)
    assert (session.current.replace(1, [(last, load)]), tenure.get(last)) == (False, 3)


def test_a_task_with_two_results_is_replaced_though_one_handle_is_gone(local):
    with dormant(1):
        quotient = tenure.remote(num_returns=2)(divmod).remote(7, 2)[0]
        loads = tenure.remote(num_returns=2)(lambda: (30, 10)).remote()
    assert session.current.replace(1, [(quotient, loads[0])])
    assert tenure.get(quotient) == 30


def test_a_loaded_result_is_rebuilt_by_its_load_and_dropped_tasks_keep_nothing(cluster, trace):
    first = cluster.add_node()
    tenure.init(cluster.address)
    make = tenure.remote(keep=False)(lambda name, size, *_: trace.note(name) and bytes(size))
    with dormant(1):
        result = make.remote("original", 1, tenure.put(bytes(1 << 20)))
    size = tenure.remote(abs).remote(2 << 20)
    with dormant(1):
        load = make.remote("load", size)
    assert session.current.replace(1, [(result, load)])
    del size, load
    tenure.wait([result], fetch_local=False)
    first.kill()
    cluster.add_node()
    assert (len(tenure.get(result)), trace.count("load"), trace.count("original")) == (2 << 20, 2, 0)
    del result
    cluster.wait_until_empty()
