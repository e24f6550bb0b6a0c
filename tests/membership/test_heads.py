"""Standby heads, etcd, and heads that come back with less than they knew."""

import contextlib
import os
import shutil
import socket
import subprocess

import pytest
from cluster import program
from harness import sandbox

from support import privileges
from support.clusters import free_port, members, own_loopback
from support.processes import Program, command
from support.tasks import echo, get
from support.trace import eventually


@pytest.fixture
def etcd_installed():
    if not shutil.which("etcd"):
        (pytest.skip if privileges.may_skip() else pytest.fail)("needs etcd (Debian's etcd-server)")


@pytest.fixture
def play(etcd_installed):
    def play(scenario: str, *arguments) -> None:
        os.environ["ACCEPTANCE_ISOLATED"] = "1"  # the sandbox has a network of its own
        passed, detail = sandbox.run(f"support.failovers:{scenario}", list(arguments), "tenure", seconds=110)
        assert passed, detail
        print(detail)

    return play


@pytest.mark.privileged
@pytest.mark.parametrize(
    ("fault", "target"),
    [
        *(
            (fault, target)
            for target in ["head", "etcd_leader", "etcd"]
            for fault in ["kill", "pause", "unplug"]
        ),
        ("cut_from_etcd", "head"),
        ("cut_from_nodes", "head"),
        ("unplug", "head_and_etcd_leader"),
        ("wipe", "etcd"),
    ],
)
def test_an_outage_under_load_loses_no_job_and_no_live_node(play, fault, target):
    play("outage", fault, target)


@pytest.mark.privileged
@pytest.mark.parametrize("head_lasts_s", [0, 3, 5.4])
@pytest.mark.parametrize("fault", ["kill", "pause", "unplug", "cut_from_etcd", "cut_from_nodes"])
def test_the_limits_hold_through_the_loss_of_the_leading_head(play, fault, head_lasts_s):
    play("limits", fault, "head", head_lasts_s)


@pytest.mark.privileged
@pytest.mark.parametrize("fault", ["pause", "cut_from_nodes"])
def test_the_limits_hold_through_a_second_takeover(play, fault):
    play("limits", fault, "head", 5.4, True)


@pytest.mark.privileged
def test_the_limits_hold_when_etcds_leader_goes_with_the_head(play):
    play("limits", "unplug", "head_and_etcd_leader", 0)


@pytest.mark.privileged
@pytest.mark.parametrize("side", ["sole_head", "leading_head", "every_head"])
def test_a_cut_that_leaves_the_head_with_one_node_costs_the_majority_nothing(play, side):
    play("minority", side, 15)


@pytest.mark.privileged
def test_a_node_that_only_the_head_cannot_reach_is_not_declared_dead(play):
    play("cut_from_one_node")


@pytest.mark.privileged
def test_a_deposed_head_gives_no_verdict_and_can_lead_again(play):
    play("deposed_head_gives_no_verdict")


@pytest.mark.privileged
def test_an_etcd_that_comes_back_empty_revives_nobody(play):
    play("wiped_etcd_revives_nobody")


@pytest.mark.privileged
def test_a_leader_waits_for_an_election_within_etcd_but_not_for_ever(play):
    play("leaderless_etcd")


@pytest.mark.privileged
def test_a_cluster_at_rest_writes_nothing_to_etcd(play):
    play("rest")


@pytest.mark.parametrize("folder", ["old", "empty"])
def test_a_head_that_has_lost_its_roster_catches_up_before_it_answers(cluster, tmp_path, folder):
    def lives() -> set:
        return {(member["id"], member["incarnation"]) for member in cluster.members() if member["alive"]}

    sleeper, _ = cluster.start(2)
    before = lives()
    shutil.copytree(cluster.head.folder, tmp_path / "old")
    (tmp_path / "empty").mkdir()
    sleeper.pause()
    eventually(lambda: lives() < before, "a verdict")
    (dead,) = before - lives()
    cluster.add_node()
    eventually(lambda: len(lives()) == len(before), "a node that the old folder does not know")
    survivors = lives()

    cluster.head.kill()
    shutil.rmtree(cluster.head.folder)
    shutil.copytree(tmp_path / folder, cluster.head.folder)
    sleeper.resume()
    cluster.head.start()
    eventually(cluster._head_listens, "the head to listen")

    def has_rejoined() -> bool:
        now = lives()
        assert now >= survivors
        assert dead not in now
        return now > survivors

    eventually(has_rejoined, "the paused node to rejoin")
    assert get(echo.options(**sleeper.pin).remote(1)) == 1


def test_a_missing_etcd_is_an_error_that_says_what_to_do():
    url = f"http://{own_loopback()}:{free_port()}"
    head = command("head", "--port=0", f"--etcd={url}")
    assert head.returncode == 1
    assert url in head.stderr
    assert "etcd-server" in head.stderr


def test_too_few_file_descriptors_are_an_error_that_says_what_to_do(tmp_path):
    head = Program(["prlimit", "--nofile=64", program("tenure"), "head", "--port=0"], tmp_path / "head")
    assert head.exit_code() == 1
    assert "LimitNOFILE" in head.stderr


def test_callers_that_say_nothing_cannot_use_up_the_descriptors_of_a_head(tmp_path):
    host, port = own_loopback(), free_port()
    arguments = ["head", f"--host={host}", f"--port={port}", f"--dir={tmp_path / 'roster'}"]
    head = Program(["prlimit", "--nofile=256", program("tenure"), *arguments], tmp_path / "head")
    eventually(lambda: command("status", f"--address={host}:{port}").returncode == 0, "the head to answer")
    with contextlib.ExitStack() as callers:
        for _ in range(600):
            callers.enter_context(socket.create_connection((host, port)))
        assert members(f"{host}:{port}") == []
    assert "Too many open files" not in head.stderr


def test_a_head_reaches_an_etcd_that_wants_certificates(etcd_installed, tmp_path):
    def make_certificate(name: str, *options) -> None:
        common = ["-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}"]
        files = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run(["openssl", "req", *common, *files, *options], cwd=tmp_path, check=True)

    host = own_loopback()
    make_certificate("ca")
    extensions = ["-addext", f"subjectAltName=IP:{host},IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    make_certificate("member", "-CA", "ca.crt", "-CAkey", "ca.key", *extensions)
    ca, certificate, key = (tmp_path / name for name in ["ca.crt", "member.crt", "member.key"])
    (tmp_path / "identity").write_text(certificate.read_text() + key.read_text())
    url, peer_url = f"https://{host}:{free_port()}", f"http://{host}:{free_port()}"
    etcd = [
        "etcd", f"--data-dir={tmp_path / 'etcd'}", f"--listen-peer-urls={peer_url}",
        f"--listen-client-urls={url}", f"--advertise-client-urls={url}", "--client-cert-auth",
        f"--cert-file={certificate}", f"--key-file={key}", f"--trusted-ca-file={ca}",
    ]  # fmt: skip
    Program(etcd, tmp_path / "etcd").wait_for_output("serving client requests")

    assert "--etcd-ca" in command("head", "--port=0", f"--etcd={url}").stderr
    options = [f"--host={host}", "--port=0", f"--etcd={url}", f"--etcd-ca={ca}"]
    head = Program(
        [program("tenure"), "head", *options, f"--etcd-identity={tmp_path / 'identity'}"], tmp_path / "h"
    )
    assert members(eventually(lambda: head.stdout.strip(), "the head's address")) == []
    assert "this head leads" in head.stderr
