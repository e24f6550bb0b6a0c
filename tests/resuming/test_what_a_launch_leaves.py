"""A launch's files, claim and last names outlive a fault."""

import os
import signal
import subprocess
import sys
import time

import pytest

from support.marks import REPRODUCTION
from support.privileges import with_mount
from support.processes import Program, command
from support.trace import eventually

pytestmark = REPRODUCTION


# known-11: the files that a submitted script has written in its folder are lost.


@pytest.mark.parametrize("victim", ["machine", pytest.param("driver", id="control")])
def test_a_submitted_job_keeps_what_its_first_launch_wrote_in_its_folder(
    cluster, night, trace, tmp_path, victim
):
    night.write("""
        def stage(desk):
            with open("report.csv", "a") as report:
                print(desk, file=report)
            return square.remote(3)

        tenure.init(resume=True)
        tenure.get(tenure.checkpoint("rates", stage, "rates"))
        trace.stop_at("gate")
        tenure.get(tenure.checkpoint("fx", stage, "fx"))
        """)
    os.environ.update(TENURE_ADDRESS=cluster.address, TRACE=str(trace.folder), RUN=night.address)
    nodes = cluster.add_nodes(3)
    cluster.wait_for_nodes()
    job = command("submit", f"--run={night.address}", str(night.folder / "night.py")).stdout.strip()
    night.wait_until_saved(1)
    driver = trace.wait_for("gate")
    time.sleep(5)
    if victim == "machine":
        next(it for it in nodes if it.name == driver.node).kill()
    else:
        os.kill(driver.pid, signal.SIGKILL)
    trace.open("gate")
    assert command("wait", job).returncode == 0
    saved = [it for it in (tmp_path / "run").rglob("report.csv*") if it.is_file()]
    assert {line for it in saved for line in it.read_text().split()} == {"rates", "fx"}


def submit_to_a_machine_that_dies_after_a_save(cluster, night, trace, source):
    """The script's `die_once_saved` ends its agent, and so itself, as soon as a run has a saved name."""
    night.write(
        """
        import glob, os, time

        def die_once_saved(run):
            while not any(b"rates" in open(it, "rb").read() for it in glob.glob(f"{run}/1-*/index/[0-9]")):
                time.sleep(0.001)
            os.kill(os.getppid(), 9)
            time.sleep(600)
        """
        + source
    )
    os.environ.update(TENURE_ADDRESS=cluster.address, TRACE=str(trace.folder), RUN=night.address)
    cluster.add_nodes(2)
    cluster.wait_for_nodes()
    job = command("submit", f"--run={night.address}", str(night.folder / "night.py")).stdout.strip()
    waiting = command("wait", job)
    if waiting.returncode:
        raise RuntimeError(command("logs", job).stdout + waiting.stderr)


@pytest.mark.parametrize("size", [pytest.param(5, id="small"), pytest.param(101 << 20, id="large")])
def test_a_job_delivers_the_file_of_a_saved_names_function(cluster, night, trace, tmp_path, size):
    source = f"""
        def stage():
            with open("report", "wb") as report:
                report.truncate({size})
            return tenure.put(3)

        tenure.init(resume=True)
        tenure.get(square.remote(2))
        tenure.get(tenure.checkpoint("rates", stage))
        if not tenure.get_runtime_context().resumed:
            die_once_saved(os.environ["RUN"])
        """
    submit_to_a_machine_that_dies_after_a_save(cluster, night, trace, source)
    assert [it.stat().st_size for it in (tmp_path / "run").glob("submission-*/files/2/report")] == [size]


def test_a_success_closes_a_run_whose_launch_died_just_after_its_first_save(cluster, night, trace, tmp_path):
    source = f"""
        if not os.path.exists(run := "{tmp_path}/other"):
            [lease] = glob.glob(os.environ["RUN"] + "/submission-*/1-*/lease")
            renewed = os.stat(lease).st_mtime_ns
            while os.stat(lease).st_mtime_ns == renewed:  # The supervisor then rests for a whole second.
                time.sleep(0.001)
            time.sleep(0.05)
            tenure.init(resume=run)
            tenure.checkpoint("rates", tenure.put, 3)
            die_once_saved(run)
        """
    submit_to_a_machine_that_dies_after_a_save(cluster, night, trace, source)
    assert "finished" in command("runs", f"{tmp_path}/other").stdout


# Pruning deletes a damaged run under its live driver.


@pytest.mark.parametrize("options", [[], ["--older-than=30"]], ids=["all", "old"])
@pytest.mark.parametrize("is_damaged", [True, pytest.param(False, id="control")])
def test_pruning_spares_a_live_drivers_run_whose_claim_is_damaged(
    night, trace, tmp_path, is_damaged, options
):
    night.write("""
        init()
        if tenure.get_runtime_context().resumed:
            trace.stop_at("gate")
        print(tenure.get(tenure.checkpoint("first", square.remote, 3), timeout=20))
        """)
    assert night.succeed() == "9"
    second = night.start()
    trace.wait_for("gate")
    if is_damaged:
        data = bytearray((claim := tmp_path / "run/launch-2").read_bytes())
        data[len(data) // 2] ^= 1
        claim.write_bytes(data)
    time.sleep(3)
    states = [it["state"] for it in night.listed("--prune", *options)]
    trace.open("gate")
    second.exit_code()
    assert ("pruned" in states, second.stdout.strip()) == (False, "9"), second.stderr


# The names that were ready as a driver left are lost to one failed write.


@pytest.mark.parametrize("stays_s", [0, pytest.param(6, id="control")])
def test_a_leaving_driver_saves_its_last_names_after_a_short_outage(cluster, night, trace, tmp_path, stays_s):
    """The driver's own mount of the shared folder is read-only for 3 s."""
    night.write(f"""
        init()
        tenure.get(square.remote(0))
        trace.stop_at("gate")
        tenure.get([tenure.checkpoint(str(it), square.remote, it) for it in range(10)])
        time.sleep({stays_s})
        """)
    cluster.add_nodes(1, cpus=2)
    cluster.wait_for_nodes()
    os.mkdir(run := night.address)
    argv = [*with_mount("--bind", run, run), sys.executable, night.folder / "night.py"]
    settings = {"TENURE_ADDRESS": cluster.address, "RUN": run, "TRACE": str(trace.folder)}
    driver = Program(argv, tmp_path / "driver", **settings)
    trace.wait_for("gate")

    def remount(mode):
        inside = ["nsenter", f"--mount=/proc/{driver.process.pid}/ns/mnt"]
        return subprocess.call([*inside, "mount", "-o", f"remount,bind,{mode}", run]) == 0

    eventually(lambda: remount("ro"), "a moment between two writes")
    trace.open("gate")
    time.sleep(3)
    remount("rw")
    driver.succeed()
    assert [it["checkpoints"] for it in night.listed()] == [10], driver.stderr
