"""No process outlives its attempt or its launch."""

import contextlib
import itertools
import os
import signal
import subprocess
import time

import psutil
import pytest
from cluster import program

import tenure
from support.processes import Program, command, is_running
from support.scenes.solvers import desk as desk
from support.trace import eventually

# A task's subprocess outlives its attempt

ROWS = [str(it) for it in range(1, 21)]
SOLVER = ': > "$0"; for row in $(seq 20); do echo $row >> "$0"; sleep $1; done'
STARTS = {
    "under_timeout": (["timeout", "100"], {}),
    "in_a_new_session": ([], {"start_new_session": True}),
    "control": ([], {}),
}


def solve(trace, path, start, first_pace):
    prefix, options = STARTS[start]
    pace = first_pace if trace.note("solving") == 1 else 0.2
    subprocess.run([*prefix, "sh", "-c", SOLVER, path, str(pace)], check=True, **options)


FAULTS = ["time_limit", "worker_killed", "node_killed", "node_paused"]
# A paused solver under `timeout` does end, probably of the SIGHUP that a stopped group gets as an orphan.
CASES = [it for it in itertools.product(FAULTS, STARTS) if it != ("node_paused", "under_timeout")]


@pytest.mark.parametrize(("fault", "start"), CASES)
def test_a_lost_attempts_solver_does_not_write_to_the_next_attempts_file(pair, trace, tmp_path, fault, start):
    task, path = tenure.remote(timeout=8 if fault == "time_limit" else None)(solve), tmp_path / "rows"
    solved = task.remote(trace, path, start, 2)
    first = trace.wait_for("solving")
    node = next(it for it in pair if it.name == first.node)
    eventually(path.exists, "the solver")
    paused = []
    if fault == "worker_killed":
        os.kill(first.pid, signal.SIGKILL)
    elif fault == "node_killed":
        node.process.kill()
    elif fault == "node_paused":
        node.pause()
        paused = node.processes()
    tenure.get(solved, timeout=60)
    for process in paused:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    time.sleep(3)
    assert path.read_text().split() == ROWS


# A submitted script, or its subprocess, outlives its launch

REPORT = """
    is_first = not (ROOT / "pid").exists()
    (ROOT / "pid").write_text(str(os.getpid()))
    (ROOT / "rows").write_text("")
    for row in range(1, 21):
        time.sleep(2 if is_first else 0)
        with open(ROOT / "rows", "a") as file:
            print(row, file=file)
    """


@pytest.mark.parametrize("machine", ["paused", "control_killed"])
def test_a_launch_that_was_replaced_does_not_write_to_the_finished_report(desk, machine):
    host, _ = desk.node(cpus=0), desk.node()
    job = desk.submit("project/nightly.py", REPORT)
    desk.read("pid")
    host.pause() if machine == "paused" else host.kill()
    waiting = Program([program("tenure"), "wait", job], desk.root / "wait")
    assert waiting.process.wait(90) == 0
    assert desk.read("rows").split() == ROWS
    host.resume()
    time.sleep(4)
    assert desk.read("rows").split() == ROWS


@pytest.mark.parametrize("victim", ["agent", "control_script"])
def test_a_lost_launchs_solver_does_not_write_to_the_next_launchs_file(desk, victim):
    desk.node(cpus=0), desk.node()
    job = desk.submit("project/nightly.py", f"""
        pace = "0.2" if (ROOT / "pid").exists() else "2"
        (ROOT / "pid").write_text(str(os.getpid()))
        subprocess.run(["sh", "-c", {SOLVER!r}, ROOT / "rows", pace], check=True)
        """)  # fmt: skip
    desk.read("rows")
    script = psutil.Process(int(desk.read("pid")))
    (script.parent() if victim == "agent" else script).kill()
    assert command("wait", job).returncode == 0
    assert desk.read("rows").split() == ROWS


@pytest.mark.parametrize("prefix", [["timeout", "100"], []], ids=["under_timeout", "control"])
def test_killing_a_submitted_job_ends_its_scripts_command(desk, prefix):
    desk.node()
    line = [*prefix, "sh", "-c", f"echo $$ > {desk.root}/pid; exec sleep 100"]
    job = desk.submit("project/nightly.py", f"import tenure\ntenure.init()\nsubprocess.run({line})")
    pid = int(desk.read("pid"))
    assert (command("kill", job).returncode, command("wait", job).returncode) == (0, 137)
    eventually(lambda: not is_running(pid), "the command to end", 10)
