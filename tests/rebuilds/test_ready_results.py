"""A ready result outlives its machines, is never replaced, and is rebuilt once."""

import os
import subprocess
import time
import zlib

import pytest
from cluster import kill_all, pause_all
from network import Network

import tenure
from support import MIB
from support.clusters import Cluster
from support.marks import REPRODUCTION
from support.tasks import get
from tenure.exceptions import ObjectLostError

pytestmark = REPRODUCTION


# known-3: a ready, kept result is lost while its owner lives and has room.


def lose_the_machines_of_ready_results(fault: str, machines: int, mbits: int = 100):
    """There are six machines. The results take 192 MiB, and the driver's store has 2 GiB."""
    network = Network()
    cluster = Cluster(network.hub.address).__enter__()
    hosts = {host.address: host for host in [network.add_host() for _ in range(6)]}
    nodes = {it: cluster.add_node(host=it, prefix=host.prefix) for it, host in hosts.items()}
    for host in hosts.values() if mbits else []:
        rules = f"""qdisc add dev eth0 root handle 1: htb
            class add dev eth0 parent 1: classid 1:1 htb rate {mbits}mbit quantum 1500
            filter add dev eth0 parent 1: u32 match ip dst {network.hub.address} flowid 1:1\n"""
        subprocess.run([*host.prefix, "tc", "-batch", "-"], input=rules, text=True, check=True)
    tenure.init(address=cluster.address, object_store_memory=2048 * MIB)
    cluster.wait_for_nodes()

    first = next(iter(hosts))
    draw = tenure.remote(keep=True, **nodes[first].pin)(os.urandom)
    checksum = tenure.remote(**nodes[first].pin)(lambda value: zlib.crc32(value))
    refs = [draw.remote(8 * MIB) for _ in range(24)]
    ready, _ = tenure.wait(refs, num_returns=len(refs), timeout=30, fetch_local=False)
    assert ready
    before = get([checksum.remote(ref) for ref in ready])

    addresses = {node["NodeID"]: node["NodeManagerAddress"] for node in tenure.nodes()}
    places = [addresses.get(copy["node"]) for ref in ready for copy in tenure.explain(ref)["copies"]]
    victims = [first, max(hosts.keys() - {first}, key=places.count)][:machines]
    if fault == "kill":
        kill_all([nodes[it] for it in victims])
        for it in victims:
            nodes[it].start()
    elif fault == "pause":
        pause_all([nodes[it] for it in victims])
        time.sleep(12)
        for it in victims:
            nodes[it].resume()
    else:
        heal = network.unplug(*(hosts[it] for it in victims))
        time.sleep(12)
        heal()
    time.sleep(8)
    cluster.wait_for_nodes()

    errors = []
    for ref, was in zip(ready, before, strict=True):
        try:
            assert get(checksum.remote(ref)) == was
        except ObjectLostError as error:
            errors.append(type(error).__name__)
    assert not errors, f"{len(errors)} of {len(ready)} ready results are lost: {set(errors)}"


@pytest.mark.parametrize("fault", ["pause", "cut", "kill"])
def test_a_ready_kept_result_outlives_a_fault_of_two_machines(sandboxed, fault):
    sandboxed(lose_the_machines_of_ready_results, fault, 2)


@pytest.mark.parametrize("fault", ["pause", "cut", "kill"])
def test_control_a_ready_kept_result_outlives_a_fault_of_one_machine(sandboxed, fault):
    sandboxed(lose_the_machines_of_ready_results, fault, 1)


# known-33: a ready value is replaced by a rebuild that differs.


@pytest.mark.parametrize("is_read", [False, pytest.param(True, id="control")])
def test_a_ready_value_is_not_replaced_by_one_that_differs(site, tmp_path, is_read):
    [node] = site.add_nodes(1)
    driver = site.start(f"""
        import pathlib, zlib
        audit = pathlib.Path({str(tmp_path / "audit")!r})

        @tenure.remote
        def simulate():
            paths = os.urandom(1 << 20)
            with audit.open("a") as file:
                print(zlib.crc32(paths), file=file)
            return paths

        tenure.init()
        paths = simulate.remote()
        tenure.wait([paths], fetch_local=False)
        if {is_read}:
            run(lambda it: len(it), paths)
        report(int(audit.read_text()))
        pause()
        report(outcome(lambda: zlib.crc32(tenure.get(paths, timeout=30))))
        """)
    audited = driver.read()
    site.add_nodes(1)
    node.kill()
    driver.go_on()
    assert driver.read() == audited or "NondeterministicTaskError" in driver.output()


# A chain behind a per-worker object is rebuilt again and again.


@pytest.mark.parametrize("market", ["tenure.per_worker(bytes, curve)", "curve"], ids=["built", "control"])
def test_a_chain_behind_a_per_worker_object_is_rebuilt_once(site, tmp_path, market):
    [node] = site.add_nodes(1, cpus=2)
    driver = site.start(f"""
        import pathlib
        log = pathlib.Path({str(tmp_path / "log")!r})

        @tenure.remote
        def step(state):
            with log.open("a") as file:
                file.write("x")
            return state[1:] + state[:1]

        tenure.init()
        cut, curve = tenure.remote(lambda number, curve: curve[number:]), bytes(range(250)) * 4000
        for _ in range(40):
            curve = step.remote(curve)
        market = {market}
        prices = [cut.remote(number, market) for number in range(30)]
        del curve, market
        tenure.wait(prices, num_returns=30, fetch_local=False)
        time.sleep(1)
        report(len(log.read_text()))
        pause()
        for ref in prices:
            tenure.get(ref)
            time.sleep(0.5)  # The driver saves each result before it reads the next.
        report(len(log.read_text()) - 40)
        """)
    assert driver.read() == 40
    node.kill()
    site.add_nodes(1, cpus=2)
    driver.go_on()
    assert driver.read() == 40
