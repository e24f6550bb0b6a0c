"""Programs that only look as if they imported a module afresh, or started a random sequence again."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

CALL = """
    def call(function, *args):
        return tenure.get(tenure.remote(max_calls=1)(function).remote(*args))
"""


@pytest.mark.parametrize("method", ["refresh", "reload"])
def test_each_import_has_its_tasks_scenario_beside_a_method_named_reload(check, method):
    source = f"""
        import os
        class Cache:
            def {method}(self): pass
            def get(self): self.{method}()

        def read(scenario):
            Cache().get()
            os.environ["SCENARIO"] = scenario
            import settings
            return settings.SCENARIO

        task = tenure.remote(read)
        report(["up", "down"], lambda: [tenure.get(task.remote(it)) for it in ("up", "down")])
    """
    check(source, settings="import os\nSCENARIO = os.environ['SCENARIO']")


SOUND = {
    "control": "def draw(at): return np.random.Generator(np.random.PCG64(1).jumped(at)).random()",
    "jumps": """
        @functools.cache
        def base(): return np.random.PCG64(1)
        def draw(at): return np.random.Generator(base().jumped(at)).random()
    """,
    "a table": """
        rng = table = None
        def draw(at):
            global rng, table
            if rng is None:
                rng = np.random.default_rng(1)
                table = rng.random(3)
            return table[at]
    """,
}


@pytest.mark.parametrize("case", SOUND)
def test_a_generator_that_is_made_on_first_use_may_repeat_nothing(check, case):
    source = """
        drawn = outcome(lambda: [call(draw, 1), call(draw, 2)])
        report([draw(1), draw(2)], lambda: drawn)
    """
    check("import functools, numpy as np", CALL, SOUND[case], source, may_refuse=False)


EXPECTED_ERRORS = {"test_a_generator_that_is_made_on_first_use_may_repeat_nothing": "StateError for"}
OPEN_CASES = {
    "test_a_generator_that_is_made_on_first_use_may_repeat_nothing[a table]": "lastlook-3",
}
