"""What an actor lends while it waits."""

import asyncio
import time

import pytest

import tenure
from support import MIB
from support.actors import Log, start
from support.ray_cases import run
from support.scenes.actor_calls import Stoppable
from support.tasks import get

# 9. Nested tasks that wait for an actor keep that actor's own task from starting.


class Cache:
    def fetch(self, key):
        return tenure.get(run(lambda: 2 * key))


def fetch_all(cache):
    def fetch(key):
        return tenure.get(cache.fetch.remote(key))

    return sum(tenure.get([run(fetch, key) for key in range(300)], timeout=45))


def test_nested_tasks_finish_that_call_an_actor_which_runs_a_task(local, only_own_module_checked):
    assert tenure.get(run(fetch_all, start(Cache)), timeout=45) == 89_700


def test_control_the_drivers_tasks_finish_that_call_an_actor_which_runs_a_task(
    local, only_own_module_checked
):
    assert fetch_all(start(Cache)) == 89_700


# 10. An actor that waits lends what it should hold for life.


def ask_beside_spare_actors(spare):
    def ask(store):
        return tenure.get(store.call.remote(time.sleep, 0.3))

    store = start(Log, max_concurrency=16)
    workers = [start(Log, num_cpus=1) for _ in range(2)]  # They take both CPUs.
    get([it.pid.remote() for it in workers])
    others = [start(Log, num_cpus=1) for _ in range(spare)]
    for it in others:
        it.call.remote(ask, store)
    for _ in range(4):
        tenure.get([it.call.remote(ask, store) for it in workers], timeout=15)


def test_actors_keep_their_cpus_from_actors_that_do_not_fit(local):
    ask_beside_spare_actors(spare=6)


def test_control_actors_keep_their_cpus_if_all_fit(local):
    ask_beside_spare_actors(spare=0)


class Listener:
    async def listen(self, other):
        await other.wait.remote()

    async def work(self, tally, within_s):
        """It works until the licensed task has run, if that is to happen."""
        deadline = time.monotonic() + within_s
        while not tally.notes() and time.monotonic() < deadline:
            await asyncio.sleep(0.05)


def use_a_licence_beside_an_actor(tally, is_listening):
    def parent():
        return tenure.get(run(lambda: tally.add("licensed"), resources={"licence": 1}))

    tenure.init(num_cpus=2, object_store_memory=64 * MIB, resources={"licence": 1, "database": 1})
    actor = start(Listener, resources={"licence": 1})
    get(actor.__ray_ready__.remote())
    if is_listening:
        actor.listen.remote(start(Stoppable))
    working = actor.work.remote(tally, 50 if is_listening else 5)
    run(parent, resources={"database": 1})
    get(working)
    assert tally.notes() == []


def test_an_async_actor_keeps_its_licence_from_a_task_that_it_does_not_wait_for(tally):
    use_a_licence_beside_an_actor(tally, is_listening=True)


def test_control_an_async_actor_that_awaits_no_handle_keeps_its_licence(tally):
    use_a_licence_beside_an_actor(tally, is_listening=False)


class Solver:
    async def solve(self, route, helper):
        def licensed():
            return run(abs, -5, resources={"licence": 1})

        def waiting():
            return tenure.get(licensed())

        return await {
            "direct": licensed,
            "task": lambda: run(waiting),
            "actor": lambda: helper.call.remote(waiting),
        }[route]()


@pytest.mark.parametrize("route", ["direct", "task", "actor"])
def test_an_async_actor_lends_its_licence_to_a_task_that_it_waits_for(cluster, route):
    cluster.start(1, resources={"licence": 1})
    assert get(start(Solver, resources={"licence": 1}).solve.remote(route, start(Log))) == 5
