"""A call that waits for a licensed argument keeps neither a retry nor other callers waiting."""

import time

import pytest

import tenure
from support.actors import Log, start
from support.tasks import echo, gated, get

OPEN_CASES = {
    f"test_an_actor_answers_others_while_a_calls_argument_is_queued[12-{nodes}]": "turns-2"
    for nodes in (1, 2)
}

LICENSED = {"resources": {"licence": 1}}


@pytest.mark.parametrize("caller", ["new worker", "child", "control"])
def test_a_retry_does_not_keep_its_licence_from_what_its_last_try_left_waiting(cluster, trace, caller):
    cluster.start(cpus=3, resources={"licence": 2 if caller == "control" else 1})
    log = start(Log)
    get(log.pid.remote())

    def book():
        return tenure.get(log.add.remote("second"))

    @tenure.remote(retry_exceptions=True, max_retries=2, max_calls=int(caller != "child"), **LICENSED)
    def desk():
        if trace.note("try") == 1:
            log.add.remote(echo.options(**LICENSED).remote(gated.remote(trace, "quotes")))
            raise ConnectionError
        return tenure.get(tenure.remote(book).remote()) if caller == "child" else book()

    result = desk.remote()
    trace.wait_for("quotes")
    time.sleep(2)
    trace.open("quotes")
    ready, _ = tenure.wait([result], timeout=20)
    assert ready
    assert get(result) == 2


@pytest.mark.parametrize(("queued_s", "nodes"), [(12, 1), (12, 2), (0, 1)])
def test_an_actor_answers_others_while_a_calls_argument_is_queued(cluster, trace, queued_s, nodes):
    cluster.start(nodes, cpus=4, resources={"licence": 2 // nodes})
    model, client = start(Log, **LICENSED), start(Log)
    get([model.pid.remote(), client.pid.remote()])
    long_task = gated.options(**LICENSED)
    running = long_task.remote(trace, "running")
    trace.wait_for("running")
    waiting = model.add.remote(long_task.remote(trace, "queued"))
    time.sleep(queued_s)
    ready, _ = tenure.wait([client.call.remote(lambda: tenure.get(model.read.remote()))], timeout=10)
    trace.open("running")
    trace.open("queued")
    get([running, waiting])
    assert ready


def test_an_actor_lends_to_an_argument_that_needs_more_than_tasks_give_back(cluster, trace):
    cluster.start(cpus=4, resources={"licence": 2})
    model = start(Log, **LICENSED)
    get(model.pid.remote())
    running = gated.options(**LICENSED).remote(trace, "running")
    trace.wait_for("running")
    waiting = model.add.remote(echo.options(resources={"licence": 2}).remote(5))
    trace.open("running")
    get(running)
    assert get(waiting) == 1


@pytest.mark.parametrize("licences", [2, 3], ids=["no spare", "control"])
def test_an_actor_lends_beside_a_task_that_waits_for_its_work(cluster, trace, licences):
    cluster.start(cpus=4, resources={"licence": licences})
    model = start(Log, **LICENSED)
    get(model.pid.remote())
    monitor = gated.options(**LICENSED).remote(trace, "monitor")
    trace.wait_for("monitor")
    assert get(model.add.remote(echo.options(**LICENSED).remote(5))) == 1
    trace.open("monitor")
    get(monitor)
