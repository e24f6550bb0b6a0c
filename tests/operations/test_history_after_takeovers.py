"""A head that has been deposed writes nothing."""

import json
import os
import shutil
import signal
import time

import pytest
from cluster import kill_all

from support.scenes.operators import ask, comes_true, states
from support.scenes.operators import office as office
from support.trace import eventually

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")


# A head that has been deposed keeps its ledger

STEADY_JOB = """
    tenure.init()
    count = 0
    while not os.path.exists(os.environ["GO"]):
        tenure.get(tenure.remote(lambda it: print("line", it)).remote(count))
        count += 1
        time.sleep(0.2)
    print("tasks:", count)
    """


def job_that_ends_after_a_takeover(office, how):
    """The first leader comes back as a standby, after a pause or as a new process."""
    heads = office.standbys(f"--history={office.root}/history")
    office.node()
    driver = office.run(STEADY_JOB, GO=f"{office.root}/go")
    driver.wait_for_output("line 20")
    saved = list(office.root.glob("history/logs/*/*.jsonl"))
    eventually(
        lambda: len(list(office.root.glob("history/logs/*/*.jsonl"))) > len(saved), "more lines to be saved"
    )
    time.sleep(2.5)  # By now the head knows of lines that it has yet to save.
    first = office.leader()
    heads[first].pause() if how == "paused" else heads[first].kill()
    eventually(lambda: office.leader() != first, "the takeover")
    time.sleep(1)
    heads[first].resume() if how == "paused" else heads[first].start()
    time.sleep(2)
    office.go_on()
    count = int(driver.succeed().rpartition("tasks: ")[2].split()[0])
    eventually(lambda: [it["state"] for it in ask("jobs", "--past")["jobs"]] == ["succeeded"], "its outcome")
    return heads[first], heads[1 - first], count


@needs_etcd
@pytest.mark.parametrize("how", ["paused", "control_restarted"])
def test_a_jobs_record_stays_as_it_ended_after_a_takeover(office, how):
    *heads, count = job_that_ends_after_a_takeover(office, how)
    (file,) = (office.root / "history/jobs").glob("*.json")
    time.sleep(2)
    comes_true(lambda: json.loads(file.read_text())["state"] != "succeeded", 25)
    kill_all(heads)
    office.head(*heads[0].command[4:])
    (record,) = eventually(lambda: ask("jobs", "--past")["jobs"], "the history")
    assert (record["state"], record["functions"]["<lambda>"]["succeeded"]) == ("succeeded", count)


@needs_etcd
@pytest.mark.parametrize("how", ["paused", "control_restarted"])
def test_a_head_that_leads_again_does_not_show_an_ended_job_as_running(office, how):
    _, second, _ = job_that_ends_after_a_takeover(office, how)
    time.sleep(2)
    second.kill()
    time.sleep(8)
    assert "running" not in states()


@needs_etcd
@pytest.mark.parametrize("how", ["paused", "control_restarted"])
def test_heads_do_not_write_to_etcd_while_nobody_joins_or_dies(office, how):
    job_that_ends_after_a_takeover(office, how)
    time.sleep(5)
    before = int(office.ask_etcd()["header"]["revision"])
    time.sleep(10)
    assert int(office.ask_etcd()["header"]["revision"]) - before <= 2


@pytest.mark.parametrize(("ending", "state"), [("tenure.shutdown()", "succeeded"), ("1 / 0", "failed")])
def test_a_job_that_ends_while_there_is_no_head_leaves_its_outcome(office, ending, state):
    head = office.head(history := f"--history={office.root}/history")
    office.node()
    driver = office.run(f"print(tenure.get(tenure.remote(str).remote('priced')))\npause()\n{ending}")
    driver.wait_for_output("priced")
    head.kill()
    office.go_on()
    driver.exit_code()
    office.head(history)
    assert comes_true(lambda: [it["state"] for it in ask("jobs", "--past")["jobs"]] == [state], 30)


@pytest.mark.parametrize("head", ["killed", "control", "killed_with_the_driver"])
def test_a_job_that_ends_while_the_history_is_away_leaves_its_outcome(office, head):
    def past():
        return [it["state"] for it in ask("jobs", "--past")["jobs"]]

    (office.root / "history").mkdir()
    first = office.head(history := f"--history={office.root}/history")
    office.node()
    office.run("tenure.init()").succeed()
    eventually(lambda: any(office.root.glob("history/**/*.json")), "the first record")
    away = (office.root / "history").rename(office.root / "away")
    ending = "time.sleep(2); os.kill(os.getpid(), 9)" if "driver" in head else "1 / 0"
    office.run(f"tenure.init()\n{ending}").exit_code()
    eventually(lambda: "wait in memory" in first.log.read_text(), "the head's warning")
    if head != "control":
        first.kill()
    away.rename(office.root / "history")
    if head != "control":
        office.head(history)
    assert comes_true(lambda: ("lost" if "driver" in head else "failed") in past(), 30)


@pytest.mark.parametrize("storage", ["gone", "hung"])
def test_jobs_outlive_their_whole_cluster_while_the_history_is_away(office, storage):
    def past():
        return [it["state"] for it in ask("jobs", "--past")["jobs"]]

    def spooled():
        return [json.loads(it.read_text())["state"] for it in office.root.glob("head/unsaved-jobs/*/*.json")]

    os.environ["PYTHONPATH"] = str(office.write("hooks/sitecustomize.py", SLOW_STORAGE).parent)
    (history := office.root / "history").mkdir()
    flags = f"--history={history}", f"--dir={office.root}/head"
    head, node = office.head(*flags), office.node()
    office.run("tenure.init()").succeed()
    eventually(lambda: any(history.glob("ended/*.json")), "the first record")
    (office.root / "hold").touch() if storage == "hung" else history.rename(office.root / "away")
    office.run("tenure.init()\n1 / 0").exit_code()
    eventually(lambda: "failed" in spooled(), "the head's own copy")
    head.kill(), node.kill()
    (office.root / "held").unlink() if storage == "hung" else (office.root / "away").rename(history)
    office.head(*flags)
    eventually(lambda: past() == ["failed", "succeeded"] and not spooled(), "both jobs")


SLOW_STORAGE = """
    import os, sys, time

    def hold_one_record(event, arguments):
        if event == "os.rename" and str(arguments[1]).endswith(".json"):
            try:
                os.rename(f"{ROOT}/hold", f"{ROOT}/held")
            except FileNotFoundError:
                return
            while os.path.exists(f"{ROOT}/held"):
                time.sleep(0.05)

    ROOT = os.path.dirname(os.path.dirname(__file__))
    if "tenure._storage" in sys.orig_argv:
        sys.addaudithook(hold_one_record)
    """


@needs_etcd
def test_a_late_write_of_a_deposed_head_does_not_undo_a_jobs_end(office):
    def state():
        return json.loads(file.read_text())["state"]

    os.environ["PYTHONPATH"] = str(office.write("hooks/sitecustomize.py", SLOW_STORAGE).parent)
    heads = office.standbys(f"--history={office.root}/history")
    office.node()
    (office.root / "hold").touch()
    driver = office.run("tenure.init()\npause()")
    eventually((office.root / "held").exists, "the head's write")
    heads[first := office.leader()].process.send_signal(signal.SIGSTOP)
    eventually(lambda: office.leader() != first, "the takeover")
    office.go_on()
    driver.succeed()
    [file] = eventually(lambda: list(office.root.glob("history/jobs/*.json")), "the successor's record")
    eventually(lambda: state() == "succeeded", "the job's end")
    time.sleep(3)  # The successor saves the job again as the nodes' last counts come.
    (office.root / "held").unlink()
    comes_true(lambda: state() != "succeeded", 10)
    kill_all(heads)
    office.head(*heads[0].command[4:])
    assert [it["state"] for it in eventually(lambda: ask("jobs", "--past")["jobs"], "the job")] == [
        "succeeded"
    ]
