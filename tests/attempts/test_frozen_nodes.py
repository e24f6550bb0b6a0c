"""An attempt on a frozen node runs no more once its lease has ended."""

import ctypes
import os
import time

import pytest
from cluster import wait_until

import tenure
from support import GLANCE_S
from support.tasks import get

# From ptrace(2).
DETACH, SEIZE, TRACE_EXIT = 17, 0x4206, 0x40


def ptrace(request, pid, options=0):
    return ctypes.CDLL(None).ptrace(request, pid, None, ctypes.c_long(options))


def test_worker_that_thaws_before_its_fork_server_spoils_no_file(cluster, tmp_path, only_own_module_checked):
    """Under cgroup v1's freezer, a killed process exits only after it thaws. A tracer holds up its exit too."""
    starts, file = tmp_path / "starts", tmp_path / "file"

    @tenure.remote(resources={"writer": 1})
    def write():
        with open(file, "w") as rows:
            with open(starts, "a") as log:
                log.write(f"{os.environ['ACCEPTANCE_NODE']} {os.getppid()}\n")
            while starts.read_text().count("\n") < 2:
                time.sleep(0.02)
            rows.write(os.environ["ACCEPTANCE_NODE"])
        return os.environ["ACCEPTANCE_NODE"]

    nodes = {node.name: node for node in cluster.add_nodes(2, resources={"writer": 1})}
    cluster.start()
    result = write.remote()
    wait_until(lambda: starts.exists() and starts.read_text().endswith("\n"), 60, "the first attempt")
    name, fork_server = starts.read_text().split()
    nodes[name].pause()
    if ptrace(SEIZE, int(fork_server), TRACE_EXIT):
        pytest.skip("needs ptrace")
    try:
        wait_until(lambda: tenure.wait([result], timeout=0)[0], 90, "the second attempt")
        winner = get(result)
        nodes[name].resume()
        time.sleep(1 + GLANCE_S)
    finally:
        ptrace(DETACH, int(fork_server))
    assert file.read_text() == winner
