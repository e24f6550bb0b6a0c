"""An attempt that was given up sends no more calls once the next attempt has begun."""

import os
import signal

import pytest

import tenure
from support.actors import start
from support.tasks import get


class Sum:
    def reset(self):
        self.total = 0

    def add(self, amount):
        self.total += amount

    def read(self):
        return self.total


@tenure.remote
def price(trace):
    trace.stop_at("pricing")
    return 5


@tenure.remote
def add_up(trace, total, prices):
    """It is safe to repeat, since it begins by resetting the actor."""
    tenure.get(total.reset.remote())
    added = [total.add.remote(each) for each in prices]
    trace.note("adder")
    tenure.get(added)
    return tenure.get(total.read.remote())


@tenure.remote
def report(trace, total, prices):
    trace.note("parent")
    return tenure.get(add_up.remote(trace, total, prices))


@pytest.mark.parametrize("victim", ["adder", "parent"])
def test_a_lost_attempts_unsent_call_does_not_run_among_the_next_attempts(cluster, trace, victim):
    cluster.start(1, cpus=4)
    total = start(Sum)
    task = report.remote(trace, total, [price.remote(trace)])
    trace.wait_for("adder")
    os.kill(trace.wait_for(victim).pid, signal.SIGKILL)
    trace.wait_for("adder", 2)
    trace.open("pricing")
    assert (get(task), get(total.read.remote())) == (5, 5)
