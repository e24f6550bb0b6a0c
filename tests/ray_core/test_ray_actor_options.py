"""GPUs, variables and node affinity for actors, as a program written for Ray Core uses them."""

import os
import signal

import pytest

import tenure as ray
from support.actors import Log, await_restart, start
from support.ray_cases import affinity, gpus, node_id, run, stays_pending
from support.tasks import get
from support.trace import this_node


@pytest.fixture(autouse=True)
def no_list_of_gpus(private_machine):
    os.environ.pop("CUDA_VISIBLE_DEVICES", None)


def test_an_actor_keeps_its_gpus_from_its_constructor_until_it_is_killed():
    ray.init(num_cpus=4, num_gpus=3)

    class Model(Log):
        def __init__(self):
            super().__init__(gpus())

    model = start(Model, num_gpus=2)
    [(ids, visible)] = get(model.read.remote())
    assert get(model.call.remote(gpus)) == (ids, visible)
    assert sorted(visible.split(",") + get(run(gpus, num_gpus=1))[0]) == ["0", "1", "2"]
    greedy = run(gpus, num_gpus=2)
    assert stays_pending(greedy)
    ray.kill(model)
    assert len(get(greedy)[0]) == 2


def test_fractions_share_one_gpu_and_leave_the_others_whole():
    ray.init(num_cpus=4, num_gpus=3)
    halves = [start(Log, num_gpus=0.5) for _ in range(2)]
    first, second = get([half.call.remote(gpus) for half in halves])
    assert first == second
    assert sorted([first[1], *get(run(gpus, num_gpus=2))[0]]) == ["0", "1", "2"]


def test_gpus_are_chosen_among_those_that_the_node_was_allowed():
    os.environ["CUDA_VISIBLE_DEVICES"] = "5,7"
    ray.init(num_cpus=4, num_gpus=2)
    logs = [start(Log, num_gpus=1) for _ in range(2)]
    assert sorted(get([log.call.remote(gpus) for log in logs])) == [(["5"], "5"), (["7"], "7")]


def test_env_vars_reach_an_actors_constructor_also_after_a_restart(two_nodes):
    class Desk(Log):
        def __init__(self):
            super().__init__(os.environ.get("DESK"))

    desk = start(Desk, runtime_env={"env_vars": {"DESK": "rates"}}, max_restarts=1)
    assert get(desk.read.remote()) == ["rates"]
    pid = get(desk.pid.remote())
    os.kill(pid, signal.SIGKILL)
    await_restart(desk, pid)
    assert get(desk.read.remote()) == ["rates"]


def test_an_actor_is_unschedulable_once_its_only_node_has_died(two_nodes):
    doomed, safe = two_nodes.nodes
    hard, soft = (affinity(node_id(doomed), soft=soft) for soft in (False, True))
    logs = [start(Log, scheduling_strategy=it, max_restarts=1, max_task_retries=1) for it in (hard, soft)]
    assert get([log.call.remote(this_node) for log in logs]) == [doomed.name] * 2
    doomed.kill()
    two_nodes.wait_for_nodes()
    assert get(logs[1].call.remote(this_node)) == safe.name
    for log in (logs[0], start(Log, scheduling_strategy=hard)):
        with pytest.raises(ray.exceptions.ActorUnschedulableError):
            get(log.read.remote())
