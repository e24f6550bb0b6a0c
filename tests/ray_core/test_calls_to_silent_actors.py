"""Silence ends no call, and code with state is shown no provisional error."""

import pickle
import signal
import time

import pytest

import tenure
from support import OWNER_LOST_LIMIT_S
from support.actors import Log, answer, await_provisional_error, start
from support.tasks import get
from tenure.exceptions import ActorUnavailableError, OwnerLostError

ERRORS_PASS_WITHIN_S = 3


@pytest.fixture
def far_log(cluster):
    """An actor, its node, and the options for another node. There is no head, so a pause brings no verdict."""
    near, far = cluster.start(2)
    log = start(Log, **far.pin)
    get(log.pid.remote())
    cluster.head.kill()
    return log, far, near.pin


def test_a_drivers_sent_call_keeps_its_place_and_an_unsent_one_never_runs(far_log):
    log, node, _ = far_log
    node.pause()
    sent = log.add.remote("sent")
    time.sleep(3)  # Nothing more is sent to a node once it is suspected.
    log.add.remote("unsent, and nobody could be told")
    unsent = log.add.remote("withdrawn")
    with pytest.raises(ActorUnavailableError, match="still pending"):
        tenure.get(sent, timeout=OWNER_LOST_LIMIT_S)
    with pytest.raises(ActorUnavailableError, match="has not run"):
        get(unsent)
    node.resume()
    assert answer(sent) == 1
    assert get(log.read.remote()) == ["sent", "unsent, and nobody could be told"]


def test_the_error_passes_within_seconds_of_the_silence_though_the_task_goes_on(far_log, trace):
    log, node, near = far_log

    @tenure.remote(max_retries=0, **near)
    def book():
        trace.note("run")
        count = tenure.get(log.add.remote("trade"))
        trace.stop_at("answered")
        return count

    node.pause()
    outer = tenure.remote(num_cpus=0, **near)(
        lambda: tenure.get(start(Log, **near).call.remote(lambda: tenure.get(book.remote())))
    )
    await_provisional_error(booked := outer.remote())
    node.resume()
    trace.wait_for("answered")
    time.sleep(ERRORS_PASS_WITHIN_S)
    with pytest.raises(tenure.exceptions.GetTimeoutError):
        tenure.get(booked, timeout=2)
    trace.open("answered")
    assert (get(booked), trace.count("run")) == (1, 1)


@pytest.fixture
def loan(cluster, script):
    """Another job's driver, and a handle of its."""
    cluster.start()
    lender = script(f"""
        import pickle, time, tenure
        tenure.init({cluster.address!r})
        five = tenure.put(5)
        print(pickle.dumps(five).hex(), "lent")
        time.sleep(600)
    """)
    lender.wait_for_output("lent")
    return lender.process, pickle.loads(bytes.fromhex(lender.stdout.split()[0]))


@pytest.mark.parametrize("pause_s", [12, 24], ids=["in its grace period", "past its verdict"])
def test_a_task_stores_no_fallback_in_an_actor_for_another_jobs_paused_driver(loan, trace, pause_s):
    (lender, five), log = loan, start(Log)

    def read():
        try:
            return tenure.get(five)
        except OwnerLostError:
            return "fallback"

    def reads_first():
        return tenure.get(log.add.remote(read()))

    def calls_first():
        trace.note("called")
        tenure.get(log.pid.remote())
        return reads_first()

    def watches_first():
        future = five.future()
        tenure.get(log.pid.remote())
        return tenure.get(log.add.remote("fallback" if future.exception() else future.result()))

    def passes_it_on():
        try:
            return tenure.get(log.add.remote(five))
        except OwnerLostError:
            return tenure.get(log.add.remote("fallback"))

    get(log.pid.remote())
    lender.send_signal(signal.SIGSTOP)
    programs = reads_first, calls_first, watches_first, passes_it_on
    tasks = [tenure.remote(num_cpus=0, max_retries=0)(program).remote() for program in programs]
    time.sleep(pause_s)
    await_provisional_error(*tasks)
    lender.send_signal(signal.SIGCONT)
    assert sorted(answer(tasks)) == [1, 2, 3, 4]
    assert (get(log.read.remote()), trace.count("called")) == ([5] * 4, 1)
