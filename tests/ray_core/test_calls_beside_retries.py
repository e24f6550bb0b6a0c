"""The calls that an earlier attempt has left neither keep its retry from starting, nor run among the retry's."""

import os
import signal
import time

import pytest

import tenure
from support.actors import Log, answer, start
from support.tasks import echo, gated, get


class Total:
    value = 0

    def reset(self):
        self.value = 0

    def add(self, amount):
        self.value += amount

    def read(self):
        return self.value


@pytest.mark.parametrize("loss", ["raises", "crashes"])
def test_a_retry_starts_though_its_first_try_has_reported_to_an_actor_that_awaits_it(pair, trace, loss):
    coordinator = start(Log)

    @tenure.remote(max_retries=1, retry_exceptions=True)
    def work():
        for _ in range(2000):
            coordinator.add.remote(bytes(2000))
        if trace.note("try") == 1:
            if loss == "crashes":
                signal.raise_signal(signal.SIGKILL)
            raise ConnectionError
        return 5

    assert tenure.get(coordinator.call.remote(lambda: tenure.get(work.remote())), timeout=30) == 5


def test_a_retry_starts_though_its_first_try_has_called_an_actor_that_has_no_room(cluster, trace):
    cluster.start()
    log = start(Log, resources={"absent": 1})

    @tenure.remote(max_retries=1, retry_exceptions=True)
    def work():
        log.add.remote("begun")
        if trace.note("try") == 1:
            raise ConnectionError
        return 5

    assert tenure.get(work.remote(), timeout=30) == 5


@pytest.mark.parametrize("max_calls", [0, 1], ids=["any worker", "new worker"])
def test_only_its_calls_to_that_actor_wait_and_they_follow_the_first_trys(cluster, trace, max_calls):
    cluster.start()
    log, other = start(Log, resources={"absent": 1}), start(Log)
    late = [gated.options(num_cpus=0).remote(trace, "argument", 1)]

    @tenure.remote(max_retries=1, retry_exceptions=True, max_calls=max_calls)
    def work():
        number = trace.note("try")
        tenure.get(other.add.remote(number))
        added = log.add.remote(late[0] if number == 1 else number)
        if number == 1:
            raise ConnectionError
        trace.note("called")
        return tenure.get(added)

    worked = work.remote()
    trace.wait_for("called")
    cluster.add_node(cpus=1, resources={"absent": 1})
    assert get(log.read.remote()) == []
    time.sleep(25)
    trace.open("argument")
    assert get(worked) == 2
    assert get(log.read.remote()) == [1, 2]


@pytest.mark.parametrize("route", ["direct", "through an actor"])
def test_a_lost_attempts_late_call_is_refused_however_the_retry_resets_the_actor(cluster, trace, route):
    sound, doomed = cluster.start(2, cpus=3)
    total, front = start(Total, **sound.pin), start(Log, **sound.pin)
    late = [gated.options(**sound.pin).remote(trace, "amount", 100)]
    grandchild = tenure.remote(**sound.pin)(lambda: total.add.remote(late[0]) and None)
    child = tenure.remote(**doomed.pin)(lambda: grandchild.remote() and None)

    def ask(call):
        return get(call()) if route == "direct" else get(front.call.remote(lambda: get(call())))

    @tenure.remote(**doomed.pin)
    def parent():
        ask(lambda: total.reset.remote())
        trace.stop_at(f"reset {trace.note('run')}")
        get(child.remote())
        time.sleep(1)
        trace.stop_at("posted")
        time.sleep(3)
        return ask(lambda: total.read.remote())

    booked = parent.remote()
    trace.open("reset 1")
    trace.wait_for("posted")
    doomed.kill()
    doomed.start()
    trace.wait_for("reset 2")
    trace.open("amount")
    time.sleep(2)
    trace.open("reset 2")
    trace.open("posted")
    assert get(booked) == 100


def test_a_task_that_has_used_an_actor_keeps_no_fallback_for_a_wait(cluster, trace):
    near, far = cluster.start(2)
    log, book = start(Log, **far.pin), start(Log, **near.pin)
    get([log.pid.remote(), book.pid.remote()])
    cluster.head.kill()
    pin = near.pin

    @tenure.remote(num_cpus=0, **pin)
    def count_ready():
        child = tenure.remote(num_cpus=0, **pin)(lambda: tenure.get(log.add.remote(1)))
        get(book.pid.remote())
        handles = [log.add.remote(1), child.remote()]
        try:
            count = len(list(tenure.as_completed(handles))) + len(tenure.wait(handles, num_returns=2)[0])
        except tenure.exceptions.TenureError:
            count = 0
        return tenure.get(book.add.remote(count))

    far.pause()
    counted = count_ready.remote()
    time.sleep(14)
    far.resume()
    answer(counted)
    assert get(book.read.remote()) == [4]


def test_a_retry_that_needs_a_licence_may_release_its_first_trys_argument(cluster, trace):
    """calls-4"""
    cluster.start(resources={"licence": 1})
    log, late = start(Log), [gated.options(num_cpus=0).remote(trace, "argument", 1)]

    @tenure.remote(max_retries=1, retry_exceptions=True, resources={"licence": 1})
    def work():
        if trace.note("try") == 1:
            log.add.remote(late[0])
            raise ConnectionError
        trace.open("argument")

    assert tenure.wait([work.remote()], timeout=30)[0]


@pytest.mark.parametrize("caller", ["new worker", "child"])
def test_a_retry_lends_its_licence_to_the_argument_of_a_call_that_it_must_follow(cluster, trace, caller):
    cluster.start(cpus=3, resources={"licence": 1})
    log, licensed = start(Log), {"resources": {"licence": 1}}
    get(log.pid.remote())

    def book():
        return tenure.get(log.add.remote("second"))

    @tenure.remote(max_retries=1, retry_exceptions=True, max_calls=1, **licensed)
    def work():
        if trace.note("try") == 1:
            log.add.remote(echo.options(**licensed).remote(gated.remote(trace, "argument", "first")))
            raise ConnectionError
        trace.open("argument")
        return tenure.get(tenure.remote(book).remote()) if caller == "child" else book()

    assert get(work.remote()) == 2


def test_a_late_call_from_far_below_a_lost_attempt_is_refused(cluster, trace):
    """calls-1"""
    sound, doomed = cluster.start(2, cpus=3)
    total, near, far = start(Total, **sound.pin), sound.pin, doomed.pin
    late = [gated.options(**near).remote(trace, "amount", 100)]

    @tenure.remote(**near)
    def descend(levels):
        if levels:
            descend.remote(levels - 1)
        else:
            total.add.remote(late[0])
            trace.note("called")

    @tenure.remote(**far)
    def parent():
        get(total.reset.remote())
        trace.stop_at(f"reset {trace.note('run')}")
        descend.remote(30)
        trace.stop_at("posted")
        trace.wait_for("called", 2)
        time.sleep(3)
        return get(total.read.remote())

    booked = tenure.remote(**near)(lambda: tenure.get(parent.remote())).remote()
    trace.open("reset 1")
    trace.wait_for("called")
    time.sleep(1)
    doomed.kill()
    doomed.start()
    trace.wait_for("reset 2")
    for gate in ("amount", "reset 2", "posted"):
        trace.open(gate)
    assert get(booked) == 100


def test_the_child_of_a_crashed_actors_finished_task_still_makes_its_call(cluster, trace):
    cluster.start(cpus=3)
    total = start(Total)

    @tenure.remote
    def child():
        trace.stop_at("child")
        return tenure.get(total.add.remote(1))

    desk = start(Log, max_restarts=1, max_task_retries=1)
    [added] = get(desk.call.remote(lambda: tenure.get(tenure.remote(lambda: [child.remote()]).remote())))
    os.kill(get(desk.pid.remote()), signal.SIGKILL)
    get(desk.call.remote(lambda: tenure.get(total.reset.remote())))
    trace.open("child")
    get(added)
    assert get(total.read.remote()) == 1
