"""An attempt that a confined one has beaten runs on, and its task's files must be there once it has ended."""

import time

import pytest

import tenure


def replace(path, trace):
    """It is safe to repeat, and to kill at any point."""
    trace.stop_at(f"run{trace.note('begun')}")
    if path.exists():
        path.unlink()
    with tenure.output(path) as draft:
        draft.write_text("rows")


def skip(path, trace):
    """It is safe to repeat, but not to kill between its two files."""
    if (index := path.with_suffix(".index")).exists():
        return
    with tenure.output(index) as draft:
        draft.write_text("index")
    trace.stop_at("run1")
    with tenure.output(path) as draft:
        draft.write_text("rows")


@pytest.mark.parametrize("pauses", [False, True], ids=["control", "pause"])
@pytest.mark.parametrize("task", [replace, skip])
def test_a_finished_tasks_file_outlasts_its_beaten_attempt(cluster, trace, tmp_path, task, pauses):
    nodes, path = cluster.start(2), tmp_path / "report.txt"
    trace.open("run2")
    answer = tenure.remote(task).remote(path, trace)
    first = trace.wait_for("run1")
    if pauses:
        [node] = [it for it in nodes if it.name == first.node]
        node.pause()
        tenure.wait([answer], timeout=5)
        node.resume()
        time.sleep(1)
    trace.open("run1")
    tenure.get(answer, timeout=60)
    time.sleep(3)
    assert path.exists(), "the task has succeeded, and its file is missing"
