"""GPUs and named resources are lent, reserved and pre-empted as CPUs are."""

import fcntl
import os
import time

import pytest

import tenure
from support.firms import Firm
from support.tasks import get
from support.trace import eventually


@pytest.fixture
def firm(cluster, script, trace):
    return Firm(cluster, script, trace)


# GPUs that are counted only in total


def on_gpu(trace, seconds):
    """Returns whether it had its GPU to itself."""
    with open(trace.folder / f"gpu{os.environ['CUDA_VISIBLE_DEVICES']}", "w") as gpu:
        try:
            fcntl.flock(gpu, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        trace.note("on a gpu")
        time.sleep(seconds)
        return True


@tenure.remote(num_gpus=1)
def load_then_train(trace):
    trace.note("loading")
    tenure.get(tenure.remote(trace.stop_at).remote("data"))
    return on_gpu(trace, 0.1)


@tenure.remote(num_gpus=1)
def search(trace):
    trace.stop_at("search")
    return tenure.get(tenure.remote(num_gpus=1)(on_gpu).remote(trace, 4))


def train_beside_a_search(trace, is_search_first):
    """The first of the two gets GPU 0. Both wait in `get` until all that they asked for is ready."""
    tenure.init(num_cpus=4, num_gpus=2)
    handles = []
    for task, event in [(load_then_train, "data"), (search, "search")][:: -1 if is_search_first else 1]:
        handles.append(task.remote(trace))
        trace.wait_for(event)
    trace.open("search")
    trace.wait_for("on a gpu")
    trace.open("data")
    assert get(handles) == [True, True]


def test_a_task_that_has_waited_has_its_gpu_to_itself_again(trace):
    train_beside_a_search(trace, is_search_first=False)


def test_control_a_task_has_its_gpu_to_itself_if_the_child_takes_its_own_parents(trace):
    train_beside_a_search(trace, is_search_first=True)


def preempt_for_a_gpu(firm, trace, researchs_share):
    firm.start(cpus=4, resources={"GPU": 2})
    research = f"tenure.get([held.options(num_gpus={researchs_share}).remote('research') for _ in range(2)])"
    firm.job(research, account="research")
    trace.wait_for("research", times=2)
    firm.job("tenure.get(held.options(num_gpus=0.5).remote('production'))", account="production")
    eventually(lambda: trace.count("production"), "the higher priority to start", 20)


def test_a_higher_priority_gets_half_a_gpu_from_tasks_that_hold_fractions(firm, trace):
    preempt_for_a_gpu(firm, trace, researchs_share=0.6)


def test_control_a_higher_priority_gets_half_a_gpu_from_tasks_that_hold_whole_ones(firm, trace):
    preempt_for_a_gpu(firm, trace, researchs_share=1)


# A task that needs more of a resource than its job's later ones


def later_tasks_that_go_first(option):
    """Of 300. The node has four of what the option names, and nothing else is short."""
    tenure.init(**{"num_cpus": 8, option: 4})
    small = tenure.remote(**{option: 1})(lambda number: time.sleep(0.2 + number * 7 % 10 / 30))
    earlier = [small.remote(number) for number in range(24)]
    wide = tenure.remote(**{option: 4})(int).remote()
    later = [small.remote(number) for number in range(300)]
    get([*earlier, wide])
    return len(tenure.wait(later, num_returns=len(later), timeout=0)[0])


def test_a_task_for_four_gpus_is_not_starved_by_later_tasks_for_one():
    assert later_tasks_that_go_first("num_gpus") < 150


def test_control_a_task_for_four_cpus_is_not_starved_by_later_tasks_for_one():
    assert later_tasks_that_go_first("num_cpus") < 150


# Pre-emption under a time limit


def preempt_a_child(firm, trace, needs):
    firm.start(cpus=2, resources={"licence": 1})
    research = firm.job(
        f"""
        @tenure.remote(**{needs!r})
        def child():
            note("child")
            time.sleep(5)
            return "done"

        @tenure.remote(timeout=9, max_retries=0)
        def parent():
            return tenure.get(child.remote())

        print(tenure.get(parent.remote()))
        """,
        account="research",
    )
    trace.wait_for("child")
    firm.job(f"tenure.get(held.options(**{needs!r}).remote('production'))", account="production")
    trace.wait_for("production")
    time.sleep(10)
    trace.open("production")
    assert research.succeed() == "done\n"


def test_a_parent_does_not_time_out_while_a_higher_priority_has_its_childs_licence(firm, trace):
    preempt_a_child(firm, trace, {"resources": {"licence": 1}})


def test_control_a_parent_does_not_time_out_while_a_higher_priority_has_its_childs_cpus(firm, trace):
    preempt_a_child(firm, trace, {"num_cpus": 2})
