"""Runs and the history outlive storage that is away for a while."""

import contextlib
import json
import os
import shutil
import socket
import threading
import time
from pathlib import Path

import pytest

from support.processes import command, is_running
from support.scenes.nights import NIGHT, REFUSED, answer, comes_true
from support.scenes.nights import desk as desk


class Mount:
    """A shared folder. While it is away, its path leads to an empty folder, as a mount point does."""

    def __init__(self, root):
        self.path, self._root = root / "shared", root
        for name in "server", "mount-point":
            (root / name).mkdir()
        self.set(is_there=True)

    def set(self, is_there):
        (self._root / "next").symlink_to(self._root / ("server" if is_there else "mount-point"))
        (self._root / "next").replace(self.path)


@pytest.mark.parametrize("away", [True, pytest.param(False, id="control")])
def test_a_launch_does_not_start_afresh_while_its_shared_folder_is_away(night, trace, tmp_path, away):
    mount = Mount(tmp_path)
    night.address = f"{mount.path}/nightly/2027-01-01"
    night.write("init()\nprint(tenure.get_runtime_context().resumed)")
    night.succeed()
    mount.set(is_there=not away)
    assert answer(night) in ("True", REFUSED)


def test_a_machine_that_is_new_to_the_run_knows_an_absent_mount_by_its_table(night, tmp_path):
    (mount := tmp_path / "risk share").mkdir()
    (tmp_path / "fstab").write_text(
        f"# A comment\n\nserver:/risk {tmp_path}/risk\\040share/ nfs defaults 0 0\n"
    )
    night.address = f"{mount}/2027-01-01"
    night.write(
        f"from tenure._storage import mounts\nmounts.TABLE = pathlib.Path('{tmp_path}/fstab')\ninit()"
    )
    assert "does not seem to be mounted" in night.fail()
    (mount / "README").touch()
    night.succeed()


# A request to a bucket times out


class Way:
    """The network between the cluster and its bucket. During a cut, new connections get no answer."""

    def __init__(self):
        host, port = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://").split(":")
        self._target, self._sockets = (host, int(port)), []
        self._address = "127.0.0.1", 0
        self.open()
        os.environ["AWS_ENDPOINT_URL"] = "http://{}:{}".format(*self._address)

    def open(self):
        self.close()
        self._sockets.append(listener := socket.create_server(self._address))
        self._address = listener.getsockname()
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def cut(self):
        """The kernel drops every attempt to connect to a port whose queue is full."""
        self.close()
        self._sockets.append(socket.create_server(self._address, backlog=0))
        self._sockets.append(filler := socket.socket())
        filler.setblocking(False)
        filler.connect_ex(self._address)

    def close(self):
        while self._sockets:
            with contextlib.suppress(OSError), self._sockets.pop(0) as each:
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener):
        with contextlib.suppress(OSError):
            while near := listener.accept()[0]:
                self._sockets += near, (far := socket.create_connection(self._target))
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def fail_for_a_while(self, how):
        self.cut() if how == "times_out" else self.close()
        time.sleep(8 if os.environ.get("AWS_MAX_ATTEMPTS") == "1" else 50)
        self.open()


@pytest.fixture
def way(s3, night):
    """With AWS's default of five attempts, a request times out after 25 to 40 s, and not after 5."""
    os.environ.setdefault("AWS_MAX_ATTEMPTS", "1")
    night.address = f"{s3.address}/run"
    with contextlib.closing(Way()) as way:
        yield way


@pytest.mark.parametrize("how", ["times_out", "control_refuses"])
def test_saving_goes_on_after_the_bucket_was_out_of_reach(night, trace, way, how):
    night.write(NIGHT.replace("tenure.init(resume=True)", "init()") + "time.sleep(5)")
    launch = night.start()
    night.wait_until_saved(1)
    way.fail_for_a_while(how)
    trace.open("gate")
    launch.succeed()
    night.succeed()
    assert trace.count("square") == 2, launch.stderr[-700:]


@pytest.mark.parametrize("how", ["times_out", "control_refuses"])
def test_a_submitted_job_goes_on_after_the_bucket_was_out_of_reach(desk, night, trace, way, how):
    night.write("trace.stop_at('gate')")
    desk.start(3)
    job = desk.submit()
    script = trace.wait_for("gate")
    way.fail_for_a_while(how)
    is_alive = is_running(script.pid)
    trace.open("gate")
    assert (is_alive, desk.status(job, 30), trace.count("gate")) == (True, 0, 1)


# The history


def past():
    done = command("jobs", "--past", "--json")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def names_in_the_history():
    return sorted(it["name"] for it in past()["jobs"])


def run_job(script, name, ending=""):
    script(f"import os, tenure\ntenure.init(name={name!r})\n{ending}").exit_code()


@pytest.mark.parametrize("away", [True, pytest.param(False, id="control")])
def test_a_job_that_ends_while_the_shared_folder_is_away_is_saved_once_it_is_back(
    desk, script, tmp_path, away
):
    mount = Mount(tmp_path)
    desk.keep_history(mount.path / "history")
    run_job(script, "monday")
    time.sleep(2)
    mount.set(is_there=not away)
    run_job(script, "tuesday")
    time.sleep(8)
    mount.set(is_there=True)
    time.sleep(8)
    desk.restart_head()
    assert names_in_the_history() == ["monday", "tuesday"], past()["troubles"]


@pytest.mark.parametrize("away", [True, pytest.param(False, id="control")])
def test_a_head_that_starts_before_its_shared_folder_lists_the_history(desk, script, tmp_path, away):
    mount = Mount(tmp_path)
    desk.keep_history(mount.path / "history")
    run_job(script, "monday")
    time.sleep(2)
    mount.set(is_there=not away)
    desk.restart_head()
    past()
    mount.set(is_there=True)
    assert comes_true(lambda: names_in_the_history() == ["monday"], 20), past()


# The stored formats. These pass.


def test_control_every_field_and_line_of_the_first_history_is_shown(desk, tmp_path):
    sample = Path(__file__).parents[1] / "operations/history_samples/format-1"
    desk.cluster.head.command.append("--history-days=100000")
    desk.keep_history(shutil.copytree(sample, tmp_path / "history"))
    records = [json.loads(it.read_text()) for it in sorted(sample.glob("jobs/*"), reverse=True)]
    for shown, record in zip(past()["jobs"], records, strict=True):
        lost = {"state": "lost", "reason": shown["reason"]} if record["state"] == "running" else {}
        assert shown == record | lost
    for job in (it["id"] for it in records):
        (file,) = sample.glob(f"logs/{job}/*")
        shown = json.loads(command("logs", f"--job={job}", "--json").stdout)["lines"]
        assert shown == [json.loads(it) for it in file.read_text().splitlines()]


def test_a_cluster_that_falls_silent_during_a_resume_is_not_taken_for_a_fault_of_the_run(night):
    night.write("""
        from tenure._resume.launch import Launch
        def fall_silent(self):
            Launch._check_a_worker = check
            raise tenure.exceptions.ClusterConnectionError("The head does not answer.")
        check, Launch._check_a_worker = Launch._check_a_worker, fall_silent
        try:
            init()
        except tenure.exceptions.ClusterConnectionError:
            print("again", end=" ")
            init()
        print(tenure.get(tenure.checkpoint("a", square.remote, 3)), tenure.get_runtime_context().loaded)
    """)
    assert [night.succeed(), night.succeed()] == ["9 0", "again 9 1"]
