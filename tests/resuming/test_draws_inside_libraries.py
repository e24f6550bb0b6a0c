"""A resumed run does not repeat the draws of the calls that it skips."""

import pytest

DRAWS = {
    "numba": (
        "import numba\nnumba.njit(lambda: np.random.seed(1))()\nrand = numba.njit(lambda: np.random.rand())",
        "rand()",
    ),
    "shared_sequence": (
        "rng = np.random.default_rng(sequence := np.random.SeedSequence(1))",
        "rng.spawn(1)[0].random() + sequence.n_children_spawned",
    ),
    "spawned_outside": (
        "rng = np.random.default_rng(sequence := np.random.SeedSequence(1))",
        "rng.spawn(1)[0].random()",
    ),
    "by_the_sequence": (
        "rng = np.random.default_rng(sequence := np.random.SeedSequence(1))",
        "np.random.default_rng(sequence.spawn(1)[0]).random()",
    ),
}


@pytest.mark.parametrize("case", DRAWS)
def test_a_resumed_run_has_the_draws_of_an_unbroken_one(night, case):
    pytest.importorskip("numba" if case == "numba" else "numpy")
    set_up, draw = DRAWS[case]
    spawned = "" if case == "numba" else "print(sequence.spawn(1)[0].spawn_key, rng.spawn(1)[0].random())"
    night.write(f"""
import numpy as np
{set_up}
def simulate():
    return tenure.put({draw})
init()
print(tenure.get([tenure.checkpoint(it, simulate) for it in env("NAMES", "abcd")]))
{spawned}
""")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert night.succeed() == unbroken
