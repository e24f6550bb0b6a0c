"""How each job ends, and the record of it that `tenure head --history` keeps."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import kill_all

import tenure
from support.looking import ask, say
from support.processes import command
from support.s3 import S3Server
from support.scenes.histories import keep_history, past_job, run_job
from support.tasks import echo, get
from support.trace import eventually

SAMPLES = Path(__file__).parent / "history_samples"

ENDINGS = {
    "pass": ("succeeded", None),
    "sys.exit(0)": ("succeeded", None),
    "tenure.shutdown()": ("succeeded", None),
    "sys.last_value = ValueError('shown by a prompt, which carried on')": ("succeeded", None),
    "raise SystemExit(3)": ("failed", "The driver exited with status 3."),
    "raise KeyError('no curve')": ("failed", "KeyError: 'no curve'\n\nTraceback"),
    "raise ValueError('\\udc80' + 'x' * 10**6)": ("failed", "ValueError: \\udc80xxx"),
    "raise KeyboardInterrupt": ("failed", "KeyboardInterrupt"),
    "try: 1 / 0\nfinally: tenure.shutdown()": ("failed", "ZeroDivisionError: division by zero"),
    "os.kill(os.getpid(), 9)": ("lost", "Its driver ended without saying how"),
}


def saved(folder: Path) -> list[dict]:
    return [json.loads(path.read_text()) for path in sorted(folder.glob("jobs/*.json"))]


def test_each_ending_is_told_apart_with_no_history(cluster, script):
    cluster.add_node()
    jobs = {ending: run_job(cluster, script, ending) for ending in ENDINGS}
    for ending, (state, reason) in ENDINGS.items():
        job = past_job(cluster, jobs[ending])
        assert (job["state"], job["reason"] and job["reason"][: len(reason)]) == (state, reason), ending
        assert len(job["reason"] or "") < 10_000
    assert sorted(job["state"] for job in ask(cluster, "jobs")["jobs"]) == sorted(
        s for s, _ in ENDINGS.values()
    )
    for listing in (say(cluster, "jobs"), say(cluster, "jobs", "--past")):
        assert "failed: KeyError: 'no curve'\n" in listing


def test_the_work_of_a_node_that_died_still_counts(cluster, tmp_path):
    keep_history(cluster, tmp_path / "history")
    doomed, other = cluster.start(2)
    nap = tenure.remote(time.sleep).options(name="nap")
    get([nap.options(**doomed.pin).remote(0.1) for _ in range(4)])
    eventually(
        lambda: [job["functions"].get("nap", {}).get("runs") for job in saved(tmp_path / "history")] == [4],
        "the running job to be saved",
    )
    doomed.kill()
    get(nap.options(**other.pin).remote(0.1))
    job = tenure.get_runtime_context().get_job_id()
    tenure.shutdown()
    eventually(lambda: past_job(cluster, job)["functions"]["nap"]["runs"] == 5, "the last run to be counted")
    counts = past_job(cluster, job)["functions"]["nap"]
    assert counts["succeeded"] == 5 and counts["busy_seconds"] >= 0.5


def test_jobs_and_logs_survive_the_loss_of_the_whole_cluster(cluster, script, tmp_path):
    keep_history(cluster, folder := tmp_path / "history")
    cluster.add_node()
    good, bad = (run_job(cluster, script, ending) for ending in ("pass", "1 / 0"))
    cut_short = script("import time, tenure; tenure.init(); time.sleep(600)", TENURE_ADDRESS=cluster.address)

    def is_saved():
        runs = [job["functions"].get("price", {}).get("runs") for job in saved(folder)]
        lines = [line for path in folder.glob("logs/*/*.jsonl") for line in path.read_text().splitlines()]
        return (runs, len(lines)) == ([3, 3, None], 6) and saved(folder)[1]["state"] == "failed"

    eventually(is_saved, "all three jobs to be saved")
    kill_all([cluster.head, *cluster.nodes])
    cut_short.process.kill()
    shutil.rmtree(cluster.head.folder)
    keep_history(cluster, folder)

    past = ask(cluster, "jobs", "--past")
    assert (past["history"], past["troubles"]) == (str(folder), [])
    assert [job["state"] for job in past["jobs"]] == ["lost", "failed", "succeeded"]
    assert [job["id"] for job in ask(cluster, "jobs", "--past", "--job=nightly")["jobs"]] == [bad, good]
    for name, job in [("nightly", bad), (good[:8], good)]:
        lines = ask(cluster, "logs", f"--job={name}")["lines"]
        assert [(line["job"], line["text"]) for line in lines] == [(job, f"trade {n}") for n in range(3)]


def test_a_running_job_outlasts_its_head_and_its_log_has_each_line_once(cluster, tmp_path):
    keep_history(cluster, folder := tmp_path / "history")
    [node] = cluster.start()
    speak = tenure.remote(lambda text: print(text))
    get(speak.remote("before"))
    eventually(lambda: list(folder.glob("logs/*/*.jsonl")), "the line to be saved")
    keep_history(cluster, folder)
    get(speak.remote("after"))
    cluster.wait_for_nodes()
    assert ask(cluster, "jobs", "--past")["jobs"] == []
    job = tenure.get_runtime_context().get_job_id()
    eventually(lambda: ask(cluster, "jobs")["jobs"][0]["user"], "the driver to find the new head")
    tenure.shutdown()
    assert past_job(cluster, job)["state"] == "succeeded"
    eventually(
        lambda: any("after" in it.read_text() for it in folder.glob("logs/*/*.jsonl")), "the last line"
    )
    node.kill()
    assert [line["text"] for line in ask(cluster, "logs", f"--job={job}")["lines"]] == ["before", "after"]


def test_storage_that_hangs_holds_up_no_job_and_loses_none(cluster, script, tmp_path):
    keep_history(cluster, folder := tmp_path / "history")
    [storage] = cluster.head.process.children()
    storage.send_signal(signal.SIGSTOP)
    cluster.start()
    job = run_job(cluster, script)
    assert get(echo.remote(1)) == 1
    past = ask(cluster, "jobs", "--past")
    assert [it["id"] for it in past["jobs"]] == [job] and "did not answer" in past["troubles"][0]
    storage.kill()
    eventually(lambda: (job, "succeeded") in [(it["id"], it["state"]) for it in saved(folder)], "the save")


def test_a_bucket_that_is_away_for_a_while_gets_every_job(cluster, script, tmp_path):
    with S3Server(tmp_path / "s3") as s3:
        os.environ.update(s3.environment, AWS_MAX_ATTEMPTS="1")
        s3.stop()
        keep_history(cluster, f"{s3.address}/history")
        node = cluster.add_node()
        job = run_job(cluster, script)
        assert ask(cluster, "jobs", "--past")["troubles"]
        s3.start()
        eventually(lambda: not ask(cluster, "jobs", "--past")["troubles"], "the bucket to be found again")
        cluster.head.process.terminate()
        cluster.head.process.wait()
        node.kill()
        keep_history(cluster, f"{s3.address}/history")
        assert past_job(cluster, job)["functions"]["price"]["runs"] == 3
        assert ") trade 2" in say(cluster, "logs", "--job=nightly")


@pytest.mark.parametrize("sample", sorted(it.name for it in SAMPLES.iterdir()))
def test_the_history_of_every_earlier_format_opens(cluster, tmp_path, sample):
    """Never edit a sample. A new format gets a new folder."""
    keep_history(cluster, shutil.copytree(SAMPLES / sample, tmp_path / "history"), "--history-days=100000")
    past = ask(cluster, "jobs", "--past", "--job=nightly")
    assert past["troubles"] == []
    assert [job["state"] for job in past["jobs"]] == ["lost", "killed", "failed", "succeeded"]
    for job, stored in zip(past["jobs"][:0:-1], saved(SAMPLES / sample), strict=False):
        assert job.items() >= stored.items()
    lines = ask(cluster, "logs", f"--job={past['jobs'][-1]['id']}", "--task=price", "-n2")["lines"]
    assert [line["text"] for line in lines] == ["trade 1", "trade 2"]
    comparison = say(cluster, "jobs", "--past", "--job=nightly").splitlines()[-1]
    assert comparison.startswith("price") and comparison.count("/ 3") == 4


def test_old_jobs_are_removed_and_files_that_cannot_be_read_are_named_and_kept(cluster, tmp_path):
    folder = shutil.copytree(SAMPLES / "format-1", tmp_path / "history")
    # All four started in 1970. One ran until yesterday.
    paths = [it.rename(it.with_name(it.name[8:].lstrip("0"))) for it in sorted(folder.glob("jobs/*"))]
    records = [json.loads(path.read_text()) for path in paths]
    old, long, damaged, newer = paths
    old.write_text(json.dumps(records[0] | {"until": time.time() - 31 * 86_400}))
    long.write_text(json.dumps(records[1] | {"until": time.time() - 86_400}))
    damaged.write_text(damaged.read_text()[:100])
    newer.write_text(json.dumps({"format": 1000}))
    keep_history(cluster, folder)
    cluster.connect()
    eventually(lambda: not old.exists(), "the old job to be removed")
    past = ask(cluster, "jobs", "--past")
    assert [job["id"] for job in past["jobs"]] == [records[1]["id"]]
    troubles = " ".join(past["troubles"])
    assert f"{damaged.name} is left out: it is damaged" in troubles and "needs a later release" in troubles
    assert set(folder.glob("jobs/*")) >= {long, damaged, newer}
    assert {it.name for it in folder.glob("logs/*")} == {record["id"] for record in records[1:]}


def test_a_folder_that_goes_just_before_a_write_is_not_made_again(tmp_path):
    (folder := tmp_path / "history").mkdir()
    command = [sys.executable, "-m", "tenure._storage", folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as storage:

        def request(*words: str) -> dict:
            print(json.dumps(words), file=storage.stdin, flush=True)
            return json.loads(storage.stdout.readline())

        write = ["write", "logs/1/0.jsonl", "{}", request("identity")["Ok"]]
        assert request(*write) == {"Ok": None}
        folder.rename(tmp_path / "away")
        assert "Err" in request(*write) and not folder.exists()
        folder.mkdir()
        assert "has been replaced" in request(*write)["Err"] and not any(folder.iterdir())


def test_a_bad_address_is_refused_at_the_start():
    refusal = command("head", "--port=0", "--history=ftp://archive")
    assert refusal.returncode == 1 and "cannot use --history: 'ftp://archive' is neither" in refusal.stderr
