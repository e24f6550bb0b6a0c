"""The waiting calls of a lost attempt's finished children are cancelled, as its own are."""

import contextlib
import os
import signal
import time

import pytest

import tenure
from support.actors import Log, crash, fail, start
from support.processes import is_running
from support.tasks import gated, get
from support.trace import eventually


class Total:
    def reset(self):
        self.total = 0

    def add(self, amount):
        self.total += amount

    def read(self):
        return self.total


def post(total, amounts):
    return total.add.remote(amounts[0])


@tenure.remote
def book(trace, total, amounts, how):
    get(total.reset.remote())
    call = post(total, amounts) if how == "itself" else get(tenure.remote(post).remote(total, amounts))
    if trace.note("posted") == 1:
        crash()
    get(call)
    time.sleep(1)
    return get(total.read.remote())


@pytest.mark.parametrize("how", ["a child", "itself"], ids=["a child", "control"])
def test_a_lost_attempts_finished_child_leaves_no_call_to_run_among_the_retrys(cluster, trace, how):
    cluster.start(2, cpus=3)
    booked = book.remote(trace, start(Total), [gated.remote(trace, "amount", 100)], how)
    trace.wait_for("posted", 2)
    trace.open("amount")
    assert get(booked) == 100


class Poster:
    def post(self, total, amounts):
        post(total, amounts)
        return os.getpid()


def test_nor_does_an_actor_that_has_retired(cluster, trace):
    cluster.start(2, cpus=3)
    total, amounts = start(Total), [gated.remote(trace, "amount", 100)]
    child = tenure.remote(lambda: get(start(Poster).post.remote(total, amounts)))

    @tenure.remote
    def parent():
        get(total.reset.remote())
        if trace.note("begun") == 1:
            pid = get(child.remote())
            eventually(lambda: not is_running(pid), "the actor to retire")
            time.sleep(3)
            crash()
        trace.note("reset")
        get(post(total, amounts))
        deadline = time.monotonic() + 10
        while get(total.read.remote()) == 100 and time.monotonic() < deadline:
            time.sleep(0.1)
        return get(total.read.remote())

    booked = parent.remote()
    trace.wait_for("reset")
    trace.open("amount")
    assert get(booked) == 100


def test_nor_does_it_if_the_attempt_is_lost_with_its_node(cluster, trace):
    sound, doomed = cluster.start(2, cpus=3)
    total, amounts = start(Total, **sound.pin), [gated.options(**sound.pin).remote(trace, "amount", 100)]
    child = tenure.remote(**sound.pin)(post)

    @tenure.remote(**doomed.pin)
    def parent():
        get(total.reset.remote())
        call = get(child.remote(total, amounts))
        trace.note("posted")
        get(call)
        time.sleep(3)
        return get(total.read.remote())

    booked = parent.remote()
    trace.wait_for("posted")
    doomed.kill()
    doomed.start()
    trace.wait_for("posted", 2)
    trace.open("amount")
    assert get(booked) == 100


def test_nor_if_its_parent_has_ended_and_died_with_the_attempt(cluster, trace):
    """Nobody is left who knows of the call, so the actor refuses it."""
    sound, doomed = cluster.start(2, cpus=3)
    total, amounts = start(Total, **sound.pin), [gated.options(**sound.pin).remote(trace, "amount", 100)]
    grandchild = tenure.remote(**sound.pin)(lambda: post(total, amounts) and None)
    child = tenure.remote(**doomed.pin)(lambda: grandchild.remote() and None)

    @tenure.remote(**doomed.pin)
    def parent():
        get(total.reset.remote())
        get(child.remote())
        time.sleep(1)
        trace.stop_at("posted")
        time.sleep(3)
        return get(total.read.remote())

    booked = parent.remote()
    trace.wait_for("posted")
    doomed.kill()
    doomed.start()
    trace.wait_for("posted", 2)
    trace.open("amount")
    trace.open("posted")
    assert get(booked) == 100


def test_an_actor_that_has_outlived_a_lost_attempt_goes_on_calling(pair, trace):
    @tenure.remote
    def open_desk():
        return start(Log, name="desk", get_if_exists=True)

    @tenure.remote
    def parent(total):
        desk = get(open_desk.remote())
        get(total.reset.remote())
        trace.stop_at("opened")
        return desk

    def add_up(total):
        return get([*(total.add.remote(amount) for amount in (1, 2, 3)), total.read.remote()])[-1]

    opened = parent.remote(total := start(Total))
    first = trace.wait_for("opened")
    desk = tenure.get_actor("desk")
    pid = get(desk.pid.remote())
    os.kill(first.pid, signal.SIGKILL)
    trace.wait_for("opened", 2)
    assert get([desk.call.remote(add_up, total), desk.pid.remote()]) == [6, pid]
    trace.open("opened")
    get(opened)


def await_exit(pid):
    eventually(lambda: not is_running(pid), "the actor to retire")


@pytest.mark.parametrize("retires", ["before the loss", "after the retry's call"])
def test_a_shared_actors_call_outlasts_both_it_and_the_attempt_that_created_it(cluster, trace, retires):
    cluster.start(2, cpus=3)
    total, amounts = start(Total), [gated.remote(trace, "amount", 100)]
    shelf = start(Shelf)

    @tenure.remote
    def child():
        get(shelf.put.remote([start(Poster)]))
        # A younger child that is unfinished keeps the actor in the list of this attempt's children.
        gated.remote(trace, "younger", None)

    @tenure.remote
    def parent():
        if trace.note("begun") == 1:
            get(child.remote())
            trace.stop_at("created")
            crash()
        get(total.add.remote(1))

    get(total.reset.remote())
    booked = parent.remote()
    trace.wait_for("created")
    posters = get(shelf.take.remote())
    pid = get(posters[0].post.remote(total, amounts))
    if retires == "before the loss":
        posters.clear()
        await_exit(pid)
    trace.open("created")
    get(booked)
    posters.clear()
    await_exit(pid)
    trace.open("amount")
    eventually(lambda: get(total.read.remote()) == 101, "the shared actor's call to run")


@pytest.mark.parametrize("creator", ["the driver", "a task that returns", "a task that raises"])
def test_a_retired_actors_call_runs_if_no_attempt_is_lost(cluster, trace, creator):
    cluster.start(2, cpus=3)
    total, amounts = start(Total), [gated.remote(trace, "amount", 100)]

    def create():
        await_exit(get(start(Poster).post.remote(total, amounts)))
        if creator == "a task that raises":
            fail("too late")

    get(total.reset.remote())
    if creator == "the driver":
        create()
    else:
        with contextlib.suppress(LookupError):
            get(tenure.remote(create).remote())
    trace.open("amount")
    eventually(lambda: get(total.read.remote()) == 100, "the retired actor's call to run")


@pytest.mark.parametrize("owner", ["lives", "dies too"])
def test_a_retired_actors_call_ends_with_an_attempt_that_is_lost_with_its_node(cluster, trace, owner):
    sound, doomed = cluster.start(2, cpus=3)
    total, amounts = start(Total, **sound.pin), [gated.options(**sound.pin).remote(trace, "amount", 100)]
    pin = sound.pin

    @tenure.remote(**(sound if owner == "lives" else doomed).pin)
    def child():
        await_exit(get(start(Poster, **pin).post.remote(total, amounts)))

    @tenure.remote(**doomed.pin)
    def parent():
        get(total.reset.remote())
        if trace.note("begun") == 1:
            get(child.remote())
            trace.stop_at("retired")
        trace.note("reset")
        get(post(total, amounts))
        time.sleep(3)
        return get(total.read.remote())

    booked = parent.remote()
    trace.wait_for("retired")
    doomed.kill()
    doomed.start()
    trace.wait_for("reset")
    trace.open("amount")
    assert get(booked) == 100


def test_a_retired_actors_call_outlasts_a_kill_of_the_actor_that_created_it(cluster, trace):
    cluster.start(2, cpus=3)
    total, amounts = start(Total), [gated.remote(trace, "amount", 100)]

    class Manager:
        def delegate(self):
            await_exit(get(start(Poster).post.remote(total, amounts)))

    get(total.reset.remote())
    manager = start(Manager)
    get(manager.delegate.remote())
    tenure.kill(manager)
    time.sleep(1)
    trace.open("amount")
    eventually(lambda: get(total.read.remote()) == 100, "the retired actor's call to run")


@pytest.mark.parametrize("ending", [crash, lambda: fail("once")], ids=["crashes", "raises"])
def test_a_retired_actors_call_does_not_run_among_those_of_its_creators_retry(cluster, trace, ending):
    cluster.start(2, cpus=3)
    total, amounts = start(Total), [gated.remote(trace, "amount", 100)]

    @tenure.remote(retry_exceptions=True, max_retries=1)
    def parent():
        get(total.reset.remote())
        if trace.note("begun") == 1:
            await_exit(get(start(Poster).post.remote(total, amounts)))
            time.sleep(2)
            trace.note("ending")
            ending()
        get(post(total, amounts))
        time.sleep(2)
        return get(total.read.remote())

    booked = parent.remote()
    trace.wait_for("ending")
    time.sleep(3)
    trace.open("amount")
    assert get(booked) == 100


class Shelf:
    def put(self, things):
        self.things = things

    def take(self):
        return vars(self).pop("things")
