"""Tasks are refused if they would repeat each other's random numbers, and only then."""

import pytest

from support.scenes.late_faults import REFUSED, answer

HEADER = "import random\nimport numpy as np\n"

STATES = {
    "set_state": ("np.random.RandomState(1)", "rng.set_state(np.random.RandomState(5 + n).get_state())"),
    "jumped": ("np.random.default_rng(1)", "rng.bit_generator.state = np.random.PCG64(1).jumped(n).state"),
    "control": ("np.random.RandomState(1)", "rng.seed(n)"),
}


@pytest.mark.parametrize("case", STATES)
def test_each_task_may_give_a_modules_generator_a_state_of_its_own(script, tmp_path, case):
    make, start = STATES[case]
    (tmp_path / "model.py").write_text(f"{HEADER}rng = {make}\ndef draw(n): {start}; return rng.random()")
    program = script("""
        import tenure, model
        tenure.init(num_cpus=1)
        drawn = [tenure.get(tenure.remote(model.draw).remote(n)) for n in range(3)]
        print(drawn == [model.draw(n) for n in range(3)])
        """)
    assert answer(program, "StateError") == "True"


HOLDERS = {
    "bound method": "draw = np.random.default_rng(1).normal",
    "default argument": "def draw(rng=random.Random(1)): return rng.random()",
    "distribution": "from scipy.stats import norm\nd = norm()\nd.random_state = 1\ndef draw(): return d.rvs()",
    "many draws": "np.random.seed(1)\ndef draw(): return np.random.normal(size=5_000_000).sum()",
    "many of a Generator": "rng = np.random.default_rng(1)\ndef draw(): return rng.random(5_000_000).sum()",
    "seed taken back": "rng = random.Random(1)\n"
    "def draw(): state = rng.getstate(); rng.seed(2); rng.setstate(state); return rng.random()",
    "control": "rng = random.Random(1)\ndef draw(): return rng.random()",
}


@pytest.mark.parametrize("case", HOLDERS)
def test_two_workers_do_not_repeat_a_draw_wherever_the_generator_is(script, tmp_path, case):
    (tmp_path / "model.py").write_text(HEADER + HOLDERS[case])
    program = script("""
        import tenure, model
        tenure.init(num_cpus=1)
        draw = tenure.remote(max_calls=1)(lambda: model.draw())
        print(len({tenure.get(draw.remote()) for _ in range(2)}))
        """)
    assert answer(program, "StateError") in ("2", REFUSED)


@pytest.mark.parametrize("line", ["np.random.seed(0)", ""], ids=["seeded", "control"])
def test_tasks_may_fit_a_model_that_draws_a_seed_and_never_uses_it(script, tmp_path, line):
    fit = "def fit(x): return int(SVC().fit([[0], [1]], [0, 1]).predict([[x]])[0])"
    (tmp_path / "model.py").write_text(f"{HEADER}from sklearn.svm import SVC\n{line}\n{fit}")
    program = script("""
        import tenure, model
        tenure.init(num_cpus=1)
        print([tenure.get(tenure.remote(max_calls=1)(model.fit).remote(x)) for x in range(2)])
        """)
    assert answer(program, "StateError") == "[0, 1]"


def test_the_calls_of_joblib_do_not_repeat_the_draws_of_the_scripts_generator(script):
    program = script("""
        import joblib, numpy as np, tenure
        tenure.init(num_cpus=2)
        rng = np.random.default_rng(42)
        draw = joblib.delayed(lambda: rng.random())
        print(len(set(joblib.Parallel(2, "tenure", batch_size=1)(draw() for _ in range(4)))))
        """)
    assert answer(program, "StateError") in ("4", REFUSED)


OPEN_CASES = {
    "test_tasks_may_fit_a_model_that_draws_a_seed_and_never_uses_it[seeded]": "arrival-8",
}
