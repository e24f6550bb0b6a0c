"""Actors whose creators have ended, and that only their own calls or each other still hold."""

import time

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.actors import Log, start
from support.clusters import ON_MODEL
from support.tasks import get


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


OPEN_CASES = {
    "test_a_second_attempt_does_not_meet_the_named_actor_of_the_first[looping]": "tally-3",
    "test_a_second_attempt_does_not_meet_the_named_actor_of_the_first[looping_get_if_exists]": "tally-3",
    "test_a_dropped_supervisors_actors_leave_their_cpus_to_the_next[peers]": "tally-5",
    "test_a_dropped_supervisors_actors_leave_their_cpus_to_the_next[looping]": "tally-5",
}
