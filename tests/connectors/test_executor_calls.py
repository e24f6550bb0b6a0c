"""The life of an Executor's call, from `submit` to the interpreter's exit."""

import multiprocessing
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import cloudpickle
import joblib
import numpy as np
import pytest
import tblib

import tenure
from support import PATIENCE_S

# The queue


def test_a_queued_call_has_its_arrays_as_they_were_when_submitted(local, trace):
    def add_up(arrays):
        trace.stop_at("submitted")
        return [array.sum() for array in arrays]

    sizes = [100_003, 0, 7, 8192, 8193, 40_960, 5]
    arrays, futures = [np.zeros(size) for size in sizes], []
    with tenure.Executor(2) as pool:
        for _ in range(6):
            futures.append(pool.submit(add_up, arrays))
            for array in arrays:
                array += 1
        trace.open("submitted")
    assert [it.result() for it in futures] == [[turn * size for size in sizes] for turn in range(6)]


@pytest.mark.privileged
@pytest.mark.parametrize("arrays", ["equal", "different"])
def test_a_queue_may_be_larger_than_the_store_and_its_disk(script, tmp_path, arrays):
    """Equal arrays take no room, and the others wait in memory."""
    (tmp_path / "disk").mkdir()
    program = f"""
        import ctypes, os, pathlib, subprocess, threading, time
        assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "disk", os.environ["TMPDIR"]], check=True)
        import numpy, tenure

        GATE, ARE_EQUAL = pathlib.Path("{tmp_path}/gate"), {arrays == "equal"}

        def first(array):
            while not GATE.exists():
                time.sleep(0.01)
            return array[0]

        tenure.init(num_cpus=2, object_store_memory=32 << 20)
        if not ARE_EQUAL:
            threading.Timer(15, GATE.touch).start()  # Longer than a `put` waits for room.
        starts = [0 if ARE_EQUAL else number / 64 for number in range(60)]
        with tenure.Executor(2) as pool:
            futures = [pool.submit(first, numpy.arange(1 << 19) + start) for start in starts]
            GATE.touch()
        assert [future.result() for future in futures] == starts
        """
    script(program, TMPDIR=str(tmp_path / "disk")).succeed()


# The workers


def test_joblibs_workers_are_child_processes_with_names_of_their_own(local):
    def describe():
        process = multiprocessing.current_process()
        return process.name, process._identity, multiprocessing.parent_process().is_alive()

    [(name, [number], has_parent)] = joblib.Parallel(2, backend="tenure")([joblib.delayed(describe)()])
    assert (name, has_parent) == (f"TenureProcess-{number}", True)
    name_in_a_task = tenure.remote(lambda: multiprocessing.current_process().name)
    assert set(tenure.get([name_in_a_task.remote() for _ in range(20)])) == {"MainProcess"}


def test_named_functions_come_back_as_themselves_and_closures_as_copies(script):
    script("""
        import functools, tenure
        def plain(): pass
        @functools.cache
        def cached(): pass
        class Model:
            def method(self): pass
        def choose(rate): return {plain: cached}, Model.method, lambda: rate
        for workers in (1, 2):
            with tenure.Executor(workers) as pool:
                table, method, closure = pool.submit(choose, 7).result()
            assert (table, method, closure()) == ({plain: cached}, Model.method, 7)
    """).succeed()


# Shutting down


def test_a_callback_of_a_handles_future_cannot_wait_for_an_executor(local, trace):
    """Its thread is the one that would settle the calls."""
    pool, errors = tenure.Executor(1), []

    def shut_down(_):
        try:
            pool.shutdown()
        except RuntimeError as error:
            errors.append(error)
        trace.open("call")

    call = pool.submit(trace.stop_at, "call")
    tenure.remote(lambda: trace.stop_at("task")).remote().future().add_done_callback(shut_down)
    trace.open("task")
    assert call.exception(PATIENCE_S) is None and len(errors) == 1


@pytest.fixture(scope="module", params=["3.11", "3.12", "3.13"])
def python(request, tmp_path_factory):
    """An environment of that version, with this build of tenure."""
    version, folder = request.param, tmp_path_factory.mktemp("venv")
    beside = sorted(Path(sys.base_prefix).parent.glob(f"{version}*/bin/python3"))
    for path in filter(None, [sys.executable, *beside, shutil.which(f"python{version}")]):
        if f" {version}." in subprocess.run([path, "-V"], capture_output=True, text=True).stdout:
            subprocess.run([path, "-m", "venv", "--without-pip", folder], check=True, timeout=PATIENCE_S)
            for package in (tenure, cloudpickle, tblib):
                copy = folder / f"lib/python{version}/site-packages" / package.__name__
                shutil.copytree(Path(package.__file__).parent, copy)
            return folder / "bin/python"
    pytest.skip(f"It needs Python {version}.")


PRELUDE = """
import atexit, os, signal, threading, time, tenure
from tenure import Executor
import settings

settings.PAUSE_S = 0.2
tenure.init(num_cpus=2, object_store_memory=64 << 20)

def save(number, padding=b""):
    time.sleep(settings.PAUSE_S)
    open(f"{number}.saved", "w").close()

def count():
    print(sum(name.endswith(".saved") for name in os.listdir()))

def wait_for_exit():
    while not os.path.exists("exiting"):
        time.sleep(0.01)
    time.sleep(1)

threading._register_atexit(lambda: open("exiting", "w").close())
"""


@pytest.fixture
def run(python, tmp_path):
    def run(source: str) -> subprocess.CompletedProcess[str]:
        (tmp_path / "settings.py").write_text("PAUSE_S = None")
        (tmp_path / "job.py").write_text(PRELUDE + textwrap.dedent(source))
        done = subprocess.run([python, "job.py"], cwd=tmp_path, capture_output=True, text=True, timeout=120)
        print(done.stderr)
        return done

    return run


def test_calls_and_those_that_their_callbacks_submit_finish_before_exit_handlers(run):
    done = run("""
        first, second = Executor(1), Executor(2)
        second.submit(time.sleep, 3)
        for number in range(4):
            future = first.submit(save, number, bytes(1 << 20))
            future.add_done_callback(lambda _, number=number: second.submit(save, number + 4))
        atexit.register(count)
    """)
    assert (done.returncode, done.stdout, done.stderr) == (0, "8\n", "")


def test_calls_that_an_exit_handler_submits_are_finished(script, tmp_path):
    script(f"""
        import atexit, pathlib, time, tenure
        def save():
            time.sleep(0.5)
            pathlib.Path("{tmp_path}/saved").touch()
        def submit():
            try:
                tenure.Executor(2).submit(save)
            except RuntimeError:  # Python 3.12 starts no thread here.
                save()
        tenure.init(num_cpus=2)
        atexit.register(submit)
    """).succeed()
    assert (tmp_path / "saved").exists()


def test_a_thread_may_submit_after_the_main_one_has_ended(run, python):
    """Early releases of Python 3.12 start no thread by then, so `submit` raises, as the standard one does."""
    done = run("""
        def submit():
            wait_for_exit()
            try:
                pool.submit(save, 0)
            except RuntimeError:
                save(0)
                print("refused")
        pool = Executor(2)
        threading.Thread(target=submit).start()
        atexit.register(count)
    """)
    assert done.returncode == 0
    assert done.stdout == "1\n" or (done.stdout == "refused\n1\n" and (python.parent / "python3.12").exists())


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        pytest.param("os._exit(3)", 1, id="crash"),
        pytest.param("os.kill(DRIVER, signal.SIGINT), time.sleep(1000)", 1, id="interrupt"),
        pytest.param("1 / 0", 0, id="own_exception"),
    ],
)
def test_the_exit_status_says_if_a_call_could_not_finish(run, ending, status):
    done = run(f"""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        DRIVER = os.getpid()
        def call():
            wait_for_exit()
            {ending}
        Executor(2, max_retries=0).submit(call)
        print("printed")
    """)
    assert (done.returncode, done.stdout) == (status, "printed\n")
    assert ("1 of an Executor's calls had not finished" in done.stderr) == bool(status)


def test_no_thread_of_an_executor_is_left_when_a_program_exits_after_its_session(run):
    """One that was still in native code aborted about a third of these exits."""
    done = run("""
        def settle(_):
            time.sleep(1)
            print("settled")
        future = Executor(2).submit(time.sleep, 60)
        future.add_done_callback(settle)
        while not future.running():
            time.sleep(0.01)
        tenure.shutdown()
    """)
    assert (done.returncode, done.stdout) == (0, "settled\n")


@pytest.mark.parametrize("ending", ["atexit.register(future.exception)", "tenure.shutdown()"])
def test_a_failure_that_the_program_has_read_or_caused_leaves_the_exit_status_alone(run, ending):
    done = run(f"""
        future = Executor(2, max_retries=0).submit(lambda: (wait_for_exit(), os._exit(3)))
        {ending}
    """)
    assert done.returncode == 0
