"""A job whose nodes are all lost, and copies of its run. A command on one run leaves the others alone."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from cluster import kill_all

from support.processes import Program, command
from support.scenes.nights import NIGHT, comes_true, saved
from support.scenes.nights import desk as desk
from support.trace import eventually


def lose_the_nodes_of_a_job(desk, night):
    nodes = desk.start()
    job = desk.submit()
    night.wait_until_saved(1)
    kill_all(nodes)
    night.trace.open("gate")
    return job


@pytest.mark.parametrize("is_tried", [True, False], ids=["tried", "control"])
def test_trying_a_backup_leaves_the_checkpoints_of_the_original(desk, night, tmp_path, is_tried):
    night.write(NIGHT)
    job = lose_the_nodes_of_a_job(desk, night)
    backup = shutil.copytree(night.address, tmp_path / "backup")
    desk.start()
    if is_tried:
        command("wait", job, f"--run={backup}").check_returncode()
    values = list((tmp_path / "run").glob("1-*/values/*"))
    assert (night.listed()[0]["state"] == "finished", len(values), saved(night)) == (False, 1, 1)


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "control"])
def test_a_restored_job_succeeds_though_its_old_bucket_is_closed(s3, desk, night, tmp_path, is_closed):
    """If the bucket's server is gone instead, the same status comes after 5 minutes."""
    night.write(NIGHT)
    night.address = f"{s3.address}/run"
    job = lose_the_nodes_of_a_job(desk, night)
    copy = f"import s3fs; s3fs.S3FileSystem().get('bucket/run', '{tmp_path}/restored', recursive=True)"
    subprocess.run([sys.executable, "-c", copy], check=True)
    if is_closed:
        os.environ["AWS_ACCESS_KEY_ID"] = "a-key-that-has-expired"
    desk.start()
    done = command("wait", job, f"--run={tmp_path}/restored")
    assert done.returncode == 0, done.stderr


IMPATIENT = "from tenure._submit import command; command._OUTAGE_S = 5; command.main()"


@pytest.mark.parametrize("is_lost", [True, pytest.param(False, id="control")])
def test_following_a_job_gives_up_only_if_no_node_runs_it(desk, night, trace, tmp_path, is_lost):
    """It stands for `tenure logs -f`, with 5 s for its 5 minutes."""
    night.write(NIGHT)
    nodes = desk.start()
    job = desk.submit()
    trace.wait_for("gate")
    if is_lost:
        kill_all(nodes)
        desk.start()
    request = ["follow", os.environ["TENURE_ADDRESS"], None, {"job": job, "run": night.address}]
    follower = Program([sys.executable, "-c", IMPATIENT, json.dumps(request)], tmp_path / "follower")
    if is_lost:
        eventually(lambda: follower.process.poll() is not None, "the follower to give up")
        assert follower.exit_code() == 1 and "`tenure wait`" in follower.stderr
    else:
        assert not comes_true(lambda: follower.process.poll() is not None, 12), follower.output
        trace.open("gate")
        assert "second 81" in follower.succeed()


@pytest.mark.parametrize("other", ["backup", "earlier_night", "control"])
def test_a_kill_in_one_run_spares_the_job_of_another(desk, night, trace, tmp_path, other):
    night.write("trace.stop_at('gate') if sys.argv[1:] else None")
    desk.start()
    night.address = str(tmp_path / "monday")
    monday = desk.submit()
    assert desk.status(monday) == 0
    night.address = str(tmp_path / "tuesday")
    tuesday = desk.submit("long")
    trace.wait_for("gate")
    if other == "backup":
        backup = tmp_path / "backup"
        shutil.copytree(night.address, backup, ignore=shutil.ignore_patterns(".*"))
        command("kill", tuesday, f"--run={backup}")
    else:
        command("kill", monday if other == "control" else "night.py", f"--run={tmp_path}/monday")
    trace.open("gate")
    assert command("wait", tuesday, f"--run={night.address}").returncode == 0
