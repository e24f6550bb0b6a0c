"""What a launcher's or a shutdown's signals do to tasks."""

import ctypes
import itertools
import multiprocessing
import os
import select
import signal
import subprocess
import time

import psutil
import pytest

import tenure
from support import GLANCE_S, PATIENCE_S
from support.marks import REPRODUCTION
from support.tasks import get
from support.trace import eventually

pytestmark = REPRODUCTION


def ignored_and_blocked() -> list[set[int]]:
    """The standard signals that a subprocess starts with in each state."""
    status = subprocess.check_output(["cat", "/proc/self/status"], text=True)
    fields = dict(line.split(":", 1) for line in status.splitlines())
    return [{it for it in range(1, 32) if int(fields[key], 16) >> it - 1 & 1} for key in ("SigIgn", "SigBlk")]


@pytest.mark.parametrize("env_vars", [{}, {"BOOK": "rates"}], ids=["forked", "restarted"])
def test_a_task_inherits_no_signal_setting_of_the_nodes_launcher_but_that_of_nohup(cluster, env_vars):
    launcher = ["env", "--ignore-signal=HUP,CHLD,ALRM,QUIT,USR1", "--block-signal=TERM,ALRM,USR2"]
    node = cluster.add_node(prefix=launcher)
    tenure.init(address=cluster.address, runtime_env={"env_vars": env_vars})
    assert get(tenure.remote(ignored_and_blocked).remote()) == [{signal.SIGHUP}, set()]
    node.process.terminate()
    assert node.process.wait(PATIENCE_S) == 0


def test_a_task_sees_its_subprocess_fail_though_the_driver_of_a_local_cluster_ignores_sigchld(script):
    driver = script("""
        import signal, subprocess, tenure
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        tenure.init(num_cpus=1)
        code = tenure.get(tenure.remote(lambda: subprocess.run(["sh", "-c", "exit 3"]).returncode).remote())
        print(code, signal.getsignal(signal.SIGCHLD).name)
    """)
    driver.wait_for_output("3 SIG_IGN")


@pytest.mark.parametrize(
    ("call", "number"),
    [("read", signal.SIGINT), ("read", signal.SIGTERM), ("poll", signal.SIGTERM), ("poll", signal.SIGHUP)],
    ids=["read-SIGINT", "read-SIGTERM", "poll-SIGTERM", "poll-SIGHUP"],
)
def test_a_signal_to_a_worker_does_not_fail_a_native_call(cluster, trace, tmp_path, call, number):
    """The worker survives Ctrl-C. It dies of the others, and the task runs again with no retry used."""

    @tenure.remote(max_retries=0)
    def wait_for_byte(path):
        libc, descriptor = ctypes.CDLL(None), os.open(path, os.O_RDONLY)
        trace.note("waiting")
        if call == "poll":
            return libc.poll((ctypes.c_int * 2)(descriptor, select.POLLIN), 1, -1)
        return libc.read(descriptor, ctypes.create_string_buffer(1), 1)

    cluster.start(1, prefix=["env", "--default-signal=HUP"])
    os.mkfifo(path := tmp_path / "feed")
    with open(path, "r+b", buffering=0) as feed:
        waited = wait_for_byte.remote(path)
        worker = trace.wait_for("waiting").pid
        time.sleep(GLANCE_S)
        os.kill(worker, number)
        time.sleep(GLANCE_S)
        feed.write(b"1")
        result = get(waited)
    assert (result, trace.count("waiting")) == (1, 1 if number == signal.SIGINT else 2)


def test_a_shutdown_hands_back_a_task_that_waits_for_a_childs_answer(cluster, trace):
    """The child dies and nobody reaps it, so that wait would never end if it were restarted."""

    @tenure.remote(max_retries=0)
    def solve():
        seconds, answers = 600 if trace.note("solve") == 1 else 0, multiprocessing.SimpleQueue()
        multiprocessing.get_context("fork").Process(target=lambda: answers.put(time.sleep(seconds))).start()
        return answers.get()

    [node] = cluster.start(1)
    solved = solve.remote()
    worker = psutil.Process(trace.wait_for("solve").pid)
    children = eventually(worker.children, "the child")
    cluster.start(1)
    time.sleep(GLANCE_S)
    for process in [node.process, *children, worker]:
        process.terminate()
    get(solved)
    assert node.process.wait(PATIENCE_S) == 0
    assert "--drain-timeout" not in node.log.read_text()


def test_a_cancel_does_not_fail_a_native_call_of_the_workers_next_task(cluster):
    """It is a race, which about one round in 40 lost: the task ended, and the interrupt met the next."""
    cluster.start(1, cpus=4)
    nap = tenure.remote(lambda: ctypes.CDLL(None).usleep(50))
    codes, until = set(), time.monotonic() + 20
    for turn in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count()):
        get([nap.remote() for _ in range(40)])  # Tasks that are known to be short are lined up at a worker.
        naps = [nap.remote() for _ in range(40)]
        time.sleep(turn % 31 / 10_000)
        for unwanted in naps[turn % 4 :: 4]:
            tenure.cancel(unwanted)
        del naps[turn % 4 :: 4]
        codes.update(get(naps))
    assert codes == {0}
