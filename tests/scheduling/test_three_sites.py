"""Nodes in three sites that are 80 ms apart. The head and the driver are in the first."""

import os
import time

import numpy as np
import pytest
import risk
from cluster import MIB, Cluster, kill_all, wait_until
from harness import require
from harness.calls import in_background
from harness.sandbox import scratch
from network import Network
from scale.wide_area import WideArea

import tenure
from support.clusters import members
from support.processes import command


def start(nodes_in_each, cpus=1):
    area = WideArea(Network(), 3, 80)
    cluster = Cluster("tenure", host=area.address(0)).__enter__()
    for site in [0, 1, 2] * nodes_in_each:
        area.add_node(cluster, site, cpus)
    wait_until(lambda: len(members(cluster.address)) == 3 * nodes_in_each, 120, "the nodes to join")
    cluster.connect()
    return area, cluster


@tenure.remote
def meet(meeting, number, count):
    """Returns once so many tasks are running at once."""
    (scratch() / f"{meeting}-{number}").touch()
    wait_until(lambda: len(list(scratch().glob(f"{meeting}-*"))) == count, 100, "the other tasks")
    return os.environ["ACCEPTANCE_NODE"]


def grow_out_of_a_site(home):
    if home:
        os.environ["TENURE_SITE"] = f"s{home}"
    area, _ = start(2, cpus=2)

    def sites_used(count):
        names = tenure.get([meet.remote(f"meeting{count}", number, count) for number in range(count)])
        return {site for site, nodes in enumerate(area.nodes) if any(it.name in names for it in nodes)}

    require(sites_used(3) == {home}, "a job that fits in its driver's site left it")
    require(sites_used(12) == {0, 1, 2}, "the tasks did not run at once")


@pytest.mark.parametrize("home", [0, 2])
def test_a_job_stays_in_its_drivers_site_while_that_has_room(sandboxed, home):
    sandboxed(grow_out_of_a_site, home)


@tenure.remote
def noise(size):
    return np.random.default_rng(1).integers(256, size=size, dtype=np.uint8)


@tenure.remote
def add_up(values):
    return int(values.sum())


def read_everywhere(size, is_one_by_one):
    area, cluster = start(3)
    # The first tasks open the connections and bring the code.
    tenure.get([add_up.options(**node.pin).remote(np.zeros(1)) for node in cluster.nodes])
    value = noise.options(**cluster.nodes[0].pin).remote(size)
    expected, before = tenure.get(add_up.options(**cluster.nodes[0].pin).remote(value)), area.received_bytes()
    sums = []
    for node in cluster.nodes:
        sums.append(add_up.options(**node.pin).remote(value))
        if is_one_by_one:
            tenure.get(sums[-1])
            time.sleep(2.5)  # The owner has forgotten the value's tree by then.
    require(tenure.get(sums) == [expected] * 9, "wrong sums")
    crossings = [
        (after - earlier) / size for after, earlier in zip(area.received_bytes(), before, strict=True)
    ]
    require(all(1 <= it < 1.9 for it in crossings[1:]), f"it entered the sites {crossings} times")


@pytest.mark.parametrize("is_one_by_one", [False, True])
def test_a_popular_input_crosses_to_each_site_once(sandboxed, is_one_by_one):
    sandboxed(read_everywhere, 8 * MIB, is_one_by_one)


@tenure.remote
def costly():
    with (scratch() / "runs").open("a") as runs:
        runs.write("x")
    time.sleep(2)
    return np.arange(MIB // 8)


def lose_the_nodes_at_home():
    area, cluster = start(2)
    result = costly.remote()
    tenure.get(add_up.remote(result))  # Only a step of a chain is worth a replica.

    def holders():
        return [it for it in members(cluster.address) if it["store_bytes"] >= MIB]

    wait_until(lambda: len({it["site"] for it in holders()}) == 2, 60, "a copy in another site")
    require(any(it["site"] == "s0" for it in holders()), "it ran in another site")
    # A store also counts a download that is under way. These tasks wait for that to end.
    names = {name for it in holders() for name in it["resources"]}
    tenure.get([add_up.options(**node.pin).remote(result) for node in cluster.nodes if node.name in names])
    kill_all(area.nodes[0])
    require(tenure.get(add_up.remote(result)) == sum(range(MIB // 8)), "a wrong sum")
    require((scratch() / "runs").read_text() == "x", "it ran again")


def test_a_costly_result_has_its_second_copy_in_another_site(sandboxed):
    sandboxed(lose_the_nodes_at_home)


def cut_off_a_site():
    area, cluster = start(1)
    night = risk.plan(1, 40, 5, 2 * MIB)

    def cut():
        def is_in_use():
            return any(it["site"] == "s2" and it["store_objects"] for it in members(cluster.address))

        wait_until(is_in_use, 100, "results in the last site")
        area.cut_off(2)

    expected, cutting = risk.reference(night, 1, risk.skip)[0], in_background(cut)
    is_cut = False
    while not is_cut:
        is_cut = cutting.done()
        require(risk.run(tenure, "tenure", night, None) == expected, "a wrong answer")
    cutting.result()


def test_losing_a_site_costs_the_main_job_only_time(sandboxed):
    sandboxed(cut_off_a_site)


def test_a_bad_name_is_refused(cluster):
    node = command("node", f"--address={cluster.address}", "--site=new york")
    assert node.returncode != 0
    assert 'a site cannot be called "new york"' in node.stderr
