"""What descends from an attempt that has been given up spoils no file, and a lost node uses no time limit (R23, R25, W70)."""

import os
import time

import pytest
from cluster import wait_until
from harness.calls import submit
from harness.stage import Stage

import tenure
from support.marks import REPRODUCTION
from support.scenes.loans import flag
from support.scenes.written_files import cut_off, hold_on, stays_whole, write_in_parts

pytestmark = REPRODUCTION


def write_through_a_child(path, held_on):
    tenure.get(submit(write_in_parts, path, "open", held_on))


def submit_after_a_wait(held_on):
    tenure.get(submit(flag("warm").touch))  # A new worker would wait for its driver in any case.
    hold_on(held_on)
    tenure.get(submit(flag(f"child on {os.environ['ACCEPTANCE_NODE']}").touch))


def a_child_is_about_to_write_behind_a_cut():
    stage = Stage(0, networked=True)
    node, path = stage.add_node(), flag("rows")
    result = submit(write_through_a_child, path, node.name)
    wait_until(flag("held").exists, 30, "the first child")
    cut_off(stage, node)
    tenure.get(result, timeout=60)
    flag("go on").touch()
    stays_whole(path, 1)


def test_a_child_on_its_parents_side_of_a_cut_does_not_empty_a_finished_file(sandboxed):
    sandboxed(a_child_is_about_to_write_behind_a_cut)


def an_attempt_is_about_to_submit_on_a_stopped_node():
    stage = Stage(0)
    node = stage.add_node()
    result = submit(submit_after_a_wait, node.name)
    wait_until(flag("held").exists, 30, "the first attempt")
    node.process.suspend()
    stage.add_node()
    tenure.get(result, timeout=60)
    flag("go on").touch()
    node.process.resume()
    time.sleep(3)
    assert not flag(f"child on {node.name}").exists()


def test_an_attempt_that_has_been_given_up_submits_no_task(sandboxed):
    sandboxed(an_attempt_is_about_to_submit_on_a_stopped_node)


def write_rows_late(is_late):
    if is_late:
        wait_until(flag("go on").exists, 60, "the word to go on")
    with open(flag("rows"), "wb") as file:
        if is_late:
            flag("reopened").touch()
            time.sleep(2)
        file.write(b"\n" * 50)


def hand_down(depth, is_late):
    return [submit(hand_down, depth - 1, is_late) if depth else submit(write_rows_late, is_late)]


def fail_once_after_submitting(depth):
    is_first = not flag("tried").exists()
    flag("tried").touch()
    [handle] = hand_down(depth, is_first)
    for _ in range(depth):
        [handle] = tenure.get(handle)
    if is_first:
        raise ConnectionError
    tenure.get(handle)


def a_job_ends_while_a_descendant_of_an_earlier_try_writes(depth):
    stage = Stage(0)
    stage.add_node(), stage.add_node()
    tenure.get(submit(fail_once_after_submitting, depth, retry_exceptions=True), timeout=60)
    flag("go on").touch()
    wait_until(flag("reopened").exists, 30, "the file to be opened again")
    time.sleep(1)  # Word that it is a repeat passes down the tree, and nothing shows when it has arrived.
    tenure.shutdown()
    assert flag("rows").stat().st_size == 50


@pytest.mark.parametrize("depth", [0, 2])
def test_the_end_of_a_job_waits_for_the_descendants_of_an_earlier_try(sandboxed, depth):
    sandboxed(a_job_ends_while_a_descendant_of_an_earlier_try_writes, depth)


def slow_to_rebuild():
    if flag("made").exists():
        time.sleep(6)
    flag("made").touch()
    return bytes(1 << 20)


def measure_through_a_child(handles):
    return tenure.get(submit(len, handles[0]))


def a_timed_task_waits_for_a_child_whose_input_is_lost():
    stage = Stage(0)
    node = stage.add_node()
    value = submit(slow_to_rebuild)
    tenure.wait([value], fetch_local=False)
    node.kill()
    stage.add_node()
    assert (
        tenure.get(submit(measure_through_a_child, [value], timeout=3, max_retries=0), timeout=60) == 1 << 20
    )


def test_a_rebuild_that_delays_a_child_does_not_count_against_its_parents_time_limit(sandboxed):
    sandboxed(a_timed_task_waits_for_a_child_whose_input_is_lost)


OPEN_CASES = {
    "test_a_rebuild_that_delays_a_child_does_not_count_against_its_parents_time_limit": "R25",
}


EXPECTED_ERRORS = {
    "test_a_rebuild_that_delays_a_child_does_not_count_against_its_parents_time_limit": "TaskTimeoutError",
}
