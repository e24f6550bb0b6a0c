"""`tenure up`, `down`, `head`, `node` and `status`."""

import os
import re
import socket
import sys

import psutil
import pytest
from cluster import program

import tenure
from support import MIB, PATIENCE_S
from support.clusters import files_under, free_port, members, own_loopback
from support.privileges import with_mount
from support.processes import Program, command, started_by_this_test
from support.tasks import echo, get, noise, process_id, where
from support.trace import eventually

FIELDS = {
    "id": str,
    "alive": bool,
    "cpus": int,
    "store_bytes": int,
    "store_objects": int,
    "spilled_bytes_total": int,
}


@pytest.fixture
def start(tmp_path):
    """Starts a `tenure` command that stays in the foreground."""
    return lambda verb, *flags: Program([program("tenure"), verb, *flags], tmp_path / verb)


def up(*flags: str) -> str:
    started = command("up", *flags)
    assert started.returncode == 0, started.stderr
    return re.findall(r"127\.0\.0\.1:\d+", started.stdout)[0]


def listening(processes: list[psutil.Process]) -> set[tuple[str, int]]:
    sockets = [connection for process in processes for connection in process.net_connections("tcp")]
    return {tuple(connection.laddr) for connection in sockets if connection.status == psutil.CONN_LISTEN}


def test_up_starts_a_cluster_of_processes_and_down_leaves_nothing(tmp_path):
    address = up("--nodes=3", "--cpus=2", "--store-memory=64MiB")
    assert [(member["alive"], member["cpus"]) for member in members(address)] == [(True, 2)] * 3
    assert len({member["pid"] for member in members(address)}) == 3
    tenure.init(address=address)
    assert get([echo.remote(number) for number in range(50)]) == list(range(50))
    tenure.shutdown()

    assert command("down").returncode == 0
    assert started_by_this_test() == []
    assert [path.name for path in files_under(tmp_path / "tmp")] == ["up.lock"]


@pytest.mark.privileged
def test_up_shares_out_the_memory_of_its_container_not_of_the_machine(tmp_path):
    (meminfo := tmp_path / "meminfo").write_text("MemTotal: 1000000 kB\nMemAvailable: 900000 kB\n")
    confined = with_mount("--bind", meminfo, "/proc/meminfo")
    address = Program([*confined, program("tenure"), "up", "--nodes=2"], tmp_path / "up").succeed().strip()
    assert [member["store_capacity_bytes"] for member in members(address)] == [153_600_000] * 2


def test_down_with_no_cluster_is_harmless_and_spares_nodes_that_up_did_not_start(cluster):
    [node] = cluster.start()
    assert command("down").returncode == 0
    up("--nodes=1", "--cpus=1")
    assert command("down").returncode == 0
    assert get(where.remote()) == node.name


def test_a_second_up_is_refused_and_spares_the_first():
    address = up("--nodes=1", "--cpus=1")
    again = command("up", "--nodes=1")
    assert again.returncode != 0
    assert "tenure down" in again.stderr
    assert [member["alive"] for member in members(address)] == [True]


def test_up_works_again_after_its_cluster_was_killed():
    up("--nodes=2", "--cpus=1")
    for process in started_by_this_test():
        process.kill()
    eventually(lambda: not started_by_this_test(), "the processes to end")
    assert [member["alive"] for member in members(up("--nodes=1", "--cpus=1"))] == [True]


def test_status_lists_nodes_and_drivers_with_their_stores(cluster, pair):
    handle = tenure.put(noise(1))
    get(tenure.remote(**pair[0].pin)(len).remote(handle))
    cluster.wait_until_stored(2 * MIB)
    listed = cluster.members()
    for member in listed:
        assert {field: type(member[field]) for field in FIELDS} == FIELDS
    assert sorted((member["cpus"], member["store_objects"]) for member in listed) == [(0, 1), (2, 0), (2, 1)]

    pair[1].kill()
    eventually(lambda: [m["cpus"] for m in cluster.members() if not m["alive"]] == [2], "the verdict")
    for_people = command("status", f"--address={cluster.address}").stdout
    assert all(member["id"] in for_people for member in cluster.members() if member["alive"])


def test_status_names_an_unreachable_address():
    address = f"{own_loopback()}:{free_port()}"
    status = command("status", f"--address={address}")
    assert status.returncode != 0
    assert address in status.stderr


def test_a_node_needs_only_an_address_and_waits_for_its_head(start, tmp_path):
    host, port = own_loopback(), free_port()
    node = start("node", f"--address={host}:{port}")
    node.wait_for_output(f"{host}:{port}")
    start("head", f"--host={host}", f"--port={port}", f"--dir={tmp_path / 'roster'}")
    tenure.init(address=f"{host}:{port}")
    worker = psutil.Process(get(process_id.remote()))
    assert node.process.pid in [parent.pid for parent in worker.parents()]
    [(default_host, _)] = listening([psutil.Process(node.process.pid)])
    assert default_host.startswith("127.")


def test_a_node_and_a_driver_each_listen_on_the_one_port_that_they_are_given(cluster, start):
    host, node_port = own_loopback(), free_port()
    node = start("node", f"--address={cluster.address}", f"--host={host}", f"--port={node_port}", "--cpus=1")
    before = listening([psutil.Process()])
    with socket.create_server(("127.0.0.1", 0)) as probe:
        os.environ["TENURE_PORT"] = str(probe.getsockname()[1])
    tenure.init(address=cluster.address)
    get(echo.remote(noise(1)))
    root = psutil.Process(node.process.pid)
    assert listening([root, *root.children(recursive=True)]) == {(host, node_port)}
    assert [str(port) for _, port in listening([psutil.Process()]) - before] == [os.environ["TENURE_PORT"]]


def test_workers_have_their_nodes_environment_and_interpreter(cluster):
    os.environ["DESK"] = "the node's"
    cluster.add_node()
    os.environ["DESK"] = "the driver's"
    cluster.connect()
    tenure.local("os.environ.DESK")
    assert get(tenure.remote(lambda: (os.environ["DESK"], sys.prefix)).remote()) == ("the node's", sys.prefix)


@pytest.mark.parametrize(
    ("size", "in_bytes"), [("50000000", 50_000_000), ("64MiB", 64 * MIB), ("4GiB", 4096 * MIB)]
)
def test_a_size_is_bytes_or_has_a_unit(cluster, start, size, in_bytes):
    start("node", f"--address={cluster.address}", "--cpus=1", f"--store-memory={size}")
    tenure.init(address=cluster.address)
    get(echo.remote())
    [entry] = [entry for entry in tenure.nodes() if entry["Resources"].get("CPU")]
    assert entry["Resources"]["object_store_memory"] == in_bytes


@pytest.mark.parametrize(
    "flag", ["--store-memory=lots", "--cpus=many", "--resources=[1]", '--resources={"a":-1}', "--cups=1"]
)
def test_a_bad_flag_is_named(flag):
    refused = command("node", "--address=127.0.0.1:1", flag)
    assert refused.returncode != 0
    assert flag.partition("=")[0] in refused.stderr


@pytest.mark.parametrize("verb", ["head", "node"])
def test_a_taken_port_is_named(cluster, tmp_path, verb):
    joining = [f"--address={cluster.address}"] if verb == "node" else []
    refused = command(
        verb, *joining, f"--host={cluster.host}", f"--port={cluster.port}", f"--dir={tmp_path / verb}"
    )
    assert refused.returncode != 0
    assert str(cluster.port) in refused.stderr


def test_a_node_that_was_declared_dead_rejoins_empty_by_itself(cluster):
    def node_entries():
        return [(member["alive"], member["store_objects"]) for member in cluster.members() if member["cpus"]]

    [node] = cluster.start()
    handle = tenure.remote(noise).remote(1)
    eventually(lambda: node_entries() == [(True, 1)], "the result to be stored")
    node.pause()
    eventually(lambda: not any(alive for alive, _ in node_entries()), "the verdict")
    node.resume()
    eventually(lambda: (True, 0) in node_entries(), "the node to rejoin")
    assert tenure.get(handle, timeout=PATIENCE_S).tobytes() == noise(1).tobytes()
