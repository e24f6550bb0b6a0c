"""Several drivers and a node share one machine's memory. It belongs in `tests/store/`."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.trace import eventually

# It has one value of 4 MiB at a time, and every result stays on the other machine.
READER = """
import sys, time, tenure
tenure.init(address=sys.argv[1], object_store_memory=int(sys.argv[2]) or None)
make = tenure.remote(lambda number: bytes([number]) * (4 << 20)).options(resources={"n0": 1})
handles = [make.remote(number) for number in range(64)]
assert [tenure.get(it)[0] for it in handles] == [*range(64)]
time.sleep(10)
"""


@pytest.fixture
def container():
    """A prefix that runs a command in a control group of 800 MiB, beneath this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/memory", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable memory controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    (group / "memory.limit_in_bytes").write_text(str(800 * MIB))
    yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    eventually(lambda: not (group / "cgroup.procs").read_text(), "the group to empty")
    group.rmdir()


class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@pytest.mark.parametrize("store_bytes", [32 * MIB, 0], ids=["small", "default"])
def test_drivers_that_read_results_one_at_a_time_kill_nothing(container, cluster, tmp_path, store_bytes):
    cluster.add_node(cpus=2, store_bytes=2048 * MIB)
    [shared] = cluster.start(cpus=1, store_bytes=32 * MIB, prefix=container)
    counter = tenure.remote(Counter).options(**shared.pin).remote()
    assert tenure.get(counter.add.remote()) == 1
    (script := tmp_path / "reader.py").write_text(READER)
    command = [*container, sys.executable, script, cluster.address, str(store_bytes)]
    readers = [subprocess.Popen(command) for _ in range(4)]
    assert [it.wait() for it in readers] == [0] * 4
    assert tenure.get(counter.add.remote()) == 2
