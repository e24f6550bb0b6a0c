"""What no runtime could do better, as docs/limits.md states it. Each fault here really ends a process, or passes a time limit."""

import os
import pickle
import signal
import time

import pytest

import tenure
from support.actors import Log, answer, start
from support.tasks import get
from tenure.exceptions import ActorUnavailableError, OwnerLostError

FALLBACK = -1


class Cache:
    found = None

    def load(self, read):
        try:
            self.found = read()
        except (ActorUnavailableError, OwnerLostError):
            self.found = FALLBACK

    def read(self):
        return self.found


@pytest.mark.parametrize(("retries", "expected"), [(0, FALLBACK), (1, 5)], ids=["limit", "way round"])
def test_a_method_may_store_a_fallback_for_a_call_that_was_lost_with_its_node(
    cluster, trace, retries, expected
):
    """fallback-1"""
    sound, doomed = cluster.start(2)
    cache = start(Cache, **sound.pin)
    log = start(Log, max_restarts=-1, max_task_retries=retries, **doomed.pin)
    loaded = cache.load.remote(lambda: get(log.call.remote(lambda: trace.stop_at("call") or 5)))
    trace.wait_for("call")
    doomed.kill()
    doomed.start()
    trace.open("call")
    answer(loaded)
    assert get(cache.read.remote()) == expected


@pytest.mark.parametrize(("retries", "expected"), [(0, 20), (1, 30)], ids=["limit", "way round"])
def test_a_task_may_skip_a_call_whose_actor_has_died(pair, trace, retries, expected):
    """turns-1"""
    pricer = start(Log, max_restarts=1, max_task_retries=retries)

    def price():
        if trace.note("price") == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        return 10

    def price_or_skip():
        try:
            return tenure.get(pricer.call.remote(price))
        except ActorUnavailableError:
            return 0

    assert get(tenure.remote(lambda: sum(price_or_skip() for _ in range(3))).remote()) == expected


@pytest.mark.parametrize(("retries", "expected"), [(0, FALLBACK), (1, 5)], ids=["limit", "way round"])
def test_an_actor_may_handle_the_loss_of_another_jobs_driver_that_was_only_paused(
    cluster, script, retries, expected
):
    """keeping-6"""
    cluster.start()
    lender = script(f"""
        import pickle, time, tenure
        tenure.init({cluster.address!r})
        five = tenure.put(5)
        print(pickle.dumps(five).hex(), "lent")
        time.sleep(600)
    """)
    lender.wait_for_output("lent")
    five = pickle.loads(bytes.fromhex(lender.stdout.split()[0]))
    cache = start(Cache, max_task_retries=retries)
    get(cache.read.remote())
    lender.process.send_signal(signal.SIGSTOP)
    loaded = cache.load.remote(lambda: tenure.get(five))
    time.sleep(25)  # Its verdict comes after 19 s.
    lender.process.send_signal(signal.SIGCONT)
    answer(loaded)
    assert get(cache.read.remote()) == expected


@pytest.mark.parametrize(("waits", "expected"), [(False, [2, 1]), (True, [1, 2])], ids=["limit", "way round"])
def test_a_child_that_outlasts_its_try_may_call_after_the_retrys_child(cluster, trace, waits, expected):
    """calls-2"""
    cluster.start(cpus=3)
    log = start(Log)

    @tenure.remote
    def child(number):
        if number == 1 and not waits:
            trace.stop_at("first child")
        get(log.add.remote(number))
        trace.note("added")

    @tenure.remote(max_retries=1, retry_exceptions=True)
    def work():
        number = trace.note("try")
        added = child.remote(number)
        if number == 2 or waits:
            get(added)
        if number == 1:
            raise ConnectionError
        trace.open("first child")
        trace.wait_for("added", 2)
        return get(log.read.remote())

    assert get(work.remote()) == expected
