"""An argument's code has the value that an actor has given a `local` global. Undeclared, the call raises."""

import pytest

from support.remedies import local

DESK = """
import tenure
tenure.init(num_cpus=1)

class Market:
    def __init__(self): self.rate, self.memo = 1, {{}}
    def move(self, rate): self.rate = rate

MARKET, LEDGER = Market(), []
def record(amount): LEDGER.append(amount)
def price(): return 100 * MARKET.rate
def price_once(): return MARKET.memo.setdefault(MARKET.rate, price())

@tenure.remote
class Desk:
    def __init__(self): self.market = MARKET
    def change(self, value): {change}
    def run(self, function): return function()
    def total(self): return sum(LEDGER)

desk = Desk.remote()
def run(function): return tenure.get(desk.run.remote(function))
"""
MOVES = {
    "its own method": "MARKET.move(value)",
    "another name": "self.market.rate = value",
    "control": "MARKET.rate = value",
}


@pytest.mark.parametrize("move", MOVES)
def test_an_argument_with_a_memo_sees_the_actors_move(script, move):
    script(DESK.format(change=MOVES[move]) + "desk.change.remote(5); assert run(price_once) == 500").succeed()


@pytest.mark.parametrize("change", ["record(value)", "LEDGER.append(value)"], ids=["one helper", "control"])
def test_an_argument_and_an_actor_write_to_one_ledger(script, change):
    calls = "desk.change.remote(100); run(lambda: record(1)); assert tenure.get(desk.total.remote()) == 101"
    script(DESK.format(change=change) + calls).succeed()


@pytest.mark.parametrize("rates", [(5, 5), (5, 7)], ids=["the same shock", "control"])
def test_a_shock_after_each_reload_reaches_the_argument(script, rates):
    loop = (
        f"for rate in {rates}: MARKET = Market(); desk.change.remote(rate); assert run(price) == 100 * rate"
    )
    script(DESK.format(change=MOVES["control"]) + loop).succeed()


@pytest.mark.parametrize("first", ["MARKET = Market()", "pass"], ids=["reloaded", "control"])
def test_an_arguments_write_follows_the_actors_move(script, first):
    calls = f"{first}; desk.change.remote(5); assert run(price_once) == 500"
    script(DESK.format(change=MOVES["control"]) + calls).succeed()


REMEDIES = {
    "test_an_argument_with_a_memo_sees_the_actors_move": local("__main__.MARKET"),
    "test_an_argument_and_an_actor_write_to_one_ledger": local("__main__.LEDGER"),
    "test_a_shock_after_each_reload_reaches_the_argument": local("__main__.MARKET"),
    "test_an_arguments_write_follows_the_actors_move": local("__main__.MARKET"),
}
