"""What a fault has left half done does not become an answer."""

import contextlib
import os
import signal
import subprocess

import psutil
import pytest

import tenure
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import GetTimeoutError, TenureError


@pytest.mark.parametrize("crashes", [True, False], ids=["crash", "control"])
def test_a_final_error_leaves_no_half_filled_table_in_a_pool(project, local, trace, crashes):
    tables = project.load("tables", {"tables.py": "table = []"})

    @tenure.remote(max_retries=0)
    def load():
        if trace.note("load") == 1 and crashes:
            os.kill(os.getpid(), signal.SIGKILL)
        return [1] * 50

    def total():
        if not tables.table:
            tables.table.extend([1] * 50)
            tables.table.extend(tenure.get(load.remote()))
        return sum(tables.table)

    with tenure.Executor(2) as pool:
        with contextlib.suppress(TenureError):
            pool.submit(total).result()
        assert {pool.submit(total).result() for _ in range(8)} == {100}


@pytest.mark.parametrize("times_out", [True, False], ids=["timeout", "control"])
def test_a_caught_timeout_leaves_no_half_filled_table(project, times_out):
    tables = project.load("tables", {"tables.py": "table = []"})
    tenure.init(num_cpus=1)

    @tenure.remote
    def total(is_late):
        load = tenure.remote(resources={"absent": 1} if is_late else {})(lambda: [1] * 50)
        with contextlib.suppress(GetTimeoutError):
            if not tables.table:
                tables.table.extend([1] * 50)
                tables.table.extend(tenure.get(load.remote(), timeout=0.05 if is_late else None))
            return sum(tables.table)

    get(total.remote(times_out))
    assert {get(total.remote(False)) for _ in range(4)} == {100}


def test_half_an_output_does_not_count_if_a_shutdown_reaches_the_node_after_the_task_returns(cluster, trace):
    @tenure.remote
    def solve():
        return subprocess.getoutput(f"exec 2>&-; echo 1; sleep {600 * (trace.note('solve') == 1)} && echo 2")

    [node] = cluster.start(1)
    solved = solve.remote()
    worker = psutil.Process(trace.wait_for("solve").pid)
    [sleep] = eventually(lambda: [it for it in worker.children(True) if it.name() == "sleep"], "the sleep")
    cluster.start(1)
    sleep.terminate()
    tenure.wait([solved], timeout=5)
    node.process.terminate()
    assert get(solved) == "1\n2"


def test_half_an_output_does_not_count_if_a_shell_hides_the_signal(cluster, trace):
    @tenure.remote
    def solve():
        ending = "kill $$" if trace.note("solve") == 1 else "echo 2"
        return subprocess.getoutput(f"exec 2>&-; sh -c 'echo 1; {ending}' | cat")

    [node] = cluster.start(1)
    tenure.wait([solved := solve.remote()], timeout=30)
    cluster.start(1)
    node.process.terminate()
    assert get(solved) == "1\n2"


OPEN_CASES = {
    "test_half_an_output_does_not_count_if_a_shell_hides_the_signal": "known-36",
}
