"""The handles that a task hands over become its caller's, and outlive the task's worker and machine."""

import os
import pickle
import signal
import time
from dataclasses import dataclass

import pytest

import tenure
from support import KIB, MIB, PATIENCE_S
from support.clusters import ON_MODEL, SPOT
from support.processes import is_running
from support.tasks import add, digest, digest_of, echo, fail, finish, gated, get, lend, make, noise
from support.trace import eventually
from tenure.exceptions import OwnerLostError, TaskCancelledError

handing_over = tenure.remote(hand_over=True)


def kill(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not is_running(pid), "the worker to end")
    finish(echo.remote())


def strike(node, fault: str) -> None:
    if fault == "drain":
        node.process.terminate()
        assert node.process.wait(PATIENCE_S) == 0
    else:
        getattr(node, fault)()


@dataclass
class Box:
    inside: object


@tenure.remote
def step(trace, state, gate=None):
    trace.note("step")
    if gate:
        trace.stop_at(gate)
    return state + 1


@pytest.mark.parametrize("size", [KIB, MIB], ids=["small", "large"])
def test_a_put_outlives_its_worker(local, size):
    pid, handle = get(lend.options(hand_over=True).remote(1, size))
    kill(pid)
    assert digest(get(handle)) == get(digest_of.remote(handle)) == digest(noise(1, size))


def test_the_job_sets_the_default_and_a_function_overrides_it():
    tenure.init(num_cpus=2, hand_over=True)
    pid, handle = get(lend.remote())
    kill(pid)
    assert len(get(handle)) == MIB
    pid, handle = get(lend.options(hand_over=False).remote())
    kill(pid)
    with pytest.raises(OwnerLostError):
        get(handle)


def test_a_spot_node_hands_over_unless_the_function_says_otherwise(cluster):
    cluster.start(**SPOT)
    pid, handle = get(lend.remote())
    kill(pid)
    assert len(get(handle)) == MIB
    pid, handle = get(lend.options(hand_over=False).remote())
    kill(pid)
    with pytest.raises(OwnerLostError):
        get(handle)


def test_handles_are_found_wherever_a_value_has_them(local):
    @tenure.remote(hand_over=True, num_returns=2)
    def build():
        inner = tenure.put(noise(1))
        outer = tenure.put({"inner": [inner], "result": echo.remote([tenure.put("deep")])})
        return (os.getpid(), Box(outer), lambda: inner), [inner, bytes(MIB)]

    (pid, box, closure), (again, _) = get(build.remote())
    kill(pid)
    outer = get(box.inside)
    assert outer["inner"][0] == closure() == again
    assert digest(get(again)) == digest(noise(1))
    assert get(get(outer["result"])[0]) == "deep"


def test_a_task_that_is_given_the_value_gets_the_handles_that_last(local):
    made = lend.options(hand_over=True).remote(2)
    kill(get(made)[0])
    assert get(tenure.remote(lambda pair: digest(tenure.get(pair[1]))).remote(made)) == digest(noise(2))
    assert get(tenure.remote(lambda it: len(tenure.get(tenure.get(it[0])[1]))).remote([made])) == MIB
    assert len(get(pickle.loads(pickle.dumps(get(made)[1])))) == MIB


def test_a_handle_inside_an_exception_is_handed_over(local):
    @handing_over
    def give_up():
        raise ValueError(os.getpid(), tenure.put("partial"))

    with pytest.raises(ValueError) as raised:
        get(give_up.remote())
    pid, handle = raised.value.cause.args
    kill(pid)
    assert get(handle) == "partial"


def test_a_handle_that_a_generator_yields_is_handed_over(local):
    @handing_over
    def shards():
        yield os.getpid(), tenure.put("shard")

    ((pid, handle),) = get(list(shards.remote()))
    kill(pid)
    assert get(handle) == "shard"


def test_the_callers_own_handle_comes_back_as_it_is(local):
    handle = tenure.put(1)
    assert get(echo.options(hand_over=True).remote([handle])) == [handle]


def test_the_task_is_ready_before_its_children_and_they_run_once(local, trace):
    @handing_over
    def plan():
        return step.remote(trace, step.remote(trace, noise(0), "gate"))

    last = get(plan.remote())
    trace.wait_for("gate")
    trace.open("gate")
    assert digest(get(last)) == digest(noise(0) + 2)
    assert trace.count("step") == 2


def test_pending_tasks_outlive_their_submitter_with_what_they_carry(local, trace):
    @handing_over
    def plan():
        captured, listed = tenure.put(10), tenure.put(100)
        total = tenure.remote(lambda first, rest: first + tenure.get(rest[0]) + tenure.get(captured))
        return os.getpid(), total.remote(gated.remote(trace, "gate", 1), [listed])

    pid, total = get(plan.remote())
    trace.wait_for("gate")
    os.kill(pid, signal.SIGKILL)
    trace.open("gate")
    assert get(total) == 111


def test_a_childs_exception_reaches_the_caller(local):
    handle = get(handing_over(lambda: add.remote(fail.remote(KeyError("mine")), 1)).remote())
    with pytest.raises(KeyError, match="mine"):
        get(handle)


def test_cancelling_a_handed_over_task_stops_it(local, trace):
    handle = get(handing_over(lambda: gated.remote(trace, "gate")).remote())
    pid = trace.wait_for("gate").pid
    tenure.cancel(handle, force=True)
    with pytest.raises(TaskCancelledError):
        get(handle)
    eventually(lambda: not is_running(pid), "the task to stop")


def test_handles_pass_up_through_every_level(local, trace):
    @handing_over
    def descend(depth):
        trace.note("descend")
        own = [tenure.put(depth), make.remote(trace, depth)]
        return own + (tenure.get(descend.remote(depth - 1)) if depth else [])

    handles = get(descend.remote(3))
    finish(*handles)
    for note in trace.notes("descend"):
        kill(note.pid)
    assert get(handles[::2]) == [3, 2, 1, 0]
    assert list(map(digest, get(handles[1::2]))) == [digest(noise(depth)) for depth in (3, 2, 1, 0)]
    assert (trace.count("descend"), trace.count("make")) == (4, 4)


@pytest.mark.parametrize("fault", ["kill", "pause", "drain"])
def test_puts_results_and_pending_tasks_outlive_their_makers_machine(cluster, trace, fault):
    anywhere = step.options(**ON_MODEL)

    @tenure.remote(**ON_MODEL)
    def plan():
        trace.note("plan")
        start = tenure.put(noise(0))
        done = anywhere.remote(trace, anywhere.remote(trace, start))
        random = tenure.remote(keep=True, **ON_MODEL)(lambda: os.urandom(MIB)).remote()
        finish(done, random)
        pending = anywhere.remote(trace, anywhere.remote(trace, done, "gate"))
        return tenure.put([start]), done, pending, random, digest(tenure.get(random))

    node = cluster.start_model(**SPOT)
    nested, done, pending, random, expected = get(plan.remote())
    trace.wait_for("gate")
    cluster.start_model()
    if fault == "drain":
        trace.open("gate")
    strike(node, fault)
    trace.open("gate")

    assert digest(get(pending)) == digest(noise(0) + 4)
    assert digest(get(done)) == digest(noise(0) + 2)
    assert digest(get(get(nested)[0])) == digest(noise(0))
    assert digest(get(random)) == expected
    assert trace.count("plan") == 1
    assert fault != "drain" or trace.count("step") == 4


def test_a_result_on_another_machine_is_not_made_again(cluster, trace):
    maker, holder = cluster.start(2, **SPOT)
    elsewhere = make.options(**holder.pin)
    handle = get(tenure.remote(**maker.pin)(lambda: elsewhere.remote(trace, 1)).remote())
    finish(handle)
    maker.kill()
    assert digest(get(handle)) == digest(noise(1))
    assert trace.count("make") == 1


def test_a_result_whose_history_has_a_dropped_item_of_a_generator_outlives_its_machine(cluster, trace):
    """No other owner could make that item again, so the caller keeps the value."""
    anywhere = step.options(**ON_MODEL)

    @tenure.remote(**ON_MODEL)
    def items():
        yield noise(0)

    @tenure.remote(**ON_MODEL)
    def plan():
        [state] = items.remote()
        for _ in range(100):
            state = anywhere.remote(trace, state)
        finish(state)
        return state

    node = cluster.start_model(**SPOT)
    handle = get(plan.remote())
    node.kill()
    assert digest(get(handle)) == digest(noise(0) + 100)
    assert trace.count("step") == 100


def test_a_generator_hands_over_each_step_of_a_chain_and_none_runs_twice(local, trace):
    @handing_over
    def states():
        state = tenure.put(noise(0, 4 * KIB))
        for _ in range(200):
            state = step.remote(trace, state)
            finish(state)
            yield state

    for count, item in enumerate(states.remote(), 1):
        assert digest(get(get(item))) == digest(noise(0, 4 * KIB) + count)
    assert trace.count("step") == 200


def test_originals_and_twins_are_reclaimed(cluster, trace):
    cluster.start(2, **SPOT)
    plan = tenure.remote(lambda seed: [tenure.put(noise(seed)), step.remote(trace, make.remote(trace, seed))])
    handles = get([plan.remote(seed) for seed in range(8)])
    finish(*(handle for pair in handles for handle in pair))
    del handles
    cluster.wait_until_empty()


def test_an_unfinished_call_of_an_actor_outlives_the_worker_that_handed_it_over(local, trace):
    @tenure.remote(num_cpus=0)
    class Clerk:
        def answer(self):
            trace.stop_at("gate")
            return 1

    clerk = Clerk.remote()
    pid, call = get(handing_over(lambda: (os.getpid(), clerk.answer.remote())).remote())
    trace.wait_for("gate")
    kill(pid)
    trace.open("gate")
    assert get(call) == 1


@tenure.remote(num_cpus=0)
class Account:
    def __init__(self):
        self.balance = 0

    def add(self, amount):
        self.balance += amount

    def total(self, extras):
        return self.balance + sum(tenure.get(extras))

    def keep(self, handles):
        self.kept = handles

    def give_back(self):
        return self.kept


def test_a_call_that_outlives_its_worker_comes_after_that_workers_earlier_calls(local, trace):
    account = Account.remote()

    @handing_over
    def plan():
        account.add.remote(gated.remote(trace, "gate", 1))
        return os.getpid(), add.remote(account.total.remote([tenure.put(10)]), 100)

    pid, total = get(plan.remote())
    trace.wait_for("gate")
    kill(pid)
    trace.open("gate")
    assert get(total) == 111


def test_a_call_is_lost_with_its_workers_other_results(cluster, trace):
    cluster.start(cpus=4)
    keeper, account = Account.remote(), Account.remote()

    @handing_over
    def plan():
        tenure.get(keeper.keep.remote([tenure.put(1), gated.remote(trace, "other")]))
        account.add.remote(gated.remote(trace, "gate", 1))
        return os.getpid(), account.total.remote([])

    pid, total = get(plan.remote())
    others, other_pid = get(keeper.give_back.remote()), trace.wait_for("other").pid
    kill(pid)
    for handle in others:
        with pytest.raises(OwnerLostError):
            tenure.get(handle, timeout=10)
    eventually(lambda: not is_running(other_pid), "the other task to stop")
    trace.open("gate")
    with pytest.raises(OwnerLostError):
        tenure.get(total, timeout=10)


def test_an_unfinished_call_of_an_actor_outlives_the_machine_that_handed_it_over(cluster, trace):
    doomed, lasting = cluster.start(2)
    account, wait = Account.options(**lasting.pin).remote(), gated.options(**lasting.pin)

    @tenure.remote(hand_over=True, **doomed.pin)
    def plan():
        account.add.remote(wait.remote(trace, "gate", 1))
        return account.total.remote([])

    total = get(plan.remote())
    trace.wait_for("gate")
    doomed.kill()
    trace.open("gate")
    assert get(total) == 1


def test_a_child_that_writes_a_file_runs_again_soon_after_its_lenders_death(local, tmp_path):
    write = tenure.remote(lambda: time.sleep(2) or (tmp_path / "output").write_text("x"))
    pid, child = get(handing_over(lambda: (os.getpid(), write.remote())).remote())
    os.kill(pid, signal.SIGKILL)
    assert tenure.wait([child], timeout=10)[0], "the child waits"


OPEN_CASES = {
    "test_an_unfinished_call_of_an_actor_outlives_the_machine_that_handed_it_over": "twins-51",
}

EXPECTED_ERRORS = {
    "test_an_unfinished_call_of_an_actor_outlives_the_machine_that_handed_it_over": "has died or left",
}
