"""Tasks that ran one at a time are rebuilt on a node with memory for two. It belongs in `tests/rebuilds/`."""

import os
import re
import time
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.trace import eventually


@pytest.fixture
def container():
    """A prefix that runs a node in a control group of 600 MiB, beneath this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/memory", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable memory controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    (group / "memory.limit_in_bytes").write_text(str(600 * MIB))
    yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    eventually(lambda: not (group / "cgroup.procs").read_text(), "the group to empty")
    group.rmdir()


@tenure.remote
def price(number):
    rows = []
    for _ in range(24):
        rows.append(b"x" * (10 * MIB))
        time.sleep(0.04)
    return bytes([number]) * MIB


@pytest.mark.parametrize("way", ["in turn", "together"])
def test_results_that_were_made_in_turn_can_be_read_after_a_loss(container, cluster, way):
    [node] = cluster.start(cpus=8, store_bytes=32 * MIB, prefix=container)
    prices = []
    for number in range(10):
        prices.append(price.remote(number))
        tenure.wait(prices[-1:], fetch_local=False)
    node.kill()
    node.start()
    values = tenure.get(prices, timeout=120) if way == "together" else map(tenure.get, prices)
    assert [it[0] for it in values] == [*range(10)]
