"""What a checkpoint costs the driver. It is counted, and not timed, so a busy machine does not matter."""

import pytest

OPEN_CASES = {
    "test_a_small_name_takes_at_most_twice_the_calls_that_it_took_in_the_last_release": "relaunch-11",
    "test_a_call_that_stores_one_item_does_not_read_the_whole_dict_again": "changes-1",
}

COUNTING = """
        import cProfile, dataclasses, pstats, tracemalloc, numpy.random
        same = tenure.remote(lambda it: it)
        def calls_of(function):
            (profile := cProfile.Profile()).runcall(function)
            return pstats.Stats(profile).total_calls
        init()
"""


def test_a_small_name_takes_at_most_twice_the_calls_that_it_took_in_the_last_release(night):
    night.write(f"""{COUNTING}
        tenure.checkpoint("first", same.remote, 0)
        print(calls_of(lambda: [tenure.checkpoint(str(it), same.remote, it) for it in range(200)]) // 200)
    """)
    assert int(night.succeed()) <= 2 * 93


def test_a_call_that_stores_one_item_does_not_read_the_whole_dict_again(night):
    night.write(f"""{COUNTING}
        prices = dict.fromkeys(range(100_000))
        def store(name):
            prices[name] = 1
            return same.remote(1)
        tenure.get(tenure.checkpoint("a", store, "a"))
        tracemalloc.start()
        tenure.checkpoint("b", store, "b")
        print(tracemalloc.get_traced_memory()[1] // len(prices))
    """)
    assert int(night.succeed()) < 8


def test_the_digester_does_not_take_each_small_item_of_a_map_apart(night):
    night.write(f"""{COUNTING}
        @dataclasses.dataclass
        class Trade:
            size: int
            desk: str
        same.map([0])
        trades = lambda: [Trade(it, "rates") for it in range(10_000)]
        inside = calls_of(lambda: tenure.checkpoint("a", lambda: same.map(trades())))
        print((inside - calls_of(lambda: same.map(trades()))) // 10_000)
    """)
    assert int(night.succeed()) < 25


CHANGES = {
    "none": "Trade(2)",
    "number": "Trade(n)",
    "text": "Trade(str(n))",
    "set": "Trade({n, 3})",
    "handle": "Trade(tenure.put(n))",
    "class": "(Trade, Swap)[n - 1](2)",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_to_one_of_many_items_has_the_batch_computed_again(night, change):
    night.write(f"""
        class Trade:
            def __init__(self, size):
                self.size, self.desks = size, {{"rates", "fx", "credit"}}
        class Swap(Trade): pass
        @tenure.remote
        def launch_of(trade):
            assert trade.size != 0 or env("N") == "2"
            return env("N")
        def stage():
            n = int(env("N"))
            return launch_of.map([{CHANGES[change]}, *map(Trade, range(1500, -1, -1))], chunksize=500)
        init()
        tenure.wait(batch := tenure.checkpoint("a", stage))
        if env("N") == "2":
            print(*sorted(set(tenure.get(batch))))
    """)
    night.succeed(N="1")
    assert night.succeed(N="2") == ("1 2" if change == "none" else "2")
