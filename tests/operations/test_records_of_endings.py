"""What the history and a run keep of a job that ends, or whose cluster is stopped or restarted."""

import os
import signal

import pytest
from cluster import program

from support.clusters import free_port
from support.processes import Program, command
from support.scenes.operators import ask, comes_true
from support.scenes.operators import office as office
from support.scenes.other_users import shared_folder
from support.trace import eventually


@pytest.mark.parametrize("handler", ["tenure.shutdown", "print"], ids=["shutdown", "control"])
def test_a_job_that_dies_of_an_error_has_failed_whatever_its_exit_handlers_do(office, handler):
    office.head()
    job = office.run(f"import atexit\ntenure.init()\natexit.register({handler})\nraise KeyError('no curve')")
    assert job.exit_code() == 1
    [record] = eventually(lambda: ask("jobs", "--past")["jobs"], "its record")
    assert record["state"] == "failed"


@pytest.mark.parametrize("last_call", ["tenure.finish_run()", "tenure.put(1)"], ids=["finish_run", "control"])
def test_a_killed_driver_cannot_delete_its_checkpoints(office, last_call):
    office.head()
    office.node()
    job = office.run(f"""
        tenure.init(resume="{office.root}/run")
        tenure.get(tenure.checkpoint("first", tenure.put, 1))
        pause()
        try:
            while True:
                tenure.get(tenure.remote(time.sleep).remote(0.1))
        except Exception as error:
            print("skipped a trade:", type(error).__name__)
        {last_call}
    """)
    eventually(lambda: any(it["checkpoints"] for it in ask("runs", f"{office.root}/run")["runs"]), "a save")
    office.go_on()
    assert command("kill", "job.py").returncode == 0
    job.wait_for_output("skipped a trade: JobKilledError")
    assert (job.exit_code(), len(list(office.root.glob("run/*/values/*")))) == (1, 1)


def is_called_lost(*flags):
    return comes_true(lambda: "lost" in [it["state"] for it in ask("jobs", "--past", *flags)["jobs"]], 5)


@pytest.mark.parametrize("head", ["restarted", "second_cluster", "control"])
def test_a_live_job_is_not_listed_as_lost(office, head):
    """An upgrade starts a second cluster beside the first, and the history is to survive that."""
    history, flags = f"--history={office.root}/history", []
    first = office.head(history, f"--dir={office.root}/roster")
    job = office.run("tenure.init()\npause()")
    eventually(lambda: list(office.root.glob("history/jobs/*.json")), "its record")
    if head == "second_cluster":
        office.ports.append(free_port())
        office.head(history, number=1)
        flags = [f"--address={office.host}:{office.ports[1]}"]
    else:
        os.kill(job.process.pid, signal.SIGSTOP)
    if head == "restarted":
        first.kill()
        office.head(history, f"--dir={office.root}/roster")
    assert not is_called_lost(*flags)


@pytest.mark.parametrize("count", [18, 16], ids=["18", "control"])
def test_the_history_has_the_lines_of_all_jobs_that_share_a_node(office, trace, count):
    office.head(f"--history={office.root}/history")
    office.node(cpus=2)
    source = f"""
        import pathlib, time, tenure
        from support.trace import Trace
        price = tenure.remote(lambda *words: words and print(*words))
        tenure.get(price.remote())
        Trace(pathlib.Path("{trace.folder}")).stop_at("gate")
        for trade in range(20):
            tenure.get(price.remote("priced", trade))
            time.sleep(0.1)
    """
    jobs = [Program.script(office.write(f"job{it}/job.py", ""), source) for it in range(count)]
    trace.wait_for("gate", count)
    trace.open("gate")
    for job in jobs:
        job.succeed()

    def saved():
        return sum(it.read_text().count("priced") for it in office.root.glob("history/logs/*/*.jsonl"))

    assert comes_true(lambda: saved() == 20 * count, 15), saved()


@pytest.mark.privileged
@pytest.mark.parametrize("fault", ["closed", "control"])
def test_a_record_that_the_head_may_not_read_hides_no_other(office, fault):
    """Root may restore one so. The control damages it instead."""
    head = office.head(f"--history={office.root}/history")
    office.run("for _ in range(3):\n    tenure.init()\n    tenure.shutdown()").succeed()
    eventually(lambda: len(list(office.root.glob("history/jobs/*.json"))) == 3, "the records")
    head.process.terminate()
    head.process.wait()
    record = min(office.root.glob("history/jobs/*.json"))
    record.chmod(0) if fault == "closed" else record.write_text("{")
    head.command[:0] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    head.start()
    eventually(lambda: command("status").returncode == 0, "the head")
    assert len(ask("jobs", "--past")["jobs"]) == 2


@pytest.mark.privileged
@pytest.mark.parametrize("user", [65534, 0], ids=["another", "control"])
@pytest.mark.trusts_local_users
def test_checkpoints_are_saved_by_nodes_that_have_a_user_of_their_own(office, user):
    """The systemd unit gives them one. Here it may read anything, since the interpreter may be root's alone."""
    office.head()
    shared = shared_folder(office.root / "shared")
    node = office.start(
        "node", "env", f"TMPDIR={shared}", f"HOME={shared}", "setpriv", f"--reuid={user}", f"--regid={user}",
        "--clear-groups", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search",
        program("tenure"), "node", f"--host={office.host}", "--cpus=1", "--store-memory=64MiB",
    )  # fmt: skip
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    job = office.run(f"""
        try:
            tenure.init(resume="{shared}/run")
        except tenure.exceptions.ResumeError:
            print("refused")
        else:
            tenure.get(tenure.checkpoint("first", tenure.remote(lambda: 3).remote))
    """)
    assert "refused" in job.succeed() or ask("runs", f"{shared}/run")["runs"][0]["checkpoints"] == 1
