"""All that a lost attempt started has exited before the next begins. A finished task's daemons run on."""

import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest

import tenure
from support.processes import is_running
from support.scenes.confined import WITHOUT_SECCOMP
from support.tasks import get
from support.trace import eventually

HOLDER = "env -i setsid -f flock lock sh -c ': > locked; exec /bin/sleep 100'"


def hold_a_lock_in_a_daemon(trace, folder, is_started_by_helper=False):
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    if not trace.count("holding"):
        if is_started_by_helper:
            time.sleep(0.05)
            (folder / "orders").write_text("go\n")
        else:
            subprocess.run(HOLDER, shell=True, cwd=folder, check=True)
        eventually((folder / "locked").exists, "the daemon")
        trace.stop_at("holding")
    return "done"


def stop_all(node, worker):
    node.pause()


def kill_all_of_the_runtime(node, worker):
    victims = [node.process.pid, psutil.Process(worker).ppid(), worker]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in reversed(victims):
            os.kill(pid, number)


FAULTS = {
    "worker_killed": lambda node, worker: os.kill(worker, signal.SIGKILL),
    "fork_server_killed": lambda node, worker: psutil.Process(worker).parent().kill(),
    "node_killed": lambda node, worker: node.process.kill(),
    "all_stopped": stop_all,
}


def lose_the_holder(cluster, trace, folder, fault, prefix):
    nodes = cluster.start(2, cpus=1, prefix=prefix)
    result = tenure.remote(hold_a_lock_in_a_daemon).remote(trace, folder)
    first = trace.wait_for("holding")
    fault(next(it for it in nodes if it.name == first.node), first.pid)
    assert tenure.get(result, timeout=80) == "done"


@pytest.mark.parametrize("fault", FAULTS)
def test_a_lost_attempts_daemon_has_exited_even_without_seccomp(cluster, trace, tmp_path, fault):
    lose_the_holder(cluster, trace, tmp_path, FAULTS[fault], [sys.executable, "-c", WITHOUT_SECCOMP])


def test_a_lost_attempts_daemon_dies_though_no_process_of_its_node_is_left(cluster, trace, tmp_path):
    lose_the_holder(cluster, trace, tmp_path, kill_all_of_the_runtime, [])


def test_what_an_earlier_tasks_helper_starts_for_a_lost_attempt_has_exited(trace, tmp_path):
    tenure.init(num_cpus=1)
    os.mkfifo(tmp_path / "orders")
    helper = f"read line < orders; {HOLDER}"
    get(tenure.remote(lambda: subprocess.Popen(helper, shell=True, cwd=tmp_path).pid).remote())
    result = tenure.remote(hold_a_lock_in_a_daemon).remote(trace, tmp_path, True)
    os.kill(trace.wait_for("holding").pid, signal.SIGKILL)
    assert get(result) == "done"


def test_a_finished_tasks_daemon_outlives_a_lost_attempt_and_its_node_and_can_begin_a_session(
    trace, tmp_path
):
    def start():
        script = "read line < orders; setsid -w touch served"
        subprocess.Popen(["timeout", "100", "sh", "-c", script], cwd=tmp_path, start_new_session=True)
        return os.getpid(), os.getppid()

    tenure.init(num_cpus=1)
    os.mkfifo(tmp_path / "orders")
    worker, fork_server = get(tenure.remote(start).remote())
    lost = tenure.remote(trace.stop_at).remote("lost")
    assert trace.wait_for("lost").pid == worker
    tenure.cancel(lost, force=True)
    eventually(lambda: not is_running(worker), "the worker's end")
    tenure.shutdown()
    eventually(lambda: not is_running(fork_server), "the fork server's end")
    with open(tmp_path / "orders", "r+b", buffering=0) as orders:
        orders.write(b"go\n")
        eventually((tmp_path / "served").exists, "the daemon's new session", 20)


def test_a_finished_tasks_daemon_outlives_a_worker_that_is_slow_to_die():
    def start():
        threading.Thread(target=lambda _held: time.sleep(100), args=[b"x" * (1 << 30)], daemon=True).start()
        return subprocess.Popen(["sleep", "100"], start_new_session=True).pid

    tenure.init(num_cpus=1)
    daemon = get(tenure.remote(start).remote())
    tenure.shutdown()
    assert is_running(daemon)
    os.kill(daemon, signal.SIGKILL)


def test_the_groups_that_an_attempt_has_finished_with_use_up_no_descriptors(pair):
    def run_many():
        for _ in range(200):
            subprocess.run(["timeout", "10", "true"], check=True)
        return len(list(Path(f"/proc/{os.getppid()}/fd").iterdir()))

    assert get(tenure.remote(run_many).remote()) < 60
