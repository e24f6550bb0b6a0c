"""A program that makes up for a call which a fault has failed gets its answer, however it does so."""

import pytest

import tenure
from support.actors import Log, answer, await_provisional_error, start
from support.clusters import ON_MODEL
from support.tasks import echo, get
from tenure.exceptions import ActorError, ActorUnavailableError


class Curve:
    def rate(self, trace):
        trace.stop_at("rate")
        return 5

    def rates(self, trace):
        trace.stop_at("rate")
        yield from (2, 3)


def read_rate(trace, curve):
    return tenure.get(curve.rate.remote(trace))


def repeat(trace, curve, route, other, pin):
    while True:
        try:
            if route == "another task":
                return tenure.get(echo.options(**pin).remote(curve.rate.remote(trace)))
            if route == "another actor":
                return tenure.get(other.call.remote(abs, curve.rate.remote(trace)))
            if route == "stream":
                return sum(map(tenure.get, curve.rates.remote(trace)))
            if route == "child":
                return tenure.get(tenure.remote(read_rate).options(**pin).remote(trace, curve))
            return read_rate(trace, curve)
        except ActorUnavailableError:
            trace.note("failed")


def start_curve_that_can_move(cluster):
    """Returns the options for a node that stays, the curve's node, and the curve."""
    (safe,) = cluster.start()
    node = cluster.start_model()
    return safe.pin, node, start(Curve, max_restarts=1, **ON_MODEL)


@pytest.mark.parametrize("route", ["another task", "another actor", "stream", "control"])
@pytest.mark.parametrize("reader", ["task", "method"])
def test_a_repeated_call_counts_however_its_answer_is_read(cluster, trace, reader, route):
    pin, node, curve = start_curve_that_can_move(cluster)
    arguments = trace, curve, route, start(Log, **pin), pin
    if reader == "task":
        rate = tenure.remote(repeat).options(**pin).remote(*arguments)
    else:
        rate = start(Log, **pin).call.remote(repeat, *arguments)
    trace.wait_for("rate")
    cluster.replace_model(node)
    trace.open("rate")
    assert get(rate) == 5


class Desk:
    def refresh(self, *arguments):
        self.rate = repeat(*arguments)

    def read(self):
        return self.rate


@pytest.mark.parametrize("route", ["child", "control"])
def test_an_actor_whose_child_has_waited_for_a_silent_actor_answers(cluster, trace, route):
    safe, node = cluster.start(2)
    curve, desk = start(Curve, **node.pin), start(Desk, **safe.pin)
    refreshed = desk.refresh.remote(trace, curve, route, None, safe.pin)
    trace.wait_for("rate")
    cluster.head.kill()
    node.pause()
    await_provisional_error(refreshed)
    node.resume()
    cluster.head.start()
    trace.open("rate")
    answer(refreshed)
    assert not trace.count("failed")
    assert get(desk.read.remote()) == 5


class Supervisor:
    def __init__(self, first, second, kills):
        self.kills = kills
        self.worker, self.second = start(Log, **first), second

    def run(self):
        try:
            return tenure.get(self.worker.call.remote(abs, 5))
        except ActorError:
            if self.kills:
                tenure.kill(self.worker)
            self.worker = start(Log, **self.second)
            return tenure.get(self.worker.call.remote(abs, 5))


@pytest.mark.parametrize("kills", [True, False], ids=["kills", "drops"])
@pytest.mark.parametrize("has_head", [False, True], ids=["no head", "control"])
def test_a_supervisor_that_has_replaced_a_dead_worker_answers_again(cluster, has_head, kills):
    safe, node = cluster.start(2)
    supervisor = start(Supervisor, node.pin, safe.pin, kills, **safe.pin)
    get(supervisor.run.remote())
    if not has_head:
        cluster.head.kill()
    node.kill()
    assert answer(supervisor.run.remote()) == 5
    assert get(supervisor.run.remote()) == 5


@pytest.mark.parametrize("is_node_lost", [True, False], ids=["node", "control"])
def test_an_item_whose_call_is_lost_fails_alone(cluster, trace, is_node_lost):
    pin, node, curve = start_curve_that_can_move(cluster)

    def price(index):
        return read_rate(trace, curve) // 0 if index == 3 else index

    prices = tenure.remote(price).options(**pin).map(range(6), chunksize=6)
    trace.wait_for("rate")
    if is_node_lost:
        cluster.replace_model(node)
    trace.open("rate")
    assert get([prices[index] for index in (0, 1, 2, 4, 5)]) == [0, 1, 2, 4, 5]


@pytest.mark.parametrize("is_made_again", [True, False], ids=["again", "control"])
def test_a_repeat_counts_though_its_input_is_made_again(cluster, trace, is_made_again):
    pin, node, curve = start_curve_that_can_move(cluster)

    @tenure.remote(**pin)
    def price():
        prepare = echo.options(**pin)
        first = prepare.remote(trace)
        while True:
            try:
                return tenure.get(curve.rate.remote(prepare.remote(trace) if is_made_again else first))
            except ActorUnavailableError:
                trace.note("failed")

    rate = price.remote()
    trace.wait_for("rate")
    cluster.replace_model(node)
    trace.open("rate")
    assert get(rate) == 5


class Outbox:
    def __init__(self, log):
        self.log, self.unsent = log, []

    def send(self, trace, *rows):
        self.unsent += rows
        try:
            tenure.get(self.log.add.remote(self.unsent))
            self.unsent = []
        except ActorUnavailableError:
            self.is_behind = True
            trace.note("failed")
        return len(self.unsent)


@pytest.mark.parametrize("more", [[2], []], ids=["with more", "control"])
def test_an_actor_answers_again_once_a_later_call_has_sent_what_it_kept(cluster, trace, more):
    safe, node = cluster.start(2)
    log = start(Log, **node.pin)
    outbox = start(Outbox, log, **safe.pin)
    get(outbox.send.remote(trace, 0))
    cluster.head.kill()
    node.pause()
    await_provisional_error(sent := outbox.send.remote(trace, 1))
    node.resume()
    cluster.head.start()
    assert answer(sent) == 0
    assert get(outbox.send.remote(trace, *more)) == 0
    assert get(log.read.remote()) == [[0], [1], more]
