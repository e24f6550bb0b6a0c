"""`as_completed` and `progress`."""

import os
import pickle
import pty
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support import GLANCE_S, MIB, PATIENCE_S
from support.tasks import echo, fail, gated, get, lend, make
from tenure.exceptions import GetTimeoutError, ObjectFreedError, TenureError


def test_handles_come_in_the_order_in_which_they_finish(cluster, pair, trace):
    handles = {gate: gated.remote(trace, gate) for gate in "abc"}
    finished = tenure.as_completed(handles.values(), timeout=PATIENCE_S)
    for gate in "cab":
        trace.open(gate)
        assert next(finished) == handles[gate]
    assert list(finished) == []
    cluster.wait_until_finished(3)


def test_failed_freed_and_repeated_handles_each_come_once(local):
    freed = pickle.dumps(tenure.put(0))
    handles = [fail.remote(KeyError()), tenure.put(1), pickle.loads(freed)]
    assert sorted(tenure.as_completed(handles * 2, timeout=PATIENCE_S)) == sorted(handles)
    with pytest.raises(ObjectFreedError):
        get(handles[2])


def test_a_timeout_counts_what_is_left(local, trace):
    ready = tenure.put(1)
    finished = tenure.as_completed([gated.remote(trace, "gate"), ready], timeout=GLANCE_S)
    assert next(finished) == ready
    with pytest.raises(GetTimeoutError, match="1 results"):
        next(finished)


def test_a_hundred_thousand_results_come_in_a_driver_and_in_a_task(local):
    def total(count):
        return sum(map(tenure.get, tenure.as_completed(echo.remote(1) for _ in range(count))))

    assert total(100_000) == tenure.get(tenure.remote(total).remote(100_000), timeout=150) == 100_000


def test_it_holds_nothing_that_it_has_yielded_or_once_it_is_dropped(cluster, pair, trace):
    waiting = tenure.as_completed([make.remote(trace, 1), gated.remote(trace, "gate")], fetch_local=False)
    next(waiting)
    cluster.wait_until_finished(1)
    cluster.wait_until_empty()

    abandoned = tenure.as_completed(
        [get(lend.remote())[1], make.remote(trace, 2), gated.remote(trace, "gate")]
    )
    cluster.wait_until_stored(2 * MIB)
    del abandoned
    cluster.wait_until_empty()


def test_shutdown_ends_the_wait(local, trace):
    finished = tenure.as_completed([gated.remote(trace, "gate")])
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(next, finished)
        trace.wait_for("gate")
        tenure.shutdown()
        assert isinstance(waiting.exception(PATIENCE_S), TenureError)


PROGRESS = """
import os, time, tenure

@tenure.remote
def work(index):
    while index == 0 and not os.path.exists("open"):
        time.sleep(0.01)

tenure.init(num_cpus=2)
handles = [work.remote(index) for index in range(4)]
"""


def test_progress_redraws_one_line_in_a_terminal(tmp_path):
    screen, terminal = pty.openpty()
    source = PROGRESS + "tenure.progress(handles, label='paths')"
    program = subprocess.Popen([sys.executable, "-c", source], stderr=terminal, cwd=tmp_path)
    os.close(terminal)
    with open(screen, "rb", buffering=0) as screen:
        shown = b""
        while b"] paths 3/4 in " not in shown:
            shown += screen.read(4096)
        (tmp_path / "open").touch()
        while b"\n" not in shown:
            shown += screen.read(4096)
    assert program.wait(PATIENCE_S) == 0
    assert b"\r[" + b"#" * 22 + b"." * 8 + b"] paths 3/4" in shown
    assert shown.split(b"\r")[-2].startswith(b"[" + b"#" * 30 + b"] paths 4/4 in ")


def test_progress_writes_plain_lines_to_a_log(script):
    program = script("import tenure; tenure.progress([tenure.remote(abs).remote(n) for n in range(1200)])")
    assert program.succeed() == ""
    assert program.stderr.splitlines()[-1].startswith("1,200/1,200 in ")
    assert "\x1b" not in program.stderr


def test_progress_updates_one_bar_in_a_notebook(tmp_path):
    from nbclient import NotebookClient
    from nbformat import v4

    cells = [PROGRESS, "open('open', 'w').close()\ntenure.progress(handles)"]
    notebook = v4.new_notebook(cells=list(map(v4.new_code_cell, cells)))
    NotebookClient(notebook, timeout=PATIENCE_S, resources={"metadata": {"path": tmp_path}}).execute()
    [output] = notebook.cells[1].outputs
    assert output.data["text/html"].startswith('<progress value="1.000"></progress> 4/4 in ')
