"""A command acts on the job that its argument means."""

import shutil
import threading
import time

import psutil
import pytest
from cluster import kill_all

from support.processes import Program, command
from support.scenes.operators import ask, states
from support.scenes.operators import office as office
from support.trace import eventually

# `tenure kill` and `tenure wait` take the wrong submitted job

SCRIPTS = {
    "own_names": "tenure.init(name=sys.argv[1] + '-model')",
    "not_yet_joined": "",
    "control": "tenure.init()",
}


@pytest.mark.parametrize("case", SCRIPTS)
def test_a_name_that_two_submitted_jobs_have_kills_neither(office, case):
    office.head()
    office.node()
    source = f"import os, sys, time, tenure\n{SCRIPTS[case]}\nopen(sys.argv[2], 'w').write(str(os.getpid()))\ntime.sleep(100)"
    files = {user: office.root / f"{user}.pid" for user in ("ann", "bob")}
    for user, file in files.items():
        office.submit(f"{user}/main.py", source, arguments=[user, str(file)], TENURE_USER=user)
        eventually(lambda file=file: file.exists() and file.read_text(), "the script")
    killing = command("kill", "main.py", TENURE_USER="ann")
    time.sleep(7)
    alive = [user for user, file in files.items() if psutil.pid_exists(int(file.read_text()))]
    assert (killing.returncode, alive) == (1, ["ann", "bob"]), killing.stderr


@pytest.mark.parametrize("how", ["submitted", "control"])
def test_killing_one_of_a_scripts_jobs_leaves_its_other_job(office, how):
    office.head()
    office.node()
    office.write(
        "project/desk.py", "import sys, time, tenure\ntenure.init(name=sys.argv[1])\ntime.sleep(100)"
    )
    source = """
        import os, subprocess, sys
        desk = os.path.join(os.path.dirname(__file__), "desk.py")
        for child in [subprocess.Popen([sys.executable, desk, it]) for it in ("rates", "credit")]:
            child.wait()
        """
    if how == "submitted":
        office.submit("project/desks.py", source)
    else:
        Program.script(office.root / "project/desks.py", source)
    eventually(lambda: states() == ["running"] * 2, "both jobs")
    command("kill", "rates")
    time.sleep(9)
    assert [it["state"] for it in ask("jobs")["jobs"] if it["name"] == "credit"] == ["running"]


@pytest.mark.parametrize("fault", ["dies", "is_paused", "control"])
def test_waiting_for_a_name_never_gives_an_earlier_jobs_success(office, fault):
    office.head()
    office.node()
    source = f"""
        import os, sys, time
        while sys.argv[1] == "tuesday" and not os.path.exists("{office.root}/go"):
            time.sleep(0.05)
        sys.exit(3 if sys.argv[1] == "tuesday" else 0)
        """
    assert command("wait", office.submit("project/nightly.py", source, arguments=["monday"])).returncode == 0
    host = office.node(cpus=0)  # A node with no CPUs is preferred for a script.
    office.submit("project/nightly.py", source, arguments=["tuesday"])
    if fault == "dies":
        host.kill()
    elif fault == "is_paused":
        host.pause()
        threading.Timer(5, host.resume).start()
    office.go_on()
    waited = command("wait", "nightly.py")
    assert waited.returncode == 3 if fault == "control" else waited.returncode != 0, waited.stderr


@pytest.mark.parametrize("fault", ["lost_its_machine", "control"])
def test_a_submitted_job_can_be_killed_by_the_id_that_submit_printed(office, fault):
    office.head(f"--history={office.root}/history")
    host, *_ = office.node(cpus=0), office.node(), office.node()
    job = office.submit("project/nightly.py", "import tenure, time\ntenure.init()\ntime.sleep(200)")
    eventually(lambda: states() == ["running"], "the first launch")
    if fault == "lost_its_machine":
        host.pause()  # To the others, this is a machine that has lost its power.
        eventually(lambda: len(found := states()) == 2 and found != ["running"] * 2, "the second launch")
    killing = command("kill", job)
    assert killing.returncode == 0, killing.stderr
    assert command("wait", job).returncode == 137


@pytest.mark.parametrize("folder", ["old", "control"])
def test_the_logs_of_a_name_are_those_of_its_latest_run(office, folder):
    flags = f"--history={office.root}/history", f"--dir={office.root}/head"
    head = office.head(*flags)
    office.node()
    for count, day in enumerate(["monday", "tuesday"], 1):
        office.run(f"tenure.init()\ntenure.get(tenure.remote(lambda: print({day!r})).remote())").succeed()
        eventually(lambda count=count: len(list(office.root.glob("history/logs/*/*.jsonl"))) == count, day)
        shutil.copytree(office.root / "head", office.root / day)
    kill_all([it for it in office.machines if it is not head])
    head.process.terminate()
    head.process.wait(30)
    office.head(flags[0], f"--dir={office.root}/{'monday' if folder == 'old' else 'tuesday'}")
    assert [it["text"] for it in ask("logs", "--job=job.py")["lines"]] == ["tuesday"]


def test_a_name_kills_no_job_while_a_node_that_has_another_of_that_name_is_paused(office):
    office.head()
    node = office.node()
    office.run("tenure.init()\nprint('joined')\npause()").wait_for_output("joined")
    office.submit("ann/job.py", "import time\ntime.sleep(100)")
    (agent,) = (
        it
        for it in node.processes()
        if "tenure._submit.agent" in it.cmdline() and it.ppid() == node.process.pid
    )
    agent.suspend()
    killing = command("kill", "job.py")
    assert (killing.returncode, states()) == (1, ["running"]), killing.stderr
