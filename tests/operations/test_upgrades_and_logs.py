"""Upgrades beside a running job, a node's folder, drains that do not end or end too soon, and logs."""

import json
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from cluster import program

import tenure
from support import PATIENCE_S
from support.marks import REPRODUCTION
from support.processes import Program, command
from support.scenes.restarts import USES_A_FEATURE_LATE, live_nodes, restart_with
from support.sites import UNSHARE
from support.tasks import finish, gated, get
from support.trace import eventually

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]


# Upgrades

NEEDS_THE_ADDITION = "\nfrom tenure._interpreter.singletons import NEW_IN_THIS_BUILD\n"


@pytest.mark.parametrize("is_upgraded", [True, False], ids=["upgraded", "control"])
@pytest.mark.parametrize("feature", ["error", "executor"])
def test_a_running_job_outlasts_an_upgrade_of_its_drivers_environment(
    cluster, script, tmp_path, feature, is_upgraded
):
    """As between real builds, each module of the next one needs something that this one's others lack."""
    cluster.add_node()
    package = shutil.copytree(Path(tenure.__file__).parent, tmp_path / "site-packages/tenure")
    job = script(
        USES_A_FEATURE_LATE,
        PYTHONPATH=str(package.parent),
        TENURE_ADDRESS=cluster.address,
        GATE=str(tmp_path / "go"),
        FEATURE=feature,
    )
    job.wait_for_output("paused")
    for module in package.glob("_[a-z]*.py"):
        addition = "\nNEW_IN_THIS_BUILD = 1\n" if module.stem == "_process" else NEEDS_THE_ADDITION
        module.write_text(module.read_text() + (addition if is_upgraded else ""))
    (tmp_path / "go").touch()
    outcome = job.succeed().splitlines()[-1]
    assert outcome == "EUR"


# A node's folder

CHORES = {
    "hard_links": "cp -al n0 backup",
    "chmod": "chmod -R go-rwx n0",
    "control": "cp -a n0 backup",
}


@pytest.mark.parametrize("chore", CHORES)
def test_a_task_runs_once_though_its_nodes_folder_is_backed_up_or_closed_to_others(site, trace, chore):
    """No byte of any file changes."""
    site.write("home/job/rates.py", "RATE = 0.05")
    site.add_nodes()
    driver = site.start(f"""
        import rates

        def price():
            with open({str(trace.folder / "price.notes")!r}, "a") as notes:
                print("n0", os.getpid(), file=notes)
            pause()
            return rates.RATE

        tenure.init()
        report(run(price, max_retries=0, timeout=60))
    """)
    trace.wait_for("price")
    subprocess.run(CHORES[chore], shell=True, cwd=site.cluster.folder, check=True)
    driver.go_on()
    outcome = driver.read()
    assert (outcome, trace.count("price")) == (0.05, 1)


@pytest.mark.parametrize("name", ["run-20:15", "run-20-15"], ids=["colon", "control"])
def test_a_tasks_subprocess_has_the_jobs_module_whatever_the_nodes_folder_is_called(site, name):
    site.write("home/job/rates.py", "RATE = 0.05")
    site.write("node/site-packages/rates.py", "RATE = 0.01")
    [node] = site.add_nodes()
    restart_with(site.cluster, node, dir=site.cluster.folder / name)
    driver = site.start("""
        import subprocess, rates

        def both():
            code = "import rates; print(rates.RATE)"
            return rates.RATE, float(subprocess.check_output([sys.executable, "-c", code]))

        tenure.init()
        report(run(both))
    """)
    outcome = driver.read()
    assert outcome == [0.05, 0.05]


@pytest.mark.parametrize("name", ["pbs.4711[3]", "pbs.4711"], ids=["brackets", "control"])
def test_a_package_finds_its_data_whatever_the_nodes_folder_is_called(site, name):
    """PBS gives each job of an array such a temporary folder."""
    site.write("home/job/book/eur.csv", "12")
    site.write("home/job/book/usd.csv", "30")
    site.write(
        "home/job/book/__init__.py",
        """
        import glob, os

        def total():
            return sum(int(open(it).read()) for it in glob.glob(os.path.dirname(__file__) + "/*.csv"))
        """,
    )
    [node] = site.add_nodes()
    restart_with(site.cluster, node, dir=site.cluster.folder / name)
    driver = site.start("""
        import book
        tenure.init()
        report(run(book.total))
    """)
    outcome = driver.read()
    assert outcome == 42


@pytest.mark.parametrize("option", ["noexec", "exec"], ids=["noexec", "control"])
def test_a_jobs_program_runs_though_one_nodes_folder_allows_no_execution(site, option):
    """Hardened machines mount /tmp and /var/tmp so. The other node could run every task."""
    site.write("home/job/solver/solve", "#!/bin/sh\necho 42\n").chmod(0o755)
    site.write(
        "home/job/solver/__init__.py",
        """
        import os, subprocess

        def solve():
            return int(subprocess.check_output([os.path.dirname(__file__) + "/solve"]))
        """,
    )
    node, _ = site.add_nodes(2)
    mount = f'mount -t tmpfs -o {option},mode=700 none {node.folder} && exec "$@"'
    restart_with(site.cluster, node, prefix=[*UNSHARE, "--mount", "sh", "-c", mount, "sh"])
    driver = site.start("""
        import solver
        tenure.init()
        solve = tenure.remote(solver.solve).options(scheduling_strategy="SPREAD")
        handles = [solve.remote() for _ in range(8)]
        report([outcome(lambda: tenure.get(handle, timeout=60)) for handle in handles])
    """)
    outcomes = driver.read()
    assert outcomes == [42] * 8


# Drains


@tenure.remote
def validate(size: int):
    raise ValueError("rejected rows", bytes(size))


@tenure.remote
def delegate(size: int):
    return validate.remote(size)


@tenure.remote
def summarise(rows):
    return len(rows)


@pytest.mark.parametrize("size", [20_000, 20], ids=["large", "control"])
def test_a_node_drains_though_the_error_of_its_workers_task_has_passed_down_to_the_drivers(cluster, size):
    """No handle of the worker's is left anywhere, so there is nothing that the program could drop."""
    node = cluster.add_node()
    restart_with(cluster, node, drain_timeout=15)
    cluster.connect()
    summary = summarise.remote(get(delegate.remote(size)))
    finish(summary)
    cluster.start()
    node.process.terminate()
    code = node.process.wait(PATIENCE_S)
    eventually(lambda: len(live_nodes(cluster)) == 1, "the node's verdict")
    with pytest.raises(ValueError) as caught:
        get(summary)
    assert (code, caught.value.args == ("rejected rows", bytes(size))) == (0, True)


@pytest.mark.parametrize("head_goes_first", [True, False], ids=["no_head", "control"])
def test_an_idle_node_drains_after_a_shutdown_has_ended_its_jobs_driver(cluster, script, head_goes_first):
    """A machine's shutdown signals all three. The driver's port refuses connections, on the node's own machine."""
    node = cluster.add_node()
    restart_with(cluster, node, drain_timeout=15)
    source = """
        import time, tenure
        tenure.init()
        tenure.get(tenure.remote(abs).remote(-1))
        print("paused")
        time.sleep(600)
    """
    job = script(source, TENURE_ADDRESS=cluster.address)
    job.wait_for_output("paused")
    for process in [cluster.head.process] * head_goes_first + [job.process, node.process]:
        process.terminate()
        code = process.wait(PATIENCE_S)
    assert code == 0


@pytest.mark.parametrize("crashes", [True, False], ids=["restarted", "control"])
def test_draining_a_host_does_not_succeed_while_its_restarted_node_takes_tasks(
    cluster, trace, tmp_path, crashes
):
    """deploy/tenure-node.service restarts a node that has crashed, or has been killed for memory."""
    slow, crashing = cluster.start(2)
    handles = [gated.options(**node.pin).remote(trace, "gate") for node in (slow, crashing)]
    trace.wait_for("gate", 2)
    argv = [program("tenure"), "drain", socket.gethostname(), f"--address={cluster.address}"]
    drain = Program(argv, tmp_path / "drain")
    eventually(lambda: all(it["draining"] for it in live_nodes(cluster)), "the drains to begin")
    if crashes:
        restart_with(cluster, crashing)
    trace.open("gate")
    code = drain.exit_code()
    serving = [it["id"] for it in live_nodes(cluster)]
    del handles
    assert code != 0 or not serving


@pytest.mark.parametrize("keeps_folder", [False, True], ids=["no_folder", "control"])
def test_draining_a_host_does_not_succeed_beside_a_stalled_node_that_a_new_head_has_only_heard_of(
    cluster, keeps_folder
):
    """A head with no `--dir`, which is the default, has no hostname for that node."""
    stalled, *_ = cluster.start(3)
    stalled.pause()
    eventually(lambda: len(live_nodes(cluster)) == 2, "the verdict")
    cluster.head.kill()
    if not keeps_folder:
        shutil.rmtree(cluster.head.folder)
    cluster.head.start()
    eventually(lambda: command("status", f"--address={cluster.address}").returncode == 0, "the head")
    eventually(lambda: len(live_nodes(cluster)) == 2, "the nodes to call")
    drain = command("drain", socket.gethostname(), f"--address={cluster.address}")
    stalled.resume()
    eventually(lambda: live_nodes(cluster), "the stalled node to rejoin")
    assert drain.returncode != 0


# Logs

PRINTS_IN_JOB_AFTER_JOB = """
    import os, tenure
    for _ in range(int(os.environ["JOBS"])):
        tenure.init()
        tenure.get(tenure.remote(print).remote("hello"))
        tenure.shutdown()
"""


@pytest.mark.parametrize("jobs", [16, 2], ids=["many", "control"])
def test_logs_has_a_running_jobs_lines_or_says_that_some_are_gone(cluster, script, jobs):
    cluster.start()

    def log() -> dict:
        job = tenure.get_runtime_context().get_job_id()
        return json.loads(command("logs", f"--address={cluster.address}", f"--job={job}", "--json").stdout)

    def say(text: str) -> None:
        get(tenure.remote(print).remote(text))
        eventually(lambda: text in [line["text"] for line in log()["lines"]], "the line to be logged")

    say("first")
    script(PRINTS_IN_JOB_AFTER_JOB, TENURE_ADDRESS=cluster.address, JOBS=str(jobs)).succeed(120)
    say("second")
    answer = log()
    lines = [line["text"] for line in answer["lines"]]
    assert lines == ["first", "second"] or answer["lost_bytes"] > 0 or answer["is_partial"]


OPEN_CASES = {
    "test_a_task_runs_once_though_its_nodes_folder_is_backed_up_or_closed_to_others[hard_links]": "R187",
    "test_a_task_runs_once_though_its_nodes_folder_is_backed_up_or_closed_to_others[chmod]": "R187",
}
