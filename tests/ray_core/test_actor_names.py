"""A name leads to one live actor."""

import shutil
import subprocess
import sys
import textwrap
import time

import pytest
from cluster import Cluster, wait_until
from harness.sandbox import scratch
from network import Network

import tenure
from support import MIB
from support.actors import Log, start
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


def pass_a_name_on(is_cut, job_runs_on=False, claimant_is_new=False, rejects=False):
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
        for host in network.hosts if rejects else ():
            host.nft(
                "insert rule ip cuts input ip saddr @blocked meta l4proto tcp reject with tcp reset",
                "insert rule ip cuts input tcp flags & rst == rst accept",
            )
        if is_cut:
            network.unplug(hosts[0])
        if not job_runs_on:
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
    new = start(Log, name="lock", namespace="shared", resources={"n1": 1})
    tenure.get(new.pid.remote(), timeout=90)
    check_no_later_answer(first, answers)


@pytest.mark.privileged
@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_an_actor_that_is_cut_off_with_a_replaced_head_gives_up_its_name(sandboxed):
    sandboxed(pass_a_name_on_from_the_leaders_side)


@pytest.mark.privileged
def test_so_does_one_behind_a_firewall_that_rejects(sandboxed):
    sandboxed(pass_a_name_on, True, True, False, True)


@pytest.mark.privileged
def test_a_name_waits_for_the_old_actor_if_its_job_ends_during_a_cut(sandboxed):
    sandboxed(pass_a_name_on, True)


@pytest.mark.privileged
def test_so_it_does_for_a_driver_that_joins_after_that_end(sandboxed):
    sandboxed(pass_a_name_on, True, False, True)


@pytest.mark.privileged
def test_a_job_that_runs_on_behind_a_cut_gets_no_answer_once_its_name_has_passed_on(sandboxed):
    sandboxed(pass_a_name_on, True, True)


@pytest.mark.privileged
def test_control_a_name_passes_on_when_its_job_ends(sandboxed):
    sandboxed(pass_a_name_on, False)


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
