"""A policy that is changed under running jobs."""

import time

import pytest

from support.firms import Firm
from support.scenes.operators import comes_true


@pytest.mark.parametrize("before", ["", "[accounts.default]"], ids=["new", "control"])
def test_a_cap_on_the_default_account_reaches_a_running_job(cluster, script, trace, before):
    firm = Firm(cluster, script, trace)
    firm.start(f"[accounts.production]\n{before}")
    firm.job("""
        step = tenure.remote(lambda: note("step"))
        while True:
            tenure.get(step.remote())
            time.sleep(0.05)
    """)
    trace.wait_for("step")
    firm.rewrite("[accounts.production]\n[accounts.default]\nmax_cpus = 0")

    def stands_still():
        steps = trace.count("step")
        return not comes_true(lambda: trace.count("step") > steps, 5)

    assert comes_true(stands_still, 10)


@pytest.mark.parametrize("case", ["lowered", "low_from_the_start", "another_account", "control"])
def test_tasks_that_are_too_large_for_a_cap_hold_up_no_other_job(cluster, script, trace, case):
    def policy(cap):
        return f"[accounts.production]\n[accounts.default]\nmax_cpus = {cap}"

    firm = Firm(cluster, script, trace)
    firm.start(policy(1 if case == "low_from_the_start" else 2), cpus=2)
    firm.job(f"""
        wide = held.options(num_cpus={1 if case == "control" else 2})
        tenure.wait(all := [wide.remote("wide") for _ in range(20)], timeout=2)
        note("queued")
        tenure.get(all)
    """)
    trace.wait_for("queued")
    if case != "low_from_the_start":
        trace.wait_for("wide")
        firm.rewrite(policy(1))
        time.sleep(1)  # A change has about a second to reach the nodes.
    trace.open("wide")
    account = "production" if case == "another_account" else "default"
    firm.job("tenure.get(tenure.remote(note).remote('narrow'))", account=account)
    assert comes_true(lambda: trace.count("narrow"), 30)
