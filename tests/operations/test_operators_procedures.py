"""Heads that restart or lose their disk, machines' network settings, shutdowns, and the command line."""

import base64
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from cluster import Machine, program
from harness.sandbox import scratch
from network import Host

import tenure
from support import PATIENCE_S, RECLAIM_LIMIT_S
from support.clusters import members
from support.marks import REPRODUCTION
from support.processes import Program, command
from support.standbys import CLIENT_PORT, Site, ask_etcd
from support.tasks import finish, get, make
from support.trace import eventually

pytestmark = REPRODUCTION

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")


def holds_within(seconds, condition) -> bool:
    with contextlib.suppress(AssertionError):
        return bool(eventually(condition, "it", seconds))
    return False


def live_nodes(address: str) -> list[dict]:
    return [it for it in members(address) if it["alive"] and not it["has_driver"]]


def start_driver(host: Host, address: str, source: str) -> Program:
    """A job on that machine. Its `pause()` returns once `go_on()` has been called here."""
    path = scratch() / f"job-{host.address}.py"
    preamble = f"""
        import os, time, tenure
        def pause():
            print("paused")
            while not os.path.exists({str(scratch() / "go")!r}):
                time.sleep(0.02)
        tenure.init(address={address!r})
    """
    path.write_text(textwrap.dedent(preamble) + textwrap.dedent(source))
    return Program([*host.prefix, sys.executable, "-u", path], path)


def go_on() -> None:
    (scratch() / "go").touch()


# Jobs that end while there is no head

LEAVES_WORK_BEHIND = """
    @tenure.remote
    def start_a_child():
        import builtins
        builtins.cached = tenure.put(bytes(1 << 20))
        builtins.child = tenure.remote(time.sleep).options(num_cpus=0).remote(3600)
    tenure.get(start_a_child.remote())
    pause()
    tenure.shutdown()
"""


def end_jobs_beside_a_restart(outage: str, head_is_away: bool) -> None:
    site = Site(heads=1, nodes=1, has_etcd=outage == "etcd")
    tenure.shutdown()
    jobs = [start_driver(site.network.add_host(), site.address, LEAVES_WORK_BEHIND) for _ in range(3)]
    for job in jobs:
        job.wait_for_output("paused")
    eventually(lambda: live_nodes(site.address)[0]["store_objects"] == 3, "the values to be counted")
    stopped = site.etcd or site.heads

    def end_jobs() -> None:
        go_on()
        for job in jobs:
            job.succeed()

    for machine in stopped:
        machine.kill()
    if site.etcd:
        eventually(lambda: site.logged("this head stands by"), "the head to step down")
    if head_is_away:
        end_jobs()
    for machine in stopped:
        machine.start()
    eventually(lambda: command("status", f"--address={site.address}").returncode == 0, "a head to lead")
    eventually(lambda: live_nodes(site.address)[0]["messages_total"], "the node to report")
    end_jobs()

    def left() -> tuple[int, int]:
        [node] = live_nodes(site.address)
        return node["workers"], node["store_objects"]

    holds_within(RECLAIM_LIMIT_S + 5, lambda: left() == (0, 0))
    assert left() == (0, 0), f"ended jobs still have (workers, values) = {left()}"


@pytest.mark.parametrize("head_is_away", [True, False], ids=["meanwhile", "control"])
@pytest.mark.parametrize("outage", ["head", pytest.param("etcd", marks=needs_etcd)])
def test_jobs_that_end_well_while_there_is_no_head_are_cleared_away_once_it_is_back(
    sandboxed, outage, head_is_away
):
    """Only a head hears a goodbye. The next takes those drivers for silent, and is then in a minority."""
    sandboxed(end_jobs_beside_a_restart, outage, head_is_away)


# A head's machine


def reject_a_driver_for_a_while(may_bind_anywhere: bool) -> None:
    site = Site(heads=1, nodes=3, has_etcd=False)
    [head], laptop = site.heads, site.network.add_host()
    setting = f"echo {int(may_bind_anywhere)} > /proc/sys/net/ipv4/ip_nonlocal_bind"
    subprocess.run([*site.hosts[head].prefix, "sh", "-c", setting], check=True)
    job = start_driver(laptop, site.address, """
        [lent] = tenure.get(tenure.remote(lambda: [tenure.put(bytes(1 << 20))]).remote())
        pause()
        try:
            print("read", len(tenure.get(lent, timeout=60)))
        except tenure.exceptions.OwnerLostError:
            print("lost")
    """)  # fmt: skip
    job.wait_for_output("paused")
    rule = f"ip saddr {site.hosts[head].address} meta l4proto tcp reject with tcp reset"
    laptop.nft(f"table ip firewall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    holds_within(8, lambda: site.logged("a driver has ended"))
    laptop.nft("delete table ip firewall")
    go_on()
    assert job.succeed().split()[1:] == ["read", str(1 << 20)], f"the driver says {job.stdout!r}"


@pytest.mark.parametrize("may_bind_anywhere", [True, False], ids=["nonlocal_bind", "control"])
def test_a_driver_behind_a_firewall_keeps_its_grace_period_whatever_the_head_may_bind(
    sandboxed, may_bind_anywhere
):
    """With `ip_nonlocal_bind`, as for a floating address, every address passes for the head's own."""
    sandboxed(reject_a_driver_for_a_while, may_bind_anywhere)


HUNG_SYNCS = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <unistd.h>

    int fdatasync(int fd) {
        while (access(FLAG, F_OK) == 0) usleep(100000);
        return ((__typeof__(fdatasync) *)dlsym(RTLD_NEXT, "fdatasync"))(fd);
    }
"""


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")
@pytest.mark.parametrize("hangs", [True, False], ids=["hung", "control"])
def test_a_head_whose_disk_hangs_still_says_that_a_node_has_died(cluster, tmp_path, hangs):
    """It carries on if the disk is full or failing, but waits for a write for as long as that takes."""
    source, library, flag = tmp_path / "hang.c", tmp_path / "hang.so", tmp_path / "hang"
    source.write_text(HUNG_SYNCS)
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DFLAG="{flag}"', source, "-o", library], check=True)
    cluster.head.kill()
    cluster.head.command = ["env", f"LD_PRELOAD={library}", *cluster.head.command]
    cluster.head.start()
    eventually(lambda: command("status", f"--address={cluster.address}").returncode == 0, "the head")
    victim, _ = cluster.start(2)
    if hangs:
        flag.touch()
    victim.kill()

    def lists_one_node() -> bool:
        return holds_within(0, lambda: len(live_nodes(cluster.address)) == 1)

    is_announced = holds_within(RECLAIM_LIMIT_S, lists_one_node)
    flag.unlink(missing_ok=True)
    assert is_announced


def read_the_leaders_key(listens_everywhere: bool) -> None:
    site = Site(heads=1, nodes=1)
    [head] = site.heads
    address = site.hosts[head].address
    head.kill()
    if listens_everywhere:
        head.command = [it.replace(f"--host={address}", "--host=0.0.0.0") for it in head.command]
    head.start()
    eventually(lambda: len(site.logged("this head leads")) > 1, "the head to lead again")
    url, key = f"http://{site.hosts[site.etcd[0]].address}:{CLIENT_PORT}", base64.b64encode(b"/tenure/leader")
    [entry] = eventually(lambda: ask_etcd(url, "/v3/kv/range", key=key.decode()).get("kvs"), "etcd's answer")
    named = base64.b64decode(entry["value"]).decode()
    assert address in named or os.uname().nodename in named, f"the key has {named}"


@needs_etcd
@pytest.mark.parametrize("listens_everywhere", [True, False], ids=["as_in_deploy", "control"])
def test_etcds_key_says_which_head_leads(sandboxed, listens_everywhere):
    """deploy/tenure-head.service has `--host 0.0.0.0`, and every head then writes that."""
    sandboxed(read_the_leaders_key, listens_everywhere)


# A node's machine


def run_a_task_over_ipv6(host: str) -> None:
    os.environ["TENURE_ADDRESS"] = address = "[::1]:7411"
    Machine("head", [program("tenure"), "head", "--host=::1"], scratch() / "head")
    node = Machine("node", [program("tenure"), "node", "--cpus=1", f"--host={host}"], scratch() / "node")

    def has_stopped() -> bool:
        return node.process.poll() is not None

    eventually(lambda: has_stopped() or "joined the cluster" in node.log.read_text(), "the node to start")
    tenure.init(address=address)
    handle = tenure.remote(abs).remote(-1)
    holds_within(20, lambda: has_stopped() or tenure.wait([handle], timeout=0)[0])
    assert has_stopped() or tenure.wait([handle], timeout=0)[0], "the node is alive, and runs nothing"


@pytest.mark.skipif(not Path("/proc/net/if_inet6").exists(), reason="needs IPv6")
@pytest.mark.parametrize("host", ["0.0.0.0", "::"], ids=["every_ipv4_interface", "control"])
def test_a_node_that_listens_everywhere_works_or_stops_if_its_head_is_on_ipv6(sandboxed, host):
    """It listens on IPv4 alone, and advertises the IPv6 address that reaches the head."""
    sandboxed(run_a_task_over_ipv6, host)


@pytest.mark.parametrize("hangs_up", [True, False], ids=["with_sighup", "control"])
def test_a_node_drains_when_a_shutdown_ends_its_login_session(cluster, trace, hangs_up):
    """systemd sends each process of a session SIGTERM, and then SIGHUP at once."""
    [leaver] = cluster.start(1, prefix=["env", "--default-signal=HUP"])
    made = [make.remote(trace, seed) for seed in range(4)]
    finish(*made)
    cluster.start(1)
    processes = leaver.processes()
    leaver.pause()  # So that both signals have arrived before it acts on either.
    for process in processes:
        process.terminate()
        if hangs_up:
            process.send_signal(signal.SIGHUP)
    leaver.resume()
    code = leaver.process.wait(PATIENCE_S)
    get(made)
    assert (code, trace.count("make")) == (0, 4)


# The command line


@pytest.mark.parametrize("stalls", [True, False], ids=["stalled", "control"])
def test_draining_a_host_does_not_succeed_while_one_of_its_nodes_will_take_tasks_again(cluster, stalls):
    """A silent node is left out with no word, though the same verdict a moment later is an error."""
    _, sleeper = cluster.start(2)
    if stalls:
        sleeper.pause()
        eventually(lambda: len(live_nodes(cluster.address)) == 1, "the verdict")
    drain = command("drain", os.uname().nodename, f"--address={cluster.address}")
    sleeper.resume()
    eventually(lambda: sleeper.process.poll() is not None or live_nodes(cluster.address), "its end or return")
    assert drain.returncode != 0 or not live_nodes(cluster.address)


@pytest.mark.parametrize("inherits", [True, False], ids=["inherited", "control"])
def test_the_cluster_of_up_does_not_keep_its_callers_descriptors(tmp_path, inherits):
    """So `flock LOCK tenure up` never lets go of the lock, and `flock LOCK tenure down` waits for ever."""
    with open(tmp_path / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        up = [program("tenure"), "up", "--cpus=1"]
        subprocess.run(up, pass_fds=[lock.fileno()] if inherits else [], check=True, timeout=PATIENCE_S)
    is_free = subprocess.run(["flock", "--nonblock", tmp_path / "lock", "true"]).returncode == 0
    command("down")
    assert is_free


@pytest.mark.parametrize("cleans", [True, False], ids=["cleaned", "control"])
def test_down_stops_the_cluster_of_up_after_a_cleaner_has_emptied_the_temporary_folder(cleans):
    """It says that no cluster was up."""
    up = command("up", "--cpus=1")
    up.check_returncode()
    if cleans:
        shutil.rmtree(Path(os.environ["TMPDIR"], f"tenure-{os.geteuid()}"))
    down = command("down")
    assert down.returncode != 0 or command("status", f"--address={up.stdout.strip()}").returncode != 0
