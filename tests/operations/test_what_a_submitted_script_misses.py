"""A script gives the same files and sums under `tenure submit` as from a shell, or its job fails."""

import os
import subprocess
import sys

import pytest
from cluster import program

from support.privileges import with_mount
from support.processes import command
from support.scenes.operators import office as office
from support.trace import eventually

OPEN_CASES = {
    "test_files_that_tasks_write_in_the_scripts_folder_are_not_lost[submitted-relative]": "steward-1",
    "test_files_that_tasks_write_in_the_scripts_folder_are_not_lost[submitted-by its file]": "steward-1",
    "test_data_that_a_submission_leaves_out_is_not_taken_for_none[ignored]": "steward-2",
    "test_data_that_a_submission_leaves_out_is_not_taken_for_none[above]": "steward-2",
    "test_a_report_that_goes_through_a_pipe_is_saved_whole[submitted]": "steward-3",
}

PARTS = """
import pathlib, tenure
OUT = {folder}
tenure.init()

@tenure.remote
def price(number):
    OUT.mkdir(parents=True, exist_ok=True)
    (OUT / f"{{number}}.txt").write_text(str(number))

tenure.get([price.remote(number) for number in range(1, 5)])
print("total", sum(int(it.read_text()) for it in OUT.glob("*.txt")))
"""
FOLDERS = {"relative": 'pathlib.Path("parts")', "by its file": 'pathlib.Path(__file__).parent / "parts"'}


def outcome(office, source, how="submitted"):
    """The script's last line about a total, or "failed"."""
    if how == "submitted":
        job = office.submit("project/desk/risk.py", source, f"--run={office.root / 'run'}")
        status, output = command("wait", job).returncode, command("logs", "-f", job).stdout
    else:
        script = office.write("project/desk/risk.py", source)
        done = subprocess.run([sys.executable, script], cwd=script.parent, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        status, output = 0, done.stdout
    return "failed" if status else next((it for it in output.splitlines() if it.startswith("total")), "")


@pytest.mark.privileged
@pytest.mark.parametrize("folder", FOLDERS)
@pytest.mark.parametrize("how", ["submitted", "control"])
def test_files_that_tasks_write_in_the_scripts_folder_are_not_lost(office, how, folder):
    """Both machines have the user's folder. Each has its own cache, where a submitted script is unpacked."""
    office.head()
    office.node(cpus=0)
    (home := office.root / "other-machine").mkdir()
    prefix = "env", "-C", home, *with_mount("-t", "tmpfs", "tmpfs", os.environ["XDG_CACHE_HOME"])
    flags = f"--host={office.host}", "--cpus=1", "--store-memory=64MiB"
    node = office.start("node", *prefix, program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    assert outcome(office, PARTS.format(folder=FOLDERS[folder]), how) in ("total 10", "failed")


@pytest.mark.parametrize("place", ["ignored", "above", "control"])
def test_data_that_a_submission_leaves_out_is_not_taken_for_none(office, place):
    office.head()
    office.node()
    folder = "../trades" if place == "above" else "trades"
    office.write(os.path.normpath(f"project/desk/{folder}/book.csv"), "9")
    office.write("project/desk/.gitignore", "*.csv\n" if place == "ignored" else "")
    source = f"""
    import glob, tenure
    tenure.init()
    add_up = tenure.remote(lambda: sum(int(open(it).read()) for it in glob.glob("{folder}/*.csv")))
    print("total", tenure.get(add_up.remote()))
    """
    assert outcome(office, source) in (["total 9"] if place == "control" else ["total 9", "failed"])


@pytest.mark.parametrize("how", ["submitted", "control"])
def test_a_report_that_goes_through_a_pipe_is_saved_whole(office, how):
    """The sleep stands for a command that needs a moment after its input has ended, as `sort` does."""
    office.head()
    office.node()
    source = """
    import os
    report = os.popen("(sort -n; sleep 1; echo end) > report", "w")
    report.write("2\\n1\\n")
    """
    has_failed = outcome(office, source, how) == "failed"
    reports = [it.read_text() for it in office.root.rglob("report")]
    assert has_failed or reports == ["1\n2\nend\n"]
