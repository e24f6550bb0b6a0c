"""A fallback for a call that a fault has failed does not count, though another call is answered later."""

import pytest

import tenure
from support.actors import Log, start
from support.tasks import get

OPEN_CASES = {
    f"test_a_book_lacks_no_trade_after_its_pricers_node_was_paused[{form}-skips]": "turns-1"
    for form in ["loop", "batch"]
}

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
            except tenure.exceptions.ActorUnavailableError:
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
    except tenure.exceptions.ActorUnavailableError:
        assert not repeats
    else:
        assert prices == TRADES
