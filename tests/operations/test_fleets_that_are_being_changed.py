"""Saved runs, submitted jobs, logs and the scaler, while nodes are upgraded, drained or unlike."""

import os
import shutil
import signal
import subprocess
import time

import psutil
import pytest
from cluster import program

from support.privileges import with_mount
from support.processes import command
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office
from support.trace import eventually

OPEN_CASES = {
    "test_an_idle_node_leaves_after_its_agent_has_died[agent]": "steward-8",
    "test_no_second_machine_is_started_for_a_task_while_one_is_on_its_way[draining]": "steward-9",
}

SLOW_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_REALTIME) now->tv_sec -= BEHIND_S;
    return failed;
}
"""

NOTES_ITS_NODE = """
import os, pathlib, sys, time
root = pathlib.Path(sys.argv[1])
with open(root / "launches", "a") as file:
    file.write(f"{os.environ['KIND']} {os.getpid()}\\n")
while not (root / "end").exists():
    time.sleep(0.1)
"""


def start_node(office, *prefix, flags=(), cpus=1):
    flags = f"--host={office.host}", f"--cpus={cpus}", "--store-memory=64MiB", *flags
    node = office.start("node", "env", *prefix, program("tenure"), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    return node


def submit(office, *flags):
    flags = f"--run={office.root / 'shared/run'}", *flags
    return office.submit("desk/risk.py", NOTES_ITS_NODE, *flags, arguments=[str(office.root)])


def launches(office, count):
    """The kind of node and the process of each, once there are so many."""
    file = office.root / "launches"
    eventually(lambda: file.exists() and file.read_text().count("\n") >= count, f"{count} launches")
    return [(kind, int(pid)) for kind, pid in map(str.split, file.read_text().splitlines())]


def hold_a_node(office):
    source = "tenure.init()\ntenure.get(tenure.remote(lambda: (print('held'), pause())).remote())"
    office.run(source).wait_for_output("held")


def begin_to_drain(node):
    node.process.terminate()
    eventually(lambda: any(it["draining"] for it in ask("status")["nodes"]), "the drain to begin")


def wait_until_saved(office, text):
    def is_saved():
        return any(f'"{text}"' in it.read_text() for it in office.root.glob("history/logs/*/*.jsonl"))

    eventually(is_saved, f"the line {text} to be saved")


def with_library(office, version):
    folder = f"version{version}/site-packages"
    office.write(f"{folder}/fernlib.py", f"RATE = {version}")
    office.write(f"{folder}/fernlib-{version}.0.dist-info/RECORD", "fernlib.py,,\n")
    return f"PYTHONPATH={os.environ['PYTHONPATH']}:{office.root / folder}"


@pytest.mark.parametrize("fleet", ["half upgraded", "control"])
def test_a_relaunch_does_not_mix_two_versions_of_a_package(office, fleet):
    """`init` asks one node of three, so the same relaunch is tried up to ten times."""
    old, new, model = with_library(office, 1), with_library(office, 2), ['--resources={"model": 1}']
    office.head()
    first = start_node(office, old, flags=model)
    for _ in range(2 if fleet == "half upgraded" else 0):
        start_node(office, old)
    source = f"""
    @tenure.remote(resources={{"model": 1}})
    def price():
        import fernlib
        return fernlib.RATE

    tenure.init(resume="{office.root}/run")
    print(tenure.get([tenure.checkpoint(it, price.remote) for it in os.environ["NAMES"]]))
    """
    assert office.run(source, NAMES="a").succeed() == "[1]\n"
    office.drain(first)
    start_node(office, new, flags=model)
    shutil.copytree(office.root / "run", office.root / "backup")
    for _ in range(10 if fleet == "half upgraded" else 1):
        (relaunch := office.run(source, NAMES="ab")).exit_code()
        assert "ResumeError" in relaunch.stderr, relaunch.output
        shutil.rmtree(office.root / "run")
        shutil.copytree(office.root / "backup", office.root / "run")


@pytest.mark.parametrize("head", ["restarted", "control"])
def test_the_last_lines_of_a_log_are_the_last_that_were_printed(office, head):
    flags = f"--history={office.root / 'history'}", f"--dir={office.root / 'head'}"
    first = office.head(*flags)
    office.node('--resources={"stays": 1}')
    leaver = office.node('--resources={"leaves": 1}')
    driver = office.run("""
    tenure.init()
    def say(where, text):
        tenure.get(tenure.remote(resources={where: 1})(lambda: print(text)).remote())
    say("stays", "one\\ntwo\\nthree")
    say("leaves", "four")
    print("paused")
    pause()
    say("stays", "five")
    """)
    driver.wait_for_output("paused")
    wait_until_saved(office, "three")  # Otherwise a drain alone can save the lines out of order.
    office.drain(leaver)
    if head == "restarted":
        first.kill()
        office.head(*flags)
    office.go_on()
    driver.succeed()
    wait_until_saved(office, "five")
    assert [it["text"] for it in ask("logs", "--job=job.py", "-n2")["lines"]] == ["four", "five"]


@pytest.mark.parametrize("scripts", ["killed", "control"])
def test_a_script_is_launched_again_on_a_node_that_lasts(office, scripts):
    office.head()
    for _ in range(2):
        start_node(office, "KIND=lasting", cpus=0)
    for _ in range(3):
        start_node(office, "KIND=spot", flags=["--spot"])
    for _ in range(4):
        submit(office)
    for _, pid in launches(office, 4) if scripts == "killed" else ():
        os.kill(pid, signal.SIGKILL)
    assert {kind for kind, _ in launches(office, 8 if scripts == "killed" else 4)} == {"lasting"}


@pytest.mark.parametrize("standby", ["draining", "control"])
def test_a_node_that_is_draining_does_not_use_up_a_jobs_restart(office, standby):
    office.head()
    first, second = start_node(office, "KIND=first", cpus=0), start_node(office, "KIND=second")
    hold_a_node(office)
    job = submit(office, "--restarts=1")
    launches(office, 1)
    if standby == "draining":
        begin_to_drain(second)
    office.drain(first)
    start_node(office, "KIND=new")
    time.sleep(3)
    office.go_on()
    if standby == "draining":
        second.process.wait(60)
    (office.root / "end").touch()
    waited = command("wait", job)
    assert waited.returncode == 0, waited.stderr


@pytest.mark.privileged
@pytest.mark.parametrize("unmounted", [4, 3])
def test_a_node_that_can_read_the_run_stands_by(office, unmounted):
    """The control has three nodes that lack the shared folder."""
    (shared := office.root / "shared").mkdir()
    office.head()
    first = start_node(office, "KIND=first", cpus=0)
    for _ in range(unmounted):
        start_node(office, *with_mount("-t", "tmpfs", "-o", "ro", "tmpfs", shared))
    start_node(office, "KIND=sound", flags=["--spot"])
    submit(office)
    launches(office, 1)
    first.kill()
    assert comes_true(lambda: "sound" in (office.root / "launches").read_text(), 35)


@pytest.mark.parametrize("victim", ["agent", "control"])
def test_an_idle_node_leaves_after_its_agent_has_died(office, victim):
    """In the control it is the script that is killed."""
    office.head()
    start_node(office, "KIND=other")
    node = start_node(office, "KIND=first", flags=["--idle-exit=6"], cpus=0)
    job = submit(office)
    [(kind, pid)] = launches(office, 1)
    if kind != "first":
        pytest.skip("the machine is so busy that the node has left before the job came")
    (psutil.Process(pid).parent() if victim == "agent" else psutil.Process(pid)).kill()
    (office.root / "end").touch()
    command("wait", job).check_returncode()
    assert comes_true(lambda: node.process.poll() is not None, 20)


@pytest.mark.parametrize("old", ["draining", "control"])
def test_no_second_machine_is_started_for_a_task_while_one_is_on_its_way(office, old):
    """The pool `cheap` has one machine on its way. Except in the control, it also has one that drains."""
    office.head()
    if old == "draining":
        node = office.node("--pool=cheap")
        hold_a_node(office)
        begin_to_drain(node)
    pool = '[[pool]]\nname = "{}"\ncpus = 1\nmax = 1\nstart = "true"\ncount = "echo {}"\n'
    file = office.write("pools.toml", pool.format("cheap", 1 + (old == "draining")) + pool.format("dear", 0))
    office.run("tenure.init()\ntenure.get(tenure.remote(int).remote())")
    eventually(lambda: sum(it["tasks"] for it in ask("status")["demand"]) == 1, "the task to wait")
    plan = command("scale", str(file), "--dry-run")
    plan.check_returncode()
    assert "dear: has 0 of at most 1 machines, and lacks 0" in plan.stdout


@pytest.mark.parametrize("behind_s", [30, 0])
def test_a_log_has_the_lines_that_a_head_with_a_slow_clock_has_saved(office, behind_s):
    """In the control, the second head's clock is right."""
    library, code = office.root / "clock.so", office.write("clock.c", SLOW_CLOCK)
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DBEHIND_S={behind_s}", code, "-o", library], check=True)
    head = office.head(f"--history={office.root / 'history'}", f"--dir={office.root / 'head'}")
    node = office.node()
    driver = office.run("""
    tenure.init()
    say = tenure.remote(lambda text: print(text))
    tenure.get(say.remote("one"))
    pause()
    tenure.get(say.remote("two"))
    """)
    wait_until_saved(office, "one")
    head.kill()
    office.start("head", "env", f"LD_PRELOAD={library}", *head.command)
    office.go_on()
    driver.succeed()
    wait_until_saved(office, "two")
    office.drain(node)
    assert [it["text"] for it in ask("logs", "--job=job.py")["lines"]] == ["one", "two"]
