"""A name leads to one live actor."""

import shutil
import signal
import subprocess
import sys
import textwrap
import time

import pytest
from cluster import Cluster, program, wait_until
from harness.sandbox import scratch
from network import Network

import tenure
from support import MIB
from support.actors import Log, other_driver, start
from support.ray_cases import run
from support.standbys import Site
from support.tasks import get
from tenure.exceptions import ActorError

# 12. Two actors of one name answer, when the first one's job ends while its node is cut off.

FIRST_JOB = """
    import sys, time, tenure
    tenure.init(sys.argv[1])
    class Lock:
        def who(self):
            return "old"
    lock = tenure.remote(Lock).options(name="lock", namespace="shared", resources={"n0": 1}).remote()
    print(tenure.get(lock.who.remote()), flush=True)
    answers = sys.stdin.read()
    while answers:
        asked_at = time.time()
        who = tenure.get(lock.who.remote())
        with open(answers, "a") as file:
            print(who, asked_at, file=file)
        time.sleep(0.05)
"""


NEW_JOB = """
    import sys, tenure
    tenure.init(sys.argv[1])
    lock = tenure.remote(type("Lock", (), {})).options(name="lock", namespace="shared", resources={"n1": 1})
    tenure.get(lock.remote().__ray_ready__.remote())
"""


def pass_a_name_on(
    is_cut, job_runs_on=False, claimant_is_new=False, rejects=False, head_restarts=False, loses_disk=False
):
    answers = scratch() / "answers"

    def keep_asking():
        lock = tenure.get_actor("lock", "shared")
        while True:
            asked_at = time.time()
            try:
                who = tenure.get(lock.who.remote())
            except ActorError:
                return
            with answers.open("a") as file:
                file.write(f"{who} {asked_at}\n")
            time.sleep(0.05)

    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        hosts = [network.add_host() for _ in range(2)]
        for host in hosts:
            cluster.add_node(cpus=2, store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        cluster.connect()
        command = [sys.executable, "-c", textwrap.dedent(FIRST_JOB), cluster.address]
        command[:0] = hosts[0].prefix if job_runs_on else []
        first = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        first.stdout.readline()
        if job_runs_on:
            first.stdin.write(bytes(answers))
            first.stdin.close()
        else:
            run(keep_asking, resources={"n0": 1})
        wait_until(answers.exists, 30, "the first answer")
        if loses_disk:
            wait_until(lambda: answers.read_text().count("\n") > 20, 30, "a second of answers")
        if head_restarts:
            cluster.head.kill()
        if loses_disk:
            shutil.rmtree(cluster.head.folder)
        for host in network.hosts if rejects else ():
            host.nft(
                "insert rule ip cuts input ip saddr @blocked meta l4proto tcp reject with tcp reset",
                "insert rule ip cuts input tcp flags & rst == rst accept",
            )
        if is_cut:
            network.unplug(hosts[0])
        if head_restarts:
            cluster.head.start()
        if job_runs_on:
            return check_that_the_name_waits_for_an_operator(first, answers, cluster.address)
        first.communicate()
        assert first.returncode == 0
        time.sleep(0.5)
        # The old actor's lease ends within the minute for which this may wait, so a refusal is wrong too.
        if claimant_is_new:
            subprocess.run([sys.executable, "-c", textwrap.dedent(NEW_JOB), cluster.address], check=True)
        else:
            new = start(Log, name="lock", namespace="shared", resources={"n1": 1})
            tenure.get(new.pid.remote(), timeout=90)
        check_no_later_answer(first, answers)


def check_that_the_name_waits_for_an_operator(first_job, answers, address):
    def claim():
        return start(Log, name="lock", namespace="shared", resources={"n1": 1})

    with pytest.raises(ActorError, match="tenure release lock --namespace shared"):
        claim()
    count = len(answers.read_text())
    wait_until(lambda: len(answers.read_text()) > count, 10, "the old actor to answer behind its cut")
    first_job.kill()
    first_job.wait()
    assert "has been released" in release("lock", address).stderr
    assert get(claim().add.remote("entry")) == 1


def release(name, address):
    command = [program("tenure"), "release", name, "--namespace", "shared", "--address", address]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def check_no_later_answer(first_job, answers):
    answered_at = time.time()
    time.sleep(2)
    first_job.kill()
    late = [it for it in answers.read_text().splitlines() if float(it.split()[1]) > answered_at]
    assert not late, f"The old actor answered {len(late)} calls that were made after the new one's answer."


def pass_a_name_on_from_the_leaders_side():
    site, answers = Site(nodes=4), scratch() / "answers"
    side = [site.hosts[site.nodes[0]], site.hosts[site.leading_head()]]
    command = [*side[0].prefix, sys.executable, "-c", textwrap.dedent(FIRST_JOB), site.address]
    first = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    first.stdin.write(bytes(answers))
    first.stdin.close()
    wait_until(answers.exists, 60, "the first answer")
    site.network.unplug(*side)
    check_that_the_name_waits_for_an_operator(first, answers, site.address)


@pytest.mark.privileged
@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_an_actor_that_is_cut_off_with_a_replaced_head_keeps_its_name(sandboxed):
    sandboxed(pass_a_name_on_from_the_leaders_side)


@pytest.mark.privileged
@pytest.mark.parametrize("head_restarts", [False, True])
def test_so_does_one_behind_a_firewall_that_rejects(sandboxed, head_restarts):
    sandboxed(pass_a_name_on, True, True, False, True, head_restarts)


@pytest.mark.privileged
def test_so_does_one_behind_a_cut_while_the_only_head_loses_its_disk(sandboxed):
    """calls-3"""
    sandboxed(pass_a_name_on, True, True, False, False, True, True)


@pytest.mark.privileged
def test_a_name_waits_for_the_old_actor_if_its_job_ends_during_a_cut(sandboxed):
    sandboxed(pass_a_name_on, True)


@pytest.mark.privileged
def test_so_it_does_for_a_driver_that_joins_after_that_end(sandboxed):
    sandboxed(pass_a_name_on, True, False, True)


@pytest.mark.privileged
def test_a_job_that_runs_on_behind_a_cut_keeps_its_name_until_an_operator_releases_it(sandboxed):
    sandboxed(pass_a_name_on, True, True)


@pytest.mark.privileged
def test_control_a_name_passes_on_when_its_job_ends(sandboxed):
    sandboxed(pass_a_name_on, False)


@pytest.mark.parametrize("disk", ["kept", "emptied"])
def test_a_new_head_gives_no_name_out_twice(cluster, disk):
    cluster.start()
    log = start(Log, "first", name="log", namespace="shared")
    get(log.pid.remote())
    cluster.head.kill()
    if disk == "emptied":
        shutil.rmtree(cluster.head.folder)
    cluster.head.start()
    claim = """
        from support.actors import Log, start
        say(ray.get(start(Log, "second", name="log", get_if_exists=True).read.remote())[0])
    """
    assert other_driver(cluster, claim, namespace="shared") == ["first"]


def test_an_operator_cannot_release_the_name_of_a_live_actor(cluster):
    cluster.start()
    log = start(Log, name="log", namespace="shared")
    refused = release("log", cluster.address)
    assert refused.returncode and "has not been declared dead" in refused.stderr
    assert "No actor has" in release("other", cluster.address).stderr
    assert tenure.get_actor("log", "shared") == log


@pytest.mark.parametrize("creator", ["driver", "task"])
def test_a_driver_that_returns_to_find_its_name_taken_loses_its_actor(cluster, script, trace, creator):
    cluster.start()
    first = script(f"""
        from pathlib import Path
        import tenure
        from support.actors import Log, answer, start
        from support.trace import Trace

        def create():
            return start(Log, "first", name="log", max_restarts=-1, max_task_retries=-1)

        tenure.init({cluster.address!r}, namespace="shared")
        log = create() if {creator!r} == "driver" else tenure.get(tenure.remote(create).remote())
        tenure.get(log.pid.remote())
        Trace(Path({str(trace.folder)!r})).stop_at("up")
        try:
            print(answer(log.read.remote()))
        except tenure.exceptions.ActorDiedError:
            print("dead")
    """)
    trace.wait_for("up")
    first.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: time.sleep(1) or not all(it["alive"] for it in cluster.members()), 60, "its verdict")
    second = start(Log, "second", name="log", namespace="shared")
    trace.open("up")
    first.process.send_signal(signal.SIGCONT)
    assert first.succeed().splitlines()[-1] == "dead"
    assert get(tenure.get_actor("log", "shared").read.remote()) == get(second.read.remote()) == ["second"]


# 14. `get_if_exists` returns the handle of a dead actor.


def share_by_name(is_held):
    def use(number):
        time.sleep(number * 7919 % 13 / 1000)
        return tenure.get(start(Log, name="shared", get_if_exists=True).add.remote(number))

    tenure.init(num_cpus=4, object_store_memory=64 * MIB)
    held, deadline = is_held and start(Log, name="shared"), time.monotonic() + (20, 5)[is_held]
    while time.monotonic() < deadline:
        get([run(use, number) for number in range(200)])
    del held


def test_get_if_exists_gives_a_live_actor_while_others_drop_their_handles():
    share_by_name(is_held=False)


def test_control_get_if_exists_gives_a_live_actor_while_the_driver_holds_it():
    share_by_name(is_held=True)
