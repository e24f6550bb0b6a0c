"""Tasks that were blocked go on only within their account's cap."""

import time

import pytest

import tenure
from support.tasks import gated, get

OPEN_CASES = {"test_tasks_that_waited_for_one_value_go_on_within_their_cap[whole node]": "turns-3"}


@pytest.mark.parametrize("cpus", [2, 4], ids=["whole node", "control"])
def test_tasks_that_waited_for_one_value_go_on_within_their_cap(cluster, tmp_path, trace, cpus):
    (policy := tmp_path / "policy.toml").write_text("[accounts.default]\nmax_cpus = 2")
    cluster.head.kill()
    cluster.head.command.append(f"--policy={policy}")
    cluster.head.start()
    cluster.start(cpus=cpus)
    market = gated.options(num_cpus=0).remote(trace, "market")

    @tenure.remote
    def price(inputs):
        trace.note("started")
        tenure.get(inputs)
        trace.stop_at("working")

    prices = [price.remote([market]) for _ in range(6)]
    trace.wait_for("started", 6)
    trace.open("market")
    trace.wait_for("working", 2)
    time.sleep(12)
    working = trace.count("working")
    trace.open("working")
    get(prices)
    assert working == 2


@pytest.mark.parametrize("cap", [2, 100], ids=["whole node", "control"])
def test_a_task_goes_on_to_cancel_the_children_that_fill_its_cap(cluster, tmp_path, trace, cap):
    (policy := tmp_path / "policy.toml").write_text(f"[accounts.default]\nmax_cpus = {cap}")
    cluster.head.kill()
    cluster.head.command.append(f"--policy={policy}")
    cluster.head.start()
    cluster.start(cpus=2)

    @tenure.remote
    def search(signals):
        children = [gated.remote(trace, "searching") for _ in range(2)]
        tenure.get(signals)
        for child in children:
            tenure.cancel(child)

    searched = search.remote([gated.options(num_cpus=0).remote(trace, "stop")])
    trace.wait_for("searching", 2)
    trace.open("stop")
    get(searched)
