"""A resumed job has its own valuation date, and draws no scenario twice."""

import pytest

# A resumed run


def answer(night, **environment):
    launch = night.start(**environment)
    is_refused = launch.exit_code() != 0 and "ResumeError" in launch.stderr
    return "refused" if is_refused else launch.succeed().strip()


@pytest.mark.parametrize(
    "value",
    ["ql.Date(N, 1, 2027)", "ql.Period(N, ql.Months)", "datetime.date(2027, 1, N)"],
    ids=["date", "period", "control"],
)
@pytest.mark.parametrize("call", ["value_at, VALUE", "lambda: value_at(VALUE)"], ids=["argument", "global"])
def test_a_launch_with_another_quantlib_date_does_not_get_the_old_value(night, value, call):
    night.write(f"""
        import datetime, QuantLib as ql
        VALUE = (lambda N: {value})(int(env("N")))
        def value_at(day):
            return tenure.remote(str).remote(repr(day))
        init()
        try:
            print(tenure.get(tenure.checkpoint("book", {call})) == repr(VALUE))
        except tenure.exceptions.ResumeError:
            print("refused")
        """)
    assert night.succeed(N="8") == "True"
    assert night.succeed(N="8") == "True"
    assert night.succeed(N="9") in ("True", "refused")


@pytest.mark.parametrize("order", ["cdab", "abcd"], ids=["another_order", "control"])
def test_names_that_come_in_another_order_do_not_share_their_draws(night, order):
    """A loop over a set of names, or over `as_completed`, has another order in each launch."""
    night.write("""
        import numpy as np
        rng = np.random.default_rng(1)
        def scenario():
            return square.remote(rng.normal())
        init()
        print(len(set(tenure.get([tenure.checkpoint(it, scenario) for it in env("NAMES")]))))
        """)
    assert night.succeed(NAMES="ab") == "2"
    assert answer(night, NAMES=order) in ("4", "refused")


GENERATORS = {
    "behind_a_cache": ("rng = functools.cache(lambda: np.random.default_rng(1))", "rng().random()"),
    "sobol": ("from scipy.stats import qmc; points = qmc.Sobol(1, rng=1)", "points.random(4).max()"),
    "control": ("rng = np.random.default_rng(1)", "rng.random()"),
}


@pytest.mark.parametrize("case", GENERATORS)
def test_a_resumed_job_does_not_repeat_the_draws_of_a_generator_that_it_cannot_see(night, case):
    seeding, draw = GENERATORS[case]
    night.write(f"""
        import functools, numpy as np
        {seeding}
        def scenario():
            return square.remote(float({draw}))
        init()
        print(len(set(tenure.get([tenure.checkpoint(it, scenario) for it in env("NAMES")]))))
        """)
    assert night.succeed(NAMES="ab") == "2"
    assert answer(night, NAMES="abcd") in ("4", "refused")
