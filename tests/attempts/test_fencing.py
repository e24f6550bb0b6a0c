"""An attempt that is out of reach cannot harm a finished task's file, and a paused driver loses no work."""

import fcntl
import os
import time

import pytest
from cluster import wait_until
from harness.calls import in_background, submit
from harness.stage import Stage

import tenure
from support.marks import REPRODUCTION
from support.scenes.loans import flag
from support.scenes.written_files import (
    cut_off,
    hold_on,
    open_natively,
    stays_whole,
    write_in_parts,
    write_rows,
)

pytestmark = REPRODUCTION


def an_attempt_is_about_to_write_on_a_silent_node(fault, way):
    stage = Stage(0, networked=fault == "cut")
    node, path = stage.add_node(), flag("rows")
    result = submit(write_in_parts, path, way, node.name)
    wait_until(flag("held").exists, 30, "the first attempt")
    if fault == "cut":
        heal = cut_off(stage, node)
    else:  # Only the node's own process is stopped, so its worker runs on.
        node.process.suspend()
        heal = node.process.resume
        stage.add_node()
    tenure.get(result, timeout=60)
    if fault != "short stop":
        wait_until(lambda: stage.live_nodes() == 1, 30, "the verdict")
    flag("go on").touch()
    stays_whole(path, 1)
    heal()
    stays_whole(path, 1)
    tenure.get(submit(os.getpid, num_cpus=2, **node.pin), timeout=25)  # Its old worker is dead by then.
    stays_whole(path, 1)


@pytest.mark.parametrize(
    ("fault", "way"),
    [
        ("stop", "open"),
        ("stop", "remove"),
        ("stop", "subprocess"),
        ("cut", "open"),
        ("short stop", "open"),
        ("stop", "append"),
        ("short stop", "append"),
    ],
)
def test_a_silent_nodes_attempt_does_not_empty_the_file_of_a_finished_task(sandboxed, fault, way):
    sandboxed(an_attempt_is_about_to_write_on_a_silent_node, fault, way)


class SlowToLoad:
    def __init__(self, node):
        self.node = node

    def __reduce__(self):
        return hold_on, (self.node,)


SLOW_START = """
import os, sys, time

def hold_before_the_first_order(frame, event, function):
    if event == "c_call" and function.__name__ == "serve":
        sys.setprofile(None)
        open({held!r}, "a").close()
        while not os.path.exists({go_on!r}):
            time.sleep(0.01)

os.register_at_fork(after_in_child=lambda: sys.setprofile(hold_before_the_first_order))
"""


def write_natively(path, _):
    flag(f"ran on {os.environ['ACCEPTANCE_NODE']}").touch()
    write_rows(open_natively(path), 50, 0)


def a_worker_is_slow_to_begin(delay):
    """The delay stands for a wait for the driver's code, which a cut holds up."""
    stage, path = Stage(0, networked=True), flag("rows")
    if delay == "start":
        (folder := flag("site")).mkdir()
        text = SLOW_START.format(held=str(flag("held")), go_on=str(flag("go on")))
        (folder / "sitecustomize.py").write_text(text)
        usual = os.environ["PYTHONPATH"]
        os.environ["PYTHONPATH"] = f"{folder}:{usual}"
    host, other = stage.network.add_host(), stage.network.add_host()
    node = stage.cluster.add_node(1, host=host.address, prefix=host.prefix)
    if delay == "start":
        os.environ["PYTHONPATH"] = usual
    else:
        tenure.get(submit(os.getpid))
    result = submit(write_natively, path, SlowToLoad(node.name) if delay == "load" else None)
    wait_until(flag("held").exists, 30, "the first attempt")
    time.sleep(0.2)  # for the node to assign it
    heal = stage.network.cut([host], [stage.network.hub, other])
    stage.cluster.add_node(1, host=other.address, prefix=other.prefix)
    tenure.get(result, timeout=60)
    flag("go on").touch()
    time.sleep(0.5)
    heal()
    tenure.get(submit(os.getpid, **node.pin), timeout=40)
    assert not flag(f"ran on {node.name}").exists(), "a task began after it had succeeded elsewhere"


@pytest.mark.parametrize("delay", ["start", "load"])
def test_an_attempt_whose_worker_was_held_up_does_not_begin_after_its_task_has_succeeded(sandboxed, delay):
    sandboxed(a_worker_is_slow_to_begin, delay)


def rewrite_when_told():
    with open(flag("runs"), "ab") as runs:
        runs.write(b"\n")
    flag("rows").write_bytes(b"old")
    hold_on(os.environ["ACCEPTANCE_NODE"])
    flag("computed").touch()
    write_rows(flag("rows"), 50, 0)


def read_a_task_with_a_time_limit():
    return tenure.get(submit(rewrite_when_told, timeout=8, max_retries=0))


def a_driver_is_paused_as_its_task_rewrites_a_file():
    stage = Stage(0)
    stage.add_node()
    driver = stage.add_driver()
    outcome = in_background(driver.call, read_a_task_with_a_time_limit)
    wait_until(flag("held").exists, 30, "the task")
    driver.machine.pause()
    time.sleep(1.5)
    flag("go on").touch()
    wait_until(flag("computed").exists, 5, "the task to run on")
    time.sleep(10)
    driver.machine.resume()
    outcome.result(30)
    assert (flag("runs").stat().st_size, flag("rows").stat().st_size) == (1, 50)


def test_a_task_that_waits_for_its_paused_driver_keeps_its_work_and_does_not_time_out(sandboxed):
    sandboxed(a_driver_is_paused_as_its_task_rewrites_a_file)


def rewrite_under_a_lock(held_on):
    with open(flag("lock"), "ab") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        flag("rows").write_bytes(b"old")
        hold_on(held_on)
        write_rows(flag("rows"), 50, 0)


def an_attempt_holds_a_lock_behind_a_cut():
    stage = Stage(0, networked=True)
    node = stage.add_node()
    result = submit(rewrite_under_a_lock, node.name, max_retries=0)
    wait_until(flag("held").exists, 30, "the first attempt")
    cut_off(stage, node)
    time.sleep(1.5)  # for the lease to end
    flag("go on").touch()
    tenure.get(result, timeout=60)
    stays_whole(flag("rows"), 1)


def test_an_attempt_that_waits_behind_a_cut_does_not_keep_a_lock_from_its_replacement(sandboxed):
    sandboxed(an_attempt_holds_a_lock_behind_a_cut)


def append_when_told():
    with open(flag("runs"), "ab") as runs:
        runs.write(b"\n")
    write_in_parts(flag("rows"), "append", os.environ["ACCEPTANCE_NODE"])


def read_a_task_that_appends():
    return tenure.get(submit(append_when_told))


def a_driver_is_paused_for_long_as_its_task_appends():
    stage = Stage(0)
    stage.add_node()
    driver = stage.add_driver()
    outcome = in_background(driver.call, read_a_task_that_appends)
    wait_until(flag("held").exists, 30, "the task")
    stage.cluster.head.kill()
    driver.machine.pause()
    flag("go on").touch()
    time.sleep(45)  # The task ends well within its lease, and its outcome waits for the driver.
    driver.machine.resume()
    outcome.result(60)
    assert (sizes := [flag(it).stat().st_size for it in ("rows", "runs")]) == [50, 1], sizes


def test_a_task_that_appends_runs_once_through_a_long_pause_of_its_driver(sandboxed):
    sandboxed(a_driver_is_paused_for_long_as_its_task_appends)


def read_a_task_that_takes_both_cpus():
    return tenure.get(submit(rewrite_when_told, num_cpus=2, max_retries=0))


def a_driver_is_silent_with_no_head(fate):
    stage = Stage(0)
    stage.add_node()
    tenure.get(submit(os.getpid))
    driver = stage.add_driver()
    outcome = in_background(driver.call, read_a_task_that_takes_both_cpus)
    wait_until(flag("held").exists, 30, "the task")
    stage.cluster.head.kill()
    driver.machine.kill() if fate == "dead" else driver.machine.pause()
    time.sleep(1.5)  # for the lease to end
    flag("go on").touch()
    tenure.get(submit(os.getpid), timeout=60)
    if fate == "paused":
        driver.machine.resume()
        outcome.result(30)
        assert flag("rows").stat().st_size == 50


@pytest.mark.parametrize("fate", ["dead", "paused"])
def test_a_task_that_waits_for_a_driver_on_which_no_verdict_comes_gives_up_its_cpus(sandboxed, fate):
    sandboxed(a_driver_is_silent_with_no_head, fate)
