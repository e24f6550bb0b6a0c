"""A module starts afresh for a scenario where it would in one process, and nowhere else."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

CALL = "def call(function, *args): return tenure.get(tenure.remote(function).remote(*args))"

RESETS = {"in place": "RNG.seed(1)", "new generator": "global RNG; RNG = random.Random(1)"}


@pytest.mark.parametrize(
    ("reset", "first"), [("in place", "draw"), ("new generator", "draw"), ("in place", "calibrate")]
)
def test_a_task_draws_from_the_drivers_new_seed(check, reset, first):
    model = f"""
        import random
        RNG = random.Random(1)
        def reset(): {RESETS[reset]}
        def draw(): return RNG.random()
        def calibrate(): return RNG.seed(7) or draw()
    """
    source = f"""
        import random, model
        tenure.send("model.RNG")
        call(model.{first})
        model.reset()
        report(random.Random(1).random(), lambda: call(model.draw))
    """
    check(CALL, source, may_refuse=False, model=model)


IN_A_TABLE = """
    import numpy as np
    STATE = {"seed": 42}
    def draw():
        if "rng" not in STATE:
            STATE["rng"] = np.random.default_rng(STATE["seed"])
        return STATE["rng"].random()
    """
ENGINE = """
    from scipy.stats import qmc
    ENGINE = qmc.LatinHypercube(2, seed=1)
    """
MODELS = {
    "table": IN_A_TABLE,
    "table with a setter": IN_A_TABLE + "def set_seed(seed): STATE['seed'] = seed",
    "engine": ENGINE + "def draw(): return ENGINE.random(4)[0, 0]",
    "engine that skips": ENGINE + "def draw(): return ENGINE.fast_forward(4).random(4)[0, 0]",
}


@pytest.mark.parametrize("case", MODELS)
def test_a_second_task_goes_on_with_the_sequence_or_raises(check, case):
    source = """
        import model
        drawn = outcome(lambda: [call(model.draw), call(model.draw)])
        report([model.draw(), model.draw()], lambda: drawn)
    """
    check(CALL, source, model=MODELS[case])


FORGETTERS = {
    "function": "forgetting()",
    "class": "Forgetting()",
    "generator": "fresh()",
    "library": "contextlib.nullcontext(__import__('pydoc').safeimport('settings', forceload=True))",
    "mock": "mock.patch.dict('sys.modules')",
}


@pytest.mark.parametrize("way", FORGETTERS)
def test_a_module_that_is_imported_afresh_has_its_own_scenario(check, way):
    source = f"""
        import contextlib, os, sys
        from unittest import mock

        def forgetting():
            sys.modules.pop("settings", None)
            return contextlib.nullcontext()

        class Forgetting:
            def __enter__(self): sys.modules.pop("settings", None)
            def __exit__(self, *_): pass

        @contextlib.contextmanager
        def fresh():
            yield sys.modules.pop("settings", None)

        def read(scenario):
            os.environ["SCENARIO"] = scenario
            with {FORGETTERS[way]}:
                import settings
                return settings.SCENARIO

        report(["up", "down"], lambda: [call(read, "up"), call(read, "down")])
    """
    check(CALL, source, settings="import os\nSCENARIO = os.environ['SCENARIO']")
