"""A module makes its scenarios once in each process, and tasks get what one process gives."""

import pytest

from support.scenes.one_process_values import check as check

ENGINE = """
    import functools

    import numpy

    class Engine:
        def __init__(self, seed):
            self.generator = numpy.random.default_rng(seed)
            self.normals = self.generator.normal(size=100)

    @functools.cache
    def engine(): return Engine(42)

    def price(shift): return float(engine().normals.mean()) + shift
"""


@pytest.mark.parametrize("made", ["at import", "on first use"])
def test_tasks_may_read_scenarios_that_were_drawn_once(check, made):
    program = """
        import model

        price = tenure.remote(max_calls=1)(model.price)
        got = outcome(lambda: [tenure.get(price.remote(it)) for it in range(2)])
        report([*map(model.price, range(2))], lambda: got)
    """
    check(program, may_refuse=False, model=ENGINE + ("\n    engine()" if made == "at import" else ""))
