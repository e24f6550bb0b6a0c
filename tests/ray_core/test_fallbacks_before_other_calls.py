"""A task or a method that would fall back if its call failed gets the answer, however long the actor is silent."""

import dataclasses
import time

import numpy
import pytest

import tenure
from support.actors import Log, answer, await_provisional_error, is_provisional, start
from support.tasks import get
from tenure.exceptions import ActorUnavailableError
from tenure.util.queue import Queue

TRADES = [1, 10, 100]
PAST_A_DRIVERS_PATIENCE_S = 11


@pytest.mark.parametrize("repeats", [False, True], ids=["skips", "control"])
@pytest.mark.parametrize("form", ["loop", "batch"])
def test_a_book_lacks_no_trade_after_its_pricers_node_was_paused(cluster, trace, form, repeats):
    (far,) = cluster.start(cpus=1)
    pricer = start(Log, num_cpus=1)
    get(pricer.pid.remote())
    cluster.start(cpus=1)

    def price(trade):
        if trade == 10:
            trace.stop_at("pause")
        while True:
            try:
                return tenure.get(pricer.call.remote(abs, trade))
            except ActorUnavailableError:
                if trade == 10 and not repeats:
                    return 0

    if form == "loop":
        book = tenure.remote(lambda: [price(trade) for trade in TRADES]).remote()
    else:
        book = tenure.Executor().map(price, TRADES, chunksize=3, timeout=120)
    trace.wait_for("pause")
    cluster.head.kill()  # Only so that no verdict can race with the pause's end.
    far.pause()
    trace.open("pause")
    time.sleep(PAST_A_DRIVERS_PATIENCE_S)
    far.resume()
    try:
        assert (answer(book) if form == "loop" else list(book)) == TRADES
    except ActorUnavailableError as error:  # A future keeps its first outcome.
        assert form == "batch" and is_provisional(error)


def through_a_pause(cluster, trace, programs, form="task"):
    """Runs each program at once, and gives its value. It is passed the pricer, a queue of trades, and a
    function that reads with a fallback of 0. Their node is paused until each program's reader has been told."""
    near, far = cluster.start(2, cpus=4)
    pricer, trades = start(Log, **far.pin), Queue(actor_options=far.pin)
    get(pricer.pid.remote())
    trades.put_nowait_batch([10] * 3)

    def attempt(read):
        try:
            return read()
        except ActorUnavailableError:
            return 0

    def run(program):
        trace.stop_at("pause")
        return program(pricer, trades, attempt)

    desks = [start(Log, **near.pin) for _ in programs] if form == "method" else []
    handles = [desk.call.remote(run, it) for desk, it in zip(desks, programs.values(), strict=False)]
    handles = handles or [tenure.remote(num_cpus=0, **near.pin)(run).remote(it) for it in programs.values()]
    trace.wait_for("pause", len(programs))
    cluster.head.kill()
    far.pause()
    trace.open("pause")
    await_provisional_error(*handles)
    far.resume()
    return dict(zip(programs, map(answer, handles), strict=True))


def until_answered(attempt, read):
    while not (value := attempt(read)):
        pass
    return value


def calling(first, then=None):
    """A program that makes the first call, and then the other until it is answered."""
    return lambda pricer, _, attempt: (
        attempt(lambda: tenure.get(first(pricer)))
        + until_answered(attempt, lambda: tenure.get((then or first)(pricer)))
    )


@pytest.mark.parametrize("form", ["task", "method"])
def test_both_of_two_equal_calls_are_answered(cluster, trace, form):
    @dataclasses.dataclass
    class Trade:
        size: int

    def with_a_handle(pricer, trades, attempt):
        ten = tenure.put(10)
        return calling(lambda it: it.call.remote(lambda a, b: a * len(b), ten, [ten]))(
            pricer, trades, attempt
        )

    programs = {
        "object": calling(lambda it: it.call.remote(lambda trade: trade.size, Trade(10))),
        "stored array": calling(lambda it: it.call.remote(numpy.max, numpy.full(100_000, 10))),
        "handle": with_a_handle,
        "other options": calling(
            lambda it: it.call.remote(abs, 10), lambda it: it.call.options(max_task_retries=1).remote(abs, 10)
        ),
        "queue": lambda _, trades, attempt: until_answered(attempt, lambda: trades.get(timeout=60)),
    }
    assert through_a_pause(cluster, trace, programs, form) == dict.fromkeys(programs, 20) | {"queue": 10}


@pytest.mark.parametrize("form", ["task", "method"])
def test_so_are_both_of_two_different_calls(cluster, trace, form):
    @dataclasses.dataclass
    class Trade:
        size: int

    def made_beforehand(pricer, _, attempt):
        calls = [pricer.call.options(max_task_retries=retries).remote(abs, 10) for retries in (0, 1)]
        return sum(attempt(lambda call=call: tenure.get(call)) for call in calls)

    programs = {
        "method": calling(lambda it: it.call.remote(abs, 10), lambda it: it.__ray_ready__.remote()),
        "stored array": calling(
            lambda it: it.call.remote(numpy.max, numpy.full(100_000, 10)),
            lambda it: it.call.remote(numpy.max, numpy.full(100_000, 100)),
        ),
        "handle": calling(
            lambda it: it.call.remote(abs, tenure.put(10)), lambda it: it.call.remote(abs, tenure.put(100))
        ),
        "object": calling(
            lambda it: it.call.remote(getattr, Trade(10), "size"),
            lambda it: it.call.remote(getattr, Trade(100), "size"),
        ),
        "made beforehand": made_beforehand,
    }
    assert through_a_pause(cluster, trace, programs, form) == dict(
        zip(programs, [11, 110, 110, 110, 20], strict=True)
    )


def test_no_call_among_several_equal_ones_is_skipped(cluster, trace):
    def equal_trades(pricer, _, attempt):
        return sum(attempt(lambda: tenure.get(pricer.call.remote(abs, 10))) for _ in range(3))

    assert through_a_pause(cluster, trace, {"book": equal_trades})["book"] == 30
