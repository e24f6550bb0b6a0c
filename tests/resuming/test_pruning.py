"""Pruning deletes no live run."""

import contextlib
import os
import signal
import time

import psutil
import pytest
from cluster import program

from support.privileges import with_mount
from support.processes import Program, command
from support.scenes.nights import NIGHT, REFUSED, answer, comes_true, saved
from support.scenes.nights import desk as desk
from support.trace import eventually
from tenure._resume import documents
from tenure._storage import open_address

# Pruning


@pytest.mark.parametrize("wait", ["PyDLL", pytest.param("CDLL", id="control")])
@pytest.mark.parametrize("by", ["pruning", "a_second_driver"])
def test_a_driver_in_one_long_native_call_keeps_its_run(night, trace, wait, by):
    """`PyDLL` keeps the interpreter's lock, as `sorted`, `json.loads` and `pickle.loads` do."""
    night.write(f"""
        import ctypes
        init()
        tenure.get(tenure.checkpoint("first", square.remote, 3))
        if trace.note("launch") == 1:
            trace.stop_at("gate")
            ctypes.{wait}(None).sleep(20)
        """)
    first = night.start()
    night.wait_until_saved(1)
    trace.open("gate")
    time.sleep(1)
    if by == "pruning":
        assert ([it["state"] for it in night.listed("--prune")], first.process.poll()) == (["running"], None)
    else:
        assert answer(night) == REFUSED


@pytest.mark.parametrize("prunes", [True, pytest.param(False, id="control")])
def test_pruning_spares_a_submitted_job_that_waits_for_its_next_launch(desk, night, trace, prunes):
    night.write(NIGHT.replace("tenure.get(first)", "tenure.get(first); trace.note('launch')"))
    desk.start()
    job = desk.submit()
    night.wait_until_saved(1)
    desk.cluster.head.kill()
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    output = night.folder.with_name("run").glob
    eventually(lambda: any(output("submission-*/2-*")), "the second launch")
    eventually(
        lambda: not any("night.py" in " ".join(it) for it in commands_of(desk.cluster.nodes[0])), "its end"
    )
    states = [it["state"] for it in night.listed(*["--prune"] * prunes)]
    desk.cluster.head.start()
    eventually(lambda: command("status").returncode == 0, "the head")
    assert (states, desk.status(job, 25), trace.count("square")) == (["running"], 0, 2)


@pytest.mark.parametrize(
    ("days", "options", "state"),
    [(0.01, [], "abandoned"), (2, ["--older-than=1"], "pruned"), (8, [], "abandoned")],
)
def test_pruning_spares_a_driver_that_is_silent_on_another_machine(night, tmp_path, days, options, state):
    night.write("init()")
    night.succeed()
    [path] = (str(it.relative_to(night.address)) for it in tmp_path.glob("run/1-*/lease"))
    elsewhere = {"processes": "another machine", "is_released": False, "time": time.time() - days * 86400}
    documents.write(storage := open_address(night.address), path, documents.read(storage, path) | elsewhere)
    assert [it["state"] for it in night.listed("--prune", *options)] == [state]


def commands_of(machine):
    for process in machine.processes():
        with contextlib.suppress(psutil.Error):
            yield process.cmdline()


@pytest.mark.parametrize("starts", ["meanwhile", "control_afterwards"])
def test_pruning_spares_a_driver_that_starts_afresh_at_that_address(night, trace, tmp_path, starts):
    night.write("""
        trace.stop_at(env("GATE"))
        init()
        trace.stop_at(env("GATE") + "-pruned")
        tenure.get(tenure.checkpoint("first", square.remote, 3))
        """)
    for gate in "old", "old-pruned":
        trace.open(gate)
    night.succeed(GATE="old")
    (value,) = tmp_path.glob("run/1-*/values/*")
    for number in range(30_000):  # They stand for a night's values, which take a while to delete.
        os.mknod(value.with_name(f"{number:032x}"))
    launch = night.start(GATE="new")
    trace.wait_for("new")
    pruning = Program([program("tenure"), "runs", "--prune", night.address], tmp_path / "prune")
    eventually((tmp_path / "run/launch-2").exists, "the run's end")
    if starts == "meanwhile":
        pruning.process.send_signal(signal.SIGSTOP)  # A shared folder is far slower than this disk.
    else:
        pruning.succeed()
    trace.open("new")
    comes_true(lambda: trace.count("new-pruned"), 15)
    pruning.process.send_signal(signal.SIGCONT)
    pruning.succeed()
    trace.open("new-pruned")
    launch.succeed()
    assert saved(night) == 1, launch.stderr


@pytest.mark.privileged
@pytest.mark.parametrize("mib", [pytest.param(16, id="full"), pytest.param(1, id="control")])
def test_pruning_frees_a_full_disk(night, tmp_path, mib):
    night.write("init()\ntenure.get(tenure.checkpoint('first', tenure.put, bytes(4 << 20)))")
    night.succeed()
    (disk := tmp_path / "disk").mkdir()
    steps = (
        f"cp -r {night.address} {disk}; head -c {mib}M /dev/zero > {disk}/more; exec $0 runs --prune {disk}"
    )
    small_disk = with_mount("-t", "tmpfs", "-o", "size=8m", "disk", disk)
    assert (
        "pruned" in Program([*small_disk, "sh", "-c", steps, program("tenure")], tmp_path / "prune").succeed()
    )
