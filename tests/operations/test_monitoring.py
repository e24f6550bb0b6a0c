"""The port of `tenure head --metrics`: its health, its token, and the counters that outlive drivers."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import time
import urllib.request

import pytest
from cluster import program

import tenure
from support import MIB, PATIENCE_S, privileges
from support.clusters import own_loopback
from support.looking import ask, fetch, say
from support.monitoring import TOKEN, Head, leader_first, new_address, private_file, start_standbys, status_of
from support.processes import Program, command
from support.scenes.histories import run_job
from support.tasks import echo, get
from support.trace import eventually


def test_only_the_metrics_need_the_token_and_it_opens_nothing_else(cluster):
    head = Head(cluster.head)
    cluster.start()
    assert fetch(head.url("healthz")) == (200, "This head is running.\n")
    assert fetch(head.url("readyz")) == (200, "This head leads.\n")
    assert head.read("cpus", kind="node") == [2]
    assert head.read("etcd_up") == head.read("history_ok") == []
    key = ask(cluster, "dashboard")["key"]
    assert fetch(head.url("metrics"))[0] == 403
    for guess in ["", TOKEN[:-1], TOKEN + "0", key, os.environ["TENURE_TOKEN"]]:
        assert fetch(head.url("metrics"), Authorization=f"Bearer {guess}")[0] == 403
    for token in [TOKEN, key]:
        assert fetch(head.url("api/logs"), Authorization=f"Bearer {token}")[0] == 404
    assert fetch(f"http://{cluster.address}/api/logs", Authorization=f"Bearer {TOKEN}")[0] == 403
    assert TOKEN not in head.scrape() + cluster.head.log.read_text()


def test_idle_connections_do_not_keep_a_probe_out(cluster):
    head = Head(cluster.head)
    host, port = head.metrics.split(":")
    with contextlib.ExitStack() as idlers:
        for _ in range(100):
            idlers.enter_context(socket.create_connection((host, int(port))))
        assert status_of(head.url("healthz")) == 200
        assert cluster.head.process.num_fds() < 100


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        ("absent", "No such file"),
        ("public", "every user can read it"),
        ("weak", "it is easy to guess"),
        ("secret", "it has the cluster's secret"),
        ("identity", "cannot use --metrics-identity"),
        ("taken", "cannot serve --metrics on"),
    ],
)
def test_a_head_with_a_bad_option_names_the_cause_and_does_not_start(tmp_path, mistake, cause):
    text = {"weak": "hunter2", "secret": os.environ["TENURE_TOKEN"]}.get(mistake, TOKEN)
    token = tmp_path / "token" if mistake == "absent" else private_file(tmp_path / "token", text)
    if mistake == "public":
        token.chmod(0o644)
    with socket.create_server((own_loopback(), 0)) as other:
        port = other.getsockname()[1] if mistake == "taken" else 0
        flags = [f"--metrics={own_loopback()}:{port}", f"--metrics-token={token}"]
        flags += [f"--metrics-identity={token}"] if mistake == "identity" else []
        refusal = command("head", "--port=0", *flags)
    assert refusal.returncode == 1 and cause in refusal.stderr


def test_with_a_certificate_it_speaks_only_https(tmp_path):
    privileges.require(shutil.which("openssl"), "openssl")
    identity, address = tmp_path / "identity.pem", new_address()
    request = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        "/CN=head",
        "-keyout",
        "-",
    ]
    names = ["-addext", f"subjectAltName=IP:{own_loopback()}"]
    identity.write_bytes(subprocess.run([*request, *names], capture_output=True, check=True).stdout)
    flags = [f"--metrics={address}", f"--metrics-token={private_file(tmp_path / 'token', TOKEN)}"]
    head = Program(
        [program("tenure"), "head", "--port=0", *flags, f"--metrics-identity={identity}"], tmp_path / "head"
    )
    head.wait_for_output("serving health and metrics")
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=identity))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    opener.addheaders = [("Authorization", f"Bearer {TOKEN}")]
    with opener.open(f"https://{address}/metrics", timeout=PATIENCE_S) as answer:
        assert b"\ntenure_policy_ok 1" in answer.read()
    with pytest.raises((OSError, http.client.HTTPException)):
        fetch(f"http://{address}/healthz")


def test_the_counters_start_at_zero_and_outlive_their_drivers(cluster, script, tmp_path, monkeypatch):
    privileges.require(shutil.which("promtool"), "promtool")
    head = Head(cluster.head, f"--policy={private_file(tmp_path / 'policy.toml', '[accounts.rates]')}")
    cluster.add_node()
    assert head.read("jobs_ended_total", account="rates") == [0] * 4
    assert head.read("tasks_total", account="rates") == [0] * 2
    monkeypatch.setenv("TENURE_ACCOUNT", "rates")
    run_job(cluster, script)
    head.wait_for("jobs_ended_total", 1, account="rates", outcome="succeeded")
    assert head.read("last_job_failure_timestamp_seconds") == [0]
    run_job(cluster, script, "tenure.get(tenure.remote(lambda: 1 / 0).remote())")
    head.wait_for("jobs_ended_total", 1, account="rates", outcome="failed")
    head.wait_for("jobs", 0)
    assert head.read("tasks_total", outcome="succeeded") + head.read("tasks_total", outcome="failed") == [
        6,
        1,
    ]
    assert sum(head.read("jobs_ended_total")) == 2
    assert head.read("last_job_failure_timestamp_seconds")[0] == pytest.approx(time.time(), abs=PATIENCE_S)
    subprocess.run(["promtool", "check", "metrics"], input=head.scrape(), text=True, check=True)


def test_the_gauges_follow_the_policy_and_the_history(cluster, script, tmp_path):
    policy, history = private_file(tmp_path / "policy.toml", "[accounts.default]"), tmp_path / "history"
    head = Head(cluster.head, f"--policy={policy}", f"--history={history}")
    cluster.add_node()
    run_job(cluster, script)
    eventually(lambda: any(history.glob("logs/*/*.jsonl")), "the job's log to be saved")
    assert head.read("policy_ok") == head.read("history_ok") == [1]
    policy.write_text("[accounts")
    history.rename(tmp_path / "away")
    head.wait_for("policy_ok", 0)
    head.wait_for("history_ok", 0)
    policy.write_text("[accounts.default]")
    (tmp_path / "away").rename(history)
    head.wait_for("policy_ok", 1)
    head.wait_for("history_ok", 1)


def test_a_standby_answers_and_counts_no_task_again_when_it_takes_over(cluster):
    etcd, heads = start_standbys(cluster)
    cluster.start()
    leader, standby = leader_first(heads)
    get([echo.remote(number) for number in range(100)])
    assert fetch(standby.url("readyz")) == (200, "This head stands by.\n")
    assert [standby.read(name) for name in ("head_leads", "etcd_up", "nodes")] == [[0], [1], []]

    def counts_new_tasks(head: Head) -> bool:
        get(echo.remote(0))
        return sum(head.read("tasks_total")) > 0

    leader.machine.kill()
    standby.wait_for("head_leads", 1)
    more = []
    eventually(lambda: more.append(1) or counts_new_tasks(standby), "the new leader to count tasks")
    assert sum(standby.read("tasks_total")) <= len(more)
    etcd.kill()
    standby.wait_for("etcd_up", 0)
    assert fetch(standby.url("readyz")) == (503, "This head cannot reach etcd.\n")
    assert status_of(standby.url("healthz")) == 200
    etcd.start()
    standby.wait_for("etcd_up", 1)


def test_a_drivers_memory_does_not_count_as_the_clusters_store(cluster):
    cluster.start(2, store_bytes=64 * MIB)
    assert ask(cluster, "memory")["capacity_bytes"] == 128 * MIB
    assert "of 128.0 MiB stored" in say(cluster, "status")


def test_a_driver_that_runs_the_tasks_counts_as_a_node(local):
    assert json.loads(fetch(tenure.dashboard_url() + "api/memory")[1])["capacity_bytes"] == 256 * MIB
