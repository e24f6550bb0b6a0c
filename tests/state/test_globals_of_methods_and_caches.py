"""A task's change to a global shows through its other names, and a cache that the driver clears is cleared."""

import pytest


@pytest.mark.parametrize("swap", ["Swap()", "tenure.put(Swap())"])
@pytest.mark.parametrize(
    ("points", "cell"), [("LONG_END", "CURVE[3]"), ("CURVE", "LONG_END[1]"), ("CURVE", "CURVE[3]")]
)
def test_an_arguments_method_sees_a_write_through_a_global_slice(script, points, cell, swap):
    source = f"""
        import numpy, tenure

        CURVE = numpy.zeros(5)
        LONG_END = CURVE[2:]

        class Swap:
            def price(self):
                return {points}.sum()

        @tenure.remote
        def bumped(swap):
            {cell} += 1
            return swap.price()

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(bumped.remote({swap})))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() in ("1.0", "refused")


READERS = {
    "put": "tenure.get(tenure.remote(bumped).remote(tenure.put(Swap())))",
    "result": "tenure.get(tenure.remote(bumped).remote(tenure.remote(lambda: Swap()).remote()))",
    "joblib": '*joblib.Parallel(2, "tenure")([(lambda it: bumped(tenure.get(it)), [tenure.put(Swap())], {})])',
}
NAMES = {"EUR": "EUR", "MARKET": 'MARKET["EUR"]'}


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("reader", READERS)
def test_a_stored_values_method_sees_a_change_under_another_name(script, reader, name):
    source = f"""
        import joblib, tenure

        MARKET = dict(EUR=dict(rate=1))
        EUR = MARKET["EUR"]

        class Swap:
            def price(self):
                return {NAMES[name]}["rate"]

        def bumped(swap):
            MARKET["EUR"]["rate"] += 1
            return swap.price()

        tenure.init(num_cpus=1)
        try:
            print({READERS[reader]})
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() in ("2", "refused")


def test_a_results_method_sees_a_change_to_a_part_of_its_global(script):
    source = """
        import tenure

        MARKET = dict(EUR=(EUR := dict(rate=1)))

        class Swap:
            def price(self):
                return MARKET["EUR"]["rate"]

        @tenure.remote
        def bumped(swap):
            EUR["rate"] += 1
            return swap.price()

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(bumped.remote(tenure.remote(lambda: Swap()).remote())))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() in ("2", "refused")


HOLDERS = {
    "visible change": ("EUR = [1]; MARKET = [EUR]", "EUR[0] += 1", "2"),
    "hidden change": ("EUR = [1]; MARKET = [EUR]", "operator.setitem(EUR, 0, 2)", "2"),
    "slice": ("MARKET = numpy.ones((2, 2), int); EUR = MARKET[0]", "operator.setitem(EUR, 0, 2)", "2"),
    "no change": ("EUR = [1]; MARKET = [EUR]", "len(EUR)", "1"),
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_results_method_never_reads_an_outdated_holder_of_the_tasks_global(script, holder):
    start, change, expected = HOLDERS[holder]
    source = f"""
        import numpy, operator, tenure

        {start}

        class Swap:
            def price(self):
                return MARKET[0][0]

        @tenure.remote
        def bumped(swap):
            {change}
            return swap.price()

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(bumped.remote(tenure.remote(lambda: Swap()).remote())))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == expected


CALLS = {"executor": "pool.submit(price).result()", "task": "tenure.get(task.remote())"}


@pytest.mark.parametrize("call", CALLS)
def test_a_call_has_no_number_that_the_driver_has_cleared_from_a_cache(script, call):
    source = f"""
        import functools, tenure

        @functools.cache
        def growth():
            return 100 + RATE

        def price():
            return growth()

        tenure.init(num_cpus=1)
        pool, task = tenure.Executor(1), tenure.remote(price)
        for RATE in 1, 2:
            growth.cache_clear()
            print({CALLS[call]})
    """
    assert script(source).succeed().split() == ["101", "102"]


VIEWS = {
    "plain": ("numpy.zeros(4)", "BOOK[1:]"),
    "field": ('numpy.zeros(4, [("size", float), ("price", float)])', 'BOOK["price"]'),
    "dates": ('numpy.zeros(4, "M8[D]")', "BOOK[1:]"),
    "windows": ("numpy.zeros(4)", "numpy.lib.stride_tricks.sliding_window_view(BOOK, 2)"),
    "masked": ("numpy.ma.zeros(4)", "BOOK[1:]"),
    "mask": ("numpy.ma.array([0, 0, 0, 7], mask=[0, 0, 0, 1]).copy()", "BOOK[1:]"),
    "masked view": ("numpy.zeros(4)", "numpy.ma.array(BOOK, mask=[1, 0, 0, 0])"),
    "own cells": ("numpy.zeros(4, object)", "BOOK[1:]; BOOK[0] = [VIEW]"),
    "objects": ("numpy.zeros(4, object)", "BOOK[1:]"),
    "slices of objects": ("numpy.zeros(9, object)[2:6]", "BOOK[::-1]"),
}


@pytest.mark.parametrize("view", VIEWS)
def test_a_global_view_of_any_kind_shows_a_write_to_its_array(script, view):
    source = f"""
        import numpy, tenure

        BOOK = {VIEWS[view][0]}
        VIEW = {VIEWS[view][1]}

        @tenure.remote
        def bumped():
            BOOK[3] = 1
            return VIEW.astype(int).sum()

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(bumped.remote()))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "1"


SUBMISSIONS = {
    "remote": "[bumped.remote(it, curve=curve) for it in (1, 2)]",
    "map": "bumped.map([1, 2], curve=curve)",
}


@pytest.mark.parametrize("call", SUBMISSIONS)
def test_a_fixed_arguments_slices_share_their_memory(script, call):
    source = f"""
        import numpy, tenure

        @tenure.remote
        def bumped(size, curve):
            curve["rates"][3] += size
            return int(curve["long_end"].sum())

        quotes = numpy.zeros((5, 2))
        curve = dict(rates=quotes[:, 1], long_end=quotes[2:, 1])
        tenure.init(num_cpus=1)
        print(tenure.get({SUBMISSIONS[call]}))
    """
    assert script(source).succeed().strip() == "[1, 2]"


PRICERS = {"partial": 'functools.partial(dict.get, market, "rate")', "closure": 'lambda: market["rate"]'}


@pytest.mark.parametrize("pricer", PRICERS)
def test_an_item_that_shares_a_fixed_argument_is_right_or_refused(script, pricer):
    source = f"""
        import functools, tenure

        @tenure.remote
        def bumped(price, market):
            market["rate"] = 2
            return price()

        def main(market):
            pricers = [{PRICERS[pricer]} for _ in range(2)]
            return tenure.get(bumped.map(pricers, market=market))

        tenure.init(num_cpus=1)
        try:
            print(main(dict(rate=1)))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == ("[2, 2]" if pricer == "closure" else "refused")
