"""Actors whose creators have ended, and that only their own calls or each other still hold."""

import time

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.actors import Log, start
from support.clusters import ON_MODEL
from support.processes import is_running
from support.tasks import get
from support.trace import eventually


def run_for_ever():
    while True:
        time.sleep(0.1)


def outcome(handle, within_s):
    try:
        return tenure.get(handle, timeout=within_s)
    except tenure.exceptions.TenureError as error:
        return type(error).__name__


# tally-3


@tenure.remote
def add_part(number):
    return tenure.get(tenure.get_actor("parts").add.remote(number))


@tenure.remote
def collect_parts(trace, pin, get_if_exists, has_loop):
    parts = start(Log, name="parts", get_if_exists=get_if_exists, max_concurrency=8, **pin)
    if has_loop:
        parts.call.remote(run_for_ever)
    tenure.get([add_part.options(**pin).remote(number) for number in range(4)])
    if trace.note("collected") == 1:
        run_for_ever()
    return sorted(tenure.get(parts.read.remote()))


@tenure.remote(**ON_MODEL)
def report(trace, pin, *options):
    return tenure.get(collect_parts.options(**pin).remote(trace, pin, *options))


@pytest.mark.parametrize("case", ["idle", "looping", "looping_get_if_exists"])
def test_a_second_attempt_does_not_meet_the_named_actor_of_the_first(cluster, trace, case):
    [sound] = cluster.start(1)
    doomed = cluster.start_model()
    task = report.remote(trace, sound.pin, case.endswith("get_if_exists"), case != "idle")
    trace.wait_for("collected")
    cluster.replace_model(doomed)
    assert outcome(task, 90) == [0, 1, 2, 3]


class SlowLog(Log):
    def add(self, entry):
        time.sleep(2)
        return super().add(entry)


@tenure.remote
def collect_slowly(trace, pin):
    parts = start(SlowLog, name="parts", get_if_exists=True, **pin)
    added = [add_part.options(num_cpus=0, **pin).remote(number) for number in range(6)]
    tenure.wait(added)
    trace.note("one added")
    tenure.get(added)
    return sorted(tenure.get(parts.read.remote()))


@pytest.mark.parametrize("node", ["lives", "dies"])
def test_a_second_attempt_does_not_count_the_queued_calls_of_the_first(cluster, trace, node):
    pin = cluster.start(1)[0].pin
    models = {each.name: each for each in (cluster.start_model(), cluster.start_model())}

    def parent():
        trace.note("parent")
        return tenure.get(collect_slowly.options(**pin).remote(trace, pin))

    task = tenure.remote(**ON_MODEL)(parent).remote()
    trace.wait_for("one added")
    if node == "dies":
        models[trace.wait_for("parent").node].kill()
    assert outcome(task, 90) == [0, 1, 2, 3, 4, 5]


# tally-5


class Supervisor:
    def __init__(self, workers_are):
        self.workers = [start(Log, num_cpus=1) for _ in range(2)]
        for worker in self.workers:
            tenure.get(worker.add.remote(self.workers if workers_are == "peers" else None))
            if workers_are == "looping":
                worker.call.remote(run_for_ever)

    def count(self):
        return len(self.workers)


@pytest.mark.parametrize("workers_are", ["idle", "peers", "looping"])
def test_a_dropped_supervisors_actors_leave_their_cpus_to_the_next(cluster, workers_are):
    cluster.start(1, cpus=2)
    assert get(start(Supervisor, workers_are).count.remote()) == 2
    assert outcome(start(Supervisor, workers_are).count.remote(), RECLAIM_LIMIT_S + 5) == 2


# tally-11


@tenure.remote
def write_report(trace):
    trace.stop_at("writing")
    trace.note("written")


class Launcher:
    def __init__(self, trace, is_slow):
        for _ in range(4):
            write_report.remote(trace)
        trace.stop_at("submitted") if is_slow else trace.note("submitted")


@pytest.mark.parametrize("constructor", ["quick", "slow"])
def test_tasks_run_though_their_submitter_is_dropped_in_its_constructor(cluster, trace, constructor):
    cluster.start(1)
    launcher = start(Launcher, trace, constructor == "slow")
    submitter = trace.wait_for("submitted")
    del launcher
    eventually(lambda: not is_running(submitter.pid), "the actor to end")
    trace.open("writing")
    deadline = time.monotonic() + 20
    while trace.count("written") < 4 and time.monotonic() < deadline:
        time.sleep(0.05)
    assert trace.count("written") == 4
