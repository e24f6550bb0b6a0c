"""Commands tell submitted jobs apart, and say what became of them."""

import json

import pytest
from cluster import kill_all, program

from support.processes import Program, command
from support.scenes.solvers import desk as desk
from support.trace import eventually


def states():
    return [it["state"] for it in json.loads(command("jobs", "--json").stdout)["jobs"]]


# A job is picked by its name


@pytest.mark.parametrize("joins", ["late", "control"])
def test_a_name_that_a_driver_and_a_submitted_job_have_kills_neither(desk, joins):
    desk.node()
    running = "import tenure, time\ntenure.init()\ntime.sleep(100)"
    Program.script(desk.write("bob/main.py", ""), running, TENURE_USER="bob")
    desk.submit(
        "ann/main.py", f"(ROOT / 'ann.up').write_text('1')\ntime.sleep({100 * (joins == 'late')})\n{running}"
    )
    desk.read("ann.up")
    eventually(lambda: states() == ["running"] * (1 if joins == "late" else 2), "the drivers")
    killing = command("kill", "main.py", TENURE_USER="ann")
    assert (killing.returncode, set(states())) == (1, {"running"}), killing.stderr


@pytest.mark.parametrize("flags", [[], ["--name=mail.py"]], ids=["unnamed", "control"])
def test_waiting_for_a_job_does_not_give_the_success_of_one_that_it_submitted(desk, flags):
    desk.node()
    line = [str(program("tenure")), "submit", *flags, str(desk.write("tools/mail.py", "print('it failed')"))]
    job = desk.submit("project/nightly.py", f"subprocess.run({line}, check=True)\nsys.exit(3)")
    assert command("wait", job).returncode == 3
    assert command("wait", "nightly.py").returncode == 3


@pytest.mark.parametrize("head", ["restarted", "control"])
def test_the_logs_of_a_name_are_not_those_of_a_job_whose_id_starts_so(desk, head):
    """The other job's id is set as `tenure submit` sets it. A name of one hex digit matches one id in 16."""
    desk.node()
    jobs = {"ours": {"TENURE_JOB_NAME": "b2"}, "theirs": {"TENURE_SUBMISSION": "b2c4d6e8f0"}}
    for count, (text, variables) in enumerate(jobs.items(), 1):
        source = f"import tenure\ntenure.init()\ntenure.get(tenure.remote(lambda: print({text!r})).remote())"
        Program.script(desk.write("job/job.py", ""), source, **variables).succeed()
        eventually(lambda count=count: len(list(desk.root.glob("history/logs/*/*.jsonl"))) == count, text)
    if head == "restarted":
        kill_all(desk.machines)
        desk.start("head", "is listening", *desk.machines[0].command[3:])
    assert [it["text"] for it in json.loads(command("logs", "--job=b2", "--json").stdout)["lines"]] == [
        "ours"
    ]


# A command reports a success that nobody has confirmed


@pytest.mark.parametrize("machine", ["paused", "control"])
def test_a_job_that_is_said_to_be_killed_does_not_go_on_to_succeed(desk, machine):
    host, _ = desk.node(cpus=0), desk.node()
    source = "(ROOT / 'up').write_text('1')\ntime.sleep(20)\n(ROOT / 'booked').touch()"
    job = desk.submit("project/book.py", source)
    desk.read("up")
    if machine == "paused":
        host.pause()
    killing = command("kill", job)
    host.resume()
    outcome = command("wait", job).returncode, (desk.root / "booked").exists()
    assert killing.returncode != 0 or outcome == (137, False), killing.stderr
