"""Calls, items and per-worker generators have the guards that tasks have."""

import signal
import subprocess
import time

import numpy as np
import psutil
import pytest

import tenure
from support.tasks import finish, get
from support.trace import eventually
from tenure.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# 1. An actor's generator method yields what it has made of a provisional error.

PAUSED_DRIVER = """
    import os, time
    from pathlib import Path
    import tenure

    folder = Path(os.environ["FOLDER"])

    def length(handles):
        (folder / "began").touch()
        while not (folder / "paused").exists():
            time.sleep(0.01)
        try:
            return len(tenure.get(handles[0]))
        except Exception:
            return -1

    def lengths(handles):
        yield length(handles)

    @tenure.remote(max_restarts=-1, max_task_retries=-1)
    class Reader:
        def lengths(self, handles):
            yield length(handles)

    tenure.init()
    curve = tenure.put(bytes(5000))
    reader = Reader.remote()
    stream = (reader.lengths if os.environ["WAY"] == "actor" else tenure.remote(lengths)).remote([curve])
    while not (folder / "resumed").exists():
        time.sleep(0.05)
    time.sleep(6)
    print("answer:", tenure.get(next(stream), timeout=30))
"""


def answer_after_a_pause(cluster, script, folder, way):
    cluster.start(2)
    driver = script(PAUSED_DRIVER, TENURE_ADDRESS=cluster.address, FOLDER=str(folder), WAY=way)
    eventually((folder / "began").exists, "the read to be near")
    driver.process.send_signal(signal.SIGSTOP)
    (folder / "paused").touch()
    time.sleep(12)
    driver.process.send_signal(signal.SIGCONT)
    (folder / "resumed").touch()
    return driver.succeed().strip().splitlines()[0]


def test_a_generator_methods_fallback_for_its_paused_driver_does_not_count(cluster, script, tmp_path):
    assert answer_after_a_pause(cluster, script, tmp_path, "actor") == "answer: 5000"


def test_control_a_generators_fallback_for_its_paused_driver_does_not_count(cluster, script, tmp_path):
    assert answer_after_a_pause(cluster, script, tmp_path, "task") == "answer: 5000"


# 2. An actor's method returns the output of a subprocess that a shutdown has cut short.


def count_rows(trace):
    pause_s = 20 if trace.note("began") == 1 else 0
    command = ["sh", "-c", f"echo row; sleep {pause_s}; echo row"]
    return len(subprocess.run(command, capture_output=True, check=False).stdout.splitlines())


@tenure.remote(max_restarts=-1, max_task_retries=-1)
class Counter:
    def count_rows(self, trace):
        return count_rows(trace)


def shut_down_under(cluster, trace, is_actor):
    """The node is signalled first, as the guarantees advise."""
    [node] = cluster.start()
    call = (Counter.remote().count_rows if is_actor else tenure.remote(count_rows)).remote(trace)
    worker = psutil.Process(trace.wait_for("began").pid)
    cluster.start()
    time.sleep(0.5)
    node.process.send_signal(signal.SIGTERM)
    time.sleep(1)
    for child in worker.children(recursive=True):
        child.terminate()
    return call


def test_a_calls_answer_that_a_shutdown_has_cut_short_does_not_count(cluster, trace):
    assert get(shut_down_under(cluster, trace, is_actor=True)) == 2


def test_control_a_result_that_a_shutdown_has_cut_short_does_not_count(cluster, trace):
    assert get(shut_down_under(cluster, trace, is_actor=False)) == 2


# 3. An item relies on a rebuild, though a child of its generator may run only on one node.


def read_on(node_id):
    tied = NodeAffinitySchedulingStrategy(node_id, soft=False)
    return 2 * tenure.get(tenure.remote(scheduling_strategy=tied)(lambda: np.full(1000, 7)).remote())


def reads_on(node_id):
    yield read_on(node_id)


def read_item_after_that_node_dies(cluster, **options):
    [node] = cluster.start()
    [node_id] = [each["NodeID"] for each in tenure.nodes() if node.name in each["Resources"]]
    [item] = tenure.remote(reads_on).options(**options).remote(node_id)
    finish(item)
    time.sleep(1)
    cluster.start()
    node.kill()
    assert tenure.get(item, timeout=25)[0] == 14


def test_an_item_whose_child_was_tied_to_a_node_outlives_that_node(cluster):
    read_item_after_that_node_dies(cluster)


def test_control_a_kept_item_whose_child_was_tied_to_a_node_outlives_that_node(cluster):
    read_item_after_that_node_dies(cluster, keep=True)


# 4. Reporting a task's error closes a generator that a per-worker object holds.


def parser(has_traceback):
    def parse():
        row = None
        while True:
            try:
                row = int((yield row))
            except ValueError as error:
                row = error if has_traceback else error.with_traceback(None)

    next(coroutine := parse())
    return coroutine


@tenure.remote(max_retries=0)
def parse_line(coroutine, line):
    if isinstance(row := coroutine.send(line), Exception):
        raise row
    return row


def parse_after_a_bad_line(has_traceback):
    tenure.init(num_cpus=1)
    shared = tenure.per_worker(parser, has_traceback)
    with pytest.raises(ValueError, match="invalid literal"):
        get(parse_line.remote(shared, "x"))
    assert get(parse_line.remote(shared, "3")) == 3


def test_a_tasks_error_leaves_a_per_worker_generator_open():
    parse_after_a_bad_line(has_traceback=True)


def test_control_an_error_with_no_frame_of_its_leaves_a_per_worker_generator_open():
    parse_after_a_bad_line(has_traceback=False)
