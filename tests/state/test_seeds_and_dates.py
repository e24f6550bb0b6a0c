"""Tasks and builders have their caller's generators and evaluation date."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.late_faults import REFUSED, answer

pytestmark = REPRODUCTION


# known-24: every worker starts a module's seeded generator alike.

GENERATORS = {
    "default_rng": "import numpy as np\nrng = np.random.default_rng(42)",
    "numpy_seed": "import numpy.random as rng\nrng.seed(42)",
    "random_seed": "import random as rng\nrng.seed(42)",
    "control": "import random as rng",
}


@pytest.mark.parametrize("case", GENERATORS)
def test_tasks_do_not_repeat_the_draws_of_a_modules_seeded_generator(script, tmp_path, case):
    function = "def simulate():\n    time.sleep(0.3)\n    return rng.random()"
    (tmp_path / "model.py").write_text(f"import time\n{GENERATORS[case]}\n{function}\n")
    program = script("""
        import tenure, model
        tenure.init(num_cpus=4)
        simulate = tenure.remote(model.simulate)
        print(len(set(tenure.get([simulate.remote() for _ in range(40)]))))
        """)
    assert answer(program, "StateError") in ("40", REFUSED)


# A per-worker builder runs at a date that an earlier task has left.


@pytest.mark.parametrize("restores", [False, pytest.param(True, id="control")])
def test_a_per_worker_builder_has_the_callers_evaluation_date(script, restores):
    program = script(f"""
        import tenure, QuantLib as ql

        def build(currency):
            return ql.Settings.instance().evaluationDate.ISO()

        @tenure.remote
        def price(day, market):
            before = ql.Settings.instance().evaluationDate
            ql.Settings.instance().evaluationDate = ql.Date(day, 1, 2027)  # Every task sets its own.
            if {restores}:
                ql.Settings.instance().evaluationDate = before
            return market

        tenure.init(num_cpus=1)
        ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2027)
        markets = [tenure.per_worker(build, it) for it in ("EUR", "USD")]
        print(*(tenure.get(price.remote(11, it)) for it in markets))
        """)
    assert answer(program, "StateError") in ("2027-01-08 2027-01-08", REFUSED)


OPEN_CASES = {
    "test_tasks_do_not_repeat_the_draws_of_a_modules_seeded_generator[default_rng]": "leads-4",
    "test_tasks_do_not_repeat_the_draws_of_a_modules_seeded_generator[numpy_seed]": "leads-4",
    "test_tasks_do_not_repeat_the_draws_of_a_modules_seeded_generator[random_seed]": "leads-4",
}
