"""An error that may pass reaches a task through an actor's call, or makes a call wait beside others."""

import contextlib
import os
import pickle
import signal
import threading
import time

import pytest

import tenure
from support import OWNER_LOST_LIMIT_S, PATIENCE_S
from support.actors import Log, await_provisional_error, start
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import ActorUnavailableError, GetTimeoutError, OwnerLostError, TenureError

FALLBACK = -1
PAST_A_DRIVERS_VERDICT_S = 22


def await_note(trace, event, within_s=16):
    """A pause lasts until its error has been caught, if there is to be one."""
    deadline = time.monotonic() + within_s
    while not trace.count(event) and time.monotonic() < deadline:
        time.sleep(0.05)


def settled(handle, within_s=PATIENCE_S):
    """The value, or the class of an error that has not passed."""
    deadline = time.monotonic() + within_s
    while True:
        try:
            return get(handle)
        except TenureError as error:
            if time.monotonic() > deadline:
                return type(error).__name__
        time.sleep(0.2)


def is_answered(call, within_s) -> bool:
    try:
        tenure.get(call, timeout=within_s)
    except GetTimeoutError:
        return False
    return True


def lend_five(cluster, script):
    """Another job's driver, and a handle of its."""
    lender = script(f"""
        import pickle, time, tenure
        tenure.init({cluster.address!r})
        five = tenure.put(5)
        print(pickle.dumps(five).hex(), "lent")
        time.sleep(600)
    """)
    lender.wait_for_output("lent")
    return lender.process.pid, pickle.loads(bytes.fromhex(lender.stdout.split()[0]))


def read_or_fall_back(trace, handles):
    try:
        return tenure.get(handles[0])
    except (ActorUnavailableError, OwnerLostError):
        trace.note("caught")
        return FALLBACK


# tally-1


@tenure.remote
def ask_for_five(trace, actor, childs_options):
    trace.stop_at("begun")
    call = actor.call.remote(int, 5)
    if childs_options:
        return tenure.get(tenure.remote(**childs_options)(read_or_fall_back).remote(trace, [call]))
    return read_or_fall_back(trace, [call])


@pytest.mark.parametrize("case", ["no_pause", "no_head", "no_head_and_a_child_reads"])
def test_a_pause_of_an_actors_node_does_not_decide_a_tasks_value(cluster, trace, case):
    """With a head, the pause would end the actor. See `test_limits_of_calls.py`."""
    sound, paused = cluster.start(2)
    actor = start(Log, max_restarts=-1, **paused.pin)
    get(actor.pid.remote())
    has_child = case == "no_head_and_a_child_reads"
    task = ask_for_five.options(**sound.pin).remote(trace, actor, has_child and sound.pin)
    trace.wait_for("begun")
    if case != "no_pause":
        cluster.head.kill()
        paused.pause()
    trace.open("begun")
    if case != "no_pause":
        await_note(trace, "caught", 14)
        paused.resume()
    assert settled(task) == 5


# tally-2


@tenure.remote
def read_through(trace, actor, handles):
    trace.stop_at("begun")
    return read_or_fall_back(trace, [actor.call.remote(lambda: tenure.get(handles[0]))] if actor else handles)


@pytest.mark.parametrize("reader", ["the_task", "a_method"])
def test_a_pause_of_a_lender_does_not_decide_a_tasks_value(cluster, trace, script, reader):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    actor = start(Log)
    get(actor.pid.remote())
    task = read_through.remote(trace, actor if reader == "a_method" else None, [five])
    trace.wait_for("begun")
    os.kill(lender, signal.SIGSTOP)
    trace.open("begun")
    await_note(trace, "caught")
    os.kill(lender, signal.SIGCONT)
    assert settled(task) == 5


# tally-6


def raise_once(trace):
    if not trace.count("called"):
        trace.stop_at("called")
        raise KeyError


@tenure.remote
def call_with_retries(trace, actor, retries):
    return tenure.get(
        actor.call.options(max_task_retries=retries, retry_exceptions=True).remote(raise_once, trace)
    )


@pytest.mark.parametrize("retries", [0, 2])
def test_an_actor_serves_on_with_no_head_after_a_caller_has_died(cluster, trace, retries):
    sound, doomed = cluster.start(2)
    actor = start(Log, **sound.pin)
    _task = call_with_retries.options(**doomed.pin).remote(trace, actor, retries)
    trace.wait_for("called")
    cluster.head.kill()
    doomed.kill()
    trace.open("called")
    assert is_answered(actor.pid.remote(), 30)


# tally-7


class Service:
    async def ping(self):
        return True

    async def read(self, trace, handles, wraps):
        trace.stop_at("begun")
        try:
            return await handles[0]
        except OwnerLostError as error:
            trace.note("caught")
            if wraps:
                raise RuntimeError("no market data") from error
            raise


@pytest.mark.parametrize("error", ["as_it_is", "wrapped"])
def test_an_async_actor_serves_on_while_one_call_waits_for_a_lender(cluster, trace, script, error):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    service = start(Service, max_task_retries=1)
    call = service.read.remote(trace, [five], error == "wrapped")
    trace.wait_for("begun")
    os.kill(lender, signal.SIGSTOP)
    trace.open("begun")
    await_provisional_error(call)
    assert is_answered(service.ping.remote(), 30)


# tally-10


@pytest.mark.parametrize("maker", ["task", "call"])
def test_a_reader_ends_once_the_lender_of_an_argument_is_back(cluster, trace, script, maker):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    actor = start(Log)
    get(actor.pid.remote())
    os.kill(lender, signal.SIGSTOP)
    made = actor.call.remote(int, five) if maker == "call" else tenure.remote(lambda it: it).remote(five)
    time.sleep(PAST_A_DRIVERS_VERDICT_S)
    with contextlib.suppress(OwnerLostError):
        tenure.wait([made], timeout=20)
    os.kill(lender, signal.SIGCONT)
    assert settled(five) == 5
    assert settled(tenure.remote(read_or_fall_back).remote(trace, [made]), 30) in (5, FALLBACK)


def test_a_reader_ends_if_a_drivers_call_has_lost_its_actors_node(cluster, trace):
    sound, paused = cluster.start(2)
    actor = start(Log, max_restarts=-1, **paused.pin)
    get(actor.pid.remote())
    paused.pause()
    with pytest.raises(ActorUnavailableError):
        get(made := actor.pid.remote())
    paused.resume()
    assert settled(tenure.remote(**sound.pin)(read_or_fall_back).remote(trace, [made]), 30) == FALLBACK


# tally-9


@tenure.remote
def write_part(trace, part, _market):
    trace.note(part)


@tenure.remote
def count_parts(trace, handles, barrier):
    trace.stop_at("begun")
    parts = [write_part.remote(trace, part, handles[0]) for part in "abc"]
    try:
        tenure.wait(parts, num_returns=3) if barrier == "wait" else tenure.get(parts)
        return sum(trace.count(part) > 0 for part in "abc")
    finally:
        trace.note("passed")


@pytest.mark.parametrize("barrier", ["get", "wait"])
def test_a_pause_of_a_lender_does_not_let_a_task_pass_children_that_have_not_run(
    cluster, trace, script, barrier
):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    task = count_parts.remote(trace, [five], barrier)
    trace.wait_for("begun")
    os.kill(lender, signal.SIGSTOP)
    trace.open("begun")
    await_note(trace, "passed")
    os.kill(lender, signal.SIGCONT)
    assert settled(task) == 3


@pytest.mark.parametrize("barrier", ["wait", "as_completed", "wait_past_the_verdict"])
def test_nor_does_it_let_a_driver_pass_tasks_that_have_not_run(cluster, trace, script, barrier):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    os.kill(lender, signal.SIGSTOP)
    part = write_part.remote(trace, "a", five)
    with pytest.raises(OwnerLostError):
        get(part)
    if barrier == "wait_past_the_verdict":
        eventually(lambda: time.sleep(1) or not all(it["alive"] for it in cluster.members()), "the verdict")
    (resuming := threading.Timer(2, os.kill, (lender, signal.SIGCONT))).start()
    list(tenure.as_completed([part])) if barrier == "as_completed" else tenure.wait([part])
    written = trace.count("a")
    resuming.join()
    assert written


@pytest.mark.parametrize("barrier", ["wait", "as_completed", "wait_in_a_task"])
def test_a_wait_for_a_stalled_task_raises_in_time_and_later_succeeds(cluster, trace, script, barrier):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    os.kill(lender, signal.SIGSTOP)
    try:
        part = write_part.remote(trace, "a", five)
        with pytest.raises(OwnerLostError):
            if barrier == "wait":
                tenure.wait([part], timeout=OWNER_LOST_LIMIT_S)
            elif barrier == "as_completed":
                list(tenure.as_completed([part], timeout=OWNER_LOST_LIMIT_S))
            else:
                parent = tenure.remote(lambda parts: (trace.note("waits"), tenure.wait(parts))).remote([part])
                trace.wait_for("waits")
                tenure.get(parent, timeout=OWNER_LOST_LIMIT_S)
        assert tenure.wait([part], timeout=0) == ([], [part])
    finally:
        os.kill(lender, signal.SIGCONT)
    assert tenure.wait([part]) == ([part], [])
    assert trace.count("a") == 1


@pytest.mark.parametrize("barrier", ["wait", "as_completed"])
def test_a_task_that_catches_the_error_of_its_wait_keeps_no_fallback(cluster, trace, script, barrier):
    @tenure.remote
    def count(parts):
        with contextlib.suppress(OwnerLostError):
            tenure.wait(parts) if barrier == "wait" else list(tenure.as_completed(parts))
        trace.note("passed")
        return trace.count("a")

    cluster.start(1)
    lender, five = lend_five(cluster, script)
    os.kill(lender, signal.SIGSTOP)
    time.sleep(PAST_A_DRIVERS_VERDICT_S)
    task = count.remote([write_part.remote(trace, "a", five)])
    trace.wait_for("passed")
    time.sleep(1)
    os.kill(lender, signal.SIGCONT)
    assert settled(task) == 1


def test_as_completed_yields_what_it_can_before_it_raises(cluster, trace, script):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    os.kill(lender, signal.SIGSTOP)
    try:
        part, slow = write_part.remote(trace, "a", five), tenure.remote(time.sleep).remote(11)
        completed = tenure.as_completed([part, slow])
        assert next(completed) == slow
        with pytest.raises(OwnerLostError):
            next(completed)
    finally:
        os.kill(lender, signal.SIGCONT)


# tally-15


def test_an_actor_hears_of_a_silent_driver_in_time(cluster, script):
    cluster.start(1)
    lender, five = lend_five(cluster, script)
    actor = start(Log)
    get(actor.add.remote([five]))
    os.kill(lender, signal.SIGSTOP)
    try:
        with pytest.raises(OwnerLostError):
            tenure.get(actor.call.remote(lambda: tenure.get(five)), timeout=OWNER_LOST_LIMIT_S)
    finally:
        os.kill(lender, signal.SIGCONT)
