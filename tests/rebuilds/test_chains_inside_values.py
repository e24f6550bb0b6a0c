"""A shared chain is rebuilt once, wherever its handle sits."""

import time

import pytest

import tenure
from support.clusters import ON_MODEL

# scale-6


def steps_rebuilt_for_30_lost_results(cluster, trace, way: str) -> int:
    """The results all stem from the end of one 40-step chain, and are read one by one."""

    @tenure.remote(**ON_MODEL)
    def step(state):
        trace.note("step")
        return state[1:] + state[:1]

    @tenure.remote(**ON_MODEL)
    def price(number, market):
        return tenure.get(market["curve"])[number:]

    cut = tenure.remote(**ON_MODEL)(lambda number, curve: curve[number:])
    node, curve = cluster.start_model(), bytes(range(250)) * 4000
    expected = curve[40:] + curve[:40]
    for _ in range(40):
        curve = step.remote(curve)
    market = {"curve": curve}
    if way == "put":
        market = tenure.put(market)
    elif way == "result":
        market = tenure.remote(dict).remote(market)
    if way == "map":
        prices = list(cut.map(range(30), chunksize=1, curve=curve))
    elif way == "input":
        prices = [cut.remote(number, curve) for number in range(30)]
    else:
        prices = [price.remote(number, market) for number in range(30)]
    del curve, market
    tenure.wait(prices, num_returns=30, fetch_local=False)
    time.sleep(1)
    assert trace.count("step") == 40
    cluster.replace_model(node)
    cluster.wait_for_nodes()
    for number, ref in enumerate(prices):
        assert tenure.get(ref) == expected[number:]
        time.sleep(0.2)  # The driver saves each result before it reads the next.
    return trace.count("step") - 40


@pytest.mark.parametrize("way", ["put", "result", "map"])
def test_a_chain_whose_handle_is_inside_a_value_is_rebuilt_once(cluster, trace, way):
    assert steps_rebuilt_for_30_lost_results(cluster, trace, way) == 40


@pytest.mark.parametrize("way", ["input", "inside an argument"])
def test_control_a_chain_whose_handle_is_among_the_arguments_is_rebuilt_once(cluster, trace, way):
    assert steps_rebuilt_for_30_lost_results(cluster, trace, way) == 40
