"""A fallback for a call that a fault has failed does not count, though another call is answered later."""

import dataclasses

import numpy
import pytest

import tenure
from support.actors import Log, start
from support.tasks import get
from tenure.exceptions import ActorUnavailableError
from tenure.util.queue import Queue

OPEN_CASES = {"test_a_call_that_only_looks_like_a_repeat_does_not_count": "turns-1"}

TRADES = [1, 10, 100]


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
                trace.stop_at("resume")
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
    trace.wait_for("resume")
    far.resume()
    trace.open("resume")
    try:
        prices = get(book) if form == "loop" else list(book)
    except ActorUnavailableError:
        assert not repeats
    else:
        assert prices == TRADES


def through_a_pause(cluster, trace, programs, form="task"):
    """Runs each program at once, and gives its value or "refused". It is passed the pricer, a queue of trades, and a
    function that reads with a fallback of 0. Their node is paused until each program has had a read fail."""
    near, far = cluster.start(2, cpus=4)
    pricer, trades = start(Log, **far.pin), Queue(actor_options=far.pin)
    get(pricer.pid.remote())
    trades.put_nowait_batch([10] * 3)

    def attempt(read):
        try:
            return read()
        except ActorUnavailableError:
            trace.stop_at("resume")
            return 0

    def run(program):
        trace.stop_at("pause")
        return program(pricer, trades, attempt)

    def outcome(handle):
        try:
            return get(handle)
        except ActorUnavailableError:
            return "refused"

    desks = [start(Log, **near.pin) for _ in programs] if form == "method" else []
    handles = [desk.call.remote(run, it) for desk, it in zip(desks, programs.values(), strict=False)]
    handles = handles or [tenure.remote(num_cpus=0, **near.pin)(run).remote(it) for it in programs.values()]
    trace.wait_for("pause", len(programs))
    cluster.head.kill()
    far.pause()
    trace.open("pause")
    trace.wait_for("resume", len(programs))
    far.resume()
    trace.open("resume")
    return dict(zip(programs, map(outcome, handles), strict=True))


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
def test_a_repeat_counts_whatever_its_arguments_are(cluster, trace, form):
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
    assert through_a_pause(cluster, trace, programs, form) == dict.fromkeys(programs, 10)


@pytest.mark.parametrize("form", ["task", "method"])
def test_no_other_call_counts_as_a_repeat(cluster, trace, form):
    @dataclasses.dataclass
    class Trade:
        size: int

    def made_beforehand(pricer, _, attempt):
        calls = [pricer.call.options(max_task_retries=retries).remote(abs, 10) for retries in (0, 1)]
        return sum(attempt(lambda call=call: tenure.get(call)) for call in calls)

    programs = {
        "method": calling(lambda it: it.read.remote(), lambda it: it.pid.remote()),
        "stored array": calling(
            lambda it: it.call.remote(numpy.max, numpy.full(100_000, 10)),
            lambda it: it.call.remote(numpy.max, numpy.full(100_000, 100)),
        ),
        "handle": calling(
            lambda it: it.add.remote(tenure.put(10)), lambda it: it.add.remote(tenure.put(100))
        ),
        "object": calling(lambda it: it.add.remote(Trade(10)), lambda it: it.add.remote(Trade(100))),
        "made beforehand": made_beforehand,
    }
    assert through_a_pause(cluster, trace, programs, form) == dict.fromkeys(programs, "refused")


def test_a_call_that_only_looks_like_a_repeat_does_not_count(cluster, trace):
    def equal_trades(pricer, _, attempt):
        return sum(attempt(lambda: tenure.get(pricer.call.remote(abs, 10))) for _ in range(3))

    assert through_a_pause(cluster, trace, {"book": equal_trades})["book"] in (30, "refused")
