"""`tenure submit` runs a script on the cluster until it has ended by itself, whichever machines die."""

import contextlib
import json
import os
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest
from cluster import kill_all, program

from support.processes import Program, command, is_running
from support.trace import eventually
from tenure._resume.run import LINGERING_S, Claim, Run
from tenure._storage import open_address
from tenure._submit.agents import Agents
from tenure._submit.submission import Job, Outcome, Submission

RESTART_LIMIT_S = 60

NIGHT = """
tenure.init(resume=True)
first = tenure.checkpoint("first", square.remote, 3)
print("first", tenure.get(first), tenure.get_runtime_context().resumed)
trace.stop_at("gate")
print("second", tenure.get(tenure.checkpoint("second", square.remote, first)))
"""


class Desk:
    """Where a user submits the script of `night`. Its nodes have the variables that the script reads."""

    def __init__(self, cluster, night):
        self.cluster, self.night = cluster, night
        os.environ.update(TENURE_ADDRESS=cluster.address, TRACE=str(night.trace.folder), RUN="")

    def start(self, nodes):
        self.cluster.add_nodes(nodes)
        self.cluster.wait_for_nodes()

    def keep_history(self, folder):
        self.cluster.head.kill()
        self.cluster.head.command.append(f"--history={folder}")
        self.cluster.head.start()
        eventually(lambda: command("status").returncode == 0, "the head")

    def submit(self, source, *options, arguments=(), has_run=True, **environment):
        self.night.write(source)
        run = [f"--run={self.night.address}"] * has_run
        submitted = command(
            "submit", *run, *options, str(self.night.folder / "night.py"), *arguments, **environment
        )
        assert submitted.returncode == 0, submitted.stderr
        self.notice = submitted.stderr
        return submitted.stdout.strip()

    def in_background(self, *arguments):
        return Program([program("tenure"), *arguments], self.night.folder.with_name(arguments[0]))

    def machine_of(self, note):
        return next(it for it in self.cluster.nodes if it.name == note.node)


@pytest.fixture
def desk(cluster, night):
    return Desk(cluster, night)


def printed_by(job):
    return [it for it in command("logs", "-f", job).stdout.splitlines() if not it.startswith("tenure: ")]


@pytest.mark.by_version
def test_a_script_runs_with_its_folder_after_the_submitter_has_gone(desk, night, trace, tmp_path):
    desk.keep_history(tmp_path / "history")
    desk.start(1)
    night.write("def double(x): return 2 * x", "models/pricing.py")
    night.write("21", "data/é.txt")
    source = """
        trace.stop_at("gate")
        from models import pricing
        tenure.init(resume=True)
        price = tenure.checkpoint("price", tenure.remote(pricing.double).remote, int(open("data/é.txt").read()))
        print(sys.argv[1:], tenure.get(price))
        open("report.txt", "w").write("done")
    """
    job = desk.submit(source, "--name=nightly", arguments=["--name", "a b"], has_run=False, TENURE_USER="ana")
    shutil.rmtree(night.folder)
    trace.open("gate")
    assert command("wait", "nightly").returncode == 0
    assert printed_by(job) == ["['--name', 'a b'] 42"]
    run = tmp_path / "history/runs" / job
    assert [it.read_text() for it in run.glob("submission-*/files/1/*")] == ["done"]
    assert list(run.glob("*/values")) == [] and "finished" in command("runs").stdout
    [record] = json.loads(command("jobs", "--past", "--json", "--job", job).stdout)["jobs"]
    assert (record["name"], record["user"]) == ("nightly", "ana")
    assert "pruned" in command("runs", "--prune").stdout and "no runs" in command("runs").stdout
    assert [it.name for it in run.rglob("*") if it.is_file()] == ["report.txt"]


@pytest.mark.parametrize(("ending", "status"), [("1 / 0", 1), ("sys.exit(7)", 7)])
def test_a_scripts_own_error_is_not_retried_and_leaves_its_run_open(desk, night, trace, ending, status):
    desk.start(2)
    trace.open("gate")
    waited = command("wait", desk.submit(NIGHT + ending))
    assert (waited.returncode, trace.count("gate")) == (
        status,
        1,
    ) and f"failed with status {status}" in waited.stderr
    assert [(it["state"], it["checkpoints"]) for it in night.listed()] == [("abandoned", 2)]


def test_success_closes_a_run_whose_address_is_in_the_script(desk, night):
    desk.start(1)
    source = f"tenure.init(resume={night.address!r})\ntenure.get(tenure.checkpoint('a', square.remote, 2))"
    assert command("wait", desk.submit(source, has_run=False)).returncode == 0
    assert [it["state"] for it in night.listed()] == ["finished"]


def test_a_run_is_closed_though_the_node_that_recorded_its_success_has_died(desk, night):
    night.write("init()\ntenure.get(tenure.checkpoint('a', square.remote, 2))")
    desk.start(1)
    night.succeed()
    submission = Submission(night.address, job := "0123456789")
    submission.create(Job(job, "night.py", time.time(), ["night.py"], {}, 0, True), b"")
    submission.launches.make(launch := Claim.after(None)._replace(manifest={"node": "1"}))
    submission.end(launch, Outcome(0, "succeeded", {night.address: submission.run.last_claim().folder}))
    assert command("wait", job, f"--run={night.address}").returncode == 0
    assert [it["state"] for it in night.listed()] == ["finished"]


@pytest.mark.parametrize("kind", ["int", "tenure.put"])
def test_a_script_that_logs_the_refusal_of_a_checkpoint_does_not_close_the_run(desk, night, kind):
    desk.start(1)
    source = f"""
        tenure.init(resume=True)
        try:
            tenure.get(tenure.checkpoint("first", square.remote, {kind}(trace.note("launch"))))
        except tenure.exceptions.ResumeError as error:
            print(error)
        else:
            sys.exit(3)
    """
    assert [command("wait", desk.submit(source)).returncode for _ in range(2)] == [3, 0]
    assert [(it["state"], it["checkpoints"]) for it in night.listed()] == [("abandoned", 1)]


@pytest.mark.cores(2)
@pytest.mark.parametrize("fault", ["driver", "machine", "paused machine", "machine, with a bucket"])
def test_a_job_goes_on_elsewhere_under_the_same_run(desk, night, trace, request, fault):
    if "bucket" in fault:
        night.address = f"{request.getfixturevalue('s3').address}/run"
    desk.start(2)
    job = desk.submit(NIGHT)
    waiting, following = desk.in_background("wait", job), desk.in_background("logs", "-f", job)
    following.wait_for_output("first 9 False")
    night.wait_until_saved(1)
    machine = desk.machine_of(old := trace.wait_for("gate"))
    if fault == "driver":
        os.kill(old.pid, signal.SIGKILL)
    else:
        (machine.pause if fault == "paused machine" else machine.kill)()
    eventually(lambda: trace.count("gate") == 2, "the next launch", RESTART_LIMIT_S)
    if fault == "paused machine":
        machine.resume()
    eventually(lambda: not is_running(old.pid), "the old driver's end")
    trace.open("gate")
    assert waiting.exit_code() == 0 and trace.count("square") == 2 and trace.count("gate") == 2
    lines = [it for it in following.succeed().splitlines() if it.startswith(("first", "second"))]
    assert lines == ["first 9 False", "first 9 True", "second 81"]


def test_a_job_outlives_all_the_machines_that_there_were_at_its_start(desk, cluster, trace):
    desk.start(1)
    job = desk.submit("trace.stop_at('gate')")
    assert "none stands by" in desk.notice
    trace.wait_for("gate")
    later = cluster.add_node()
    agents = Agents(cluster.address)
    eventually(
        lambda: sum(map(bool, agents.ask_all(None, ("find", {"job": job}), 5).by_node.values())) == 2,
        "a standby",
    )
    cluster.nodes[0].kill()
    assert trace.wait_for("gate", 2).node == later.name


def test_waiting_starts_a_job_again_after_the_loss_of_the_whole_cluster(desk, cluster, night, trace):
    desk.start(1)
    job = desk.submit(NIGHT)
    night.wait_until_saved(1)
    kill_all([cluster.head, *cluster.nodes])
    shutil.rmtree(cluster.head.folder)
    cluster.head.start()
    eventually(lambda: command("status").returncode == 0, "the head")
    desk.start(1)
    trace.open("gate")
    assert "give its whole id, and its --run" in command("wait", job).stderr
    assert (command("wait", job, f"--run={night.address}").returncode, trace.count("square")) == (0, 2)


def test_a_driver_that_keeps_dying_uses_up_its_restarts(desk, trace):
    desk.start(2)
    waited = command(
        "wait", desk.submit("trace.note('launch')\nos.kill(os.getpid(), signal.SIGKILL)", "--restarts=2")
    )
    assert (waited.returncode, trace.count("launch")) == (137, 3) and "no restarts left" in waited.stderr


def test_a_job_with_no_restarts_ends_when_its_node_stops(desk, trace):
    desk.start(2)
    job = desk.submit("trace.stop_at('gate')", "--restarts=0")
    desk.machine_of(driver := trace.wait_for("gate")).process.kill()
    waited = command("wait", job)
    assert waited.returncode != 0 and "no restarts left" in waited.stderr
    assert not is_running(driver.pid) and trace.count("gate") == 1


def test_a_launch_that_meets_a_damaged_checkpoint_is_followed_by_another(desk, night, trace):
    desk.start(1)
    job = desk.submit(NIGHT)
    night.wait_until_saved(1)
    next(Path(night.address).glob("*/values/*")).write_bytes(b"")
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    assert command("wait", job).returncode == 0 and printed_by(job)[-1] == "second 81"


def break_lease(night):
    [lease] = eventually(lambda: [*Path(night.address).glob("submission-*/1-*/lease")], "the lease")
    while not lease.is_symlink():  # A broken link in place of its folder makes every write fail.
        with contextlib.suppress(OSError):
            shutil.rmtree(lease.parent)
            lease.parent.symlink_to("absent")
            lease = lease.parent
    return lease


def test_a_job_is_not_started_again_while_only_its_lease_cannot_be_written(desk, night, trace):
    desk.start(2)
    job = desk.submit("trace.stop_at('gate')")
    lease = break_lease(night)
    time.sleep(LINGERING_S + 1)
    lease.unlink()
    trace.open("gate")
    assert (command("wait", job).returncode, trace.count("gate")) == (0, 1)


def test_a_script_that_reaches_neither_storage_nor_cluster_ends_before_the_next_begins(desk, night, trace):
    desk.start(2)
    job = desk.submit("trace.stop_at('gate')")
    old = psutil.Process(trace.wait_for("gate").pid)
    lease = break_lease(night)
    desk.cluster.head.kill()
    eventually(lambda: trace.count("gate") > 1 or not old.is_running(), "the script's end", LINGERING_S)
    assert trace.count("gate") == 1
    lease.unlink()
    desk.cluster.head.start()
    trace.open("gate")
    eventually(lambda: trace.count("gate") == 2, "the next launch", RESTART_LIMIT_S)
    assert command("wait", job).returncode == 0


def test_a_job_says_while_it_runs_that_its_files_cannot_be_saved(desk, night, trace):
    desk.start(1)
    job = desk.submit("trace.stop_at('gate'); open('report', 'w').close(); trace.stop_at('end')")
    trace.wait_for("gate")
    (obstacle := Path(night.address, f"submission-{job}", "files")).touch()
    trace.open("gate")
    desk.in_background("logs", "-f", job).wait_for_output("are not being saved as it runs")
    obstacle.unlink()
    trace.open("end")
    assert command("wait", job).returncode == 0


@pytest.mark.parametrize(
    "source",
    ["trace.stop_at('gate')", NIGHT, "tenure.get(tenure.remote(lambda: trace.stop_at('gate')).remote())"],
    ids=["before init", "between calls", "in a call"],
)
def test_a_killed_job_is_not_started_again(desk, trace, source):
    desk.start(2)
    job = desk.submit(f"trace.note('launch')\n{source}")
    trace.wait_for("gate")
    assert command("kill", job).returncode == 0
    waited = command("wait", job)
    assert (waited.returncode, trace.count("launch")) == (137, 1) and "was killed" in waited.stderr
    assert not is_running(trace.wait_for("launch").pid)


def test_a_job_with_no_run_says_that_it_cannot_resume(desk, cluster, trace):
    desk.start(1)
    job = desk.submit(NIGHT, has_run=False)
    assert "cannot resume" in desk.notice
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    assert command("wait", job).returncode == 0
    assert printed_by(job) == ["first 9 False", "first 9 False", "second 81"]
    following = desk.in_background("logs", "-f", desk.submit("trace.stop_at('never')", has_run=False))
    following.wait_for_output("Launch 1")
    cluster.nodes[0].kill()
    assert following.exit_code() == 1 and "was lost with its machine" in following.stderr


def test_the_files_of_a_job_with_no_run_outlast_its_node(desk, cluster):
    desk.start(1)
    output = command("logs", "-f", desk.submit("open('report.txt', 'w').write('done')", has_run=False)).stdout
    cluster.nodes[0].process.terminate()
    cluster.nodes[0].process.wait()
    assert Path(output.partition(" are in ")[2].partition(".\n")[0], "report.txt").exists(), output


def test_mistakes_are_refused_with_their_cause(desk, night):
    night.write("")
    script = str(night.folder / "night.py")

    def error_of(*arguments):
        ended = command(*arguments)
        assert ended.returncode == 1 and ended.stdout == ""
        return ended.stderr

    assert "has no node" in error_of("submit", script)
    desk.start(1)
    assert "there is no script absent.py" in error_of("submit", "absent.py")
    assert "is neither the path of a folder nor" in error_of("submit", "--run=ftp://host", script)
    assert "Not a directory" in error_of("submit", f"--run={script}", script)
    assert "no node knows of a submitted job 'absent'" in error_of("wait", "absent")
    with open(night.folder / "trades.bin", "wb") as large:
        large.truncate(1 << 30)
    assert "its largest file is" in error_of("submit", script)


def test_the_submission_that_the_first_release_saved_is_taken_up(desk, tmp_path):
    """Its first launch has died, and no node has made the second. Never make this sample again."""
    run = shutil.copytree(Path(__file__).with_name("samples") / "submission-1", tmp_path / "sample")
    [job] = [it.name.removeprefix("submission-") for it in run.iterdir()]
    desk.start(1)
    assert command("wait", job, f"--run={run}").returncode == 5
    assert printed_by(job) == ["valuing 2027-01-01"] * 2


def test_the_submissions_of_format_2_are_taken_up(desk, tmp_path):
    """One has died in its first launch, and the other has succeeded. Never make this sample again."""
    run = shutil.copytree(Path(__file__).with_name("samples") / "submission-2", tmp_path / "sample")
    desk.start(1)
    assert command("wait", "afea380fab", f"--run={run}").returncode == 5
    assert printed_by("afea380fab") == ["valuing 2027-01-01 at 0.02"] * 2
    assert [it.read_text() for it in run.glob("submission-afea380fab/files/*/*")] == ["2027-01-01"] * 2
    assert command("wait", "4abbf72bf0", f"--run={run}").returncode == 0
    outcome = Outcome.of(Submission(str(run), "4abbf72bf0").launches.last_claim())
    assert outcome == Outcome(0, "succeeded", {"/tmp/risk-sample/run": "1-daaa555692e246ca"})


def test_the_submissions_of_format_3_keep_the_values_of_runs_that_nothing_has_confirmed(desk, tmp_path):
    """One has died after its subprocesses, and the other has succeeded. Never make this sample again."""
    run = shutil.copytree(Path(__file__).with_name("samples") / "submission-3", tmp_path / "sample")
    desk.start(1)
    assert command("wait", "57b53979de", f"--run={run}").returncode == 0
    inner = {it.name.rpartition("%2F")[2]: it for it in run.glob("runs-of-the-script/*")}
    assert all(Run(open_address(it)).last_claim().is_end for it in inner.values())
    assert {name for name, it in inner.items() if list(it.glob("*/values/*"))} == {"killed", "killed-early"}
    outcome = Outcome.of(Submission(str(run), "baa2a0c981").launches.last_claim())
    assert outcome.status == 0 and list(outcome.unconfirmed) == list(outcome.runs) != []
    [reopened] = json.loads(command("runs", "--reopen", "--json", str(inner["killed-early"])).stdout)["runs"]
    assert reopened["checkpoints"] == 1


def test_a_submission_of_format_6_knows_what_it_has_left_out(desk, tmp_path):
    """It was stored, and has had no launch. Never make this sample again."""
    run = shutil.copytree(Path(__file__).with_name("samples") / "submission-6", tmp_path / "sample")
    desk.start(1)
    assert command("wait", "6a00000001", f"--run={run}").returncode == 0
    assert printed_by("6a00000001") == ["refused trades/*.csv", "refused ../quotes/*", "found 1"]


def test_the_submissions_of_a_draft_of_format_2_are_taken_up(desk, tmp_path):
    """One has a link to data that this machine lacks. The other has succeeded, and closes a run."""
    run = shutil.copytree(Path(__file__).with_name("samples") / "submission-2-draft", tmp_path / "sample")
    desk.start(1)
    assert command("wait", "2a00000001", f"--run={run}").returncode == 5
    assert printed_by("2a00000001") == ["valuing 2027-01-01 at 0.02"] * 2
    assert command("wait", "2a00000002", f"--run={run}").returncode == 0
    outcome = Outcome.of(Submission(str(run), "2a00000002").launches.last_claim())
    assert outcome == Outcome(0, "succeeded", {"/nonexistent/runs/2027-01-01": "1-00c0ffee00c0ffee"})
