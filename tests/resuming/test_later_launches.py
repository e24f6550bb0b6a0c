"""A later launch mixes no two versions of a value or a package."""

import os
import signal

import pytest

from support.marks import REPRODUCTION
from support.scenes.late_faults import REFUSED, answer

pytestmark = REPRODUCTION


# known-17: a resumed run mixes two versions of a random value.

SCENARIOS = {
    "value_with_a_function": """
        draw = tenure.remote(lambda: {"shock": random.random(), "curve": lambda years: 0.02})
        scenario = tenure.checkpoint("scenario", draw.remote)
        stage = lambda: price.remote(scenario)
        """,
    "value_with_a_handle": """
        draw = lambda: tenure.put({"shock": random.random(), "curve": tenure.put([0.02])})
        scenario = tenure.checkpoint("scenario", draw)
        stage = lambda: price.remote(scenario)
        """,
    "generator_in_a_variable": """
        rng = np.random.default_rng()  # Each desk gets a copy, so all have the same scenario.
        draw = tenure.remote(lambda rng: {"shock": rng.random()})
        stage = lambda: price.remote(draw.remote(rng))
        """,
    "control": """
        draw = tenure.remote(lambda: {"shock": random.random(), "curve": [0.02]})
        scenario = tenure.checkpoint("scenario", draw.remote)
        stage = lambda: price.remote(scenario)
        """,
}


@pytest.mark.parametrize("case", SCENARIOS)
def test_a_resumed_run_has_one_version_of_a_random_scenario(night, case):
    night.write(f"""
        import random, numpy as np
        init()
        price = tenure.remote(lambda scenario: scenario["shock"])
        {SCENARIOS[case]}
        shocks = [tenure.get(tenure.checkpoint("rates", stage))]
        if trace.note("launch") == 1:
            time.sleep(7)
            os.kill(os.getpid(), signal.SIGKILL)
        shocks.append(tenure.get(tenure.checkpoint("fx", stage)))
        print(len(set(shocks)))
        """)
    assert night.start().exit_code() == -signal.SIGKILL
    assert answer(night.start(), "ResumeError") in ("1", REFUSED)


# A package that one launch lacks may have any version in the next.


@pytest.mark.parametrize("between", [True, pytest.param(False, id="control")])
def test_a_launch_that_lacks_a_package_does_not_let_another_version_in(cluster, night, tmp_path, between):
    def having(version):
        folder = tmp_path / version / "site-packages"
        (folder / f"fernlib-{version}.dist-info").mkdir(parents=True)
        (folder / "fernlib.py").write_text(f"VERSION = {version}")
        return {"PYTHONPATH": f"{os.environ['PYTHONPATH']}:{folder}"}

    night.write("""
        def load():
            import fernlib  # Only the driver has it.
            return tenure.put(fernlib.VERSION)

        init()
        print([tenure.get(tenure.checkpoint(it, load)) for it in env("DESKS", "rates fx").split()])
        """)
    os.environ["TENURE_ADDRESS"] = cluster.address
    cluster.add_nodes(1, cpus=2)
    cluster.wait_for_nodes()
    assert night.succeed(DESKS="rates", **having("1.0")) == "[1.0]"
    if between:
        night.fail()  # An upgrade has removed the old version, and has yet to install the new one.
    assert answer(night.start(**having("2.0")), "ResumeError") in ("[2.0, 2.0]", REFUSED)
