"""Submitted jobs while an operator restarts nodes and heads, or moves, restores and prunes their runs."""

import os
import shutil
import signal

import pytest
from cluster import MIB, program

from support.processes import Program, command
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office
from support.trace import eventually


def gated(trace, before=""):
    return f"""
        import pathlib, sys, time, tenure
        from support.trace import Trace
        trace = Trace(pathlib.Path("{trace.folder}"))
        {before}
        trace.stop_at("gate")
    """


def start(office, *arguments):
    return Program([program("tenure"), *arguments], office.root / arguments[0])


def status_of(running, within_s=20):
    """`None` if it still runs."""
    comes_true(lambda: running.process.poll() is not None, within_s)
    print(running.output)
    return running.process.poll()


def live_nodes():
    return {it["id"] for it in ask("status")["nodes"] if it["alive"] and it["cpus"]}


def start_machine(office):
    """Returns the id of a new node with its own process table. Others then cannot see that its agent has ended."""
    before = live_nodes()
    flags = f"--host={office.host}", "--cpus=1", f"--store-memory={64 * MIB}"
    name = f"machine{len(office.machines)}-"
    office.start(name, "unshare", "--pid", "--fork", "--mount-proc", program("tenure"), "node", *flags)
    [id] = eventually(lambda: live_nodes() - before, "the node")
    return id


@pytest.mark.privileged
@pytest.mark.parametrize("restarted", [2, 1], ids=["both", "control"])
def test_a_submitted_job_outlives_a_restart_of_its_nodes_one_at_a_time(office, trace, restarted):
    office.head(f"--history={office.root}/history")
    nodes = [start_machine(office) for _ in range(2)]
    office.submit("job/risk.py", gated(trace))
    if trace.wait_for("gate").node == office.machines[-1].name:
        nodes.reverse()
    for node in nodes[:restarted]:
        assert command("drain", node).returncode == 0
        start_machine(office)
    assert comes_true(lambda: trace.count("gate") > 1, 40)


@pytest.mark.parametrize("nodes", ["same", "control"])
def test_waiting_reads_a_run_where_it_has_been_moved(office, nodes):
    office.head()
    node = office.node()
    job = office.submit("job/risk.py", "raise SystemExit(7)", f"--run={office.root}/run")
    assert command("wait", job).returncode == 7
    eventually(lambda: ask("runs", f"{office.root}/run")["runs"][0]["state"] != "running", "the end")
    shutil.move(office.root / "run", office.root / "archive")
    if nodes == "control":
        office.drain(node)
        office.node()
    assert status_of(start(office, "wait", job, f"--run={office.root}/archive")) == 7


@pytest.mark.parametrize("other", ["main.py", "other.py"], ids=["same_name", "control"])
def test_waiting_for_a_name_in_one_run_does_not_give_the_success_of_another_run(office, other):
    office.head()
    office.node()
    office.submit("rates/main.py", "raise SystemExit(7)", f"--run={office.root}/rates-run")
    office.submit(f"credit/{other}", "", f"--run={office.root}/credit-run")
    assert command("wait", "main.py", f"--run={office.root}/rates-run").returncode != 0


@pytest.mark.parametrize("nodes", ["same", "control"])
def test_waiting_ends_for_a_job_whose_run_was_restored_from_a_backup(office, trace, nodes):
    office.head()
    node, run = office.node(), office.root / "run"
    job = office.submit("job/risk.py", gated(trace), f"--run={run}")
    trace.wait_for("gate")
    node.pause()  # So the copy is of one moment, as a snapshot is.
    shutil.copytree(run, office.root / "backup")
    node.resume()
    trace.open("gate")
    assert command("wait", job).returncode == 0
    eventually(lambda: ask("runs", str(run))["runs"][0]["state"] != "running", "the end")
    run.rename(office.root / "lost")
    (office.root / "backup").rename(run)
    if nodes == "control":
        office.drain(node)
        office.node()
    assert status_of(start(office, "wait", job, f"--run={run}"), 40) == 0


@pytest.mark.parametrize("moment", ["at_once", "control"])
def test_a_killed_job_stays_killed_after_its_node_is_restarted(office, trace, moment):
    office.head(f"--history={office.root}/history")
    node = office.node()
    job = office.submit("job/risk.py", gated(trace, "tenure.init(resume=True)"))
    trace.wait_for("gate")
    assert command("kill", job).returncode == 0
    if moment == "control":
        command("wait", job)
    node.process.terminate()
    assert node.process.wait() == 0
    office.node()
    trace.open("gate")
    assert (command("wait", job).returncode, trace.count("gate")) == (137, 1)


@pytest.mark.parametrize("name", ["rates", None], ids=["own_name", "control"])
def test_a_job_that_is_killed_by_the_name_of_its_submission_is_recorded_as_killed(office, trace, name):
    office.head(f"--history={office.root}/history")
    office.node()
    job = office.submit("job/risk.py", gated(trace, f"tenure.init(name={name!r})"), "--name=nightly")
    trace.wait_for("gate")
    assert command("kill", "nightly").returncode == 0
    assert command("wait", job).returncode == 137
    [record] = eventually(lambda: ask("jobs", "--past")["jobs"], "its record")
    assert record["state"] == "killed"


@pytest.mark.parametrize("run", ["own_run", "control"])
def test_the_command_that_wait_names_shows_a_failure_after_a_restart(office, run):
    office.head(f"--history={office.root}/history")
    node, flags = office.node(), [f"--run={office.root}/run"] * (run == "own_run")
    job = office.submit("job/risk.py", "raise KeyError('no curve')", *flags)
    assert command("wait", job).returncode == 1
    office.drain(node)
    office.node()
    shown = command("logs", "-f", job).stdout + command("logs", "-f", job, *flags).stdout
    assert "no curve" in shown


@pytest.mark.parametrize("fault", ["head", "control"])
def test_a_wait_that_starts_while_the_head_restarts_gives_the_jobs_status(office, fault):
    head = office.head(f"--history={office.root}/history", f"--dir={office.root}/roster")
    office.node()
    job = office.submit("job/risk.py", "")
    if fault == "head":
        head.kill()
    waiting = start(office, "wait", job)
    if fault == "head":
        status_of(waiting, 5)
        head.start()
    assert status_of(waiting) == 0


@pytest.mark.parametrize("fault", ["drain", "control"])
def test_a_drain_keeps_what_a_submitted_script_has_printed_and_written(office, trace, fault):
    """The control kills the script instead."""
    office.head(f"--history={office.root}/history")
    node = office.node()
    job = office.submit(
        "job/risk.py",
        gated(trace).rstrip()
        + """
        if trace.count("gate") == 1:
            pathlib.Path("report.txt").write_text("42")
            for _ in range(1000):
                print("priced")
                trace.note("priced")
                time.sleep(0.02)
    """,
    )
    trace.open("gate")
    script = trace.wait_for("priced", 10)
    office.drain(node) if fault == "drain" else os.kill(script.pid, signal.SIGKILL)
    office.node()
    assert command("wait", job).returncode == 0
    reports = list(office.root.glob("history/runs/*/submission-*/files/*/report.txt"))
    assert reports and command("logs", "-f", job).stdout.count("priced") >= trace.count("priced")


@pytest.mark.parametrize("run", ["none", "control"])
def test_down_leaves_no_copy_of_a_finished_jobs_folder(office, run):
    os.environ["TENURE_ADDRESS"] = command("up", "--cpus=1", "--store-memory=64MiB").stdout.strip()
    flags = [f"--run={office.root}/run"] * (run == "control")
    assert command("wait", office.submit("job/risk.py", "", *flags)).returncode == 0
    assert command("down").returncode == 0
    assert comes_true(lambda: not list(office.root.glob("tmp/*/*/folder.tar.gz")), 10)
