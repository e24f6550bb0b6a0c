"""Runs one function as a task, a call, a generator and a generator call."""

import tenure
from support.actors import Log, start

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

    def handles(self, first_item=next):
        return [*self._results, *map(first_item, self._streams)]


def read_after_the_gate(trace, handles):
    trace.stop_at("gate")
    try:
        return tenure.get(handles[0])
    except tenure.exceptions.TenureError:
        return "fallback"
