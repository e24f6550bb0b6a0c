"""Creating actors and calling them, as a program written for Ray Core does."""

import asyncio
import dataclasses
import os
import threading
import time

import numpy as np
import pytest

import tenure as ray
from support import PATIENCE_S
from support.actors import Log, fail, start
from support.ray_cases import (
    LARGE,
    run,
    stays_pending,
)
from support.tasks import get
from support.trace import this_node

pytestmark = pytest.mark.usefixtures("two_nodes")


# Creating and calling actors


def test_each_actor_has_its_own_state_and_process():
    @ray.remote
    class Counter:
        count = 0

        def bump(self):
            self.count += 1
            return self.count, os.getpid()

    a, b = Counter.remote(), Counter.remote()
    counts, pids = zip(*get([a.bump.remote(), a.bump.remote(), b.bump.remote()]), strict=True)
    assert counts == (1, 2, 1)
    assert pids[0] == pids[1]
    assert len({pids[0], pids[2], os.getpid()}) == 3


def test_calls_are_accepted_while_the_constructor_runs(gate):
    class Slow(Log):
        def __init__(self):
            super().__init__(gate.enter("built"))

    log = start(Slow)
    gate.await_arrivals()
    added = log.add.remote("early")
    assert stays_pending(added)
    gate.open()
    assert get(log.read.remote()) == ["built", "early"]


def test_large_results_flow_between_actors_and_tasks_on_different_nodes(cluster):
    a, b = (start(Log, **node.pin) for node in cluster.nodes)
    made = a.call.remote(np.arange, LARGE)
    doubled = run(lambda array: array * 2, made)
    b.add.remote(entry=doubled)
    [kept] = get(b.read.remote())
    assert np.array_equal(kept, np.arange(LARGE) * 2)


def test_misuse_raises_at_the_call():
    remote_log = ray.remote(Log)
    log = remote_log.remote()
    with pytest.raises(TypeError):
        remote_log()
    with pytest.raises(TypeError):
        log.add("without remote")
    with pytest.raises(TypeError):
        log.add.remote("one", "too many")
    with pytest.raises(AttributeError):
        log.no_such_method.remote()
    with pytest.raises(ValueError):
        remote_log.options(no_such_option=1).remote()
    assert get(log.add.remote("first")) == 1


def test_options_override_the_decorator_for_one_actor_only(cluster):
    first, second = cluster.nodes
    pinned = ray.remote(**first.pin)(Log)
    logs = [pinned.options(**second.pin).remote(), pinned.remote()]
    assert get([log.call.remote(this_node) for log in logs]) == [second.name, first.name]


def test_inherited_methods_keep_their_decorators_and_see_overrides():
    class Base:
        def __init__(self, unit):
            self.unit = unit

        def size(self):
            return 1

        @ray.method(num_returns=2)
        def measure(self):
            return self.size(), self.unit

        @staticmethod
        def double(number):
            return 2 * number

    @ray.remote
    class Derived(Base):
        def __init__(self):
            super().__init__("cm")

        def size(self):
            return super().size() + 10

    derived = Derived.remote()
    size, unit = derived.measure.remote()
    assert get([size, unit, derived.double.remote(4)]) == [11, "cm", 8]


# Order


def test_one_callers_calls_run_in_order_though_their_results_are_dropped():
    log = start(Log)
    for number in range(2000):
        log.add.remote(number)
    assert get(log.read.remote()) == list(range(2000))


def test_a_late_input_does_not_hold_back_another_caller(gate):
    log = start(Log)
    log.add.remote(run(lambda: gate.enter("late")))
    assert get(run(lambda log: get(log.add.remote("other")), log)) == 1
    gate.open()
    assert get(log.read.remote()) == ["other", "late"]


def test_several_callers_each_keep_their_order(cluster):
    def write(log, caller):
        get([log.add.remote((caller, number)) for number in range(200)])

    log = start(Log)
    writers = [run(write, log, caller, **cluster.nodes[caller % 2].pin) for caller in range(4)]
    write(log, 4)
    get(writers)
    entries = get(log.read.remote())
    for caller in range(5):
        assert [number for who, number in entries if who == caller] == list(range(200))


def test_a_failed_input_fails_its_call_and_lets_later_calls_through(gate):
    log = start(Log)
    spoiled = log.add.remote(run(lambda: fail(gate.enter("no such curve"))))
    log.add.remote("next")
    gate.open()
    with pytest.raises(LookupError, match="no such curve"):
        get(spoiled)
    assert get(log.read.remote()) == ["next"]


# Passing actors on, and actors that create work


def test_handle_passes_to_an_actors_constructor_and_methods(cluster):
    class Copier:
        def __init__(self, source):
            self.source = source

        def copy_to(self, target):
            return get(target.add.remote(self.source.read.remote()))

    source, target = start(Log, "a", "b", **cluster.nodes[0].pin), start(Log)
    copier = start(Copier, source, **cluster.nodes[1].pin)
    assert get(copier.copy_to.remote(target)) == 1
    assert get(target.read.remote()) == [["a", "b"]]


def test_handle_works_inside_values_and_closures():
    @dataclasses.dataclass
    class Box:
        logs: dict

    log = start(Log)
    stored = ray.put(Box({"main": [log]}))
    assert get(run(lambda box: get(box.logs["main"][0].add.remote("boxed")), stored)) == 1
    assert get(run(lambda: get(log.add.remote("closed over")))) == 2
    assert get(get(stored).logs["main"][0].read.remote()) == ["boxed", "closed over"]


def test_actor_creates_actors_and_tasks():
    @ray.remote
    class Manager:
        def __init__(self):
            self.logs = [start(Log, index) for index in range(2)]

        def hand_out(self, number):
            get([log.add.remote(run(lambda x: x * x, number)) for log in self.logs])
            return [log.read.remote() for log in self.logs]

    manager = Manager.remote()
    manager.hand_out.remote(3)
    assert get(get(manager.hand_out.remote(4))) == [[0, 9, 16], [1, 9, 16]]


def test_actor_hands_out_its_own_handle_for_a_call_back():
    class Asker(Log):
        def ask(self):
            me = ray.get_runtime_context().current_actor
            return [run(lambda asker: get(asker.add.remote("answer")), me)]

    asker = start(Asker, "question")
    assert get(get(asker.ask.remote())) == [2]
    assert get(asker.read.remote()) == ["question", "answer"]


# Errors


def test_method_error_keeps_its_class_and_traceback_and_spares_the_actor():
    class Picky(Log):
        def refuse_politely(self):
            self.add("before the error")
            fail("no such trade")

    picky = start(Picky)
    refused = picky.refuse_politely.remote()
    for ref in (refused, run(lambda value: value, refused)):
        with pytest.raises(LookupError, match="no such trade") as caught:
            get(ref)
        assert isinstance(caught.value, ray.exceptions.RayTaskError)
        assert "refuse_politely" in str(caught.value)
    assert get(picky.read.remote()) == ["before the error"]


def test_method_errors_are_retried_only_when_asked(tally):
    @ray.remote(max_task_retries=3)
    class Flaky:
        def plain(self):
            tally.add("plain")
            fail("always")

        @ray.method(retry_exceptions=True)
        def patient(self):
            return tally.add("patient") >= 4 or fail("not yet")

    flaky = Flaky.remote()
    with pytest.raises(LookupError, match="always"):
        get(flaky.plain.remote())
    assert get(flaky.patient.remote()) is True
    assert tally.notes() == ["plain", "patient", "patient", "patient"]


# Async and threaded actors


def test_async_actor_holds_hundreds_of_calls_at_once_on_one_thread():
    @ray.remote
    class Meeting:
        def __init__(self, size):
            self.missing, self.full = size, asyncio.Event()

        async def join(self, index):
            self.missing -= 1
            if not self.missing:
                self.full.set()
            await self.full.wait()
            return index, threading.get_ident()

    meeting = Meeting.remote(300)
    indices, threads = zip(*get([meeting.join.remote(index) for index in range(300)]), strict=True)
    assert indices == tuple(range(300))
    assert len(set(threads)) == 1


def test_async_actor_serves_other_calls_while_it_awaits_handles(gate):
    class Adder(Log):
        async def total(self, other):
            return sum(await asyncio.gather(run(lambda: gate.enter(40)), other.add.remote("x")))

    adder = start(Adder)
    total = adder.total.remote(start(Log, "one"))
    gate.await_arrivals()
    assert get(adder.add.remote("meanwhile")) == 1
    gate.open()
    assert get(total) == 42


def test_an_async_error_reaches_its_awaiting_caller_and_spares_other_calls(gate):
    @ray.remote
    class Mixed:
        async def slow(self):
            await gate.enter_async()
            return "unharmed"

        async def bad(self):
            await asyncio.sleep(0)
            fail("no such book")

    async def main():
        mixed = Mixed.remote()
        slow = mixed.slow.remote()
        with pytest.raises(LookupError, match="no such book"):
            await mixed.bad.remote()
        gate.open()
        return await slow

    assert asyncio.run(asyncio.wait_for(main(), PATIENCE_S)) == "unharmed"


def test_threaded_actor_runs_max_concurrency_calls_at_once_and_no_more(gate):
    log = start(Log, max_concurrency=3)
    calls = [log.call.remote(lambda: gate.enter(threading.get_ident())) for _ in range(7)]
    gate.await_arrivals(3)
    assert stays_pending(calls[-1])
    assert len(gate.pids()) == 3
    gate.open()
    assert len(set(get(calls))) >= 3
    assert len(set(gate.pids())) == 1


# Resources


def test_an_actor_waits_for_the_cpus_that_another_holds(cluster):
    pin = cluster.nodes[1].pin
    first = start(Log, num_cpus=3, **pin)
    get(first.read.remote())
    second = start(Log, "started", num_cpus=3, **pin)
    entries = second.read.remote()
    assert get(run(lambda: "one CPU is left", **pin)) == "one CPU is left"
    assert stays_pending(entries)
    del first
    assert get(entries) == ["started"]


def test_by_default_actors_hold_no_cpu(cluster):
    logs = [start(Log) for _ in range(9)]
    assert len(set(get([log.pid.remote() for log in logs]))) == 9
    assert get([run(this_node, num_cpus=4, **node.pin) for node in cluster.nodes]) == ["n0", "n1"]


# Cancelling calls


def test_a_call_cancelled_while_the_actor_is_starting_never_runs(gate):
    class Slow(Log):
        def __init__(self):
            super().__init__(gate.enter("built"))

    log = start(Slow)
    gate.await_arrivals()
    unwanted, wanted = log.add.remote("unwanted"), log.add.remote("wanted")
    ray.cancel(unwanted)
    assert stays_pending(wanted)
    gate.open()
    with pytest.raises(ray.exceptions.TaskCancelledError):
        get(unwanted)
    assert get(log.read.remote()) == ["built", "wanted"]


def test_cancel_fails_a_queued_call_but_no_other_and_refuses_force(gate):
    log = start(Log)
    finished, running = log.add.remote("done"), log.call.remote(gate.enter, "unharmed")
    gate.await_arrivals()
    assert get(finished) == 1
    unwanted, wanted = log.read.remote(), log.read.remote()
    with pytest.raises(ValueError):
        ray.cancel(running, force=True)
    ray.cancel(finished)
    ray.cancel(unwanted)
    assert stays_pending(wanted)
    gate.open()
    with pytest.raises(ray.exceptions.TaskCancelledError):
        get(unwanted)
    assert get([finished, running, wanted]) == [1, "unharmed", ["done"]]


# util.ActorPool


def test_pool_map_keeps_the_order_of_its_inputs_and_uses_every_actor():
    def square(number):
        time.sleep(0.2 if number == 0 else 0)
        return number * number, os.getpid()

    logs = [start(Log) for _ in range(2)]
    pids = get([log.pid.remote() for log in logs])
    results = list(ray.util.ActorPool(logs).map(lambda log, x: log.call.remote(square, x), range(10)))
    assert [value for value, _ in results] == [number * number for number in range(10)]
    assert {pid for _, pid in results} == set(pids)


def test_pool_map_unordered_yields_what_finishes_first(gate):
    def work(name):
        return gate.enter(name) if name == "slow" else name

    pool = ray.util.ActorPool([start(Log), start(Log)])
    results = pool.map_unordered(lambda log, name: log.call.remote(work, name), ["slow", "a", "b"])
    assert [next(results), next(results)] == ["a", "b"]
    gate.open()
    assert list(results) == ["slow"]


# util.queue.Queue


def test_queue_carries_items_in_order_from_a_task_to_an_actor():
    def produce(queue):
        for number in range(30):
            queue.put(number, timeout=PATIENCE_S)

    def consume(queue):
        return [queue.get(timeout=PATIENCE_S) for _ in range(30)]

    queue = ray.util.queue.Queue(maxsize=4)
    consumed = start(Log).call.remote(consume, queue)
    get(run(produce, queue))
    assert get(consumed) == list(range(30))
    assert queue.empty()


def test_queue_reports_full_and_empty():
    queues = ray.util.queue
    queue = queues.Queue(maxsize=2)
    with pytest.raises(queues.Empty):
        queue.get_nowait()
    with pytest.raises(queues.Empty):
        queue.get(timeout=0.1)
    queue.put_nowait_batch(["a", "b"])
    assert (queue.full(), queue.qsize()) == (True, 2)
    with pytest.raises(queues.Full):
        queue.put_nowait("c")
    with pytest.raises(queues.Full):
        queue.put("c", timeout=0.1)
    assert queue.get_nowait_batch(2) == ["a", "b"]
