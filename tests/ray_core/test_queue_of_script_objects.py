"""A `Queue` carries instances of the script's classes."""

import pytest

from support.actors import other_driver

SCRIPT = """
    import time
    from tenure.util.queue import Queue

    BUMP, CACHE = 0, dict()

    class Trade:
        def __init__(self, size): self.size = size
        def price(self): return {price}

    @ray.remote
    def produce(queue, desk):
        for size in range(5):
            trade = Trade(10 * desk + size)
            trade.price()
            queue.put(trade)

    queue, producers = Queue({maxsize}), []
    for desk in range(3):
        BUMP = desk
        producers.append(produce.remote(queue, desk))
    while queue.empty():
        time.sleep(0.1)
    ray.get(ray.wait(producers, timeout=5)[0])
    say(sum(queue.get(timeout=15).size for _ in range(15)))
"""
CASES = {
    "a setting": ("self.size + BUMP", 1),
    "a cache": ("CACHE.setdefault(self.size, self.size**2)", 1),
    "control with no bound": ("self.size + BUMP", 0),
}


@pytest.mark.parametrize("case", CASES)
def test_a_bounded_queue_takes_objects_whose_methods_mention_a_global(cluster, pair, case):
    price, maxsize = CASES[case]
    assert other_driver(cluster, SCRIPT.format(price=price, maxsize=maxsize)) == ["180"]


CONSUMER = """
    from tenure.util.queue import Queue

    class Trade:
        def __call__(self): return 100 + BUMP

    def price(): return 100 + BUMP

    @ray.remote
    def consume(trades, prices):
        for _ in range(3):
            prices.put(trades.get()())

    trades, prices = Queue(), Queue()
    consumer = consume.remote(trades, prices)
    for BUMP in 1, 2, 3:
        trades.put({item})
        say(prices.get(timeout=30))
"""


@pytest.mark.parametrize("item", ["Trade()", "price"], ids=["an instance", "control: a function"])
def test_each_item_of_a_queue_has_the_globals_of_its_own_put(cluster, pair, item):
    assert other_driver(cluster, CONSUMER.format(item=item)) == ["101", "102", "103"]
