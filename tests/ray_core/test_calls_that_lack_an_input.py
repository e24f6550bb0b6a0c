"""A call's input is lost, or has a dead owner, or its actor's creator is away."""

import os
import signal
import time

import pytest

import tenure
from support import MIB, OWNER_LOST_LIMIT_S
from support.actors import Log, start
from support.tasks import finish, get
from support.trace import eventually


def outcome(handle, within_s):
    try:
        return tenure.get(handle, timeout=within_s)
    except tenure.exceptions.TenureError as error:
        return type(error).__name__


# tally-14


@pytest.mark.parametrize("route", ["read_by_the_method", "argument"])
def test_a_calls_lost_input_is_rebuilt_with_its_actors_licence(cluster, route):
    licence = {"resources": {"licence": 1}}
    [node] = cluster.start(1, **licence)
    table = tenure.remote(**licence)(lambda: bytes(MIB)).remote()
    finish(table)
    actor = start(Log, max_restarts=-1, max_task_retries=-1, **licence)
    get(actor.pid.remote())
    node.kill()
    node.start()
    get(actor.pid.remote())
    arguments = (len, table) if route == "argument" else (lambda: len(tenure.get(table)),)
    assert outcome(actor.call.remote(*arguments), 30) == MIB


@pytest.mark.parametrize("caller", ["the_inputs_owner", "a_task"])
def test_a_calls_input_has_its_first_run_with_its_actors_licence(cluster, caller):
    licence = {"resources": {"licence": 1}}
    cluster.start(1, **licence)
    actor = start(Log, **licence)
    get(actor.pid.remote())
    five = tenure.remote(**licence)(lambda: 5).remote()

    def ask():
        return outcome(actor.call.remote(int, five), 45)

    assert (get(tenure.remote(ask).remote()) if caller == "a_task" else ask()) == 5


def test_an_actor_takes_no_call_while_a_rebuild_has_its_licence(cluster, trace):
    licence = {"resources": {"licence": 1}}

    @tenure.remote(**licence)
    def make():
        if trace.count("made"):
            trace.stop_at("rebuilding")
        trace.note("made")
        return bytes(MIB)

    [node] = cluster.start(1, cpus=4, **licence)
    finish(table := make.remote())
    actor = start(Log, max_restarts=-1, max_task_retries=-1, **licence)
    get(actor.pid.remote())
    node.kill()
    node.start()
    get(actor.pid.remote())
    size = actor.call.remote(len, table)
    trace.wait_for("rebuilding")
    seen = tenure.remote(lambda: tenure.get(actor.call.remote(trace.count, "made"))).remote()
    tenure.wait([seen], timeout=2)
    trace.open("rebuilding")
    assert get([size, seen]) == [MIB, 2]


# tally-15


@pytest.mark.parametrize("reader", ["task", "call"])
def test_a_dead_owners_argument_is_reported_in_time_with_no_head(cluster, reader):
    sound, doomed = cluster.start(2)
    actor = start(Log, **sound.pin)
    get(actor.pid.remote())
    [five] = get(tenure.remote(**doomed.pin)(lambda: [tenure.put(5)]).remote())
    cluster.head.kill()
    doomed.kill()
    made = actor.call.remote(int, five) if reader == "call" else tenure.remote(lambda it: it).remote(five)
    assert outcome(made, 2 * OWNER_LOST_LIMIT_S) == "OwnerLostError"


# tally-16


@tenure.remote
def ask_the_service():
    return tenure.get(tenure.get_actor("service", namespace="desk").answer.remote())


@pytest.mark.parametrize("creator", ["running", "paused"])
def test_a_task_finds_a_named_actor_whose_creator_was_paused(cluster, script, creator):
    cluster.start(1)
    other = script(f"""
        import time, tenure
        tenure.init({cluster.address!r})

        @tenure.remote(name="service", namespace="desk", max_restarts=-1, max_task_retries=-1)
        class Service:
            def answer(self):
                return 5

        service = Service.remote()
        print("serving", tenure.get(service.answer.remote()))
        time.sleep(600)
    """)
    other.wait_for_output("serving")
    if creator == "paused":
        os.kill(other.process.pid, signal.SIGSTOP)
        eventually(lambda: sum(each["alive"] for each in cluster.members()) < 3, "its verdict")
    task = ask_the_service.remote()
    tenure.wait([task], timeout=10)
    os.kill(other.process.pid, signal.SIGCONT)
    eventually(lambda: outcome(ask_the_service.remote(), 10) == 5, "the actor to answer")
    deadline = time.monotonic() + 15
    while (answer := outcome(task, 10)) != 5 and time.monotonic() < deadline:
        time.sleep(0.2)
    assert answer == 5


# tally-17


@tenure.remote(resources={"licence": 1})
def solve():
    return 5


@tenure.remote(resources={"licence": 1})
def solve_through(actor, route):
    if route == "method":
        return tenure.get(actor.call.remote(lambda: tenure.get(solve.remote())))
    call = actor.call.remote(int, solve.remote())
    return tenure.get(call if route == "argument" else actor.call.remote(int, 5))


@pytest.mark.parametrize("route", ["argument", "method", "earlier_call"])
def test_a_task_lends_its_licence_through_an_actor(cluster, route):
    cluster.start(1, resources={"licence": 1})
    actor = start(Log)
    get(actor.pid.remote())
    assert outcome(solve_through.remote(actor, route), 30) == 5
