"""A call that outlives the worker which handed it over gives the right answer or an error."""

import asyncio
import os
import signal

import pytest

import tenure
from support.processes import is_running
from support.tasks import echo, finish, gated, get
from support.trace import eventually
from tenure.exceptions import GetTimeoutError, OwnerLostError

handing_over = tenure.remote(hand_over=True)
faults = pytest.mark.parametrize("is_killed", [False, True], ids=["no_fault", "killed"])


def outcome(trace, plan, is_killed: bool):
    """Promise 4 allows 10 s for the error."""
    pid, call = get(plan.remote())
    trace.wait_for("gate")
    if is_killed:
        os.kill(pid, signal.SIGKILL)
        eventually(lambda: not is_running(pid), "the worker to end")
        finish(echo.remote())
    trace.open("gate")
    try:
        return tenure.get(call, timeout=15)
    except OwnerLostError:
        return "lost" if is_killed else "lost with no fault"
    except GetTimeoutError:
        return "no answer"


@tenure.remote(num_cpus=0)
class Book:
    def __init__(self):
        self.balance = 0

    def load(self, trades):
        self.trades = trades

    def add(self, amount):
        self.balance += amount

    def book(self, index):
        self.balance += tenure.get(self.trades[index])

    def total(self):
        return self.balance


@faults
def test_a_handed_over_total_counts_the_earlier_calls_that_read_the_workers_puts(local, trace, is_killed):
    book = Book.remote()

    @handing_over
    def plan():
        tenure.get(book.load.remote([tenure.put(amount) for amount in (1, 2, 3)]))
        book.add.remote(gated.remote(trace, "gate", 100))
        for index in range(3):
            book.book.remote(index)
        return os.getpid(), book.total.remote()

    assert outcome(trace, plan, is_killed) in (106, "lost")


@tenure.remote(num_cpus=0)
class Collector:
    def __init__(self):
        self.parts = asyncio.Queue()

    async def add(self, part):
        self.parts.put_nowait(part)

    async def next_part(self):
        return await self.parts.get()


@tenure.remote
def produce(trace, collector):
    trace.stop_at("gate")
    tenure.get(collector.add.remote(6))


@faults
@pytest.mark.parametrize("source", ["task", "later_call"])
def test_a_handed_over_call_that_waits_for_the_workers_other_work_ends(local, trace, source, is_killed):
    collector = Collector.remote()

    @handing_over
    def plan():
        if source == "task":
            produce.remote(trace, collector)
        part = collector.next_part.remote()
        if source == "later_call":
            collector.add.remote(gated.remote(trace, "gate", 6))
        return os.getpid(), part

    assert outcome(trace, plan, is_killed) in (6, "lost")
