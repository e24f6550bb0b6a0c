"""Floods of calls of one function, which their owner places in bundles. Each call stays a task."""

import os

import pytest

import tenure
from support.tasks import add, digest, get, noise
from tenure.exceptions import TaskCancelledError, TaskError

CALLS, ODD = 3000, 2500
"""So many that the later ones are bundled, whether or not the function is known to be short by then."""


@tenure.remote(max_retries=1)
def call(number: int, trace=None, mishap: str | None = None):
    runs = trace.note(mishap) if trace else 0
    if mishap == "raises":
        raise ValueError(f"call {number}")
    if mishap == "crashes once" and runs == 1:
        os._exit(1)
    if mishap == "stops":
        trace.stop_at("gate")
    return noise(number) if mishap == "is large" else number


def flood(trace, mishap: str, odd=(ODD,)) -> list[tenure.ObjectRef]:
    return [call.remote(it, *((trace, mishap) if it in odd else ())) for it in range(CALLS)]


def are_others_right(handles: list[tenure.ObjectRef]) -> bool:
    return get(handles[:ODD] + handles[ODD + 1 :]) == [*range(ODD), *range(ODD + 1, CALLS)]


def test_an_error_fails_only_its_own_call(pair, trace):
    handles = flood(trace, "raises")
    assert are_others_right(handles)
    with pytest.raises(TaskError, match=f"call {ODD}"):
        get(handles[ODD])
    assert trace.count("raises") == 1


def test_a_call_that_crashes_is_retried(pair, trace):
    assert get(flood(trace, "crashes once")) == list(range(CALLS))
    assert trace.count("crashes once") == 2


def test_a_call_that_does_not_end_holds_up_no_other_and_can_be_cancelled(pair, trace):
    handles = flood(trace, "stops")
    assert are_others_right(handles)
    trace.wait_for("gate")
    tenure.cancel(handles[ODD], force=True)
    with pytest.raises(TaskCancelledError):
        get(handles[ODD])


def test_long_calls_in_a_row_spread_over_all_nodes(pair, trace):
    handles = flood(trace, "stops", odd=range(ODD, ODD + 4))
    trace.wait_for("gate", times=4)
    trace.open("gate")
    assert get(handles) == list(range(CALLS))


def test_a_large_value_is_rebuilt(cluster, trace):
    [first] = cluster.start()
    handles = flood(trace, "is large")
    tenure.wait(handles, num_returns=CALLS, fetch_local=False)
    cluster.start()
    first.kill()
    assert digest(get(handles[ODD])) == digest(noise(ODD))
    assert are_others_right(handles)


def test_calls_whose_handles_are_dropped_run_and_the_others_can_be_read_by_tasks(cluster, trace):
    cluster.start()
    total = add.remote(*flood(trace, "is noted")[-2:])
    assert get(total) == 2 * CALLS - 3
    cluster.wait_until_finished(CALLS + 1)
    assert trace.count("is noted") == 1


def test_a_call_is_replayed(local):
    handles = [call.remote(it) for it in range(CALLS)]
    get(handles)
    assert tenure.replay(handles[-1]) == CALLS - 1
