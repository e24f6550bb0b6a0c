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
    "test_each_way_to_write_on_another_machine_fails_the_job[native]": "steward-1",
    "test_the_script_does_not_go_on_without_data_that_was_left_out[lookup]": "steward-2",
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
    two_machines(office)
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


def two_machines(office):
    """Only the second has CPUs, and it has a cache and a current folder of its own."""
    office.head()
    office.node(cpus=0)
    (home := office.root / "other-machine").mkdir()
    prefix = "env", "-C", home, *with_mount("-t", "tmpfs", "tmpfs", os.environ["XDG_CACHE_HOME"])
    flags = f"--host={office.host}", "--cpus=1", "--store-memory=64MiB"
    node = office.start("node", *prefix, program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")


WRITES = """
import logging, os, pathlib, tenure
tenure.init()

def work():
    {}

class Worker:
    def work(self):
        work()

try:
    tenure.get({})
    print("total written")
except RuntimeError as error:
    print("total lost" if "where it would be lost" in str(error) else error)
"""
TASK, ACTOR = "tenure.remote(work).remote()", "tenure.remote(num_cpus=1)(Worker).remote().work.remote()"
LOST = {
    "plain": ("pathlib.Path('part').write_text('1')", TASK),
    "actor": ("pathlib.Path('part').write_text('1')", ACTOR),
    "renamed": ("pathlib.Path('draft').write_text('1'); os.rename('draft', 'part')", TASK),
    "output": ("with tenure.output('part') as draft: draft.write_text('1')", TASK),
    "native in a new folder": ("os.mkdir('parts'); os.system('echo 1 > parts/1')", TASK),
    "native": ("os.system('echo 1 > part')", TASK),
}


@pytest.mark.privileged
@pytest.mark.parametrize("way", LOST)
def test_each_way_to_write_on_another_machine_fails_the_job(office, way):
    two_machines(office)
    assert outcome(office, WRITES.format(*LOST[way])) == "total lost"


@pytest.mark.privileged
def test_scratch_files_logs_and_absolute_paths_are_written_on_another_machine(office):
    two_machines(office)
    steps = [
        "os.mkdir('scratch'); pathlib.Path('scratch/part').write_text('1'); os.remove('scratch/part')",
        "os.mkdir('.cache'); pathlib.Path('.cache/part').write_text('1')",
        "logging.FileHandler('tasks.log').close()",
        f"pathlib.Path('{office.root}/other-machine/part').write_text('1')",
    ]
    assert outcome(office, WRITES.format("; ".join(steps), TASK)) == "total written"


SEARCHES = {
    "glob": "len(glob.glob('trades/*.csv'))",
    "recursive": "len(list(pathlib.Path(__file__).parent.rglob('*.csv')))",
    "walk": "sum(it.endswith('.csv') for _, _, names in os.walk('.') for it in names)",
    "two levels up": "len(glob.glob('../../quotes/*'))",
    "lookup": "int(os.path.exists('trades/book.csv'))",
}


def search(office, expression):
    office.head()
    office.node()
    for name in "project/desk/trades/book.csv", "project/desk/trades/terms.json", "quotes/eur":
        office.write(name, "9")
    office.write("project/desk/.gitignore", "*.csv\n")
    return outcome(office, f"import glob, os, pathlib, tenure\nprint('total', {expression})")


@pytest.mark.parametrize("way", SEARCHES)
def test_the_script_does_not_go_on_without_data_that_was_left_out(office, way):
    assert search(office, SEARCHES[way]) in ("total 1", "failed")


@pytest.mark.parametrize(
    "expression",
    [
        "len(glob.glob('**/*.json', recursive=True))",
        "open('trades/book.csv', 'w').close() or len(glob.glob('trades/*.csv'))",
    ],
    ids=["other files", "written again"],
)
def test_a_listing_that_misses_nothing_is_allowed(office, expression):
    assert search(office, expression) == "total 1"


def test_a_busy_command_in_the_background_finishes_and_an_idle_server_is_not_waited_for(office):
    office.head()
    office.node()
    source = """
    import subprocess, sys
    subprocess.Popen(["sleep", "1000"], stdout=open("server.log", "w"))
    work = "import time\\nwhile time.process_time() < 3: pass\\nprint('end')"
    subprocess.Popen([sys.executable, "-c", work], stdout=open("report", "w"))
    """
    assert outcome(office, source) != "failed"
    assert [it.read_text() for it in (office.root / "run").rglob("report")] == ["end\n"]
