"""GPUs, node affinity and the options of workers, as a program written for Ray Core uses them."""

import os
import time

import pytest

import tenure as ray
from support.ray_cases import LARGE, affinity, await_exit, gpus, keeps_running, node_id, run, stays_pending
from support.tasks import finish, get
from support.trace import this_node


@pytest.fixture(autouse=True)
def no_list_of_gpus(private_machine):
    os.environ.pop("CUDA_VISIBLE_DEVICES", None)


# GPUs, which need not exist


def test_a_task_gets_as_many_gpus_as_it_asks_for():
    ray.init(num_cpus=4, num_gpus=3)
    ids, visible = get(run(gpus, num_gpus=2))
    assert len(set(ids)) == 2
    assert set(ids) <= {"0", "1", "2"}
    assert visible == ",".join(ids)
    assert get(run(gpus))[0] == []


def test_fractions_share_one_gpu_and_are_never_split(gate):
    ray.init(num_cpus=8, num_gpus=2)
    held = [run(lambda: gate.enter(gpus()[1]), num_gpus=0.3) for _ in range(2)]
    gate.await_arrivals(2)
    assert get(run(gpus, num_gpus=1)) == (["1"], "1")
    held.append(run(lambda: gate.enter(gpus()[1]), num_gpus=0.6))
    gate.await_arrivals(3)
    late = run(gpus, num_gpus=0.5)  # 0.8 are free in all, but only 0.4 of each.
    assert stays_pending(late)
    gate.open()
    assert get(held) == ["0", "0", "1"]
    assert len(get(late)[0]) == 1


def test_gpus_are_chosen_among_those_that_the_node_was_allowed(gate):
    os.environ["CUDA_VISIBLE_DEVICES"] = "5,7"
    with pytest.raises(ValueError, match="CUDA_VISIBLE_DEVICES allows only 2"):
        ray.init(num_gpus=3)
    ray.init(num_cpus=4, num_gpus=2)
    own_choice = {"env_vars": {"CUDA_VISIBLE_DEVICES": "0"}}
    both = [run(lambda: gate.enter(gpus()), num_gpus=1, runtime_env=env) for env in (None, own_choice)]
    gate.await_arrivals(2)
    gate.open()
    assert sorted(get(both)) == [(["5"], "5"), (["7"], "7")]


def test_reused_workers_never_share_a_whole_gpu(tmp_path):
    def use():
        locks = [tmp_path / f"gpu{gpu}" for gpu in ray.get_gpu_ids()]
        for lock in locks:
            lock.mkdir()
        time.sleep(0.002)
        for lock in locks:
            lock.rmdir()
        return len(locks)

    ray.init(num_cpus=4, num_gpus=3)
    counts = [1, 2, 1, 1, 3] * 20
    assert get([run(use, num_gpus=count, max_calls=0) for count in counts]) == counts


def test_a_blocked_task_lends_its_gpu_to_its_child():
    ray.init(num_cpus=2, num_gpus=1)
    assert get(run(lambda: (gpus(), get(run(gpus, num_gpus=1))), num_gpus=1)) == ((["0"], "0"),) * 2


# max_calls


def test_max_calls_retires_a_worker_without_costing_a_retry(two_nodes, tally):
    @ray.remote(max_calls=2, max_retries=0, num_cpus=4, **two_nodes.nodes[0].pin)
    def work():
        tally.add()
        return os.getpid()

    pids = get([work.remote() for _ in range(6)])
    assert max(pids.count(pid) for pid in pids) == 2
    assert len(tally.notes()) == 6


def test_a_gpu_tasks_worker_is_reused_only_with_max_calls_of_zero():
    ray.init(num_cpus=4, num_gpus=3)

    def pid():
        return os.getpid()

    await_exit(get(ray.remote(num_gpus=1)(pid).remote()))
    assert keeps_running(get(ray.remote(num_gpus=1, max_calls=0)(lambda: pid()).remote()))


def test_what_a_retired_worker_owns_outlives_it(gate):
    def parent():
        return os.getpid(), ray.put(bytes(LARGE)), run(gate.enter, "late")

    ray.init(num_cpus=2)
    pid, stored, pending = get(run(parent, max_calls=1))
    await_exit(pid)
    gate.open()
    assert get([stored, pending]) == [bytes(LARGE), "late"]


def test_each_step_of_a_chain_gets_a_new_worker(local):
    step, pids = ray.remote(max_calls=1)(lambda pids: [*pids, os.getpid()]), []
    for _ in range(8):
        pids = step.remote(pids)
    assert len(set(get(pids))) == 8


# Variables for one task


def test_env_vars_reach_one_task_and_no_other(two_nodes):
    def desk():
        return os.environ.get("DESK")

    pin = two_nodes.nodes[0].pin
    for name in ("rates", "credit"):
        assert get(run(desk, runtime_env={"env_vars": {"DESK": name}}, **pin)) == name
        assert get([run(desk, **pin) for _ in range(8)]) == [None] * 8
    assert desk() is None


def test_env_vars_outrank_the_jobs_and_the_callers_and_pass_to_children():
    def read():
        return [os.environ[name] for name in ("DESK", "BOOK", "DAY")]

    def parent():
        return read(), get(run(read)), get(run(read, runtime_env={"env_vars": {"BOOK": "child"}}))

    ray.init(num_cpus=2, runtime_env={"env_vars": {"BOOK": "job", "DAY": "job"}})
    os.environ["DESK"] = "caller"
    own = ["task", "task", "job"]
    seen = get(run(parent, runtime_env={"env_vars": {"DESK": "task", "BOOK": "task"}}))
    assert seen == (own, own, ["task", "child", "job"])
    assert get(run(read)) == ["caller", "job", "job"]


# worker_process_setup_hook


def note_setup():
    os.environ["SET_UP"] = f"{os.environ.get('SET_UP', '')}{os.getpid()};"


def was_set_up_once():
    return os.environ.get("SET_UP") == f"{os.getpid()};"


def test_setup_hook_runs_once_in_each_worker_and_never_in_the_driver():
    ray.init(num_cpus=4, runtime_env={"worker_process_setup_hook": note_setup})
    assert get([run(was_set_up_once) for _ in range(40)]) == [True] * 40
    assert "SET_UP" not in os.environ


def test_setup_hook_can_be_named_by_its_module():
    ray.init(num_cpus=4, runtime_env={"worker_process_setup_hook": f"{__name__}.note_setup"})
    assert get(run(was_set_up_once)) is True


# NodeAffinitySchedulingStrategy


def test_hard_affinity_waits_for_a_busy_node(two_nodes, gate):
    busy = two_nodes.nodes[1]
    run(lambda: gate.enter(), num_cpus=4, **busy.pin)
    gate.await_arrivals()
    task = run(this_node, scheduling_strategy=affinity(node_id(busy), soft=False))
    assert stays_pending(task)
    gate.open()
    assert get(task) == busy.name


def test_affinity_for_a_dead_node_fails_if_hard_and_moves_if_soft(two_nodes):
    doomed, safe = two_nodes.nodes
    gone = node_id(doomed)
    doomed.kill()
    two_nodes.wait_for_nodes()
    assert get(run(this_node, scheduling_strategy=affinity(gone, soft=True))) == safe.name
    with pytest.raises(ray.exceptions.TaskUnschedulableError):
        get(run(this_node, scheduling_strategy=affinity(gone, soft=False)))


def test_hard_affinity_fails_for_a_node_that_is_unknown_or_too_small_or_dies(two_nodes, gate):
    first, second = two_nodes.nodes
    running = run(gate.enter, scheduling_strategy=affinity(node_id(second), soft=False))
    gate.await_arrivals()
    unknown = run(this_node, scheduling_strategy=affinity("0123456789abcdef", soft=False))
    too_small = run(this_node, num_cpus=5, scheduling_strategy=affinity(node_id(first), soft=False))
    second.kill()
    for task in (running, unknown, too_small):
        with pytest.raises(ray.exceptions.TaskUnschedulableError):
            get(task)


@pytest.mark.parametrize("soft", [False, True])
def test_chains_and_floods_stay_on_the_nodes_that_they_name(two_nodes, soft):
    step = ray.remote(lambda path: [*path, this_node()])
    on = [step.options(scheduling_strategy=affinity(node_id(node), soft)) for node in two_nodes.nodes]
    names, path = [node.name for node in two_nodes.nodes], []
    for index in [0, 1] * 5:
        path = on[index].remote(path)
    assert get(path) == names * 5
    assert get([on[1].remote([]) for _ in range(300)]) == [names[1:]] * 300


def test_retries_stay_on_a_required_node_and_run_out(two_nodes, tally):
    def crash():
        tally.add(this_node())
        os._exit(1)

    node = two_nodes.nodes[1]
    with pytest.raises(ray.exceptions.WorkerCrashedError):
        get(run(crash, max_retries=3, scheduling_strategy=affinity(node_id(node), soft=False)))
    assert tally.notes() == [node.name] * 4


def test_a_result_outlives_the_only_node_that_could_make_it(two_nodes):
    node = two_nodes.nodes[0]
    result = run(lambda: bytes(LARGE), scheduling_strategy=affinity(node_id(node), soft=False))
    finish(result)
    node.kill()
    assert get(result) == bytes(LARGE)


@pytest.mark.parametrize(
    ("use", "message"),
    [
        (lambda: ray.remote(num_gpus=1.5), "fraction of one GPU"),
        (lambda: ray.remote(max_calls=-1), "max_calls must be from 0"),
        (lambda: ray.remote(runtime_env={"env_vars": {"A": 1}}), "strings to strings"),
        (lambda: affinity("node0", soft=False), "must be a NodeID"),
        (lambda: ray.init(runtime_env={"worker_process_setup_hook": "os.absent"}), "cannot be imported"),
    ],
)
def test_a_bad_option_raises_at_the_call(use, message):
    with pytest.raises((TypeError, ValueError), match=message):
        use()
