"""The calls that a lost attempt's child or a crashed actor has sent start before the next attempt's."""

import os
import signal
import time

import pytest

import tenure
from support import MIB
from support.actors import Log, start
from support.tasks import get, noise

CALLERS = ["running child", "finished child", "actor"]

PARTS = 6


class Totals:
    def reset(self):
        self.parts = []

    def add(self, trace, index, _part):
        trace.stop_at("add")
        self.parts.append(index)

    def read(self):
        return self.parts


def send(trace, totals, parts):
    """It is safe to repeat, since it begins with a reset."""
    reset = totals.reset.remote()
    trace.note("reset")
    get(reset)
    calls = [totals.add.remote(trace, index, part) for index, part in enumerate(parts)]
    trace.note("sent")
    trace.wait_for("add")
    return calls


def book(trace, totals, parts):
    get(send(trace, totals, parts))
    return get(totals.read.remote())


def run(trace, totals, parts, caller):
    trace.note("run")
    if caller == "actor":
        return book(trace, totals, parts)
    if caller == "running child":
        return get(tenure.remote(book).remote(trace, totals, parts))
    calls = get(tenure.remote(send).remote(trace, totals, parts))
    trace.note("finished")
    get(calls)
    return get(totals.read.remote())


@pytest.mark.parametrize("size", [8 * MIB, 64], ids=["large", "control"])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_repeat_has_none_of_the_calls_that_were_sent_before_its_crash(cluster, trace, caller, size):
    cluster.start(store_bytes=128 * MIB)
    totals = start(Totals)
    arguments = trace, totals, [tenure.put(noise(index, size)) for index in range(PARTS)], caller
    if caller == "actor":
        result = start(Log, max_restarts=1, max_task_retries=1).call.remote(run, *arguments)
    else:
        result = tenure.remote(run).remote(*arguments)
    trace.wait_for("add")
    trace.wait_for("finished" if caller == "finished child" else "sent")
    time.sleep(1)  # The calls reach the actor's node.
    os.kill(trace.wait_for("run").pid, signal.SIGKILL)
    trace.wait_for("reset", 2)
    time.sleep(2)  # So does the second reset, unless it is held back.
    trace.open("add")
    assert get(result) == list(range(PARTS))
