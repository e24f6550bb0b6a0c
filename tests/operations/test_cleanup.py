"""However a process ends, it leaves no worker and no shared memory, and its files go by the next start."""

import os
import signal
from pathlib import Path

import psutil
import pytest
from cluster import program

import tenure
from support import MIB
from support.clusters import disk_bytes, files_under
from support.processes import Program, is_running, started_by_this_test
from support.tasks import echo, finish, get, noise
from support.trace import eventually

pytestmark = pytest.mark.trusts_local_users

ENDINGS = {
    "Ctrl-C": Program.press_ctrl_c,
    "SIGTERM": lambda running: running.process.terminate(),
    "SIGKILL": lambda running: running.process.kill(),
}

BUSY_DRIVER = """
    import os, signal, time, tenure

    @tenure.remote
    def stubborn(_):
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        print("running in", os.getpid(), "now")
        time.sleep(3600)

    tenure.init(object_store_memory=8 << 20)
    held = [tenure.put(bytes(2 << 20)) for _ in range(8)]
    tenure.get(stubborn.remote(held[0]))
"""


def named_shared_memory(pid: int) -> list[str]:
    """Shared memory with no name goes with the last process that has it. Only the rest can be left behind."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return [line for line in lines if "/SYSV" in line or ("/dev/shm/" in line and "(deleted)" not in line)]


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_local_driver_leaves_nothing(script, tmp_path, ending):
    driver = script(BUSY_DRIVER)
    driver.wait_for_output(" now")
    assert named_shared_memory(driver.process.pid) == []
    assert disk_bytes(tmp_path / "tmp") >= 8 * MIB
    ENDINGS[ending](driver)
    assert driver.exit_code() != 0
    eventually(lambda: not started_by_this_test(), "the workers to end")

    script("import tenure; tenure.init(num_cpus=1)").succeed()
    assert files_under(tmp_path / "tmp") == []


@pytest.mark.parametrize("has_child", [False, True])
def test_a_driver_that_is_killed_before_its_first_task_leaves_nothing_and_says_nothing(script, has_child):
    driver = script(f"""
        import os, signal, warnings, tenure
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")  # from Python 3.12 on
        tenure.init(num_cpus=1)
        if {has_child} and os.fork() == 0:
            signal.pause()
        os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert driver.exit_code() != 0
    eventually(lambda: len(started_by_this_test()) == has_child, "all but the child to end")
    assert driver.stderr == ""


def test_a_driver_that_exits_with_tasks_running_leaves_nothing(script, tmp_path):
    driver = script("""
        import time, tenure
        view = tenure.get(tenure.put(bytes(1 << 20)))
        pending = [tenure.remote(time.sleep).remote(3600) for _ in range(100)]
        future = pending[0].future()
        tenure.wait(pending, timeout=0.5)
    """)
    driver.succeed()
    assert driver.stderr == ""
    eventually(lambda: not started_by_this_test(), "the workers to end")
    assert files_under(tmp_path / "tmp") == []


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_driver_of_a_cluster_takes_its_workers_and_results_with_it(cluster, script, ending):
    cluster.add_node()
    driver = script(BUSY_DRIVER, TENURE_ADDRESS=cluster.address)
    driver.wait_for_output(" now")
    worker = int(driver.stdout.split()[-2])
    cluster.wait_until_stored()
    ENDINGS[ending](driver)
    eventually(lambda: not is_running(worker), "the job's worker to end")
    cluster.wait_until_empty()


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("folder", ["given", "default"])
def test_a_node_leaves_nothing(cluster, trace, tmp_path, ending, folder):
    def start_node(name):
        flags = [f"--address={cluster.address}", "--cpus=2", "--store-memory=8MiB", "--drain-timeout=1"]
        flags += [f"--dir={disk}"] if folder == "given" else []
        return Program([program("tenure"), "node", *flags], tmp_path / name)

    @tenure.remote
    def stubborn():
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        trace.stop_at("gate")

    disk = tmp_path / ("disk" if folder == "given" else "tmp")
    node = start_node("first")
    tenure.init(address=cluster.address)
    held = [tenure.remote(noise).remote(seed, 2 * MIB) for seed in range(8)]
    finish(*held)
    stubborn.remote()
    trace.wait_for("gate")
    assert named_shared_memory(node.process.pid) == []
    assert disk_bytes(disk) >= 8 * MIB

    ENDINGS[ending](node)
    # The stubborn task outlasts the drain.
    assert node.exit_code() == {"Ctrl-C": 0, "SIGTERM": 1, "SIGKILL": -signal.SIGKILL}[ending]
    assert "Traceback" not in node.output
    eventually(lambda: started_by_this_test() == [cluster.head.process], "the workers to end")
    if ending == "SIGKILL":
        start_node("second")
        get(echo.remote())
    assert disk_bytes(disk) < MIB


@pytest.mark.parametrize("company", ["alone", "with its node and its worker"])
def test_a_fork_server_that_is_killed_leaves_nothing_that_a_task_started(cluster, trace, company):
    @tenure.remote(max_retries=0)
    def start_subprocess():
        os.spawnlp(os.P_NOWAIT, "sleep", "sleep", "3600")
        trace.stop_at("gate")

    node = cluster.start()[0]
    start_subprocess.remote()
    worker = psutil.Process(trace.wait_for("gate").pid)
    [sleeper], fork_server = worker.children(), worker.parent()
    victims = [fork_server] if company == "alone" else [node.process, fork_server, worker]
    for victim in victims:
        victim.suspend()  # None of them is to clear up after another.
    for victim in reversed(victims):
        victim.kill()
    eventually(lambda: not is_running(sleeper.pid), "the subprocess to end")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["Ctrl-C", "SIGTERM"])
def test_a_head_stops_cleanly(cluster, number):
    cluster.members()
    os.killpg(cluster.head.process.pid, number)
    assert cluster.head.process.wait() == 0
    assert started_by_this_test() == []
