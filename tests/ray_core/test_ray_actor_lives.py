"""Actors' restarts, deaths and names, as a program written for Ray Core sees them."""

import asyncio
import gc
import os
import signal

import numpy as np
import pytest

import tenure as ray
from support import PATIENCE_S
from support.actors import Log, Parent, await_death, await_restart, crash, is_named, other_driver, start
from support.ray_cases import (
    LARGE,
    await_exit,
    keeps_running,
    kill_node,
    run,
    stays_pending,
    until,
)
from support.tasks import get
from support.trace import this_node

pytestmark = pytest.mark.usefixtures("two_nodes")


# Restarts


def test_restart_builds_fresh_state_from_the_same_arguments():
    stored = ray.put(np.arange(LARGE))  # Held, since Ray may otherwise free it before the restart.
    log = start(Log, "plain", stored, max_restarts=1)
    assert get(log.add.remote("forgotten")) == 3
    pid = get(log.pid.remote())
    os.kill(pid, signal.SIGKILL)
    await_restart(log, pid)
    plain, array = get(log.read.remote())
    assert plain == "plain"
    assert np.array_equal(array, np.arange(LARGE))


def test_max_restarts_is_used_up(tally):
    class Counted(Log):
        def __init__(self):
            tally.add()

    log = start(Counted, max_restarts=2)
    pid = get(log.pid.remote())
    for _ in range(2):
        os.kill(pid, signal.SIGKILL)
        pid = await_restart(log, pid)
    os.kill(pid, signal.SIGKILL)
    await_death(log)
    assert len(tally.notes()) == 3


def test_a_restart_does_not_repeat_the_interrupted_call_by_default(gate):
    log = start(Log, max_restarts=1)
    interrupted = log.call.remote(gate.enter)
    pid = gate.await_arrivals()
    os.kill(pid, signal.SIGKILL)
    await_exit(pid)
    gate.open()
    with pytest.raises(ray.exceptions.RayActorError):
        get(interrupted)
    await_restart(log, pid)
    assert gate.pids() == [pid]


def test_a_call_that_always_crashes_runs_until_its_retries_or_the_restarts_are_used_up(tally):
    def fatal(note):
        tally.add(note)
        crash()

    log = start(Log, max_restarts=3, max_task_retries=-1)
    with pytest.raises(ray.exceptions.RayActorError):
        get(log.call.options(max_task_retries=0).remote(fatal, "once"))
    with pytest.raises(ray.exceptions.ActorDiedError):
        get(log.call.remote(fatal, "again"))
    assert tally.notes() == ["once", "again", "again", "again"]


# kill and exit_actor


def test_kill_ends_the_process_and_fails_unfinished_calls_only(gate):
    log = start(Log)
    finished, running, queued = log.add.remote("done"), log.call.remote(gate.enter), log.read.remote()
    assert ray.wait([finished], timeout=PATIENCE_S)[0]
    pid = gate.await_arrivals()
    ray.kill(log)
    for ref in (running, queued):
        with pytest.raises(ray.exceptions.RayActorError):
            get(ref)
    await_exit(pid)
    assert get(finished) == 1


def test_kill_allows_a_restart_only_when_asked():
    log = start(Log, max_restarts=-1)
    pid = get(log.pid.remote())
    ray.kill(log, no_restart=False)
    pid = await_restart(log, pid)
    ray.kill(log)
    await_exit(pid)
    await_death(log)


def test_kill_of_an_actor_that_is_waiting_for_a_node_fails_its_calls():
    log = start(Log, resources={"not offered": 1})
    waiting = log.read.remote()
    assert stays_pending(waiting)
    ray.kill(log)
    with pytest.raises(ray.exceptions.ActorDiedError):
        get(waiting)


def test_exit_actor_works_in_an_async_method():
    class Quitter(Log):
        async def quit(self):
            await asyncio.sleep(0)
            ray.actor.exit_actor()

    log = start(Quitter)
    pid = get(log.pid.remote())
    with pytest.raises(ray.exceptions.RayActorError):
        get(log.quit.remote())
    await_exit(pid)
    await_death(log)


# How long an actor lives


def test_actor_goes_with_its_last_handle_once_its_calls_have_finished(gate):
    log = start(Log, max_restarts=-1)
    calls = [log.call.remote(gate.enter, "running"), log.add.remote("queued")]
    pid = gate.await_arrivals()
    del log
    assert keeps_running(pid)
    gate.open()
    assert get(calls) == ["running", 1]
    await_exit(pid)


def test_a_borrower_keeps_an_actor_alive_until_it_lets_go():
    class Holder(Log):
        def clear(self):
            self.entries.clear()

        def use(self):
            return get(self.entries[0].read.remote())

    log, holder = start(Log, "alive"), start(Holder)
    pid = get(log.pid.remote())
    get(holder.add.remote(log))
    del log
    assert keeps_running(pid)
    assert get(holder.use.remote()) == ["alive"]
    get(holder.clear.remote())
    await_exit(pid)


def test_actor_goes_when_its_only_borrower_crashes():
    log, holder = start(Log), start(Log)
    pid = get(log.pid.remote())
    get(holder.add.remote(log))
    del log
    assert keeps_running(pid)
    os.kill(get(holder.pid.remote()), signal.SIGKILL)
    await_exit(pid)


def test_actor_dies_with_its_owner_whatever_its_restarts():
    parent = start(Parent)
    child = get(parent.create.remote(max_restarts=-1))
    pid, finished = get(child.pid.remote()), child.add.remote("done")
    assert ray.wait([finished], timeout=PATIENCE_S)[0]
    os.kill(get(parent.pid.remote()), signal.SIGKILL)
    await_exit(pid)
    await_death(child)
    assert get(finished) == 1


# An actor's node dies


def test_actor_restarts_on_another_node_and_its_call_is_retried(cluster, gate):
    log = start(Log, "built", resources={"spot": 1}, max_restarts=1, max_task_retries=-1)
    log.add.remote("forgotten")
    home = get(log.call.remote(this_node))
    running = log.call.remote(lambda: gate.enter(this_node()))
    gate.await_arrivals()
    kill_node(cluster, home)
    gate.open()
    assert {home, get(running)} == {node.name for node in cluster.nodes}
    assert get(log.read.remote()) == ["built"]


def test_actor_dies_when_its_owners_node_does(cluster):
    doomed, safe = cluster.nodes
    parent = start(Parent, **doomed.pin)
    child = get(parent.create.remote(max_restarts=-1, **safe.pin))
    pid = get(child.pid.remote())
    doomed.kill()
    await_exit(pid)
    await_death(child)


# Names


def test_a_name_is_taken_until_its_actor_is_killed():
    first = start(Log, "first", name="seat")
    get(first.read.remote())
    with pytest.raises(ValueError):
        start(Log, "refused", name="seat")
    ray.kill(first)
    until(lambda: not is_named("seat"), "the name to be free")
    second = start(Log, "second", name="seat")
    assert get([second.read.remote(), ray.get_actor("seat").read.remote()]) == [["second"]] * 2


def test_a_name_follows_a_restart_and_goes_with_the_last_handle():
    log = start(Log, name="phoenix", max_restarts=1)
    pid = get(log.pid.remote())
    os.kill(pid, signal.SIGKILL)
    pid = await_restart(log, pid)
    assert get(run(lambda: get(ray.get_actor("phoenix").pid.remote()))) == pid
    del log
    gc.collect()  # The errors of calls made during the restart hold the handle.
    await_exit(pid)
    until(lambda: not is_named("phoenix"), "the name to be free")


def test_one_name_can_be_used_in_each_namespace():
    logs = [start(Log, space, name="desk", namespace=space) for space in ("rates", "credit")]
    get([log.read.remote() for log in logs])
    for space in ("rates", "credit"):
        assert get(ray.get_actor("desk", namespace=space).read.remote()) == [space]
    assert not is_named("desk")


def test_another_driver_sees_only_the_names_of_its_namespace(cluster):
    shared, private = start(Log, name="shared", namespace="team"), start(Log, name="private")
    get([shared.read.remote(), private.read.remote()])
    script = """
        say(ray.get(ray.get_actor("shared").add.remote("visitor"), timeout=40))
        try:
            ray.get_actor("private")
        except ValueError:
            say("hidden")
    """
    assert other_driver(cluster, script, namespace="team") == ["1", "hidden"]
    assert get(shared.read.remote()) == ["visitor"]
