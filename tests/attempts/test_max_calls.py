"""`max_calls` retires a worker in time, and in order."""

import collections
import os
import time

import tenure
from support.tasks import get
from support.trace import eventually

# max_calls


def most_calls_in_one_worker(dates):
    today = None

    @tenure.remote(max_calls=2)
    def leak():
        return os.getpid(), today

    pids = []
    for today in dates:  # noqa: B007
        pids.append(get(leak.remote())[0])
    return max(collections.Counter(pids).values())


def test_max_calls_retires_a_worker_though_a_variable_of_the_function_changes(local):
    assert most_calls_in_one_worker(range(8)) <= 2


def test_control_max_calls_retires_a_worker_if_nothing_changes(local):
    assert most_calls_in_one_worker([0] * 8) <= 2


def leave_a_callback(trace, max_calls):
    @tenure.remote(max_calls=max_calls)
    def start():
        tenure.remote(time.sleep).remote(1).future().add_done_callback(lambda _: trace.note("called back"))

    get(start.remote())
    eventually(lambda: trace.count("called back"), "the callback", 15)


def test_a_futures_callback_runs_though_max_calls_retires_its_worker(local, trace):
    leave_a_callback(trace, max_calls=1)


def test_control_a_futures_callback_runs_with_no_max_calls(local, trace):
    leave_a_callback(trace, max_calls=0)
