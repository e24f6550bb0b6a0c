"""No other attempt cuts short or empties the file of a task that succeeds."""

import os
import threading
import time

import psutil
import pytest

import tenure
from support.marks import REPRODUCTION
from support.scenes.late_faults import comes_true
from support.tasks import get

pytestmark = REPRODUCTION


# An ordinary attempt is killed in the middle of its file, though it keeps no children waiting.


@pytest.mark.parametrize("children", [3000, pytest.param(1000, id="control")])
def test_a_paused_attempt_finishes_its_file_though_the_winner_had_many_children(
    cluster, script, trace, children
):
    nodes, path = cluster.add_nodes(3), trace.folder / "rows"
    cluster.wait_for_nodes()
    source = f"""
        import os, pathlib, tenure
        from support.trace import Trace
        trace, price = Trace(pathlib.Path(os.environ["TRACE"])), tenure.remote(lambda trade: 2 * trade)

        @tenure.remote
        def export(path):
            trace.note("run")
            tenure.get([price.remote(it) for it in range({children})])
            if not path.exists():
                with open(path, "wb", buffering=0) as file:
                    file.write(b"wh")
                    trace.stop_at("half")
                    file.write(b"ole")

        tenure.init()
        tenure.get(export.remote(trace.folder / "rows"))
        trace.stop_at("done")
        """
    script(source, TRACE=str(trace.folder), TENURE_ADDRESS=cluster.address)
    name = trace.wait_for("half").node
    node = next(it for it in nodes if it.name == name)
    node.pause()
    trace.wait_for("run", 2)  # This takes about 1.3 s.
    node.resume()
    trace.wait_for("done")
    time.sleep(1)
    trace.open("half")
    comes_true(lambda: path.read_text() == "whole", 5)
    assert path.read_text() == "whole"


@tenure.remote
def export(trace, path):
    """It removes a file that it could not finish."""
    if path is None:
        return
    if trace.note("run") > 1:
        time.sleep(30)  # The backup is still computing.
    try:
        with open(path, "wb", buffering=0) as file:
            file.write(b"wh")
            trace.stop_at("half")
            file.write(b"ole")
    except KeyboardInterrupt:
        time.sleep(0.2)
        path.unlink()
        raise


@pytest.mark.parametrize("has_backup", [True, pytest.param(False, id="control")])
def test_a_plain_cancel_does_not_kill_an_attempt_that_has_a_backup(cluster, trace, tmp_path, has_backup):
    task, path = export.options(backup=has_backup), tmp_path / "rows"
    for node in cluster.start(4, cpus=1):
        get([task.options(**node.pin).remote(trace, None) for _ in range(10)])
    get([task.remote(trace, None) for _ in range(20)])
    ref = task.remote(trace, path)
    trace.wait_for("half")
    assert comes_true(lambda: trace.count("run") == 2, 30 if has_backup else 5) == has_backup
    time.sleep(0.5)
    assert psutil.pid_exists(trace.notes("run")[-1].pid)
    tenure.cancel(ref)
    time.sleep(2)
    trace.open("half")
    time.sleep(2)
    assert not path.exists() or path.read_text() == "whole"


# known-20: the children of a try that has raised run beside those of its retry.


@pytest.mark.parametrize("ending", ["raises", "long_child", pytest.param("crashes", id="control")])
def test_a_failed_trys_child_does_not_empty_the_file_of_a_finished_task(cluster, trace, tmp_path, ending):
    @tenure.remote
    def write():
        is_first = trace.note("child") == 1
        time.sleep((24 if "long" in ending else 4) * is_first)  # Its query is slow.
        with open(tmp_path / "rows", "w") as file:
            time.sleep(3 * is_first)
            file.write("whole")

    @tenure.remote(retry_exceptions=True)
    def parent():
        child = write.remote()
        if trace.note("try") == 1:
            trace.wait_for("child")
            if ending == "crashes":
                os._exit(1)
            raise ConnectionError("the database is busy")
        tenure.get(child)

    cluster.start(2)
    get(parent.remote())
    seen = set()
    comes_true(lambda: seen.add((tmp_path / "rows").read_text()), 8)
    assert seen == {"whole"}


# known-10: what a finished task's thread had yet to write is lost.


@pytest.mark.parametrize("fault", ["other_node_dies", "shutdown", "control"])
def test_a_workers_own_thread_finishes_its_file(cluster, trace, tmp_path, fault):
    here, there = cluster.start(2, cpus=1)

    def write():
        with open(tmp_path / "rows", "wb", buffering=0) as file:
            file.write(b"wh")
            trace.stop_at("half")
            file.write(b"ole")

    child = tenure.remote(**here.pin)(lambda: trace.stop_at("child"))
    writer = tenure.per_worker(lambda: threading.Thread(target=write).start())  # No task waits for that.
    get(tenure.remote(**here.pin)(lambda _: None).remote(writer))
    worker = psutil.Process(trace.wait_for("half").pid)
    if fault == "shutdown":
        here.process.terminate()
        worker.terminate()
    else:
        _parent = tenure.remote(**there.pin)(lambda: tenure.get(child.remote())).remote()
        trace.wait_for("child")
        if fault == "other_node_dies":
            there.kill()
    time.sleep(3)
    trace.open("half")
    comes_true(lambda: (tmp_path / "rows").read_text() == "whole", 5)
    assert (tmp_path / "rows").read_text() == "whole"


OPEN_CASES = {
    "test_a_failed_trys_child_does_not_empty_the_file_of_a_finished_task[long_child]": "leads-8",
}
