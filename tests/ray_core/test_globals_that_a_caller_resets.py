"""A caller resets a global before each scenario, and the code that it gives an actor starts from that."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

MODELS = {
    "curve": """
        STATE = {"1y": 1}

        def reset(scenario):
            global STATE
            STATE = {"1y": 1}

        def price(scenario):
            STATE["1y"] += scenario
            return STATE["1y"]
    """,
    "generator": """
        import numpy

        STATE = numpy.random.default_rng(1)

        def reset(scenario):
            global STATE
            STATE = numpy.random.default_rng(1)

        def price(scenario): return scenario + STATE.normal()
    """,
    "memo": """
        STATE = {}

        def reset(scenario): STATE.clear()

        def price(scenario):
            if "1y" not in STATE:
                STATE["1y"] = scenario
            return STATE["1y"]
    """,
    "cache": """
        import functools

        @functools.cache
        def STATE(): return int(open(__file__ + ".rate").read())

        def reset(scenario):
            with open(__file__ + ".rate", "w") as file:
                file.write(str(scenario))
            STATE.cache_clear()

        def price(scenario): return STATE()
    """,
}

JOB = """
    @tenure.remote
    class Engine:
        def run(self, function, scenario): return function(scenario)
        def base(self): return {base}

    def sweep(run): return [reset(it) or run(price, it) for it in (1, 2, 3)]

    reset(0)
    engine = Engine.remote()
    tenure.get(engine.base.remote())
    got = outcome(lambda: sweep(lambda *args: tenure.get(engine.run.remote(*args))))
    report(sweep(lambda function, scenario: function(scenario)), lambda: got)
"""


@pytest.mark.parametrize("base", ["0", "price(5)"], ids=["apart", "shared"])
@pytest.mark.parametrize("model", MODELS)
def test_an_actors_argument_has_the_global_that_its_caller_has_reset(check, model, base):
    check(MODELS[model], JOB.format(base=base))
