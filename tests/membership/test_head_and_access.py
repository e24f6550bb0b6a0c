"""Heads, membership, restarts, and what somebody without the secret can do."""

import base64
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request

import pytest
from cluster import MIB, Machine, kill_all, pause_all, program, wait_until
from harness.sandbox import scratch
from network import Network

import tenure
from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

TENURE = program("tenure")


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def members(address):
    """What `tenure status` lists, or nothing if it fails."""
    asked = subprocess.run(
        [TENURE, "status", "--json", f"--address={address}"], capture_output=True, timeout=60
    )
    return json.loads(asked.stdout)["nodes"] if asked.returncode == 0 else []


def live_nodes(address):
    return sum(member["alive"] and not member["has_driver"] for member in members(address))


# A node's folder, and draining


def test_a_node_restarts_after_a_task_has_left_a_read_only_folder_in_its_working_dir(site):
    """The node cannot delete the folder as it clears its `--dir`, so every later start ends with "Permission
    denied"."""
    like_any_user = ["setpriv", "--bounding-set=-dac_override,-fowner", "--inh-caps=-all"]
    node = site.cluster.add_node(store_bytes=64 * MIB, prefix=like_any_user if os.geteuid() == 0 else [])
    site.write("home/job/data/input.txt", "text")
    driver = site.start("""
        def unpack():
            os.mkdir("reference")
            open("reference/curve.csv", "w").close()
            os.chmod("reference", 0o555)  # as `tar` and `shutil.copytree` do, when the original is read-only
            return "done"
        tenure.init(runtime_env={"working_dir": "data"})
        report(run(unpack))
        """)
    assert driver.read() == "done"
    driver.finish()

    node.process.terminate()
    assert node.process.wait(60) == 0
    node.start()
    site.watch(lambda: node.process.poll() is not None or live_nodes(site.cluster.address) == 1, 30)
    assert node.process.poll() is None, node.log.read_text().splitlines()[-1]
    assert live_nodes(site.cluster.address) == 1


def test_files_that_ended_jobs_left_in_their_working_dirs_do_not_fill_a_nodes_disk(site):
    """Each job's copy of its `working_dir` outlasts it, and what its tasks wrote there does not count toward
    the limit of 2 GiB. So it stays until the node stops, or some 2,000 more jobs have run."""
    node = site.cluster.add_node(store_bytes=64 * MIB)
    site.write("home/job/data/input.txt", "text")
    for size in [512 * MIB] * 5 + [1]:
        site.start(f"""
            def work():
                with open("scratch", "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, {size})
            tenure.init(runtime_env={{"working_dir": "data"}})
            assert run(work) is None
            """).finish()

    def used_mib():
        return int(subprocess.check_output(["du", "-sm", node.folder]).split()[0])

    assert site.watch(lambda: used_mib() < 2200, 35), f"{used_mib()} MiB are left of jobs that have ended"


def test_a_node_drains_after_its_tasks_have_called_a_function_with_a_large_global(site):
    """A worker stores a function of over 256 KiB that it calls, and its cache of functions holds that value
    until the job ends. No program can drop it, so its memory is not reclaimed, the worker is not retired, and
    `tenure drain` never ends."""
    site.add_nodes(2, cpus=2)
    driver = site.start("""
        def job():
            table = list(range(200_000))
            child = tenure.remote(lambda index: table[index])
            return run(lambda: tenure.get(child.remote(7)), resources={"n0": 1})
        report(job())
        import gc
        gc.collect()
        pause()
        """)
    assert driver.read() == 7
    (node,) = (member["id"] for member in members(site.cluster.address) if "n0" in member["resources"])
    drain = [TENURE, "drain", node, f"--address={site.cluster.address}"]
    ended = subprocess.run(["timeout", "45", *drain], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def test_drain_does_not_say_that_a_paused_node_has_left_when_the_head_has_lost_its_folder(site):
    (node,) = site.add_nodes()
    driver = site.start("""
        box = run(lambda: [tenure.put("kept")])
        report("held")
        pause()
        """)
    driver.read()
    address, head = site.cluster.address, site.cluster.head
    (name,) = (member["id"] for member in members(address) if not member["has_driver"])
    drain = Machine("drain", [TENURE, "drain", name, f"--address={address}"], site.root / "drain")
    try:
        wait_until(lambda: "waits for" in drain.log.read_text(), 30, "the drain to begin")
        node.pause()
        head.kill()
        shutil.rmtree(head.folder)
        head.start()
        assert not site.watch(lambda: "has left" in drain.log.read_text(), 6)
    finally:
        drain.kill()


# What is left of an earlier cluster

# Puts a process's monotonic clock 11 minutes on once a file exists, which is what a pause of that length looks like.
CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int code = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && access(getenv("LATER"), F_OK) == 0) time->tv_sec += 660;
    return code;
}
"""


def give_the_cluster_a_history(site):
    """One job comes and goes, and then the head runs for over ten minutes."""
    head, library = site.cluster.head, site.root / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, site.write("clock.c", CLOCK)], check=True)
    head.kill()
    command, head.command = (
        head.command,
        ["env", f"LD_PRELOAD={library}", f"LATER={site.root}/later", *head.command],
    )
    head.start()
    head.command = command
    site.start("tenure.init()").finish()
    site.write("later")
    time.sleep(10)


@pytest.mark.parametrize("leftover", ["folder", "node"])
def test_what_is_left_of_an_earlier_cluster_costs_a_running_job_no_value(site, leftover):
    """When the head gets back a folder from before the whole cluster was restarted, or a node from then wakes
    up, every healthy node is declared dead and kills its workers, and the handles that tasks made raise
    `OwnerLostError`."""
    cluster, head = site.cluster, site.cluster.head
    old_node = cluster.add_node(store_bytes=64 * MIB)
    give_the_cluster_a_history(site)
    old_node.pause() if leftover == "node" else old_node.kill()
    head.kill()
    head.folder.rename(site.root / "old folder")
    head.start()
    cluster.add_nodes(2, store_bytes=64 * MIB)
    driver = site.start("""
        boxes = [run(lambda: [tenure.put("kept")], resources={node: 1}) for node in ("n1", "n2")]
        report(tenure.get([box[0] for box in boxes]))
        pause()
        report([outcome(lambda: tenure.get(box[0], timeout=30)) for box in boxes])
        """)
    assert driver.read() == ["kept", "kept"]

    if leftover == "node":
        old_node.resume()
    else:
        head.kill()
        shutil.copytree(site.root / "old folder", head.folder, dirs_exist_ok=True)
        head.start()
    time.sleep(8)
    driver.go_on()
    assert driver.read() == ["kept", "kept"], driver.output()


# Standby heads


class Standbys:
    """An etcd and two heads on loopback."""

    def __init__(self, root):
        self.root, self.machines = root, []
        self.url, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
        self.ports = [free_port(), free_port()]
        self.address = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.start("etcd", "etcd", f"--data-dir={root}/etcd/data", f"--initial-cluster=default={peer}",
            f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}",
            f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}")  # fmt: skip

    def start(self, name, *command):
        self.machines.append(Machine(name, list(command), self.root / name))
        return self.machines[-1]

    def start_heads(self):
        wait_until(lambda: self.leader() is not None, 60, "etcd")
        for port in self.ports:
            self.start(f"head{port}", TENURE, "head", f"--port={port}", f"--etcd={self.url}")

    def add_node(self, *flags):
        name = f"node{len(self.machines)}"
        flags = [
            f"--address={self.address}",
            f"--dir={self.root / name}",
            "--cpus=1",
            "--store-memory=64MiB",
            *flags,
        ]
        return self.start(name, TENURE, "node", *flags)

    def leader(self):
        """What etcd's key `/tenure/leader` holds. `None` if etcd does not answer."""
        request = json.dumps({"key": base64.b64encode(b"/tenure/leader").decode()}).encode()
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(f"{self.url}/v3/kv/range", request, 10) as answer,
        ):
            return "".join(
                base64.b64decode(entry["value"]).decode() for entry in json.load(answer).get("kvs", [])
            )


@pytest.fixture
def standbys(site):
    if not shutil.which("etcd"):
        pytest.skip("needs etcd")
    standbys = Standbys(site.root)
    yield standbys
    kill_all(standbys.machines)


def test_a_scrape_of_a_standby_head_does_not_depose_the_leader(standbys):
    """While most nodes are silent, one `GET /metrics` with the viewing key makes the standby take over. Each
    new leader starts its 5 minutes without verdicts again, so with Prometheus scraping every head the dead
    are never declared so."""
    standbys.start_heads()
    nodes = [standbys.add_node() for _ in range(3)]
    wait_until(lambda: live_nodes(standbys.address) == 3, 60, "the nodes")
    key = json.loads(
        subprocess.check_output([TENURE, "dashboard", "--json", f"--address={standbys.address}"])
    )["key"]
    pause_all(nodes[:2])
    time.sleep(6)
    leader = standbys.leader()

    for port in standbys.ports:
        with contextlib.suppress(OSError):  # A standby need not answer.
            urllib.request.urlopen(f"http://127.0.0.1:{port}/{key}/metrics", timeout=15).close()
    assert standbys.leader() == leader


def test_a_head_leads_a_fleet_whose_roster_is_larger_than_one_request_to_etcd(standbys):
    """The lines of up to 1,000 nodes go in one request, which etcd refuses above 1.5 MiB. The head tries it
    again until it is deposed, and so does the next, for ever. Here 15 nodes have as many resources as 1,000
    would with 70 each."""
    resources = json.dumps({f"dataset/{number:092}": 1 for number in range(1150)})
    nodes = [standbys.add_node(f"--resources={resources}") for _ in range(15)]
    wait_until(
        lambda: all(node.process.poll() or node.log.read_text() for node in nodes), 90, "the nodes to start"
    )
    standbys.start_heads()
    running = [node for node in nodes if node.process.poll() is None]  # A node may refuse so many.
    deadline = time.monotonic() + 40
    while (joined := live_nodes(standbys.address)) < len(running) and time.monotonic() < deadline:
        time.sleep(0.5)
    assert joined == len(running)


# The limit of five minutes on a head's patience


def test_short_jobs_do_not_put_off_verdicts_for_ever(site):
    """Two nodes of three fall silent. Each driver that comes and goes gives the head a majority for a moment,
    which starts its 5 minutes again, so they are never declared dead. This test has to take over 5
    minutes."""
    nodes = site.add_nodes(3)
    pause_all(nodes[:2])
    deadline = time.monotonic() + 330
    while live_nodes(site.cluster.address) == 3 and time.monotonic() < deadline:
        time.sleep(30)
        site.start("assert run(time.sleep, 1) is None").finish()
    assert live_nodes(site.cluster.address) == 1


# Nodes that others cannot reach

NESTED_JOB = """
import sys, tenure
tenure.init(sys.argv[1])
make = tenure.remote(lambda: [tenure.put("kept")]).options(resources={"beside": 1})
read = tenure.remote(lambda box: tenure.get(box[0])).options(resources={"far": 1})
print(tenure.get(read.remote(make.remote()), timeout=30))
"""


def run_a_job_with_a_node_beside_the_head(heads_name):
    os.environ.setdefault("TENURE_TOKEN", os.urandom(32).hex())
    with Network() as network:
        address = f"{network.hub.address}:7411"

        def node(name, head, prefix=()):
            flags = [f"--address={head}", "--cpus=1", f"--resources={json.dumps({name: 1})}"]
            return Machine(name, [*prefix, TENURE, "node", *flags], scratch() / name)

        Machine("head", [TENURE, "head", "--host=0.0.0.0"], scratch() / "head")
        node("far", address, network.add_host().prefix)
        wait_until(lambda: live_nodes(address) == 1, 60, "the far node")
        beside = node("beside", f"{heads_name}:7411")
        wait_until(lambda: beside.process.poll() or live_nodes(address) == 2, 60, "the other node")
        job = subprocess.run(
            [sys.executable, "-c", NESTED_JOB, address], capture_output=True, text=True, timeout=90
        )
        is_told = beside.process.poll() or "WARN" in beside.log.read_text() or "tenure: warning" in job.stderr
        assert "GetTimeoutError" not in job.stderr or is_told, (
            "the job hung, and neither it nor the node said why"
        )


def test_a_node_that_other_machines_cannot_reach_does_not_hang_a_job_in_silence(sandboxed):
    """A node beside the head, started with `--address localhost:7411`, joins with a loopback address and is
    given tasks. A read of their handles from another machine then waits for ever, with no error or warning
    anywhere."""
    sandboxed(run_a_job_with_a_node_beside_the_head, "localhost")


def join_on_loopback(comes_first):
    os.environ.setdefault("TENURE_TOKEN", os.urandom(32).hex())
    with Network() as network:
        address = f"{network.hub.address}:7411"
        Machine("head", [TENURE, "head", "--host=0.0.0.0"], scratch() / "head")
        commands = {
            "far": [*network.add_host().prefix, TENURE, "node", f"--address={address}", "--cpus=1"],
            "beside": [TENURE, "node", "--address=localhost:7411", "--cpus=1"],
        }
        nodes = {}
        for name in sorted(commands, reverse=not comes_first):
            nodes[name] = Machine(name, commands[name], scratch() / name)
            wait_until(lambda: live_nodes(address) >= 1, 60, "a node")
        assert nodes["beside"].process.wait(60) != 0
        assert "loopback address" in nodes["beside"].log.read_text().splitlines()[-1]
        wait_until(lambda: live_nodes(address) == 1, 60, "the far node to be alone")
        assert nodes["far"].process.poll() is None


@pytest.mark.parametrize("comes_first", [False, True])
def test_a_node_on_loopback_leaves_a_cluster_of_several_machines_and_says_why(sandboxed, comes_first):
    sandboxed(join_on_loopback, comes_first)


def read_from_afar_what_a_loopback_node_owns(may_fail=False):
    os.environ.setdefault("TENURE_TOKEN", os.urandom(32).hex())
    with Network() as network:
        address = f"{network.hub.address}:7411"
        Machine("head", [TENURE, "head", "--host=0.0.0.0"], scratch() / "head")
        Machine("beside", [TENURE, "node", "--address=localhost:7411", "--cpus=1"], scratch() / "beside")
        tenure.init(address)
        box = tenure.get(tenure.remote(lambda: [tenure.put("kept")]).remote(), timeout=60)
        far = [TENURE, "node", f"--address={address}", "--cpus=1", '--resources={"far": 1}']
        Machine("far", [*network.add_host().prefix, *far], scratch() / "far")
        read = tenure.remote(lambda box: tenure.get(box[0])).options(resources={"far": 1})
        if may_fail:
            with pytest.raises(tenure.exceptions.OwnerLostError, match="not confirmed"):
                tenure.get(read.remote(box), timeout=60)
            assert tenure.get(box[0], timeout=60) == "kept"
        else:
            assert tenure.get(read.remote(box), timeout=10) == "kept"


def test_a_read_of_what_a_node_on_another_machines_loopback_owns_does_not_wait_for_minutes(sandboxed):
    sandboxed(read_from_afar_what_a_loopback_node_owns, True)


@pytest.mark.xfail(reason="H52", strict=True)
def test_another_machine_reads_what_a_node_on_loopback_owned_before_it_joined(sandboxed):
    """The read fails after 8 s, and the driver warns. On a busy machine it times out first."""
    sandboxed(read_from_afar_what_a_loopback_node_owns)


# A driver's death


def test_a_killed_driver_is_known_to_be_dead_though_a_forked_child_lives(site):
    """If descriptors are closed while a driver dials its head, as its dials to standby heads are, a forked
    child keeps that connection open. The killed driver then passes for a silent one, and its job goes on
    running for 19 s."""
    site.add_nodes()
    site.cluster.head.pause()
    driver = site.start("""
        import threading
        files = [open(os.devnull) for _ in range(8)]
        threading.Thread(target=lambda: (time.sleep(1), [file.close() for file in files], report("closed"))).start()
        tenure.init()
        if (child := os.fork()) == 0:
            time.sleep(60)
            os._exit(0)
        report(child)
        time.sleep(60)
        """)
    assert driver.read() == "closed"
    site.cluster.head.resume()
    child = driver.read()
    try:
        driver.process.kill()

        def drivers():
            return [it for it in members(site.cluster.address) if it["has_driver"] and it["alive"]]

        assert site.watch(lambda: not drivers(), 10), "the driver is still listed as alive after 10 s"
    finally:
        os.kill(child, signal.SIGKILL)


# Strangers


def test_a_stranger_cannot_end_a_served_dashboard(site):
    """`tenure dashboard --serve` exits at the first failed `accept`, so anybody on the machine can end it
    with as many idle connections as it has descriptors."""
    port, address = free_port(), site.cluster.address
    command = ["prlimit", "--nofile=256", TENURE, "dashboard", f"--serve={port}", f"--address={address}"]
    server = Machine("dashboard", command, site.root / "dashboard")
    try:
        wait_until(lambda: "http://" in server.log.read_text(), 30, "the dashboard")
        url = server.log.read_text().split()[0]
        with contextlib.ExitStack() as strangers, contextlib.suppress(OSError):
            for _ in range(300):
                strangers.enter_context(socket.create_connection(("127.0.0.1", port), 5))
            time.sleep(1)
        time.sleep(1)
        assert server.process.poll() is None, server.log.read_text()
        assert urllib.request.urlopen(f"{url}metrics", timeout=30).status == 200
    finally:
        server.kill()


EXPECTED_ERRORS = {
    "test_another_machine_reads_what_a_node_on_loopback_owned_before_it_joined": (
        "OwnerLostError",
        "GetTimeoutError",
    ),
}
