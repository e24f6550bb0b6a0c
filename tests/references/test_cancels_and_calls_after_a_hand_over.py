"""What was handed over can be cancelled and read after a loss."""

import os
import signal
import time

import pytest

import tenure
from support.clusters import SPOT
from support.processes import is_running
from support.tasks import echo, gated, get
from support.trace import eventually
from tenure.exceptions import TaskCancelledError


@pytest.mark.parametrize("is_lost", [False, True], ids=["paused", "lost"])
def test_a_cancel_reaches_a_task_that_was_handed_over_twice(cluster, trace, is_lost):
    lower, middle = cluster.start(2, **SPOT)
    on_lower = lower.pin

    @tenure.remote(**on_lower)
    def start():
        return gated.options(**on_lower).remote(trace, "gate")

    @tenure.remote(**middle.pin)
    def pass_on():
        search = tenure.get(start.remote())
        return search, echo.remote(search)

    search, _report = get(pass_on.remote())
    pid = trace.wait_for("gate").pid
    middle.pause()
    tenure.cancel(search, force=True)
    with pytest.raises(TaskCancelledError):
        get(search)
    if is_lost:
        middle.kill()
    else:
        middle.resume()
    deadline = time.monotonic() + 40
    while is_running(pid) and time.monotonic() < deadline:
        time.sleep(0.1)
    assert not is_running(pid)


@tenure.remote(num_cpus=0)
class Clerk:
    def answer(self, question):
        return question


@pytest.mark.parametrize("how", ["returned", "yielded"])
def test_a_handed_over_call_that_lacks_its_input_outlives_its_worker(local, trace, how):
    clerk = Clerk.remote()

    def ask():
        return os.getpid(), clerk.answer.remote(gated.remote(trace, "gate", 6))

    def ask_and_go_on():
        yield ask()
        trace.stop_at("end")

    if how == "returned":
        pid, call = get(tenure.remote(hand_over=True)(ask).remote())
    else:
        items = tenure.remote(hand_over=True, verify=False)(ask_and_go_on).remote()
        pid, call = get(next(items))
    trace.wait_for("gate")
    if how == "yielded":
        trace.wait_for("end")
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not is_running(pid), "the worker to end")
    if how == "yielded":
        trace.wait_for("end", times=2)
    trace.open("gate")
    trace.open("end")
    try:
        answer = get(call)
    except TaskCancelledError:
        answer = "cancelled"
    assert answer == 6


OPEN_CASES = {"test_a_handed_over_call_that_lacks_its_input_outlives_its_worker[yielded]": "twins-51"}

EXPECTED_ERRORS = {
    "test_a_handed_over_call_that_lacks_its_input_outlives_its_worker[yielded]": "has died or left"
}
