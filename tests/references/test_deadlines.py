"""Hangs, and breaches of promise 3 (memory back within 30 s) and promise 4 (`OwnerLostError` within 10 s).

Each test plays the function above it in a sandbox, where that function is also the first driver.
"""

import os
import pickle
import time
from pathlib import Path

import numpy as np
import psutil
import pytest
from cluster import kill_all, pause_all
from harness import MIB, OWNER_LOST_LIMIT_S, RECLAIM_LIMIT_S, puppet, require
from harness.calls import OWNER_LOST, TIMED_OUT, error_name, get, in_background, submit
from harness.sandbox import scratch
from harness.stage import Stage, shared_memory_bytes

import tenure
from support.marks import REPRODUCTION
from support.scenes.deadlines import (
    await_note,
    comes_true,
    count,
    keep,
    make_large,
    note,
    require_reclaimed,
    wrap,
)

pytestmark = REPRODUCTION

LIMIT_S = OWNER_LOST_LIMIT_S + 2  # with some allowance for a busy machine
HUNG = "no answer"
POWER_CUT, NO_HEAD = "two_of_three_machines_lose_power", "the_head_and_two_nodes_are_killed"


def outcome(call, seconds):
    """What `call()` returns, or the name of its error, or HUNG."""
    future = in_background(call)
    try:
        return future.result(seconds)
    except Exception as error:
        return error_name(error) if future.done() else HUNG


def lend():
    """The worker, and a handle that it owns."""
    return os.getpid(), tenure.put(np.ones(MIB, np.uint8))


def echo(value):
    return value


def size_of(value):
    return len(value)


def size_of_first(handles):
    return len(tenure.get(handles[0]))


def add_remote_drivers(stage, number=1):
    """Drivers that share a machine of their own, and what cuts that machine's power."""
    host = stage.network.add_host()
    drivers = [puppet.Driver(f"driver{index}", host.prefix) for index in range(number)]
    for driver in drivers:
        driver.call(puppet.connect, stage.cluster.address, host.address)

    def cut_power():
        stage.network.unplug(host)
        kill_all([driver.machine for driver in drivers])

    return drivers, cut_power


def lose(stage, nodes, outage):
    """Both outages leave the cluster without verdicts: for five minutes, or until somebody starts a head."""
    if outage == POWER_CUT:
        stage.unplug(*nodes)
    else:
        stage.cluster.head.kill()
    kill_all(nodes)


# Hangs


def make_model():
    await_note("model may finish")
    return np.ones(MIB, np.uint8)


def value_desk(handles):
    note(f"desk on {os.environ['ACCEPTANCE_NODE']}")
    return tenure.get(submit(size_of, handles[0]))


def value_book(desks):
    note("book")
    model = submit(make_model, num_cpus=0)
    return sum(tenure.get([submit(value_desk, [model]) for _ in range(desks)]))


def orphans_fill_the_workers(outage):
    stage = Stage(seed=0, networked=True)
    remote = stage.add_nodes(2, cpus=1)
    book = submit(value_book, 200)
    await_note("book")
    home = stage.cluster.add_node(cpus=1)  # on the head's machine
    comes_true(lambda: count(f"desk on {home.name}") >= 40, 40)  # that is its limit of workers
    lose(stage, remote, outage)
    note("model may finish")
    total = outcome(lambda: tenure.get(book), 90)
    require(total == 200 * MIB, f"the job, which needs no lost handle, gave {total} in 90 s")


@pytest.mark.parametrize("outage", [POWER_CUT, NO_HEAD])
def test_a_nested_job_finishes_after_its_parent_task_is_lost_with_no_verdict(sandboxed, outage):
    """The dead parent's children stay blocked, fill the surviving node's workers and outrank the parent's
    next attempt. The job then runs no task at all, for five minutes after a power cut, and for ever with no
    head."""
    sandboxed(orphans_fill_the_workers, outage, seconds=240)


def an_orphan_is_queued_beside_its_parents_next_attempt():
    stage = Stage(seed=0, networked=True)
    remote = stage.add_node(cpus=1)
    book = submit(value_book, 200)
    await_note("book")
    home = stage.add_node(cpus=1)
    comes_true(lambda: count(f"desk on {home.name}") >= 40, 40)
    stage.cluster.head.kill()
    time.sleep(2)  # A driver that knows its head to be down acts on a refused link at once.
    remote.kill()
    note("model may finish")
    total = outcome(lambda: tenure.get(book), 45)
    require(total == 200 * MIB, f"the job, which needs no lost handle, gave {total} in 45 s")


def test_a_nested_job_finishes_though_an_orphan_starts_after_its_parents_next_attempt(sandboxed):
    """The orphan was then the newest blocked task, and the new children waited behind the old ones for ever."""
    sandboxed(an_orphan_is_queued_beside_its_parents_next_attempt)


def slow_input():
    time.sleep(3)
    return 1


def add(a, b):
    return a + b


def poll(handles):
    while not tenure.wait(handles, timeout=0.01)[0]:
        pass
    return tenure.get(handles[0])


def tasks_poll():
    Stage(seed=0).add_node(cpus=4)
    first = submit(slow_input)
    total = submit(add, submit(echo, first), submit(echo, first))
    pollers = [submit(poll, [total]) for _ in range(64)]
    value = outcome(lambda: sum(tenure.get(pollers)), 15)
    require(value == 128, f"3 s of work gave {value} in 15 s")


def test_tasks_that_wait_with_a_short_timeout_let_the_awaited_task_run(sandboxed):
    """With no fault at all, tasks that loop on `wait(timeout=0.01)` keep the task that they wait for from
    getting a worker. The job hangs with every CPU free, unless the machine happens to stall."""
    sandboxed(tasks_poll)


def node_name():
    return os.environ["ACCEPTANCE_NODE"]


def workers_cannot_be_forked():
    stage = Stage(seed=0)
    nodes = stage.cluster.add_nodes(2, cpus=2)
    stage.cluster.wait_for_nodes()
    time.sleep(1)
    favourite = get(submit(node_name))
    for process in next(node for node in nodes if node.name == favourite).processes()[1:]:
        process.suspend()
    value = outcome(lambda: tenure.get(submit(echo, 1, timeout=5)), 45)
    require(value == 1, f"with a healthy node idle, a task gave {value} in 45 s")


def test_a_task_leaves_a_node_whose_fork_server_is_stuck(sandboxed):
    """The node's fork server and worker are stopped, as by `killall -STOP python` or a dead network disk.
    A task waits there for ever beside an idle node, and its `timeout=` never starts to count."""
    sandboxed(workers_cannot_be_forked)


def one_task():
    return outcome(lambda: tenure.get(submit(echo, 1)), 8)


def most_nodes_are_silent(head):
    stage = Stage(seed=0)
    nodes = stage.cluster.add_nodes(30, cpus=1, store_bytes=64 * MIB)
    stage.cluster.wait_for_nodes()
    drivers = [stage.add_driver() for _ in range(4)]  # each tries the nodes in an order of its own
    pause_all(nodes[1:])
    if head == "silent_too":
        stage.cluster.head.pause()
    time.sleep(7)
    values = [call.result() for call in [in_background(driver.call, one_task) for driver in drivers]]
    require(values == [1] * 4, f"with a healthy node idle, four jobs' tasks gave {values} in 8 s")


@pytest.mark.parametrize("head", ["alive", "silent_too"])
@pytest.mark.alone
def test_a_task_finds_the_live_node_soon_when_most_are_silent(sandboxed, head):
    """With 29 nodes of 30 silent, each job tries one after another, and an empty task commonly takes 15 to 30
    s. A live head goes on allocating them, though it has not heard them for 7 s."""
    sandboxed(most_nodes_are_silent, head)


def the_cluster_is_gone(outage):
    stage = Stage(seed=0, networked=True)
    lose(stage, stage.add_nodes(2), outage)
    log = scratch() / "driver.log"
    before = log.read_text()
    answer = outcome(lambda: tenure.get(submit(echo, 1)), 25)
    require(answer != HUNG or log.read_text() != before, "the driver had no error and no warning in 25 s")


@pytest.mark.parametrize("outage", [POWER_CUT, NO_HEAD])
def test_a_driver_is_told_that_no_node_is_left(sandboxed, outage):
    """The contract promises a warning within 10 s when no live node fits a task.
    If the nodes go without a verdict, `get` blocks and the driver prints nothing."""
    sandboxed(the_cluster_is_gone, outage)


def the_only_node_is_a_suspect_already():
    stage = Stage(seed=0, networked=True)
    nodes = stage.add_nodes(1)
    _, handle = get(submit(lend))
    stage.cluster.add_node(cpus=1)  # it answers, but does not fit the task
    stage.cluster.wait_for_nodes()
    stage.cluster.head.kill()
    stage.kill_silently(nodes[0])
    require(outcome(lambda: tenure.get(handle), LIMIT_S) == OWNER_LOST, "the owner was not missed")
    puppet.held["task"] = submit(echo, 1, **nodes[0].pin)
    log = scratch() / "driver.log"
    require(comes_true(lambda: "no node that fits it answers" in log.read_text(), LIMIT_S), "no warning")


def test_a_driver_is_warned_of_a_task_whose_nodes_fell_silent_before_it_was_submitted(sandboxed):
    sandboxed(the_only_node_is_a_suspect_already)


def work_then_kill_the_node(pid_file):
    time.sleep(8)
    note("crash")
    os.kill(int(Path(pid_file).read_text()), 9)
    time.sleep(60)


def a_slow_task_kills_the_only_node():
    node, pid_file = Stage(seed=0).add_node(cpus=1), scratch() / "pid"
    pid_file.write_text(str(node.process.pid))
    task = in_background(tenure.get, submit(work_then_kill_the_node, str(pid_file)))
    while not task.done():
        if node.process.poll() is not None:
            require(count("crash") <= 16, f"the task has brought the node down {count('crash')} times")
            node.start()
            pid_file.write_text(str(node.process.pid))
        time.sleep(0.1)
    require(isinstance(task.exception(), tenure.exceptions.NodeCrashedError), repr(task.exception()))


def test_a_slow_task_that_keeps_killing_the_only_node_fails(sandboxed):
    """A task that kills its node after 8 s does so over 16 times. One that takes over 80 s is retried for
    ever."""
    sandboxed(a_slow_task_kills_the_only_node, seconds=900)


def nest(pin):
    return [tenure.put([get(submit(lend, **pin))[1]])]


def an_inner_handles_owner_is_silent():
    outer_node, inner_node = Stage(seed=0).add_nodes(2)
    [outer] = get(submit(nest, inner_node.pin, **outer_node.pin))
    inner_node.pause()
    answer = outcome(lambda: len(tenure.get(outer, timeout=1)), 4)
    require(answer in (1, TIMED_OUT), f"get(timeout=1) gave {answer} in 4 s")


def test_get_keeps_its_timeout_when_a_handle_inside_the_value_has_a_silent_owner(sandboxed):
    """`get(timeout=1)` returns only with the verdict, after 6 s, or after 8 s with no head."""
    sandboxed(an_inner_handles_owner_is_silent)


# Promise 4


def an_owner_dies_with_no_verdict(outage, way):
    stage = Stage(seed=0, networked=True)
    remote = stage.add_nodes(2)
    home = stage.cluster.add_node(cpus=2)  # on the head's machine
    get(submit(echo, 1, **home.pin))
    _, handle = get(submit(lend, **remote[0].pin))
    name = pickle.dumps(get(submit(lend, **remote[0].pin))[1])
    time.sleep(0.5)  # for the owner to hear that this driver has let go of the named handle
    lose(stage, remote, outage)
    read = {
        "as_an_argument": lambda: tenure.get(submit(size_of, handle, **home.pin)),
        "by_get_in_a_task": lambda: tenure.get(submit(size_of_first, [handle], **home.pin)),
        "by_its_pickled_name": lambda: tenure.get(pickle.loads(name)),
    }[way]
    answer = outcome(read, LIMIT_S)
    require(answer == OWNER_LOST, f"the read gave {answer} in {LIMIT_S} s")


@pytest.mark.parametrize("way", ["as_an_argument", "by_get_in_a_task", "by_its_pickled_name"])
@pytest.mark.parametrize("outage", [POWER_CUT, NO_HEAD])
def test_every_way_to_read_a_dead_owners_handle_fails_in_time_with_no_verdict(sandboxed, outage, way):
    """A direct `get` fails after 8 s. These take 309 s after the power cut, and never end with no head."""
    sandboxed(an_owner_dies_with_no_verdict, outage, way)


def read_on_cue(handles):
    (scratch() / "reader").write_text(str(os.getpid()))
    note("reader began")
    await_note("read")
    try:
        tenure.get(handles[0])
    finally:
        note("read ended")


def start_reader(reader_pin, lender_pin):
    handle = get(submit(lend, **lender_pin))[1] if lender_pin else tenure.put(np.ones(MIB))
    puppet.held["task"] = submit(read_on_cue, [handle], **reader_pin)


def a_tasks_driver_dies(owner, is_head_lost):
    stage = Stage(seed=0, networked=True)
    (reader, lender), ([driver], cut_power) = stage.add_nodes(2), add_remote_drivers(stage)
    driver.call(start_reader, reader.pin, lender.pin if owner == "a_worker" else None)
    await_note("reader began")
    worker = puppet.Process(int((scratch() / "reader").read_text()))
    cut_power()
    if is_head_lost:
        kill_all([stage.cluster.head, lender])
    note("read")
    limit_s = LIMIT_S if owner == "a_worker" or not is_head_lost else RECLAIM_LIMIT_S
    has_ended = comes_true(lambda: count("read ended") or not worker.is_alive(), limit_s)
    require(has_ended, f"the task's read had not ended after {limit_s} s")


@pytest.mark.parametrize("owner", ["a_worker", "the_driver"])
def test_a_tasks_read_of_a_dead_owners_handle_ends_when_head_and_driver_are_lost_too(sandboxed, owner):
    """`WorkerIsolated`: the task stays blocked in `get`, with its inputs pinned, until somebody starts a
    head."""
    sandboxed(a_tasks_driver_dies, owner, True)


def an_owner_dies_while_its_fork_server_is_stopped():
    Stage(seed=0).add_node()
    pid, handle = get(submit(lend))
    psutil.Process(pid).parent().suspend()
    os.kill(pid, 9)
    time.sleep(LIMIT_S)
    answer = outcome(lambda: len(tenure.get(handle)), 2)
    require(answer == OWNER_LOST, f"{LIMIT_S} s after its owner's death, the read gave {answer}")


def test_a_workers_death_is_noticed_while_the_fork_server_is_stuck(sandboxed):
    """Only the fork server reports a worker's death, so its handles go on reading as if it lived."""
    sandboxed(an_owner_dies_while_its_fork_server_is_stopped)


def read_many_on_cue():
    handles = [tenure.put(number) for number in range(1_000_000)]
    tenure.wait(handles, num_returns=len(handles))
    note("ready")
    await_note("read")
    return len(tenure.get(handles))


def read_until_it_fails(handle):
    while True:
        tenure.get(handle)
        time.sleep(0.1)


def an_owner_dies_on_a_busy_node():
    core = max(os.sched_getaffinity(0))
    beside_a_hog = ["sh", "-c", f'taskset -c {core} sh -c "while :; do :; done" & exec "$@"', "sh"]
    node = Stage(seed=0).add_node(cpus=3, prefix=beside_a_hog)
    submit(read_many_on_cue)
    await_note("ready")
    pid, handle = get(submit(lend))
    for thread in node.process.threads():
        if Path(f"/proc/{thread.id}/comm").read_text() == "tenure-node\n":
            os.sched_setaffinity(thread.id, {core})
            os.sched_setscheduler(thread.id, os.SCHED_IDLE, os.sched_param(0))
    note("read")
    comes_true(lambda: outcome(lambda: len(tenure.get(handle)), 6) != MIB, 60)  # until the long step
    os.kill(pid, 9)
    answer = outcome(lambda: read_until_it_fails(handle), LIMIT_S)
    require(answer == OWNER_LOST, f"the read gave {answer} in {LIMIT_S} s")


def test_a_read_fails_in_time_when_the_dead_owners_node_is_in_one_long_step(sandboxed):
    """The node is short of CPU, and takes a large call in one step. Its heartbeats are repeated meanwhile, so
    the head vouches for it, and the read waits until the node has been in that step for 26 s."""
    sandboxed(an_owner_dies_on_a_busy_node)


# Promise 4, where it can be kept only if "a driver that is cut off for 15 s loses no work and no handle" is narrowed


def borrow():
    puppet.held["handle"] = get(submit(lend))[1]


def read_borrowed():
    return outcome(lambda: len(tenure.get(puppet.held["handle"])), LIMIT_S)


def the_whole_cluster_loses_power():
    stage = Stage(seed=0, networked=True)
    node, ([driver], _) = stage.add_node(), add_remote_drivers(stage)
    driver.call(borrow)
    stage.network.unplug(stage.network.hosts[-1])
    kill_all([stage.cluster.head, node])
    answer = driver.call(read_borrowed)
    require(answer == OWNER_LOST, f"the read gave {answer} in {LIMIT_S} s")


def test_a_driver_that_hears_nobody_is_told_of_a_dead_owner_in_time(sandboxed):
    """`DriverIsolated`: the read fails after 19 s."""
    sandboxed(the_whole_cluster_loses_power)


def test_a_tasks_read_of_its_dead_drivers_handle_ends_in_time(sandboxed):
    """`OwnDriverInGracePeriod`: the read never fails, and its worker is killed after 19 s."""
    sandboxed(a_tasks_driver_dies, "the_driver", False)


def submit_child(handles):
    await_note("driver is dead")
    child = submit(size_of, handles[0])
    (scratch() / "name").write_bytes(pickle.dumps(child))
    note("named")
    time.sleep(60)


def start_parent():
    puppet.held["task"] = submit(submit_child, [tenure.put(np.ones(MIB))])
    time.sleep(2)


def another_job_waits_for_a_dead_drivers_value():
    stage = Stage(seed=0, networked=True)
    _, ([driver], cut_power) = stage.add_node(), add_remote_drivers(stage)
    driver.call(start_parent)
    cut_power()
    stage.cluster.head.kill()
    note("driver is dead")
    await_note("named")
    answer = outcome(lambda: tenure.get(pickle.loads((scratch() / "name").read_bytes())), LIMIT_S)
    require(answer == OWNER_LOST, f"the read gave {answer} in {LIMIT_S} s")


def test_another_job_is_told_in_time_that_a_workers_task_needs_its_dead_drivers_value(sandboxed):
    """The read used to wait for the driver's verdict, which takes 19 s, or until there was a head."""
    sandboxed(another_job_waits_for_a_dead_drivers_value)


# Promise 3


def work_for_long(_):
    note("working")
    time.sleep(600)


def start_long_task():
    puppet.held["task"] = submit(work_for_long, tenure.put(np.ones(64 * MIB, np.uint8)))


def a_machine_with_four_drivers_loses_power():
    stage = Stage(seed=0, networked=True)
    nodes, (drivers, cut_power) = stage.add_nodes(2, cpus=2), add_remote_drivers(stage, 4)
    for driver in drivers:
        driver.call(start_long_task)
    await_note("working", len(drivers))
    cut_power()
    require_reclaimed(nodes)


def test_dead_drivers_memory_is_reclaimed_when_they_outnumber_the_other_members(sandboxed):
    """One machine's four drivers put the head in a minority, though it hears every node.
    Their tasks keep their inputs in memory, and every CPU, for over five minutes."""
    sandboxed(a_machine_with_four_drivers_loses_power)


def the_last_holder_of_a_container_dies():
    stage = Stage(seed=0)
    home, holder = stage.add_nodes(2)
    large = submit(make_large, **home.pin)
    tenure.wait([large], fetch_local=False)
    get(submit(keep, submit(wrap, [large], **home.pin), **holder.pin))
    del large
    time.sleep(1)
    require(shared_memory_bytes(home) >= 64 * MIB, "the value is not held")
    kill_all([stage.cluster.head, holder])
    require_reclaimed([home])


def test_a_value_inside_another_owners_value_leaves_memory_with_no_head(sandboxed):
    """`ReclaimAwaitsHead`: the dead holder's container moves to disk, but what is inside it stays in
    memory."""
    sandboxed(the_last_holder_of_a_container_dies)


def return_own_handle():
    await_note("named")
    return pickle.loads((scratch() / "name").read_bytes()), make_large()


def a_value_contains_its_own_handle():
    node = Stage(seed=0).add_node()
    handle = submit(return_own_handle)
    (scratch() / "name").write_bytes(pickle.dumps(handle))
    note("named")
    tenure.wait([handle])
    del handle
    require_reclaimed([node])


def test_a_value_that_contains_its_own_handle_is_reclaimed(sandboxed):
    """Nothing else refers to it, and it stays in memory for as long as its owner lives. Failing the task
    would do."""
    sandboxed(a_value_contains_its_own_handle)


class ThisProcess:
    processes = staticmethod(lambda: [psutil.Process()])


def a_view_is_dropped_after_shutdown():
    tenure.init(num_cpus=1)
    large, small = tenure.get([tenure.put(make_large()), tenure.put(np.ones(MIB, np.uint8))])
    tenure.shutdown()
    del large
    require_reclaimed([ThisProcess])
    require(small.all(), "the remaining view has changed")


def test_a_view_that_is_dropped_after_shutdown_gives_its_memory_back(sandboxed):
    """Every value that was viewed at `shutdown` stays in memory until the last of those views has gone."""
    sandboxed(a_view_is_dropped_after_shutdown)
