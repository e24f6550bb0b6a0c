"""A loaded value gives what it gave in the launch that saved it."""

import pytest

from support.scenes.nights import REFUSED, answer, computed

DESKS = """
init()
shared = tenure.checkpoint("shared", make)
results = tenure.get([tenure.checkpoint(it, use.remote, shared, int(it)) for it in env("DESKS", "0123")])
"""

MODELS = {
    "class_attribute": "make = tenure.remote(lambda: Model().calibrate(Model)).remote",
    "global": """
@tenure.remote
def build():
    MARKET["rate"] = 2
    return Model()
make = build.remote
""",
    "bump_that_is_undone": """
def make():
    MARKET["rate"] += 1
    model = tenure.remote(lambda: Model()).remote()
    MARKET["rate"] -= 1
    return model
""",
    "control": """
@tenure.remote
def build():
    return (model := Model()).calibrate(model)
make = build.remote
""",
}


@pytest.mark.parametrize("case", MODELS)
def test_a_loaded_model_has_the_parameters_that_it_was_built_with(night, case):
    night.write(f"""
MARKET = {{"rate": 1}}
class Model:
    vol = 1
    def calibrate(self, holder):
        holder.vol = 2
        return self
@tenure.remote
def use(model, desk):
    return model.price()
Model.price = lambda self: 100 * self.vol * MARKET["rate"]
{MODELS[case]}
{DESKS}
print(results)
""")
    if case in ("class_attribute", "global"):  # Such a change ends with its task, in a first launch too.
        assert "which the task that made the value had changed" in night.fail(DESKS="01")
        return
    night.succeed(DESKS="01")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    assert answer(night) in (unbroken, REFUSED)


@pytest.mark.parametrize("kind", ["set", pytest.param("sorted", id="control")])
def test_the_shards_of_a_loaded_set_have_each_trade_once(night, kind):
    night.write(f"""
import random
make = tenure.remote(lambda: {kind}(random.Random(1).sample(range(10**6), 4800))).remote
@tenure.remote
def use(trades, desk):
    return list(trades)[desk::4]
{DESKS}
print(len(set().union(*results)))
""")
    night.succeed(DESKS="01")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    assert answer(night) in (unbroken, REFUSED)


SETS = {
    "result": "tenure.remote(trades).remote",
    "put": "lambda: tenure.put(trades())",
    "called_again": "lambda: rows.append(1) or tenure.remote(trades).remote()",
    "batch": "lambda: tenure.remote(lambda _: trades()).map([0, 1])",
    "of_a_plain_handle": "lambda: tenure.remote(lambda _: trades()).remote(one)",
}


@pytest.mark.by_version
@pytest.mark.parametrize("case", SETS)
@pytest.mark.parametrize("holder", ["[ids, ids, np.ones(9000)]", "[frozenset(map(str, ids)), Book(ids)]"])
def test_a_set_is_saved_and_has_its_order_in_every_launch(night, case, holder):
    night.write(f"""
        import random, numpy as np
        class Book:
            def __init__(self, ids): self.ids = ids
            def __iter__(self): return iter(self.ids)
        def trades():
            ids = set(random.Random(1).sample(range(10**6), 4800))
            return {holder}
        def show(value):
            value = value[1] if {case == "batch"} else value
            return hash(tuple(tuple(it) for it in value)), value[0] is value[1]
        init()
        rows, one = [], tenure.put(1)
        value = tenure.checkpoint("trades", {SETS[case]})
        in_a_task = tenure.remote(lambda it: show(tenure.get(it[0]))).remote([value])
        print(show(tenure.get(value)), tenure.get(in_a_task))
    """)
    first = night.start(PYTHONHASHSEED="0")
    assert (first.succeed().strip(), first.stderr) == (night.succeed(PYTHONHASHSEED="0"), "")
    assert computed(night.address) == []


@pytest.mark.parametrize("short_end", ["self.short_end", "self.rates[:5]"], ids=["slice", "control"])
def test_a_bump_to_a_slice_of_a_loaded_array_reaches_the_array(night, short_end):
    night.write(f"""
import numpy as np
from scipy.interpolate import CubicSpline
class Market:
    def __init__(self):
        self.rates, self.smile = np.ones(10), CubicSpline([0, 1, 2], [1, 2, 3])
        self.short_end = self.rates[:5]
    def bumped_total(self):
        {short_end}[:] += 1
        return float(self.rates.sum())
make = tenure.remote(lambda: Market()).remote
use = tenure.remote(lambda market, desk: market.bumped_total())
{DESKS}
print(results)
""")
    night.succeed(DESKS="01")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    assert answer(night) in (unbroken, REFUSED)


TRADES = {
    "put": ("lambda: tenure.put(Trade())", "MARKET"),
    "result": ("tenure.remote(lambda: Trade()).remote", "MARKET"),
    "control": ("lambda: tenure.put(Trade())", "self.market"),
}


@pytest.mark.parametrize("case", TRADES)
def test_a_shock_to_a_global_reaches_the_loaded_trade_that_holds_it(night, case):
    make, market = TRADES[case]
    night.write(f"""
MARKET = {{"rate": 1}}
class Trade:
    def __init__(self):
        self.market = MARKET
    def price(self):
        return 100 * self.market["rate"]
    def shocked_price(self):
        {market}["rate"] += 1
        price = self.price()
        {market}["rate"] -= 1
        return price
make = {make}
use = tenure.remote(lambda trade, desk: trade.shocked_price())
{DESKS}
print(results)
""")
    night.succeed(DESKS="01")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    assert answer(night) in (unbroken, REFUSED)


@pytest.mark.parametrize(
    "make", ["lambda: tenure.put(Trade())", "tenure.remote(lambda: Trade()).remote"], ids=["put", "result"]
)
@pytest.mark.parametrize("part", ["MARKET", "MARKET['curves'][0]"], ids=["whole", "part"])
def test_a_helpers_shock_to_a_global_reaches_the_loaded_trade_that_holds_it(night, make, part):
    night.write(f"""
MARKET = {{"rate": 1, "curves": [{{"rate": 1}}]}}
class Trade:
    def __init__(self):
        self.market = {part}
    def shocked_price(self):
        shock(1)
        price = 100 * self.market["rate"]
        shock(-1)
        return price
def shock(size):
    {part}["rate"] += size
make = {make}
use = tenure.remote(lambda trade, desk: trade.shocked_price())
{DESKS}
print(results)
""")
    night.succeed(DESKS="01")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    assert (answer(night), computed(night.address)) == (unbroken, ["2", "3"])


def test_a_value_with_an_orderly_set_or_a_global_that_it_only_reads_is_saved(night):
    night.write("""
        MARKET, PRICES = {"rate": 1}, {}
        class Trade:
            def __init__(self):
                self.market, self.days = MARKET, set(range(500))
            def price(self):
                PRICES[self] = MARKET["rate"]
        def book():
            print("called")
            return tenure.remote(lambda: Trade()).remote()
        init()
        print(len(tenure.get(tenure.checkpoint("trade", book)).days))
    """)
    assert [night.succeed(), night.succeed()] == ["called\n500", "500"]


HOLDER = """
FX = {"EUR": 1}
class Trade:
    def __init__(self):
        self.fx = FX
    def shocked_price(self):
        FX["EUR"] += 1
        return self.fx["EUR"]
def bumped():
    FX["EUR"] += 1
    return Trade()
"""


def test_a_value_is_saved_though_its_task_has_changed_the_part_of_a_module_that_it_holds(night):
    (night.folder / "holder.py").write_text(HOLDER)
    night.write("""
import holder
init()
print(tenure.get(tenure.checkpoint("trade", tenure.remote(holder.bumped).remote)).fx)
""")
    first = night.start()
    assert first.succeed() == "{'EUR': 2}\n" and "not saved" not in first.stderr


def test_a_shock_to_a_module_reaches_the_loaded_trade_that_holds_it(night):
    (night.folder / "holder.py").write_text(HOLDER)
    night.write("""
import holder
init()
trade = tenure.checkpoint("trade", tenure.remote(lambda: holder.Trade()).remote)
print(tenure.get(tenure.remote(lambda it: it.shocked_price()).remote(trade)))
""")
    assert night.succeed() == "2"
    assert night.succeed() == "2"


def test_a_shock_to_an_array_reaches_the_loaded_trade_that_holds_a_view_of_it(night):
    night.write("""
import numpy
CURVE = numpy.ones(4)
class Trade:
    def __init__(self):
        self.rates = CURVE[1:3]
    def shocked_price(self):
        CURVE[:] += 1
        return self.rates.sum()
init()
trade = tenure.checkpoint("trade", tenure.remote(lambda: Trade()).remote)
print(tenure.get(tenure.remote(lambda it: it.shocked_price()).remote(trade)), tenure.get_runtime_context().loaded)
""")
    assert [night.succeed(), night.succeed()] == ["4.0 0", "4.0 1"]
