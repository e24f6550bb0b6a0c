"""One fault meets a task, a generator, a call and a generator call, and all four give the same answer."""

import os
import signal

import pytest

import tenure
from support import KIB
from support.actors import Log, start
from support.tasks import finish, get

VALUE = bytes(range(256)) * KIB
SHARE = {"num_cpus": 0, "resources": {"model": 0.1}}


def as_an_item(function, *args):
    yield function(*args)


class Caller(Log):
    def as_an_item(self, function, *args):
        yield function(*args)


class FourWays:
    def __init__(self, function, *args):
        self._actors = [start(Caller, max_restarts=-1, max_task_retries=-1, **SHARE) for _ in range(2)]
        plain = tenure.remote(**SHARE)(lambda it, *rest: it(*rest)), self._actors[0].call
        yielding = tenure.remote(**SHARE)(as_an_item), self._actors[1].as_an_item
        self._results = [it.remote(function, *args) for it in plain]
        self._streams = [it.remote(function, *args) for it in yielding]

    def handles(self):
        return [*self._results, *map(next, self._streams)]


def read_after_the_gate(trace, handles):
    trace.stop_at("gate")
    try:
        return tenure.get(handles[0])
    except tenure.exceptions.TenureError:
        return "fallback"


@pytest.mark.parametrize("fault", ["workers_die", "node_dies", "node_dies_afterwards"])
def test_all_give_the_value_of_an_input_that_was_made_beside_them(cluster, trace, fault):
    cluster.start(1)
    node = cluster.start_model()
    finish(made := tenure.remote(**SHARE)(lambda: VALUE).remote())
    ways = FourWays(read_after_the_gate, trace, [made])
    trace.wait_for("gate", 4)
    if fault == "workers_die":
        for note in trace.notes("gate")[:4]:
            os.kill(note.pid, signal.SIGKILL)
    elif fault == "node_dies":
        cluster.replace_model(node)
    trace.open("gate")
    handles = ways.handles()
    if fault == "node_dies_afterwards":
        for handle in handles:
            finish(handle)
        cluster.replace_model(node)
    assert get(handles) == [VALUE] * 4
