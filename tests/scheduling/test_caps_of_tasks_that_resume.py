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
