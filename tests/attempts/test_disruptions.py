"""A worker runs no more tasks once the runtime has cut its user's code short, and loses nothing by that."""

import contextlib
import os
import pickle
import signal
import threading
import time

import pytest

import tenure
from support import MIB
from support.processes import is_running
from support.tasks import digest, gated, get, noise, process_id
from support.trace import eventually
from tenure.exceptions import TaskCancelledError, TenureError

pytestmark = pytest.mark.usefixtures("node")

crash = tenure.remote(max_retries=0, num_cpus=0)(lambda: os.kill(os.getpid(), signal.SIGKILL))


@pytest.fixture
def node(cluster):
    return cluster.start(cpus=1, store_bytes=64 * MIB)[0]


def filling(half_way):
    """A task that fills a table on first use, as its worker's later tasks trust it to have done."""
    table = []

    @tenure.remote
    def total(is_first=False):
        if not table:
            table.extend([1] * 50)
            if is_first:
                half_way()
            table.extend([1] * 50)
        return sum(table)

    return total


def read_a_cancelled_child():
    child = tenure.remote(resources={"absent": 1})(int).remote()
    tenure.cancel(child)
    tenure.get(child)


def read_a_freed_name():
    name = pickle.dumps(tenure.put(1))
    for _ in range(600):
        tenure.get(pickle.loads(name))
        time.sleep(0.1)


FAULTS = {
    "crashed_child": lambda: tenure.get(crash.remote()),
    "crashed_grandchild": lambda: tenure.get(tenure.remote(lambda: tenure.get(crash.remote())).remote()),
    "cancelled_child": read_a_cancelled_child,
    "freed_name": read_a_freed_name,
    "no_room": lambda: tenure.put(bytes(128 * MIB)),
}


def test_a_cancelled_task_leaves_no_half_filled_table(trace):
    total = filling(lambda: trace.stop_at("gate"))
    first = total.remote(True)
    trace.wait_for("gate")
    later = [total.remote() for _ in range(50)]
    tenure.cancel(first)
    assert get(later) == [100] * 50


@pytest.mark.parametrize("fault", FAULTS)
def test_an_error_of_the_runtimes_leaves_no_half_filled_table(fault):
    """The task catches the error, so only its worker knows. Later tasks may be in that worker's line."""
    fails = FAULTS[fault]
    table = []

    @tenure.remote
    def total(is_first, _after=None):
        with contextlib.suppress(TenureError):
            if not table:
                table.extend([1] * 50)
                if is_first:
                    fails()
                table.extend([1] * 50)
        return sum(table)

    first = total.remote(True)
    later = [total.remote(False, first) for _ in range(20)]
    assert get(first) == 50
    assert get(later) == [100] * 20


def test_a_final_error_leaves_no_half_filled_table_beside_a_thread():
    def half_way():
        threading.Thread(target=time.sleep, args=[60], daemon=True).start()
        read_a_cancelled_child()

    total = filling(half_way)
    with pytest.raises(TaskCancelledError):
        get(total.remote(True))
    assert get(total.remote()) == 100


def time_out_and_raise(read):
    never = tenure.remote(resources={"absent": 1})(int).remote()
    with contextlib.suppress(TimeoutError):
        read(never)
    raise TenureError("The rates did not come.")


ENDINGS = {
    "crashed_child": FAULTS["crashed_child"],
    "get": lambda: time_out_and_raise(lambda it: tenure.get(it, timeout=0.05)),
    "wait": lambda: time_out_and_raise(lambda it: tenure.wait([it], timeout=0.05)),
    "as_completed": lambda: time_out_and_raise(lambda it: list(tenure.as_completed([it], timeout=0.05))),
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_worker_that_has_met_a_fault_goes_whatever_threads_it_has(trace, ending):
    end = ENDINGS[ending]

    def half_way():
        threading.Thread(target=time.sleep, args=[600]).start()
        trace.note("half way")
        end()

    total = filling(half_way)
    with pytest.raises(TenureError):
        get(total.remote(True))
    assert get(total.remote()) == 100
    eventually(lambda: not is_running(trace.notes("half way")[0].pid), "the worker to exit")


@tenure.remote
def lend_after_a_fault(number):
    with contextlib.suppress(TenureError):
        tenure.get(crash.remote())
    return os.getpid(), tenure.put(number)


def test_a_disrupted_worker_lives_while_its_result_is_held_but_takes_no_task():
    worker, lent = get(lend_after_a_fault.remote(7))
    assert worker not in get([process_id.remote() for _ in range(5)])
    time.sleep(3)
    assert (is_running(worker), get(lent)) == (True, 7)
    del lent
    eventually(lambda: not is_running(worker), "the worker to exit")


def test_only_the_latest_disrupted_workers_stay_for_their_results_and_none_is_lost():
    workers, lent = zip(*(get(lend_after_a_fault.remote(number)) for number in range(20)), strict=True)
    eventually(lambda: not any(map(is_running, workers[:7])), "the oldest to exit")
    assert all(map(is_running, workers[7:]))
    assert get(list(lent)) == list(range(20))


@pytest.mark.parametrize("error", ["raised_by_a_child", "timeout_of_a_wait", "timeout_of_a_read"])
def test_an_error_that_the_program_asked_for_keeps_the_worker_unless_timing_has_caused_it(
    cluster, trace, error
):
    [other] = cluster.start(cpus=1)

    @tenure.remote(**cluster.nodes[0].pin)
    def parent(fails):
        if fails and error == "raised_by_a_child":
            with pytest.raises(ZeroDivisionError):
                tenure.get(tenure.remote(**other_pin)(lambda: 1 / 0).remote())
        elif fails and error == "timeout_of_a_wait":
            assert not tenure.wait([gated.options(**other_pin).remote(trace, "gate")], timeout=0.1)[0]
        elif fails:
            with pytest.raises(TimeoutError):
                tenure.get(gated.options(**other_pin).remote(trace, "gate"), timeout=0.1)
        return os.getpid()

    other_pin = other.pin
    is_kept = get(parent.remote(True)) == get(parent.remote(False))
    assert is_kept == (error != "timeout_of_a_read")


def test_a_disrupted_worker_keeps_what_only_it_holds_behind_a_name(trace):
    @tenure.remote
    def share(is_first):
        if not is_first:
            trace.stop_at("gate")
        os.held = tenure.put(noise(1))  # A change to the task's own variables would end with it.
        return os.getpid(), pickle.dumps(os.held)

    worker, name = get(share.remote(True))
    handle = share.remote(False)
    assert trace.wait_for("gate").pid == worker
    tenure.cancel(handle)
    assert get(process_id.remote()) != worker
    time.sleep(3)
    assert digest(get(pickle.loads(name))) == digest(noise(1))


def test_disrupted_workers_do_not_pile_up(trace):
    for number in range(1, 31):
        handle = gated.remote(trace, "gate")
        trace.wait_for("gate", times=number)
        tenure.cancel(handle)
        with pytest.raises(TaskCancelledError):
            get(handle)
    get(process_id.remote())
    workers = {note.pid for note in trace.notes("gate")}
    assert len(workers) == 30
    eventually(lambda: not any(map(is_running, workers)), "the workers to retire", within_s=8)
