"""The guards of a submitted script's folder spare a sound script, and miss no file that Python writes."""

import os
import sys

import pytest
from cluster import program

from support.privileges import with_mount
from support.processes import command
from support.scenes.operators import comes_true
from support.scenes.operators import office as office
from support.trace import eventually

OPEN_CASES = {
    "test_the_log_of_a_command_that_waits_is_saved_whole": "clerk-2",
    "test_a_job_ends_though_it_leaves_a_server[behind a pipe]": "clerk-7",
}

PRELUDE = """
import glob, logging, os, pathlib, shutil, subprocess, tempfile, time, tenure
tenure.init()
"""


def submit(office, source):
    return office.submit("desk/risk.py", PRELUDE + source, f"--run={office.root / 'run'}")


def outcome(office, source):
    """The script's line about a total, or "refused" if a guard has raised."""
    job = submit(office, source)
    status, output = command("wait", job).returncode, command("logs", "-f", job).stdout
    if status:
        return "refused" if "UnsentDataError" in output else "failed"
    return next(it for it in output.splitlines() if it.startswith("total"))


def one_machine(office):
    office.head()
    office.node()


def two_machines(office):
    """Only the second has CPUs. It has a cache of its own, and a current folder, which this returns."""
    office.head()
    office.node(cpus=0)
    (home := office.root / "other-machine").mkdir()
    prefix = "env", "-C", home, *with_mount("-t", "tmpfs", "tmpfs", os.environ["XDG_CACHE_HOME"])
    flags = f"--host={office.host}", "--cpus=2", "--store-memory=64MiB"
    node = office.start("node", *prefix, program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    return home


def in_a_task(*lines, total="1"):
    body = "".join(f"    {it}\n" for it in lines)
    return f"def work():\n{body}tenure.get(tenure.remote(work).remote())\nprint('total', {total})"


WRITES = {
    "resolved": "pathlib.Path('part.csv').resolve().write_text('1')",
    "from the current folder": "(pathlib.Path.cwd() / 'part.csv').write_text('1')",
    "by a descriptor": "os.write(os.open('part.csv', os.O_WRONLY | os.O_CREAT), b'1')",
    "control": "pathlib.Path('part.csv').write_text('1')",
}


@pytest.mark.privileged
@pytest.mark.parametrize("way", WRITES)
def test_a_file_that_python_writes_on_another_machine_is_not_lost(office, way):
    two_machines(office)
    source = in_a_task(WRITES[way], total="len(glob.glob('*.csv'))")
    assert outcome(office, source) in ("total 1", "refused")


@pytest.mark.parametrize("how", ["left", "control"])
def test_the_report_of_a_command_that_waits_is_saved_whole(office, how):
    """The sleep stands for a wait for a server, as by `psql` or `curl`."""
    one_machine(office)
    source = "export = subprocess.Popen('(echo first; sleep 6; echo last) > report', shell=True)\n"
    has_failed = (
        outcome(office, source + "export.wait()\n" * (how == "control") + "print('total')") != "total"
    )
    reports = [it.read_text() for it in (office.root / "run").rglob("report")]
    assert has_failed or reports == ["first\nlast\n"]


def test_the_log_of_a_command_that_waits_is_saved_whole(office):
    one_machine(office)
    source = "subprocess.Popen('(echo first; sleep 40; echo last) > a.log', shell=True)\nprint('total')"
    has_failed = outcome(office, source) != "total"
    assert has_failed or [it.read_text() for it in (office.root / "run").rglob("a.log")] == ["first\nlast\n"]


@pytest.mark.privileged
@pytest.mark.parametrize("place", ["in a folder", "control"])
def test_a_task_keeps_a_log_on_another_machine(office, place):
    two_machines(office)
    log = "tasks.log" if place == "control" else "logs/tasks.log"
    source = in_a_task("os.makedirs('logs', exist_ok=True)", f"logging.FileHandler('{log}').close()")
    assert outcome(office, source) == "total 1"


@pytest.mark.privileged
@pytest.mark.parametrize("place", ["in the current folder", "control"])
def test_a_scratch_file_is_not_mistaken_for_others_beside_it(office, place):
    (two_machines(office) / "nohup.out").write_text("The node's own.")
    folder = None if place == "control" else "."
    source = in_a_task(f"with tempfile.NamedTemporaryFile(dir={folder!r}) as file: file.write(b'1')")
    assert outcome(office, source) == "total 1"


SCRATCH = """
def until(name):
    while not os.path.exists(f"{root}/{{name}}"):
        time.sleep(0.05)

@tenure.remote
def work(says, awaits):
    os.makedirs("scratch", exist_ok=True)
    if says == "second":
        until("first")
    with tempfile.TemporaryDirectory(dir="scratch") as folder:
        pathlib.Path(folder, "part").write_text("1")
        pathlib.Path("{root}", says).touch()
        until(awaits)

first = work.remote("first", "{awaited}")
if "{awaited}" == "first":
    tenure.get(first)
second = work.remote("second", "done")
tenure.get(first)
pathlib.Path("{root}", "done").touch()
tenure.get(second)
print("total 1")
"""


@pytest.mark.privileged
@pytest.mark.parametrize("when", ["at once", "control"])
def test_tasks_share_a_folder_for_their_scratch_files(office, when):
    two_machines(office)
    source = SCRATCH.format(root=office.root, awaited="first" if when == "control" else "second")
    assert outcome(office, source) == "total 1"


@pytest.mark.privileged
@pytest.mark.parametrize("place", ["below the node's", "control"])
def test_a_task_writes_in_a_shared_folder_to_which_it_has_moved(office, place):
    """Both machines have the folder, as if a node was started in a home that has a mount in it."""
    home = two_machines(office)
    (shared := (office.root if place == "control" else home) / "shared").mkdir()
    steps = f"os.chdir('{shared}')", "pathlib.Path('part').write_text('1')"
    assert outcome(office, in_a_task(*steps, total=f"len(os.listdir('{shared}'))")) == "total 1"


@pytest.mark.parametrize("before", ["old outputs", "control"])
def test_a_script_lists_the_outputs_that_it_has_made_afresh(office, before):
    one_machine(office)
    office.write("desk/.gitignore", "out/\n")
    if before != "control":
        office.write("desk/out/monday.csv", "9")
    steps = [
        "shutil.rmtree('out', ignore_errors=True)",
        "os.mkdir('out')",
        "pathlib.Path('out/tuesday.csv').write_text('1')",
        "print('total', len(glob.glob('out/*.csv')))",
    ]
    assert outcome(office, "\n".join(steps)) == "total 1"


@pytest.mark.parametrize("how", ["behind a pipe", "control"])
def test_a_job_ends_though_it_leaves_a_server(office, how):
    """The sleep stands for a server. The script stops it, but that reaches only its shell."""
    one_machine(office)
    line = "sleep 1000 > server.log; true" if how == "control" else "sleep 1000 | tee server.log"
    job = submit(
        office, f"server = subprocess.Popen({line!r}, shell=True)\ntime.sleep(1)\nserver.terminate()"
    )
    waiting = office.start("wait", program("tenure"), "wait", job).process
    comes_true(lambda: waiting.poll() is not None, 30)
    assert waiting.poll() == 0


SERVER = "import socket, time; it = socket.create_server(('127.0.0.1', 0)); open('up', 'w'); time.sleep(1000)"
SERVERS = {
    "behind a pipe": "subprocess.Popen('{} | tee server.txt', shell=True)",
    "with an input": "subprocess.Popen('exec {}', shell=True, stdin=subprocess.PIPE)",
    "with a file": "subprocess.Popen('{} > server.txt; true', shell=True)",
}


@pytest.mark.parametrize("how", SERVERS)
def test_a_server_that_listens_is_not_waited_for_and_a_command_beside_it_is(office, how):
    one_machine(office)
    office.write("desk/server.py", SERVER)
    steps = [
        SERVERS[how].format(f"{sys.executable} server.py"),
        "while not os.path.exists('up'): time.sleep(0.05)",
        "subprocess.Popen('(sleep 4; echo last) > report', shell=True)",
    ]
    waiting = office.start("wait", program("tenure"), "wait", submit(office, "\n".join(steps))).process
    comes_true(lambda: waiting.poll() is not None, 45)
    assert waiting.poll() == 0
    assert [it.read_text() for it in (office.root / "run").rglob("report")] == ["last\n"]


STILL_LOST = {
    "touched": "pathlib.Path('done').touch()",
    "resolved folder": "(out := pathlib.Path('a/b').resolve()).mkdir(parents=True); (out / '1').write_text('1')",
    "entered": "os.chdir('old'); pathlib.Path('1').write_text('1')",
    "entered by its resolved path": "os.chdir(os.path.abspath('old')); pathlib.Path('1').write_text('1')",
    "beside a log": "os.mkdir('a'); logging.FileHandler('a/log').close(); os.system('echo 1 > a/1')",
    "beside scratch": "os.mkdir('a'); tempfile.NamedTemporaryFile(dir='a').close(); os.system('echo 1 > a/1')",
    "kept scratch in an old folder": "tempfile.NamedTemporaryFile(dir='old', delete=False).close()",
    "kept scratch in the current folder": "tempfile.NamedTemporaryFile(dir='.', delete=False).close()",
    "by a child": "os.chdir('old'); tenure.get(tenure.remote(lambda: open('1', 'w').close()).remote())",
    "kept scratch": "os.mkdir('a'); tempfile.mkstemp(dir='a')",
}


@pytest.mark.privileged
@pytest.mark.parametrize("way", STILL_LOST)
def test_a_file_that_would_be_lost_is_refused(office, way):
    (two_machines(office) / "old").mkdir()
    assert outcome(office, in_a_task(STILL_LOST[way])) == "refused"


@pytest.mark.privileged
def test_a_task_that_knows_its_folder_writes_in_a_shared_one_below_it(office):
    (shared := two_machines(office) / "shared").mkdir()
    steps = "os.getcwd()", f"os.makedirs('{shared}', exist_ok=True)", f"open('{shared}/1', 'w').close()"
    assert outcome(office, in_a_task(*steps)) == "total 1"


@pytest.mark.privileged
def test_many_tasks_share_one_folder_for_logs_and_scratch_files(office):
    two_machines(office)
    source = """
@tenure.remote
def work():
    os.makedirs("work", exist_ok=True)
    logging.FileHandler(f"work/{os.getpid()}.txt", "w").close()
    with tempfile.NamedTemporaryFile(dir="work"), tempfile.TemporaryDirectory(dir="work") as folder:
        pathlib.Path(folder, "part").write_text("1")
        time.sleep(0.005)
    return 1
print("total", sum(tenure.get([work.remote() for _ in range(200)])))
"""
    assert outcome(office, source) == "total 200"


@pytest.mark.parametrize(("removed", "result"), [("1", "refused"), ("12", "total 0")])
def test_a_listing_misses_only_the_files_that_the_script_has_not_removed(office, removed, result):
    one_machine(office)
    office.write("desk/.gitignore", "*.csv\n")
    for name in "12":
        office.write(f"desk/{name}.csv", "9")
    source = f"for it in {removed!r}: pathlib.Path(it + '.csv').unlink(missing_ok=True)\n"
    assert outcome(office, source + "print('total', len(glob.glob('*.csv')))") == result
