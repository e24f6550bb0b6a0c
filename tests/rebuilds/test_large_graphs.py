"""One job's large graphs: hand-overs, running totals, shuffles and batches.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import itertools
import subprocess
import sys
import time

import numpy as np
import pytest

import tenure
from support import KIB, MIB
from support.clusters import SPOT

# brink-1: the rebuild of a result that was handed over


@tenure.remote
def filled(value, size):
    return np.full(size // 8, value, dtype=np.int64)


@tenure.remote
def add(total, part, seconds=0):
    time.sleep(seconds)
    return total + part


@tenure.remote
def first(array):
    return int(array[0])


PARTS = 150


def running_total():
    """It never has more than three values of 4 MiB at a time."""
    total = filled.remote(0, 4 * MIB)
    for index in range(PARTS):
        total = add.remote(total, filled.remote(index, 4 * MIB))
        tenure.wait([total], fetch_local=False)
    return [total]


def small_disk(cluster, mib):
    """The options of a node that has a disk of its own, of this size."""
    folder = cluster.folder / f"n{len(cluster.nodes)}"
    script = f'mount -t tmpfs -o size={mib}m,mode=700 none {folder} && exec "$@"'
    return {"prefix": ("unshare", "--mount", "sh", "-c", script, "sh")}


def lose_a_running_total(cluster, is_handed_over, disk_mib=None):
    def start():
        return cluster.start(store_bytes=64 * MIB, **(small_disk(cluster, disk_mib) if disk_mib else {}))[0]

    node = start()
    if is_handed_over:
        [total] = tenure.get(tenure.remote(hand_over=True)(running_total).remote())
    else:
        [total] = running_total()
    assert tenure.get(first.remote(total)) == sum(range(PARTS))
    time.sleep(1.5)  # The figures come with a heartbeat.
    assert cluster.total("spilled_bytes_total") <= 16 * MIB
    node.kill()
    start()
    assert tenure.get(first.remote(total), timeout=45) == sum(range(PARTS))
    time.sleep(1.5)
    assert cluster.total("spilled_bytes_total") <= 64 * MIB


@pytest.mark.privileged
def test_brink_1_a_handed_over_result_is_rebuilt_on_a_node_like_the_one_that_made_it(cluster):
    lose_a_running_total(cluster, is_handed_over=True, disk_mib=128)


@pytest.mark.privileged
def test_control_1_the_drivers_own_result_is_rebuilt_on_such_a_node(cluster):
    lose_a_running_total(cluster, is_handed_over=False, disk_mib=128)


def test_brink_1_a_handed_over_result_is_rebuilt_in_about_the_room_of_its_first_run(cluster):
    lose_a_running_total(cluster, is_handed_over=True)


def test_control_1_the_drivers_own_result_is_rebuilt_in_that_room(cluster):
    lose_a_running_total(cluster, is_handed_over=False)


# brink-2: one handle with a million pending ancestors


@tenure.remote
def opening(trace):
    trace.stop_at("opening")
    return 0


@tenure.remote
def next_day(value):
    return value + 1


@tenure.remote
def total_of(*values):
    return sum(values)


CHAINS, DEPTH = 24_000, 50


@tenure.remote
def plan(trace):
    """Nothing that it submits can end before the gate opens, as with steps that take long."""
    trace.note("plan")
    start, ends = opening.remote(trace), []
    for _ in range(CHAINS):
        value = start
        for _ in range(DEPTH):
            value = next_day.remote(value)
        ends.append(value)
    return [total_of.remote(*ends)]


def plan_a_large_book(cluster, trace, **node_options):
    cluster.start(2, **node_options)
    planned, deadline = plan.remote(trace), time.monotonic() + 120
    while not tenure.wait([planned], timeout=0.5)[0]:
        assert trace.count("plan") <= 1, "the task was started again, though nothing has failed"
        assert time.monotonic() < deadline
    trace.open("opening")
    assert tenure.get(tenure.get(planned)[0], timeout=60) == CHAINS * DEPTH


@pytest.mark.alone
def test_brink_2_a_task_on_a_spot_node_returns_a_handle_with_a_million_pending_ancestors(cluster, trace):
    plan_a_large_book(cluster, trace, **SPOT)


@pytest.mark.alone
def test_control_2_a_task_on_another_node_returns_that_handle(cluster, trace):
    plan_a_large_book(cluster, trace)


# brink-3: each task returns the handle of the next


@tenure.remote
def step(left):
    time.sleep(0.01)
    return step.remote(left - 1) if left else "done"


def follow_chains(cluster, **node_options):
    """The 972 tasks sleep for under 2 s in all on each CPU."""
    cluster.start(3, **node_options)
    deadline = time.monotonic() + 45
    for value in [step.remote(80) for _ in range(12)]:
        while isinstance(value, tenure.ObjectRef):
            value = tenure.get(value, timeout=max(0, deadline - time.monotonic()))
        assert value == "done"
    assert sum(sum(node.process.cpu_times()[:2]) for node in cluster.nodes) < 15


def test_brink_3_chains_of_returned_handles_can_be_followed_on_spot_nodes(cluster):
    follow_chains(cluster, **SPOT)


def test_control_3_chains_of_returned_handles_can_be_followed_on_other_nodes(cluster):
    follow_chains(cluster)


# brink-4: a running total over parts from several nodes


@tenure.remote
def simulate(trace, index, size):
    time.sleep(0.1)
    with open(trace.folder / "order", "a") as order:
        order.write("+")
    return np.full(size // 8, index, dtype=np.int64)


@tenure.remote
def include(trace, total, part):
    with open(trace.folder / "order", "a") as order:
        order.write("-")
    return total + part


def sum_up(trace, count, size):
    """Returns the most parts that had been made, and not yet added."""
    total = filled.remote(0, size)
    for index in range(count):
        total = include.remote(trace, total, simulate.remote(trace, index, size))
    assert tenure.get(first.remote(total), timeout=100) == sum(range(count))
    return max(itertools.accumulate(1 if it == "+" else -1 for it in (trace.folder / "order").read_text()))


def test_brink_4_a_running_total_keeps_up_with_its_parts_on_four_nodes(cluster, trace):
    cluster.start(4, cpus=2)
    assert sum_up(trace, 800, 8 * KIB) <= 200


def test_control_4_it_keeps_up_on_one_node_with_as_many_cpus(cluster, trace):
    cluster.start(1, cpus=8)
    assert sum_up(trace, 800, 8 * KIB) <= 200


@pytest.mark.privileged
def test_brink_4_a_running_total_does_not_fill_the_stores_and_disks_of_four_nodes(cluster, trace):
    for _ in range(4):
        cluster.start(cpus=2, store_bytes=32 * MIB, **small_disk(cluster, 64))
    sum_up(trace, 800, MIB)


@pytest.mark.privileged
def test_control_4_it_fits_one_node_with_as_many_cpus_and_as_much_room(cluster, trace):
    cluster.start(cpus=8, store_bytes=128 * MIB, **small_disk(cluster, 256))
    sum_up(trace, 800, MIB)


# brink-5: the lost results of a shuffle are read one by one

MAPPERS, REDUCERS, BLOCK_BYTES = 24, 48, 256 * KIB


@tenure.remote(num_returns=REDUCERS, scheduling_strategy="SPREAD")
def mapper(trace, index):
    trace.note("mapper")
    return [np.full(BLOCK_BYTES // 8, 1000 * index + part, dtype=np.int64) for part in range(REDUCERS)]


@tenure.remote(scheduling_strategy="SPREAD")
def reducer(trace, *blocks):
    trace.note("reducer")
    return sum(blocks)


def mappers_run_again(cluster, trace, read):
    """The blocks take 288 MiB, and the stores have 192 MiB. One of three nodes is lost after the shuffle has finished."""
    nodes = cluster.start(3, store_bytes=64 * MIB)
    blocks = [mapper.remote(trace, index) for index in range(MAPPERS)]
    sums = [reducer.remote(trace, *(row[part] for row in blocks)) for part in range(REDUCERS)]
    del blocks
    tenure.wait(sums, num_returns=REDUCERS, fetch_local=False)
    assert trace.count("mapper") == MAPPERS
    made_on = [note.node for note in trace.notes("reducer")]
    max(nodes, key=lambda node: made_on.count(node.name)).kill()
    expected = [1000 * sum(range(MAPPERS)) + MAPPERS * part for part in range(REDUCERS)]
    assert [int(value[0]) for value in read(sums)] == expected
    assert trace.count("reducer") > REDUCERS + 3
    return trace.count("mapper") - MAPPERS


def one_by_one(handles):
    return [tenure.get(handle) for handle in handles]


def test_brink_5_one_lost_node_does_not_run_each_mapper_once_for_every_lost_reducer(cluster, trace):
    assert mappers_run_again(cluster, trace, one_by_one) <= 2 * MAPPERS


def test_control_5_the_same_results_are_read_in_one_call(cluster, trace):
    assert mappers_run_again(cluster, trace, tenure.get) <= 2 * MAPPERS


# brink-6: a batch's part is larger than a store

ITEMS = 20_000


def through_a_batch(cluster, **options):
    """Each value has 256 KiB, and only the next batch reads it."""
    cluster.start(2, store_bytes=32 * MIB)
    firsts = first.map(filled.map(range(ITEMS), size=256 * KIB, **options))
    assert tenure.get(firsts, timeout=80) == list(range(ITEMS))


def test_brink_6_a_batch_of_values_that_are_far_smaller_than_the_stores_can_be_read(cluster):
    through_a_batch(cluster)


def test_control_6_the_same_batch_in_parts_of_sixteen(cluster):
    through_a_batch(cluster, chunksize=16)


# brink-7: finished results with long histories are handed over

BOOK = """
import sys

import numpy as np

import tenure

address, depth = sys.argv[1], int(sys.argv[2])
tenure.init(address=address, object_store_memory=32 << 20)
start = tenure.remote(lambda value: np.full(64 << 10, value))
next_day = tenure.remote(lambda state: state + 1)
first = tenure.remote(lambda state: int(state[0]))


@tenure.remote
def book():
    ends = [start.remote(index) for index in range(300)]
    for _ in range(depth):
        ends = [next_day.remote(state) for state in ends]
    tenure.wait(ends, num_returns=len(ends), fetch_local=False)
    return ends


ends = tenure.get(book.remote())
assert tenure.get([first.remote(end) for end in ends]) == [index + depth for index in range(300)]
"""


def run_a_book(cluster, tmp_path, depth, **node_options):
    """The ends take 150 MiB. The nodes have room for them, and the driver, which reads none, has 64 MiB."""
    cluster.start(3, **node_options)
    (tmp_path / "job").mkdir()
    (tmp_path / "job/book.py").write_text(BOOK)
    (disk := tmp_path / "drivers-disk").mkdir()
    script = f'mount -t tmpfs -o size=32m,mode=700 none {disk} && TMPDIR={disk} exec "$@"'
    command = [sys.executable, tmp_path / "job/book.py", cluster.address, str(depth)]
    ended = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", *command],
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert ended.returncode == 0, ended.stderr[-1500:]


@pytest.mark.privileged
def test_brink_7_the_ends_of_long_chains_stay_on_the_spot_nodes_that_made_them(cluster, tmp_path):
    run_a_book(cluster, tmp_path, 50, **SPOT)


@pytest.mark.privileged
def test_control_7_the_ends_of_short_chains_stay_there(cluster, tmp_path):
    run_a_book(cluster, tmp_path, 5, **SPOT)


@pytest.mark.privileged
def test_control_7_the_ends_of_long_chains_stay_on_other_nodes(cluster, tmp_path):
    run_a_book(cluster, tmp_path, 50)


OPEN_CASES = {
    "test_brink_4_a_running_total_keeps_up_with_its_parts_on_four_nodes": "brink-4?",
    "test_brink_4_a_running_total_does_not_fill_the_stores_and_disks_of_four_nodes": "brink-4",
    "test_brink_5_one_lost_node_does_not_run_each_mapper_once_for_every_lost_reducer": "brink-5?",
    "test_brink_6_a_batch_of_values_that_are_far_smaller_than_the_stores_can_be_read": "brink-6",
}

EXPECTED_ERRORS = {
    "test_brink_4_a_running_total_does_not_fill_the_stores_and_disks_of_four_nodes": "ObjectStoreFullError",
    "test_brink_6_a_batch_of_values_that_are_far_smaller_than_the_stores_can_be_read": "ObjectStoreFullError",
}
