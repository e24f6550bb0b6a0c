"""An Executor's calls that are still queued when the program ends, or when they have filled the disk.

Each program runs in a process of its own. Its control is the same program with the standard pool or loky.
"""

import os
import signal
import subprocess
import sys
import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

PRELUDE = """
import concurrent.futures, multiprocessing, os, sys, threading, time
import joblib, numpy, tenure

if sys.argv[1] == "tenure":
    Executor, BACKEND = tenure.Executor, "tenure"
else:
    Executor, BACKEND = concurrent.futures.ProcessPoolExecutor, "loky"

def begin():
    if BACKEND == "tenure":
        tenure.init(num_cpus=2, object_store_memory=32 << 20)
"""

with_both = pytest.mark.parametrize("pool", ["tenure", "control"])


@pytest.fixture
def printed(pool, tmp_path):
    """What a program prints, or "hung" if it does not exit."""

    def run(*parts, seconds=60):
        (tmp_path / "job.py").write_text(PRELUDE + "".join(map(textwrap.dedent, parts)))
        command, path = [sys.executable, "job.py", pool], tmp_path / "printed"
        with (
            path.open("w") as output,
            subprocess.Popen(command, cwd=tmp_path, stdout=output, start_new_session=True) as program,
        ):
            try:
                program.wait(seconds)
            except subprocess.TimeoutExpired:
                os.killpg(program.pid, signal.SIGKILL)
                return "hung"
        return path.read_text().strip()

    return run


# The program's exit

FEEDERS = {
    "generator": """
        calls = (joblib.delayed(time.sleep)(0.05) for _ in range(1_000_000))
        results = joblib.Parallel(2, backend=BACKEND, return_as="generator")(calls)
        next(results)
        """,
    "callback": """
        pool = Executor(2)
        def poll(_=None):
            pool.submit(time.sleep, 0.05).add_done_callback(poll)
        poll()
        """,
    "daemon": """
        pool, slots = Executor(2), threading.Semaphore(20)
        def feed():
            while slots.acquire():
                pool.submit(time.sleep, 0.05).add_done_callback(lambda _: slots.release())
        pool.submit(int).result()
        threading.Thread(target=feed, daemon=True).start()
        time.sleep(0.5)
        """,
}


@with_both
@pytest.mark.parametrize("feeder", FEEDERS)
def test_a_program_exits_although_something_keeps_submitting(printed, feeder):
    """The exit waited until every executor was idle, and closed none before that."""
    assert printed("begin()", FEEDERS[feeder], "print('ended')") == "ended"


@pytest.mark.parametrize("pool", [pytest.param("tenure", id="control")])
def test_a_thread_finishes_its_parallel_after_the_main_one_has_ended(printed):
    """Its calls are submitted by callbacks, so the end of the main thread must not refuse those."""
    program = """
        has_begun = threading.Event()
        def calls():
            for number in range(20):
                if number == 10:
                    has_begun.set()
                yield joblib.delayed(time.sleep)(0.2)
        begin()
        threading.Thread(target=lambda: print(len(joblib.Parallel(2, backend=BACKEND)(calls())))).start()
        has_begun.wait()
        """
    assert printed(program) == "20"


@pytest.mark.parametrize("pool", ["tenure"])
def test_a_child_process_exits_although_a_callback_keeps_submitting(printed):
    """It runs no exit handlers. Each call that was accepted must still finish."""
    program = """
        def save(number):
            time.sleep(0.3)
            open(f"{number}.saved", "w").close()
        def child():
            begin()
            pool = Executor(2)
            def poll(number):
                future = pool.submit(save, number)
                open(f"{number}.accepted", "w").close()
                future.add_done_callback(lambda _: poll(number + 1))
            pool.submit(int).result()
            poll(0)
            time.sleep(0.1)
        (process := multiprocessing.get_context("fork").Process(target=child)).start()
        process.join()
        names = os.listdir()
        print(sum(it.endswith(".accepted") for it in names) - sum(it.endswith(".saved") for it in names))
        """
    assert printed(program) == "0"


# A full disk

SMALL_DISK = """
    import ctypes, subprocess, tempfile
    assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
    os.mkdir("disk")
    os.environ["TMPDIR"] = tempfile.tempdir = os.path.abspath("disk")
    __import__("tenure").local("tempfile.tempdir")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "disk", "disk"], check=True)
    begin()
    BLOCKS = [numpy.random.bytes(4 << 20) for _ in range(24)]
    GATE = time.time() + 5  # By then the queue has filled the disk.

    def repeat(block, times):
        time.sleep(max(0, GATE - time.time()))
        return block * times
    """

QUEUES = {
    "joblib": """
        calls = (joblib.delayed(repeat)(block, 0) for block in BLOCKS)
        print(len(joblib.Parallel(2, backend=BACKEND, pre_dispatch="all")(calls)))
        """,
    "lock": """
        lock, pending, finished = threading.Lock(), set(), []
        def note(future):
            with lock:
                pending.remove(future)
                finished.append(future.result())
        with Executor(2) as pool:
            for block in BLOCKS:
                with lock:
                    pending.add(future := pool.submit(repeat, block, 0))
                future.add_done_callback(note)
        print(len(finished))
        """,
    "results": """
        with Executor(2) as pool:
            futures = [pool.submit(repeat, block, 3) for block in BLOCKS]
        print(sum(future.exception() is None for future in futures))
        """,
}


@with_both
@pytest.mark.parametrize("queue", QUEUES)
def test_a_queue_that_fills_the_disk_is_finished(printed, queue):
    """`submit` waits for earlier calls, whose callbacks wait for a lock that its caller holds, as joblib does.
    And the queue leaves no room for the results of its own calls."""
    assert printed(SMALL_DISK, QUEUES[queue], seconds=90) == "24"


# The workers


@with_both
def test_a_workers_number_can_seed_numpy(printed):
    """It has 63 bits, and `numpy.random.seed` takes 32."""
    program = """
        def seed():
            numpy.random.seed(multiprocessing.current_process()._identity[0])
        begin()
        with Executor(2) as pool:
            print(pool.submit(seed).exception())
        """
    assert printed(program) == "None"


OPEN_CASES = {
    "test_a_workers_number_can_seed_numpy[tenure]": "R94",
}


EXPECTED_ERRORS = {
    "test_a_workers_number_can_seed_numpy": "Seed must be",
}
