"""Promise 3 while jobs run: each result goes within 30 s, though its owner always has a task pending."""

import os
import signal
import threading

import pytest

import tenure
from support import KIB, MIB, RECLAIM_LIMIT_S
from support.tasks import digest_of, finish, gated, get, noise
from support.trace import eventually

# Far more than the running job ever holds, so the stores' total shows whether any copy of it is left.
WATCHED_BYTES = 16 * MIB

make_watched = tenure.remote(lambda: noise(1, WATCHED_BYTES))
next_link = tenure.remote(lambda previous: noise(2, 64 * KIB))


class RunningJob(threading.Thread):
    """A chain of tasks that goes on until it is stopped. It drops each link as it makes the next."""

    def __init__(self):
        super().__init__()
        self.links, self.stopping = 0, threading.Event()

    def run(self):
        link = None
        while not self.stopping.wait(0.01):
            link = next_link.remote(link)
            finish(link)
            self.links += 1


@pytest.fixture
def job(cluster, trace):
    """The driver has one task that lasts for the whole test, and a stream of short ones."""
    cluster.start(2, cpus=3)
    long_task = gated.remote(trace, "job")
    trace.wait_for("job")
    job = RunningJob()
    job.start()
    yield job
    job.stopping.set()
    job.join()
    trace.open("job")
    get(long_task)


# Each of these makes the watched result, and returns what ends its last reference.


def output_is_dropped(cluster, trace):
    handles = [make_watched.remote()]
    get([digest_of.options(**node.pin).remote(handles[0]) for node in cluster.nodes])
    return handles.clear


def put_is_dropped(cluster, trace):
    return [tenure.put(noise(1, WATCHED_BYTES))].clear


def container_is_dropped(cluster, trace):
    return [tenure.put([make_watched.remote()])].clear


def task_that_had_it_as_input_ends(cluster, trace):
    @tenure.remote
    def shrink(_):
        trace.stop_at("shrink")
        return noise(0, 2 * KIB)

    output = shrink.remote(tenure.put(noise(1, WATCHED_BYTES)))
    return lambda: (trace.open("shrink"), finish(output))


def loan_from_a_busy_worker_is_dropped(cluster, trace):
    @tenure.remote
    def lend_and_stay_busy():
        gated.remote(trace, "job")
        return [make_watched.remote()]

    return get(lend_and_stay_busy.remote()).clear


def borrower_is_killed(cluster, trace):
    @tenure.remote
    def keep(handles):
        threading.Thread(target=lambda: (trace.stop_at("never"), handles), daemon=True).start()
        return os.getpid()

    borrower = get(keep.remote([make_watched.remote()]))
    return lambda: os.kill(borrower, signal.SIGKILL)


@pytest.mark.parametrize(
    "prepare",
    [
        output_is_dropped,
        put_is_dropped,
        container_is_dropped,
        task_that_had_it_as_input_ends,
        loan_from_a_busy_worker_is_dropped,
        borrower_is_killed,
    ],
)
def test_a_result_is_reclaimed_in_time_while_its_owner_has_tasks_pending(cluster, trace, job, prepare):
    end_last_reference = prepare(cluster, trace)
    cluster.wait_until_stored(WATCHED_BYTES)
    end_last_reference()
    eventually(lambda: cluster.total("store_bytes") < WATCHED_BYTES, "the result to go", RECLAIM_LIMIT_S)
    links = job.links
    eventually(lambda: job.links > links, "the job to go on")
