"""Workers that cannot start, and what a node keeps once it has none."""

import multiprocessing
import os
import signal
import subprocess
import time

import psutil
import pytest

import tenure
from support.tasks import echo, gated, get, where
from support.trace import eventually
from tenure.exceptions import WorkerStartError

FALSE_STARTS = 12  # So many fail a task, if there is no sound node to wait for.

DYING = """
import os

def die():
    with open({count!r}, "ab") as count:
        count.write(b".")
        if count.tell() <= {times}:
            count.flush()
            os._exit(7)

os.register_at_fork(after_in_child=die)
"""


@pytest.fixture
def add_broken_node(cluster, tmp_path):
    """Adds a node whose first few workers, or all, exit as soon as they are forked."""

    def add(times: float = 1e9, cpus: int = 2):
        folder = tmp_path / f"broken{len(cluster.nodes)}"
        folder.mkdir()
        (folder / "sitecustomize.py").write_text(DYING.format(count=str(folder / "count"), times=times))
        prefix = ["env", f"PYTHONPATH={folder}:{os.environ['PYTHONPATH']}"]
        return cluster.start(cpus=cpus, prefix=prefix)[0]

    return add


def test_workers_that_die_as_they_start_use_up_no_retry(add_broken_node):
    add_broken_node(times=7)
    assert get(echo.options(max_retries=0).remote(1)) == 1


def test_tasks_go_past_any_number_of_nodes_whose_workers_cannot_start(cluster, add_broken_node):
    for _ in range(6):
        add_broken_node()
    sound = cluster.start(cpus=1)[0]
    task = where.options(max_retries=0)
    assert get(task.remote()) == sound.name
    assert set(get([task.remote() for _ in range(200)])) == {sound.name}


def test_tasks_wait_for_a_node_that_has_recovered_rather_than_fail_on_one_that_has_not(add_broken_node):
    add_broken_node()
    add_broken_node(times=3, cpus=1)
    nap = tenure.remote(lambda seconds: time.sleep(seconds))
    assert get([nap.remote(0.5) for _ in range(8)]) == [None] * 8


@pytest.mark.parametrize("max_retries", [0, -1])
def test_a_task_fails_if_no_node_that_fits_it_can_start_a_worker(cluster, add_broken_node, max_retries):
    broken, _ = add_broken_node(), cluster.start()
    with pytest.raises(WorkerStartError, match="exited with code 7"):
        get(echo.options(max_retries=max_retries, **broken.pin).remote())
    assert get(tenure.remote(lambda: 1).remote()) == 1


@pytest.mark.parametrize("outage", ["killed", "drained", "killed before the driver came"])
def test_a_task_outlasts_broken_nodes_while_a_sound_one_restarts(cluster, add_broken_node, tmp_path, outage):
    add_broken_node(cpus=1)
    sound = cluster.start()[0]
    if outage == "drained":
        sound.process.terminate()
        sound.process.wait()
    else:
        sound.kill()
    if outage == "killed before the driver came":
        tenure.shutdown()
        eventually(lambda: [each["alive"] for each in cluster.members()].count(True) == 1, "the verdict")
        tenure.init(address=cluster.address)
    task = where.options(max_retries=0).remote()
    count = tmp_path / "broken0" / "count"
    eventually(
        lambda: tenure.wait([task], timeout=0)[0] or (count.exists() and count.stat().st_size > FALSE_STARTS),
        "more false starts than fail a task",
    )
    sound.start()
    assert get(task) == sound.name


def test_a_driver_is_warned_while_its_tasks_wait_for_a_sound_node(cluster, add_broken_node, script):
    add_broken_node()
    cluster.start()[0].kill()
    source = "import tenure; tenure.get(tenure.remote(lambda: 1).remote())"
    driver = script(source, TENURE_ADDRESS=cluster.address)
    driver.wait_for_output("exited with code 7")
    assert "tenure: warning:" in driver.stderr


def test_a_node_that_has_gone_idle_gives_up_what_it_imported_for_its_workers(cluster):
    def has_numpy() -> bool:
        try:
            return any("numpy" in each.path for process in node.processes() for each in process.memory_maps())
        except psutil.NoSuchProcess:
            return True

    node = cluster.start()[0]
    get(echo.remote())
    tenure.shutdown()
    assert has_numpy()
    eventually(lambda: not has_numpy(), "the fork server to be replaced")
    tenure.init(address=cluster.address)
    assert get(echo.options(max_retries=0).remote(1)) == 1


def test_a_task_that_signals_its_own_worker_fails_in_the_end(local, trace):
    """Its first three deaths might be a shutdown's doing, and use no retry."""

    @tenure.remote(max_retries=1)
    def terminate_itself():
        trace.note("run")
        signal.raise_signal(signal.SIGTERM)

    with pytest.raises(tenure.exceptions.WorkerCrashedError, match="signal 15"):
        get(terminate_itself.remote())
    assert trace.count("run") == 5


def test_a_task_can_terminate_what_it_starts(local):
    @tenure.remote(max_retries=0)
    def terminate_all():
        (forked := multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])).start()
        forked.terminate()
        forked.join()
        (started := subprocess.Popen(["sleep", "600"])).terminate()
        return forked.exitcode, started.wait()

    assert get(terminate_all.remote()) == (-15, -15)


def test_a_fork_server_that_was_replaced_keeps_its_workers(cluster, trace):
    cluster.start(1)
    busy = gated.remote(trace, "gate", 1)
    stuck = psutil.Process(trace.wait_for("gate").pid).parent()
    stuck.suspend()
    assert get(tenure.remote(os.getppid).remote()) != stuck.pid
    stuck.resume()  # It now forks a worker that nobody wants.
    trace.open("gate")
    assert (get(busy), trace.count("gate")) == (1, 1)
    psutil.Process(trace.notes("gate")[0].pid).kill()
    eventually(lambda: not stuck.is_running(), "the old fork server to end")
