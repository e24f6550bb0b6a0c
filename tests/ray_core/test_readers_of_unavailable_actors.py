"""Tasks and methods that handle `ActorUnavailableError`."""

import contextlib
import time

import pytest

import tenure
from support.actors import start
from support.tasks import finish, get
from tenure.exceptions import ActorError, ActorUnavailableError
from tenure.util.queue import Queue


class Pricer:
    def __init__(self, trace, restart_s):
        time.sleep(restart_s if trace.note("start") > 1 else 0)

    def price(self, trade):
        return trade


def restarting_pricer(trace, restart_s):
    pricer = start(Pricer, trace, restart_s, max_restarts=1)
    get(pricer.price.remote(0))
    tenure.kill(pricer, no_restart=False)
    trace.wait_for("start", 2)
    return pricer


def price_patiently(pricer, trade):
    while True:
        with contextlib.suppress(ActorUnavailableError):
            return tenure.get(pricer.price.remote(trade))


@tenure.remote
def price_all(trace, trades, pricer):
    prices = [price_patiently(pricer, trades.get()) for _ in range(len(trades))]
    trace.note("returned")
    return prices


@pytest.mark.parametrize("restart_s", [12, 1], ids=["slow restart", "control"])
def test_a_task_that_has_repeated_its_call_until_it_was_answered_counts(pair, trace, restart_s):
    trades = Queue()
    trades.put_nowait_batch(range(5))
    prices = price_all.remote(trace, trades, restarting_pricer(trace, restart_s))
    trace.wait_for("returned")
    time.sleep(13)  # A driver that reads at once gets `ActorUnavailableError` instead.
    assert get(prices) == list(range(5))


def report(calls):
    prices = []
    for call in calls:
        try:
            prices.append(tenure.get(call))
        except ActorError:
            prices.append(None)
    return prices


@pytest.mark.parametrize("reader", ["task", "method", "control: the driver"])
def test_a_call_that_has_failed_for_good_can_be_handled_once_its_actor_is_back(pair, trace, reader):
    pricer = restarting_pricer(trace, 12)
    failed = pricer.price.remote(1)
    finish(failed)
    price_patiently(pricer, 0)
    calls = [failed, pricer.price.remote(2)]
    if reader == "task":
        assert get(tenure.remote(report).remote(calls)) == [None, 2]
    elif reader == "method":
        assert get(pricer.__ray_call__.remote(lambda _, it: report(it), calls)) == [None, 2]
    else:
        assert report(calls) == [None, 2]


@tenure.remote(max_retries=0)
def book(pricer, ledger):
    ledger.put(tenure.get(pricer.price.remote(7)))


@pytest.mark.parametrize("restart_s", [12, 1], ids=["slow restart", "control"])
def test_a_task_whose_error_the_driver_has_handled_does_not_run_again(pair, trace, restart_s):
    pricer, ledger = restarting_pricer(trace, restart_s), Queue()
    first = book.remote(pricer, ledger)
    try:
        get(first)
    except ActorUnavailableError:
        get(book.remote(pricer, ledger))
    time.sleep(13)
    assert len(ledger) == 1
