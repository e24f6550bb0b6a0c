"""An actor whose caller, or the owner of whose argument, dies or falls silent."""

import itertools
import os
import signal
import time

import numpy as np
import pytest

import tenure
from support.actors import Log, other_driver, start
from support.clusters import ON_MODEL
from support.ray_cases import is_running, run, until
from support.tasks import get
from tenure.exceptions import ActorError

# 1. A dead caller's queued call kills a healthy actor.


class Service(Log):
    def lend(self, is_kept):
        handle = tenure.put(np.ones(1000))
        self.kept = is_kept and handle
        return handle

    def use(self, handles):
        return len(tenure.get(handles))


def leave_a_call_behind(cluster, gate, how, is_held):
    """The call waits behind a long one, and has a handle that nobody else holds, unless `is_held`."""
    host, other = cluster.start(2)
    service = start(Service, "state", name="service", namespace="shared", **host.pin)
    get(service.pid.remote())
    handles = [tenure.put(np.ones(1000))]
    if how == "its_job_ends":
        job = f"""
            import time
            service = ray.get_actor("service", "shared")
            handle = ray.get(service.lend.remote({is_held}))
            service.call.remote(time.sleep, 20)
            service.use.remote([handle])
            time.sleep(0.5)
        """
        other_driver(cluster, job)
    else:
        service.call.remote(gate.enter)
        gate.await_arrivals()
    if how == "its_node_dies":
        get(run(lambda service, it: service.use.remote(it) and None, service, handles, **other.pin))
        time.sleep(0.5)
        other.kill()
    if how == "an_inputs_owner_dies":
        pid, box = get(run(lambda it: (os.getpid(), tenure.put(it)), handles, **other.pin))
        service.use.remote(box)
        time.sleep(0.5)
        os.kill(pid, signal.SIGKILL)
    if not is_held:
        del handles
    time.sleep(20)
    gate.open()
    time.sleep(2)
    assert get(service.read.remote()) == ["state"]


CALLERS = ["its_job_ends", "its_node_dies", "an_inputs_owner_dies"]


@pytest.mark.parametrize("how", CALLERS)
def test_an_actor_outlives_a_queued_call_whose_handles_have_lost_their_cover(cluster, gate, how):
    leave_a_call_behind(cluster, gate, how, is_held=False)


@pytest.mark.parametrize("how", CALLERS)
def test_control_an_actor_outlives_a_queued_call_whose_handles_are_still_held(cluster, gate, how):
    leave_a_call_behind(cluster, gate, how, is_held=True)


# 11. A call runs more often than its retries allow.


def count_runs(cluster, gate, tally, is_stalled):
    def pay():
        tally.add()
        raise ConnectionError(gate.enter())

    node = cluster.start_model()
    actor = start(Log, max_restarts=1, **ON_MODEL)
    ref = actor.call.options(max_task_retries=3, retry_exceptions=True).remote(pay)
    gate.await_arrivals()
    cluster.start_model()
    if is_stalled:  # Its worker goes on, as behind a cut.
        node.process.send_signal(signal.SIGSTOP)
        gate.open()
        time.sleep(0.7)
    node.kill()
    gate.open()
    with pytest.raises((ConnectionError, ActorError)):
        get(ref)
    assert len(tally.notes()) <= 1 + 3


def test_a_call_keeps_within_its_retries_if_its_node_falls_silent_and_dies(cluster, gate, tally):
    count_runs(cluster, gate, tally, is_stalled=True)


def test_control_a_call_keeps_within_its_retries_if_its_node_just_dies(cluster, gate, tally):
    count_runs(cluster, gate, tally, is_stalled=False)


# 13. A dead caller's generator is not closed, so its actor serves nobody.


class Feed(Log):
    def ticks(self):
        for tick in itertools.count():
            time.sleep(0.01)
            yield tick


def end_a_reader(gate, how):
    def read(feed):
        stream = feed.ticks.options(backpressure=2).remote()
        next(stream)
        gate.enter()

    feed = start(Feed, "alive")
    reader = run(read, feed, max_retries=0, timeout=3 if how == "timeout" else None)
    pid = gate.await_arrivals()
    if how == "force":
        tenure.cancel(reader, force=True)
    elif how == "crash":
        os.kill(pid, signal.SIGKILL)
    until(lambda: not is_running(pid), "the reader's death")
    assert tenure.get(feed.read.remote(), timeout=15) == ["alive"]


@pytest.mark.parametrize("how", ["timeout", "force"])
def test_a_generator_method_is_closed_when_its_node_kills_the_caller(local, gate, how):
    end_a_reader(gate, how)


def test_control_a_generator_method_is_closed_when_the_caller_crashes(local, gate):
    end_a_reader(gate, "crash")


def kill_a_readers_node(cluster, gate, has_head, head_returns=True):
    """With no head, a dead caller cannot be told from a paused one."""

    def read(feed):
        stream = feed.ticks.options(backpressure=2).remote()
        next(stream)
        gate.enter()

    host, other = cluster.start(2)
    feed = start(Feed, "alive", **host.pin)
    run(read, feed, **other.pin)
    gate.await_arrivals()
    if not has_head:
        cluster.head.kill()
    other.kill()
    if not has_head and head_returns:
        time.sleep(10)
        cluster.head.start()
    assert tenure.get(feed.read.remote(), timeout=45) == ["alive"]


def test_a_generator_method_is_closed_once_a_head_finds_its_caller_dead(cluster, gate):
    kill_a_readers_node(cluster, gate, has_head=False)


def test_a_generator_method_is_closed_when_its_callers_node_dies_with_no_head(cluster, gate):
    kill_a_readers_node(cluster, gate, has_head=False, head_returns=False)


def test_control_a_generator_method_is_closed_when_its_callers_node_dies(cluster, gate):
    kill_a_readers_node(cluster, gate, has_head=True)


# 21. Smaller finds.


def pass_a_silent_drivers_handle(cluster, script, is_a_call):
    lender = """
        import os, time, tenure
        tenure.init(os.environ["ADDRESS"])
        handle = tenure.put(bytes(100_000))
        tenure.get(tenure.get_actor("log", "shared").add.remote([handle]))
        print("lent")
        time.sleep(100)
    """
    cluster.start()
    actor = start(Log, name="log", namespace="shared", max_task_retries=-1)
    job = script(lender, ADDRESS=cluster.address)
    job.wait_for_output("lent")
    [[handle]] = get(actor.read.remote())
    job.process.send_signal(signal.SIGSTOP)
    ref = actor.call.remote(len, handle) if is_a_call else run(lambda it: len(it), handle)
    time.sleep(10)
    job.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    assert get(ref) == 100_000


def test_a_call_runs_once_the_paused_owner_of_its_argument_is_back(cluster, script):
    pass_a_silent_drivers_handle(cluster, script, is_a_call=True)


def test_control_a_task_runs_once_the_paused_owner_of_its_argument_is_back(cluster, script):
    pass_a_silent_drivers_handle(cluster, script, is_a_call=False)
