"""What a submitted job's second launch finds, and what the commands find after a restart or a restore."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from cluster import program

from support.launches import s3 as s3
from support.privileges import with_mount
from support.processes import command
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office
from support.trace import eventually

PRELUDE = """
import os, pathlib, sys, time, tenure
root = pathlib.Path(sys.argv[1])
is_first = not (root / "began").exists()
(root / "began").touch()
def die_once():
    if is_first: os.kill(os.getpid(), 9)
"""


def submit(office, source, run=None):
    flag = f"--run={run or office.root / 'run'}"
    return office.submit("desk/risk.py", PRELUDE + source, flag, arguments=[str(office.root)])


@pytest.mark.parametrize("stage", ["skipped", "control"])
def test_a_success_closes_the_run_that_an_earlier_launch_had(office, stage):
    office.head()
    office.node()
    source = f"""
if {stage == "control"} or not (root / "report").exists():
    tenure.init(resume=True)
    curve = tenure.checkpoint("curve", lambda: tenure.put((root / "curve").read_text()))
    (root / "report").write_text(tenure.get(curve))
    tenure.shutdown()
die_once()
"""
    for day in "Monday", "Tuesday":
        office.write("curve", day)
        (report := office.root / "report").unlink(missing_ok=True)
        command("wait", submit(office, source)).check_returncode()
    assert report.read_text() == "Tuesday"


@pytest.mark.parametrize("how", ["replaced", "control"])
def test_a_link_is_kept_after_its_target_has_been_replaced(office, how):
    office.head()
    office.node()
    (office.root / "desk").mkdir()
    (office.root / "desk/state").symlink_to(office.write("state", "unpaid"))
    name = "draft" if how == "replaced" else "state"
    source = f"""
(root / "seen").write_text(pathlib.Path("state").read_text())
(root / "{name}").write_text("paid")
(root / "{name}").replace(root / "state")
die_once()
"""
    command("wait", submit(office, source)).check_returncode()
    assert (office.root / "seen").read_text() == "paid"


@pytest.mark.privileged
@pytest.mark.parametrize("count", [7, 1], ids=["scratch", "control"])
def test_copies_of_deleted_scratch_files_leave_room_for_the_report(office, count):
    """The storage has 8 MiB, and the script's folder never has over 2."""
    office.head()
    (storage := office.root / "storage").mkdir()
    mount = with_mount("-t", "tmpfs", "-o", "size=8m", "tmpfs", storage)
    flags = f"--host={office.host}", "--cpus=1", "--store-memory=64MiB"
    node = office.start("node", *mount, program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    source = f"""
for number in range({count}):
    (part := pathlib.Path(f"part-{{number}}")).write_bytes(bytes(1 << 20))
    while not any(root.glob(f"storage/run/*/files/1/{{part}}")): time.sleep(0.05)
    part.unlink()
pathlib.Path("report").write_bytes(bytes(2 << 20))
"""
    command("wait", submit(office, source, storage / "run")).check_returncode()
    assert any(Path(f"/proc/{node.process.pid}/root{storage}").glob("run/*/files/1/report"))


@pytest.mark.parametrize("launches", [2, 1])
def test_logs_take_the_id_of_a_job_with_two_launches(office, launches):
    office.head(f"--history={office.root}/history")
    office.node()
    job = submit(
        office, "tenure.get(tenure.remote(print).remote('priced'))\n" + "die_once()" * (launches - 1)
    )
    command("wait", job).check_returncode()
    assert "priced" in command("logs", f"--job={job}").stdout


@pytest.mark.parametrize("how", ["down", "control"])
def test_taking_a_cluster_down_keeps_the_lines_of_a_running_job(office, how):
    def up():
        done = command("up", "--cpus=1", "--store-memory=64MiB", f"--history={office.root}/history")
        done.check_returncode()
        os.environ["TENURE_ADDRESS"] = done.stdout.strip()

    up()
    job = office.run("""
        tenure.get(tenure.remote(print).remote("first"))
        pause()
        tenure.get(tenure.remote(print).remote("last"))
        time.sleep(600)
    """)
    try:
        eventually(lambda: any(office.root.glob("history/logs/*/*.jsonl")), "the first save", 90)
        office.go_on()
        job.wait_for_output("last")
        if how == "control":
            command("drain", os.uname().nodename).check_returncode()
        command("down").check_returncode()
        job.process.kill()
        job.process.wait()
        up()
        assert "last" in command("logs", "--job=job.py").stdout
    finally:
        job.process.kill()
        job.process.wait()
        command("down")


@pytest.mark.parametrize("head", ["running", "control"])
def test_records_that_are_restored_under_a_running_head_are_listed(office, head):
    old, new = office.root / "old", office.root / "new"
    first = office.head(f"--history={old}")
    office.run("tenure.init()").succeed()
    eventually(
        lambda: any('"state": "succeeded"' in it.read_text() for it in old.glob("jobs/*.json")), "the record"
    )
    first.kill()
    shutil.copytree(old, new) if head == "control" else new.mkdir()
    office.head(f"--history={new}")
    ask("jobs", "--past")
    shutil.copytree(old, new, dirs_exist_ok=True)
    assert comes_true(lambda: ask("jobs", "--past")["jobs"], 10)


@pytest.mark.parametrize("node", ["died", "control"])
def test_a_job_can_be_killed_after_its_nodes_have_died(office, node):
    office.head(f"--history={office.root}/history")
    first = office.node()
    job = office.submit("desk/risk.py", "import time\ntime.sleep(600)")
    if node == "died":
        first.kill()
        office.node()
    assert command("kill", job).returncode == 0
    assert command("wait", job).returncode == 137


@pytest.mark.parametrize("key", ["versionId", "day"])
def test_a_file_in_a_bucket_keeps_a_name_with_a_version(office, s3, key):
    """wget gives such a name to a version of an object that it has fetched."""
    office.head()
    office.node()
    source = f"pathlib.Path('curve').write_text('new')\npathlib.Path('curve?{key}=3').write_text('older')"
    command("wait", job := submit(office, source, f"{s3.address}/run")).check_returncode()
    path = f"{s3.address}/run/submission-{job}/files/1/curve"
    assert office.run(f"import s3fs\nprint(s3fs.S3FileSystem().read_text({path!r}))").succeed() == "new\n"


@pytest.mark.parametrize("driver", ["unknown", "control"])
def test_saved_lines_are_shown_after_the_loss_of_the_cluster(office, driver):
    """The head knows that a driver has ended only if that was on its own machine."""
    machines = office.head(history := f"--history={office.root}/history"), office.node()
    office.run("tenure.init()").succeed()
    job = office.run("tenure.get(tenure.remote(print).remote('priced'))\npause()").process
    try:
        eventually(lambda: any(office.root.glob("history/logs/*/*.jsonl")), "the first save", 90)
        eventually(lambda: len([*office.root.glob("history/jobs/*.json")]) == 2, "both records")
        job.send_signal(signal.SIGSTOP)
        for it in machines:
            it.kill()
        if driver == "control":
            job.kill()
            job.wait()
        office.head(history)
        assert "priced" in (done := command("logs", "--job=job.py")).stdout, done
    finally:
        job.kill()
        job.wait()


@pytest.mark.lengthy
@pytest.mark.parametrize("mib", [150, 10])
def test_a_burst_of_output_is_kept_on_sound_storage(office, mib):
    office.head()
    office.node()
    job = submit(office, f"for _ in range({mib}): print('x' * (1 << 20))\nprint('the total')")
    assert "the total" in command("logs", "-f", job).stdout[-500:]
