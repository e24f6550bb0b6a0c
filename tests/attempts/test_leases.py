"""An attempt and its subprocesses are dead before the next ordinary attempt starts, whatever silenced their node."""

import contextlib
import fcntl
import os
import subprocess
import time

import psutil
import pytest
from harness.calls import submit
from harness.sandbox import scratch
from harness.stage import Stage

import tenure
from support import GLANCE_S
from support.cut_off import cut
from support.processes import is_running
from support.tasks import get
from support.trace import Trace


def write_in_parts(trace):
    """The shell inherits the lock, so the next attempt raises if either process is still there."""
    with open(trace.folder / "lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        last = "echo end >> rows" if trace.note("write") > 1 else "while sleep 0.1; do echo old >> rows; done"
        script = f"echo head > rows; echo - $$ >> shell.notes; {last}"
        subprocess.run(script, shell=True, check=True, cwd=trace.folder, pass_fds=[lock.fileno()])


def hand_down(trace, levels):
    if not levels:
        return write_in_parts(trace)
    return tenure.get(submit(hand_down, trace, levels - 1, max_retries=0, resources={"child": 1}))


def a_node_falls_silent_under_a_writer(fault, levels):
    stage, trace = Stage(0, networked=True), Trace(scratch())
    hosts = [stage.network.add_host() for _ in range(2)]
    node = stage.cluster.add_node(2, host=hosts[0].address, prefix=hosts[0].prefix, resources={"top": 1})

    def add_other_node(**resources):
        stage.cluster.add_node(2, host=hosts[1].address, prefix=hosts[1].prefix, resources=resources)
        stage.cluster.wait_for_nodes()

    add_other_node(child=10)
    result = submit(hand_down, trace, levels, max_retries=0, resources={"top": 1})
    trace.wait_for("shell")
    add_other_node(top=1)
    if fault == "cut with no head":
        tenure.get(submit(int, **stage.cluster.nodes[-1].pin), timeout=60)
        stage.cluster.head.kill()
    if fault == "pause":
        node.pause()
    elif fault == "stall":
        node.process.suspend()
    else:
        cut(stage.network, hosts[0], "resets_both" if fault == "firewall" else "unplugged")
    tenure.get(result, timeout=90)
    assert ((trace.folder / "rows").read_text(), trace.count("write")) == ("head\nend\n", 2)


@pytest.mark.privileged
@pytest.mark.parametrize(
    ("fault", "levels"),
    [
        ("pause", 0),
        ("stall", 0),
        ("cut", 0),
        ("cut with no head", 0),
        ("firewall", 0),
        ("pause", 2),
        ("cut with no head", 2),
    ],
)
def test_nothing_is_left_of_an_attempt_on_a_silent_node_when_the_next_starts(sandboxed, fault, levels):
    sandboxed(a_node_falls_silent_under_a_writer, fault, levels)


@pytest.mark.parametrize("resumes", [True, False], ids=["resumes", "stays_stopped"])
def test_a_task_does_not_begin_until_the_fork_server_has_set_its_timer(cluster, trace, resumes):
    cluster.start(cpus=1)
    server, lent = get(tenure.remote(lambda: (os.getppid(), tenure.put("kept"))).remote())
    psutil.Process(server).suspend()
    # The node tells it to stop the timer 2 s after the last task, and cannot then rely on that timer.
    time.sleep(5)
    noted = tenure.remote(max_retries=0)(trace.note).remote("begun")
    assert not tenure.wait([noted], timeout=GLANCE_S)[0] or not is_running(server)
    if resumes:
        with contextlib.suppress(psutil.NoSuchProcess):
            psutil.Process(server).resume()
    assert get([noted, lent]) == [1, "kept"]
