"""Submitted jobs while a shared folder is not mounted."""

import json
import subprocess
import time

import pytest
from cluster import program
from test_absent_storage import Mount

from support.processes import command
from support.scenes.nights import REFUSED, answer
from support.scenes.operators import office as office
from support.trace import eventually
from tenure._resume.index import Index
from tenure._resume.run import Run
from tenure._storage import open_address

AWAY = pytest.mark.parametrize("away", [True, pytest.param(False, id="control")])
REPORT = "import tenure\ntenure.init(resume=True)\nopen('report.csv', 'w').write('priced')"


def submit_twice(office, mount, away):
    """The first night shows every process the mounted folder. Returns the second job, if it succeeds."""
    office.head(f"--history={mount.path}/history")
    office.node()
    assert command("wait", office.submit("desk/risk.py", REPORT)).returncode == 0
    mount.set(is_there=not away)
    job = command("submit", f"{office.root}/desk/risk.py").stdout.strip()
    return job if job and command("wait", job).returncode == 0 else None


@AWAY
def test_a_job_that_is_submitted_while_its_folder_is_away_keeps_its_report_or_is_refused(office, away):
    job = submit_twice(office, mount := Mount(office.root), away)
    mount.set(is_there=True)
    assert (away and not job) or list(mount.path.glob(f"history/runs/{job}/*/files/*/report.csv"))


@AWAY
def test_a_submission_does_not_hide_from_other_runs_that_their_folder_is_away(office, night, away):
    night.address = f"{(mount := Mount(office.root)).path}/nightly/run"
    night.write("init()\nprint(tenure.get_runtime_context().resumed)")
    night.succeed(TENURE_ADDRESS="")
    submit_twice(office, mount, away)
    assert answer(night) in ("True", REFUSED)


@AWAY
def test_a_success_closes_a_run_whose_folder_was_away_as_the_script_ended(office, away):
    mount, root = Mount(office.root), office.root
    office.head(f"--history={root}/history")
    office.node()
    source = f"""
        import pathlib, time, tenure
        root = pathlib.Path("{root}")
        tenure.init(resume="{mount.path}/nightly")
        download = tenure.remote(lambda: (root / "quote").read_text())
        print("priced", tenure.get(tenure.checkpoint("quote", download.remote)))
        tenure.shutdown()
        (root / "priced").touch()
        while not (root / "go").exists():
            time.sleep(0.05)
    """
    office.write("quote", "monday")
    monday = office.submit("desk/risk.py", source)
    eventually((root / "priced").exists, "the price")
    mount.set(is_there=not away)
    office.go_on()
    time.sleep(4)
    mount.set(is_there=True)
    assert command("wait", monday).returncode == 0
    time.sleep(3)
    office.write("quote", "tuesday")
    assert "priced tuesday" in command("logs", "-f", office.submit("desk/risk.py", source)).stdout


@pytest.mark.parametrize(
    ("is_away", "leaving"),
    [(True, "tenure.shutdown()"), (True, "time.sleep(6)"), (False, "tenure.shutdown()")],
    ids=["leaves", "dies", "control"],
)
def test_a_script_saves_to_its_own_sound_run_while_the_jobs_storage_is_away(office, is_away, leaving):
    office.head()
    office.node()
    root = office.root
    source = f"""
        import os, time, tenure
        tenure.init(resume="{root}/own")
        open("{root}/started", "w").close()
        while not os.path.exists("{root}/go"):
            time.sleep(0.05)
        with open("risk.log", "w") as log:
            log.write("pricing")
        tenure.get([tenure.checkpoint(str(it), tenure.put, it) for it in range(5)])
        {leaving}
        open("{root}/left", "w").close()
        {"raise SystemExit(3)" if leaving == "tenure.shutdown()" else "os._exit(3)"}
        """
    job = office.submit("desk/risk.py", source, f"--run={root}/filer/run")
    eventually((root / "started").exists, "the script")
    time.sleep(2)
    if is_away:
        (root / "filer").rename(root / "away")
        (root / "filer").touch()
    office.go_on()
    eventually((root / "left").exists, "the driver's end")
    if is_away:
        (root / "filer").unlink()
        (root / "away").rename(root / "filer")
    assert command("wait", job).returncode == 3
    [run] = json.loads(command("runs", f"{root}/own", "--json").stdout)["runs"]
    assert run["checkpoints"] == 5, command("logs", "-f", job).stdout
    storage = open_address(f"{root}/own")
    assert Index(storage, Run(storage).last_claim()).count == 5


@pytest.mark.parametrize("ending", ["the machine dies", "the storage is back"])
def test_a_run_that_is_opened_while_the_jobs_storage_is_away_has_no_values_after_a_success(office, ending):
    office.head()
    first, root = office.node(), office.root
    source = f"""
        import pathlib, time, tenure
        root = pathlib.Path("{root}")
        def wait_for(name):
            while not (root / name).exists():
                time.sleep(0.05)
        if not (root / "started").exists():
            (root / "started").touch()
            wait_for("go")
            tenure.init(resume=root / "own")
            tenure.get(tenure.checkpoint("quote", tenure.put, "monday"))
            (root / "priced").touch()
            wait_for("end")
        """
    job = office.submit("desk/risk.py", source, f"--run={root}/filer/run")
    eventually((root / "started").exists, "the script")
    (root / "filer").rename(root / "away")
    (root / "filer").touch()
    office.go_on()
    eventually((root / "priced").exists, "the price")
    time.sleep(3)
    if ending == "the machine dies":
        first.kill()
    (root / "filer").unlink()
    (root / "away").rename(root / "filer")
    storage = open_address(f"{root}/own")
    if ending == "the machine dies":
        office.node()
    else:
        eventually(lambda: Index(storage, Run(storage).last_claim()).count == 1, "the saved name")
        (root / "end").touch()
    assert command("wait", job, f"--run={root}/filer/run").returncode == 0
    last = Run(storage).last_claim()
    assert last.is_end or Index(storage, last).count == 0


@pytest.mark.lengthy
@pytest.mark.parametrize("count", [2000, pytest.param(1, id="control")])
def test_a_leaving_script_keeps_its_names_though_it_has_written_many_files(office, count):
    """To show the bug, storing the files must take over 15 s."""
    office.head()
    office.node()
    source = f"""
        import pathlib, tenure

        def stage(desk):
            for trade in range({count}):
                pathlib.Path(f"{{desk}}-{{trade}}.csv").write_text("1")
            return tenure.put(desk)

        tenure.init(resume=True)
        tenure.get([tenure.checkpoint(str(it), stage, it) for it in range(5)])
        tenure.shutdown()
        raise SystemExit(3)
        """
    job = office.submit("desk/risk.py", source, f"--run={office.root}/run")
    subprocess.run([program("tenure"), "wait", job], timeout=300, check=False)
    [run] = json.loads(command("runs", f"{office.root}/run", "--json").stdout)["runs"]
    assert run["checkpoints"] == 5
