"""A resumed run has one version of each random draw and each order."""

import pytest

from support.scenes.nights import REFUSED, answer, kill_once_saved

# Sets, whose order differs between processes. The seeds stand for the random ones of two plain launches.


@pytest.mark.parametrize("items", ["DESKS", pytest.param("sorted(DESKS)", id="control")])
def test_a_batch_over_a_set_keeps_each_result_with_its_item(night, items):
    night.write(f"""
        DESKS = {{"rates", "fx", "credit", "equities", "commodities", "munis"}}
        init()
        batch = tenure.checkpoint("names", lambda: tenure.remote(lambda it: it.upper()).map({items}))
        print(sorted(zip({items}, tenure.get(batch))))
        """)
    right = night.succeed(PYTHONHASHSEED="1")
    assert answer(night, PYTHONHASHSEED="2") in (right, REFUSED)


@pytest.mark.parametrize("items", ["DESKS", pytest.param("sorted(DESKS)", id="control")])
def test_a_half_saved_batch_over_a_set_has_each_item_once(night, trace, items):
    night.write(f"""
        DESKS = {{"rates", "fx", "credit", "equities", "commodities", "munis"}}

        @tenure.remote
        def value(desk):
            if trace.note("value") > 3:
                trace.stop_at("gate")
            return desk

        init()
        print(*sorted(tenure.get(tenure.checkpoint("values", lambda: value.map({items}, chunksize=1)))))
        """)
    kill_once_saved(night, 2, PYTHONHASHSEED="1")
    assert answer(night, PYTHONHASHSEED="2") in ("commodities credit equities fx munis rates", REFUSED)


# Random inputs

DRAWS = {
    "numpy_random_under_another_name": ("import numpy.random as npr; npr.seed(1)", "npr.normal()"),
    "random_under_another_name": ("import random as rnd; rnd.seed(1)", "rnd.gauss()"),
    "scipy": ("from scipy import stats; np.random.seed(1)", "stats.norm.rvs()"),
    "pandas": ("import pandas as pd; np.random.seed(1)", "pd.Series(range(999)).sample().item()"),
    "seed_sequence": (
        "seeds = np.random.SeedSequence(1)",
        "np.random.default_rng(seeds.spawn(1)[0]).random()",
    ),
    "declared_local": ("import dice; tenure.local('dice.RNG')", "dice.RNG.random()"),
    "in_a_module_that_the_function_imports": ("def draw(): import dice; return dice.RNG.random()", "draw()"),
    "control": ("np.random.seed(1)", "np.random.normal()"),
}


@pytest.mark.parametrize("case", DRAWS)
def test_a_seeded_job_does_not_draw_its_saved_scenarios_again(night, case):
    seeding, draw = DRAWS[case]
    night.write("import random\nRNG = random.Random(1)", "dice.py")
    night.write(f"""
        import numpy as np
        {seeding}
        init()
        def scenario():
            return square.remote(float({draw}))
        print(tenure.get([tenure.checkpoint(str(it), scenario) for it in range(int(env("COUNT")))]))
        """)
    night.succeed(COUNT="2")
    assert night.succeed(COUNT="4") == night.succeed(COUNT="4", RUN=f"{night.address}-afresh")


HALF_SAVED = """
import random

@tenure.remote
def draw():
    return random.SystemRandom().random()

@tenure.remote
def loss(trade, scenario=None):
    if trace.note("loss") > 10:
        trace.stop_at("gate")
    return trade if scenario is None else scenario

init()
"""


@pytest.mark.parametrize(
    "scenario",
    [
        pytest.param("draw.remote()", id="of_a_task"),
        pytest.param("random.random()", id="of_the_driver"),
        pytest.param("tenure.checkpoint('scenario', draw.remote)", id="control"),
    ],
)
def test_a_half_saved_batch_has_one_value_of_a_random_input_inside_its_function(night, scenario):
    batch = f"tenure.checkpoint('losses', lambda: loss.map(range(20), scenario={scenario}, chunksize=1))"
    night.write(f"{HALF_SAVED}\nprint(len(set(tenure.get({batch}))))")
    kill_once_saved(night, 9)
    assert answer(night) in ("1", REFUSED)


@pytest.mark.parametrize("seed", [None, pytest.param(1, id="control")])
def test_a_half_saved_batch_over_shuffled_trades_has_each_trade_once(night, seed):
    batch = "tenure.checkpoint('losses', lambda: loss.map(random.sample(range(20), 20), chunksize=1))"
    night.write(f"{HALF_SAVED}\nrandom.seed({seed})\nprint(sorted(tenure.get({batch})))")
    kill_once_saved(night, 9)
    assert answer(night) in (str([*range(20)]), REFUSED)


@pytest.mark.parametrize("bad", [3, pytest.param(None, id="control")])
def test_a_random_batch_with_a_failed_item_agrees_with_what_was_saved_from_it(night, bad):
    night.write(f"""
        @tenure.remote
        def download(ticker):
            if ticker == {bad}:
                raise KeyError("it is delisted")
            return int.from_bytes(os.urandom(4))

        init()
        quotes = tenure.checkpoint("quotes", lambda: download.map(range(4), chunksize=4))
        squared = tenure.checkpoint("squared", lambda: square.remote(quotes[0]))
        print(tenure.get(squared) == tenure.get(quotes[0]) ** 2)
        """)
    first = night.start()
    assert (first.succeed(), "not saved" in first.stderr) == ("True\n", False)
    assert answer(night) in ("True", REFUSED)


@pytest.mark.parametrize("down", ["fx", pytest.param("", id="control")])
def test_a_total_that_left_out_a_failed_checkpoint_follows_it_once_it_succeeds(night, down):
    night.write("""
        @tenure.remote
        def value(desk):
            if desk == os.environ["DOWN"]:
                raise ConnectionError("the database is down")
            return 1

        def those_that_succeeded(handles):
            for it in handles:
                try:
                    yield tenure.get(it)
                except ConnectionError:
                    pass

        init()
        values = [tenure.checkpoint(it, value.remote, it) for it in ("rates", "fx")]
        total = tenure.checkpoint("total", tenure.remote(lambda it: sum(those_that_succeeded(it))).remote, values)
        print(tenure.get(total) == sum(those_that_succeeded(values)))
        """)
    assert night.succeed(DOWN=down) == "True"
    assert answer(night, DOWN="") in ("True", REFUSED)
