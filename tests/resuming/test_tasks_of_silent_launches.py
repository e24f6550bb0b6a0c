"""The tasks of a launch that has fallen silent have ended before the next launch starts its own."""

import signal
import time

import psutil

from support.processes import command, is_running
from support.scenes.nights import desk as desk
from support.trace import eventually
from tenure._submit.submission import Submission

SCRIPT = """
@tenure.remote
def price():
    trace.stop_at("pricing")
{}
trace.note("began")
tenure.get(price.remote())
"""


def has_ended(process):
    """A busy machine can use an id again within these waits, so psutil also compares the time of the start."""
    return not (process.is_running() and is_running(process.pid))


def test_a_launch_waits_for_the_tasks_of_a_silent_driver(desk, night, trace):
    night.write(SCRIPT.format("init()"))
    desk.start(nodes=2)
    first = night.start()
    worker = psutil.Process(trace.wait_for("pricing").pid)
    first.process.send_signal(signal.SIGSTOP)
    second = night.start()
    trace.wait_for("began", 2)
    assert has_ended(worker)
    trace.open("pricing")
    second.succeed()


def test_a_submitted_script_starts_again_only_once_its_lost_machines_tasks_have_ended(desk, night, trace):
    """The kernel ends a paused host's script, unlike a lost one's. So the time is what shows the wait."""
    night.write(SCRIPT.format("tenure.init()"))
    desk.start(nodes=2)
    host = desk.cluster.add_node(cpus=0)
    eventually(lambda: "joined the cluster" in host.log.read_text(), "the node for drivers")
    job = desk.submit()
    worker = psutil.Process(trace.wait_for("pricing").pid)
    assert trace.wait_for("began").node == host.name
    host.pause()
    trace.wait_for("began", 2)
    launches = Submission(night.address, job).launches
    assert time.time() - launches.lease(launches.claim(1)).time > 24 and has_ended(worker)
    trace.open("pricing")
    assert command("wait", job).returncode == 0
