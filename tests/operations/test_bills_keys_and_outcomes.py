"""Bills, alerts, certificates and submitted jobs, as an operator uses them.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import calendar
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import program

import tenure
from support.clusters import Cluster
from support.looking import ask
from support.monitoring import Head, Prometheus, leader_first, private_file, start_standbys
from support.processes import Program, command, is_running
from support.scenes.certified import POLICY, certified
from support.scenes.histories import keep_history
from support.trace import eventually

TESTS = Path(__file__).parent.parent
RULES = (TESTS.parent / "deploy/alerts.yml").read_text()
REPORTS_S = 3
"""A node reports its counts every 2 s."""
REVOCATION_LIMIT_S = 10


@pytest.fixture
def firm(tmp_path, script, trace):
    with certified(tmp_path / "cluster", script, trace) as cluster:
        yield cluster


def spend(cpu_seconds: float) -> None:
    tenure.get(tenure.remote(time.sleep).options(num_cpus=8).remote(cpu_seconds / 8))
    time.sleep(REPORTS_S)


def usage(cluster, *flags: str) -> subprocess.CompletedProcess[str]:
    return command("usage", "--json", f"--address={cluster.address}", *flags)


def assert_is_billed(cluster, cpu_seconds: float, *flags: str) -> None:
    """The account `rates` is billed that much, or else the command says that its sums may be too low."""
    deadline = time.monotonic() + 15
    while True:
        done = usage(cluster, *flags)
        billed = json.loads(done.stdout or "{}").get("rows", {}).get("rates", {}).get("cpu_seconds", 0)
        if billed >= cpu_seconds or time.monotonic() > deadline:
            break
        time.sleep(0.5)
    assert billed >= cpu_seconds or done.returncode == 1, (
        f"it bills {billed} of {cpu_seconds}, and exits with 0"
    )


def is_paged(prometheus: Prometheus) -> bool:
    deadline = time.monotonic() + 25
    while (
        not (alerts := prometheus.series('ALERTS{alertname="TenureJobFailed"}'))
        and time.monotonic() < deadline
    ):
        time.sleep(0.5)
    return bool(alerts)


# keeper-1


def end_a_job_while_the_history_is_away(cluster, history: Path, meanwhile) -> None:
    cluster.add_node(cpus=8)
    tenure.init(cluster.address, account="earlier")
    tenure.shutdown()
    time.sleep(REPORTS_S)
    history.rename(aside := history.with_name("aside"))
    history.touch()
    tenure.init(cluster.address, account="rates")
    spend(40)
    tenure.shutdown()

    def waiting_seconds() -> float:
        files = [*cluster.folder.rglob("unsaved-jobs/*/*.json"), *Path.home().rglob("unsaved-jobs/*/*.json")]
        return sum(
            it["cpu_seconds"] for path in files for it in json.loads(path.read_text())["functions"].values()
        )

    eventually(lambda: waiting_seconds() >= 40, "the whole record to be on the head's disk")
    meanwhile()
    time.sleep(5)
    history.unlink()
    aside.rename(history)
    eventually(lambda: usage(cluster).returncode == 0, "the history to be back")
    assert_is_billed(cluster, 40)


def test_a_record_that_waits_on_the_heads_disk_keeps_its_bill_through_a_restart(cluster, tmp_path):
    def restart() -> None:
        cluster.head.process.terminate()
        cluster.head.process.wait()
        cluster.head.start()

    keep_history(cluster, tmp_path / "history")
    end_a_job_while_the_history_is_away(cluster, tmp_path / "history", restart)


def test_a_record_that_waits_on_the_heads_disk_keeps_its_bill_through_a_takeover(cluster, tmp_path):
    def take_over() -> None:
        (leader := leader_first(heads)[0]).machine.kill()
        time.sleep(3)
        leader.start()

    _, heads = start_standbys(cluster)
    for head in heads:
        head.machine.kill()
        head.machine.command.append(f"--history={tmp_path / 'history'}")
        head.start()
    end_a_job_while_the_history_is_away(cluster, tmp_path / "history", take_over)


def test_control_a_record_that_waits_keeps_its_bill_under_one_head(cluster, tmp_path):
    keep_history(cluster, tmp_path / "history")
    end_a_job_while_the_history_is_away(cluster, tmp_path / "history", lambda: None)


# keeper-2


def run_named_tasks_beside_a_long_one(cluster, tmp_path, names: int) -> None:
    keep_history(cluster, tmp_path / "history")
    cluster.add_node(cpus=9)
    tenure.init(cluster.address, account="rates")
    nap, began = tenure.remote(time.sleep), time.monotonic()
    long = nap.options(name="calibrate", num_cpus=8).remote(10)
    time.sleep(REPORTS_S)
    tenure.get([long, *(nap.options(name=f"trade-{it}").remote(0) for it in range(names))])
    all_that_the_node_had = 9 * (time.monotonic() - began)
    tenure.shutdown()
    time.sleep(REPORTS_S)
    assert 80 <= ask(cluster, "usage")["rows"]["rates"]["cpu_seconds"] <= all_that_the_node_had


def test_a_long_task_is_billed_once_beside_200_tasks_with_names_of_their_own(cluster, tmp_path):
    run_named_tasks_beside_a_long_one(cluster, tmp_path, 200)


def test_control_a_long_task_is_billed_once_beside_100_tasks_with_names_of_their_own(cluster, tmp_path):
    run_named_tasks_beside_a_long_one(cluster, tmp_path, 100)


def restart_the_head_under_named_tasks(cluster, tmp_path, names: int) -> None:
    """The nodes reach a new head in any order, so it is restarted four times."""
    keep_history(cluster, tmp_path / "history")
    nodes = cluster.add_nodes(4, cpus=4)
    tenure.init(cluster.address, account="rates")
    nap = tenure.remote(time.sleep).options(num_cpus=4)
    for node in nodes:
        tenure.get(
            [
                nap.options(name=f"{node.name}-{it % (names // 4)}", **node.pin).remote(0.03)
                for it in range(100)
            ]
        )
    time.sleep(REPORTS_S)

    def is_all_saved() -> bool:
        [path] = tmp_path.glob("history/jobs/*.json")
        return sum(it["runs"] for it in json.loads(path.read_text())["functions"].values()) == 400

    eventually(is_all_saved, "all the runs to be saved")
    before = ask(cluster, "usage")["rows"]["rates"]["cpu_seconds"]
    for _ in range(4):
        cluster.head.kill()
        cluster.head.start()
        time.sleep(4)
    tenure.shutdown()
    time.sleep(REPORTS_S)
    assert ask(cluster, "usage")["rows"]["rates"]["cpu_seconds"] == pytest.approx(before, abs=0.01)


def test_a_new_head_does_not_bill_a_job_with_400_names_again(cluster, tmp_path):
    restart_the_head_under_named_tasks(cluster, tmp_path, 400)


def test_control_a_new_head_does_not_bill_a_job_with_200_names_again(cluster, tmp_path):
    restart_the_head_under_named_tasks(cluster, tmp_path, 200)


# keeper-3

SKIPS_FAILED_TRADES = """
total = 0
for result in [tenure.remote(abs).remote(-1), held.remote("task")]:
    try:
        total += tenure.get(result)
    except Exception as error:
        print("skipping a trade:", error)
print("total", total)
"""


def kill_a_script_that_skips_errors(firm, trace, kill) -> None:
    firm.start_head()
    firm.add_node()
    job = firm.submit("riskbatch", "nightly", SKIPS_FAILED_TRADES, account="production")
    trace.wait_for("task")
    time.sleep(REPORTS_S)
    kill()
    waited = firm.run("olga", "wait", job)
    assert [it["state"] for it in json.loads(firm.say("olga", "jobs", "--past", "--json"))["jobs"]] == [
        "killed"
    ]
    assert waited.returncode == 137, waited.stderr


def test_wait_reports_a_job_that_is_killed_as_its_account_drops_its_user(firm, trace):
    kill_a_script_that_skips_errors(
        firm, trace, lambda: firm.rewrite(POLICY.replace("riskbatch", "somebody"))
    )


@pytest.mark.parametrize("ending", ["os._exit(0)", "time.sleep(600)"])
def test_a_script_ends_as_killed_however_it_goes_on_after_the_policys_kill(firm, trace, ending):
    firm.start_head()
    firm.add_node()
    job = firm.submit("riskbatch", "nightly", SKIPS_FAILED_TRADES + ending, account="production")
    trace.wait_for("task")
    time.sleep(REPORTS_S)
    firm.rewrite(POLICY.replace("riskbatch", "somebody"))
    waited = firm.run("olga", "wait", job)
    assert waited.returncode == 137 and "does not list riskbatch" in waited.stderr


def test_control_wait_reports_a_job_that_an_admin_kills(firm, trace):
    kill_a_script_that_skips_errors(firm, trace, lambda: firm.say("olga", "kill", "nightly"))


# keeper-4

UNTIL_THE_END = """
note("began")
while not os.path.exists({end!r}):
    tenure.get(tenure.remote(time.sleep).remote(0.2))
"""


def submit_nightly(firm, trace) -> str:
    source = UNTIL_THE_END.format(end=str(trace.folder / "end.open"))
    return firm.submit("riskbatch", "nightly", source, account="production")


def assert_succeeds(firm, trace, job: str) -> None:
    trace.open("end")
    waited = firm.run("riskbatch", "wait", job)
    assert waited.returncode == 0, waited.stderr + firm.say("riskbatch", "logs", "-f", job)[-500:]


def lose_the_scripts_node(firm, trace, by_expiry: bool) -> None:
    firm.start_head()
    firm.variables("riskbatch"), firm.issue("node/sound")
    firm.issue("node/first", f"--days={(15 if by_expiry else 9999) / 86_400}")
    began, first = time.monotonic(), firm.add_node("first", cpus=0)
    firm.add_node("sound")
    job = submit_nightly(firm, trace)
    assert trace.wait_for("began").node == "first"
    time.sleep(max(0, began + 15 - time.monotonic()))
    if not by_expiry:
        first.kill()
    time.sleep(10)
    firm.issue("node/first")
    assert_succeeds(firm, trace, job)


def test_a_submitted_job_outlives_the_expiry_of_its_nodes_certificate(firm, trace):
    lose_the_scripts_node(firm, trace, by_expiry=True)


def test_control_a_submitted_job_outlives_the_death_of_its_node(firm, trace):
    lose_the_scripts_node(firm, trace, by_expiry=False)


def take_out_the_scripts_nodes(firm, trace, by_revocation: bool) -> None:
    """The script and its node race to hear of a revocation, so it is tried up to six times."""
    firm.start_head()
    nodes, revoked = {f"n{it}": firm.add_node(f"n{it}", cpus=1) for it in range(7)}, []
    job = submit_nightly(firm, trace)
    waiting = Program([program("tenure"), "wait", job], firm.folder / "wait", **firm.variables("riskbatch"))
    for launch in range(1, 7):
        eventually(lambda: trace.count("began") >= launch or waiting.process.poll() is not None, "a launch")  # noqa: B023
        if waiting.process.poll() is not None:
            break
        time.sleep(1.5)
        revoked.append(f"node/{(name := trace.notes('began')[-1].node)}")
        firm.revoke(*revoked) if by_revocation else nodes[name].kill()
    assert_succeeds(firm, trace, job)


def test_a_submitted_job_outlives_the_revocation_of_its_node(firm, trace):
    take_out_the_scripts_nodes(firm, trace, by_revocation=True)


def test_control_a_submitted_job_outlives_the_deaths_of_six_nodes(firm, trace):
    take_out_the_scripts_nodes(firm, trace, by_revocation=False)


# keeper-5 and keeper-17


def with_identity(
    firm, path: Path, is_on_standard_input: bool, *argv: object
) -> subprocess.CompletedProcess[str]:
    variables = firm.variables("ada") | {"TENURE_IDENTITY": "-" if is_on_standard_input else str(path)}
    with path.open() as identity:
        return subprocess.run(
            argv,
            cwd=path.parent,
            env=os.environ | variables,
            stdin=identity,
            capture_output=True,
            text=True,
            timeout=60,
        )


def folder_with_a_key(firm, source: str) -> Path:
    firm.start_head()
    firm.add_node()
    (folder := firm.folder / "job").mkdir()
    (folder / "main.py").write_text(source)
    return Path(shutil.copy(firm.variables("ada")["TENURE_IDENTITY"], folder / "ada.pem"))


def send_the_folder(firm, is_on_standard_input: bool) -> None:
    source = (
        "import pathlib, tenure\ntenure.init(runtime_env={'working_dir': '.'})\n"
        "read = tenure.remote(lambda: [it.read_text() for it in pathlib.Path().glob('*.pem')])\n"
        "print(tenure.get(read.remote()))\n"
    )
    key = folder_with_a_key(firm, source)
    done = with_identity(firm, key, is_on_standard_input, sys.executable, "main.py")
    assert done.returncode == 0, done.stderr
    has_read_the_key = key.read_text().splitlines()[1] in done.stdout
    assert not has_read_the_key


def test_a_key_that_is_given_on_standard_input_is_left_out_of_the_folder(firm):
    send_the_folder(firm, is_on_standard_input=True)


def test_control_a_key_that_is_given_by_its_path_is_left_out_of_the_folder(firm):
    send_the_folder(firm, is_on_standard_input=False)


def submit_and_wait(firm, is_on_standard_input: bool) -> None:
    key = folder_with_a_key(firm, "")
    submitted = with_identity(firm, key, is_on_standard_input, program("tenure"), "submit", "main.py")
    assert submitted.returncode == 0, submitted.stderr
    waited = with_identity(
        firm, key, is_on_standard_input, program("tenure"), "wait", submitted.stdout.strip()
    )
    assert waited.returncode == 0, waited.stderr


def test_submit_and_wait_take_an_identity_from_standard_input(firm):
    submit_and_wait(firm, is_on_standard_input=True)


def test_an_identity_from_a_pipe_serves_a_submission_and_a_second_init(firm):
    key = folder_with_a_key(firm, "import tenure\nfor _ in 1, 2:\n    tenure.init()\n    tenure.shutdown()\n")
    for argv in [program("tenure"), "submit", "main.py"], [sys.executable, "main.py"]:
        done = with_identity(firm, key, True, "sh", "-c", 'cat | "$@"', "sh", *argv)
        assert done.returncode == 0, done.stderr


def test_control_submit_and_wait_take_an_identity_by_its_path(firm):
    submit_and_wait(firm, is_on_standard_input=False)


# keeper-6


def submit_a_script_that_fails(cluster, tmp_path, source: str) -> None:
    head = Head(cluster.head, f"--history={tmp_path / 'history'}")
    cluster.add_node()
    cluster.wait_for_nodes()
    prometheus = Prometheus(tmp_path, [head.metrics], rules=RULES)
    (tmp_path / "job").mkdir()
    (tmp_path / "job/nightly.py").write_text(source)
    job = command("submit", str(tmp_path / "job/nightly.py"), TENURE_ADDRESS=cluster.address).stdout.strip()
    assert "failed with status 1" in command("wait", job, TENURE_ADDRESS=cluster.address).stderr
    assert (is_paged(prometheus), [it["state"] for it in ask(cluster, "jobs", "--past")["jobs"]]) == (
        True,
        ["failed"],
    )


def test_a_submitted_script_that_fails_in_its_imports_is_recorded_and_paged(cluster, tmp_path):
    submit_a_script_that_fails(cluster, tmp_path, "import tenure\nimport no_such_library\ntenure.init()\n")


def test_control_a_submitted_script_that_fails_after_init_is_recorded_and_paged(cluster, tmp_path):
    submit_a_script_that_fails(cluster, tmp_path, "import tenure\ntenure.init()\nimport no_such_library\n")


# keeper-7 and keeper-9

TWO_STEPS = """
import os, time, tenure
tenure.init({address!r}, account="rates")
nap = tenure.remote(time.sleep).options(num_cpus=8)
for step, seconds in ("first", 1), ("second", 5):
    tenure.get(nap.remote(seconds))
    time.sleep(3)
    print(step)
    while not os.path.exists(f"{folder}/{{step}}.open"):
        time.sleep(0.05)
"""


def work_for_48_seconds(cluster, script, trace, head: Head, loses_head: bool) -> Program:
    """The last 40 CPU seconds are with no head, if it `loses_head`."""
    cluster.add_node(cpus=8), cluster.add_node(cpus=1)
    driver = script(TWO_STEPS.format(address=cluster.address, folder=trace.folder))
    driver.wait_for_output("first")
    if loses_head:
        head.machine.kill()
    trace.open("first")
    driver.wait_for_output("second")
    return driver


def lose_the_driver(cluster, tmp_path, script, trace, loses_head: bool) -> Prometheus:
    head = Head(cluster.head, f"--history={tmp_path / 'history'}")
    prometheus = Prometheus(tmp_path, [head.metrics], rules=RULES)
    work_for_48_seconds(cluster, script, trace, head, loses_head).process.kill()
    if loses_head:
        head.start()
    eventually(lambda: [it["state"] for it in ask(cluster, "jobs", "--past")["jobs"]] == ["lost"], "the loss")
    return prometheus


def test_a_job_that_is_lost_while_the_head_restarts_is_paged(cluster, tmp_path, script, trace):
    assert is_paged(lose_the_driver(cluster, tmp_path, script, trace, loses_head=True))


def test_a_job_that_is_lost_while_the_head_restarts_is_billed(cluster, tmp_path, script, trace):
    lose_the_driver(cluster, tmp_path, script, trace, loses_head=True)
    assert_is_billed(cluster, 48)


def test_control_a_job_that_is_lost_under_a_head_is_paged_and_billed(cluster, tmp_path, script, trace):
    assert is_paged(lose_the_driver(cluster, tmp_path, script, trace, loses_head=False))
    assert_is_billed(cluster, 48)


def drain_the_large_node(cluster, tmp_path, script, trace, loses_head: bool) -> Head:
    head = Head(cluster.head, f"--history={tmp_path / 'history'}")
    driver = work_for_48_seconds(cluster, script, trace, head, loses_head)
    cluster.nodes[0].process.terminate()
    assert cluster.nodes[0].process.wait(60) == 0
    if loses_head:
        head.start()
    head.wait_for("nodes", 1, state="dead")
    trace.open("second")
    driver.succeed()
    return head


def test_a_node_that_drains_while_the_head_restarts_has_its_work_billed(cluster, tmp_path, script, trace):
    drain_the_large_node(cluster, tmp_path, script, trace, loses_head=True)
    assert_is_billed(cluster, 48)


def test_a_node_that_drains_while_the_head_restarts_is_not_missing(cluster, tmp_path, script, trace):
    head = drain_the_large_node(cluster, tmp_path, script, trace, loses_head=True)
    time.sleep(10)
    assert head.read("nodes_missing") == [0]


def test_control_a_node_that_drains_under_a_head_is_billed_and_not_missing(cluster, tmp_path, script, trace):
    head = drain_the_large_node(cluster, tmp_path, script, trace, loses_head=False)
    assert_is_billed(cluster, 48)
    assert head.read("nodes_missing") == [0]


# keeper-8


def work_around_other_jobs(cluster, tmp_path, script, others: int) -> None:
    keep_history(cluster, tmp_path / "history")
    cluster.add_node(cpus=8)
    tenure.init(cluster.address, account="rates")
    spend(24)
    source = f"""
        import tenure
        for _ in range({others // 4}):
            tenure.init({cluster.address!r}, account="others")
            tenure.get(tenure.remote(int).remote())
            tenure.shutdown()
    """
    for driver in [script(source) for _ in range(4)]:
        driver.succeed(140)
    spend(16)
    tenure.shutdown()
    assert_is_billed(cluster, 40)


def test_a_job_is_billed_for_its_work_after_260_other_jobs_have_used_its_node(cluster, tmp_path, script):
    work_around_other_jobs(cluster, tmp_path, script, 260)


def test_control_a_job_is_billed_for_its_work_after_240_other_jobs(cluster, tmp_path, script):
    work_around_other_jobs(cluster, tmp_path, script, 240)


# keeper-10


def bill_of_a_past_hour(cluster, tmp_path, added_account: str) -> None:
    """The job's first save is moved to an earlier hour while the head is stopped, as in test_usage.py."""
    (policy := tmp_path / "policy.toml").write_text("[accounts.production]\n")
    keep_history(cluster, history := tmp_path / "history", f"--policy={policy}")
    cluster.add_node(cpus=8)
    os.environ["TENURE_USER"] = "ada"
    tenure.init(cluster.address)
    spend(16)
    eventually(lambda: ask(cluster, "usage")["rows"].get("ada", {}).get("cpu_seconds", 0) >= 16, "the bill")
    cluster.head.kill()
    [path] = history.glob("jobs/*.json")
    record = json.loads(path.read_text())
    record["billed"]["hours"] = {0: max(record["billed"]["hours"].values(), key=lambda it: it["cpu"])}
    path.write_text(json.dumps(record))
    cluster.head.start()
    eventually(lambda: usage(cluster).returncode == 0, "the head")
    before = ask(cluster, "usage", "--until=1970-01-02")["rows"]
    policy.write_text(f"[accounts.production]\n[accounts.{added_account}]\n")
    time.sleep(2)
    spend(1)
    tenure.shutdown()
    eventually(lambda: ask(cluster, "jobs", "--past")["jobs"], "the job's end")
    assert ask(cluster, "usage", "--until=1970-01-02")["rows"] == before


def test_a_past_hours_bill_stays_with_its_account_when_the_policy_gains_a_default(cluster, tmp_path):
    bill_of_a_past_hour(cluster, tmp_path, "default")


def test_control_a_past_hours_bill_stays_when_the_policy_gains_another_account(cluster, tmp_path):
    bill_of_a_past_hour(cluster, tmp_path, "credit")


# keeper-11


def bill_a_month(cluster, tmp_path, first_days: int) -> None:
    """The history has one job, which ended 31 days ago. It is the sample's, with other dates."""
    then = int(time.time() - 31 * 86_400) // 3600 * 3600
    record = json.loads(min((TESTS / "operations/history_samples/format-3/jobs").iterdir()).read_text())
    billed = {"hours": {then: {"cpu": 1000, "gpu": 0}}}
    record |= {"id": f"{1:016x}", "account": "rates", "started": then, "until": then + 60, "billed": billed}
    (tmp_path / "history/jobs").mkdir(parents=True)
    (tmp_path / f"history/jobs/{then}000-{1:016x}-{0:016x}.json").write_text(json.dumps(record))
    keep_history(cluster, tmp_path / "history", f"--history-days={first_days}")
    tenure.init(cluster.address, account="others")
    tenure.shutdown()
    time.sleep(REPORTS_S)
    keep_history(cluster, tmp_path / "history", "--history-days=62")
    assert_is_billed(cluster, 1000, time.strftime("--since=%Y-%m-%d", time.gmtime(then)))


def test_a_bill_says_that_jobs_were_removed_before_history_days_was_raised(cluster, tmp_path):
    bill_a_month(cluster, tmp_path, first_days=30)


def test_control_a_bill_has_a_job_that_was_never_removed(cluster, tmp_path):
    bill_a_month(cluster, tmp_path, first_days=62)


# keeper-12

POOL = """
[[pool]]
name = "{name}"
cpus = 1
max = 3
start = '''
for _ in $(seq "$TENURE_MACHINES"); do
    machine=$(mktemp -p {folder})
    ({tenure} node --host={host} --store-memory=64MiB --cpus=1 --idle-exit=1 || true; rm "$machine") &
done
'''
count = "test ! -e {folder}.down; ls {folder} | wc -l"
"""


def break_the_first_pools_count(cluster, tmp_path, has_machines: bool) -> None:
    pools = ""
    for name in "first", "second":
        (tmp_path / name).mkdir()
        pools += POOL.format(name=name, folder=tmp_path / name, tenure=program("tenure"), host=cluster.host)
    (tmp_path / "pools.toml").write_text(pools)
    argv = [
        program("tenure"),
        "scale",
        tmp_path / "pools.toml",
        f"--address={cluster.address}",
        "--every=0.3",
    ]
    Program(argv, tmp_path / "scale")
    tenure.init(cluster.address)
    pool = tenure.remote(lambda: time.sleep(2) or os.environ["TENURE_POOL"])
    if has_machines:
        assert tenure.get([pool.remote() for _ in range(3)], timeout=60) == ["first"] * 3
    (tmp_path / "first.down").touch()
    eventually(lambda: not os.listdir(tmp_path / "first"), "the first pool's idle nodes to leave")
    assert tenure.get(pool.remote(), timeout=30) == "second"


def test_the_next_pool_is_used_when_the_count_of_a_pool_that_had_machines_fails(cluster, tmp_path):
    break_the_first_pools_count(cluster, tmp_path, has_machines=True)


def test_control_the_next_pool_is_used_when_the_count_of_an_empty_pool_fails(cluster, tmp_path):
    break_the_first_pools_count(cluster, tmp_path, has_machines=False)


# keeper-13


def submit_beside_the_secret(tmp_path, start_of_file: str) -> None:
    secret, os.environ["TENURE_TOKEN"] = os.environ["TENURE_TOKEN"], ""
    (Path.home() / ".config/tenure").mkdir(parents=True)
    private_file(Path.home() / ".config/tenure/token", f"{start_of_file}{secret}\r\n")
    (folder := tmp_path / "job").mkdir()
    (folder / "main.py").touch()
    (folder / ".env").write_text(f"TENURE_TOKEN={secret}\n")
    with Cluster() as cluster:
        cluster.add_node()
        cluster.wait_for_nodes()
        done = command(
            "submit", f"--run={tmp_path / 'run'}", str(folder / "main.py"), TENURE_ADDRESS=cluster.address
        )
    assert done.returncode == 1 and "has the cluster's secret" in done.stderr


def test_a_folder_with_the_secret_is_refused_if_the_token_file_has_a_byte_order_mark(tmp_path):
    submit_beside_the_secret(tmp_path, "\ufeff")


def test_control_a_folder_with_the_secret_is_refused_if_the_token_file_has_no_mark(tmp_path):
    submit_beside_the_secret(tmp_path, "")


# keeper-14


def start_a_head_with_an_open_key(firm, is_on_standard_input: bool) -> None:
    key = Path(firm.variables("head/h")["TENURE_IDENTITY"])
    key.chmod(0o644)
    variables = firm.variables("head/h") | {"TENURE_IDENTITY": "-" if is_on_standard_input else str(key)}
    argv = ["sh", "-c", 'exec "$@" <"$0"', key, program("tenure"), "head", "--port=0"]
    head = Program(argv, firm.folder / "open", **variables)
    eventually(lambda: "listening" in head.output or head.process.poll() is not None, "the head")
    head.process.kill()
    assert "every user can read it" in head.stderr


def test_a_head_refuses_a_key_on_standard_input_that_every_user_can_read(firm):
    start_a_head_with_an_open_key(firm, is_on_standard_input=True)


def test_control_a_head_refuses_the_path_of_a_key_that_every_user_can_read(firm):
    start_a_head_with_an_open_key(firm, is_on_standard_input=False)


# keeper-15


def silent_job(firm, trace, restarts_head: bool) -> int:
    """Returns the process of its task."""
    firm.start_head(f"--dir={firm.folder / 'roster'}")
    firm.add_node("one"), firm.add_node("two")
    job = firm.job("ada", "tenure.get(held.remote('task'))", name="adas")
    task = trace.wait_for("task").pid
    time.sleep(REPORTS_S)
    job.process.send_signal(signal.SIGSTOP)
    if restarts_head:
        firm.head.kill()
        firm.head.start()
        eventually(lambda: firm.run("ada", "status").returncode == 0, "the head")
    return task


def revoke_a_silent_job(firm, trace, restarts_head: bool) -> None:
    task = silent_job(firm, trace, restarts_head)
    firm.revoke("ada")
    eventually(lambda: not is_running(task), "her task to end", REVOCATION_LIMIT_S)


def test_a_revocation_ends_a_job_whose_driver_was_paused_before_the_head_restarted(firm, trace):
    revoke_a_silent_job(firm, trace, restarts_head=True)


def test_control_a_revocation_ends_a_job_whose_driver_is_paused(firm, trace):
    revoke_a_silent_job(firm, trace, restarts_head=False)


def test_a_user_kills_her_own_job_whose_driver_was_paused_before_the_head_restarted(firm, trace):
    silent_job(firm, trace, restarts_head=True)
    firm.say("ada", "kill", "adas")


def test_control_a_user_kills_her_own_job_whose_driver_is_paused(firm, trace):
    silent_job(firm, trace, restarts_head=False)
    firm.say("ada", "kill", "adas")


# keeper-16


def lose_a_users_certificate(firm, trace, is_submitted: bool) -> None:
    firm.start_head()
    firm.add_node()
    firm.variables("olga")
    firm.issue("user/ada", f"--days={12 / 86_400}")
    source = "tenure.get(held.remote('task'))"
    firm.submit("ada", "adas", source) if is_submitted else firm.job("ada", source)
    task = trace.wait_for("task").pid
    eventually(lambda: "expired" in firm.run("ada", "status").stderr, "her certificate to expire")
    eventually(lambda: not is_running(task), "her task to end", 40)


def test_a_submitted_job_ends_when_its_users_certificate_expires(firm, trace):
    lose_a_users_certificate(firm, trace, is_submitted=True)


def test_control_a_drivers_job_ends_when_its_users_certificate_expires(firm, trace):
    lose_a_users_certificate(firm, trace, is_submitted=False)


# keeper-18


def read_a_date(cluster, tmp_path, text: str) -> None:
    keep_history(cluster, tmp_path / "history")
    done = usage(cluster, f"--until={text}")
    assert done.returncode == 2 or json.loads(done.stdout)["until"] == calendar.timegm((2027, 1, 1, 5, 0, 0))


def test_usage_honours_or_refuses_the_offset_of_a_time_with_milliseconds(cluster, tmp_path):
    read_a_date(cluster, tmp_path, "2027-01-01T06:00:00.000+01:00")


def test_control_usage_honours_or_refuses_the_offset_of_a_time_with_whole_seconds(cluster, tmp_path):
    read_a_date(cluster, tmp_path, "2027-01-01T06:00:00+01:00")


# keeper-19


def drain_across_a_renewal(firm, trace, renews_first: bool) -> None:
    firm.start_head()
    firm.add_node()
    firm.job("ada", "tenure.get(held.remote('task'))")
    trace.wait_for("task")
    firm.issue("user/olga", f"--days={10 / 86_400}")
    if renews_first:
        firm.issue("user/olga")
    drain = Program(
        [program("tenure"), "drain", os.uname().nodename], firm.folder / "drain", **firm.variables("olga")
    )
    drain.wait_for_output("waits for")
    firm.issue("user/olga")
    time.sleep(13)
    trace.open("task")
    drain.succeed()


def test_a_drain_takes_a_certificate_that_is_renewed_while_it_waits(firm, trace):
    drain_across_a_renewal(firm, trace, renews_first=False)


def test_control_a_drain_takes_a_certificate_that_was_renewed_before_it(firm, trace):
    drain_across_a_renewal(firm, trace, renews_first=True)


OPEN_CASES = {
    "test_a_submitted_job_ends_when_its_users_certificate_expires": "keeper-16",
}

EXPECTED_ERRORS = {
    "test_a_submitted_job_ends_when_its_users_certificate_expires": "for her task to end",
}
