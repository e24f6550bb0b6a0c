"""What a submitted job delivers: its files, its checkpoints, its lines and its status."""

import json
import os
import shutil
import signal
import struct
import sys
import tempfile

import pytest
from cluster import kill_all, program

from support.processes import Program, command, is_running
from support.scenes.operators import ask, comes_true, states
from support.scenes.operators import office as office
from support.scenes.other_users import shared_folder
from support.trace import eventually

PRELUDE = """
import os, pathlib, sys, time
root = pathlib.Path(sys.argv[1])
def pause():
    (root / f"paused-{os.getpid()}").touch()
    while not (root / "go").exists(): time.sleep(0.05)
def saved_curve(address):
    import tenure
    tenure.init(resume=address)
    curve = tenure.get(tenure.checkpoint("curve", lambda: tenure.put((root / "curve").read_text())))
    tenure.shutdown()
    (root / "used").write_text(curve)
"""


def submit(office, source):
    return office.submit(
        "desk/risk.py", PRELUDE + source, f"--run={office.root}/run", arguments=[str(office.root)]
    )


def paused_script(office):
    eventually(lambda: any(office.root.glob("paused-*")), "the script")
    return int(next(office.root.glob("paused-*")).name.partition("-")[2])


def saved(office, name):
    return [it.read_bytes() for it in office.root.glob(f"run/submission-*/files/*/{name}")]


@pytest.fixture
def node(office):
    office.head()
    office.write("curve", "Monday")
    return office.node()


@pytest.mark.parametrize("how", ["mapped", "control"])
def test_a_file_is_saved_as_the_script_left_it(office, node, how):
    """It passes if the kernel happens to write the page back meanwhile."""
    ending = "losses[:] = 7\nlosses.flush()" if how == "mapped" else "np.full(2, 7, 'u1').tofile('losses')"
    start = "import numpy as np\nlosses = np.memmap('losses', 'u1', 'w+', shape=2)\nlosses[0] = 1"
    job = submit(office, f"{start}\npause()\n{ending}")
    eventually(lambda: saved(office, "losses") == [b"\1\0"], "the first save")
    office.go_on()
    assert (command("wait", job).returncode, saved(office, "losses")) == (0, [b"\7\7"])


@pytest.mark.parametrize("stop", ["SIGINT", "SIGTERM"])
def test_a_success_has_its_files_though_its_node_was_stopped(office, node, stop):
    """The storage is away only so that the save is surely unfinished. Many files do that too."""
    job = submit(office, "pause()\npathlib.Path('report').write_text('priced')")
    script = paused_script(office)
    office.node()
    (document,) = office.root.glob("run/submission-*/job")
    away = document.rename(office.root / "away")
    office.go_on()
    eventually(lambda: not is_running(script), "the script's end")
    eventually(lambda: "will try again" in node.log.read_text(), "the last save")
    node.process.send_signal(signal.Signals[stop])
    if stop == "SIGINT":
        node.process.wait(90)
    away.rename(document)
    status = command("wait", job, f"--run={office.root}/run").returncode  # No other node may know of it.
    assert (status, set(saved(office, "report"))) == (0, {b"priced"})


@pytest.mark.parametrize(
    "address", ["'runs/x'", "root / 'own'", "True"], ids=["relative", "absolute", "control"]
)
def test_pruning_spares_the_checkpoints_of_a_running_submission(office, node, address):
    job = submit(
        office,
        f"if is_second := (root / 'used').exists(): pause()\nsaved_curve({address})\n"
        "if not is_second: os.kill(os.getpid(), 9)",
    )
    paused_script(office)
    ask("runs", "--prune", str(office.root))
    office.write("curve", "Tuesday")
    office.go_on()
    command("wait", job).check_returncode()
    assert (office.root / "used").read_text() == "Monday"


@pytest.mark.parametrize("target", ["only_runs", "control"])
def test_a_link_to_shared_runs_is_submitted_again(office, node, target):
    for name in "shared", "desk":
        (office.root / name).mkdir()
    if target == "control":
        office.write("shared/README", "")
    (office.root / "desk/runs").symlink_to(office.root / "shared")
    for _ in range(2):
        command("wait", submit(office, "saved_curve('runs/tonight')\nsys.exit(3)"))
        office.write("curve", "Tuesday")
    assert (office.root / "used").read_text() == "Monday"


@pytest.mark.parametrize("target", ["new", "control"])
def test_a_report_is_written_through_its_link(office, node, target):
    report = office.write("shared/report", "")
    if target == "new":
        report.unlink()
    (office.root / "desk").mkdir()
    (office.root / "desk/report").symlink_to(report)
    status = command("wait", submit(office, "pathlib.Path('report').write_text('priced')")).returncode
    assert (status, report.exists() and report.read_text()) == (0, "priced")


def test_waiting_tells_of_a_file_that_cannot_be_saved(office, node):
    job = submit(office, "pause()\npathlib.Path('report').write_text('priced')")
    paused_script(office)
    office.write(f"run/submission-{job}/files/1/report/in the way", "")
    office.go_on()
    ended = command("wait", job)
    assert (ended.returncode, "1 of its files could not be saved" in ended.stderr) == (1, True)


@pytest.mark.parametrize("copy", ["taken_up", "control"])
def test_waiting_for_a_failed_job_does_not_give_the_status_of_its_copy(office, node, copy):
    job = submit(office, "pause()\nsys.exit(0 if (root / 'mended').exists() else 3)")
    paused_script(office)
    shutil.copytree(office.root / "run", office.root / "copy", ignore=shutil.ignore_patterns(".*"))
    office.go_on()
    command("wait", job)
    office.write("mended", "")
    if copy == "taken_up":
        command("wait", job, f"--run={office.root}/copy").check_returncode()
    assert command("wait", job, f"--run={office.root}/run").returncode == 3


@pytest.mark.parametrize("how", ["killed", "control"])
def test_a_follower_gets_what_a_killed_script_prints_last(office, node, how):
    job = submit(office, "print('began')\npause()\ntime.sleep(2)\nprint('cleared up')")
    follower = Program([program("tenure"), "logs", "-f", job], office.root / "follower")
    follower.wait_for_output("began")
    if how == "killed":
        command("kill", job).check_returncode()
    office.go_on()
    assert "cleared up" in follower.succeed()


@pytest.mark.parametrize("how", ["console", "control"])
def test_the_next_job_starts_afresh_after_a_success_that_handled_an_error(office, node, how):
    """`code`, IPython and pytest all leave an error that they have handled in `sys.last_value`."""
    line = "1 / 0" if how == "console" else "1 / 1"
    source = f"saved_curve(True)\nimport code\ncode.InteractiveInterpreter().runsource({line!r})"
    for _ in range(2):
        command("wait", submit(office, source)).check_returncode()
        office.write("curve", "Tuesday")
    assert (office.root / "used").read_text() == "Tuesday"


@pytest.mark.parametrize("when", ["before_init", "control"])
def test_a_script_that_is_killed_before_it_joins_cannot_close_its_run(office, node, when):
    steps = ["pause()", "tenure.init(resume=True)"][:: 1 if when == "before_init" else -1]
    job = submit(office, "\n".join(["import tenure", "saved_curve(True)", *steps, "tenure.finish_run()"]))
    paused_script(office)
    command("kill", job).check_returncode()
    office.go_on()
    assert (command("wait", job).returncode, any(office.root.glob("run/1-*/values/*"))) == (137, True)


@pytest.mark.parametrize("fault", ["paused", "control"])
def test_waiting_outlasts_a_pause_of_the_node_of_a_job_with_no_run(office, node, fault):
    job = office.submit("desk/risk.py", PRELUDE + "pause()", arguments=[str(office.root)])
    paused_script(office)
    if fault == "paused":
        node.process.send_signal(signal.SIGSTOP)
    waiter = Program([program("tenure"), "wait", job], office.root / "waiter")
    comes_true(lambda: fault == "control" or waiter.process.poll() is not None, 12)
    node.process.send_signal(signal.SIGCONT)
    office.go_on()
    assert waiter.exit_code() == 0


@pytest.mark.privileged
@pytest.mark.parametrize("how", ["list", "control"])
@pytest.mark.trusts_local_users
def test_two_users_share_a_folder_by_its_access_control_list(office, how):
    """They may read anything, since the interpreter may be root's alone."""
    home, group = shared_folder(office.root / "shared"), 7000

    def as_user(user):
        return [
            "env", f"TMPDIR={home}", f"HOME={home}", "setpriv", f"--reuid={user}", f"--regid={user}",
            f"--groups={group}", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search",
        ]  # fmt: skip

    office.head()
    flags = f"--host={office.host}", "--cpus=1", "--store-memory=64MiB"
    node = office.start("node", *as_user(7001), program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    with tempfile.TemporaryDirectory(dir="/tmp") as runs:
        if how == "list":  # As `setfacl -m g:7000:rwx,d:g:7000:rwx` does.
            entries = [(1, 7, -1), (4, 0, -1), (8, 7, group), (16, 7, -1), (32, 0, -1)]
            packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
            for kind in "access", "default":
                os.setxattr(runs, f"system.posix_acl_{kind}", packed)
        else:
            os.chown(runs, -1, group)
            os.chmod(runs, 0o2770)
        script = office.write("desk/risk.py", f"import tenure\ntenure.init(resume='{runs}/tonight')")
        driver = Program([*as_user(7002), sys.executable, script], office.root / "driver")
        assert driver.exit_code() == 0, driver.output


@pytest.mark.parametrize("driver", ["paused", "control", "headless"])
def test_a_driver_that_is_killed_while_it_is_paused_cannot_close_its_run(office, node, driver):
    source = "import tenure\nsaved_curve(root / 'run')\ntenure.init(resume=root / 'run')\npause()\n"
    source += "time.sleep(5)\n" * (driver == "control") + "tenure.finish_run()"
    job = Program(
        [sys.executable, office.write("desk/risk.py", PRELUDE + source), office.root], office.root / "job"
    )
    paused_script(office)
    if driver != "control":
        job.process.send_signal(signal.SIGSTOP)
        eventually(lambda: "silent" in states(), "the verdict")
    command("kill", "risk.py").check_returncode()
    if driver == "headless":
        kill_all(office.machines)
    office.go_on()
    job.process.send_signal(signal.SIGCONT)
    status = job.exit_code()
    assert any(office.root.glob("run/1-*/values/*"))
    if (
        driver == "headless" and status == 0
    ):  # It could not learn of the kill, and says how to undo its close.
        assert f"tenure runs --reopen {office.root}/run" in job.stderr
        command("runs", "--reopen", f"{office.root}/run").check_returncode()
    else:
        assert status == 1
    [run] = json.loads(command("runs", f"{office.root}/run", "--json").stdout)["runs"]
    assert (run["state"], run["checkpoints"]) == ("abandoned", 1)


@pytest.mark.parametrize("level", [1, 0], ids=["beside", "control"])
def test_a_second_launch_takes_a_path_beside_its_folder(office, node, level):
    source = f"""
import tenure
REPORTS = pathlib.Path(__file__).resolve().parents[{level}] / "reports"
tenure.init(resume=True)
is_second = tenure.get_runtime_context().resumed
tenure.get(tenure.checkpoint("name", lambda: tenure.put(REPORTS.name)))
tenure.shutdown()
if not is_second: os.kill(os.getpid(), 9)
"""
    assert command("wait", submit(office, source)).returncode == 0


@pytest.mark.parametrize("name", ["latest", "curves"], ids=["link", "control"])
def test_a_link_within_a_submitted_folder_leads_to_its_target(office, node, name):
    office.write("desk/curves/eur", "stale")
    (office.root / "desk/latest").symlink_to("curves")
    source = f"pathlib.Path('curves/eur').write_text('fresh')\n(root / 'used').write_text(open('{name}/eur').read())"
    command("wait", submit(office, source)).check_returncode()
    assert (office.root / "used").read_text() == "fresh"


@pytest.mark.parametrize("end", ["drained", "control"])
def test_a_deleted_file_is_not_kept_by_a_drain(office, node, end):
    source = "open('report', 'w').close()\npause()\nos.remove('report')\n(root / 'deleted').touch()\n"
    job = submit(office, source + "time.sleep(600)" * (end == "drained"))
    eventually(lambda: saved(office, "report"), "the first save")
    office.go_on()
    eventually((office.root / "deleted").exists, "the deletion")
    office.drain(node) if end == "drained" else command("wait", job)
    assert saved(office, "report") == []
