"""A script that is launched several times at one address."""

import json
import os
import time
from pathlib import Path

import pytest
from cluster import program

from support.processes import Program, command
from support.trace import eventually

REFUSED = "refused"


def answer(night, *arguments, **environment):
    """What a launch prints, or that it was refused."""
    launch = night.start(*arguments, **environment)
    if launch.exit_code() == 0:
        return launch.stdout.strip()
    assert "ResumeError" in launch.stderr, launch.stderr
    print(launch.stderr.strip().splitlines()[-1])
    return REFUSED


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(outcome)


def saved(night):
    return sum(it["checkpoints"] for it in night.listed())


def kill_once_saved(night, count, **environment):
    first = night.start(**environment)
    eventually(lambda: saved(night) >= count or first.process.poll() is not None, "the checkpoints")
    assert first.process.poll() is None, first.output
    first.process.kill()
    first.process.wait()
    night.trace.open("gate")


# Submitted jobs

NIGHT = """
tenure.init(resume=True)
first = tenure.checkpoint("first", square.remote, 3)
tenure.get(first)
trace.stop_at("gate")
print("second", tenure.get(tenure.checkpoint("second", square.remote, first)))
"""


class Desk:
    """Where a user submits the script of `night`."""

    def __init__(self, cluster, night):
        self.cluster, self.night = cluster, night
        os.environ.update(TENURE_ADDRESS=cluster.address, TRACE=str(night.trace.folder), RUN=night.address)

    def start(self, nodes=1):
        started = self.cluster.add_nodes(nodes)
        self.cluster.wait_for_nodes()
        return started

    def keep_history(self, address):
        self.cluster.head.command.append(f"--history={address}")
        self.restart_head()

    def restart_head(self):
        self.cluster.head.kill()
        self.cluster.head.start()
        eventually(lambda: command("status").returncode == 0, "the head")

    def submit(self, *arguments, options=()):
        script = str(self.night.folder / "night.py")
        done = command("submit", f"--run={self.night.address}", *options, script, *arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def status(self, job, within_s=40):
        """That of `tenure wait`, or `None` if it still waits."""
        waiting = Program([program("tenure"), "wait", job], self.night.folder.with_name("wait"))
        comes_true(lambda: waiting.process.poll() is not None, within_s)
        print(waiting.output)
        return waiting.process.poll()


@pytest.fixture
def desk(cluster, night):
    return Desk(cluster, night)


def documents_in(folder, pattern):
    return [json.loads(it.read_bytes().partition(b"\n")[2]) for it in sorted(Path(folder).glob(pattern))]


def computed(run):
    """The names whose results the run's last launch has computed, and not loaded."""
    last = max(int(it.name.removeprefix("launch-")) for it in Path(run).glob("launch-*"))
    segments = documents_in(run, f"{last}-*/index/*")
    rows = [
        row for it in segments for rows in (it["unsaved"], *(file[2] for file in it["files"])) for row in rows
    ]
    return sorted({row[0].partition("\0")[0] for row in rows})
