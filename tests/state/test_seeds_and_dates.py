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


MODELS = {
    "Random": ("import random\nrng = random.Random(42)", "rng.seed(seed)"),
    "an imported method": ("import random as rng\nfrom random import seed as sow\nsow(42)", "sow(seed)"),
    "RandomState": ("import numpy as np\nrng = np.random.RandomState(42)", "rng.seed(seed)"),
    "NumPy's global": ("import numpy.random as rng\nrng.seed(42)", "rng.seed(seed)"),
    "Generator": (
        "import numpy as np\nrng = np.random.default_rng(7)",
        "rng.bit_generator.state = np.random.PCG64(seed).state",
    ),
}


@pytest.mark.by_version
@pytest.mark.parametrize("model", MODELS)
def test_a_task_may_draw_from_a_seeded_generator_only_after_it_has_seeded_it(script, tmp_path, model):
    start, seed = MODELS[model]
    functions = f"def draw(): return rng.random()\ndef seeded(seed):\n    {seed}\n    return draw()"
    (tmp_path / "model.py").write_text(f"{start}\n{functions}\n")
    script("""
        import pytest, tenure, model
        tenure.init(num_cpus=1)
        afresh = tenure.remote(max_calls=1)(lambda: __import__("model").draw())
        with pytest.raises(tenure.exceptions.StateError, match="seed of its own"):
            tenure.get(afresh.remote())
        seeded = tenure.get([tenure.remote(model.seeded).remote(42) for _ in range(3)])
        with pytest.raises(tenure.exceptions.StateError, match="seed of its own"):
            tenure.get(afresh.remote())
        assert seeded == [model.seeded(42)] * 3
        """).succeed()


def test_tasks_do_not_repeat_the_draws_that_a_set_up_has_seeded(script):
    program = script("""
        import random, tenure
        tenure.init(num_cpus=2)
        tenure.setup(random.seed, 42)
        draw = tenure.remote(max_calls=1)(lambda: random.random())
        print(len(set(tenure.get([draw.remote() for _ in range(4)]))))
        """)
    assert answer(program, "StateError") in ("4", REFUSED)


def test_tasks_may_draw_from_a_generator_that_each_import_seeds_differently(script, tmp_path):
    (tmp_path / "model.py").write_text("import random\nrandom.seed()\ndef draw(): return random.random()")
    script("""
        import tenure, model
        tenure.init(num_cpus=2)
        assert len(set(tenure.get([tenure.remote(model.draw).remote() for _ in range(20)]))) == 20
        """).succeed()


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


DRAWS = {
    "generator": "tenure.remote(model.stream).remote()",
    "actor": "[dice.draw.remote() for dice in [tenure.remote(model.Dice).remote()] * 3]",
}


@pytest.mark.parametrize("draws", DRAWS)
def test_an_actor_or_a_generator_task_with_send_may_go_on_drawing_from_a_seeded_generator(
    script, tmp_path, draws
):
    (tmp_path / "model.py").write_text(
        "import random\nrng = random.Random(42)\nclass Dice:\n def draw(self): return rng.random()\n"
        "def stream(): yield from (rng.random() for _ in range(3))"
    )
    script(f"""
        import tenure, model
        tenure.init(num_cpus=1)
        tenure.send(*{["model.rng"] if draws == "generator" else []})
        assert tenure.get(list({DRAWS[draws]})) == list(model.stream())
        """).succeed()


@pytest.mark.parametrize(
    ("generator", "own_state"),
    [
        ("RandomState(42)", "rng.set_state(RandomState(number).get_state())"),
        ("default_rng(42)", "rng.bit_generator.state = PCG64(42).advance(100 * number).state"),
    ],
)
def test_tasks_may_each_assign_a_seeded_generator_a_state(script, tmp_path, generator, own_state):
    source = f"from numpy.random import *\nrng = {generator}\ndef draw(number):\n {own_state}\n return rng.random()"
    (tmp_path / "model.py").write_text(source)
    script("""
        import tenure, model
        tenure.init(num_cpus=2)
        draw = tenure.remote(max_calls=1)(model.draw)
        parent = tenure.remote(lambda: tenure.get([draw.remote(it) for it in range(3)]))
        assert tenure.get(parent.remote()) == [model.draw(it) for it in range(3)]
        """).succeed()


@pytest.mark.parametrize(
    "source",
    [
        "draw = random.Random(42).random",
        "def draw(rng=np.random.default_rng(42)): return int(rng.integers(10**9))",
        "def draw(rng=np.random.RandomState(42)): return rng.normal(size=500_001)[-1]",
    ],
)
def test_tasks_do_not_repeat_the_draws_of_a_generator_behind_a_function(script, tmp_path, source):
    (tmp_path / "model.py").write_text(f"import random, numpy as np\n{source}")
    program = script("""
        import tenure, model
        tenure.init(num_cpus=2)
        draw = tenure.remote(max_calls=1)(lambda: model.draw())
        print(len(set(tenure.get([draw.remote() for _ in range(3)]))))
        """)
    assert answer(program, "StateError") in ("3", REFUSED)
