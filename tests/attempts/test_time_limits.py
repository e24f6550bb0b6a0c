"""`timeout=`: the node kills the worker of a task that runs for too long, and harms nothing else."""

import ctypes
import os
import signal
import subprocess
import time

import psutil
import pytest

import tenure
from support.tasks import digest, echo, finish, get, lend, noise
from support.trace import eventually
from tenure.exceptions import TaskTimeoutError

WAYS_TO_HANG = {
    "asleep": lambda: time.sleep(1000),
    "holding the GIL": lambda: ctypes.PyDLL(None).sleep(1000),
    "stopped": lambda: os.kill(os.getpid(), signal.SIGSTOP),
    "blocked in get": lambda: tenure.get(tenure.remote(time.sleep).options(num_cpus=0).remote(1000)),
}


def has_ended(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("way", WAYS_TO_HANG)
def test_a_task_is_ended_within_a_second_of_its_limit(cluster, trace, way):
    @tenure.remote(timeout=1, max_retries=0)
    def hang(how):
        (trace.folder / "began").write_text(str(time.monotonic()))
        how()

    cluster.start(1)
    with pytest.raises(TaskTimeoutError, match=r"Task hang .* time limit of 1 s"):
        get(hang.remote(WAYS_TO_HANG[way]))
    assert 0.5 < time.monotonic() - float((trace.folder / "began").read_text()) < 2


def test_its_subprocesses_end_with_it(cluster, trace):
    @tenure.remote(timeout=2, max_retries=0)
    def hang():
        child = subprocess.Popen(["sleep", "1000"])
        (trace.folder / "child").write_text(str(child.pid))
        child.wait()

    cluster.start(1)
    with pytest.raises(TaskTimeoutError):
        get(hang.remote())
    eventually(lambda: has_ended(int((trace.folder / "child").read_text())), "the subprocess to end")


def test_each_timeout_uses_a_retry_and_the_error_reaches_dependents(cluster, trace):
    @tenure.remote(timeout=1, max_retries=2)
    def hang(name, times):
        if trace.note(name) <= times:
            time.sleep(1000)
        return name

    cluster.start(1)
    recovers, never = hang.remote("recovers", 2), hang.remote("never", 3)
    assert get(recovers) == "recovers"
    with pytest.raises(TaskTimeoutError, match="3 times"):
        get(echo.remote(never))
    assert trace.count("never") == 3


def test_the_workers_earlier_results_and_queued_tasks_are_unharmed(cluster):
    cluster.start(1, cpus=1)
    pid, lent = get(lend.remote())
    get([echo.remote() for _ in range(200)])  # after short tasks, a worker is sent several at a time
    stuck = tenure.remote(time.sleep).options(timeout=1, max_retries=0).remote(1000)
    queued = [echo.options(max_retries=0).remote(number) for number in range(200)]
    assert get(queued) == list(range(200))
    with pytest.raises(TaskTimeoutError):
        get(stuck)
    assert has_ended(pid)
    assert digest(get(lent)) == digest(noise(0))


def test_waiting_for_a_cpu_and_loading_the_function_do_not_count(cluster):
    class SlowToLoad:
        def __reduce__(self):
            return time.sleep, (2,)

    cluster.start(1, cpus=1)
    slow = SlowToLoad()
    ahead = tenure.remote(time.sleep).remote(2)
    assert get([ahead, tenure.remote(timeout=1, max_retries=0)(lambda: slow).remote()]) == [None, None]


def test_a_rebuild_has_no_limit(cluster, trace):
    @tenure.remote(timeout=1, max_retries=0)
    def make():
        if trace.note("make") > 1:
            time.sleep(2.5)
        return noise(0)

    (node,) = cluster.start(1)
    made = make.remote()
    finish(made)
    node.kill()
    cluster.start(1)
    assert digest(get(made)) == digest(noise(0))
    assert trace.count("make") == 2


@pytest.mark.parametrize("timeout", [0, -1, float("nan"), 1e12, "1", True])
def test_a_limit_must_be_a_positive_number_of_seconds(timeout):
    with pytest.raises((TypeError, ValueError), match="timeout"):
        echo.options(timeout=timeout)


def test_a_module_that_arrives_after_its_worker_has_been_ended_does_no_harm(site):
    (node,) = site.add_nodes()
    site.write("home/job/imported_late.py")
    driver = site.start("""
        import signal, subprocess, threading

        @tenure.remote(max_retries=0)
        def stall_the_driver_and_import(driver):
            if os.path.exists(mark := sys.argv[1] + "/stalled"):
                return "again"
            open(mark, "w").close()
            os.kill(driver, signal.SIGSTOP)
            # After this signal its node inherits what it owns.
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGTERM]).start()
            __import__("imported_late")

        (lent,) = run(lambda: [tenure.put(7)])
        subprocess.Popen(["sh", "-c", f"sleep 3; kill -CONT {os.getpid()}"])
        late = stall_the_driver_and_import.remote(os.getpid())
        report([outcome(lambda: tenure.get(late)), run(abs, -1), outcome(lambda: tenure.get(lent))])
    """)
    assert driver.read() == ["again", 1, 7], driver.output()
    assert "broke the protocol" not in node.log.read_text()
