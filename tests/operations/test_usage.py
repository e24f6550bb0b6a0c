"""`tenure usage` bills the CPUs that tasks had, and says so when its sums may be too low."""

import csv
import json
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

import tenure
from support.firms import Firm
from support.looking import ask, say
from support.monitoring import Head
from support.processes import command
from support.scenes.histories import keep_history, past_job, run_job
from support.tasks import finish, get
from support.trace import eventually

SAMPLES = Path(__file__).parent / "history_samples"
FOR_EVER = "--history-days=100000"


def end_job(cluster) -> dict[str, dict]:
    """Ends this process's job, and returns its counts by function once the nodes have reported every run."""
    job = tenure.get_runtime_context().get_job_id()
    tenure.shutdown()

    def counts() -> dict | None:
        functions = past_job(cluster, job)["functions"]
        return functions if all(it["runs"] >= it["submitted"] for it in functions.values()) else None

    return eventually(counts, "the last reports")


def usage(cluster, *flags: str):
    return command("usage", f"--address={cluster.address}", *flags)


def write_jobs(folder: Path, changes: list[dict]) -> None:
    """Each is the sample's job that succeeded, with these fields changed."""
    record = json.loads(min((SAMPLES / "format-3/jobs").iterdir()).read_text())
    (folder / "jobs").mkdir(parents=True)
    for number, change in enumerate(changes, 1):
        path = folder / f"jobs/{number}-{number:016x}-{0:016x}.json"
        path.write_text(json.dumps(record | {"id": f"{number:016x}"} | change))


def test_a_task_is_billed_for_the_cpus_that_it_asked_for_and_not_while_it_is_blocked(cluster, tmp_path):
    head = Head(cluster.head, f"--history={tmp_path / 'history'}")
    cluster.add_node(cpus=4, resources={"GPU": 1})
    tenure.init(cluster.address, account="rates")
    nap = tenure.remote(time.sleep)
    child = nap.options(name="child", num_cpus=0)
    parent = tenure.remote(lambda seconds: tenure.get(child.remote(seconds)))
    # New workers import as they run their first tasks, and that is billed too.
    get([parent.options(name="warm", num_cpus=0).remote(0.5) for _ in range(3)])
    get(parent.options(name="blocked").remote(2))
    wide, narrow = nap.options(name="wide", num_cpus=2), nap.options(name="narrow", num_cpus=0.1)
    get([wide.remote(2), narrow.remote(2), nap.options(name="gpu", num_cpus=0, num_gpus=0.5).remote(2)])
    functions = end_job(cluster)
    print(
        {name: (it["busy_seconds"], it["cpu_seconds"], it["gpu_seconds"]) for name, it in functions.items()}
    )
    for name, cpus, gpus in [("wide", 2, 0), ("narrow", 0.1, 0), ("gpu", 0, 0.5)]:
        counts = functions[name]
        assert counts["busy_seconds"] >= 2
        expected = [cpus * counts["busy_seconds"], gpus * counts["busy_seconds"]]
        assert [counts["cpu_seconds"], counts["gpu_seconds"]] == pytest.approx(expected, abs=0.001)
    assert functions["blocked"]["cpu_seconds"] <= functions["blocked"]["busy_seconds"] - 1.9
    total = pytest.approx(sum(it["cpu_seconds"] for it in functions.values()))
    gpu_seconds = pytest.approx(functions["gpu"]["gpu_seconds"])
    row = {"jobs": 1, "cpu_seconds": total, "gpu_seconds": gpu_seconds, "unmetered_jobs": 0}
    assert ask(cluster, "usage")["rows"] == {"rates": row}
    assert head.read("cpu_seconds_total", account="rates") == [total]


def test_a_run_is_billed_though_its_worker_dies_or_it_is_cancelled(cluster, trace):
    cluster.start()

    def run(ending: str) -> None:
        time.sleep(1)
        trace.note(ending)
        os.kill(os.getpid(), signal.SIGKILL) if ending == "crashed" else time.sleep(600)

    endings = ["crashed", "cancelled"]
    runs = [tenure.remote(run).options(name=ending, max_retries=0).remote(ending) for ending in endings]
    trace.wait_for("cancelled")
    tenure.cancel(runs[1], force=True)
    finish(*runs)
    functions = end_job(cluster)
    assert all(functions[ending]["cpu_seconds"] >= 1 for ending in endings)
    assert functions["cancelled"]["cpu_seconds"] == pytest.approx(
        functions["cancelled"]["busy_seconds"], abs=0.001
    )


def test_an_actor_is_billed_for_the_cpus_that_it_holds_while_it_is_idle(cluster):
    cluster.start()

    @tenure.remote(num_cpus=2)
    class Desk:
        def open(self) -> None:
            pass

    desk = Desk.remote()
    get(desk.open.remote())
    time.sleep(1)
    job = tenure.get_runtime_context().get_job_id()
    tenure.shutdown()

    def billed() -> float:
        return sum(it["cpu_seconds"] for it in past_job(cluster, job)["functions"].values())

    eventually(lambda: billed() >= 2, "its life to be billed")


def test_a_task_is_not_billed_while_a_higher_priority_has_its_cpu(cluster, script, trace):
    firm = Firm(cluster, script, trace)
    firm.start()
    research = firm.job("tenure.get(held.remote('research'))", account="research", name="research")
    trace.wait_for("research")
    firm.job("tenure.get(tenure.remote(time.sleep).remote(2))", account="production").succeed()
    trace.open("research")
    research.succeed()

    def counts() -> dict | None:
        return next((it for it in past_job(cluster, "research")["functions"].values() if it["runs"]), None)

    held = eventually(counts, "the last report")
    assert 0 < held["cpu_seconds"] <= held["busy_seconds"] - 1.9


def test_each_second_of_a_long_history_is_billed_once_in_its_hour(cluster, tmp_path):
    def job(number: int) -> dict:
        """The first hundred end before the new year, and the others go on into it."""
        new_year = 1_798_761_600
        totals = {new_year - 7200: 0, new_year - 3600: 1} | ({new_year: 3} if number >= 100 else {})
        hours = {hour: {"cpu": cpu, "gpu": 0} for hour, cpu in totals.items()}
        return {"billed": {"hours": hours}, "account": f"desk{number % 2}", "user": '=a,"b"'}

    jobs = [job(number) for number in range(384)]
    write_jobs(tmp_path / "history", jobs)
    keep_history(cluster, tmp_path / "history", FOR_EVER)
    before, after = (ask(cluster, "usage", f"{flag}=2027-01-01")["rows"] for flag in ("--until", "--since"))
    assert [it["cpu_seconds"] for it in [*before.values(), *after.values()]] == [192, 192, 284, 284]
    assert list(csv.reader(say(cluster, "usage", "--by=user", "--csv").splitlines())) == [
        ["user", "jobs", "cpu_seconds", "gpu_seconds", "unmetered_jobs"],
        ['\'=a,"b"', "384", "952.000", "0.000", "0"],
    ]
    assert "desk0    192   0.000" in say(cluster, "usage", "--until=2026-12-31T23:00:00Z")
    assert "a whole hour" in usage(cluster, "--until=2026-12-31T23:58:21Z").stderr


def test_a_job_is_billed_for_its_work_before_and_after_its_driver_was_given_up(cluster, script, tmp_path):
    keep_history(cluster, tmp_path / "history")
    cluster.add_node(cpus=8), cluster.add_node(cpus=1)
    source = """
        import os, signal, time, tenure
        tenure.init(account="rates")
        nap = tenure.remote(time.sleep).options(num_cpus=8)
        tenure.get(nap.remote(2))
        os.kill(os.getpid(), signal.SIGSTOP)
        tenure.get(nap.remote(1))
    """
    driver = script(source, TENURE_ADDRESS=cluster.address)
    eventually(lambda: [it["state"] for it in ask(cluster, "jobs")["jobs"]] == ["silent"], "the verdict")
    time.sleep(6)  # The node has its receipt by then, and forgets the job.
    driver.process.send_signal(signal.SIGCONT)
    driver.succeed()
    eventually(lambda: 24 <= ask(cluster, "usage")["rows"]["rates"]["cpu_seconds"] < 40, "both tasks' bill")


def test_a_job_that_ends_with_no_head_keeps_its_bill_and_the_time_of_its_end(cluster, tmp_path):
    keep_history(cluster, tmp_path / "history")
    cluster.add_node(cpus=8)
    tenure.init(cluster.address, account="rates")
    job = tenure.get_runtime_context().get_job_id()
    get(tenure.remote(time.sleep).options(num_cpus=8).remote(1))
    cluster.head.kill()
    tenure.shutdown()
    ended = time.time()
    time.sleep(2)
    keep_history(cluster, tmp_path / "history")
    eventually(lambda: past_job(cluster, job)["state"] == "succeeded", "the driver's last report")
    assert past_job(cluster, job)["until"] <= ended
    eventually(lambda: ask(cluster, "usage")["rows"]["rates"]["cpu_seconds"] >= 8, "the bill")


def test_a_new_head_bills_what_is_left_of_a_job_and_keeps_the_work_of_dead_nodes(cluster, tmp_path):
    """The old head's last save is moved to an earlier hour, in which the job looks lost."""
    history = tmp_path / "history"
    keep_history(cluster, history, FOR_EVER)
    first = cluster.add_node(cpus=8)
    tenure.init(cluster.address, account="rates")
    nap = tenure.remote(time.sleep)

    def billed(*flags: str) -> float:
        return ask(cluster, "usage", *flags)["rows"].get("rates", {}).get("cpu_seconds", 0)

    get(nap.options(num_cpus=8).remote(1))
    earlier = eventually(billed, "the running job to be billed")
    first.kill()
    cluster.head.kill()
    [path] = history.glob("jobs/*.json")
    record = json.loads(path.read_text())
    record["billed"]["hours"] = {0: max(record["billed"]["hours"].values(), key=lambda it: it["cpu"])}
    path.write_text(json.dumps(record | {"until": 1}))
    cluster.head.start()
    cluster.add_node(cpus=1)
    get(nap.remote(1))
    tenure.shutdown()
    eventually(lambda: billed("--since=1970-01-02") >= 1, "the later task to be billed")
    assert billed("--until=1970-01-02") == earlier
    assert billed() == pytest.approx(earlier + billed("--since=1970-01-02"))


@pytest.mark.parametrize("sample", ["format-1", "format-2"])
def test_the_jobs_of_earlier_formats_are_counted_as_unmetered(cluster, tmp_path, sample):
    keep_history(cluster, shutil.copytree(SAMPLES / sample, tmp_path / "history"), FOR_EVER)
    row = {"jobs": 4, "cpu_seconds": 0, "gpu_seconds": 0, "unmetered_jobs": 4}
    assert ask(cluster, "usage")["rows"] == {"riskbatch": row}


def test_a_bill_that_may_be_too_low_is_an_error(cluster, script, tmp_path):
    assert "start it with --history" in usage(cluster).stderr
    history = tmp_path / "history"
    write_jobs(history, [{"until": time.time()}])
    keep_history(cluster, history)
    cluster.add_node()
    run_job(cluster, script)
    assert usage(cluster).returncode == 0
    too_early = usage(cluster, "--since=2020-01-01")
    assert too_early.returncode == 1 and "--history-days" in too_early.stderr
    min((history / "jobs").iterdir(), key=lambda it: len(it.name)).write_text("{")
    damaged = usage(cluster)
    assert damaged.returncode == 1 and "it is damaged" in damaged.stderr and "CPU SECONDS" in damaged.stdout
    history.rename(tmp_path / "away")
    away = usage(cluster)
    assert (away.returncode, away.stdout) == (1, "") and "its folder has gone" in away.stderr
