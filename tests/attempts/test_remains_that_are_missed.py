"""A lost attempt leaves no draft, whichever of its processes wrote that, and whoever does its work again."""

import multiprocessing
import os
import signal
import threading
import time

import pytest

import tenure
from support.tasks import get
from support.trace import eventually


def total(folder):
    return sum(int(it.read_text() or 0) for it in folder.rglob("*.csv"))


@pytest.mark.parametrize("restarts", [0, 1], ids=["replaced", "control"])
def test_a_dead_nodes_draft_goes_when_its_job_writes_the_file(pair, trace, tmp_path, restarts):
    @tenure.remote(max_restarts=restarts, max_task_retries=restarts)
    class Writer:
        def write(self, path):
            with tenure.output(path) as draft:
                draft.write_text("5")
                if trace.note("begun") == 1:
                    trace.stop_at("writing")

    (folder := tmp_path / "parts").mkdir()
    writer = Writer.remote()
    written = writer.write.remote(folder / "part.csv")
    name = trace.wait_for("writing").node
    next(it for it in pair if it.name == name).kill()
    try:
        get(written)
    except tenure.exceptions.ActorDiedError:
        get(Writer.remote().write.remote(folder / "part.csv"))
    assert total(folder) == 5


@pytest.mark.parametrize("is_forked", [True, False], ids=["subprocess", "control"])
def test_the_draft_of_a_failed_tasks_helper_is_removed(local, trace, tmp_path, is_forked):
    def write(path):
        with tenure.output(path) as draft:
            draft.write_text("5")
            time.sleep(100)

    @tenure.remote(max_retries=0)
    def export(path):
        trace.note("begun")
        kind = multiprocessing.get_context("fork").Process if is_forked else threading.Thread
        (helper := kind(target=write, args=[path])).start()
        helper.join()

    (folder := tmp_path / "parts").mkdir()
    exported = export.remote(folder / "part.csv")
    eventually(lambda: total(folder), "the draft")
    os.kill(trace.wait_for("begun").pid, signal.SIGKILL)
    with pytest.raises(tenure.exceptions.WorkerCrashedError):
        get(exported)
    assert total(folder) == 0
