"""An attempt on a frozen node runs no more once its lease has ended."""

import ctypes
import os
import re
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psutil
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


def test_subprocess_that_thaws_first_spoils_no_file(cluster, tmp_path, only_own_module_checked):
    starts, file = tmp_path / "starts", tmp_path / "file"
    script = "echo $0 $1 $2 >> starts; until [ $(wc -l < starts) = 2 ]; do sleep 0.02; done; printf $0 > file"

    @tenure.remote(resources={"shell": 1})
    def write():
        words = [os.environ["ACCEPTANCE_NODE"], str(os.getppid()), str(os.getpgrp())]
        subprocess.run(["sh", "-c", script, *words], cwd=tmp_path, check=True)
        return words[0]

    nodes = {node.name: node for node in cluster.add_nodes(2, resources={"shell": 1})}
    cluster.start()
    result = write.remote()
    wait_until(lambda: starts.exists() and starts.read_text().endswith("\n"), 60, "the first shell")
    name, fork_server, group = starts.read_text().split()
    nodes[name].pause()
    # A frozen worker cannot exit either. If it did, the kernel would hang up its stopped group.
    held = [int(fork_server), int(group)]
    if any(ptrace(SEIZE, it, TRACE_EXIT) for it in held):
        pytest.skip("needs ptrace")
    try:
        winner = tenure.get(result, timeout=90)
        with suppress(ProcessLookupError):
            os.killpg(int(group), signal.SIGCONT)
        time.sleep(3 + GLANCE_S)
    finally:
        for it in held:
            ptrace(DETACH, it)
        nodes[name].resume()
    assert file.read_text() == winner


@pytest.fixture
def freezer():
    """A new control group below this process's own, in the freezer of cgroup v1."""
    own = re.search(r":freezer:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or not os.access(parent := Path("/sys/fs/cgroup/freezer", own[1]), os.W_OK):
        pytest.skip("needs the freezer of cgroup v1")
    group = parent / f"tenure-test-{os.getpid()}"
    group.mkdir()
    yield group
    (group / "freezer.state").write_text("THAWED")

    def remove():
        for pid in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(pid)
        with suppress(OSError):
            group.rmdir()
        return not group.exists()

    wait_until(remove, 30, "the control group to empty")


def test_subprocesses_of_a_frozen_node_run_no_more(cluster, freezer, tmp_path, only_own_module_checked):
    freeze_shells(cluster, freezer, tmp_path)


def test_subprocesses_in_sessions_of_their_own_run_no_more(
    cluster, freezer, tmp_path, only_own_module_checked
):
    freeze_shells(cluster, freezer, tmp_path, start_new_session=True)


def freeze_shells(cluster, freezer, tmp_path, **options):
    starts, file, shells = tmp_path / "starts", tmp_path / "file", 16
    gate = tmp_path / "gate"
    os.mkfifo(gate)

    @tenure.remote(resources={"shell": 1})
    def write():
        if starts.exists():
            return file.write_text("second")
        script = "exec 3<> gate; echo $0 >> starts; read line <&3; printf first > file"
        command = ["sh", "-c", script, str(psutil.Process(os.getppid()).ppid())]
        return [
            it.wait() for it in [subprocess.Popen(command, cwd=tmp_path, **options) for _ in range(shells)]
        ]

    cluster.add_nodes(2, resources={"shell": 1})
    cluster.start()
    result = write.remote()
    wait_until(lambda: starts.exists() and starts.read_text().count("\n") == shells, 60, "the shells")
    node = psutil.Process(int(starts.read_text().split()[0]))
    frozen = [node, *node.children(recursive=True)]
    waiting = [it for it in frozen if it.name() == "sh"]
    for process in reversed(frozen):
        (freezer / "cgroup.procs").write_text(str(process.pid))
    (freezer / "freezer.state").write_text("FROZEN")
    tenure.get(result, timeout=90)
    with open(gate, "r+b", buffering=0) as lines:
        lines.write(b"\n" * shells)
    (freezer / "freezer.state").write_text("THAWED")

    def have_exited():
        return {str(it.pid) for it in waiting}.isdisjoint((freezer / "cgroup.procs").read_text().split())

    wait_until(have_exited, 60, "the shells to exit")
    assert (len(waiting), file.read_text()) == (shells, "second")


@pytest.mark.xfail(strict=True, reason="a confined attempt's exception does not count")
def test_error_of_a_task_that_only_computes_waits_for_no_lease(cluster, tmp_path, only_own_module_checked):
    starts, finish = tmp_path / "starts", tmp_path / "finish"

    @tenure.remote(resources={"sums": 1})
    def divide():
        with open(starts, "a") as log:
            log.write(os.environ["ACCEPTANCE_NODE"] + "\n")
        while not finish.exists():
            time.sleep(0.02)
        return 1 / 0

    nodes = {node.name: node for node in cluster.add_nodes(2, resources={"sums": 1})}
    cluster.start()
    result = divide.remote()
    wait_until(lambda: starts.exists() and starts.read_text().endswith("\n"), 60, "the task")
    nodes[starts.read_text().split()[0]].pause()
    finish.touch()
    assert tenure.wait([result], timeout=12)[0]
