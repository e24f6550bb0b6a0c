"""What goes with a worker that is retired after a disruption, and what the fixes of R18, R80 and R92 leave."""

import contextlib
import multiprocessing
import os
import pickle
import signal
import subprocess
import threading
import time

import joblib
import pytest

import tenure
from support import MIB
from support.marks import REPRODUCTION
from support.processes import is_running
from support.tasks import digest, gated, get, is_readable, lend, noise, process_id
from support.trace import eventually
from tenure.exceptions import TaskCancelledError, TenureError

pytestmark = REPRODUCTION

with_and_without_a_cancel = pytest.mark.parametrize("cancels", [True, False], ids=["cancel", "control"])


def cancel_once_running(task, trace):
    times = trace.count("gate") + 1
    handle = task.remote()
    trace.wait_for("gate", times)
    tenure.cancel(handle)
    with pytest.raises(TaskCancelledError):
        get(handle)


def go_on_with_other_tasks(node, trace, cancels):
    """The node has one worker, which all of these meet. It has time to retire afterwards."""
    if cancels:
        cancel_once_running(tenure.remote(**node.pin)(lambda: trace.stop_at("gate")), trace)
    get(process_id.options(**node.pin).remote())
    time.sleep(4)


def allow_time_for(condition, seconds=5):
    with contextlib.suppress(AssertionError):
        eventually(condition, "the condition", within_s=seconds)


# A pool's worker is replaced in the middle of its pool


def run_a_parallel(trace, fails):
    """If one call raises, joblib cancels the other. The caller meets only the program's own exception."""

    def price(number):
        if number == 1:
            return trace.stop_at("price")
        trace.wait_for("price")
        if fails:
            raise ValueError
        return trace.open("price")

    with contextlib.suppress(ValueError), joblib.parallel_config("tenure"):
        joblib.Parallel(2)(joblib.delayed(price)(number) for number in range(2))
    time.sleep(1)


@pytest.mark.parametrize("fails", [True, False], ids=["caught_error", "control"])
def test_an_executors_file_has_every_row_after_a_call_has_caught_an_error(cluster, trace, tmp_path, fails):
    """The worker exits with the rows in its buffer, and the next one opens the file again. No call fails."""
    cluster.start(cpus=3)
    path, files = tmp_path / "rows", []

    def begin():
        files.append(path.open("a"))

    def write(row):
        files[0].write(f"{row} ")
        if row == 1:
            run_a_parallel(trace, fails)

    with tenure.Executor(1, begin) as pool:
        list(pool.map(write, range(4)))
        pool.submit(lambda: files[0].close()).result()
    assert path.read_text() == "0 1 2 3 "


@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_an_executors_file_has_every_row_after_a_restart_of_the_head(cluster, tmp_path, restarts):
    """A nested pool counts the CPUs, and hides the error of that. Its worker is retired all the same."""
    cluster.start(cpus=3)
    path, files = tmp_path / "rows", []

    def begin():
        files.append(path.open("a"))

    def write(row):
        with tenure.Executor() as nested:
            files[0].write(f"{nested.submit(int, row).result()} ")

    with tenure.Executor(1, begin) as pool:
        pool.submit(write, 0).result()
        if restarts:
            cluster.head.kill()
        pool.submit(write, 1).result()
        if restarts:
            cluster.head.start()
            time.sleep(3)
        list(pool.map(write, [2, 3]))
        pool.submit(lambda: files[0].close()).result()
    assert path.read_text() == "0 1 2 3 "


LEDGER = """
import sqlite3

database = None

def add(row, then=int):
    global database
    if database is None:
        database = sqlite3.connect(":memory:")
        database.execute("create table rows(row)")
    database.execute("insert into rows values (?)", [row])
    then(row)
    return database.execute("select count(*) from rows").fetchone()[0]
"""


@pytest.fixture
def add(project):
    project.write({"ledger.py": LEDGER})
    import ledger

    return ledger.add


def outcome(future):
    return type(future.exception()).__name__ if future.exception() else future.result()


@pytest.mark.parametrize("fails", [True, False], ids=["caught_error", "control"])
def test_an_executor_is_not_broken_by_an_error_that_a_call_has_caught(add, cluster, trace, fails):
    cluster.start(cpus=3)

    def then(row):
        if row == 1:
            run_a_parallel(trace, fails)

    with tenure.Executor(1) as pool:
        counts = [outcome(pool.submit(add, row, then)) for row in range(4)]
    assert counts == [1, 2, 3, 4]


# What earlier tasks had under way


@with_and_without_a_cancel
def test_the_calls_of_a_tasks_executor_outlast_the_cancel_of_another_task(cluster, trace, cancels):
    """The executor's thread is the runtime's, so it does not keep the worker. The queued calls never run."""
    node, other = cluster.start(2, cpus=1)
    elsewhere = other.pin

    @tenure.remote(**node.pin)
    def launch():
        pool = tenure.Executor(1, **elsewhere)
        for _ in range(4):
            pool.submit(trace.stop_at, "call")
        pool.shutdown(wait=False)

    get(launch.remote())
    go_on_with_other_tasks(node, trace, cancels)
    trace.open("call")
    allow_time_for(lambda: trace.count("call") == 4)
    assert trace.count("call") == 4


@with_and_without_a_cancel
def test_a_futures_callback_outlasts_the_cancel_of_another_task(cluster, trace, cancels):
    node, other = cluster.start(2, cpus=1)
    elsewhere = other.pin

    @tenure.remote(**node.pin)
    def launch():
        child = gated.options(**elsewhere).remote(trace, "child")
        child.future().add_done_callback(lambda _: trace.note("called"))

    get(launch.remote())
    go_on_with_other_tasks(node, trace, cancels)
    trace.open("child")
    allow_time_for(lambda: trace.count("called"))
    assert trace.count("called") == 1


@with_and_without_a_cancel
@pytest.mark.parametrize("kind", ["subprocess", "multiprocessing"])
def test_a_finished_tasks_process_outlasts_the_cancel_of_another_task(cluster, trace, kind, cancels):
    """It is killed as the worker retires, and its file stays half written."""
    [node] = cluster.start(cpus=1)
    path, gate = trace.folder / "report", trace.folder / "writer.open"

    def write():
        with path.open("w", buffering=1) as report:
            print("first", file=report)
            trace.stop_at("writer")
            print("second", file=report)

    @tenure.remote
    def launch():
        if kind == "multiprocessing":
            multiprocessing.get_context("fork").Process(target=write).start()
        else:
            steps = f"echo first > {path}; until [ -e {gate} ]; do sleep 0.1; done; echo second >> {path}"
            subprocess.Popen(["sh", "-c", steps])

    get(launch.remote())
    go_on_with_other_tasks(node, trace, cancels)
    trace.open("writer")
    allow_time_for(lambda: "second" in path.read_text())
    assert path.read_text().split() == ["first", "second"]


@with_and_without_a_cancel
def test_a_name_that_the_driver_has_made_outlasts_the_cancel_of_another_task(cluster, trace, cancels):
    """Only a worker that has pickled the handle itself is kept for it."""
    [node] = cluster.start(cpus=1)
    held = []

    @tenure.remote
    def share():
        held.append(tenure.put(noise(1)))
        return held

    name = pickle.dumps(get(share.remote())[0])
    go_on_with_other_tasks(node, trace, cancels)
    time.sleep(4)
    try:
        read = digest(get(pickle.loads(name)))
    except TenureError as error:
        read = type(error).__name__
    assert read == digest(noise(1))


# Workers that never go


def with_a_cache(trace, also):
    cache = []

    @tenure.remote
    def work():
        if not cache:
            cache.append(tenure.put(noise(1)))
            if also == "daemon_thread":  # As a progress bar or a client's library starts one.
                threading.Thread(target=threading.Event().wait, daemon=True).start()
            elif also == "name":
                pickle.dumps(cache[0])
        trace.stop_at("gate")

    return work


@pytest.mark.parametrize("also", ["daemon_thread", "name", "control"])
def test_cancels_do_not_each_leave_a_process_with_all_that_it_holds(cluster, trace, also):
    cluster.start(cpus=1)
    work = with_a_cache(trace, also)
    for _ in range(40):
        cancel_once_running(work, trace)
    get(process_id.remote())
    workers = {note.pid for note in trace.notes("gate")}

    def left():
        return sum(map(is_running, workers)), cluster.total("store_objects")

    allow_time_for(lambda: max(left()) <= 2, seconds=30)
    assert max(left()) <= 2


@pytest.mark.parametrize("left", ["name", "thread", "process"])
def test_a_node_keeps_few_cancelled_workers_for_what_their_earlier_tasks_have_left(cluster, trace, left):
    cluster.start(cpus=1)
    cache, most = [], 12 + 1

    @tenure.remote
    def leave():
        cache.append(tenure.put(os.getpid()))
        if left == "name":
            pickle.dumps(cache[-1])
        elif left == "thread":
            threading.Thread(target=lambda: time.sleep(600), daemon=True).start()
        else:
            cache.append(subprocess.Popen(["sleep", "600"]))
        return os.getpid()

    workers = []
    for _ in range(most + 4):
        workers.append(get(leave.remote()))
        cancel_once_running(tenure.remote(lambda: trace.stop_at("gate")), trace)
    get(process_id.remote())
    assert workers == [note.pid for note in trace.notes("gate")]
    allow_time_for(lambda: sum(map(is_running, workers)) <= most, seconds=10)
    assert not any(map(is_running, workers[:-most]))
    assert all(map(is_running, workers[-most:]))


@pytest.mark.parametrize("also", ["daemon_thread", "control"])
def test_cancels_of_other_tasks_do_not_break_an_executor(add, cluster, trace, also):
    """The workers that they leave crowd the node, which then retires any pool's worker that is idle."""
    cluster.start(cpus=1)
    work = with_a_cache(trace, also)
    with tenure.Executor(1) as pool:
        counts = [outcome(pool.submit(add, 0))]
        for _ in range(24):
            cancel_once_running(work, trace)
            time.sleep(0.2)  # The control's workers have time to go.
        time.sleep(3)
        counts.append(outcome(pool.submit(add, 1)))
    assert counts == [1, 2]


@pytest.mark.parametrize("has_thread", [True, False], ids=["daemon_thread", "control"])
def test_puts_with_no_room_do_not_each_leave_a_process(cluster, has_thread):
    cluster.start(cpus=1, store_bytes=16 * MIB)
    started = []

    @tenure.remote
    def work():
        if has_thread and not started:
            started.append(threading.Thread(target=threading.Event().wait, daemon=True).start())
        with contextlib.suppress(TenureError):
            tenure.put(bytes(32 * MIB))
        return os.getpid()

    # Each task needs a new worker, and how fast those start is not the subject.
    workers = set(map(get, [work.remote() for _ in range(60)]))
    allow_time_for(lambda: sum(map(is_running, workers)) <= 2, seconds=15)
    assert sum(map(is_running, workers)) <= 2


# Faults that still leave half a table


def filling(project, trace, node, load):
    project.write({"tables.py": "table = []"})
    import tables

    @tenure.remote(retry_exceptions=True, **node.pin)
    def total():
        trace.note("total")
        if not tables.table:
            tables.table.extend([1] * 50)
            tables.table.extend(load())
        return sum(tables.table)

    return total


@pytest.mark.parametrize("wraps", [True, False], ids=["wrapped", "control"])
def test_a_crash_that_a_child_reports_in_its_own_words_leaves_no_half_table(project, cluster, trace, wraps):
    node, other = cluster.start(2, cpus=1)
    crash = tenure.remote(max_retries=0, **other.pin)(lambda: os.kill(os.getpid(), signal.SIGKILL))

    @tenure.remote(**other.pin)
    def load():
        try:
            return tenure.get(crash.remote()) if trace.note("load") == 1 else [1] * 50
        except TenureError as error:
            if wraps:
                raise RuntimeError("The rates could not be loaded.") from error
            raise

    total = filling(project, trace, node, lambda: tenure.get(load.remote()))
    assert get(total.remote()) == 100


@pytest.mark.parametrize("pauses", [True, False], ids=["pause", "control"])
def test_a_read_that_a_paused_node_makes_time_out_leaves_no_half_table(project, cluster, trace, pauses):
    node, other = cluster.start(2, cpus=1)
    load = tenure.remote(**other.pin)(lambda: [1] * 50)
    total = filling(project, trace, node, lambda: tenure.get(load.remote(), timeout=2))
    get([load.remote(), process_id.options(**node.pin).remote()])
    if pauses:
        other.pause()
    handle = total.remote()
    trace.wait_for("total", times=1 + pauses)
    other.resume()
    assert get(handle) == 100


# Pipes


@pytest.mark.parametrize("verify", [True, False], ids=["default", "control"])
def test_a_pipe_that_a_task_returns_does_not_reach_the_drivers_files(script, tmp_path, verify):
    """The pickler of verified results skips the refusal, so the reader gets a descriptor's bare number."""
    (tmp_path / "files").mkdir()
    source = f"""
        import contextlib, multiprocessing, os
        files = [open(f"{tmp_path}/files/{{number}}", "w") for number in range(100)]
        import tenure

        tenure.init(num_cpus=1)
        make = tenure.remote(verify={verify})(lambda: multiprocessing.Pipe()[0])
        with contextlib.suppress(TypeError):
            tenure.get(make.remote()).send("stop")
        tenure.shutdown()
        os._exit(0)
    """
    if (driver := script(source)).exit_code() != 0:
        pytest.fail(driver.output)
    assert [path.name for path in (tmp_path / "files").iterdir() if path.stat().st_size] == []


@pytest.mark.parametrize("has_pipe", [True, False], ids=["pipe", "control"])
def test_a_modules_list_with_a_pipe_in_it_has_its_changes_or_the_task_raises(project, local, has_pipe):
    project.write({"desk.py": "settings = [1]\ndef rate():\n    return settings[0]"})
    import desk

    desk.settings[:] = [5, multiprocessing.Pipe()[0] if has_pipe else None]
    with pytest.raises(tenure.exceptions.StateError, match=r"desk\.settings"):
        get(tenure.remote(desk.rate).remote())
    tenure.send("desk.settings")
    try:
        rate = get(tenure.remote(desk.rate).remote())
    except tenure.exceptions.StateError:
        rate = "refused"
    assert rate == 5 or (has_pipe and rate == "refused")


# A head with the wrong secret


@pytest.mark.parametrize("joining", [2, 0], ids=["two_nodes_join", "control"])
def test_a_wrongly_started_head_costs_no_value_although_new_nodes_join_it(cluster, joining):
    """They make its quorum, so it takes the members that answer with another secret for silent ones."""
    cluster.start()
    _, lent = get(lend.remote())
    head, right, wrong = cluster.head, cluster.head.command, ["env", f"TENURE_TOKEN={os.urandom(32).hex()}"]

    def restart(command):
        starts = head.log.read_text().count("is listening")
        head.kill()
        head.command = command
        head.start()
        eventually(lambda: head.log.read_text().count("is listening") > starts, "the head to listen")

    restart([*wrong, *right])
    cluster.add_nodes(joining, cpus=1, prefix=wrong)
    time.sleep(16)
    restart(right)
    time.sleep(6)
    assert is_readable(lent)


OPEN_CASES = {
    "test_a_node_keeps_few_cancelled_workers_for_what_their_earlier_tasks_have_left[name]": "R18",
    "test_a_node_keeps_few_cancelled_workers_for_what_their_earlier_tasks_have_left[thread]": "R18",
    "test_a_node_keeps_few_cancelled_workers_for_what_their_earlier_tasks_have_left[process]": "R18",
}
