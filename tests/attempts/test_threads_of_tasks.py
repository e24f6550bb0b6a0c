"""A task is finished only when its threads are, unless they are daemons."""

import contextlib
import os
import threading
import time

import pytest

import tenure
from support.processes import is_running
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import ExitHandlerError, StateError, TaskCancelledError

pytestmark = pytest.mark.by_version


def later(step):
    threading.Timer(0.5, step).start()


def test_a_result_has_what_its_threads_have_added(local):
    def collect():
        rows = []
        later(lambda: later(lambda: rows.append(1)))
        return rows

    assert get(tenure.remote(collect).remote()) == [1]


def test_a_waiting_task_lends_its_cpu_to_its_threads_children():
    def collect():
        rows = []
        later(lambda: rows.append(tenure.get(tenure.remote(lambda: 7).remote())))
        return rows

    tenure.init(num_cpus=1)
    assert get(tenure.remote(collect).remote()) == [7]


def test_a_retry_does_not_overlap_the_thread_of_a_try_that_raised(local, trace):
    @tenure.remote(retry_exceptions=True)
    def export():
        if trace.note("begun") == 1:
            later(lambda: trace.note("written"))
            raise OSError
        return trace.count("written")

    assert get(export.remote()) == 1


def test_an_endless_thread_fails_its_task_and_is_named(local):
    def start():
        threading.Thread(target=threading.Event().wait, name="reporter").start()

    with pytest.raises(StateError, match=r"60 s: reporter"):
        tenure.get(tenure.remote(start).remote(), timeout=100)


def test_a_task_that_waits_for_its_thread_can_be_cancelled(local, trace):
    waiting = tenure.remote(lambda: threading.Thread(target=trace.stop_at, args=["thread"]).start()).remote()
    trace.wait_for("thread")
    tenure.cancel(waiting)
    with pytest.raises(TaskCancelledError):
        get(waiting)


def start_endless_thread():
    threading.Thread(target=threading.main_thread().join).start()
    return 1


@pytest.mark.parametrize("starter", ["actor", "builder", "pool"])
def test_a_thread_that_belongs_to_its_worker_is_not_waited_for(local, starter):
    @tenure.remote
    class Server:
        def start(self):
            return start_endless_thread()

    if starter == "pool":
        with tenure.Executor(1) as pool:
            assert pool.submit(start_endless_thread).result(30) == 1
    elif starter == "actor":
        assert tenure.get(Server.remote().start.remote(), timeout=30) == 1
    else:
        built = tenure.per_worker(start_endless_thread)
        assert tenure.get(tenure.remote(lambda it: it).remote(built), timeout=30) == 1


@pytest.mark.parametrize("seconds", [1, 600])
def test_a_job_waits_for_a_builders_thread_or_fails(local, tmp_path, seconds):
    def write():
        threading.main_thread().join()
        time.sleep(seconds)
        (tmp_path / "rows").touch()

    writer = tenure.per_worker(lambda: threading.Thread(target=write, name="writer").start())
    get(tenure.remote(lambda _: None).remote(writer))
    with pytest.raises(ExitHandlerError, match="writer") if seconds > 1 else contextlib.nullcontext():
        tenure.shutdown()
    assert (tmp_path / "rows").exists() == (seconds == 1)


def test_a_worker_that_takes_no_more_tasks_stays_while_its_daemon_is_busy(trace):
    def write():
        time.sleep(8)
        trace.note("written")

    def start():
        threading.Thread(target=write, daemon=True).start()
        trace.stop_at("cancel")

    tenure.init(num_cpus=1)
    started = tenure.remote(start).remote()
    worker = trace.wait_for("cancel").pid
    tenure.cancel(started)
    assert get(tenure.remote(lambda: os.getpid()).remote()) != worker
    trace.wait_for("written")
    eventually(lambda: not is_running(worker), "the worker's end")
