"""Each rule of deploy/alerts.yml fires under a real Prometheus for its cause, and for nothing else.

The rules are the shipped ones, but each waits for seconds where it would wait for minutes.
"""

import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import tenure
from support import MIB, privileges
from support.looking import say
from support.monitoring import Head, Prometheus, leader_first, private_file, start_standbys
from support.scenes.certified import certified
from support.scenes.histories import run_job
from support.tasks import finish, gated, get, make
from support.trace import eventually

ROOT = Path(__file__).parents[2]
RULES = ROOT / "deploy/alerts.yml"
WAIT_S = 5


class Pager(Prometheus):
    def __init__(self, folder: Path, heads: list[Head]):
        rules = re.sub(r"for: \d+m", f"for: {WAIT_S}s", RULES.read_text())
        super().__init__(folder, [head.metrics for head in heads], rules=rules)
        eventually(lambda: self.query("sum(up)") == [str(len(heads))], "a scrape of every head")

    def alerts(self, expression: str = 'ALERTS{alertstate="firing"}') -> set[str]:
        return {series["metric"]["alertname"].removeprefix("Tenure") for series in self.series(expression)}

    def wait_for(self, *alerts: str) -> None:
        """Until exactly these are firing."""
        eventually(lambda: self.alerts() == set(alerts), f"only {alerts} to fire")

    def ever_fired(self) -> set[str]:
        return self.alerts('max_over_time(ALERTS{alertstate="firing"}[1h])')


def test_the_rules_are_sound_and_each_has_its_section_in_the_runbook():
    privileges.require(shutil.which("promtool"), "promtool")
    subprocess.run(["promtool", "check", "rules", RULES], check=True)
    alerts = re.findall(r"alert: (\w+)", RULES.read_text())
    assert re.findall(r"^## (\w+)", (ROOT / "docs/runbook.md").read_text(), re.MULTILINE) == alerts
    assert re.findall(r"runbook.md#(\w+)", RULES.read_text()) == [alert.lower() for alert in alerts]


@pytest.mark.lengthy
def test_lost_heads_and_a_lost_etcd_are_paged(cluster, tmp_path):
    etcd, heads = start_standbys(cluster, 3)
    cluster.start()
    leader, *standbys = leader_first(heads)
    pager = Pager(tmp_path, heads)
    for standby in standbys:
        standby.machine.kill()
    pager.wait_for("NoStandby")
    assert pager.ever_fired() == {"NoStandby"}
    standbys[0].start()
    pager.wait_for()
    etcd.kill()
    pager.wait_for("EtcdDown", "NoLeader")
    etcd.start()
    pager.wait_for()
    for head in (leader, standbys[0]):
        head.machine.kill()
    pager.wait_for("NoLeader")


@pytest.mark.lengthy
def test_a_node_that_dies_is_reported_and_one_that_drains_under_a_job_is_not(cluster, tmp_path):
    head = Head(cluster.head)
    drained, crashed, _ = cluster.start(3)
    pager = Pager(tmp_path, [head])
    node = get(
        tenure.remote(lambda: tenure.get_runtime_context().get_node_id()).options(**drained.pin).remote()
    )
    naps = [tenure.remote(time.sleep).remote(1) for _ in range(12)]
    say(cluster, "drain", node)
    get(naps)
    eventually(lambda: pager.query('tenure_nodes{state="alive"}') == ["2"], "the drain to be scraped")
    time.sleep(2 * WAIT_S)
    assert pager.ever_fired() == set()
    crashed.kill()
    pager.wait_for("NodesMissing")
    cluster.add_node(cpus=2)
    pager.wait_for()
    assert pager.ever_fired() == {"NodesMissing"}


@pytest.mark.lengthy
def test_the_first_job_of_an_account_is_paged_though_no_scrape_saw_it_run(cluster, script, tmp_path):
    head = Head(cluster.head)
    cluster.add_node()
    run_job(cluster, script)
    pager = Pager(tmp_path, [head])
    pager.server.process.send_signal(signal.SIGSTOP)
    script("import tenure; tenure.init(account='new'); 1 / 0", TENURE_ADDRESS=cluster.address).exit_code()
    head.wait_for("jobs", 0)
    pager.server.process.send_signal(signal.SIGCONT)
    pager.wait_for("JobFailed")
    assert [it["metric"]["account"] for it in pager.series('ALERTS{alertname="TenureJobFailed"}')] == ["new"]
    assert pager.query("max_over_time(tenure_jobs[1h])") == ["0"]


@pytest.mark.lengthy
def test_a_job_that_gets_no_cpu_is_reported(cluster, script, tmp_path, trace):
    head = Head(cluster.head)
    cluster.start(cpus=1)
    pager = Pager(tmp_path, [head])
    hog = gated.remote(trace, "gate")
    trace.wait_for("gate")
    # At the same priority, a small job's first task would start beside the long one.
    source = "import tenure; tenure.init(name='starved', priority=-1); "
    source += "tenure.get(tenure.remote(lambda: 0).remote())"
    starved = script(source, TENURE_ADDRESS=cluster.address)
    pager.wait_for("DemandUnmet")
    assert [it["metric"]["name"] for it in pager.series('ALERTS{alertstate="firing"}')] == ["starved"]
    cluster.add_node(cpus=4)
    starved.succeed()
    pager.wait_for()
    assert pager.ever_fired() == {"DemandUnmet"}
    del hog


@pytest.mark.lengthy
def test_a_full_store_a_bad_policy_and_a_lost_history_are_reported(cluster, tmp_path, trace):
    policy, history = private_file(tmp_path / "policy.toml", "[accounts.default]"), tmp_path / "history"
    head = Head(cluster.head, f"--policy={policy}", f"--history={history}")
    cluster.start(store_bytes=64 * MIB)
    pager = Pager(tmp_path, [head])
    results = [make.remote(trace, seed, 4 * MIB) for seed in range(24)]
    finish(*results)
    pager.wait_for("StoreFull")
    policy.write_text("[accounts")
    del results
    pager.wait_for("BadPolicy")
    policy.write_text("[accounts.default]")
    history.rename(tmp_path / "away")
    pager.wait_for("HistoryDown")
    (tmp_path / "away").rename(history)
    pager.wait_for()
    assert pager.ever_fired() == {"StoreFull", "BadPolicy", "HistoryDown"}


@pytest.mark.lengthy
def test_a_certificate_that_is_about_to_expire_is_reported_until_it_is_renewed(tmp_path, script, trace):
    with certified(tmp_path / "cluster", script, trace) as cluster:
        cluster.issue("head/h", "--days=6")
        pager = Pager(tmp_path, [Head(cluster.start_head())])
        pager.wait_for("CertificateExpiring")
        cluster.issue("head/h")
        pager.wait_for()
