"""A killed job ends, is no success, and leaves nothing running."""

import contextlib
import os
import socket
import threading
import time

import pytest
from cluster import MIB, program

from support.privileges import with_mount
from support.processes import Program, command, is_running
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office
from support.trace import eventually


class Relay:
    """Carries connections to a port of the test's own, and may slow the answers."""

    def __init__(self, target, bytes_per_s):
        self.target, self.bytes_per_s = target, bytes_per_s
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self.listener.getsockname())
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while near := self.listener.accept()[0]:
                far = socket.create_connection(self.target)
                for way in (near, far, None), (far, near, self.bytes_per_s):
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink, bytes_per_s):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(len(data) / bytes_per_s if bytes_per_s else 0)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


# `tenure kill` does not end a job


@pytest.mark.parametrize("link", ["slow", "control"])
def test_a_job_that_is_killed_while_its_folder_is_fetched_does_not_run(office, s3, link):
    host, port = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://").split(":")
    with contextlib.closing(Relay((host, int(port)), 2 * MIB if link == "slow" else None)) as relay:
        os.environ["AWS_ENDPOINT_URL"] = f"http://{relay.address}"
        office.head()
        office.node()
        office.write("project/quotes.bin", "").write_bytes(os.urandom(20 * MIB))
        source = f"import time\ntime.sleep(8)\nopen('{office.root}/booked', 'w').close()"
        job = office.submit("project/book.py", source, f"--run={s3.address}/run")
        assert "has been killed" in command("kill", job).stderr
        waited = command("wait", job)
    assert (waited.returncode, (office.root / "booked").exists()) == (137, False), waited.stderr


@pytest.mark.parametrize("handler", ["logging.exception('it failed')", "raise"], ids=["logs_it", "control"])
def test_a_killed_job_is_no_success_and_keeps_its_checkpoints(office, handler):
    office.head(f"--history={office.root}/history")
    office.node()
    source = f"""
        import logging, time, tenure
        tenure.init(resume=True)
        try:
            tenure.get(tenure.checkpoint("curves", tenure.remote(abs).remote, -1))
            tenure.get(tenure.remote(lambda: time.sleep(100)).remote())
        except Exception:
            {handler}
        """
    job = office.submit("project/nightly.py", source)
    eventually(lambda: [it["checkpoints"] for it in ask("runs")["runs"]] == [1], "the checkpoint")
    assert command("kill", job).returncode == 0
    status = command("wait", job).returncode
    assert (status, bool(list(office.root.glob("history/runs/*/1-*/index/*")))) == (137, True)


@pytest.mark.privileged
@pytest.mark.parametrize("mib", [pytest.param(16, id="too_large"), pytest.param(1, id="control")])
def test_a_job_whose_scratch_file_does_not_fit_its_run_ends_when_it_is_killed(office, mib):
    (runs := office.root / "runs").mkdir()
    office.head()
    small_disk = with_mount("-t", "tmpfs", "-o", "size=8m", "disk", runs)
    node = office.start("node", *small_disk, program("tenure"), "node", f"--host={office.host}", "--cpus=1")
    eventually(lambda: "joined the cluster" in node.log.read_text(), "the node")
    source = f"open('scratch.bin', 'wb').write(bytes({mib * MIB}))"
    job = office.submit("project/nightly.py", source, f"--run={runs}/tonight")
    waiting = Program([program("tenure"), "wait", job], office.root / "wait")
    time.sleep(5)
    command("kill", job)
    assert comes_true(lambda: waiting.process.poll() is not None, 25), "it still waits"


@pytest.mark.parametrize("node_is", ["restarted", "control"])
def test_killing_a_job_ends_a_daemon_that_it_started_before_its_node_was_restarted(office, node_is):
    office.head()
    node = office.node()
    driver = office.run("""
        import subprocess
        tenure.init()
        start = lambda: subprocess.Popen(["sleep", "100"], start_new_session=True, stdout=-3, stderr=-3).pid
        print(tenure.get(tenure.remote(start).remote()), "has started")
        pause()
        """)
    driver.wait_for_output("has started")
    if node_is == "restarted":
        office.drain(node)
        office.node()
    assert command("kill", "job.py").returncode == 0
    assert comes_true(lambda: not is_running(int(driver.stdout.split()[0])), 15)
