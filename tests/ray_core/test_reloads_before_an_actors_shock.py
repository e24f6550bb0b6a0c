"""The driver assigns a global again, and the actor then repeats its change to that."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"


@pytest.mark.parametrize("step", ["pass", "MARKET = load()"], ids=["control", "reloaded"])
def test_an_argument_sees_a_shock_that_its_actor_repeats(check, step):
    source = f"""
        def load(): return {{"rate": 1}}
        MARKET = load()
        class Trade:
            def price(self): return MARKET["rate"]
        @tenure.remote
        class Desk:
            def shock(self, rate): MARKET["rate"] = rate
            def price(self, trade): return trade.price()

        desk = Desk.remote()
        for day in range(2):
            {step}
            desk.shock.remote(5)
            report(5, lambda: tenure.get(desk.price.remote(Trade())))
    """
    check(source)


def test_an_argument_is_refused_after_a_reload_that_follows_its_actors_shock(check):
    source = """
        CURVE = [1]
        @tenure.remote
        class Engine:
            def move(self): CURVE[0] = 5
            def run(self, function): return function()

        engine = Engine.remote()
        tenure.get(engine.move.remote())
        CURVE = [1]
        report("StateError", lambda: tenure.get(engine.run.remote(lambda: CURVE[0])))
    """
    check(source, may_refuse=False)
