"""`cancel`, at each stage of a task's life and racing with its end."""

import contextlib
import importlib
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support import GLANCE_S, KIB
from support.clusters import ON_MODEL
from support.processes import is_running
from support.tasks import digest, echo, finish, gated, get, lend, make, noise
from support.trace import eventually
from tenure.exceptions import TaskCancelledError

pytestmark = pytest.mark.usefixtures("pair")


def assert_cancelled(*handles):
    for handle in handles:
        with pytest.raises(TaskCancelledError):
            get(handle)


def assert_every_cpu_is_free(pair):
    get([echo.options(num_cpus=2, **node.pin).remote() for node in pair])


@pytest.mark.parametrize("waits_for", ["an input", "a CPU", "a node"])
def test_a_task_cancelled_while_it_waits_never_runs(pair, trace, waits_for):
    blocker = gated.options(num_cpus=2, **pair[0].pin).remote(trace, "gate")
    trace.wait_for("gate")
    options = {"resources": {"abacus": 1}} if waits_for == "a node" else pair[0].pin
    task = tenure.remote(**options)(lambda _: trace.note("ran"))
    handle = task.remote(blocker if waits_for == "an input" else None)
    tenure.cancel(handle)
    assert_cancelled(handle)
    time.sleep(GLANCE_S)  # the reader may hear of it before the node does
    trace.open("gate")
    get(blocker)
    assert_every_cpu_is_free(pair)
    assert trace.count("ran") == 0


def test_a_running_task_is_interrupted_and_its_worker_is_retired_but_not_killed(cluster, pair, trace):
    [node] = cluster.start(cpus=1)

    @tenure.remote(**node.pin)
    def leave_a_thread():
        threading.Thread(
            target=lambda: (trace.stop_at("thread"), trace.note("thread ended")), daemon=True
        ).start()

    @tenure.remote(retry_exceptions=True, **node.pin)
    def tidy():
        try:
            trace.stop_at("gate")
        finally:
            trace.note("tidied")

    worker, lent = get(lend.options(**node.pin).remote(1))
    get(leave_a_thread.remote())
    handle = tidy.remote()
    assert trace.wait_for("gate").pid == worker
    tenure.cancel(handle)
    assert_cancelled(handle)
    trace.wait_for("tidied")
    assert_every_cpu_is_free(pair)
    assert worker not in get([tenure.remote(**node.pin)(os.getpid).remote() for _ in range(20)])
    assert digest(get(lent)) == digest(get(echo.remote(lent))) == digest(noise(1))
    del lent  # That would keep the worker too.
    time.sleep(3)  # Its node asks it to retire at least once a second.
    assert is_running(worker)
    trace.open("thread")
    trace.wait_for("thread ended")
    eventually(lambda: not is_running(worker), "the worker to retire")
    assert trace.count("gate") == 1


def test_a_sleeping_task_is_interrupted(pair, trace):
    handle = tenure.remote(lambda: trace.note("asleep") and time.sleep(3600)).remote()
    trace.wait_for("asleep")
    tenure.cancel(handle)
    assert_cancelled(handle)
    assert_every_cpu_is_free(pair)


def test_an_interrupt_waits_for_an_import_to_end(pair, trace, tmp_path):
    """A module that is left half imported would fail the worker's later tasks."""
    (tmp_path / "slow.py").write_text(
        "import sys; sys.trace.stop_at('importing'); sys.trace.note('imported')"
    )

    @tenure.remote
    def importer():
        sys.trace = trace
        sys.path.append(str(tmp_path))
        importlib.import_module("slow")
        time.sleep(3600)

    handle = importer.remote()
    trace.wait_for("importing")
    tenure.cancel(handle)
    assert_cancelled(handle)
    time.sleep(GLANCE_S)
    trace.open("importing")
    assert_every_cpu_is_free(pair)
    assert trace.count("imported") == 1


@pytest.mark.parametrize("asked_first", [False, True])
def test_force_kills_a_task_that_will_not_stop(pair, trace, asked_first):
    @tenure.remote
    def stubborn():
        while True:
            with contextlib.suppress(BaseException):
                trace.stop_at("gate")

    handle = stubborn.remote()
    worker = trace.wait_for("gate").pid
    if asked_first:
        tenure.cancel(handle)
        trace.wait_for("gate", times=2)
    tenure.cancel(handle, force=True)
    assert_cancelled(handle)
    eventually(lambda: not is_running(worker), "the worker to die")
    assert_every_cpu_is_free(pair)
    assert {note.pid for note in trace.notes("gate")} == {worker}


def kill_by_force(node, trace, worker: int) -> None:
    """Cancels a task on this worker, the node's only one. The task holds a result of its own."""

    @tenure.remote(**node.pin)
    def stuck():
        _held = tenure.put(noise(9))
        trace.stop_at("stuck")

    handle = stuck.remote()
    assert trace.wait_for("stuck").pid == worker
    tenure.cancel(handle, force=True)
    assert_cancelled(handle)
    eventually(lambda: not is_running(worker), "the worker to die")


def test_force_spares_what_earlier_tasks_of_the_worker_returned(cluster, trace):
    [node] = cluster.start(cpus=1)
    worker, lent = get(lend.options(**node.pin).remote(1))
    kill_by_force(node, trace, worker)
    assert digest(get(lent)) == digest(get(echo.remote(lent))) == digest(noise(1))
    cluster.wait_until_stored()
    del lent
    cluster.wait_until_empty()


def test_tasks_that_a_worker_submitted_before_a_forced_cancel_finish_and_are_rebuilt(cluster, trace):
    @tenure.remote
    def delegate():
        seed = gated.options(**ON_MODEL).remote(trace, "seed", 1)
        return os.getpid(), make.options(**ON_MODEL).remote(trace, seed)

    [node], model = cluster.start(cpus=1), cluster.start_model()
    worker, made = get(delegate.options(**node.pin).remote())
    kill_by_force(node, trace, worker)
    trace.open("seed")
    finish(made)
    cluster.replace_model(model)
    assert digest(get(made)) == digest(noise(1))
    assert trace.count("make") == 2


def test_what_a_stopped_worker_left_to_its_node_goes_with_the_job(cluster, trace):
    [node] = cluster.start(cpus=1)
    worker, _lent = get(lend.options(**node.pin).remote(1))
    kill_by_force(node, trace, worker)
    cluster.wait_until_stored()
    tenure.shutdown()
    cluster.wait_until_empty()


def test_every_return_and_every_dependent_is_cancelled(trace):
    first, second = gated.options(num_returns=2).remote(trace, "gate", (1, 2))
    dependent = echo.remote(second)
    tenure.cancel(first)
    assert_cancelled(first, second, dependent)


@pytest.mark.parametrize("force", [False, True])
def test_cancelling_a_finished_task_changes_nothing(force):
    handle = tenure.remote(noise).remote(1)
    get(handle)
    tenure.cancel(handle, force=force)
    assert digest(get(handle)) == digest(noise(1))


@tenure.remote
def gated_child(trace):
    try:
        trace.stop_at("child")
    except BaseException:
        trace.note("child interrupted")
        raise
    trace.note("child finished")


def submit_child(trace, threads_deep: int):
    if threads_deep == 0:
        return gated_child.remote(trace)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(submit_child, trace, threads_deep - 1).result()


@tenure.remote
def parent_of_gated(trace, threads_deep=0):
    tenure.get(submit_child(trace, threads_deep))


@pytest.mark.parametrize("threads_deep", [0, 1, 2])
def test_children_are_cancelled_with_their_parent(trace, threads_deep):
    handle = parent_of_gated.remote(trace, threads_deep)
    trace.wait_for("child")
    tenure.cancel(handle)
    assert_cancelled(handle)
    trace.wait_for("child interrupted")


def test_children_carry_on_without_recursive(trace):
    handle = parent_of_gated.remote(trace)
    trace.wait_for("child")
    tenure.cancel(handle, recursive=False)
    assert_cancelled(handle)
    time.sleep(GLANCE_S)
    trace.open("child")
    trace.wait_for("child finished")


@pytest.mark.parametrize("threads_deep", [0, 1])
def test_the_calls_of_a_thread_that_an_earlier_task_left_are_not_children(pair, trace, threads_deep):
    def call_later():
        trace.wait_for("gate")
        tenure.get(submit_child(trace, threads_deep))

    @tenure.remote(**pair[0].pin)
    def leave_a_thread():
        threading.Thread(target=call_later, daemon=True).start()
        return os.getpid()

    worker = get(leave_a_thread.remote())
    handle = gated.options(**pair[0].pin).remote(trace, "gate")
    assert trace.wait_for("gate").pid == worker
    trace.wait_for("child")
    tenure.cancel(handle)
    assert_cancelled(handle)
    time.sleep(GLANCE_S)
    assert trace.count("child interrupted") == 0
    trace.open("child")
    trace.wait_for("child finished")


def test_a_borrower_may_cancel(trace):
    handle = gated.remote(trace, "gate")
    get(tenure.remote(lambda handles: tenure.cancel(handles[0])).remote([handle]))
    assert_cancelled(handle)


def outcome(handle) -> str:
    try:
        return digest(get(handle))
    except TaskCancelledError:
        return "cancelled"


@pytest.mark.parametrize("force", [False, True], ids=["interrupt", "force"])
@pytest.mark.parametrize("crashes", [False, True], ids=["completion", "crashes"])
def test_a_race_with_cancel_has_one_outcome_and_hurts_no_other_task(cluster, pair, trace, force, crashes):
    @tenure.remote(max_retries=-1)
    def racer(number, seconds, _holds):
        time.sleep(seconds)
        if crashes and trace.note(f"racer{number}") <= number % 3:
            os.kill(os.getpid(), signal.SIGKILL)
        return noise(number, 128 * KIB)

    def race(number):
        handle = racer.remote(number, rng.uniform(0, 0.004), [tenure.put(noise(number, 8 * KIB))])
        bystander = tenure.remote(max_retries=0)(noise).remote(number, 8 * KIB)
        time.sleep(rng.uniform(0, 0.03) if number % 10 else 0)
        if number % 10 == 5:
            tenure.wait([handle])
        tenure.cancel(handle, force=force)
        first = outcome(handle)
        assert first in ("cancelled", digest(noise(number, 128 * KIB)))
        assert outcome(echo.remote(handle)) == outcome(handle) == first
        assert outcome(bystander) == digest(noise(number, 8 * KIB))
        return first == "cancelled"

    rng = random.Random(0)
    assert {race(number) for number in range(200)} == {False, True}
    assert_every_cpu_is_free(pair)
    cluster.wait_until_empty()


def test_cancel_racing_with_the_death_of_the_tasks_node(cluster, pair, trace):
    handles = [gated.remote(trace, "gate") for _ in range(12)]
    trace.wait_for("gate", times=4)
    pair[0].pause()
    for handle in handles[::2]:
        tenure.cancel(handle)
    pair[0].kill()
    for handle in handles[1::2]:
        tenure.cancel(handle, force=True)
    assert_cancelled(*handles)
    assert_every_cpu_is_free(pair[1:])
