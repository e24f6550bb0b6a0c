"""What is left once a job has ended: its files, its runs, its lines, and what the nodes believe of it."""

import sys

import pytest
from cluster import program

from support.processes import Program, command
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office

PRELUDE = """
import os, pathlib, shutil, sys, time
def pause():
    while not os.path.exists(sys.argv[1]): time.sleep(0.05)
def write(name):
    (path := pathlib.Path(name)).parent.mkdir(exist_ok=True)
    path.write_text(name)
"""


def saved_files(office):
    folders = office.root.glob("run/submission-*/files/1")
    return {str(it.relative_to(top)) for top in folders for it in top.rglob("*") if it.is_file()}


def status_and_files(office, first_file, ending):
    """The script goes on to its ending once its first file has been saved."""
    office.head()
    office.node()
    source = f"{PRELUDE}\nwrite({first_file!r})\npause()\n{ending}"
    job = office.submit("desk/risk.py", source, f"--run={office.root}/run", arguments=[f"{office.root}/go"])
    comes_true(lambda: first_file in saved_files(office), 20)
    office.go_on()
    return command("wait", job).returncode, saved_files(office)


def prune(office):
    ask("runs", "--prune", f"{office.root}/history/runs")


@pytest.mark.parametrize(
    ("first", "last"),
    [("prices/part-0", "prices"), ("prices", "prices/eur.csv"), ("parts/part-0", "prices")],
    ids=["merged", "unpacked", "control"],
)
def test_a_result_that_takes_the_place_of_a_scratch_file_is_saved(office, first, last):
    ending = f"os.system('rm -r {first.partition('/')[0]}')\nwrite({last!r})"
    assert status_and_files(office, first, ending) == (0, {last})


@pytest.mark.parametrize("status", [3, 0])
def test_a_file_that_the_script_has_deleted_is_not_among_its_files(office, status):
    ending = f"os.remove('report.csv')\nsys.exit({status})"
    assert status_and_files(office, "report.csv", ending) == (status, set())


@pytest.mark.parametrize("run", ["pruned", "kept"])
def test_a_job_can_be_killed_by_the_name_of_one_that_has_ended(office, run):
    office.head(f"--history={office.root}/history")
    office.node(cpus=0)
    standby = office.node()
    job = office.submit("desk/risk.py", PRELUDE + "pause()", arguments=[f"{office.root}/go"])
    (agent,) = (it for it in standby.processes() if "tenure._submit.agent" in it.cmdline())
    agent.suspend()  # It rests for a second between looks, so it can be this late by itself.
    office.go_on()
    command("wait", job).check_returncode()
    if run == "pruned":
        prune(office)
    agent.resume()
    office.submit("desk/risk.py", "import time\ntime.sleep(100)")
    assert comes_true(lambda: command("kill", "risk.py").returncode == 0, 20)


@pytest.mark.parametrize("run", ["pruned", "kept"])
def test_following_a_pruned_job_ends(office, run):
    office.head(f"--history={office.root}/history")
    office.node()
    job = office.submit("desk/risk.py", "print('priced')")
    command("wait", job).check_returncode()
    if run == "pruned":
        prune(office)
    follower = Program([program("tenure"), "logs", "-f", job], office.root / "follower").process
    has_ended = comes_true(lambda: follower.poll() is not None, 20)
    follower.kill()
    follower.wait()
    assert has_ended


@pytest.mark.parametrize(("case", "mib"), [("all_jobs", 12), ("one_job", 80), ("no_history", 12)])
def test_logs_show_an_early_line_or_say_that_some_are_gone(office, case, mib):
    office.head(*[f"--history={office.root}/history"] * (case != "no_history"))
    office.node()
    office.run(f"""
        import glob

        def early():
            print("stale curve")

        def flood():
            for _ in range(2048):
                print("x" * 1023)

        def saved():
            return set(glob.glob("{office.root}/history/logs/*/*.jsonl"))

        tenure.get(tenure.remote(early).remote())
        for _ in range({mib // 2}):
            before = saved()
            tenure.get(tenure.remote(flood).remote())
            while {case != "no_history"} and saved() <= before:
                time.sleep(0.05)
        """).succeed(120)
    log = ask("logs", "--task=early", *["--job=job.py"] * (case == "one_job"))
    assert log["lines"] or log["lost_bytes"] or log["is_partial"] or log["trouble"]


@pytest.mark.parametrize("mode", [0o2770, 0o700], ids=["shared", "private"])
def test_drivers_that_start_together_each_get_their_run(office, mode):
    """Each new folder is one chance for the race, so the path has many."""
    office.head()
    office.node()
    (runs := office.root / "runs").mkdir()
    runs.chmod(mode)
    desks = office.run(f"""
        import multiprocessing

        def desk(name, together):
            for day in range(20):
                together.wait()
                try:
                    tenure.init(resume=f"{runs}/{{day}}/{"risk/" * 30}{{name}}")
                except tenure.exceptions.ResumeError as error:
                    print(error)
                tenure.shutdown()

        forks = multiprocessing.get_context("fork")
        together = forks.Barrier(4)
        for name in range(4):
            forks.Process(target=desk, args=(name, together)).start()
        """)
    assert (desks.succeed(150), len(list(runs.rglob("launch-1")))) == ("", 80)


@pytest.mark.parametrize("how", ["submitted", "control", "exited", "exited_directly", "killed"])
def test_a_subprocess_that_failed_keeps_its_checkpoints(office, how):
    office.head()
    office.node()
    endings = {
        "exited": "raise SystemExit(1)",
        "exited_directly": "tenure.shutdown(); os._exit(1)",
        "killed": "tenure.shutdown(); os.kill(os.getpid(), 15)",
    }
    rates = f"""
        import os, tenure
        tenure.init(resume="{office.root}/rates")
        print(tenure.get(tenure.checkpoint("curve", lambda: print("computing") or tenure.put("saved"))), flush=True)
        {endings.get(how, "raise ValueError('no fixing')")}
        """
    source = f"""
        import subprocess, sys
        print("rates:", subprocess.run([sys.executable, "{office.write("desk/rates.py", rates)}"]).returncode)
        """
    if how != "control":
        command("wait", office.submit("desk/desks.py", source)).check_returncode()
    else:
        office.run(source).succeed()
    assert list(office.root.glob("rates/1-*/index/*")), ask("runs", f"{office.root}/rates")
    assert (ask("runs", f"{office.root}/rates")["runs"][0]["state"] == "finished") == (how == "killed")
    command("runs", "--reopen", f"{office.root}/rates").check_returncode()
    resumed = Program([sys.executable, office.root / "desk/rates.py"], office.root / "again")
    resumed.exit_code()
    assert ("saved" in resumed.stdout, "computing" in resumed.stdout) == (True, False), resumed.output


@pytest.mark.parametrize("path", ["latest", "monday"])
def test_a_job_is_found_by_another_path_to_its_run(office, path):
    office.head()
    office.node()
    office.submit("desk/risk.py", "pass", f"--run={office.root}/monday")
    (office.root / "latest").symlink_to("monday")
    waiting = command("wait", "risk.py", f"--run={office.root}/{path}")
    assert waiting.returncode == 0, waiting.stderr
