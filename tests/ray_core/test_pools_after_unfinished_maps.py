"""A map that was not read to its end hides none of a pool's later results."""

import threading

import pytest

from support.actors import Log, start
from tenure.util import ActorPool


def price(actor, trade):
    return actor.call.remote(abs, trade)


@pytest.mark.parametrize("strict", [False, True], ids=["zip", "control"])
def test_a_pool_gives_another_threads_results_after_a_map_that_was_zipped(local, strict):
    pool, trades = ActorPool([start(Log), start(Log)]), [1, 2, 3]
    assert dict(zip(trades, pool.map(price, trades), strict=strict)) == {1: 1, 2: 2, 3: 3}
    feeder = threading.Thread(target=lambda: [pool.submit(price, trade) for trade in trades])
    feeder.start()
    feeder.join()
    assert [pool.get_next() for _ in iter(pool.has_next, False)] == trades
