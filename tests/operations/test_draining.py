"""Nodes that join in the middle of a job, and nodes that leave it for maintenance."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import threading

import numpy as np
import psutil
import pytest
from cluster import program

import tenure
from support import KIB, MIB, PATIENCE_S
from support.processes import Program, command
from support.tasks import digest, digest_of, finish, gated, get, lend, make, noise
from support.trace import eventually

CHAINS, DEPTH, STATE_BYTES = 24, 30, 256 * KIB


def member_of(cluster, node) -> dict:
    return next(member for member in cluster.members() if member["pid"] == node.process.pid)


def start_drain(cluster, name: str, tmp_path) -> Program:
    return Program([program("tenure"), "drain", f"--address={cluster.address}", name], tmp_path / "drain")


def test_a_node_that_joins_gets_work_that_was_already_waiting(cluster, trace):
    cluster.start(1)
    tasks = [gated.remote(trace, "gate", number) for number in range(4)]
    trace.wait_for("gate", times=2)
    newcomer = cluster.add_node(cpus=2)
    trace.wait_for("gate", times=4)
    assert [note.node for note in trace.notes("gate")[2:]] == [newcomer.name] * 2
    trace.open("gate")
    assert get(tasks) == list(range(4))


@pytest.mark.parametrize("how", ["SIGTERM", "command"])
def test_draining_under_load_runs_nothing_twice(cluster, trace, tmp_path, how):
    @tenure.remote
    def step(state, curve, is_gated):
        trace.note("step")
        if is_gated:
            trace.stop_at("halfway")
        return np.roll(state, 1) + curve

    leaver, *_ = cluster.start(3, store_bytes=16 * MIB)
    spilled = [make.options(**leaver.pin).remote(trace, seed) for seed in range(32)]
    finish(*spilled)
    curve = tenure.put(noise(CHAINS, STATE_BYTES))
    history = [[tenure.remote(noise).remote(chain, STATE_BYTES) for chain in range(CHAINS)]]
    for depth in range(DEPTH):
        history.append([step.remote(state, curve, depth == DEPTH // 2) for state in history[-1]])
    trace.wait_for("halfway", times=6)

    if how == "SIGTERM":
        leaver.process.terminate()
    else:
        drain = start_drain(cluster, member_of(cluster, leaver)["id"], tmp_path)
    eventually(lambda: member_of(cluster, leaver)["draining"], "the status to show the drain")
    trace.open("halfway")
    assert leaver.process.wait(PATIENCE_S) == 0
    assert how == "SIGTERM" or drain.exit_code() == 0

    states = [noise(chain, STATE_BYTES) for chain in range(CHAINS)]
    for handles in history:
        assert get([digest_of.remote(handle) for handle in handles]) == list(map(digest, states))
        states = [np.roll(state, 1) + noise(CHAINS, STATE_BYTES) for state in states]
    assert list(map(digest, get(spilled))) == [digest(noise(seed)) for seed in range(32)]
    assert (trace.count("step"), trace.count("make")) == (CHAINS * DEPTH, 32)
    del spilled, curve, history, handles
    cluster.wait_until_empty()
    assert cluster.total("tasks_rebuilt_total") == 0


@pytest.mark.parametrize("start", [os.system, subprocess.getoutput], ids=["reaped", "running"])
def test_a_shutdown_that_ends_a_tasks_subprocess_runs_the_task_again(cluster, trace, start):
    @tenure.remote(max_retries=0)
    def solve():
        seconds = 600 if trace.note("solve") == 1 else 0
        return start(f"echo 1; sleep {seconds}; echo 2")

    [node] = cluster.start(1)
    solved = solve.remote()
    worker = psutil.Process(trace.wait_for("solve").pid)
    eventually(lambda: any(it.name() == "sleep" for it in worker.children(recursive=True)), "the subprocess")
    cluster.start(1)
    node.process.terminate()
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")
    for process in [worker, *worker.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
    assert get(solved) == start("echo 1; echo 2")


def test_a_worker_that_a_shutdown_ends_loses_no_handle(cluster, trace):
    @tenure.remote(max_retries=0)
    def solve():
        return os.system(f"sleep {600 if trace.note('solve') == 1 else 0}")

    [node] = cluster.start(1)
    _, lent = get(lend.remote())
    solved = solve.remote()
    worker = psutil.Process(trace.wait_for("solve").pid)
    eventually(lambda: any(it.name() == "sleep" for it in worker.children(recursive=True)), "the subprocess")
    cluster.start(1)
    node.process.terminate()
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")
    for process in [worker, *worker.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
    assert (get(solved), digest(get(lent))) == (0, digest(noise(0)))


def test_a_shutdown_leaves_a_task_alone_if_only_an_earlier_one_had_a_subprocess(cluster, trace):
    @tenure.remote
    def run_subprocess():
        os.system("true")
        return os.getpid()

    [node] = cluster.start(1)
    pid = get(run_subprocess.remote())
    running = gated.remote(trace, "gate", 7)
    assert trace.wait_for("gate").pid == pid
    cluster.start(1)
    node.process.terminate()
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")
    trace.open("gate")
    assert (get(running), trace.count("gate")) == (7, 1)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP], ids=["SIGTERM", "SIGHUP"])
def test_a_shutdown_of_every_process_uses_no_retry_and_loses_no_handle(cluster, trace, number):
    [node] = cluster.start(1, prefix=["env", "--default-signal=HUP"])
    _, lent = get(lend.remote())
    running = [gated.options(max_retries=0).remote(trace, "gate", it) for it in range(2)]
    trace.wait_for("gate", times=2)
    cluster.start(1)
    for process in reversed(node.processes()):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")
    trace.wait_for("gate", times=4)
    trace.open("gate")
    assert (get(running), digest(get(lent))) == ([0, 1], digest(noise(0)))


def run_with_asyncio(command):
    async def run():
        return await (await asyncio.create_subprocess_shell(command)).wait()

    return asyncio.run(run())


@pytest.mark.parametrize(
    ("start", "ending"),
    [
        (subprocess.getoutput, ""),
        (subprocess.getoutput, "; true"),
        (os.system, ""),
        (run_with_asyncio, ""),
    ],
    ids=["subprocess", "status hidden by a shell", "os.system", "asyncio"],
)
def test_a_result_does_not_count_if_a_shutdown_reached_the_subprocess_first(cluster, trace, start, ending):
    @tenure.remote(max_retries=0)
    def solve():
        return start(f"echo 1; sleep {600 if trace.note('solve') == 1 else 0} && echo 2{ending}")

    [node] = cluster.start(1)
    solved = solve.remote()
    worker = psutil.Process(trace.wait_for("solve").pid)
    [sleep] = eventually(lambda: [it for it in worker.children(True) if it.name() == "sleep"], "the sleep")
    cluster.start(1)
    node.process.terminate()
    sleep.terminate()
    assert get(solved) == start("echo 1; echo 2")


def begin_to_drain(cluster, node, how, tmp_path) -> None:
    if how == "signal":
        node.process.terminate()
    else:
        start_drain(cluster, member_of(cluster, node)["id"], tmp_path)
    eventually(lambda: member_of(cluster, node)["draining"], "the drain to begin")


@pytest.mark.parametrize(("how", "runs"), [("command", 1), ("signal", 2)])
@pytest.mark.parametrize("way", ["terminate", "command"])
def test_a_task_that_terminates_its_own_subprocess_runs_again_only_in_a_shutdown(
    cluster, trace, tmp_path, way, how, runs
):
    """A shutdown's SIGTERM and the task's own look alike, and a repeat is the safe mistake."""

    @tenure.remote(max_retries=0)
    def solve():
        with subprocess.Popen(["sleep", "600"]) as server:
            trace.note("solve")
            trace.stop_at("gate")
            if way == "command":
                subprocess.run(f"kill {server.pid}", shell=True, check=True)
            else:
                server.terminate()
        return server.returncode

    [node] = cluster.start(1)
    solved = solve.remote()
    trace.wait_for("solve")
    cluster.start(1)
    begin_to_drain(cluster, node, how, tmp_path)
    trace.open("gate")
    assert (get(solved), trace.count("solve")) == (-signal.SIGTERM, runs)


def test_a_task_that_reaps_what_an_earlier_one_terminated_runs_once_in_a_drain(cluster, trace, tmp_path):
    @tenure.remote
    def solve(is_first):
        if is_first:
            threading.main_thread().left_behind = subprocess.Popen(["sleep", "600"])
            return threading.main_thread().left_behind.terminate()
        trace.note("solve")
        trace.stop_at("gate")
        return threading.main_thread().left_behind.wait()

    [node] = cluster.start(1, cpus=1)
    get(solve.remote(True))
    solved = solve.remote(False)
    trace.wait_for("solve")
    cluster.start(1)
    begin_to_drain(cluster, node, "command", tmp_path)
    trace.open("gate")
    assert (get(solved), trace.count("solve")) == (-signal.SIGTERM, 1)


def test_drain_says_what_it_waits_for(cluster, trace, tmp_path):
    [node] = cluster.start(1)
    _, lent = get(lend.remote())
    running = gated.remote(trace, "gate", 7)
    trace.wait_for("gate")
    drain = start_drain(cluster, socket.gethostname(), tmp_path)
    eventually(lambda: "tasks to finish: 1" in drain.output, "the running task to be mentioned")
    assert "results that its workers own" in drain.output
    assert "draining" in command("status", f"--address={cluster.address}").stdout

    trace.open("gate")
    assert (get(running), digest(get(lent))) == (7, digest(noise(0)))
    del lent
    assert (drain.exit_code(), node.process.wait(PATIENCE_S)) == (0, 0)
    assert "has left" in drain.output


def test_drain_mentions_a_child_whose_handle_was_dropped(cluster, trace, tmp_path):
    leaver, stayer = cluster.start(2)
    there = stayer.pin

    @tenure.remote
    def parent():
        gated.options(**there).remote(trace, "gate", 7)

    get(parent.options(**leaver.pin).remote())
    trace.wait_for("gate")
    drain = start_drain(cluster, member_of(cluster, leaver)["id"], tmp_path)
    eventually(lambda: "tasks that its workers submitted: 1" in drain.output, "the child to be mentioned")
    trace.open("gate")
    assert drain.exit_code() == 0


def test_drain_refuses_a_driver_and_a_stranger(cluster):
    cluster.start(1)
    driver = next(member["id"] for member in cluster.members() if member["has_driver"])
    for name, remedy in [(driver, "ends with its job"), ("nowhere", "`tenure status` lists them")]:
        refused = command("drain", f"--address={cluster.address}", name)
        assert (refused.returncode, remedy in refused.stderr) == (1, True)


@pytest.mark.parametrize("second", [signal.SIGTERM, signal.SIGINT], ids=["SIGTERM", "Ctrl-C"])
def test_a_second_signal_ends_a_drain(cluster, trace, second):
    [node] = cluster.start(1)
    running = gated.remote(trace, "gate", 7)
    trace.wait_for("gate")
    node.process.terminate()
    eventually(lambda: member_of(cluster, node)["draining"], "the status to show the drain")
    node.process.send_signal(second)
    assert node.process.wait(PATIENCE_S) == 0
    assert "--drain-timeout" not in node.log.read_text()

    trace.open("gate")
    cluster.add_node()
    assert get(running) == 7
